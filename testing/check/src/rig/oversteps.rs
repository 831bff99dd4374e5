//! Evictions for overstepping. Only a server's log has the reason, since a mount may be away when it is told.

use std::fs;
use std::path::Path;

use deputy_proto::EvictionReason;

/// One failure for each, or for a log that can't be read.
pub(super) fn in_log(path: &Path) -> Vec<String> {
    let log = match fs::read(path) {
        Ok(log) => log,
        Err(error) => return vec![format!("cannot read {}: {error}", path.display())],
    };
    let (log, reason) =
        (String::from_utf8_lossy(&log), EvictionReason::Overstepped(String::new()).to_string());
    let lines = log.lines().filter(|line| line.contains(&reason));
    lines.map(|line| format!("an honest mount was taken for a liar: {line}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_eviction_for_overstepping_fails_a_check_and_so_does_a_missing_log() {
        let dir = tempfile::tempdir().unwrap();
        let log = dir.path().join("log");
        assert_eq!(in_log(&log).len(), 1);
        for (reason, failures) in
            [(EvictionReason::Unresponsive, 0), (EvictionReason::Overstepped("a cycle".into()), 1)]
        {
            fs::write(&log, format!("started\nevicted a session reason={reason}\n")).unwrap();
            assert_eq!(in_log(&log).len(), failures);
        }
    }
}
