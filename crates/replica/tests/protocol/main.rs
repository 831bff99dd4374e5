//! The replica core under virtual time: scripted failures, and random ones from seeds.

mod absence;
mod catching_up;
mod chaos;
mod checkpoint_format;
mod cluster;
mod differences;
mod doubt;
mod elections;
mod eras;
mod garbage;
mod ledger;
mod moving;
mod old_members;
mod operator;
mod overriding;
mod recovery;
mod replacing;
