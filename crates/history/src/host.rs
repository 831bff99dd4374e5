//! What the rules need of the world around one server's process.

use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use deputy_proto::{Instant, ServerId, Site, Stamp};

/// One object of marks, with its writer. A damaged one is empty.
pub type MarksObject<H> = (ServerId, <H as Host>::Name, Result<Bytes, <H as Host>::Error>);

/// What the store has of the cluster's past.
pub struct Objects<H: Host> {
    /// Those of every server, oldest first.
    pub marks: Vec<MarksObject<H>>,
    pub tickets: Range<u64>,
}

/// A call that has failed may have taken effect, and a write may even do so later.
#[allow(async_fn_in_trait)]
pub trait Host: Sized {
    type Error: Display + Clone;
    /// Of an object of marks.
    type Name: Copy;
    /// The name of an empty object, which says where a server runs.
    type Beacon: Copy + PartialEq;

    fn server(&self) -> ServerId;
    fn now(&self) -> Instant;
    async fn sleep(&self, span: Duration);

    /// Every later write must have all that this has returned of the server's own objects, since it may delete those.
    async fn read(&self) -> Result<Objects<Self>, Self::Error>;
    /// Writes this server's next object of marks.
    async fn write_marks(&self, marks: Bytes) -> Result<Stamp, Self::Error>;
    /// Like `read`, but it may miss what other servers have written as routine.
    async fn read_lasting(&self) -> Result<Objects<Self>, Self::Error> {
        self.read().await
    }
    /// Like `write_marks`, for marks that differ from this process's last confirmed ones only in what no running server needs.
    async fn write_routine_marks(&self, marks: Bytes) -> Result<Stamp, Self::Error> {
        self.write_marks(marks).await
    }
    /// Writes a successor of an object that gave `error`, in its server's name, and deletes that object.
    async fn replace_marks(
        &self,
        name: Self::Name,
        error: Self::Error,
        marks: Bytes,
    ) -> Result<(), Self::Error>;
    /// Whether this server has written any in format 8 or later.
    async fn has_signed_marks(&self) -> Result<bool, Self::Error>;
    async fn has_packs(&self) -> Result<bool, Self::Error>;

    async fn tickets(&self) -> Result<Range<u64>, Self::Error>;
    async fn add_ticket(&self, number: u64) -> Result<(), Self::Error>;
    async fn delete_tickets_below(&self, limit: u64) -> Result<(), Self::Error>;

    async fn beacons(&self, servers: &[ServerId])
    -> Result<Vec<(ServerId, Site, Self::Beacon)>, Self::Error>;
    async fn add_beacon(&self, site: Site) -> Result<(), Self::Error>;
    async fn delete_beacons(&self, beacons: &[Self::Beacon]) -> Result<(), Self::Error>;

    /// For each stamp, whether the store has those marks, or later ones that were written in the knowledge of them.
    async fn has_stamps(&self, stamps: &[Stamp]) -> Result<Vec<bool>, Self::Error>;
    /// From now on, all else that this process does with a store that lacks `stamp` must fail.
    fn expect_stamp(&self, stamp: Option<Stamp>);
    /// The same, for its clients.
    fn tell_clients(&self, stamp: Stamp);
    /// What to say of a store that lacks a stamp.
    fn gone_back(&self) -> Self::Error;

    /// Whether this process has put files' contents into the store.
    fn has_stored_contents(&self) -> bool;
    /// It changes when readers come to need the endorsements of old shared packs.
    fn endorsement_stage(&self) -> u8;
    /// An operator has accepted a store that may lack those.
    fn renew_endorsements(&self);

    /// Gives the disk its empty stamps, unless it has some. It may fail without a word.
    fn begin_stamps(&self);
}
