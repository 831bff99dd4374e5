//! The server process: everything around the shards' replicas.
//!
//! ```text
//!            lobby: accept, TLS, greeting, role
//!              |              |              |
//!  clients  worker     peer_listener      admin     operators
//!              \              |              /
//!               one thread for each shard's replica --> router --> front, peers
//! ```
//!
//! Those loops use `Shared`, which holds the state and uses none of them. No thread waits for another, except an operator's.
//! Shard threads see only decoded messages.

mod admin;
mod audit;
mod capacity;
mod capacity_watch;
mod collection;
pub mod command;
mod counters;
mod front;
mod guests;
mod lobby;
mod membership;
mod metrics;
mod peer_listener;
mod peers;
mod router;
mod server;
mod settings;
mod shared;
mod status;
mod worker;

pub use server::Server;
pub use settings::Settings;
