//! The server process: everything around the shards' replicas.
//!
//! ```text
//!            lobby: accept, TLS, greeting, role
//!              |              |              |
//!  clients  front          peers          admin     operators
//!              \              |              /
//!               one thread for each shard's replica --> router --> front, peers
//! ```
//!
//! No thread waits for another, except an operator's. Shard threads see only decoded messages.

mod admin;
mod audit;
mod capacity;
mod collection;
pub mod command;
mod counters;
mod front;
mod guests;
mod lobby;
mod membership;
mod metrics;
mod peers;
mod router;
mod server;
mod settings;
mod shared;
mod status;

pub use server::Server;
pub use settings::Settings;
