//! `deputy seal` and `warm`, and the removal of sealed trees.

use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::os::fd::AsRawFd;

use deputy_local::Node;
use rustix::fs::{FlockOperation, fcntl_lock};

use crate::bulk::{assert_says, cluster, cluster_of, run};
use crate::harness::succeed;

#[test]
fn only_the_owner_of_a_whole_tree_seals_it_and_then_it_only_goes_whole() {
    let script = "
        as_user plant mnt0/w/tree; cp -a mnt0/w/tree local/tree
        ln mnt0/w/tree/large mnt0/w/link; as_user refused deputy seal mnt1/w/tree; rm mnt0/w/link
        chown 7 mnt0/w/tree/nothing; as_user refused deputy seal mnt1/w/tree; chown 1234 mnt0/w/tree/nothing
        refused deputy seal mnt0/w/tree 3>>mnt0/w/tree/hole; refused deputy seal mnt0
        as_user deputy seal mnt1/w/tree
        for mount in mnt0 mnt1 mnt0; do
            same local/tree $mount/w/tree; flock -s $mount/w/tree/large $mount/w/tree/setuid
            refused touch $mount/w/tree/empty/new; refused chmod 600 $mount/w/tree/large
            refused rm $mount/w/tree/large; refused mv $mount/w/tree $mount/w/moved
        done
        refused deputy remove mnt0/w/tree/closed
        refused setpriv --reuid 99 /proc/self/fd/9 remove mnt0/w/tree
        deputy clone mnt0/w/tree mnt0/w/copy; same local/tree mnt1/w/copy; echo more >>mnt1/w/copy/large
        deputy seal mnt0/w/copy; same local/tree mnt1/w/tree
        as_user deputy remove mnt0/w/tree; [[ $(ls -A mnt1/w) == copy ]]
        deputy remove mnt1/w; [[ ! $(ls -A mnt0) ]]";
    let cluster = cluster();
    let refusals =
        ["a hard link outside", "./nothing is another user's", "./hole is open for writing", "the root"];
    let said = run(&cluster, script);
    assert_says(&said, &refusals);
    assert_says(&said, &["Read-only file system", "only be removed whole", "not permitted"]);
    succeed(&mut cluster.command("fsck"));
}

#[test]
fn a_kernel_keeps_a_sealed_tree_without_its_daemon_and_not_beyond_its_removal() {
    let cluster = cluster_of(1);
    // In one write, since a synchronous mount gives small ones to the shard and not to the store.
    let bytes = Vec::from_iter((0..1u32 << 18).flat_map(u32::to_le_bytes));
    fs::create_dir_all(cluster.mount(0).join("w/t/sub")).unwrap();
    fs::write(cluster.mount(0).join("w/t/sub/f"), &bytes).unwrap();
    let moved = |name| cluster.metric(Node::Mount(1), &format!("deputy_mount_{name}_bytes_total"));
    run(&cluster, "deputy seal mnt0/w/t; deputy warm mnt1/w/t");
    let sub = cluster.mount(1).join("w/t/sub");
    let (dir, fetched) = (File::open(&sub).unwrap(), moved("fetched"));
    assert!(fetched > bytes.len() as f64 / 2.0, "{fetched}");
    let within = |name| fs::metadata(format!("/proc/self/fd/{}/{name}", dir.as_raw_fd())).map(|it| it.len());
    let look = || (within("f").ok(), within("missing").err().map(|it| it.kind()));
    let expected = (Some(bytes.len() as u64), Some(ErrorKind::NotFound));

    (0..3).for_each(|_| assert_eq!(look(), expected));
    let locked = File::open(sub.join("f")).unwrap();
    fcntl_lock(&locked, FlockOperation::NonBlockingLockShared).unwrap();
    locked.lock().unwrap();
    assert!(File::open(cluster.mount(0).join("w/t/sub/f")).unwrap().try_lock_shared().is_err());
    drop(locked);
    cluster.pause(&[Node::Mount(1)]);
    std::thread::scope(|scope| {
        let (done, looked) = std::sync::mpsc::channel();
        scope.spawn(move || done.send(look()));
        let seen = looked.recv_timeout(std::time::Duration::from_secs(60));
        cluster.resume(&[Node::Mount(1)]);
        assert_eq!(seen, Ok(expected));
    });
    assert!(fs::read(sub.join("f")).unwrap() == bytes);
    assert_eq!(moved("fetched"), fetched);

    let (mut file, mut kept) = (File::open(sub.join("f")).unwrap(), Vec::new());
    run(&cluster, "deputy remove mnt0/w/t; mkdir -p mnt0/w/t/sub; touch mnt0/w/t/sub/missing");
    assert_eq!(look().0, None);
    assert_eq!([sub.join("f").exists(), sub.join("missing").exists()], [false, true]);
    file.read_to_end(&mut kept).unwrap();
    assert!(kept == bytes);
}
