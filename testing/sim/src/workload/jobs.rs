//! Workloads with a shape: what a build farm does, and what it might do by accident.

use deputy_client::{Call, Created, Done, Handle, NewInode, Position, Victim};
use deputy_proto::{Ino, Kind, OpenMode, Place};

use super::Worker;
use crate::process::{Fs, FsResult, place};
use crate::time::{any_span, millis};

/// Reads every name, attribute and byte below `top`.
pub(crate) async fn read_tree(fs: &Fs, top: Ino) -> FsResult<()> {
    let mut dirs = vec![top];
    // Others may keep moving directories ahead of the walk.
    for _ in 0..500 {
        let Some(dir) = dirs.pop() else { break };
        for (place, _) in fs.list(dir).await? {
            let stat = fs.lookup(place).await?;
            match stat.attr.kind {
                Kind::Dir => dirs.push(stat.ino),
                Kind::Symlink => drop(fs.call(Call::ReadLink { ino: stat.ino }).await?),
                Kind::File => {
                    let handle = fs.open(stat.ino).await?;
                    fs.read(handle).await.and(fs.close(handle).await)?;
                }
                _ => {}
            }
        }
    }
    Ok(())
}

impl Worker {
    pub(super) async fn job(&mut self) -> FsResult<()> {
        let top = place(self.top("jobs").await?, format!("job{}", self.rng.u16(..)));
        let mut dirs = vec![self.dir(top.clone()).await?];
        for file in 0..self.rng.u8(..24) {
            let dir = self.pick(&dirs).expect("the job's own is there");
            if !self.goes_on().await {
                return Ok(());
            } else if self.one_in(4) {
                dirs.push(self.dir(place(dir, format!("d{file}"))).await?);
            } else {
                let (temp, name) = (place(dir, format!(".f{file}")), place(dir, format!("f{file}")));
                self.write_file(temp.clone()).await?;
                self.fs.call(Call::Rename { from: temp, to: name, victim: Victim::Any }).await?;
            }
        }
        let synced = self.fs.syncfs().await;
        // A job that has failed is cleaned up.
        if self.recover(synced).await.is_ok() && self.one_in(3) {
            Ok(())
        } else {
            self.remove_tree(top, dirs[0]).await
        }
    }

    pub(super) async fn write_prefix(&mut self) -> FsResult<()> {
        let dir = self.top("scratch").await?;
        let client = self.client;
        while self.goes_on().await {
            let name = place(dir, format!("job{client}-{}", self.rng.u8(..12)));
            match self.fs.lookup(name.clone()).await {
                Ok(_) => drop(self.fs.call(Call::Unlink { place: name }).await?),
                Err(_) => self.write_file(name).await?,
            }
            self.maybe_sync(dir).await?;
        }
        Ok(())
    }

    pub(super) async fn temp_file(&mut self) -> FsResult<()> {
        let dir = self.top("scratch").await?;
        let name: String = (0..6).map(|_| self.rng.alphanumeric()).collect();
        let temp = place(dir, format!("tmp{name}"));
        self.write_file(temp.clone()).await?;
        let call = match self.rng.u8(..8) {
            0 => return self.maybe_sync(dir).await,
            1..3 => {
                let home = self.top(&format!("home{}", self.client)).await?;
                Call::Rename {
                    from: temp,
                    to: place(home, format!("o{}", self.rng.u8(..4))),
                    victim: Victim::Any,
                }
            }
            _ => Call::Unlink { place: temp },
        };
        self.fs.call(call).await.and(self.maybe_sync(dir).await)
    }

    /// Each move is legal where it starts out, and two at once may well close a cycle.
    pub(super) async fn tangle(&mut self) -> FsResult<()> {
        let top = self.top("tangle").await?;
        let (mut dirs, mut places) = (vec![top], Vec::new());
        for at in 0..12 {
            let Some(&dir) = dirs.get(at) else { break };
            for (place, target) in self.fs.list(dir).await? {
                dirs.extend((target.kind == Kind::Dir).then_some(target.ino));
                places.push(place);
            }
        }
        for _ in 0..self.rng.u8(1..6) {
            let dir = self.pick(&dirs).expect("the top is there");
            let to = place(dir, format!("t{}", self.rng.u8(..5)));
            match self.pick(&places).filter(|_| dirs.len() > 5) {
                _ if !self.goes_on().await => break,
                Some(from) => {
                    self.fs.call(Call::Rename { from, to: to.clone(), victim: Victim::Any }).await?;
                    places.push(to);
                }
                None => dirs.push(self.dir(to).await?),
            }
        }
        self.maybe_sync(top).await
    }

    pub(super) async fn hand_over(&mut self) -> FsResult<()> {
        let name = place(self.top("jobs").await?, format!("slot{}", self.rng.u8(..4)));
        let Ok(slot) = self.fs.lookup(name.clone()).await else {
            return self.dir(name).await.map(drop);
        };
        let file = place(slot.ino, format!("f{}", self.rng.u8(..2)));
        match self.rng.u8(..5) {
            0 => self.remove_tree(name, slot.ino).await,
            1 => self.fs.call(Call::Rmdir { place: name, victim: Victim::Any }).await.map(drop),
            2 => self.fs.call(Call::Unlink { place: file }).await.map(drop),
            _ => self.write_file(file).await.and(self.maybe_sync(slot.ino).await),
        }
    }

    pub(super) async fn publish(&mut self) -> FsResult<()> {
        let (home, jobs) = (self.top(&format!("home{}", self.client)).await?, self.top("jobs").await?);
        let number = self.rng.u16(..);
        let (draft, out) = (place(home, format!("draft{number}")), place(jobs, format!("out{number}")));
        let (top, below) = (self.dir(draft.clone()).await?, self.dir(out.clone()).await?);
        let (moved, linked) = (place(below, "moved"), place(below, "linked"));
        self.write_file(moved.clone()).await?;
        self.write_file(linked.clone()).await?;
        self.write_file(place(top, "native")).await?;
        self.fs.call(Call::Rename { from: moved, to: place(top, "moved"), victim: Victim::Any }).await?;
        let ino = self.fs.lookup(linked).await?.ino;
        self.fs.call(Call::Link { ino, place: place(top, "linked") }).await?;
        self.fs.call(Call::Rename { from: out, to: place(top, "out"), victim: Victim::Any }).await?;
        while self.goes_on().await && !self.one_in(12) {
            let name = ["moved", "linked", "native"][self.rng.usize(..3)];
            match self.rng.u8(..8) {
                0 => self.write_file(place(below, name)).await?,
                1 => _ = self.fs.make(place(top, format!("done{}", self.rng.u16(..))), NewInode::Dir).await?,
                2 => self.write_file(place(top, "done")).await?,
                _ => self.write_file(place(top, name)).await?,
            }
        }
        let to = place(home, format!("final{number}"));
        self.fs.call(Call::Rename { from: draft, to, victim: Victim::Any }).await.map(drop)
    }

    /// Fills a directory that may have to move when it is full already, and then changes its first files before each signal.
    pub(super) async fn outgrow(&mut self) -> FsResult<()> {
        let jobs = self.top("jobs").await?;
        let [brief, lasting] = [(); 2].map(|()| place(jobs, format!("job{}", self.rng.u16(..))));
        let dir = self.dir(brief.clone()).await?;
        self.write_file(place(dir, "f")).await?;
        self.remove_tree(brief, dir).await?;
        let dir = self.dir(lasting).await?;
        for file in 0..self.rng.u8(3..12) {
            if !self.goes_on().await {
                break;
            }
            self.write_file(place(dir, format!("f{}", file % 2))).await?;
            let signal = if self.rng.bool() { NewInode::Dir } else { NewInode::File };
            self.fs.make(place(dir, format!("done{file}")), signal).await?;
        }
        self.maybe_sync(dir).await
    }

    pub(super) async fn move_many(&mut self) -> FsResult<()> {
        let jobs = self.top("jobs").await?;
        let [from, to] = [(); 2].map(|()| place(jobs, format!("tree{}", self.rng.u8(..4))));
        let (from, to) = (self.dir(from).await?, self.dir(to).await?);
        for dir in [from, from, from, to] {
            let name = place(dir, format!("f{}", self.rng.u16(..)));
            self.write_file(name).await?;
        }
        for (source, target) in self.fs.list(from).await? {
            let dest = Place { dir: to, name: source.name.clone() };
            match self.rng.u8(..8) {
                _ if !self.goes_on().await => break,
                0 => self.write_file(source).await?,
                1 => self.write_file(dest).await?,
                2 => _ = self.fs.call(Call::Unlink { place: source }).await?,
                3 | 4 => _ = self.fs.call(Call::Link { ino: target.ino, place: dest }).await,
                _ => _ = self.fs.call(Call::Rename { from: source, to: dest, victim: Victim::Any }).await?,
            }
        }
        self.maybe_sync(to).await
    }

    pub(super) async fn log(&mut self) -> FsResult<()> {
        if self.one_in(10) {
            return self.share_a_page().await;
        }
        let name = place(self.top("logs").await?, format!("log{}", self.rng.u8(..2)));
        let opened = self.fs.create(name.clone(), false).await;
        let handle = self.recover(opened).await?;
        while self.goes_on().await && !self.one_in(10) {
            let data = self.data();
            let _ = match self.rng.u8(..12) {
                0 => self.fs.call(Call::Unlink { place: name.clone() }).await.map(drop),
                1 => self.fs.fsync(handle).await,
                2..5 => self.fs.read(handle).await.map(drop),
                5..8 => self.fs.append(handle, data).await,
                _ => self.append_under_lock(handle, data).await,
            };
        }
        self.fs.close(handle).await
    }

    /// Writes to the first bytes of one file. Whoever fills a page first reserves it, and stores beside their own writes.
    async fn share_a_page(&mut self) -> FsResult<()> {
        let (_, handle) = self.open_header().await?;
        while self.goes_on().await && !self.one_in(10) {
            let (offset, data) = (self.rng.u64(..8), self.data());
            let call = match self.rng.u8(..4) {
                0 | 1 => Call::Write { handle, position: Position::At(offset), data },
                2 => Call::Read { handle, offset: 0, len: 64, fills_pages: true },
                _ => Call::Write { handle, position: Position::Mapped(offset), data },
            };
            let _ = self.fs.call(call).await;
            self.fs.sleep(any_span(&mut self.rng, millis(100))).await;
        }
        self.fs.close(handle).await
    }

    /// Such a load reserves nothing, so another client's write can come between the two.
    pub(super) async fn store_after_a_load(&mut self) -> FsResult<()> {
        let (ino, handle) = self.open_header().await?;
        let (offset, data) = (self.rng.u64(..8), self.data());
        let _ = self.fs.call(Call::Write { handle, position: Position::At(offset), data }).await;
        if let Ok((reader, _)) = self.fs.open_in(OpenMode::MAP_READ, ino).await {
            let _ = self.fs.call(Call::Read { handle: reader, offset: 0, len: 64, fills_pages: true }).await;
            let _ = self.fs.close(reader).await;
            self.fs.sleep(any_span(&mut self.rng, millis(300))).await;
            let data = self.data();
            let _ = self.fs.call(Call::Write { handle, position: Position::Mapped(0), data }).await;
        }
        self.fs.close(handle).await
    }

    async fn open_header(&mut self) -> FsResult<(Ino, Handle)> {
        let (place, mode) = (place(self.top("logs").await?, "header"), OpenMode::MAP_WRITE);
        let call = Call::Create { place, perm: 0o666, exclusive: false, truncate: false, mode };
        let Done::Created(Created { found, handle, .. }) = self.fs.call(call).await? else {
            unreachable!("that is how a create ends")
        };
        Ok((found.stat.ino, handle))
    }

    pub(super) async fn watch(&mut self) -> FsResult<()> {
        let dir = self.top("scratch").await?;
        let entries = self.fs.list(dir).await?;
        self.fs.call(Call::GetAttr { ino: dir }).await?;
        let _ = self.fs.lookup(place(dir, format!("job{}-{}", self.rng.u8(..4), self.rng.u8(..12)))).await;
        let Some((name, _)) = self.pick(&entries) else { return Ok(()) };
        self.fs.lookup(name).await.map(drop)
    }

    pub(super) async fn walk(&mut self) -> FsResult<()> {
        let mut found = None;
        for _ in 0..self.rng.u8(1..3) {
            let entries = self.fs.list(found.as_ref().map_or(Ino::ROOT, |&(_, dir)| dir)).await?;
            let dir = self.pick(&entries).filter(|(_, target)| target.kind == Kind::Dir);
            found = dir.map(|(name, target)| (name, target.ino)).or(found);
        }
        let Some((name, dir)) = found else { return Ok(()) };
        self.budget = self.budget.saturating_sub(4);
        if self.one_in(6) { self.remove_tree(name, dir).await } else { read_tree(&self.fs, dir).await }
    }

    pub(super) async fn write_file(&mut self, name: Place) -> FsResult<()> {
        if self.one_in(3) {
            let made = self.fs.make(name, NewInode::File).await;
            return self.recover(made).await.map(drop);
        }
        let opened = self.fs.create(name, true).await;
        let handle = self.recover(opened).await?;
        for _ in 0..self.rng.u8(1..3) {
            let data = self.data();
            let _ = self.fs.append(handle, data).await;
        }
        if self.one_in(12) {
            let _ = self.fs.fsync(handle).await;
        }
        self.fs.close(handle).await
    }

    async fn remove_tree(&mut self, name: Place, dir: Ino) -> FsResult<()> {
        for (child, target) in self.fs.list(dir).await? {
            if target.kind != Kind::Dir {
                self.fs.call(Call::Unlink { place: child }).await?;
            } else if self.goes_on().await {
                Box::pin(self.remove_tree(child, target.ino)).await?;
            }
        }
        self.fs.call(Call::Rmdir { place: name, victim: Victim::Any }).await.map(drop)
    }
}
