//! What `/proc` shows of the threads behind requests.
//!
//! A caller can change its memory and its mappings after the kernel has used them, and can keep them from being read. So nothing
//! that is found there may give it a right that it lacks, and a look that fails or is late must give the cautious answer.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Credentials, Sender};
use deputy_filesystem::{AppendFlag, Callers, Errno, FromEnd, MappedBuffer, Pieces, Result, Runtime};
use deputy_kernel_cache::Tid;

use super::host::Linux;
use super::read_call::ReadCall;
use super::system_call::{
    Batch, Flock, Source, append_flag, has_few_pieces, has_pass_to_spare, is_exchange, is_ftruncate,
    is_write, is_xattr_removal, paths_to_change,
};
use crate::kernel::Errand;
use crate::task::{Activity, Sleep, Task};

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// A signal wakes a caller for a moment, which spoils a look. Only the first does, and one that kills.
const MAX_LOOKS_AT_STACK: usize = 6;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(10);
/// Another of the caller's threads may have its memory locked while it waits for this mount.
const PATIENCE_WITH_MEMORY: Duration = Duration::from_secs(2);
/// The same for a batch of `io_submit`, whose write may be refused if that can't be read.
const PATIENCE_WITH_BATCH: Duration = Duration::from_secs(10);

impl Linux {
    pub(super) async fn until_dying(&self, thread: Tid) {
        self.sleep(SIGNAL_INTERVAL).await;
        while !self.is_dying(thread) {
            self.sleep(SIGNAL_INTERVAL).await;
        }
    }

    /// The kernel names it only once the thread has gone to sleep, as it is about to.
    async fn try_system_call(&self, thread: Tid) -> io::Result<String> {
        loop {
            match Task::from(thread).call()? {
                Some(call) => return Ok(call),
                None => self.sleep(LOOK_INTERVAL).await,
            }
        }
    }

    /// One that can't be read is empty, and so counts as hidden.
    async fn system_call(&self, thread: Tid) -> String {
        self.try_system_call(thread).await.unwrap_or_default()
    }

    /// `None` if `patience` ends first.
    async fn look<T: Send + 'static>(
        &self,
        thread: Tid,
        patience: impl Future<Output = ()>,
        read: impl FnOnce(Task) -> T + Send + 'static,
    ) -> Option<T> {
        let task = Task::from(thread);
        self.overdue.read(&self.pool, (thread, || task.belonging()), patience, move || read(task)).await
    }

    /// `None` if that fails, or takes too long. It gives up at once if a read for `thread` is overdue, since that may have a
    /// directory locked by now.
    async fn read_memory<T: Send + 'static>(
        &self,
        thread: Tid,
        patience: Duration,
        read: impl FnOnce(Task) -> Option<T> + Send + 'static,
    ) -> Option<T> {
        if self.overdue.has(thread) {
            return None;
        }
        self.look(thread, self.sleep(patience), read).await?
    }

    /// For what no answer is safe without. It waits until the caller is killed.
    async fn await_memory<T: Send + 'static>(
        &self,
        thread: Tid,
        read: impl FnOnce(Task) -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        match self.look(thread, self.until_dying(thread), read).await {
            Some(found) => found.map_err(|error| unreadable(thread, &error)),
            None if self.is_dying(thread) => Err(Errno::INTR),
            None => Err(unreadable(thread, &io::Error::other("too many earlier looks have not ended"))),
        }
    }
}

fn unreadable(thread: Tid, error: &io::Error) -> Errno {
    tracing::warn!(thread = thread.0, %error, "failing a call, since its caller can't be read in /proc");
    Errno::IO
}

impl Callers for Linux {
    fn sees_calls(&self) -> bool {
        self.sees_calls
    }

    fn is_dying(&self, thread: Tid) -> bool {
        Task::from(thread).is_dying()
    }

    fn is_exiting(&self, thread: Tid) -> bool {
        Task::from(thread).is_exiting()
    }

    fn is_ending(&self, thread: Tid) -> bool {
        Task::from(thread).is_ending()
    }

    fn is_making_name(&self, thread: Tid) -> bool {
        Task::from(thread).is_making_name()
    }

    async fn has_pass_to_spare(&self, thread: Tid) -> bool {
        has_pass_to_spare(&self.system_call(thread).await)
    }

    async fn is_exchanging(&self, thread: Tid) -> Option<bool> {
        is_exchange(&self.system_call(thread).await)
    }

    async fn is_revalidating(&self, thread: Tid) -> bool {
        // Its stack too is shown only once it sleeps.
        self.system_call(thread).await;
        Task::from(thread).is_revalidating()
    }

    async fn is_checking_access(&self, thread: Tid) -> Option<bool> {
        let mut last = None;
        for _ in 0..if self.sees_calls { MAX_LOOKS_AT_STACK } else { 1 } {
            self.system_call(thread).await;
            let found = Task::from(thread).is_checking_access();
            // A stack that is cut short may lack just the check.
            if found == Some(true) || found.is_some() && found == last {
                return found;
            }
            last = found.or(last);
        }
        last
    }

    async fn paths_to_change(&self, thread: Tid) -> Vec<Vec<u8>> {
        let addresses = paths_to_change(&self.system_call(thread).await);
        if addresses.is_empty() {
            return Vec::new();
        }
        let read = move |task: Task| Some(addresses.into_iter().filter_map(|it| task.path_at(it)).collect());
        self.read_memory(thread, PATIENCE_WITH_MEMORY, read).await.unwrap_or_default()
    }

    async fn append_flag(&self, thread: Tid) -> AppendFlag {
        match self.try_system_call(thread).await {
            Ok(call) => append_flag(&call),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => AppendFlag::Hidden,
            Err(_) => AppendFlag::Unreadable,
        }
    }

    async fn submitted_flag(&self, thread: Tid) -> AppendFlag {
        let Some(batch) = Batch::of(&self.system_call(thread).await) else { return AppendFlag::Hidden };
        let read = move |task: Task| batch.flag(&task.memory().ok()?).ok();
        self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(AppendFlag::Unreadable)
    }

    async fn lock_from_end(&self, thread: Tid) -> Result<Option<FromEnd>> {
        let call = self.try_system_call(thread).await.map_err(|error| unreadable(thread, &error))?;
        let Some(lock) = Flock::of(&call) else { return Ok(None) };
        self.await_memory(thread, move |task| lock.range(&task.memory()?)).await
    }

    fn has_few_pieces(&self, thread: Tid) -> bool {
        let call = self.call_reader.read(Task::from(thread)).ok().flatten();
        call.is_some_and(|call| has_few_pieces(&call, self.pages_of_a_request))
    }

    async fn pieces(&self, thread: Tid, offset: u64) -> Pieces {
        let Some(source) = Source::if_split(&self.system_call(thread).await, self.pages_of_a_request) else {
            return Pieces::NotSought;
        };
        let read = move |task: Task| source.read(task, task.longest_file()?.saturating_sub(offset));
        self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(Pieces::Unreadable)
    }

    async fn longer_append(&self, thread: Tid, offset: u64, sent: Bytes, has_flag: bool) -> Pieces {
        let call = self.system_call(thread).await;
        let room = move |task: Task| Some(task.longest_file()?.saturating_sub(offset));
        if let Some(batch) = Batch::of(&call) {
            let read = move |task: Task| match batch.flag(&task.memory().ok()?).ok()? {
                AppendFlag::Waived => Some(Pieces::NotSought),
                AppendFlag::Absent if !has_flag => Some(Pieces::NotSought),
                _ => batch.write_with(&sent, task, room(task)?).map(Pieces::Joined),
            };
            return self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(Pieces::Unreadable);
        }
        let source = match append_flag(&call) {
            AppendFlag::Hidden if has_flag => return Pieces::Unreadable,
            AppendFlag::Set => Source::of(&call, sent.len() as u64),
            AppendFlag::Absent if has_flag => Source::of(&call, sent.len() as u64),
            _ => None,
        };
        let Some(source) = source else { return Pieces::NotSought };
        let read = move |task: Task| source.read(task, room(task)?);
        self.read_memory(thread, PATIENCE_WITH_BATCH, read).await.unwrap_or(Pieces::Unreadable)
    }

    async fn is_writing(&self, thread: Tid) -> bool {
        is_write(&self.system_call(thread).await)
    }

    async fn is_removing_xattr(&self, thread: Tid) -> bool {
        is_xattr_removal(&self.system_call(thread).await)
    }

    async fn is_truncating(&self, thread: Tid) -> bool {
        is_ftruncate(&self.system_call(thread).await)
    }

    fn is_awake(&self, thread: Tid) -> bool {
        Task::from(thread).may_be_awake()
    }

    fn lock_wait(&self, thread: Tid) -> Option<u64> {
        match Task::from(thread).activity() {
            Ok(Activity::Asleep(Sleep { state: 'D', switches, .. })) => Some(switches),
            _ => None,
        }
    }

    async fn mapped_buffers(&self, thread: Tid, read: Range<u64>) -> Result<Vec<MappedBuffer>> {
        let call = self.try_system_call(thread).await.map_err(|error| unreadable(thread, &error))?;
        let Some(call) = ReadCall::of(&call) else { return Ok(Vec::new()) };
        let mount = self.own_calls().device_number();
        self.await_memory(thread, move |task| call.mapped_buffers(task, read, mount)).await
    }

    fn is_dropping_pages(&self, thread: Tid) -> bool {
        Task::from(thread).is_dropping_pages()
    }

    fn may_be_cutting(&self, thread: Tid) -> bool {
        Task::from(thread).may_be_cutting()
    }

    fn credentials(&self, thread: Tid, uid: u32) -> Credentials {
        Task::from(thread).credentials_of_request(uid)
    }

    fn sender(&self, thread: Tid) -> Sender {
        Task::from(thread).sender()
    }

    fn is_own(&self, thread: Tid) -> bool {
        self.own_calls().errand(thread) == Some(Errand::Inode)
    }

    fn is_daemons(&self, thread: Tid) -> bool {
        Task::from(thread).belonging().is_some_and(|it| it.process.cast_unsigned() == std::process::id())
    }

    fn run_time(&self, thread: Tid) -> Result<Option<Duration>> {
        Task::from(thread).run_time().map_err(|_| Errno::IO)
    }
}
