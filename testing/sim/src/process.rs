//! Programs on a client. Each is an `async` function over [`Fs`], which the simulator resumes when its
//! call has been answered, so workloads and scenarios read like the programs that they stand for.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{
    Call, Caller, Done, FsError, Handle, LookupResult, Losses, NewInode, Operation, Piece, Position, SetAttr,
    Stat, Victim, op,
};
use deputy_proto::{Ino, Name, OpenMode, Place, Target};

pub type FsResult<T> = Result<T, FsError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// Ends a call only if it has had no effect.
    Interrupt,
    /// Ends it at once, though it may yet take effect.
    Kill,
}

#[derive(Debug)]
pub(crate) enum Syscall {
    /// With what the caller gets if the call takes longer than so much.
    Call {
        call: Call,
        signal: Option<(Duration, Signal)>,
    },
    Close(Handle),
    Sleep(Duration),
}

#[derive(Default)]
struct Port {
    request: Option<Syscall>,
    response: Option<FsResult<Done>>,
}

pub(crate) struct Process {
    pub caller: Caller,
    port: Rc<RefCell<Port>>,
    program: Pin<Box<dyn Future<Output = ()>>>,
}

impl Process {
    pub(crate) fn new(caller: Caller, program: impl AsyncFnOnce(Fs) + 'static) -> Process {
        let port = Rc::default();
        let fs = Fs { port: Rc::clone(&port) };
        Process { caller, port, program: Box::pin(async move { program(fs).await }) }
    }

    pub(crate) fn respond(&mut self, response: FsResult<Done>) {
        self.port.borrow_mut().response = Some(response);
    }

    /// Runs the program up to its next system call. `None` once it has ended.
    pub(crate) fn resume(&mut self) -> Option<Syscall> {
        let _ = self.program.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        self.port.borrow_mut().request.take()
    }
}

/// A process's view of the file system. Paths are relative to the root, and follow no symlinks.
pub struct Fs {
    port: Rc<RefCell<Port>>,
}

pub fn place(dir: Ino, name: impl AsRef<[u8]>) -> Place {
    Place { dir, name: Name::new(name.as_ref()).expect("programs use short names") }
}

impl Fs {
    async fn syscall(&self, request: Syscall) -> FsResult<Done> {
        *self.port.borrow_mut() = Port { request: Some(request), response: None };
        poll_fn(|_| self.port.borrow_mut().response.take().map_or(Poll::Pending, Poll::Ready)).await
    }

    pub async fn call<O: Operation>(&self, operation: O) -> FsResult<O::Output> {
        self.syscall(Syscall::Call { call: operation.into(), signal: None }).await.map(O::output)
    }

    pub async fn call_within(&self, patience: Duration, signal: Signal, call: Call) -> FsResult<Done> {
        self.syscall(Syscall::Call { call, signal: Some((patience, signal)) }).await
    }

    pub async fn sleep(&self, span: Duration) {
        let _ = self.syscall(Syscall::Sleep(span)).await;
    }

    pub async fn close(&self, handle: Handle) -> FsResult<()> {
        let flushed = self.call(op::Flush { handle }).await;
        self.syscall(Syscall::Close(handle)).await.and(flushed)
    }

    pub async fn lookup(&self, place: Place) -> FsResult<Stat> {
        match self.call(op::Lookup { place }).await? {
            LookupResult::Found(found) => Ok(found.stat),
            LookupResult::Absent => Err(FsError::NotFound),
        }
    }

    pub async fn make(&self, place: Place, inode: NewInode) -> FsResult<Ino> {
        Ok(self.call(op::Make { place, perm: 0o777, inode }).await?.stat.ino)
    }

    /// Opens a file, which need not exist.
    pub async fn create(&self, place: Place, exclusive: bool) -> FsResult<Handle> {
        let call = op::Create { place, perm: 0o666, exclusive, truncate: false, mode: OpenMode::WRITE };
        Ok(self.call(call).await?.handle)
    }

    pub async fn open(&self, ino: Ino) -> FsResult<Handle> {
        self.open_in(OpenMode::READ, ino).await.map(|(handle, _)| handle)
    }

    /// Also returns the mode that was allowed.
    pub async fn open_in(&self, mode: OpenMode, ino: Ino) -> FsResult<(Handle, OpenMode)> {
        self.call(op::Open { ino, mode }).await.map(|opened| (opened.handle, opened.mode))
    }

    pub async fn open_dir(&self, dir: Ino) -> FsResult<Handle> {
        self.call(op::OpenDir { dir }).await
    }

    pub async fn list(&self, dir: Ino) -> FsResult<Vec<(Place, Target)>> {
        let entries = self.call(op::List { dir }).await?.entries;
        Ok(entries.iter().map(|(name, target)| (place(dir, name), target)).collect())
    }

    pub async fn read(&self, handle: Handle) -> FsResult<Bytes> {
        let pieces = self.call(op::Read { handle, offset: 0, len: 1 << 20, fills_pages: false }).await?;
        let [Piece::Bytes(bytes)] = &pieces[..] else { unreachable!("the world joins the pieces") };
        Ok(bytes.clone())
    }

    pub async fn append(&self, handle: Handle, data: impl Into<Bytes>) -> FsResult<()> {
        self.call(op::Write { handle, position: Position::End, data: data.into() }).await
    }

    pub async fn fsync(&self, handle: Handle) -> FsResult<()> {
        self.call(op::Fsync { handle }).await
    }

    pub async fn syncfs(&self) -> FsResult<()> {
        self.call(op::SyncAll {}).await
    }

    /// Saves everything as `syncfs` does, but keeps the names that it holds in shared directories below the top.
    pub async fn save(&self) -> FsResult<()> {
        let top = self.call(op::OpenDir { dir: Ino::ROOT }).await?;
        let saved = self.fsync(top).await;
        self.syscall(Syscall::Close(top)).await.and(saved)
    }

    pub async fn losses(&self) -> FsResult<Losses> {
        self.call(op::ShowLoss {}).await
    }

    /// `deputy loss --accept`
    pub async fn accept_loss(&self) -> FsResult<()> {
        self.call(op::AcceptLoss { seen: self.losses().await?.latest }).await
    }

    /// Finds the directory that holds the last name in `path`.
    pub async fn locate(&self, path: &str) -> FsResult<Place> {
        let mut names = path.split('/');
        let mut at = place(Ino::ROOT, names.next().unwrap_or(path));
        for name in names {
            let dir = self.lookup(at).await?;
            if dir.attr.kind != deputy_proto::Kind::Dir {
                return Err(FsError::NotDir);
            }
            at = place(dir.ino, name);
        }
        Ok(at)
    }

    pub async fn stat(&self, path: &str) -> FsResult<Stat> {
        self.lookup(self.locate(path).await?).await
    }

    pub async fn ls(&self, path: &str) -> FsResult<Vec<String>> {
        let entries = self.list(self.stat(path).await?.ino).await?;
        Ok(entries.iter().map(|(place, _)| place.name.to_string()).collect())
    }

    pub async fn mkdir(&self, path: &str) -> FsResult<Ino> {
        self.make(self.locate(path).await?, NewInode::Dir).await
    }

    pub async fn touch(&self, path: &str) -> FsResult<Ino> {
        self.make(self.locate(path).await?, NewInode::File).await
    }

    /// Makes a new file that holds `data`.
    pub async fn put(&self, path: &str, data: impl Into<Bytes>) -> FsResult<()> {
        let handle = self.create(self.locate(path).await?, true).await?;
        self.append(handle, data).await.and(self.close(handle).await)
    }

    pub async fn cat(&self, path: &str) -> FsResult<Bytes> {
        let handle = self.open(self.stat(path).await?.ino).await?;
        let data = self.read(handle).await;
        self.close(handle).await.and(data)
    }

    pub async fn chmod(&self, path: &str, perm: u16) -> FsResult<()> {
        let (ino, set) = (self.stat(path).await?.ino, SetAttr { perm: Some(perm), ..SetAttr::default() });
        self.call(op::SetAttr { ino, handle: None, set }).await.map(drop)
    }

    pub async fn unlink(&self, path: &str) -> FsResult<()> {
        self.call(op::Unlink { place: self.locate(path).await? }).await.map(drop)
    }

    pub async fn rmdir(&self, path: &str) -> FsResult<()> {
        self.call(op::Rmdir { place: self.locate(path).await?, victim: Victim::Any }).await.map(drop)
    }

    pub async fn link(&self, old: &str, new: &str) -> FsResult<()> {
        let (ino, place) = (self.stat(old).await?.ino, self.locate(new).await?);
        self.call(op::Link { ino, place }).await.map(drop)
    }

    pub async fn rename(&self, from: &str, to: &str) -> FsResult<()> {
        let (from, to) = (self.locate(from).await?, self.locate(to).await?);
        self.call(op::Rename { from, to, victim: Victim::Any }).await.map(drop)
    }

    pub async fn fsync_dir(&self, path: &str) -> FsResult<()> {
        let handle = self.open_dir(self.stat(path).await?.ino).await?;
        let synced = self.fsync(handle).await;
        self.syscall(Syscall::Close(handle)).await.and(synced)
    }
}
