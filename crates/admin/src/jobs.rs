//! The jobs that have claims, and the workers that they run on.

use std::collections::BTreeSet;
use std::time::Duration;

use deputy_proto::{Ino, ShardId};
use deputy_shard::SessionStatus;

use crate::{Admin, AdminError, JobTop, LeaderCall};

/// A job whose sessions have all been silent for so long counts as dead. The first is for those that are not connected.
const SILENCES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(10)];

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
        Worker { host: host_of(label), certificate: named.map(|(_, name)| name) }
    }

    pub fn is_called(self, name: &str) -> bool {
        [self.host, self.certificate].contains(&Some(name))
    }
}

fn host_of(label: &str) -> Option<&str> {
    label.split_once(":/").map(|(host, _)| host)
}

impl Admin {
    /// It fails unless every shard answers.
    pub fn jobs(&mut self) -> Result<Vec<Job>, AdminError> {
        let (shards, mut jobs) = (Vec::from_iter(self.shards()), Vec::new());
        for &shard in &shards {
            let tops: Vec<JobTop> = self.call_leader(shard, LeaderCall::JobTops)?;
            jobs.extend(tops.into_iter().map(|top| Job { shard, top, is_dead: false }));
        }
        // Only now, so that a job which has just started is among them.
        let mut alive = BTreeSet::new();
        for &shard in &shards {
            for session in self.sessions(shard)? {
                if session.silent_for < SILENCES[usize::from(session.connected)] {
                    alive.extend([format!("{} ({})", session.label, session.certificate), session.label]);
                }
            }
        }
        let mut kept = Vec::new();
        for job in jobs {
            let is_dead = !alive.contains(&job.top.label);
            // It may have ended meanwhile.
            if !is_dead || self.job_at(job.top.volume.top)?.is_some_and(|it| it.volume == job.top.volume) {
                kept.push(Job { is_dead, ..job });
            }
        }
        Ok(kept)
    }

    /// The claim whose top is `dir`.
    pub fn job_at(&mut self, dir: Ino) -> Result<Option<JobTop>, AdminError> {
        self.about(dir.origin(), LeaderCall::JobTop(dir)).map(|(_, top)| top)
    }
}
