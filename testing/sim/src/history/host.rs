//! What one server's process sees of the store, its disk and the time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::ops::Range;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use deputy_history::Objects;
use deputy_history::stamps::OnDisk;
use deputy_proto::{Instant, ServerId, SessionId, Site, Stamp};
use fastrand::Rng;

use super::store::{Lineage, Name, Object, Store};
use crate::oracle::broken;
use crate::time::{any_span, secs};

/// What a server can do with its store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Access {
    #[default]
    Open,
    ReadOnly,
    /// The same, but the other calls fail only when they have waited for a minute, as the real store's do.
    Hanging,
    None,
}

/// What outlasts a server's processes. Each part can be changed while one runs.
pub(crate) struct Surroundings {
    pub store: RefCell<Rc<RefCell<Store>>>,
    pub access: Cell<Access>,
    /// A call takes up to this long before it takes effect, and as long again afterwards.
    pub latency: Cell<Duration>,
    pub stamps: RefCell<OnDisk>,
}

impl Surroundings {
    /// With the stamps of a blank disk.
    pub(crate) fn new(store: Rc<RefCell<Store>>) -> Rc<Surroundings> {
        let (access, latency) = Default::default();
        Rc::new(Surroundings {
            store: store.into(),
            access,
            latency,
            stamps: OnDisk::Sound(Default::default()).into(),
        })
    }
}

pub(super) struct Host {
    server: ServerId,
    pub(super) surroundings: Rc<Surroundings>,
    pub(super) now: Cell<Instant>,
    /// The stamp that its clients have been told to look for.
    pub(super) told: Cell<Option<Stamp>>,
    /// How many are under way.
    pub(super) calls: Cell<u32>,
    expected: Cell<Option<Stamp>>,
    writer: RefCell<Writer>,
    rng: RefCell<Rng>,
}

struct Writer {
    id: SessionId,
    number: u64,
    /// From the first write on.
    lineage: Option<Lineage>,
    /// The objects that it may delete: its own, and those that it read before its first write.
    known: BTreeSet<Name>,
}

type Outcome<T> = Result<T, &'static str>;

#[derive(PartialEq, PartialOrd)]
enum Call {
    Read,
    Delete,
    Write,
}

impl Host {
    pub(super) fn new(server: ServerId, surroundings: Rc<Surroundings>, now: Instant, mut rng: Rng) -> Host {
        let writer = Writer { id: SessionId(rng.u32(..)), number: 0, lineage: None, known: BTreeSet::new() };
        let (told, calls, expected) = Default::default();
        Host {
            server,
            surroundings,
            now: now.into(),
            told,
            calls,
            expected,
            writer: writer.into(),
            rng: rng.into(),
        }
    }

    async fn travel(&self) {
        let latency = self.surroundings.latency.get();
        if !latency.is_zero() {
            let span = any_span(&mut self.rng.borrow_mut(), latency);
            deputy_history::Host::sleep(self, span).await;
        }
    }

    async fn call<T>(&self, call: Call, act: impl FnOnce(&mut Store) -> T) -> Outcome<T> {
        self.calls.update(|it| it + 1);
        self.travel().await;
        let hangs = self.surroundings.access.get() == Access::Hanging && call > Call::Read;
        if hangs {
            deputy_history::Host::sleep(self, secs(60)).await;
        }
        let store = self.surroundings.store.borrow().clone();
        let outcome = match self.surroundings.access.get() {
            _ if hangs => Err("it does not answer"),
            Access::None => Err("it is away"),
            Access::ReadOnly if call > Call::Read => Err("it is read-only"),
            _ if call == Call::Write && store.borrow().is_full => Err("it is full"),
            _ => Ok(act(&mut store.borrow_mut())),
        };
        self.travel().await;
        self.calls.update(|it| it - 1);
        outcome
    }

    async fn read_where(&self, is_listed: impl Fn(&Name, &Object) -> bool) -> Outcome<Objects<Host>> {
        let read = |(&name, it): (&Name, &Object)| {
            (name.server, name, it.is_readable.then(|| it.bytes.clone()).ok_or("it is unreadable"))
        };
        let marks = self
            .call(Call::Read, |store| {
                Vec::from_iter(store.marks.iter().filter(|it| is_listed(it.0, it.1)).map(read))
            })
            .await?;
        let tickets = deputy_history::Host::tickets(self).await?;
        let writer = &mut *self.writer.borrow_mut();
        for (_, name, bytes) in marks.iter().filter(|(server, ..)| *server == self.server) {
            writer.number = writer.number.max(name.number);
            writer.known.extend((writer.lineage.is_none() && bytes.is_ok()).then_some(name));
        }
        Ok(Objects { marks, tickets })
    }

    fn put_marks(&self, store: &mut Store, bytes: Bytes, is_routine: bool) -> Stamp {
        if let Some(flaw) = store.flaw {
            broken!(Saved, "server {} has written marks to a store that {flaw}", self.server);
        }
        let Writer { id, number, lineage, known } = &mut *self.writer.borrow_mut();
        let lineage = lineage.get_or_insert_with(|| {
            let follows = |it: &&Object| !matches!(self.expected.get(), Some(Stamp::Marks(pack)) if !it.stands_for(pack));
            let newest = known.iter().rev().filter_map(|name| store.marks.get(name)).find(follows);
            newest.map(|it| it.lineage.clone()).unwrap_or_default()
        });
        *number += 1;
        lineage.insert(*id, *number);
        let name = Name { server: self.server, number: *number, writer: *id };
        store.marks.insert(name, Object { bytes, lineage: lineage.clone(), is_readable: true, is_routine });
        known.insert(name);
        let lasting = known.iter().rfind(|it| store.marks.get(it).is_some_and(|it| !it.is_routine)).copied();
        for old in Vec::from_iter(known.iter().rev().skip(2).copied().filter(|&it| Some(it) != lasting)) {
            known.remove(&old);
            store.marks.remove(&old);
        }
        name.stamp()
    }
}

impl deputy_history::Host for Host {
    type Error = &'static str;
    type Name = Name;
    type Beacon = u64;

    fn server(&self) -> ServerId {
        self.server
    }

    fn now(&self) -> Instant {
        self.now.get()
    }

    /// Its keeper polls every task at each step, so nothing needs waking.
    async fn sleep(&self, span: Duration) {
        let end = self.now() + span;
        poll_fn(|_| if self.now() >= end { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    async fn read(&self) -> Outcome<Objects<Host>> {
        self.read_where(|_, _| true).await
    }

    async fn read_lasting(&self) -> Outcome<Objects<Host>> {
        self.read_where(|name, it| name.server == self.server || !it.is_routine).await
    }

    async fn write_routine_marks(&self, marks: Bytes) -> Outcome<Stamp> {
        self.call(Call::Write, |store| self.put_marks(store, marks, true)).await
    }

    async fn write_marks(&self, marks: Bytes) -> Outcome<Stamp> {
        self.call(Call::Write, |store| self.put_marks(store, marks, false)).await
    }

    async fn replace_marks(&self, name: Name, _: &'static str, bytes: Bytes) -> Outcome<()> {
        let replace = |store: &mut Store| {
            let Some(Object { lineage, .. }) = store.marks.remove(&name) else { return };
            let successor =
                Name { number: name.number + 1, writer: SessionId(self.rng.borrow_mut().u32(..)), ..name };
            store.marks.insert(successor, Object { bytes, lineage, is_readable: true, is_routine: false });
        };
        self.call(Call::Write, replace).await
    }

    async fn has_signed_marks(&self) -> Outcome<bool> {
        self.call(Call::Read, |store| store.marks.keys().any(|it| it.server == self.server)).await
    }

    async fn has_packs(&self) -> Outcome<bool> {
        self.call(Call::Read, |store| !store.packs.is_empty()).await
    }

    async fn tickets(&self) -> Outcome<Range<u64>> {
        self.call(Call::Read, |store| store.tickets()).await
    }

    async fn add_ticket(&self, number: u64) -> Outcome<()> {
        self.call(Call::Write, |store| _ = store.tickets.insert(number)).await
    }

    async fn delete_tickets_below(&self, limit: u64) -> Outcome<()> {
        self.call(Call::Delete, |store| store.tickets.retain(|&it| it >= limit)).await
    }

    async fn beacons(&self, servers: &[ServerId]) -> Outcome<Vec<(ServerId, Site, u64)>> {
        let list = |store: &mut Store| {
            let all = store.beacons.iter().map(|(&name, &(server, site))| (server, site, name));
            all.filter(|(server, ..)| servers.contains(server)).collect()
        };
        self.call(Call::Read, list).await
    }

    async fn add_beacon(&self, site: Site) -> Outcome<()> {
        let name = self.rng.borrow_mut().u64(..);
        self.call(Call::Write, |store| _ = store.beacons.insert(name, (self.server, site))).await
    }

    async fn delete_beacons(&self, beacons: &[u64]) -> Outcome<()> {
        if beacons.is_empty() {
            return Ok(());
        }
        self.call(Call::Delete, |store| store.beacons.retain(|name, _| !beacons.contains(name))).await
    }

    async fn has_stamps(&self, stamps: &[Stamp]) -> Outcome<Vec<bool>> {
        if stamps.is_empty() {
            return Ok(Vec::new());
        }
        self.call(Call::Read, |store| stamps.iter().map(|&it| store.has(it)).collect()).await
    }

    fn expect_stamp(&self, stamp: Option<Stamp>) {
        self.expected.set(stamp);
    }

    fn tell_clients(&self, stamp: Stamp) {
        self.told.set(Some(stamp));
    }

    fn gone_back(&self) -> &'static str {
        "it has gone back"
    }

    fn has_stored_contents(&self) -> bool {
        false
    }

    fn endorsement_stage(&self) -> u8 {
        0
    }

    fn renew_endorsements(&self) {}

    fn begin_stamps(&self) {
        let mut stamps = self.surroundings.stamps.borrow_mut();
        if *stamps == OnDisk::Missing {
            *stamps = OnDisk::Sound(Default::default());
        }
    }
}
