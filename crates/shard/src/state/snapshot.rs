//! A shard's state at one log index, for checkpoints, catching up, checking and collecting packs.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use deputy_namespace::{BirthPage, Inode, InodePage, Namespace, StampPage};
use deputy_proto::{
    Charge, DecodeError, Extent, Format, Ino, Opening, PackHolds, PackId, PackRange, Principal, Residence,
    Retired, Seq, SessionId, ShardId, Xattrs, decode_next, encode_into, stable_hash,
};
use serde::{Deserialize, Serialize};

use super::State;
use super::bundles::{BundledPack, Head};
use super::era_names::EraNames;
use super::growth::Growth;
use super::loans::Loans;
use super::readers::Page;
use super::residents::Pack;
use super::split::Split;
use super::tickets::{Held, Unheard};
use crate::confirmed::ConfirmedPacks;
use crate::entry::Basis;

/// A chunk ends at the first item past this, so that it is still in the processor's cache when it is written.
const CHUNK_BYTES: usize = 128 << 10;

#[derive(Clone)]
pub struct Snapshot(pub(super) State);

#[derive(Debug, thiserror::Error)]
pub enum RestoreError {
    #[error("a chunk does not decode: {0}")]
    Chunk(#[from] DecodeError),
    #[error("chunks are missing or out of order")]
    Incomplete,
}

/// A head, then the large tables row by row, then an end. New kinds are added last, wherever they are written.
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "they are made one at a time")]
enum Item<'a> {
    Head(Cow<'a, State>),
    /// Only in checkpoints before format 10.
    Inode(Ino, Cow<'a, Inode>),
    Xattrs(Ino, Xattrs),
    Forward(Ino, ShardId),
    Readers(u64, Cow<'a, Page>),
    Split(Ino, Arc<Split>),
    Resident(PackId, Arc<Pack>),
    End {
        inodes: u64,
    },
    Watch(Ino, SessionId),
    Format(Format),
    ConfirmedPacks(Arc<ConfirmedPacks>),
    EraNames(Cow<'a, EraNames>),
    KeptThrough(SessionId),
    SetBack(Arc<BTreeMap<SessionId, Seq>>),
    Foretold(SessionId),
    KeptBatches(Arc<BTreeMap<SessionId, Seq>>),
    Opening((Principal, Opening), SessionId),
    Stamps(u64, Cow<'a, StampPage>),
    Revoked(Principal),
    Growth(Growth),
    Charges(u64, Cow<'a, StampPage<Charge>>),
    Away(SessionId),
    Inodes(u64, Cow<'a, InodePage>),
    Births(u64, Cow<'a, BirthPage>),
    Unrepaired(u64),
    Loans(Cow<'a, Loans>),
    Bundles(Head),
    Bundled(PackId, Arc<BundledPack>),
    Tickets(SessionId, Cow<'a, Held>),
    UnheardTickets(Unheard),
    /// For `make test-upgrade`. It must stay last.
    #[cfg(feature = "next-format")]
    Next(u64),
}

impl Snapshot {
    pub(crate) fn of(state: &State) -> Snapshot {
        Snapshot(state.clone())
    }

    pub(crate) fn into_state(self) -> State {
        State { last_upload: self.0.moment(), ..self.0 }
    }

    pub fn format(&self) -> Format {
        self.0.format
    }

    pub(crate) fn basis(&self) -> Basis {
        self.0.basis()
    }

    /// Inodes that a prepared transaction is about to change, and may already have on other shards.
    pub fn prepared_inodes(&self) -> impl Iterator<Item = Ino> {
        self.0.txns.prepared().iter().flat_map(|it| it.footprint.iter().map(|(ino, _)| ino))
    }

    /// Inode numbers that may yet be given to a new file.
    pub fn unspent_numbers(&self) -> impl Iterator<Item = Range<Ino>> {
        self.0.numbers.ranges().chain(self.0.sessions.unspent_numbers()).filter(|range| !range.is_empty())
    }

    pub fn namespace(&self) -> &Namespace {
        &self.0.tree
    }

    /// For tests that plant damage.
    pub fn namespace_mut(&mut self) -> &mut Namespace {
        &mut self.0.tree
    }

    /// The extents of every file, those that are removed but still open included. A prepared batch can't bounce
    /// any more, so its pointers into shared packs count too. The live parts of bundles stand for the extents in their resident packs.
    pub fn extents(&self) -> impl Iterator<Item = Extent> {
        self.all_extents().filter(|it| !it.pack.is_resident() || !self.0.bundles.has(it.pack))
    }

    /// The same, with those extents too.
    pub(super) fn all_extents(&self) -> impl Iterator<Item = Extent> {
        let bundled = self.0.bundles.iter().flat_map(|(_, pack)| pack.extents());
        self.0
            .tree
            .iter()
            .flat_map(|(_, inode)| inode.extents())
            .chain(self.0.prepared_extents())
            .chain(bundled)
    }

    /// Where the store has those bytes, if it does.
    pub fn place_in_store(&self, range: PackRange) -> PackRange {
        if let Some(Residence::Bundled(place)) = self.0.bundles.read(range) { place } else { range }
    }

    pub fn retired(&self) -> &Retired {
        self.0.retired()
    }

    /// Whether its files may point into other shards' packs.
    pub fn has_borrowed(&self) -> bool {
        self.0.loans.horizon().is_some()
    }

    /// All that its files have borrowed has come under this loan, or earlier ones.
    pub fn latest_loan(&self) -> Option<deputy_proto::Moment> {
        self.0.loans.latest()
    }

    /// Copies that are not saved yet come under this loan of that session, or later ones.
    pub fn oldest_open_loan(&self) -> Option<(SessionId, deputy_proto::Moment)> {
        self.0.loans.oldest_open()
    }

    /// Whether it keeps all its older packs, since an override may have given up the holds on them.
    pub fn awaits_release(&self) -> bool {
        self.0.kept_through.is_some()
    }

    pub fn holds(&self) -> &Arc<PackHolds> {
        self.0.loans.holds()
    }

    /// Whether a batch could still point a file into the private `pack`, after this snapshot.
    pub fn may_yet_claim(&self, pack: PackId) -> bool {
        if pack.is_bundle() {
            return self.0.may_yet_fill(pack);
        }
        self.0.may_yet_apply(pack.whole()) || self.keeps(pack)
    }

    /// Whether a disk that an override has passed over may need this private pack.
    pub fn keeps_for_override(&self, pack: PackId) -> bool {
        self.0
            .kept_through
            .is_some_and(|through| (SessionId(1)..=through).contains(&pack.session) || pack.is_bundle())
            && !self.0.is_since_override(pack.whole())
    }

    /// Whether `pack` is resident, and has not been shelved.
    pub fn keeps(&self, pack: PackId) -> bool {
        self.0.residents.has(pack)
    }

    pub fn read_resident(&self, range: PackRange) -> Residence {
        self.0.read_resident(range)
    }

    /// The state in pieces. The caller frames and checksums them.
    pub fn chunks(&self) -> impl Iterator<Item = Vec<u8>> {
        let mut items = self.items(true);
        std::iter::from_fn(move || {
            let mut chunk = Vec::with_capacity(2 * CHUNK_BYTES);
            items.find(|item| {
                encode_into(item, &mut chunk);
                chunk.len() >= CHUNK_BYTES
            });
            (!chunk.is_empty()).then_some(chunk)
        })
    }

    pub fn from_chunks(chunks: impl Iterator<Item = Vec<u8>>) -> Result<Snapshot, RestoreError> {
        let mut restored: Option<State> = None;
        for chunk in chunks {
            let mut rest = &chunk[..];
            while !rest.is_empty() {
                match (decode_next(&mut rest)?, &mut restored) {
                    (Item::Head(head), None) => {
                        restored = Some(State { tree: Namespace::empty(head.id), ..head.into_owned() })
                    }
                    (Item::Format(format), Some(state)) => state.format = format,
                    (Item::EraNames(names), Some(state)) => state.era_names = names.into_owned(),
                    (Item::KeptThrough(session), Some(state)) => state.kept_through = Some(session),
                    (Item::KeptBatches(batches), Some(state)) => state.kept_batches = batches,
                    (Item::Foretold(session), Some(state)) => state.foretold = Some(session),
                    (Item::SetBack(sessions), Some(state)) => state.set_back = sessions,
                    #[cfg(feature = "next-format")]
                    (Item::Next(welcomes), Some(state)) => state.welcomes = welcomes,
                    (Item::Inode(ino, inode), Some(state)) => state.tree.insert(ino, inode.into_owned()),
                    (Item::Inodes(number, page), Some(state)) => {
                        if !state.tree.restore_inodes(number, page.into_owned()) {
                            return Err(RestoreError::Incomplete);
                        }
                    }
                    (Item::Xattrs(ino, xattrs), Some(state)) => state.tree.put_xattrs(ino, xattrs),
                    (Item::Stamps(number, page), Some(state)) => {
                        state.tree.restore_stamps(number, page.into_owned())
                    }
                    (Item::Charges(number, page), Some(state)) => {
                        state.tree.restore_charges(number, page.into_owned())
                    }
                    (Item::Births(number, page), Some(state)) => {
                        state.tree.restore_births(number, page.into_owned())
                    }
                    (Item::Forward(dir, home), Some(state)) => state.tree.set_forward(dir, Some(home)),
                    (Item::Readers(number, page), Some(state)) => {
                        state.rights.restore_readers(number, page.into_owned())
                    }
                    (Item::Split(dir, split), Some(state)) => {
                        state.rights.restore_split(dir, split, &state.sessions)
                    }
                    (Item::ConfirmedPacks(packs), Some(state)) => state.confirmed_packs = packs,
                    (Item::Resident(id, pack), Some(state)) => state.residents.insert(id, pack),
                    (Item::Bundles(head), Some(state)) => state.bundles.head = head,
                    (Item::Bundled(id, pack), Some(state)) => state.bundles.insert(id, pack),
                    (Item::Watch(ino, session), Some(state)) => state.pins.set_watch(ino, session, true),
                    (Item::Unrepaired(era), Some(state)) => state.unrepaired = Some(era),
                    (Item::Loans(loans), Some(state)) => state.loans = loans.into_owned(),
                    (Item::Tickets(id, held), Some(state)) => {
                        state.rights.tickets.restore(id, held.into_owned())
                    }
                    (Item::UnheardTickets(all), Some(state)) => state.rights.tickets.set_unheard(all),
                    (Item::Away(id), Some(state)) => drop(state.away.insert(id)),
                    (Item::Growth(growth), Some(state)) => state.growth = Some(growth),
                    (Item::Revoked(who), Some(state)) => drop(state.revoked.insert(who)),
                    (Item::Opening(key, session), Some(state)) => state.openings.insert(key, session),
                    (Item::End { inodes }, Some(state)) if inodes == state.tree.usage().inodes => {
                        return Ok(Snapshot(state.clone()));
                    }
                    _ => return Err(RestoreError::Incomplete),
                }
            }
        }
        Err(RestoreError::Incomplete)
    }

    /// Equal on replicas at the same log index. A sum, because they keep their rows in different orders.
    /// They may also pack their inodes differently, so those count in their plain form.
    pub fn digest(&self) -> u64 {
        let mut bytes = Vec::new();
        self.items(false).fold(self.0.tree.digest_of_inodes(), |sum: u64, item| {
            bytes.clear();
            encode_into(&item, &mut bytes);
            sum.wrapping_add(stable_hash(&bytes))
        })
    }

    fn items(&self, with_inodes: bool) -> impl Iterator<Item = Item<'_>> {
        let State { tree, rights, residents, bundles, .. } = &self.0;
        let format = [Item::Format(self.0.format)];
        #[cfg(feature = "next-format")]
        let format =
            format.into_iter().chain((self.0.format >= Format::Next).then_some(Item::Next(self.0.welcomes)));
        // Until then they depend on which checkpoint a replica began from, and the upgrade forgets them.
        let births = tree.birth_pages().filter(|_| self.0.format >= Format::V10);
        let pages = with_inodes.then(|| tree.inode_pages()).into_iter().flatten();
        std::iter::once(Item::Head(Cow::Borrowed(&self.0)))
            .chain(format)
            .chain((!self.0.era_names.is_empty()).then_some(Item::EraNames(Cow::Borrowed(&self.0.era_names))))
            .chain(self.0.kept_through.map(Item::KeptThrough))
            .chain(self.0.kept_through.map(|_| Item::KeptBatches(self.0.kept_batches.clone())))
            .chain(self.0.foretold.map(Item::Foretold))
            .chain(self.0.unrepaired.map(Item::Unrepaired))
            .chain((!self.0.set_back.is_empty()).then(|| Item::SetBack(self.0.set_back.clone())))
            .chain(pages.map(|(number, page)| Item::Inodes(number, Cow::Borrowed(page))))
            .chain(tree.all_xattrs().map(|(ino, xattrs)| Item::Xattrs(ino, xattrs.clone())))
            .chain(tree.stamp_pages().map(|(number, page)| Item::Stamps(number, Cow::Borrowed(page))))
            .chain(tree.charge_pages().map(|(number, page)| Item::Charges(number, Cow::Borrowed(page))))
            .chain(births.map(|(number, page)| Item::Births(number, Cow::Borrowed(page))))
            .chain(tree.forwards().map(|(dir, home)| Item::Forward(dir, home)))
            .chain(rights.all_readers().map(|(number, page)| Item::Readers(number, Cow::Borrowed(page))))
            .chain(rights.all_splits().map(|(dir, split)| Item::Split(dir, Arc::clone(split))))
            .chain([Item::ConfirmedPacks(self.0.confirmed_packs.clone())])
            .chain(residents.iter().map(|(id, pack)| Item::Resident(id, Arc::clone(pack))))
            .chain(bundles.head.closed.map(|_| Item::Bundles(bundles.head.clone())))
            .chain(bundles.iter().map(|(id, pack)| Item::Bundled(id, Arc::clone(pack))))
            .chain(self.0.pins.watches().map(|(ino, session)| Item::Watch(ino, session)))
            .chain(self.0.away.iter().copied().map(Item::Away))
            .chain(rights.tickets.all().map(|(id, held)| Item::Tickets(id, Cow::Borrowed(held))))
            .chain(
                Some(rights.tickets.unheard()).filter(|it| !it.is_empty()).cloned().map(Item::UnheardTickets),
            )
            .chain(self.0.openings.iter().map(|(key, session)| Item::Opening(key, session)))
            .chain((!self.0.loans.is_unused()).then_some(Item::Loans(Cow::Borrowed(&self.0.loans))))
            .chain(self.0.growth.clone().map(Item::Growth))
            .chain(self.0.revoked.iter().copied().map(Item::Revoked))
            .chain([Item::End { inodes: tree.usage().inodes }])
    }
}

#[cfg(test)]
mod tests {
    use deputy_proto::Timestamp;

    use super::*;

    /// One has the root's new atime from its log, and the other from its checkpoint. The log may go on with a comparison.
    #[test]
    fn replicas_that_replay_an_old_format_from_different_checkpoints_do_not_differ() {
        let [mut replayed, mut restored] = [(); 2].map(|()| Snapshot(State::new(ShardId(0), 1)));
        let mut settings = replayed.0.tree.get(Ino::ROOT).unwrap().attr.settings();
        settings.atime = Timestamp(7);
        replayed.0.tree.update(Ino::ROOT, &settings, &[], PackId::shared(0, 0)).unwrap();
        restored.0.tree.insert(Ino::ROOT, replayed.0.tree.get(Ino::ROOT).unwrap().to_inode());
        for (format, is_same) in [(Format::V8, true), (Format::V10, false)] {
            (replayed.0.format, restored.0.format) = (format, format);
            assert_eq!(replayed.digest() == restored.digest(), is_same);
        }
    }
}
