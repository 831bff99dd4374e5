//! The objects in which servers record how far the shards have got, in the format of a pack.
//!
//! Each write has a name of its own, so none can erase or replace another, however late it lands. A server deletes its
//! older objects once a newer one is confirmed, but for the one before that, which a listing just then may need.
//! A slow listing may miss both. So before it deletes any, a server leaves an empty *sign* for good, which shows that it has some.
//!
//! Most writes are *routine*: only positions in the logs have changed. The others are *lasting*, and a server keeps its latest of those too.
//! A running server needs no positions. So it lists only the lasting ones, and reads the others' objects only when that listing has changed.
//!
//! The contents end with their [`Lineage`] and a server's signature. Those without count as damaged, unless nothing shows that the cluster has left format 7.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use deputy_proto::{PackId, Seq, ServerId, SessionId, Stamp};
use futures_util::future::join_all;

use crate::backend::{MARKS, pack_name};
use crate::format::Layout;
use crate::key::{Key, NewKey, nonce};
use crate::lineage::Lineage;
use crate::store::Objects;
use crate::tries::Failure;
use crate::whole::{self, Contents};
use crate::{Store, StoreError};

/// What the names of tickets have in place of a random number.
pub(crate) const TICKETS: SessionId = SessionId(1);
/// And those of signs. Format 6 had this too, with the number 0.
const SIGNS: SessionId = SessionId(0);
const MAX_BYTES: u32 = 4 << 20;
/// A cold start waits for deletions here, and can record itself by a write instead.
const DELETION_PATIENCE: Duration = Duration::from_secs(5);
/// An object outlives its successor's write by about this. A slower listing may miss them both.
const QUICK_LISTING: Duration = Duration::from_secs(1);
const MAX_LISTINGS: usize = 3;
/// A process has about so many routine objects.
const FEW_KEYS: usize = 2;
/// More than can fail between two readings.
const MAX_FAILED_WRITES: usize = 64;
/// Above this, a batch's number has the bits that say what kind of pack it names.
pub(crate) const NUMBERS: u64 = 1 << 30;

/// Those of one server order by age. Format 6 had only the number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MarksName {
    server: ServerId,
    number: u64,
    /// Each process has its own. The number alone would not do: the write that a dead process has left under way is in no listing.
    random: SessionId,
    is_routine: bool,
}

impl MarksName {
    pub fn server(self) -> ServerId {
        self.server
    }

    /// Beacons are named as remainders are.
    pub(crate) fn of(pack: PackId) -> Option<MarksName> {
        let (server, number) = (ServerId(pack.batch.0 as u32), pack.whole().batch.0 >> 32);
        (pack.session != TICKETS && pack != pack.remainder()).then_some(MarksName {
            server,
            number,
            random: pack.session,
            is_routine: pack.is_resident(),
        })
    }

    pub(crate) fn is_sign(self) -> bool {
        self.random == SIGNS && self.number > 0
    }

    /// Those of format 6 don't count, since no later build writes them and their names sort among the signs.
    fn is_lasting(self) -> bool {
        !self.is_routine && self.random != SIGNS
    }

    fn outdoes(self, other: MarksName) -> bool {
        self.server == other.server && self.number > other.number
    }

    fn pack(self) -> PackId {
        let batch = Seq(self.number << 32 | u64::from(self.server.0));
        let pack = PackId { shard: MARKS, session: self.random, batch };
        if self.is_routine { pack.resident() } else { pack }
    }
}

/// A damaged one is empty. An error may be the object's own, or the beginning of an outage.
pub type MarksObject = (MarksName, Result<Bytes, StoreError>);

impl Objects {
    pub(crate) async fn delete_marks(&self, names: Vec<String>) -> Result<(), StoreError> {
        if names.is_empty() {
            return Ok(());
        }
        let deletion = tokio::time::timeout(DELETION_PATIENCE, self.delete(MARKS, names));
        deletion.await.map_err(|_| self.error("it does not answer"))?
    }

    /// `None` if it has missed some server's objects.
    async fn list_marks(&self, reader: ServerId) -> Result<Option<BTreeSet<MarksName>>, StoreError> {
        let began = Instant::now();
        let listing = self.list(MARKS).await?;
        let is_quick = began.elapsed() < QUICK_LISTING;
        let names = listing.objects.iter().filter_map(|(key, _)| MarksName::of(key.pack));
        let (signs, names): (BTreeSet<_>, BTreeSet<_>) = names.partition(|it| it.is_sign());
        let is_own = |pack: PackId| MarksName::of(pack.whole()).is_some_and(|it| it.server == reader);
        let left = listing.temp_files.into_iter().filter(|it| is_own(it.pack));
        // A store that can only be read will do.
        _ = self.delete_marks(left.map(|it| it.name).collect()).await;
        // A lasting object stays while any number of routine ones come and go, so by itself it may be of any age.
        let has_recent = |sign: &MarksName| {
            let its = Vec::from_iter(names.iter().filter(|it| it.server == sign.server));
            its.len() > 1 || its.iter().any(|it| it.is_routine)
        };
        Ok((is_quick || signs.iter().all(has_recent)).then_some(names))
    }

    async fn leave_sign(&self, server: ServerId) -> Result<(), StoreError> {
        let listing = self.list(MARKS).await?;
        let mut names = listing.objects.iter().filter_map(|(key, _)| MarksName::of(key.pack));
        if names.any(|it| it.is_sign() && it.server == server) {
            return Ok(());
        }
        let name = MarksName { server, number: (nonce() % NUMBERS).max(1), random: SIGNS, is_routine: false };
        self.put(NewKey::first(name.pack()), vec![Bytes::new()]).await.map(drop)
    }

    /// Whether some marks come after those called `earlier`, and were written in the knowledge of those.
    pub(crate) async fn has_successor_of(&self, earlier: MarksName) -> Result<bool, StoreError> {
        // Nearly always the same process has written them, and then a listing of a few keys will do.
        let routine = self.objects_beginning(MARKS, &format!("0{}-", earlier.random), FEW_KEYS).await?;
        let mut routine = routine.into_iter().filter_map(|key| MarksName::of(key.pack));
        if routine.any(|it| it.is_routine && it.random == earlier.random && it.outdoes(earlier)) {
            return Ok(true);
        }
        for _ in 0..MAX_LISTINGS {
            let names =
                self.list(MARKS).await?.objects.into_iter().filter_map(|(key, _)| MarksName::of(key.pack));
            let later =
                Vec::from_iter(names.filter(|&it| !it.is_sign() && (it == earlier || it.outdoes(earlier))));
            if later.is_empty() || later.iter().any(|it| it.random == earlier.random) {
                return Ok(!later.is_empty());
            }
            let read = join_all(later.into_iter().map(|name| self.lineage_in(name))).await;
            let known = Vec::from_iter(read.iter().flatten().flatten());
            if known.iter().any(|it| it.allows(earlier.number, earlier.random)) {
                return Ok(true);
            }
            match read.iter().find_map(|it| it.as_ref().err()) {
                Some(Failure::Store(error)) => return Err(error.clone()),
                Some(_) => {}
                // Damaged ones have only their numbers to show.
                None => return Ok(known.is_empty()),
            }
        }
        Err(self.error("it does not have the marks that it lists"))
    }

    /// `None` if those marks are damaged, or this node has no credentials.
    async fn lineage_in(&self, name: MarksName) -> Result<Option<Lineage>, Failure> {
        let key = Key::first(name.pack());
        let bytes = match Contents::of_try(self, key, MAX_BYTES).await {
            Err(Failure::Damaged(_)) => None,
            contents => contents.map(|it| it.slice(0, it.len()))?,
        };
        Ok(bytes.zip(self.notary(key)).map(|(bytes, notary)| {
            notary.verify(&bytes).and_then(Lineage::at_end_of).map_or_else(Lineage::unsigned, |it| it.0)
        }))
    }

    /// Takes them off with the lineages, and empties the objects that don't count.
    fn check_signatures(&self, objects: &mut [MarksObject]) {
        let (mut unsigned, mut must_be_signed) = (Vec::new(), self.expected.stamp.lock().is_some());
        for (name, bytes) in objects {
            let (Ok(bytes), Some(notary)) = (bytes, self.notary(Key::first(name.pack()))) else { continue };
            match notary.verify(bytes).and_then(Lineage::at_end_of) {
                Some((_, len)) => {
                    bytes.truncate(len);
                    must_be_signed = true;
                }
                None => unsigned.push(bytes),
            }
        }
        unsigned.into_iter().filter(|_| must_be_signed).for_each(Bytes::clear);
    }

    /// `None` if some server's newest has gone since the listing.
    async fn read_marks(&self, names: &BTreeSet<MarksName>) -> Option<Vec<MarksObject>> {
        let read = async |name: &MarksName| {
            (*name, Contents::of_try(self, Key::first(name.pack()), MAX_BYTES).await)
        };
        let is_outdone = |name: MarksName| names.iter().any(|it| it.outdoes(name));
        let mut found = Vec::new();
        for (name, contents) in join_all(names.iter().map(read)).await {
            let bytes = match contents {
                Ok(contents) => Ok(contents.slice(0, contents.len()).unwrap_or_default()),
                Err(Failure::Damaged(_)) => Ok(Bytes::new()),
                Err(Failure::NotFound) if is_outdone(name) => continue,
                Err(Failure::NotFound) => return None,
                Err(Failure::Store(error)) => Err(error),
            };
            found.push((name, bytes));
        }
        self.check_signatures(&mut found);
        // A server's newer object has all that its older ones had.
        let whole = found.iter().filter(|(_, bytes)| bytes.as_ref().is_ok_and(|it| !it.is_empty()));
        let whole = Vec::from_iter(whole.map(|(name, _)| *name));
        for (name, bytes) in found.iter_mut().filter(|(_, bytes)| bytes.is_err()) {
            if whole.iter().any(|it| it.outdoes(*name)) {
                *bytes = Ok(Bytes::new());
            }
        }
        // One bad byte costs one write's news, whichever checksum finds it. More may be a store that has lost its newest disk.
        let mut unreadable = found.iter_mut().filter(|(_, bytes)| bytes.is_err());
        if let (Some((name, bytes)), None) = (unreadable.next(), unreadable.next())
            && !whole.is_empty()
            && let Err(Failure::Damaged(_)) =
                self.get_or_judge(Key::first(name.pack()), 0..Layout::whole(MAX_BYTES).object_bytes()).await
        {
            *bytes = Ok(Bytes::new());
        }
        Some(found)
    }
}

/// All of these block.
impl Store {
    /// The objects of every server, oldest first. It deletes what crashes of `reader` have left.
    pub fn marks(&self, reader: ServerId) -> Result<Vec<MarksObject>, StoreError> {
        let objects = &self.objects;
        self.runtime().block_on(objects.in_time(async {
            for _ in 0..MAX_LISTINGS {
                if let Some(names) = objects.list_marks(reader).await?
                    && let Some(found) = objects.read_marks(&names).await
                {
                    return Ok(found);
                }
            }
            Err(objects.error("it does not have the marks that it lists"))
        }))?
    }

    /// Whether `server` has written any in format 8 or later.
    pub fn has_signed_marks(&self, server: ServerId) -> Result<bool, StoreError> {
        for (name, _) in self.marks(server)?.into_iter().filter(|(name, _)| name.server == server) {
            match self.runtime().block_on(self.objects.in_time(self.objects.lineage_in(name)))? {
                Ok(Some(lineage)) if lineage != Lineage::unsigned() => return Ok(true),
                Err(Failure::Store(error)) => return Err(error),
                _ => {}
            }
        }
        Ok(false)
    }

    pub fn delete_marks(&self, names: impl IntoIterator<Item = MarksName>) -> Result<(), StoreError> {
        let names = names.into_iter().map(|it| pack_name(it.pack())).collect();
        self.runtime().block_on(self.objects.delete_marks(names))
    }
}

/// Writes one server's objects, and keeps them few. Its methods block. What they fail to delete is in the next reading.
pub struct MarksWriter {
    store: Store,
    server: ServerId,
    /// The highest that has been tried or read.
    number: u64,
    random: SessionId,
    /// From the first write on.
    lineage: Option<Lineage>,
    confirmed: Option<MarksName>,
    /// The next write has all that these have.
    read: BTreeSet<MarksName>,
    /// Those that were there before the first write.
    inherited: BTreeSet<MarksName>,
    /// Those of the last reading that were not damaged.
    whole: BTreeSet<MarksName>,
    /// The writes since the confirmed one, the latest first. They may have landed.
    failed: VecDeque<MarksName>,
    has_sign: bool,
    /// This process's latest confirmed write that was not routine, unless a reading has missed it or found it damaged.
    lasting: Option<MarksName>,
    /// The last reading of all objects, unless one gave an error, a server's newest was damaged, or there is garbage to find.
    last_reading: Option<Vec<MarksObject>>,
}

impl MarksWriter {
    pub fn new(store: Store, server: ServerId) -> MarksWriter {
        MarksWriter {
            store,
            server,
            number: 0,
            random: SessionId((nonce() as u32).max(TICKETS.0 + 1)),
            lineage: None,
            confirmed: None,
            read: BTreeSet::new(),
            inherited: BTreeSet::new(),
            whole: BTreeSet::new(),
            failed: VecDeque::new(),
            has_sign: false,
            lasting: None,
            last_reading: None,
        }
    }

    /// The objects of every server, oldest first, and the tickets.
    pub fn read(&mut self) -> Result<(Vec<MarksObject>, Range<u64>), StoreError> {
        self.last_reading = None;
        let (objects, tickets) = (self.store.marks(self.server)?, self.store.tickets()?);
        self.on_read(&objects);
        // What a damaged object was to say may follow in routine ones alone.
        let is_known = |(name, bytes): &MarksObject| {
            bytes
                .as_ref()
                .is_ok_and(|it| !it.is_empty() || objects.iter().any(|(other, _)| other.outdoes(*name)))
        };
        self.last_reading = objects.iter().all(is_known).then(|| objects.clone());
        Ok((objects, tickets))
    }

    /// Like `read`, but other servers' routine writes may be missing. It takes three requests, however many servers there are.
    pub fn read_lasting(&mut self) -> Result<(Vec<MarksObject>, Range<u64>), StoreError> {
        let (objects, reading) = (&self.store.objects, self.read_if_unchanged());
        self.store.runtime().block_on(objects.in_time(reading))??.map_or_else(|| self.read(), Ok)
    }

    async fn read_if_unchanged(&self) -> Result<Option<(Vec<MarksObject>, Range<u64>)>, StoreError> {
        let (Some(known), objects, began) = (&self.last_reading, &self.store.objects, Instant::now()) else {
            return Ok(None);
        };
        let listing = objects.list_lasting_marks().await?;
        let listed = listing.objects.iter().filter_map(|(key, _)| MarksName::of(key.pack));
        let lasting_known = known.iter().map(|(name, _)| *name).filter(|it| it.is_lasting());
        if began.elapsed() >= QUICK_LISTING
            || BTreeSet::from_iter(listed.filter(|it| it.is_lasting())) != BTreeSet::from_iter(lasting_known)
        {
            return Ok(None);
        }
        // Each server looks after its own newest, which has all that it knows.
        let newest = known
            .iter()
            .map(|(name, _)| *name)
            .filter(|it| it.server == self.server)
            .chain(self.confirmed)
            .max();
        let own = objects.read_marks(&BTreeSet::from_iter(newest)).await;
        let Some(own) =
            own.filter(|it| it.iter().all(|(_, bytes)| bytes.as_ref().is_ok_and(|it| !it.is_empty())))
        else {
            return Ok(None);
        };
        let mut all =
            Vec::from_iter(known.iter().filter(|(name, _)| Some(*name) != newest).cloned().chain(own));
        all.sort_by_key(|(name, _)| *name);
        Ok(Some((all, objects.tickets_in(&listing).await?)))
    }

    /// Whatever is written from now on must have all that could be read of these.
    pub fn on_read(&mut self, objects: &[MarksObject]) {
        let own = || objects.iter().filter(|(name, _)| name.server == self.server);
        self.number = own().map(|(name, _)| name.number).fold(self.number, u64::max);
        self.read = own().filter(|(_, bytes)| bytes.is_ok()).map(|(name, _)| *name).collect();
        if self.confirmed.is_none() {
            self.inherited.clone_from(&self.read);
        }
        // Any other may be a twin's stamp. Without that it would take the store to be away, and never read that it must stop.
        self.read.retain(|it| it.random == self.random || self.inherited.contains(it));
        self.whole = own().filter(|it| it.1.as_ref().is_ok_and(|it| !it.is_empty())).map(|it| it.0).collect();
        self.lasting.take_if(|it| !self.whole.contains(it));
        // A store may keep every write, and confirm none.
        let landed = self.failed.iter().copied().filter(|it| self.read.contains(it));
        _ = self.store.delete_marks(landed.skip(1));
    }

    /// It goes on from this server's stamp, even if a listing lacks that, or has a later write of a process before.
    ///
    /// Later marks that descend from that come first. The disk may have missed them, though a peer has them as a stamp.
    fn inherit(&mut self) -> Result<Lineage, StoreError> {
        let objects = &self.store.objects;
        let stamp = match *objects.expected.stamp.lock() {
            Some(Stamp::Marks(pack)) => MarksName::of(pack).filter(|it| it.server == self.server),
            _ => None,
        };
        self.number = self.number.max(stamp.map_or(0, |it| it.number));
        let mut names = Vec::from_iter(self.read.iter().copied().chain(stamp));
        names.sort();
        let (mut fallback, mut unrelated) = (Lineage::default(), None);
        for name in names.into_iter().rev() {
            match self.store.runtime().block_on(objects.in_time(objects.lineage_in(name)))? {
                Ok(Some(lineage)) if lineage == Lineage::unsigned() => fallback = lineage,
                Ok(Some(lineage)) if stamp.is_none_or(|it| lineage.allows(it.number, it.random)) => {
                    return Ok(lineage);
                }
                Ok(Some(lineage)) => unrelated = unrelated.or(Some(lineage)),
                Err(Failure::Store(error)) if self.whole.contains(&name) => return Err(error),
                _ => {}
            }
        }
        Ok(if stamp.is_none() { fallback } else { unrelated.unwrap_or_default() })
    }

    pub fn write(&mut self, bytes: Bytes) -> Result<Stamp, StoreError> {
        self.write_as(bytes, false)
    }

    /// For `bytes` that differ from those of the last confirmed write only in positions. Running servers may never read them.
    pub fn write_routine(&mut self, bytes: Bytes) -> Result<Stamp, StoreError> {
        self.write_as(bytes, self.lasting.is_some() && self.failed.is_empty())
    }

    fn write_as(&mut self, bytes: Bytes, is_routine: bool) -> Result<Stamp, StoreError> {
        let (mut lineage, random) = (
            self.lineage.take().filter(|_| self.confirmed.is_some()).map_or_else(|| self.inherit(), Ok)?,
            self.random,
        );
        self.number = (self.number + 1) % NUMBERS;
        lineage.add(self.number, random);
        let signed = [&bytes[..], &self.lineage.insert(lineage).trailer()].concat();
        let (name, objects) =
            (MarksName { server: self.server, number: self.number, random, is_routine }, &self.store.objects);
        let signature = objects.notary(Key::first(name.pack())).map(|it| it.sign(&signed).to_vec());
        let parts = signature.map_or(vec![bytes], |signature| vec![signed.into(), signature.into()]);
        let write = objects.in_time(whole::write(objects, NewKey::first(name.pack()), parts));
        if let Err(error) = self.store.runtime().block_on(write).flatten() {
            self.last_reading = None;
            self.failed.push_front(name);
            self.failed.truncate(MAX_FAILED_WRITES);
            return Err(error);
        }
        let previous = self.confirmed.replace(name).or(self.read.last().copied());
        self.lasting = self.lasting.filter(|_| is_routine).or(Some(name));
        let kept = previous.into_iter().chain(self.lasting.filter(|_| is_routine)).collect();
        let mut older = std::mem::replace(&mut self.read, kept);
        older.extend(self.failed.drain(..));
        older.retain(|it| !self.read.contains(it));
        if !self.has_sign && !older.is_empty() {
            // If that fails, the deletion makes room for the next try.
            let sign = objects.in_time(objects.leave_sign(self.server));
            self.has_sign = self.store.runtime().block_on(sign).flatten().is_ok();
        }
        if self.store.delete_marks(older).is_err() {
            self.last_reading = None;
        }
        Ok(Stamp::Marks(name.pack()))
    }
}
