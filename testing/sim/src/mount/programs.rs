//! The programs that run on mounts: system calls drawn at random, on so few paths that all keep meeting.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use deputy_client::{Call, CallId, Caller, Done, SetAttr, SetTime};
use deputy_proto::{Name, OpenMode, Timestamp};
use deputy_serve::{ClientCore, Errno, Result};
use fastrand::Rng;

use super::files::File;
use super::machine::Mount;
use super::paths::Path;
use super::scheduler::Side;
use super::thread::Thread;
use super::vfs::Dentry;
use crate::time::{any_span, millis};

const DIRS: [&str; 3] = ["d", "e", "c"];
const FILES: [&str; 3] = ["f", "g", "h"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Stat,
    StatDir,
    Chdir,
    Open,
    Read,
    Fstat,
    Reclaim,
    // The rest may change something.
    Create,
    Write,
    Truncate,
    SetTimeBack,
    Chmod,
    Unlink,
    Rename,
    Mkdir,
    ChmodDir,
    Rmdir,
    MoveDir,
}

use Step::*;

const LOOKS: [Step; 9] = [Stat, Stat, StatDir, Chdir, Open, Read, Read, Fstat, Reclaim];

/// What all the programs of one run keep to. A run that did everything would seldom do any two things at once.
#[derive(Clone, Copy)]
pub(crate) struct Mix {
    changes: &'static [Step],
    depth: usize,
    dirs: usize,
    files: usize,
    late_reply_odds: u32,
    /// How a program that writes opens its file.
    write_modes: &'static [OpenMode],
}

impl Mix {
    pub(crate) fn draw(rng: &mut Rng) -> Mix {
        let (changes, depth): (&[Step], _) = match rng.u8(..6) {
            0 => (&[Create, Write, Write, Write], 0),
            1 => (&[Create, Write, Write, Write, SetTimeBack, Truncate, Chmod], 0),
            2 => (&[Create, Create, Unlink, Rename, Rename, Mkdir, ChmodDir], 1),
            3 | 4 => (&[Mkdir, MoveDir, MoveDir, MoveDir, Create, Unlink], 2),
            _ => (
                &[
                    Create,
                    Write,
                    Truncate,
                    SetTimeBack,
                    Chmod,
                    Unlink,
                    Rename,
                    Mkdir,
                    ChmodDir,
                    Rmdir,
                    MoveDir,
                ],
                2,
            ),
        };
        let late_reply_odds = [0, 0, 0, 100][rng.usize(..4)];
        let write_modes = &[OpenMode::WRITE, OpenMode::MAP_WRITE][..rng.usize(1..=2)];
        Mix {
            write_modes,
            changes,
            depth,
            dirs: rng.usize(2..=3),
            files: rng.usize(1..=depth + 1),
            late_reply_odds,
        }
    }
}

struct Program {
    thread: Thread,
    mix: Mix,
    cwd: Rc<Dentry>,
    files: Vec<File>,
}

impl Mount {
    /// It makes up to `budget` system calls, resting for up to `rest` between bursts.
    pub(crate) fn start_program(&self, mix: Mix, budget: u32, rest: Duration, stop: Rc<Cell<bool>>) {
        let machine = Rc::clone(&self.0);
        machine.programs.update(|count| count + 1);
        self.0.scheduler.spawn(Side::Kernel, async move {
            run_program(Thread::new(Rc::clone(&machine)), mix, budget, rest, stop).await;
            machine.programs.update(|count| count - 1);
        });
    }
}

async fn run_program(mut thread: Thread, mix: Mix, budget: u32, rest: Duration, stop: Rc<Cell<bool>>) {
    thread.late_reply_odds = mix.late_reply_odds;
    let change_odds = [2, 4, 16, 64][thread.rng.usize(..4)];
    let mut program = Program { cwd: Rc::clone(&thread.machine.vfs.root), thread, mix, files: Vec::new() };
    for _ in (0..budget).take_while(|_| !stop.get()) {
        let rng = &mut program.thread.rng;
        let most = if rng.u8(..32) == 0 { rest } else { millis(30) };
        let steps = if rng.u8(..change_odds) == 0 { mix.changes } else { &LOOKS };
        let (pause, step) = (any_span(rng, most), steps[rng.usize(..steps.len())]);
        program.thread.machine.scheduler.sleep(pause).await;
        program.system_call(step).await;
        if matches!(step, Open | Create) && program.files.len() > program.thread.rng.usize(..4)
            || program.files.len() > 4
        {
            program.thread.close(program.files.remove(0)).await;
        }
    }
    for file in program.files {
        program.thread.close(file).await;
    }
}

impl Program {
    async fn system_call(&mut self, step: Step) {
        let names: &[&str] = match step {
            StatDir | Chdir | Mkdir | ChmodDir | Rmdir | MoveDir => &DIRS[..self.mix.dirs],
            _ => &FILES[..self.mix.files],
        };
        let paths = [self.any_path(names), self.any_path(names)];
        let Thread { machine, id, since, is_retrying, .. } = &mut self.thread;
        let now = machine.since.get();
        (*since, *is_retrying) = (now.but_for(machine.changing.borrow().values().copied()), false);
        machine.changing.borrow_mut().extend((!LOOKS.contains(&step)).then_some((*id, now)));
        self.thread.trace(|| {
            format!("{step:?} {:?}", paths.each_ref().map(|it| (it.start.inode().node, &it.dirs, &it.name)))
        });

        (self.thread.began, self.thread.has_lost_a_move) = (self.thread.now(), false);
        let mut result = self.attempt(step, &paths).await;
        if result == Err(Errno::STALE) {
            self.thread.is_retrying = true;
            result = self.attempt(step, &paths).await;
        }
        self.thread.machine.changing.borrow_mut().remove(&self.thread.id);
        self.thread.trace(|| format!("{step:?} = {result:?}"));
        if result == Err(Errno::IO) {
            self.accept_loss();
        }
    }

    /// `deputy loss --accept`
    fn accept_loss(&self) {
        self.thread.machine.spawn_daemon(async |machine| {
            let call = |call| {
                machine.server.host().call(CallId(machine.next_number().into()), Caller::default(), call)
            };
            if let Ok(Done::Losses(losses)) = call(Call::ShowLoss).await {
                let _ = call(Call::AcceptLoss { seen: losses.latest }).await;
            }
        });
    }

    async fn attempt(&mut self, step: Step, [path, other]: &[Path; 2]) -> Result<()> {
        let thread = &mut self.thread;
        let open = self.files.iter().filter(|file| match step {
            Read => file.mode != OpenMode::WRITE,
            Write => file.mode.writes,
            _ => true,
        });
        let (file, mut set) = (thread.rng.choice(Vec::from_iter(open)), SetAttr::default());
        match (step, file) {
            (Read, Some(file)) => return thread.read(file).await,
            (Fstat, Some(file)) => return thread.stat(file.dentry.inode()).await,
            (Write, Some(file)) => {
                let data =
                    Bytes::from_iter((0..thread.rng.usize(1..4)).map(|_| thread.rng.alphanumeric() as u8));
                let offset = thread.rng.u64(..4);
                return thread.write(file, offset, data).await;
            }
            (Open | Read | Fstat, _) => return self.open(path, OpenMode::MAP_READ).await,
            (Create | Write, _) => {
                let mode = self.mix.write_modes[thread.rng.usize(..self.mix.write_modes.len())];
                return self.open(path, mode).await;
            }
            (Stat | StatDir, _) => {
                let dentry = thread.resolve(path).await?;
                return thread.stat(dentry.inode()).await;
            }
            (Chdir, _) => {
                let dentry = thread.resolve(path).await?;
                thread.check_permission(dentry.inode()).await?;
                self.cwd = dentry;
                return Ok(());
            }
            (Reclaim, _) => {
                if thread.rng.u8(..8) == 0 {
                    thread.machine.vfs.reclaim(&mut thread.rng);
                }
                return Ok(());
            }
            (Mkdir, _) => return thread.mkdir(path).await,
            (Unlink | Rmdir, _) => return thread.remove(path).await,
            (Rename | MoveDir, _) => return thread.rename_path(path, other).await,
            (Truncate, _) => set.size = Some(thread.rng.u64(..8)),
            (SetTimeBack, _) => set.mtime = Some(SetTime::At(Timestamp(1))),
            (Chmod | ChmodDir, _) => set.perm = Some(0o666 | thread.rng.u16(..0o1000)),
        }
        let dentry = thread.resolve(path).await?;
        thread.set_attr(dentry.inode(), set).await
    }

    async fn open(&mut self, path: &Path, mode: OpenMode) -> Result<()> {
        self.files.push(self.thread.open(path, mode).await?);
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
