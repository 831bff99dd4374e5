//! Doing one thing to many files, so that rights move in bulk.

use deputy_client::{Call, FsError, SetAttr, Victim};
use deputy_proto::Place;

use super::Worker;
use crate::process::{FsResult, place};

const DIRS: u8 = 4;
const FILES: u8 = 5;

#[derive(Clone, Copy)]
enum Pass {
    Stat,
    Read,
    Chmod,
    Append,
    Link,
    Rename,
    Remove,
}

impl Worker {
    /// Makes the files that it finds missing, unless it is removing them.
    pub(super) async fn pass_over_tree(&mut self) -> FsResult<()> {
        use Pass::*;
        let pass = self.pick(&[Stat, Stat, Read, Chmod, Chmod, Append, Link, Rename, Remove]).expect("one");
        let mut files = Vec::from_iter((0..DIRS).flat_map(|dir| (0..FILES).map(move |file| (dir, file))));
        if self.one_in(2) {
            self.rng.shuffle(&mut files);
        }
        files.truncate(self.rng.usize(4..=2 * files.len()));
        let top = self.top("tree").await?;
        for (dir, file) in files {
            if self.one_in(4) && !self.goes_on().await {
                break;
            }
            let dir = self.dir(place(top, format!("d{dir}"))).await?;
            let (name, other) = (place(dir, format!("f{file}")), place(dir, format!("f{file}.o")));
            match self.visit(pass, name, other).await {
                Err(FsError::Exists | FsError::NotFound) => {}
                result => result?,
            }
        }
        self.maybe_sync(top).await
    }

    async fn visit(&mut self, pass: Pass, name: Place, other: Place) -> FsResult<()> {
        let ino = match (self.fs.lookup(name.clone()).await, pass) {
            (Err(FsError::NotFound), Pass::Remove) => return Ok(()),
            (Err(FsError::NotFound), _) => return self.write_file(name).await,
            (found, _) => found?.ino,
        };
        let call = match pass {
            Pass::Stat => return Ok(()),
            Pass::Read => {
                let handle = self.fs.open(ino).await?;
                return self.fs.read(handle).await.and(self.fs.close(handle).await);
            }
            Pass::Append => {
                let (handle, data) = (self.fs.create(name, false).await?, self.data());
                return self.fs.append(handle, data).await.and(self.fs.close(handle).await);
            }
            Pass::Chmod => {
                let set = SetAttr { perm: Some(0o666 | self.rng.u16(..0o1000)), ..SetAttr::default() };
                Call::SetAttr { ino, handle: None, set }
            }
            Pass::Link => Call::Link { ino, place: other },
            Pass::Rename => Call::Rename { from: name, to: other, victim: Victim::Any },
            Pass::Remove => Call::Unlink { place: name },
        };
        self.fs.call(call).await.map(drop)
    }
}
