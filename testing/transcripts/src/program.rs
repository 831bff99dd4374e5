//! The commands that a client can run. Each makes the calls that a kernel with no cache of its own would make.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use anyhow::{Context as _, bail};
use bytes::Bytes;
use deputy_client::{
    Call, Caller, Done, FsError, Handle, LookupResult, NewInode, Operation, Piece, Position, SetAttr,
    SetTime, Victim, op,
};
use deputy_proto::{Ino, Lock, LockFamily, LockOwner, MAX_FILE_BYTES, Mode, Name, OpenMode, Place};

const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, token: 0 };
const LOCK: Lock = Lock { owner: OWNER, mode: Mode::Write, first: 0, last: MAX_FILE_BYTES, pid: 0 };

/// What a program wants next.
pub(crate) enum Step {
    Call(Caller, Call),
    Close(Handle),
    /// Tells the transcript what to call an inode.
    Name(Ino, Place),
    /// An error that is no [`FsError`] is a mistake in the script.
    Exit(anyhow::Result<String>),
}

pub(crate) struct Program {
    future: Pin<Box<dyn Future<Output = anyhow::Result<String>>>>,
    system: Rc<System>,
}

/// The descriptor that a client keeps open between `lock` and `unlock`.
pub(crate) type LockFile = Rc<Cell<Option<Handle>>>;

impl Program {
    pub(crate) fn new(command: String, lock_file: LockFile) -> Program {
        let system = Rc::new(System { wanted: RefCell::new(None), result: RefCell::new(None), lock_file });
        let inner = Rc::clone(&system);
        Program { future: Box::pin(async move { inner.run(&command).await }), system }
    }

    /// Goes on with the result of the last step.
    pub(crate) fn resume(&mut self, result: Result<Done, FsError>) -> Step {
        self.system.result.replace(Some(result));
        match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(result) => Step::Exit(result),
            Poll::Pending => self.system.wanted.take().expect("a program waits only for a step"),
        }
    }
}

struct System {
    wanted: RefCell<Option<Step>>,
    result: RefCell<Option<Result<Done, FsError>>>,
    lock_file: LockFile,
}

impl System {
    async fn step(&self, step: Step) -> anyhow::Result<Done> {
        self.wanted.replace(Some(step));
        self.result.take();
        Ok(std::future::poll_fn(|_| self.result.take().map_or(Poll::Pending, Poll::Ready)).await?)
    }

    async fn call<O: Operation>(&self, operation: O) -> anyhow::Result<O::Output> {
        self.call_as(Caller::default(), operation).await
    }

    async fn call_as<O: Operation>(&self, caller: Caller, operation: O) -> anyhow::Result<O::Output> {
        self.step(Step::Call(caller, operation.into())).await.map(O::output)
    }

    async fn name(&self, ino: Ino, place: Place) -> anyhow::Result<()> {
        self.step(Step::Name(ino, place)).await.map(drop)
    }

    async fn run(&self, command: &str) -> anyhow::Result<String> {
        match command.split_whitespace().collect::<Vec<_>>()[..] {
            ["stat", path] => {
                let ino = self.resolve(path).await?;
                return Ok(format!("{} bytes", self.call(op::GetAttr { ino }).await?.attr.size));
            }
            ["ls", path] => return self.list(path).await,
            ["read", path] => return self.read(path).await,
            ["loss"] => return self.loss().await,
            ["create", path] => self.close(self.create(path).await?).await?,
            ["write", path, text] => self.write(path, text).await?,
            ["touch", path] => {
                let set = SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() };
                self.call(op::SetAttr { ino: self.resolve(path).await?, handle: None, set })
                    .await
                    .map(drop)?
            }
            ["mkdir", path] => {
                let (place, _) = self.locate(path).await?;
                let make = op::Make { place: place.clone(), perm: 0o755, inode: NewInode::Dir };
                self.name(self.call(make).await?.stat.ino, place).await?
            }
            ["rm", path] => _ = self.call(op::Unlink { place: self.existing(path).await?.0 }).await?,
            ["rmdir", path] => {
                _ = self.call(op::Rmdir { place: self.existing(path).await?.0, victim: Victim::Any }).await?
            }
            ["ln", from, to] => self
                .call(op::Link { ino: self.resolve(from).await?, place: self.locate(to).await?.0 })
                .await
                .map(drop)?,
            [name @ ("mv" | "mv-whiteout"), from, to] => {
                let ((from, ino), (to, _)) = (self.existing(from).await?, self.locate(to).await?);
                let caller = Caller { leaves_whiteout: name == "mv-whiteout", ..Caller::default() };
                self.call_as(caller, op::Rename { from, to: to.clone(), victim: Victim::Any }).await?;
                self.name(ino, to).await?
            }
            ["fsync", path] => {
                let handle = self.open(path, OpenMode::READ).await?;
                self.last_call(handle, op::Fsync { handle }).await?
            }
            ["sync"] => self.call(op::SyncAll {}).await?,
            ["statfs"] => self.call(op::StatFs {}).await.map(drop)?,
            ["accept-loss"] => {
                let seen = self.call(op::ShowLoss {}).await?.latest;
                self.call(op::AcceptLoss { seen }).await?
            }
            [verb @ ("lock" | "try-lock"), path] => {
                let handle = match self.lock_file.get() {
                    Some(handle) => handle,
                    None => self.open(path, OpenMode::READ).await?,
                };
                self.lock_file.set(Some(handle));
                self.call(op::Lock { handle, lock: LOCK, wait: verb == "lock" }).await?
            }
            ["unlock"] => {
                let handle = self.lock_file.take().context("nothing is locked")?;
                let unlock = op::Unlock { handle, owner: OWNER, first: LOCK.first, last: LOCK.last };
                self.last_call(handle, unlock).await?
            }
            _ => bail!("no such command: `{command}`"),
        }
        Ok("ok".to_owned())
    }

    /// Looks up every name in `path`. The last need not exist.
    async fn locate(&self, path: &str) -> anyhow::Result<(Place, Option<Ino>)> {
        let mut last: Option<(Place, Option<Ino>)> = None;
        for name in path.split('/').filter(|name| !name.is_empty()) {
            let dir = last.map_or(Some(Ino::ROOT), |(_, ino)| ino).ok_or(FsError::NotFound)?;
            let place = Place { dir, name: Name::new(name.as_bytes()).context("a name is too long")? };
            last = match self.call(op::Lookup { place: place.clone() }).await? {
                LookupResult::Found(found) => Some((place, Some(found.stat.ino))),
                LookupResult::Absent => Some((place, None)),
            };
        }
        last.context("the root has no name")
    }

    async fn existing(&self, path: &str) -> anyhow::Result<(Place, Ino)> {
        let (place, ino) = self.locate(path).await?;
        Ok((place, ino.ok_or(FsError::NotFound)?))
    }

    async fn resolve(&self, path: &str) -> anyhow::Result<Ino> {
        Ok(if path == "/" { Ino::ROOT } else { self.existing(path).await?.1 })
    }

    async fn open(&self, path: &str, mode: OpenMode) -> anyhow::Result<Handle> {
        let ino = self.resolve(path).await?;
        Ok(self.call(op::Open { ino, mode }).await?.handle)
    }

    /// Opens with `O_CREAT`.
    async fn create(&self, path: &str) -> anyhow::Result<Handle> {
        let mode = OpenMode::WRITE;
        let place = match self.locate(path).await? {
            (_, Some(ino)) => {
                return Ok(self.call(op::Open { ino, mode }).await?.handle);
            }
            (place, None) => place,
        };
        let create =
            op::Create { place: place.clone(), perm: 0o644, exclusive: false, truncate: false, mode };
        let created = self.call(create).await?;
        self.name(created.found.stat.ino, place).await?;
        Ok(created.handle)
    }

    async fn close(&self, handle: Handle) -> anyhow::Result<()> {
        let flushed = self.call(op::Flush { handle }).await;
        self.step(Step::Close(handle)).await.and(flushed)
    }

    /// Makes a call, and closes `handle` even if that fails.
    async fn last_call<O: Operation>(&self, handle: Handle, operation: O) -> anyhow::Result<O::Output> {
        let result = self.call(operation).await;
        self.close(handle).await.and(result)
    }

    async fn write(&self, path: &str, text: &str) -> anyhow::Result<()> {
        let (handle, data) = (self.create(path).await?, Bytes::from(text.to_owned()));
        self.last_call(handle, op::Write { handle, position: Position::End, data }).await
    }

    async fn read(&self, path: &str) -> anyhow::Result<String> {
        let handle = self.open(path, OpenMode::READ).await?;
        let read = op::Read { handle, offset: 0, len: 4096, fills_pages: false };
        let pieces = self.last_call(handle, read).await?;
        let text = |piece: &Piece| match piece {
            Piece::Bytes(bytes) => bytes.escape_ascii().to_string(),
            other => format!("{other:?}"),
        };
        Ok(format!("\"{}\"", pieces.iter().map(text).collect::<String>()))
    }

    async fn list(&self, path: &str) -> anyhow::Result<String> {
        let dir = self.resolve(path).await?;
        let entries = self.call(op::List { dir }).await?.entries;
        let names: Vec<String> = entries.iter().map(|(name, _)| name.escape_ascii().to_string()).collect();
        Ok(if names.is_empty() { "empty".to_owned() } else { names.join(" ") })
    }

    async fn loss(&self) -> anyhow::Result<String> {
        let losses = self.call(op::ShowLoss {}).await?.described;
        let paths: Vec<String> = losses.into_iter().flat_map(|loss| loss.paths).collect();
        Ok(if paths.is_empty() { "none".to_owned() } else { paths.join(" ") })
    }
}
