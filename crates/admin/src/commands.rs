//! The operator's subcommands that act through the admin protocol.

pub mod evict;
pub mod fsck;
pub mod overrule;
pub mod servers;
pub mod store;
pub mod who;
