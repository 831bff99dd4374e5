//! The programs that run on mounts: system calls drawn at random, on so few paths that all keep meeting.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Call, CallId, Caller, Done, SetAttr, SetTime};
use deputy_filesystem::{ClientCore, Errno, Opening, Result};
use deputy_proto::{Name, Timestamp};
use fastrand::Rng;
use libc::{O_APPEND, O_CREAT, O_RDONLY, O_RDWR, O_TRUNC, O_WRONLY};

use super::files::File;
use super::machine::{Mount, Output};
use super::scheduler::Side;
use super::thread::{Odds, Thread};
use super::vfs::Dentry;
use super::walk::Path;
use crate::oracle::Sighting;
use crate::time::{any_span, millis};

const DIRS: [&str; 3] = ["d", "e", "c"];
const FILES: [&str; 3] = ["f", "g", "h"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Stat,
    StatDir,
    List,
    Chdir,
    Open,
    Map,
    /// Opens a file with `O_PATH`, of which the daemon hears nothing.
    Hold,
    Read,
    Splice,
    SeekEnd,
    /// `FIONREAD`
    UseSize,
    Fstat,
    /// Of the file that is held, or else the working directory.
    StatHeld,
    Reclaim,
    // The rest may change something.
    Create,
    Overwrite,
    Write,
    Store,
    Truncate,
    SetTimeBack,
    Chmod,
    Chown,
    Link,
    Unlink,
    Rename,
    Mkdir,
    ChmodDir,
    Rmdir,
    MoveDir,
}

use Step::*;

const LOOKS: &[Step] = &[
    Stat, Stat, Stat, StatDir, List, Chdir, Open, Open, Map, Hold, Read, Read, Read, Splice, SeekEnd, Fstat,
    StatHeld, Reclaim, UseSize, UseSize,
];
const ALL_CHANGES: &[Step] = &[
    Create,
    Overwrite,
    Write,
    Store,
    Truncate,
    SetTimeBack,
    Chmod,
    Chown,
    Link,
    Unlink,
    Rename,
    Mkdir,
    ChmodDir,
    Rmdir,
    MoveDir,
];

/// What all the programs of one run keep to. A run that did everything would seldom do any two things at once.
#[derive(Clone, Copy)]
pub(crate) struct Mix {
    changes: &'static [Step],
    depth: usize,
    dirs: usize,
    files: usize,
    odds: Odds,
    /// Half of the renames are exchanges.
    exchanges: bool,
    /// How a program that writes opens its file.
    write_flags: &'static [i32],
}

impl Mix {
    pub(crate) fn draw(rng: &mut Rng) -> Mix {
        let (changes, depth): (&[Step], _) = match rng.u8(..12) {
            0 => (&[Create, Write, Write, Write], 0),
            1 => (&[Create, Overwrite, Write, Write, Write, SetTimeBack, Truncate, Chmod], 0),
            2 => (&[Create, Write, Write, Chmod, Chmod, Chown, ChmodDir, Mkdir], 0),
            3 => (&[Create, Create, Link, Unlink, Rename, Rename, Mkdir, ChmodDir], 1),
            4 => (&[Create, Create, Unlink, Rename, Mkdir, Rmdir], 1),
            5 | 6 => (&[Mkdir, MoveDir, MoveDir, MoveDir, Create, Unlink], 2),
            7 => (&[Create, Link, Link, Unlink, Unlink, Rename, Chmod], 0),
            8 => (&[Mkdir, Mkdir, MoveDir, MoveDir, MoveDir, Rmdir], 1),
            9 | 10 => (&[Create, Write, Write, Store, Store, Truncate, Chmod], 0),
            _ => (ALL_CHANGES, 2),
        };
        let mut pick = |odds: [u32; 4]| odds[rng.usize(..4)];
        let odds = Odds {
            delayed: pick([8, 24, 100, 0]),
            starved: pick([0, 12, 50, 200]),
            answered_late: pick([0, 0, 30, 200]),
            killed: pick([0, 0, 4, 32]),
        };
        let write_flags =
            [&[O_WRONLY | O_APPEND][..], &[O_RDWR], &[O_WRONLY | O_APPEND, O_WRONLY, O_RDWR]][rng.usize(..3)];
        Mix {
            changes,
            depth,
            dirs: rng.usize(2..=3),
            files: if changes.contains(&Link) { 3 } else { rng.usize(1..=depth + 1) },
            odds,
            // It takes no draw, so that the other runs stay as they were.
            exchanges: rng.clone().u8(..4) == 0,
            write_flags,
        }
    }
}

struct Program {
    thread: Thread,
    mix: Mix,
    cwd: Rc<Dentry>,
    held: Option<Rc<Dentry>>,
    files: Vec<File>,
    is_exchanging: bool,
}

impl Mount {
    /// It makes up to `budget` system calls, resting for up to `rest` between bursts.
    pub(crate) fn start_program(&self, mix: Mix, budget: u32, rest: Duration, stop: Rc<Cell<bool>>) {
        let machine = Rc::clone(&self.0);
        let mut thread = Thread::new(Rc::clone(&machine), mix.odds);
        // Only some run at a low priority.
        thread.odds.starved *= u32::from(thread.rng.bool());
        let program = Program {
            thread,
            mix,
            cwd: Rc::clone(&machine.vfs.root),
            held: None,
            files: Vec::new(),
            is_exchanging: false,
        };
        machine.programs.update(|count| count + 1);
        self.0.scheduler.spawn(Side::Kernel, async move {
            program.run(budget, rest, stop).await;
            machine.programs.update(|count| count - 1);
        });
    }
}

impl Program {
    async fn run(mut self, budget: u32, rest: Duration, stop: Rc<Cell<bool>>) {
        let change_odds = [2, 4, 16, 64][self.thread.rng.usize(..4)];
        for _ in (0..budget).take_while(|_| !stop.get()) {
            let rng = &mut self.thread.rng;
            let most = if rng.u8(..32) == 0 { rest } else { millis(30) };
            let steps = if rng.u8(..change_odds) == 0 { self.mix.changes } else { LOOKS };
            let (pause, step) = (any_span(rng, most), steps[rng.usize(..steps.len())]);
            self.rest(pause).await;
            self.system_call(step).await;
            if matches!(step, Open | Create) && self.files.len() > self.thread.rng.usize(..4)
                || self.files.len() > 4
            {
                self.thread.close(self.files.remove(0)).await;
            }
        }
        while let Some(file) = self.files.pop() {
            self.thread.close(file).await;
        }
    }

    /// It sleeps or computes.
    async fn rest(&mut self, span: Duration) {
        if self.thread.rng.bool() {
            return self.thread.asleep(self.thread.machine.scheduler.sleep(span)).await;
        }
        let now = self.thread.machine.scheduler.now();
        self.thread.set(|status| status.computes_since = Some(now));
        self.thread.machine.scheduler.sleep(span).await;
        self.thread.set(|status| (status.run_time, status.computes_since) = (status.run_time + span, None));
    }

    async fn system_call(&mut self, step: Step) {
        let names: &[&str] = match step {
            StatDir | List | Chdir | Mkdir | ChmodDir | Rmdir | MoveDir => &DIRS[..self.mix.dirs],
            _ => &FILES[..self.mix.files],
        };
        let paths = [self.any_path(names), self.any_path(names)];
        let open = (0..self.files.len()).filter(|&index| match step {
            Read | Splice => self.files[index].can_read(),
            UseSize => !self.files[index].only_appends(),
            Write | Truncate => self.files[index].can_write(),
            Store => {
                self.files[index].can_read()
                    && self.files[index].can_write()
                    && self.thread.machine.linux.allows_stores()
            }
            _ => true,
        });
        let by_descriptor = matches!(step, Read | Splice | SeekEnd | UseSize | Fstat | Write | Store)
            || matches!(step, Truncate | SetTimeBack | Chmod) && self.thread.rng.bool();
        let file = self.thread.rng.choice(Vec::from_iter(open)).filter(|_| by_descriptor);
        self.thread.trace(|| match file {
            Some(file) => format!("{step:?} {:?}", self.files[file].inode().node),
            None => format!(
                "{step:?} {:?}",
                paths.each_ref().map(|it| (it.start.inode().node, &it.dirs, &it.name))
            ),
        });

        self.thread.set(|status| status.is_making_name = matches!(step, Rename | MoveDir | Mkdir | Link));
        self.is_exchanging = self.mix.exchanges && matches!(step, Rename | MoveDir) && self.thread.rng.bool();
        self.thread.set(|status| status.is_removing_dir = step == Rmdir);
        self.thread.can_start_over = true;
        self.thread.found.clear();
        self.thread.machine.output(Output::Enter(self.thread.id));
        self.thread.judged_error = None;
        let mut result = match file {
            Some(file) => self.use_descriptor(step, file).await,
            None => self.use_path(step, &paths).await,
        };
        if result == Err(Errno::STALE) && file.is_none() && step != StatHeld && self.thread.can_start_over {
            self.thread.judged_error = None;
            result = self.use_path(step, &paths).await;
        }
        if let Some(errno) = result.err().filter(|&errno| self.thread.judged_error != Some(errno)) {
            self.thread.relies_on(Sighting::Failure(errno));
        }
        self.thread.machine.output(Output::Leave(self.thread.id));
        self.thread.trace(|| format!("{step:?} = {result:?}"));
        if result == Err(Errno::IO) {
            self.accept_loss();
        }
    }

    /// `deputy loss --accept`
    fn accept_loss(&self) {
        self.thread.machine.spawn_daemon(async |machine| {
            let call =
                |call| machine.fs.host().call(CallId(machine.next_number().into()), Caller::default(), call);
            if let Ok(Done::Losses(losses)) = call(Call::ShowLoss).await {
                let _ = call(Call::AcceptLoss { seen: losses.latest }).await;
            }
        });
    }

    async fn use_descriptor(&mut self, step: Step, file: usize) -> Result<()> {
        let (thread, file) = (&mut self.thread, &self.files[file]);
        match step {
            Read => thread.read(file).await,
            Splice => thread.splice(file).await,
            SeekEnd => thread.seek_end(file).await,
            UseSize => {
                thread.use_size(file.inode());
                Ok(())
            }
            Fstat => thread.stat(file.inode()).await,
            Store => {
                let byte = thread.rng.alphanumeric() as u8;
                thread.store(file, byte).await
            }
            Write => {
                let data =
                    Bytes::from_iter((0..thread.rng.usize(1..4)).map(|_| thread.rng.alphanumeric() as u8));
                let offset = thread.rng.u64(..4);
                thread.write(file, offset, data).await
            }
            _ => {
                let set = any_change(step, &mut thread.rng);
                thread.set_attr(file.inode(), (step == Truncate).then(|| file.handle()), set).await
            }
        }
    }

    async fn use_path(&mut self, step: Step, [path, other]: &[Path; 2]) -> Result<()> {
        let thread = &mut self.thread;
        match step {
            Open | Read | Splice | SeekEnd | UseSize | Fstat => {
                self.files.push(thread.open(path, Opening(O_RDONLY)).await?)
            }
            Store => self.files.push(thread.open(path, Opening(O_RDWR | O_CREAT)).await?),
            Map => self.files.push(thread.map(path).await?),
            Create | Write | Overwrite => {
                let flags = self.mix.write_flags[thread.rng.usize(..self.mix.write_flags.len())];
                let flags = flags | O_CREAT | if step == Overwrite { O_TRUNC } else { 0 };
                self.files.push(thread.open(path, Opening(flags)).await?);
            }
            Hold => self.held = Some(thread.resolve(path).await?),
            StatHeld => thread.stat(self.held.take().as_ref().unwrap_or(&self.cwd).inode()).await?,
            Stat | StatDir => {
                let dentry = thread.resolve(path).await?;
                thread.stat(dentry.inode()).await?;
            }
            List => {
                let dir = thread.walk(path).await?;
                thread.list(dir.inode()).await?;
            }
            Chdir => {
                let dentry = thread.resolve(path).await?;
                thread.check_permission(dentry.inode()).await?;
                self.cwd = dentry;
            }
            Reclaim if thread.happens(8) => thread.machine.vfs.reclaim(&mut thread.rng),
            Reclaim => {}
            Mkdir => thread.mkdir(path).await?,
            Link => thread.link(path, other).await?,
            Unlink | Rmdir => thread.remove(path).await?,
            Rename | MoveDir => thread.rename(path, other, self.is_exchanging).await?,
            Truncate | SetTimeBack | Chmod | Chown | ChmodDir => {
                let (dentry, set) = (thread.resolve(path).await?, any_change(step, &mut thread.rng));
                if step == Truncate {
                    thread.check_permission(dentry.inode()).await?;
                }
                thread.set_attr(dentry.inode(), None, set).await?;
            }
        }
        Ok(())
    }

    fn any_path(&mut self, last: &[&str]) -> Path {
        let rng = &mut self.thread.rng;
        let start = Rc::clone(if rng.u8(..4) == 0 { &self.cwd } else { &self.thread.machine.vfs.root });
        let depth = rng.usize(..=self.mix.depth).min(rng.usize(..=self.mix.depth + 1));
        let mut pick =
            |names: &[&str]| Name::new(names[rng.usize(..names.len())].as_bytes()).expect("it is short");
        Path { start, dirs: (0..depth).map(|_| pick(&DIRS[..self.mix.dirs])).collect(), name: pick(last) }
    }
}

/// Everybody keeps the right to read and write.
fn any_change(step: Step, rng: &mut Rng) -> SetAttr {
    let none = SetAttr::default();
    match step {
        Truncate => SetAttr { size: Some(rng.u64(..8)), ..none },
        SetTimeBack => SetAttr { mtime: Some(SetTime::At(Timestamp(1))), ..none },
        Chown => SetAttr { uid: Some(rng.u32(1000..1004)), ..none },
        _ => SetAttr { perm: Some(0o666 | rng.u16(..0o1000)), ..none },
    }
}
