//! The replica core under virtual time: scripted failures, and random ones from seeds.

mod absence;
mod catching_up;
mod chaos;
mod cluster;
mod elections;
mod garbage;
#[path = "../common/ledger.rs"]
mod ledger;
mod moving;
mod recovery;
