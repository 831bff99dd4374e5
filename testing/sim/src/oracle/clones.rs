//! A copy that shares its bytes is judged as the plain calls that it stands for, with the bytes that its original has at that moment.

use bytes::Bytes;
use deputy_client::{Call, CallId, Done, FsError, Handle, NewInode, Position, Shared, Standing};
use deputy_proto::{Ino, PackId, Timestamp};

use super::tree::Op;
use super::{Oracle, Pending, broken};
use crate::process::FsResult;

fn write(handle: Handle, offset: u64, data: Bytes) -> Call {
    Call::Write { handle, position: Position::At(offset), data }
}

impl Oracle {
    fn bytes_of(&self, file: Ino) -> Bytes {
        self.history
            .current()
            .get(file)
            .unwrap_or_else(|| broken!(Fresh, "{file} was lost, and copied"))
            .data
            .clone()
    }

    /// Returns false for any other call.
    pub(super) fn record_clone(
        &mut self,
        id: CallId,
        made: Option<Ino>,
        batch: PackId,
        wall: Timestamp,
    ) -> bool {
        let Some(Pending { client, op, recorded, .. }) = self.calls.get(&id) else { return false };
        let (op, copy) = (op.clone(), recorded.and_then(|(_, copy)| copy));
        let plain = |call, open| Op { call, open, ..op.clone() };
        let steps = match (&op.call, copy) {
            (&Call::Share { from, offset, to, to_offset, len }, None) => {
                let all = self.bytes_of(self.accounts[client].descriptors[&from].ino);
                let end = offset.saturating_add(len).min(all.len() as u64);
                vec![plain(write(to, to_offset, all.slice(offset as usize..end as usize)), op.open)]
            }
            (Call::CloneFile { place, .. }, None) => {
                vec![plain(Call::Make { place: place.clone(), perm: 0o600, inode: NewInode::File }, None)]
            }
            (Call::CloneFile { original, set, .. }, Some(ino)) => {
                let mut fill = plain(write(Handle(u64::MAX), 0, self.bytes_of(*original)), copy);
                fill.caller.standing = Standing::Unknown;
                vec![fill, plain(Call::SetAttr { ino, handle: None, set: **set }, None)]
            }
            _ => return false,
        };
        for step in steps {
            let pending = self.calls.get_mut(&id).expect("just seen");
            (pending.op, pending.recorded) = (step, None);
            self.record(id, made, batch, wall);
        }
        // A share is a write from here on.
        if let Call::CloneFile { .. } = op.call {
            self.calls.get_mut(&id).expect("just seen").op = op;
        }
        true
    }

    /// What the other judges are to see of the end of a call, if anything.
    pub(super) fn as_plain_end(
        &mut self,
        id: CallId,
        pending: &mut Pending,
        result: &FsResult<Done>,
    ) -> Option<FsResult<Done>> {
        let is_recorded = pending.recorded.is_some();
        match (&pending.op.call, result) {
            (Call::Write { data, .. }, Ok(Done::Shared(shared))) => {
                if *shared != Shared::Copied(data.len() as u64) {
                    broken!(Fresh, "a copy of {} bytes answered {shared:?}", data.len());
                }
                Some(Ok(Done::Unit))
            }
            (&Call::Share { from, offset, len: 1.., .. }, &Ok(Done::Shared(Shared::Copied(len)))) => {
                let original = self.accounts[&pending.client].descriptors[&from].ino;
                let mut states = self.history.since(pending.moment).filter_map(|tree| tree.get(original));
                if len > 0 || !states.any(|file| file.data.len() as u64 <= offset) {
                    broken!(Fresh, "{:?} copied {len} bytes, and changed nothing", pending.op);
                }
                None
            }
            (Call::Share { .. }, Ok(_)) => None,
            (&Call::CloneFile { .. }, &Ok(Done::Way(made))) => {
                if pending.recorded.is_some_and(|(_, copy)| copy != made) {
                    broken!(Fresh, "{:?} made {:?}, and answered {made:?}", pending.op, pending.recorded);
                }
                let stamp = self.next_stamp();
                let own = self.history.unsaved.iter_mut().filter(|it| it.call == id);
                own.for_each(|change| change.returned = Some(stamp));
                None
            }
            (Call::CloneFile { original, .. }, Err(FsError::Stale))
                if self.history.current().is_removed(*original) && !is_recorded =>
            {
                None
            }
            (&Call::Share { to, to_offset, .. }, Err(_)) => {
                pending.op.call = write(to, to_offset, Bytes::from_static(b"?"));
                Some(result.clone())
            }
            (Call::CloneFile { place, .. }, Err(_)) => {
                pending.op.call = Call::Make { place: place.clone(), perm: 0o600, inode: NewInode::File };
                Some(result.clone())
            }
            _ => Some(result.clone()),
        }
    }
}
