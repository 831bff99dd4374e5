//! Sparse files stay sparse, and no data is ever taken for a hole.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};

use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use rustix::mm::ProtFlags;

use crate::harness::{TestCluster, bash, syncfs};
use crate::open_files::{Mapping, open_both_ways};

const MIB: u64 = 1 << 20;

#[test]
fn every_mount_sees_a_files_holes_before_and_after_it_is_saved() {
    let cluster = TestCluster::up("--mounts 2");
    let file = File::create(cluster.mount(0).join("sparse")).unwrap();
    file.set_len(1024 * MIB).unwrap();
    file.write_all_at(&[1; 8192], 5 * MIB).unwrap();
    for mount in [0, 1, 0].map(|k| cluster.mount(k)) {
        assert_eq!(fs::metadata(mount.join("sparse")).unwrap().blocks(), 16);
        let file = File::open(mount.join("sparse")).unwrap();
        let places = [SeekFrom::Hole(7), SeekFrom::Data(7), SeekFrom::Hole(5 * MIB), SeekFrom::Data(6 * MIB)];
        assert_eq!(
            places.map(|place| seek(&file, place)),
            [Ok(7), Ok(5 * MIB), Ok(5 * MIB + 8192), Err(Errno::NXIO)]
        );
    }
}

#[test]
fn cp_and_tar_keep_a_sparse_gigabyte_sparse() {
    let cluster = TestCluster::up("--mounts 2");
    bash(
        &cluster.mount(0),
        "truncate -s 1G sparse; seq 9999 | dd of=sparse bs=1000 seek=77777 conv=notrunc status=none",
    );
    bash(&cluster.mount(1), "cp sparse copy; mkdir out; tar cS sparse | tar xC out");
    syncfs(&cluster.mount(1)).unwrap();
    for name in ["copy", "out/sparse"] {
        assert!(fs::metadata(cluster.mount(0).join(name)).unwrap().blocks() < 200);
        bash(&cluster.mount(0), &format!("cmp -i 74M:74M -n 1M sparse {name}"));
    }
}

#[test]
fn a_store_into_a_hole_is_copied_before_it_is_written_back() {
    let cluster = TestCluster::up("");
    let path = cluster.mount(0).join("sparse");
    File::create(&path).unwrap().set_len(MIB).unwrap();
    let file = open_both_ways(&path);
    let mapping = Mapping::new(&file, ProtFlags::READ | ProtFlags::WRITE).unwrap();
    mapping.store(0, b'x');
    assert!(file.metadata().unwrap().blocks() > 0);
    assert_eq!(seek(&file, SeekFrom::Data(0)), Ok(0));
    assert_eq!(bash(&cluster.mount(0), "cp sparse copy; head -c1 copy"), "x");
}
