//! The operator's subcommands that act through the admin protocol.

pub mod add_shards;
pub mod du;
pub mod evict;
pub mod fsck;
pub mod jobs;
pub mod overrule;
pub mod revoke;
pub mod servers;
pub mod store;
pub mod upgrade;
pub mod who;
