//! The jobs that have claims, and the workers that they run on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use deputy_proto::{CertificateName, Ino, ShardId};
use deputy_shard::SessionStatus;

use crate::{Admin, AdminError, JobTop, LeaderCall};

/// A job whose sessions have all been silent for so long counts as dead. The first is for those that are not connected.
const SILENCES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];
/// A rename can spoil each search for a path.
const PATH_SEARCHES: usize = 20;

pub struct Job {
    /// The one that has its directory.
    pub shard: ShardId,
    pub top: JobTop,
    pub is_dead: bool,
}

/// What a label says of its machine. A mount's default one is `HOST:PATH`.
#[derive(Clone, Copy)]
pub struct Worker<'a> {
    pub host: Option<&'a str>,
    pub certificate: Option<&'a str>,
}

impl<'a> Worker<'a> {
    pub fn of_session(session: &'a SessionStatus) -> Worker<'a> {
        Worker { host: host_of(&session.label), certificate: Some(&session.certificate) }
    }

    pub fn of_job(JobTop { label, .. }: &'a JobTop) -> Worker<'a> {
        let named = label.strip_suffix(')').and_then(|it| it.rsplit_once(" ("));
        let is_name = |it: &&str| it.parse::<CertificateName>().is_ok_and(|it| it.as_number().is_none());
        Worker { host: host_of(label), certificate: named.map(|(_, name)| name).filter(is_name) }
    }

    pub fn is_called(self, name: &str) -> bool {
        [self.host, self.certificate].contains(&Some(name))
    }
}

fn host_of(label: &str) -> Option<&str> {
    label.split_once(":/").map(|(host, _)| host)
}

impl Admin {
    /// In the order of their shards. It fails unless every shard answers.
    pub fn jobs(&mut self) -> Result<Vec<Job>, AdminError> {
        let mut jobs = BTreeMap::new();
        // A directory moves only once. If it had left its first shard before the first pass, the second finds it on the other.
        for _ in 0..2 {
            for shard in self.shards()? {
                for top in self.call_leader::<Vec<JobTop>>(shard, LeaderCall::JobTops)? {
                    jobs.insert(top.volume.top, Job { shard, top, is_dead: false });
                }
            }
        }
        // An idle session renews its lease five or six times in a recall timeout.
        let silences = [SILENCES[0], SILENCES[1].max(self.recall_timeout / 2)];
        // Only now, so that a job which has just started is among them.
        let mut alive = BTreeSet::new();
        for shard in self.shards_heard_of() {
            for session in self.sessions(shard)? {
                if session.silent_for < silences[usize::from(session.connected)] {
                    alive.extend([format!("{} ({})", session.label, session.certificate), session.label]);
                }
            }
        }
        let mut kept = Vec::new();
        for job in jobs.into_values() {
            let is_dead = !alive.contains(&job.top.label);
            // It may have ended meanwhile.
            if !is_dead || self.has_claim(&job)? {
                kept.push(Job { is_dead, ..job });
            }
        }
        kept.sort_by_key(|it| it.shard);
        Ok(kept)
    }

    /// By their directories. Only a job that has ended is left out, and one for which no path is found goes by its inode.
    pub fn paths_of_jobs<'a>(
        &mut self,
        jobs: impl IntoIterator<Item = &'a Job>,
    ) -> Result<BTreeMap<Ino, String>, AdminError> {
        let (mut pathless, mut paths) = (Vec::from_iter(jobs), BTreeMap::new());
        for _ in 0..PATH_SEARCHES {
            paths.extend(
                self.paths_of(&Vec::from_iter(pathless.iter().map(|it| (it.shard, it.top.volume.top))))?,
            );
            for job in std::mem::take(&mut pathless) {
                if !paths.contains_key(&job.top.volume.top) && self.has_claim(job)? {
                    pathless.push(job);
                }
            }
        }
        paths.extend(pathless.iter().map(|it| it.top.volume.top).map(|dir| (dir, format!("inode {dir}"))));
        Ok(paths)
    }

    fn has_claim(&mut self, Job { top, .. }: &Job) -> Result<bool, AdminError> {
        Ok(self.job_at(top.volume.top)?.is_some_and(|it| it.volume == top.volume))
    }

    /// The claim whose top is `dir`.
    pub fn job_at(&mut self, dir: Ino) -> Result<Option<JobTop>, AdminError> {
        self.about(dir.origin(), LeaderCall::JobTop(dir)).map(|(_, top)| top)
    }
}
