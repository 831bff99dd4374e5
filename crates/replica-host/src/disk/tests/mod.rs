//! The log under crashes and damage, with files so small that a few writes fill one.

mod crashes;
mod damage;
mod power_cut;
mod workload;
