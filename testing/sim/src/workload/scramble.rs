//! Calls drawn at random, on so few names that they keep running into each other.
//!
//! A process remembers the inodes that it has met and goes on using them, as it would through a
//! working directory, long after they have been moved, removed or lost.

use bytes::Bytes;
use deputy_client::{
    Allocation, Call, Created, Done, FsError, Handle, NewInode, Opened, Position, SetAttr, SetTime, Stat,
    Victim, XattrChange,
};
use deputy_proto::{Ino, Kind, Lock, LockFamily, LockOwner, Mode, OpenMode, Place, Timestamp, Xattrs};

use super::Worker;
use crate::process::{FsResult, place};

/// Neighbours in every sense that a range of names has.
const NAMES: [&[u8]; 6] = [b"a", b"a-1", b"b", b"a-2", b"ab", b"\xff\xff"];
const REMEMBERED: usize = 4;

#[derive(Default)]
struct Memory {
    /// The first is never replaced.
    dirs: Vec<Ino>,
    files: Vec<Ino>,
    others: Vec<Ino>,
    open: Vec<(Handle, Ino)>,
    open_dirs: Vec<Handle>,
}

impl Worker {
    pub(super) async fn scramble(&mut self, private: bool) -> FsResult<()> {
        let name =
            if private { format!("home{}", self.client) } else { format!("common{}", self.rng.u8(..2)) };
        let mut memory = Memory { dirs: vec![self.top(&name).await?], ..Memory::default() };
        if self.one_in(2) {
            memory.dirs.push(self.top("common0").await?);
        }
        let names = self.rng.usize(2..=NAMES.len());
        while self.goes_on().await && !self.one_in(60) {
            let result = self.any_step(&mut memory, names).await;
            let _ = self.recover(result).await;
        }
        for handle in memory.open.iter().map(|&(handle, _)| handle).chain(memory.open_dirs) {
            let _ = self.fs.close(handle).await;
        }
        Ok(())
    }

    async fn any_step(&mut self, memory: &mut Memory, names: usize) -> FsResult<()> {
        if memory.open.len() > 2 || !memory.open.is_empty() && self.one_in(8) {
            return self.fs.close(memory.open.swap_remove(self.rng.usize(..memory.open.len())).0).await;
        }
        if memory.open_dirs.len() > 1 {
            return self.fs.close(memory.open_dirs.remove(0)).await;
        }
        let call = match self.pick(&memory.open).filter(|_| self.one_in(3)) {
            Some((handle, _)) if self.one_in(10) => {
                let data = self.data();
                return self.append_under_lock(handle, data).await;
            }
            Some((handle, ino)) => self.call_on_open_file(handle, ino),
            None => match self.call_on_tree(memory, names) {
                Some(call) => call,
                None => return Ok(()),
            },
        };
        let done =
            if self.one_in(20) { self.call_impatiently(call).await? } else { self.fs.call(call).await? };
        match done {
            Done::Found(found) => self.remember(memory, found.stat),
            Done::Created(Created { found: deputy_client::Found { stat, .. }, handle, .. })
            | Done::Opened(Opened { stat, handle, .. }) => {
                self.remember(memory, stat);
                memory.open.push((handle, stat.ino));
            }
            Done::OpenedDir(handle) => memory.open_dirs.push(handle),
            _ => {}
        }
        Ok(())
    }

    fn remember(&mut self, memory: &mut Memory, stat: Stat) {
        let known = match stat.attr.kind {
            Kind::Dir => &mut memory.dirs,
            Kind::File => &mut memory.files,
            _ => &mut memory.others,
        };
        if known.len() < REMEMBERED {
            known.push(stat.ino);
        } else {
            known[self.rng.usize(1..REMEMBERED)] = stat.ino;
        }
    }

    fn any_place(&mut self, memory: &Memory, names: usize) -> Place {
        place(memory.dirs[self.rng.usize(..memory.dirs.len())], NAMES[self.rng.usize(..names)])
    }

    fn call_on_tree(&mut self, memory: &Memory, names: usize) -> Option<Call> {
        let place = self.any_place(memory, names);
        let ino = self.pick(&[&memory.dirs[..], &memory.files, &memory.others].concat())?;
        let perm = self.rng.u16(..0o1000) | if self.one_in(4) { 0 } else { 0o666 };
        Some(match self.rng.u8(..47) {
            0..6 => Call::Lookup { place },
            6 if self.one_in(3) => Call::LearnTimes { dir: place.dir },
            6..8 => Call::GetAttr { ino },
            8..10 => Call::SetAttr { ino, handle: None, set: self.any_settings() },
            10 => Call::ReadLink { ino: self.pick(&memory.others)? },
            11..14 => Call::List { dir: place.dir },
            14..17 => Call::Make { place, perm, inode: NewInode::Dir },
            17 => Call::Make { place, perm, inode: NewInode::File },
            18 if self.one_in(3) => {
                Call::Make { place, perm, inode: NewInode::Special { kind: Kind::CharDevice, device: 259 } }
            }
            18 => Call::Make { place, perm: 0o777, inode: NewInode::Symlink(self.data().slice(..1)) },
            19..23 => Call::Create {
                place: if self.one_in(6) { Place::nameless(place.dir) } else { place },
                perm,
                exclusive: self.one_in(2),
                truncate: self.one_in(3),
                mode: self.any_open_mode(),
            },
            23 if let Some((_, ino)) = self.pick(&memory.open) => Call::Link { ino, place },
            23..25 => {
                Call::Link { ino: self.pick(&memory.files).filter(|_| !self.one_in(4)).unwrap_or(ino), place }
            }
            25..28 => Call::Unlink { place },
            28..30 => Call::Rmdir { place, victim: Victim::Any },
            30..35 => Call::Rename {
                from: place,
                to: self.any_place(memory, names),
                victim: match self.rng.u8(..6) {
                    0 => Victim::None,
                    1 | 2 => Victim::Exchanged,
                    _ => Victim::Any,
                },
            },
            35 | 40..43 => Call::Open { ino: self.pick(&memory.files)?, mode: self.any_open_mode() },
            43 | 44 => Call::GetXattrs { ino },
            45 if self.one_in(2) => Call::ChangeXattr { ino: place.dir, change: self.any_default_acl() },
            45 | 46 => Call::ChangeXattr { ino, change: self.any_xattr() },
            36 => Call::OpenDir { dir: place.dir },
            37 | 38 => Call::Fsync { handle: self.pick(&memory.open_dirs)? },
            _ if self.one_in(4) => Call::StatFs,
            _ => Call::SyncAll,
        })
    }

    fn call_on_open_file(&mut self, handle: Handle, ino: Ino) -> Call {
        let (offset, len) = (self.rng.u64(..40), self.rng.u32(1..60));
        match self.rng.u8(..19) {
            0..4 => Call::Read { handle, offset, len, fills_pages: !self.one_in(3) },
            16..19 => Call::Write { handle, position: Position::Mapped(offset), data: self.data() },
            4..7 => Call::Write { handle, position: Position::At(offset), data: self.data() },
            7..9 => Call::Write { handle, position: Position::End, data: self.data() },
            9 => {
                let how = Allocation { extend: self.one_in(2), zero: self.one_in(2) };
                Call::Allocate { handle, offset, len: len.into(), how }
            }
            10 | 11 => Call::SetAttr { ino, handle: Some(handle), set: self.any_settings() },
            12 => Call::GetAttr { ino },
            13 => Call::TestLock { handle, lock: self.any_lock(0) },
            14 => Call::Flush { handle },
            _ => Call::Fsync { handle },
        }
    }

    fn any_open_mode(&mut self) -> OpenMode {
        match self.rng.u8(..8) {
            0 => OpenMode::READ,
            1 | 2 => OpenMode::WRITE,
            3 => OpenMode::EXECUTE,
            4 => OpenMode::MAP_READ,
            _ => OpenMode::MAP_WRITE,
        }
    }

    fn any_settings(&mut self) -> SetAttr {
        let mut set = SetAttr::default();
        match self.rng.u8(..6) {
            0 => set.perm = Some(self.rng.u16(..0o1000)),
            1 => (set.uid, set.gid) = (Some(self.rng.u32(..9)), Some(self.rng.u32(..9))),
            2 => {
                (set.atime, set.mtime) = (Some(SetTime::Now), Some(SetTime::At(Timestamp(self.rng.i64(..)))))
            }
            _ => set.size = Some(self.rng.u64(..50)),
        }
        set
    }

    fn any_xattr(&mut self) -> XattrChange {
        let name = [b"user.a", b"user.b", Xattrs::CAPABILITIES][self.rng.usize(..3)].into();
        let value = (!self.one_in(3)).then(|| self.rng.u32(..).to_string().into());
        XattrChange { name, value, must_exist: self.one_in(3).then(|| self.one_in(2)), drops_setgid: false }
    }

    /// It allows everything to the owner, one other user, the group, the mask and all others.
    fn any_default_acl(&mut self) -> XattrChange {
        let entries = [0x01, 0x02, 0x04, 0x10, 0x20].map(|tag| [tag, 0, 7, 0, 0, 0, 0, 0]);
        let value = (!self.one_in(3)).then(|| [&[2, 0, 0, 0], entries.as_flattened()].concat().into());
        XattrChange { name: Xattrs::DEFAULT_ACL.into(), value, must_exist: None, drops_setgid: false }
    }

    fn any_lock(&mut self, token: u64) -> Lock {
        let family = if self.one_in(4) { LockFamily::Flock } else { LockFamily::Fcntl };
        let mode = if self.one_in(3) { Mode::Read } else { Mode::Write };
        let (first, last) = match self.rng.u64(..6) {
            first if family == LockFamily::Fcntl && first < 4 => (first, first + self.rng.u64(..3)),
            _ => (0, u64::MAX),
        };
        Lock { owner: LockOwner { family, token }, mode, first, last, pid: 1 }
    }

    pub(super) async fn append_under_lock(&mut self, handle: Handle, data: Bytes) -> FsResult<()> {
        let (mut owners, token) = (Vec::new(), self.rng.u64(..));
        for _ in 0..self.rng.u8(1..3) {
            let (lock, wait) = (self.any_lock(token), self.one_in(2));
            owners.push(lock.owner);
            match self.call_impatiently(Call::Lock { handle, lock, wait }).await {
                Ok(_) => drop(self.fs.append(handle, data.clone()).await),
                Err(FsError::Interrupted) => break,
                Err(_) => {}
            }
            self.goes_on().await;
            if self.one_in(4) {
                let Lock { first, last, .. } = self.any_lock(token);
                let _ = self.fs.call(Call::Unlock { handle, owner: lock.owner, first, last }).await;
            }
        }
        for owner in owners {
            let _ = self.fs.call(Call::Unlock { handle, owner, first: 0, last: u64::MAX }).await;
        }
        Ok(())
    }
}
