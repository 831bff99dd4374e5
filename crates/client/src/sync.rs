//! Waiting until changes are saved, and saying so truthfully.

use deputy_proto::probe::{self, Bug};
use deputy_proto::{Seq, ShardId};

use crate::handles::Descriptor;
use crate::waiting::{Context, Stage, Step, Stop};
use crate::{Client, Created, Done, FsError, Handle, Opened};

/// A call that waits for everything which was unsaved when it began.
///
/// Even an `fsync` waits for every stream. A directory's files may live on any shard, and a stream with
/// nothing unsaved costs nothing.
pub(crate) struct Saving {
    awaited: Vec<(ShardId, Seq)>,
    /// Whether any of that has been lost since.
    has_lost: bool,
    /// Whether it has met damage that fails it. Accepting that meanwhile does not take the error away.
    is_damaged: bool,
    purpose: Purpose,
}

enum Purpose {
    Fsync(Handle),
    SyncAll,
    /// A change by a synchronous client.
    Answer(Done),
}

impl Saving {
    pub(crate) fn is_sync_call(&self) -> bool {
        !matches!(self.purpose, Purpose::Answer(_))
    }

    pub(crate) fn on_session_end(&mut self, shard: ShardId, saved: Option<Seq>) {
        for (_, seq) in self.awaited.extract_if(.., |&mut (of, _)| of == shard) {
            self.has_lost |= saved < Some(seq) && !probe::planted(Bug::SwallowError);
        }
    }
}

impl Client {
    pub(crate) fn sync(&mut self, cx: &mut Context, handle: Option<Handle>) -> Step<Done> {
        if let Some(handle) = handle {
            let ino = self.handles.get_mut(handle)?.ino;
            self.need_locks(ino)?;
        }
        self.save(cx, handle.map_or(Purpose::SyncAll, Purpose::Fsync))
    }

    pub(crate) fn save_then(&mut self, cx: &mut Context, done: Done) -> Step<Done> {
        self.save(cx, Purpose::Answer(done.uncached()))
    }

    fn save(&mut self, cx: &mut Context, purpose: Purpose) -> Step<Done> {
        self.sessions.iter_mut().for_each(|session| session.flowing_until = Default::default());
        let awaited = self.shards().map(|shard| (shard, self.session(shard).stream.last_work)).collect();
        self.resume_saving(cx, Box::new(Saving { awaited, has_lost: false, is_damaged: false, purpose }))
    }

    pub(crate) fn resume_saving(&mut self, cx: &mut Context, mut saving: Box<Saving>) -> Step<Done> {
        saving.is_damaged |= self.meets_damage(&saving.purpose);
        saving.awaited.retain(|&(shard, seq)| self.need_saved(shard, seq).is_err());
        if !saving.awaited.is_empty() && !probe::planted(Bug::AnswerBeforeSync) {
            cx.stage = Stage::Saving(saving);
            return Err(Stop::Waiting);
        }
        if saving.is_damaged {
            let ino = match saving.purpose {
                Purpose::Fsync(handle) => Some(self.handles.get_mut(handle)?.ino),
                _ => None,
            };
            return Err(self.damage.fail_sync(ino).into());
        }
        let (has_lost, done) = match saving.purpose {
            Purpose::SyncAll => (saving.has_lost, Done::Unit),
            Purpose::Fsync(handle) => (self.handles.get_mut(handle)?.has_lost, Done::Unit),
            Purpose::Answer(Done::Created(Created { handle, .. }) | Done::Opened(Opened { handle, .. }))
                if saving.has_lost =>
            {
                self.close(self.now, handle);
                (true, Done::Unit)
            }
            Purpose::Answer(done) => (saving.has_lost, done),
        };
        if has_lost { Err(FsError::Lost.into()) } else { Ok(done) }
    }

    fn meets_damage(&mut self, purpose: &Purpose) -> bool {
        match *purpose {
            Purpose::SyncAll => self.damage.exists(),
            Purpose::Fsync(handle) => {
                let Ok(&mut Descriptor { ino, is_dir, last_dir, .. }) = self.handles.get_mut(handle) else {
                    return false;
                };
                self.damage.fails_fsync(ino, is_dir, self.parent_of(ino).or(last_dir))
            }
            Purpose::Answer(_) => false,
        }
    }

    pub(crate) fn flush(&mut self, handle: Handle) -> Step<Done> {
        let ino = self.handles.inode(handle)?;
        let shard = ino.origin();
        self.need_locks(ino)?;
        // Past the lease, the session may be over without this client having heard.
        let stream = self.sessions.get(usize::from(shard.0)).map(|session| &session.stream);
        if stream.is_some_and(|stream| stream.last_work > stream.saved) {
            self.need_lease(shard)?;
        }
        Ok(Done::Unit)
    }
}
