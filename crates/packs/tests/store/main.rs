//! Packs in a real store. Each scenario runs against a directory, and against a Garage of one node and of three.

mod access;
mod aged;
mod collection;
mod damage;
mod disk_cache;
mod faults;
mod forgery;
mod gateway;
mod late_listings;
mod lost_writes;
mod mirrors;
mod outsiders;
mod reading;
mod relay;
mod services;
mod sharing;
mod site;
mod stamps;
mod tokens;
mod tries;
mod unreadable;

/// Makes three tests of each function named. Some count what is listed, so the three nodes keep two copies.
macro_rules! on_each_store {
    ($($scenario:ident),* $(,)?) => {
        mod in_a_directory {
            $(#[test] fn $scenario() { super::$scenario(crate::site::Site::directory()) })*
        }
        mod in_garage {
            $(#[test] fn $scenario() { super::$scenario(crate::site::Site::garage()) })*
        }
        mod in_garage_on_three_nodes {
            $(#[test] fn $scenario() { super::$scenario(crate::site::Site::garage_cluster(2)) })*
        }
    };
}
pub(crate) use on_each_store;
