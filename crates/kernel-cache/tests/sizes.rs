//! When a getattr must wait for the kernel to be given a file's size and pages.

use std::time::Duration;

use deputy_client::{Found, Handle, Stat};
use deputy_kernel_cache::BeforeGetattr::{self, AwaitTruncate, Nothing, Refresh};
use deputy_kernel_cache::{Dentry, KERNEL_TTL, KernelCache, NodeId, Reply, Request, Tid};
use deputy_proto::{Attr, Ino, Instant, Kind, Name, Timestamp};

const FILE: Ino = Ino(10);
const READER: Tid = Tid(1);
const WRITER: Tid = Tid(2);

fn file(version: u64, size: u64) -> Stat {
    let (kind, time) = (Kind::File, Timestamp::default());
    let attr = Attr { kind, perm: 0, uid: 0, gid: 0, nlink: 1, size, atime: time, mtime: time, ctime: time };
    Stat { ino: FILE, attr, ttl: KERNEL_TTL, version }
}

struct Mount {
    cache: KernelCache,
    now: Instant,
}

impl Mount {
    /// With version 0 of the file open for reading. It has 200 bytes.
    fn new() -> Mount {
        let mut mount = Mount { cache: KernelCache::default(), now: Instant::default() };
        let dentry = Dentry { parent: NodeId::of(Ino::ROOT), name: Name::new(b"f").unwrap() };
        mount.reply(READER, |reply| reply.entry(dentry, &Found { stat: file(0, 200), ttl: KERNEL_TTL }));
        mount.reply(READER, |reply| reply.open_reader(&file(0, 200), Handle(1)));
        mount
    }

    fn request(&mut self, thread: Tid) -> Request {
        self.now += Duration::from_micros(1);
        Request { thread, began: self.now }
    }

    fn reply<T>(&mut self, thread: Tid, say: impl FnOnce(&mut Reply<'_>) -> T) -> T {
        let request = self.request(thread);
        let mut reply = self.cache.reply(self.now, request);
        let said = say(&mut reply);
        let sending = reply.finish();
        self.cache.sent(self.now, sending);
        said
    }

    fn getattr(&mut self, stat: Stat, for_read: bool) -> BeforeGetattr {
        let request = self.request(READER);
        self.cache.before_getattr(self.now, request, &stat, for_read)
    }

    /// Returns whether the reply could be sent.
    fn truncate(&mut self, stat: Stat) -> bool {
        self.cache.begin_truncate(FILE);
        self.reply(WRITER, |reply| reply.setattr(NodeId::of(FILE), &stat, true)).is_some()
    }
}

#[test]
fn no_getattr_waits_on_a_file_that_only_this_mount_changes() {
    let mut mount = Mount::new();
    mount.cache.written(FILE, 300);
    assert_eq!(mount.getattr(file(0, 300), true), Nothing);
    mount.cache.read_short(FILE, 300);
    mount.cache.begin_truncate(FILE);
    assert_eq!(mount.getattr(file(0, 300), true), Nothing);
    assert!(mount.truncate(file(0, 50)));
    assert_eq!(mount.getattr(file(0, 50), true), Nothing);
}

#[test]
fn one_refresh_serves_until_the_next_change() {
    let mut mount = Mount::new();
    assert_eq!(mount.getattr(file(1, 300), true), Refresh { must_stat: false });
    let refresh = mount.cache.begin_refresh(&file(1, 300));
    assert!(refresh.must_drop_pages());
    let raise = mount.cache.pages_dropped(mount.now, refresh);
    assert_eq!(mount.getattr(file(1, 300), true), Refresh { must_stat: false });
    mount.cache.end_raise(raise, true);
    assert_eq!(mount.getattr(file(1, 300), true), Nothing);
}

#[test]
fn a_refresh_never_undoes_a_truncate() {
    let mut mount = Mount::new();
    mount.getattr(file(1, 300), true);
    let refresh = mount.cache.begin_refresh(&file(1, 300));
    assert!(mount.truncate(file(1, 50)));
    let raise = mount.cache.pages_dropped(mount.now, refresh);
    assert_eq!(raise.size, 50);
    assert!(!mount.truncate(file(1, 10)));
    mount.cache.end_raise(raise, true);
    assert!(mount.truncate(file(1, 10)));
}

#[test]
fn a_size_from_before_a_truncate_is_asked_for_again() {
    let mut mount = Mount::new();
    let slow = mount.request(READER);
    mount.truncate(file(0, 50));
    assert_eq!(mount.cache.before_getattr(mount.now, slow, &file(0, 200), true), AwaitTruncate);
}

#[test]
fn a_smaller_size_must_be_seen_to_have_been_taken() {
    let mut mount = Mount::new();
    assert_eq!(mount.getattr(file(1, 100), true), Refresh { must_stat: true });
    mount.cache.begin_truncate(FILE);
    assert_eq!(mount.getattr(file(1, 100), false), AwaitTruncate);
    assert!(!mount.cache.kernel_has(FILE, 200));
    assert!(mount.cache.kernel_has(FILE, 100));
    assert_eq!(mount.getattr(file(1, 100), false), Nothing);
}
