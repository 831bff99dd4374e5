//! Takes hold of a file's very pages, by splicing them from the mount into a pipe.
//!
//! They go there through a socket, which copies nothing either. A pipe that has a page straight from its file refuses to show it
//! once the kernel has marked it as not up to date, as it may after a write that has failed there.
//!
//! A drop writes back one page at a time. So one thread does this for all, and keeps its file open between those.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use deputy_filesystem::{Errno, PageHold};
use deputy_kernel_cache::NodeId;
use futures_channel::oneshot;
use futures_timer::Delay;
use futures_util::future::{Either, select};
use parking_lot::Mutex;
use rustix::fs::sendfile;
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_setpipe_size, pipe_with, splice, tee};
use rustix::process::{Resource, getrlimit};

/// Meanwhile the mount is busy, and no program gets a write lease on that file.
const KEEPS_OPEN: Duration = Duration::from_millis(1);
/// The way to the mount point may lead through a file system that hangs. Write-backs must go on.
const PATIENCE: Duration = Duration::from_secs(5);
/// Holds get at most one in so many of the daemon's descriptors.
const SHARE_OF_DESCRIPTORS: u64 = 4;
/// So many are in the socket at a time.
const PASSING_BYTES: usize = 64 << 10;

pub(super) fn most_holds() -> usize {
    (getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / SHARE_OF_DESCRIPTORS) as usize
}

pub(super) struct PageHolder {
    orders: mpsc::Sender<Order>,
    shared: Arc<Shared>,
}

struct Shared {
    /// A pipe is read by way of this one, which leaves it full.
    window: Mutex<Window>,
    is_stuck: AtomicBool,
    open: Mutex<Option<NodeId>>,
}

struct Window {
    pipe: Pipe,
    bytes: Vec<u8>,
    /// What comes before the wanted bytes goes here, and is not copied.
    null: File,
}

struct Pipe {
    exit: File,
    entrance: OwnedFd,
}

struct Order {
    /// A file, an offset and a length. Without them the open file is closed.
    pages: Option<(NodeId, u64, usize)>,
    answer: oneshot::Sender<Hold>,
    given: Instant,
}

struct Hold {
    pipe: File,
    shared: Arc<Shared>,
}

impl Pipe {
    fn new() -> io::Result<Pipe> {
        let (exit, entrance) = pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK)?;
        Ok(Pipe { exit: exit.into(), entrance })
    }
}

impl PageHolder {
    /// `open` is also told when the pages were asked for.
    pub(super) fn start(
        open: impl FnMut(NodeId, Instant) -> io::Result<File> + Send + 'static,
    ) -> io::Result<PageHolder> {
        let null = File::options().write(true).open("/dev/null")?;
        let window = Mutex::new(Window { pipe: Pipe::new()?, bytes: Vec::new(), null });
        let shared = Arc::new(Shared { window, is_stuck: false.into(), open: Mutex::default() });
        let ((orders, inbox), its) = (mpsc::channel(), Arc::clone(&shared));
        thread::Builder::new().name("page-holder".into()).spawn(move || its.serve(&inbox, open))?;
        Ok(PageHolder { orders, shared })
    }

    pub(super) async fn hold(&self, node: NodeId, offset: u64, len: usize) -> Option<Box<dyn PageHold>> {
        Some(Box::new(self.order(Some((node, offset, len))).await?))
    }

    /// Before a program can go on to ask for a lease, or to unmount.
    pub(super) async fn close(&self, node: NodeId) {
        if *self.shared.open.lock() == Some(node) {
            self.order(None).await;
        }
    }

    async fn order(&self, pages: Option<(NodeId, u64, usize)>) -> Option<Hold> {
        if self.shared.is_stuck.load(Ordering::SeqCst) {
            return None;
        }
        let (answer, answered) = oneshot::channel();
        self.orders.send(Order { pages, answer, given: Instant::now() }).ok()?;
        if let Either::Left((hold, _)) = select(answered, Delay::new(PATIENCE)).await {
            return hold.ok();
        }
        self.shared.is_stuck.store(true, Ordering::SeqCst);
        // It may have got free just now, and says so only after an order.
        let _ = self.orders.send(Order { pages: None, answer: oneshot::channel().0, given: Instant::now() });
        None
    }
}

impl Shared {
    fn serve(
        self: Arc<Self>,
        inbox: &mpsc::Receiver<Order>,
        mut open: impl FnMut(NodeId, Instant) -> io::Result<File>,
    ) {
        let mut next = None;
        while let Some(order) = next.take().or_else(|| inbox.recv().ok()) {
            self.is_stuck.store(false, Ordering::SeqCst);
            let Some((node, ..)) = order.pages else { continue };
            *self.open.lock() = Some(node);
            let file = open(node, order.given);
            next = Some(order);
            while let Some(Order { pages: Some((_, offset, len)), answer, .. }) =
                next.take_if(|it| it.pages.is_some_and(|pages| pages.0 == node))
            {
                match file.as_ref().ok().and_then(|file| self.take_hold(file, offset, len).ok()) {
                    Some(hold) => drop(answer.send(hold)),
                    None => drop(answer),
                }
                next = inbox.recv_timeout(KEEPS_OPEN).ok();
            }
            drop(file);
            *self.open.lock() = None;
        }
    }

    fn take_hold(self: &Arc<Self>, file: &File, mut offset: u64, len: usize) -> io::Result<Hold> {
        if Arc::strong_count(self) > most_holds() {
            return Err(Errno::MFILE.into());
        }
        let pipe = Pipe::new()?;
        fcntl_setpipe_size(&pipe.entrance, len)?;
        let ((entrance, exit), mut left) = (UnixStream::pair()?, len);
        entrance.set_nonblocking(true)?;
        while left > 0 {
            let sent = sendfile(&entrance, file, Some(&mut offset), left.min(PASSING_BYTES))?;
            if sent == 0 || splice(&exit, None, &pipe.entrance, None, sent, SpliceFlags::NONBLOCK)? < sent {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            left -= sent;
        }
        let mut window = self.window.lock();
        if window.bytes.len() < len {
            fcntl_setpipe_size(&window.pipe.entrance, len)?;
            window.bytes.resize(len, 0);
        }
        Ok(Hold { pipe: pipe.exit, shared: Arc::clone(self) })
    }
}

impl PageHold for Hold {
    fn show(&self, part: Range<usize>, look: &mut dyn FnMut(&[u8])) -> Result<(), Errno> {
        let Window { pipe, bytes, null } = &mut *self.shared.window.lock();
        tee(&self.pipe, &pipe.entrance, part.end, SpliceFlags::NONBLOCK)?;
        let skipped = splice(&pipe.exit, None, null, None, part.start, SpliceFlags::NONBLOCK).unwrap_or(0);
        pipe.exit.read_exact(&mut bytes[skipped..part.end]).map_err(|_| Errno::IO)?;
        look(&bytes[part]);
        Ok(())
    }
}
