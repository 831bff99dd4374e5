//! The Debian package, unpacked far from the sources.

use crate::harness::{DEPUTY, TestCluster, bash};

#[test]
fn the_packaged_program_runs_a_job_and_comes_with_its_units_completions_and_manual() {
    let (cluster, source) = (TestCluster::empty(), concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let root = cluster.layout.root().display();
    let script = format!(
        r#"DPKG_DEB_COMPRESSOR_TYPE=none {source}/scripts/package {DEPUTY} .; dpkg-deb -x deputy_*.deb .
        grep -q '^ExecStart=/usr/bin/deputy server' usr/lib/systemd/system/deputy-server@.service
        test "$(readlink usr/sbin/mount.deputy)" = /usr/bin/deputy
        zgrep -c finish usr/share/man/man1/deputy-upgrade.1.gz; zgrep -c upgrade usr/share/man/man1/deputy.1.gz
        source usr/share/bash-completion/completions/deputy; complete -p deputy
        usr/bin/deputy up {root} --servers 1 --shards 1
        usr/bin/deputy run {root}/mnt0/job -- sh -c 'echo built >output'"#
    );
    bash(&cluster.scratch(), &script);
    assert_eq!(bash(&cluster.mount(0), "cat job/output"), "built\n");
}
