//! The server process: everything around the shards' replicas.
//!
//! ```text
//!            acceptor: accept, TLS, greeting, role
//!              |              |              |
//!  clients  worker     peer_listener      admin     operators
//!              \              |              /
//!               one thread for each shard's replica --> router --> mailboxes, peers
//! ```
//!
//! A request goes from a `worker`, through its `feed`, to the shard's thread. The reply comes back through that thread's
//! `router` and the worker's mailbox. `waits` tells the shard how far behind the workers are.
//!
//! All these loops use `Shared`, which holds the state and uses none of them. No thread waits for another, except an operator's.
//! Shard threads see only decoded messages.

mod acceptor;
mod admin;
mod audit;
mod balancing;
mod budget;
mod capacity;
mod capacity_watch;
mod collection;
pub mod command;
mod comparison;
mod counters;
mod endorsement_file;
mod errand;
mod expiry;
mod formats;
mod growth;
mod herald;
mod history;
mod index_thread;
mod jobs;
mod listening;
mod mailboxes;
mod membership;
mod metrics;
mod peer_listener;
mod peers;
mod replicas;
mod revocations;
mod router;
mod server;
mod settings;
mod shared;
mod site;
mod speed;
mod status;
mod thread_limit;
mod vouching;
mod waits;
mod worker;

pub use server::Server;
pub use settings::Settings;
