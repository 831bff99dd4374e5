//! The real store, disk and clock, as the rules see them. Every call blocks, so a task on this host never has to be woken for one.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use deputy_history::Objects;
use deputy_proto::{Instant, ServerId, Site, Stamp};
use deputy_store::{Beacon, MarksName, MarksObject, MarksWriter, Store, StoreError};

use super::stamp_files;

pub(crate) struct Host {
    store: Store,
    server: ServerId,
    disk: PathBuf,
    writer: Mutex<MarksWriter>,
    pub(crate) tell_clients: Box<dyn Fn(Stamp) + Send + Sync>,
    pub(super) clock: Box<dyn Fn() -> Instant + Send + Sync>,
}

impl Host {
    pub(crate) fn new(store: Store, server: ServerId, disk: PathBuf) -> Host {
        let writer = MarksWriter::new(store.clone(), server).into();
        Host {
            store,
            server,
            disk,
            writer,
            tell_clients: Box::new(drop),
            clock: Box::new(deputy_replica_host::now),
        }
    }
}

fn objects((marks, tickets): (Vec<MarksObject>, Range<u64>)) -> Objects<Host> {
    Objects { marks: marks.into_iter().map(|(name, bytes)| (name.server(), name, bytes)).collect(), tickets }
}

impl deputy_history::Host for Host {
    type Error = StoreError;
    type Name = MarksName;
    type Beacon = Beacon;

    fn server(&self) -> ServerId {
        self.server
    }

    fn now(&self) -> Instant {
        (self.clock)()
    }

    async fn sleep(&self, span: Duration) {
        std::thread::sleep(span);
    }

    async fn read(&self) -> Result<Objects<Host>, StoreError> {
        self.writer.lock().unwrap().read().map(objects)
    }

    async fn read_lasting(&self) -> Result<Objects<Host>, StoreError> {
        self.writer.lock().unwrap().read_lasting().map(objects)
    }

    async fn write_routine_marks(&self, marks: Bytes) -> Result<Stamp, StoreError> {
        self.writer.lock().unwrap().write_routine(marks)
    }

    async fn write_marks(&self, marks: Bytes) -> Result<Stamp, StoreError> {
        self.writer.lock().unwrap().write(marks)
    }

    async fn replace_marks(
        &self,
        name: MarksName,
        error: StoreError,
        marks: Bytes,
    ) -> Result<(), StoreError> {
        let mut writer = MarksWriter::new(self.store.clone(), name.server());
        writer.on_read(&[(name, Err(error))]);
        writer.write(marks)?;
        self.store.delete_marks([name])
    }

    async fn has_signed_marks(&self) -> Result<bool, StoreError> {
        self.store.has_signed_marks(self.server)
    }

    async fn has_packs(&self) -> Result<bool, StoreError> {
        self.store.has_packs()
    }

    async fn tickets(&self) -> Result<Range<u64>, StoreError> {
        self.store.tickets()
    }

    async fn add_ticket(&self, number: u64) -> Result<(), StoreError> {
        self.store.add_ticket(number)
    }

    async fn delete_tickets_below(&self, limit: u64) -> Result<(), StoreError> {
        self.store.delete_tickets_below(limit)
    }

    async fn beacons(&self, servers: &[ServerId]) -> Result<Vec<(ServerId, Site, Beacon)>, StoreError> {
        Ok(self.store.beacons(servers)?.into_iter().map(|it| (it.server(), it.site(), it)).collect())
    }

    async fn add_beacon(&self, site: Site) -> Result<(), StoreError> {
        self.store.add_beacon(self.server, site)
    }

    async fn delete_beacons(&self, beacons: &[Beacon]) -> Result<(), StoreError> {
        self.store.delete_beacons(beacons)
    }

    async fn has_stamps(&self, stamps: &[Stamp]) -> Result<Vec<bool>, StoreError> {
        self.store.has_stamps(stamps)
    }

    fn expect_stamp(&self, stamp: Option<Stamp>) {
        self.store.expect_stamp(stamp);
    }

    fn tell_clients(&self, stamp: Stamp) {
        (self.tell_clients)(stamp);
    }

    fn gone_back(&self) -> StoreError {
        self.store.gone_back()
    }

    fn has_stored_contents(&self) -> bool {
        self.store.has_stored_contents()
    }

    fn endorsement_stage(&self) -> u8 {
        self.store.endorsement_stage() as u8
    }

    fn renew_endorsements(&self) {
        self.store.renew_endorsements();
    }

    fn begin_stamps(&self) {
        stamp_files::begin(&self.disk);
    }
}
