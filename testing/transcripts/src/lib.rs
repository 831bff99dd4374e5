#![doc = include_str!("../README.md")]

mod cluster;
mod describe;
mod network;
mod program;
mod script;
mod transcript;

pub use script::Script;
pub use transcript::Detail;
