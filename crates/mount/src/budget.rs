//! How much memory a mount's daemon takes for contents.
//!
//! A job's daemon is in the job's cgroup, and is the first to be killed if it is the largest there. So it leaves most of a limit to the job.

use deputy_client::Config;

/// Of a job's limit, for its cache and for each client core's unsaved bytes. An upload copies those once more.
const SHARE: u64 = 32;
/// With less, a writer would wait for each batch.
const MIN_BACKLOG_BYTES: usize = 16 << 20;
const MIN_QUEUE_BYTES: usize = 16 << 20;

#[derive(Debug, PartialEq)]
pub(crate) struct Budget {
    pub(crate) cache_bytes: usize,
    /// What may be waiting to be written to the disk cache.
    pub(crate) queue_bytes: usize,
    share: usize,
}

impl Budget {
    /// `limit` is that of a job's cgroup.
    pub(crate) fn new(cache_mib: u32, limit: Option<u64>) -> Budget {
        let share = limit.and_then(|it| (it / SHARE).try_into().ok()).unwrap_or(usize::MAX);
        let cache_bytes = ((cache_mib as usize) << 20).min(share);
        Budget { cache_bytes, queue_bytes: (2 * cache_bytes).max(MIN_QUEUE_BYTES), share }
    }

    pub(crate) fn apply_to(&self, config: Config) -> Config {
        Config {
            max_backlog_bytes: config.max_backlog_bytes.min(self.share.max(MIN_BACKLOG_BYTES)),
            ..config
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jobs_daemon_takes_a_quarter_of_its_limit_at_most_and_any_queue_follows_its_cache() {
        let mib = |cache_mib, limit_mib: Option<u64>| {
            let budget = Budget::new(cache_mib, limit_mib.map(|it| it << 20));
            let backlog = budget.apply_to(Config::new(1, Vec::new(), String::new())).max_backlog_bytes;
            [budget.cache_bytes, budget.queue_bytes, backlog].map(|it| it >> 20)
        };
        assert_eq!([mib(256, None), mib(256, Some(1 << 20))], [[256, 512, 128]; 2]);
        assert_eq!([mib(64, None), mib(256, Some(512))], [[64, 128, 128], [16, 32, 16]]);
    }
}
