//! Real files: restarted, damaged, mistaken and full.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use deputy_replica::checkpoint::verify;
use deputy_replica::{Role, Waiting};
use deputy_replica_host::{DiskError, Identity};

use crate::hosts::{Hosts, SHARDS, identity};
use crate::tmpfs::Tmpfs;

fn run(program: &str, args: &[&str], paths: &[&Path]) {
    assert!(Command::new(program).args(args).args(paths).status().unwrap().success(), "{program} failed");
}

fn save_everywhere(hosts: &mut Hosts, count: usize) {
    (0..SHARDS).for_each(|shard| hosts.save(shard, count));
}

fn log_files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir.join("log")).unwrap().map(|entry| entry.unwrap().path());
    let mut logs: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "raftlog")).collect();
    logs.sort();
    logs
}

fn edit(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    change(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn used_len(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).unwrap()
}

/// Has server 0 come back with `harm` done to its disk, which also gets an old copy of that disk.
fn heals(harm: impl FnOnce(&Path, &Path)) {
    let mut hosts = Hosts::new();
    hosts.form();
    save_everywhere(&mut hosts, 20);
    let (dir, old) = (hosts.dir(0), hosts.dir(9));
    hosts.stop(0);
    run("cp", &["-a"], &[&dir, &old]);
    hosts.start(0);
    save_everywhere(&mut hosts, 600);
    hosts.until("there is a checkpoint", |hosts| hosts.status(0, 0).checkpoint_index > 0);
    hosts.settle();
    hosts.stop(0);
    harm(&dir, &old);
    hosts.start(0);
    save_everywhere(&mut hosts, 20);
    hosts.settle();

    (0..3).for_each(|number| hosts.stop(number));
    (0..3).for_each(|number| hosts.start(number));
    hosts.settle();
}

#[test]
fn an_empty_disk_heals() {
    heals(|dir, _| fs::remove_dir_all(dir).unwrap());
}

#[test]
fn an_old_disk_heals() {
    heals(|dir, old| {
        fs::remove_dir_all(dir).unwrap();
        fs::rename(old, dir).unwrap();
    });
}

#[test]
fn a_torn_log_heals() {
    heals(|dir, _| edit(log_files(dir).last().unwrap(), |bytes| bytes.truncate(used_len(bytes) - 3000)));
}

#[test]
fn a_log_with_rot_all_over_heals() {
    heals(|dir, _| {
        edit(&log_files(dir)[0], |bytes| {
            let used = used_len(bytes);
            bytes[used / 2..used].iter_mut().step_by(5003).for_each(|byte| *byte ^= 0x40);
        });
    });
}

#[test]
fn a_damaged_checkpoint_heals() {
    heals(|dir, _| edit(&dir.join("checkpoints/0"), |bytes| *bytes.iter_mut().nth_back(20).unwrap() ^= 1));
}

#[test]
fn formatting_a_used_disk_changes_nothing() {
    let mut hosts = Hosts::new();
    hosts.form();
    save_everywhere(&mut hosts, 20);
    for number in 0..3 {
        hosts.stop(number);
        hosts.format(number);
    }
    (0..3).for_each(|number| hosts.start(number));
    hosts.settle();
}

#[test]
fn leaders_spread_and_spread_again_after_a_restart() {
    let are_spread =
        |hosts: &mut Hosts| (0..SHARDS).all(|shard| hosts.status(shard, shard).role == Role::Leader);
    let mut hosts = Hosts::new();
    hosts.form();
    hosts.until("each server leads a shard", are_spread);
    // Two replicas can elect a leader while the third has yet to hear from server 1. It would wait for that.
    hosts.settle();
    hosts.stop(1);
    save_everywhere(&mut hosts, 20);
    hosts.start(1);
    hosts.until("each server leads a shard again", are_spread);
}

#[test]
fn a_disk_that_is_not_ours_is_refused() {
    let mut hosts = Hosts::new();
    hosts.start(0);
    assert!(matches!(hosts.try_start(0, identity(0)), Err(DiskError::InUse(_))));
    hosts.stop(0);
    for other in [identity(1), Identity { cluster: 8, ..identity(0) }, Identity { shards: 1, ..identity(0) }]
    {
        assert!(matches!(hosts.try_start(0, other), Err(DiskError::Foreign { .. })));
    }
    let file = hosts.dir(0).join("identity");
    fs::write(&file, "format 99.1\n").unwrap();
    let refusal = hosts.try_start(0, identity(0)).err().unwrap().to_string();
    assert!(
        refusal.contains("server-0/identity is in format 99.1, and this program reads format "),
        "{refusal}"
    );
    // Builds with several formats said this.
    fs::write(&file, "format 5.5\n").unwrap();
    assert!(matches!(hosts.try_start(0, identity(0)), Err(DiskError::Version { .. })));
    fs::remove_file(&file).unwrap();
    assert!(matches!(hosts.try_start(0, identity(0)), Err(DiskError::Unidentified(_))));
}

#[test]
fn other_users_cannot_read_logs_and_checkpoints_even_after_a_careless_restore() {
    let mut hosts = Hosts::new();
    let dirs = ["log", "checkpoints", "log.damaged"].map(|name| hosts.dir(0).join(name));
    let is_private = |dir: &PathBuf| dir.metadata().unwrap().permissions().mode() & 0o077 == 0;
    hosts.start(0);
    hosts.stop(0);
    assert!(is_private(&hosts.dir(0)) && dirs[..2].iter().all(is_private));

    fs::create_dir(&dirs[2]).unwrap();
    dirs.iter().for_each(|dir| fs::set_permissions(dir, Permissions::from_mode(0o755)).unwrap());
    hosts.start(0);
    assert!(dirs.iter().all(is_private));
}

#[test]
fn a_full_disk_waits_while_the_others_go_on() {
    let mut hosts = Hosts::new();
    let disk = Tmpfs::mount(hosts.dir(0), "100m");
    hosts.form();

    save_everywhere(&mut hosts, 20);
    let filler = disk.0.join("filler");
    fs::write(&filler, vec![1; 80 << 20]).unwrap();
    save_everywhere(&mut hosts, 600);
    hosts.until("it says why it waits", |hosts| hosts.status(0, 0).waiting == Some(Waiting::Disk));
    fs::remove_file(filler).unwrap();
    hosts.settle();
}

/// Stops a server, and returns the last file of its log but one. Just after a purge there is none, so it goes on.
fn stop_with_a_finished_file(hosts: &mut Hosts, server: usize) -> PathBuf {
    loop {
        hosts.stop(server);
        if let [.., finished, _] = &log_files(&hosts.dir(server))[..] {
            return finished.clone();
        }
        hosts.start(server);
        hosts.settle();
        hosts.save(0, 40);
        hosts.settle();
    }
}

#[test]
fn the_log_takes_bounded_space_and_survives_damage_to_an_early_file() {
    let mut hosts = Hosts::new();
    (hosts.padding, hosts.limits.checkpoint_after_bytes) = (1 << 20, 8 << 20);
    hosts.form();
    save_everywhere(&mut hosts, 5);
    hosts.save(0, 500);
    hosts.settle();
    let files = log_files(&hosts.dir(0));
    let bytes: u64 = files.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(bytes < 350 << 20, "500 MiB of entries left {bytes} bytes of log");

    edit(&stop_with_a_finished_file(&mut hosts, 0), |bytes| {
        *bytes.iter_mut().nth_back(100_000).unwrap() ^= 1
    });
    hosts.start(0);
    assert!(hosts.dir(0).join("log.damaged").exists());
    hosts.settle();

    edit(&stop_with_a_finished_file(&mut hosts, 1), |bytes| bytes.truncate(1000));
    hosts.start(1);
    assert!(hosts.dir(1).join("log.damaged").exists());
    hosts.settle();
}

#[test]
fn a_dead_log_does_not_fill_disks_that_have_little_more_than_their_reserve() {
    let mut hosts = Hosts::new();
    let _disks = [0, 1, 2].map(|number| Tmpfs::mount(hosts.dir(number), "38m"));
    (hosts.padding, hosts.limits.checkpoint_after_bytes) = (20_000, 1 << 20);
    hosts.form();
    for _ in 0..60 {
        hosts.save(0, 50);
        hosts.until("the logs are short", |hosts| (0..3).all(|it| hosts.status(it, 0).log_bytes < 2 << 20));
    }
    hosts.settle();
    // No disk may be unmounted while its log is being compacted.
    (0..3).for_each(|number| hosts.stop(number));
}

#[test]
fn an_idle_shard_pins_no_dead_files_on_a_disk_that_is_near_its_limit() {
    let mut hosts = Hosts::new();
    (hosts.padding, hosts.limits.checkpoint_after_bytes) = (100_000, 64 << 20);
    hosts.form();
    hosts.save(1, 40);
    let first = hosts.dir(0).join("log/0000000000000001.raftlog");
    while log_files(&hosts.dir(0)).len() < 10 {
        hosts.settle();
        hosts.save(0, 100);
        assert!(first.exists(), "nothing is pinned");
    }
    hosts.handles(0).for_each(|handle| handle.with(|replica| replica.set_disk_short(true)));
    hosts.until("the first file is gone", |_| !first.exists());
}

/// Flips a bit in an entry of idle shard 1 on running server 0, and loads shard 0 until that file is gone.
fn outlives_a_rotten_entry(hosts: &mut Hosts) {
    hosts.form();
    hosts.save_one(1);
    // It is current again only when its disk has the entry.
    hosts.stop(0);
    hosts.start(0);
    hosts.settle();
    assert_eq!(hosts.status(0, 1).checkpoint_index, 0);
    let first = log_files(&hosts.dir(0)).remove(0);
    let (bytes, file) = (fs::read(&first).unwrap(), fs::File::options().write(true).open(&first).unwrap());
    for at in (0..used_len(&bytes)).step_by(hosts.padding * 3 / 4).skip(1) {
        file.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    }
    drop(file);

    hosts.until("the rotten file is gone", |hosts| {
        hosts.save(0, 8);
        hosts.settle();
        !first.exists()
    });
    hosts.until("a checkpoint has replaced the entry", |hosts| hosts.status(0, 1).checkpoint_index > 0);
    hosts.stop(0);
    hosts.start(0);
    hosts.settle();
    assert!(!hosts.dir(0).join("log.damaged").exists());
    (0..3).for_each(|number| hosts.stop(number));
}

#[test]
fn a_server_outlives_a_rotten_entry_that_a_purge_meets() {
    let mut hosts = Hosts::new();
    (hosts.padding, hosts.limits.checkpoint_after_bytes) = (100_000, 64 << 20);
    outlives_a_rotten_entry(&mut hosts);
}

#[test]
fn a_server_outlives_a_rotten_entry_on_a_nearly_full_disk() {
    let mut hosts = Hosts::new();
    let _disk = Tmpfs::mount(hosts.dir(0), "80m");
    (hosts.padding, hosts.limits.checkpoint_after_bytes) = (100_000, 4 << 20);
    outlives_a_rotten_entry(&mut hosts);
}

#[test]
fn servers_that_were_started_blank_can_be_formed_in_turn() {
    let mut hosts = Hosts::new();
    (0..3).for_each(|number| hosts.start(number));
    for number in 0..3 {
        hosts.stop(number);
        hosts.format(number);
        hosts.start(number);
        hosts.until("all know the founders", |hosts| {
            (0..3).all(|it| hosts.status(it, 0).membership.is_known())
        });
    }
    save_everywhere(&mut hosts, 5);
}

#[test]
fn checkpoints_that_are_damaged_removed_or_mixed_up_at_rest_are_replaced_while_the_servers_run() {
    let mut hosts = Hosts::new();
    hosts.form();
    save_everywhere(&mut hosts, 1000);
    hosts.until("each has its checkpoints", |hosts| {
        (0..3).all(|it| (0..2).all(|shard| hosts.status(it, shard).checkpoint_index > 0))
    });
    hosts.settle();
    let paths = [0, 1, 2].map(|number| hosts.dir(number).join("checkpoints/0"));
    fs::File::options().write(true).open(&paths[0]).unwrap().write_all_at(b"rot", 30).unwrap();
    fs::remove_file(&paths[1]).unwrap();
    fs::copy(paths[2].with_file_name("1"), &paths[2]).unwrap();
    let shard_in = |path| Some(verify(&fs::read(path).ok()?[..]).ok()?.0?.shard.0);
    hosts.until("each is whole again", |_| paths.iter().all(|path| shard_in(path) == Some(0)));
    (0..3).for_each(|number| hosts.stop(number));
    (0..3).for_each(|number| hosts.start(number));
    hosts.settle();
}
