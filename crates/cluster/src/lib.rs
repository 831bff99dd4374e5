//! The description of a cluster, which every node and tool reads from `cluster.toml`.
//!
//! The file holds no secret, and says where things are rather than what state they are in: which servers
//! keep a shard is a matter for that shard's log. Relative paths in it start at the file's directory, so
//! that directory can be copied to another machine as it is.

mod address;
mod credentials;
mod description;
mod file;
mod option;
mod revoked;
mod size;

pub use address::{Address, AddressError};
pub use credentials::StoreKeys;
pub use description::{Cluster, ClusterId, FORMAT, Invalid, Server, Store};
pub use file::{Error, FILE_NAME};
pub use option::ClusterOption;
pub use revoked::RevocationList;
pub use size::{parse_size, size_in};
