//! A job's processes that are not below its keeper, and that no step's supervisor will end: those of a step whose supervisor has been
//! killed, and those of a user's inner jobs.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Uid};

use super::badge::Badge;
use super::processes::{self, Found};
use super::receipt::Receipts;
use crate::kernel::DeviceNumber;
use crate::visits::JobName;

pub(super) struct Strays {
    job: JobName,
    user: Uid,
    /// The job, and the users' jobs that have been seen inside it.
    family: Mutex<Vec<JobName>>,
    pub(super) receipts: Receipts,
}

impl Strays {
    pub(super) fn new(job: JobName, user: Uid) -> Strays {
        Strays { job, user, family: Mutex::new(vec![job]), receipts: Receipts::default() }
    }

    /// Returns once all that the `step` has started has gone, but for the daemons of inner jobs.
    pub(super) fn kill_step(&self, step: u32) -> io::Result<()> {
        let badge = Badge::of_step(self.job, step);
        self.kill(|| {
            // A stranger could otherwise keep the job from ending.
            let own = processes::of_step(badge, |user| user.is_root() || user == self.user)?;
            Ok(processes::with_descendants(own, None))
        })
    }

    /// The same for whatever has one of the job's mounts, such as a process of root's that has reset its limits. Call after the last step.
    pub(super) fn kill_rest(&self, devices: [DeviceNumber; 2], daemon: Option<Pid>) -> io::Result<()> {
        self.kill(|| Ok(processes::with_descendants(processes::with_mount(devices, self.job)?, daemon)))
    }

    fn kill(&self, find: impl Fn() -> io::Result<Found>) -> io::Result<()> {
        processes::kill_all(|| find().inspect(|it| self.receipts.note(&it.inner_daemons)), Duration::MAX)
    }

    /// The keepers of users' inner jobs, and all inner daemons that are known to be left. It notes their receipts.
    pub(super) fn inner_jobs(&self) -> io::Result<Found> {
        let family = &mut *self.family.lock();
        loop {
            let known = family.len();
            let mut own =
                processes::with_badge(|badge| family.iter().any(|&it| badge == Badge::of_inner_job(it)))?;
            own.retain(|&it| processes::user_of(it) == Some(Uid::ROOT) && processes::runs_this_program(it));
            for name in own.iter().filter_map(|&it| JobName::parse(&processes::name(it)?)) {
                family.extend((!family.contains(&name)).then_some(name));
            }
            if family.len() == known {
                own.extend(self.receipts.awaited());
                let found = processes::with_descendants(own, None);
                self.receipts.note(&found.inner_daemons);
                return Ok(found);
            }
        }
    }
}
