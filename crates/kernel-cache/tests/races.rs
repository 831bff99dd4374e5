//! The races, one at a time. The simulator runs them all together, against a model of the kernel.

use std::time::Duration;

use deputy_client::{Found, FsError, Handle, PurgeId, Stat};
use deputy_kernel_cache::{
    CallKind, Dentry, Entry, KERNEL_TTL, KernelCache, NodeId, Reply, Request, SLACK, Tid,
};
use deputy_proto::{Attr, Ino, Instant, Kind, Name, Timestamp};

const ROOT: NodeId = NodeId(Ino::ROOT.0);
const FILE: Ino = Ino(10);
const THREAD: Tid = Tid(1);
const MOMENT: Duration = Duration::from_micros(1);

fn dentry(parent: NodeId, name: &str) -> Dentry {
    Dentry { parent, name: Name::new(name.as_bytes()).unwrap() }
}

fn stat(ino: Ino, kind: Kind, version: u64) -> Stat {
    let time = Timestamp::default();
    let attr =
        Attr { kind, perm: 0, uid: 0, gid: 0, nlink: 1, size: 0, atime: time, mtime: time, ctime: time };
    Stat { ino, attr, ttl: KERNEL_TTL, version }
}

fn file(version: u64) -> Stat {
    stat(FILE, Kind::File, version)
}

/// A mount with one thread, whose clock moves a moment at each step.
#[derive(Default)]
struct Mount {
    cache: KernelCache,
    now: Instant,
}

impl Mount {
    fn request(&mut self) -> Request {
        self.now += MOMENT;
        Request { thread: THREAD, began: self.now }
    }

    fn reply_to<T>(&mut self, request: Request, say: impl FnOnce(&mut Reply<'_>) -> T) -> T {
        let mut reply = self.cache.reply(self.now, request);
        let said = say(&mut reply);
        let sending = reply.finish();
        self.cache.sent(self.now, sending);
        said
    }

    fn reply<T>(&mut self, say: impl FnOnce(&mut Reply<'_>) -> T) -> T {
        let request = self.request();
        self.reply_to(request, say)
    }

    fn lookup(&mut self, parent: NodeId, name: &str, stat: Stat) -> Entry {
        let request = self.request();
        self.cache.call_ended(self.now, request, Some(parent), CallKind::PathWalk, None);
        self.reply_to(request, |reply| reply.entry(dentry(parent, name), &Found { stat, ttl: KERNEL_TTL }))
    }

    fn lookup_dir(&mut self, parent: NodeId, name: &str, ino: u64) -> NodeId {
        self.lookup(parent, name, stat(Ino(ino), Kind::Dir, 0)).node
    }

    /// Carries a purge out, and returns the threads that it waited for and what it told the kernel.
    fn purge(&mut self, ino: Ino) -> (Vec<Tid>, Vec<String>) {
        self.cache.purge(self.now, PurgeId::default(), ino);
        self.invalidate()
    }

    fn invalidate(&mut self) -> (Vec<Tid>, Vec<String>) {
        let mut invalidation = self.cache.next_invalidation(self.now).unwrap();
        let told = invalidation.notifications().map(|notification| format!("{notification:?}")).collect();
        let recipients = invalidation.recipients.clone();
        self.cache.invalidated(self.now, invalidation);
        (recipients, told)
    }
}

#[test]
fn a_purge_invalidates_what_has_not_timed_out_after_waiting_for_its_recipient() {
    let mut mount = Mount::default();
    mount.reply(|reply| reply.negative_entry(dentry(ROOT, "old"), KERNEL_TTL));
    mount.now += KERNEL_TTL;
    let entry = mount.lookup(ROOT, "f", file(0));
    assert_eq!([entry.entry_timeout, entry.attr_timeout], [KERNEL_TTL - SLACK; 2]);
    assert_eq!(mount.purge(Ino::ROOT), (vec![THREAD], vec![r#"ExpireEntry(NodeId(1), "f")"#.into()]));
    assert_eq!(mount.purge(FILE), (vec![THREAD], vec!["Attributes(NodeId(10))".into()]));
    assert_eq!(mount.purge(Ino::ROOT).1, [""; 0]);
}

#[test]
fn a_reply_that_a_purge_has_overtaken_gets_no_timeout() {
    let mut mount = Mount::default();
    let request = mount.request();
    mount.purge(Ino::ROOT);
    let absent = |reply: &mut Reply<'_>| reply.negative_entry(dentry(ROOT, "f"), KERNEL_TTL);
    assert_eq!(mount.reply_to(request, absent), Duration::ZERO);
    assert!(mount.reply(absent) > Duration::ZERO);
}

#[test]
fn a_late_reply_is_retracted_and_its_directory_is_unusable_until_the_dentry_has_timed_out() {
    let mut mount = Mount::default();
    let request = mount.request();
    let mut reply = mount.cache.reply(mount.now, request);
    reply.negative_entry(dentry(ROOT, "f"), KERNEL_TTL);
    mount.now += 2 * SLACK;
    let sending = reply.finish();
    mount.cache.sent(mount.now, sending);
    assert_eq!(mount.cache.poll_stale_attributes(), Some(ROOT));

    let getattr = |reply: &mut Reply<'_>| reply.getattr(ROOT, &stat(Ino::ROOT, Kind::Dir, 0));
    assert_eq!(mount.reply(getattr), None);
    mount.now += KERNEL_TTL;
    assert!(mount.reply(getattr).is_some());
}

#[test]
fn a_late_entry_is_invalidated_again_once_the_kernel_has_made_its_inode() {
    let mut mount = Mount::default();
    let request = mount.request();
    let mut reply = mount.cache.reply(mount.now, request);
    reply.entry(dentry(ROOT, "f"), &Found { stat: file(0), ttl: Duration::ZERO });
    mount.now += 2 * KERNEL_TTL;
    let sending = reply.finish();
    mount.cache.sent(mount.now, sending);
    assert_eq!(mount.invalidate(), (vec![THREAD], vec!["Attributes(NodeId(10))".into()]));
}

#[test]
fn a_directorys_attributes_are_invalidated_before_its_dentries_and_then_get_no_timeout_for_a_while() {
    let mut mount = Mount::default();
    let getattr = |reply: &mut Reply<'_>| reply.getattr(ROOT, &stat(Ino::ROOT, Kind::Dir, 0));
    mount.reply(getattr);
    mount.lookup(ROOT, "f", file(0));
    assert_eq!(mount.purge(Ino::ROOT).1, ["Attributes(NodeId(1))", r#"ExpireEntry(NodeId(1), "f")"#]);
    assert_eq!(mount.reply(getattr), Some(Duration::ZERO));
}

#[test]
fn a_setattr_does_not_hide_a_write_that_a_read_may_have_overtaken() {
    let mut mount = Mount::default();
    mount.lookup(ROOT, "f", file(0));
    mount.reply(|reply| reply.open_reader(&file(0), Handle(1)));
    let setattr = |reply: &mut Reply<'_>| reply.setattr(NodeId::of(FILE), &file(0), false);
    mount.cache.written(FILE, 0);
    assert!(mount.reply(setattr) > Some(Duration::ZERO));
    mount.cache.handle_used(FILE, Handle(1));
    assert_eq!(mount.reply(setattr), Some(Duration::ZERO));
    assert_eq!(mount.invalidate().1, ["AttributesAndPages(NodeId(10))"]);
}

#[test]
fn an_older_reply_that_is_sent_later_is_not_taken_for_a_truncation() {
    let sized = |size, version| Stat { attr: Attr { size, ..file(0).attr }, ..file(version) };
    let mut mount = Mount::default();
    mount.lookup(ROOT, "f", sized(3, 0));
    let request = mount.request();
    mount.cache.before_getattr(mount.now, request, &sized(5, 1), true);
    let refresh = mount.cache.begin_refresh(&sized(5, 1));
    mount.lookup(ROOT, "f", sized(3, 0));
    assert_eq!(mount.cache.pages_dropped(mount.now, refresh).size, 5);
}

#[test]
fn a_file_is_not_invalidated_again_until_the_kernel_is_sure_to_have_its_size() {
    let mut mount = Mount::default();
    mount.lookup(ROOT, "f", file(0));
    assert_eq!(mount.purge(FILE).1.len(), 1);
    assert_eq!(mount.lookup(ROOT, "f", file(1)).attr_timeout, Duration::ZERO);
    assert_eq!(mount.purge(FILE).1.len(), 0);
    mount.now += SLACK;
    assert!(mount.lookup(ROOT, "f", file(2)).attr_timeout > Duration::ZERO);
    assert_eq!(mount.purge(FILE).1.len(), 1);
}

#[test]
fn each_read_drops_stale_pages_until_an_invalidation_has() {
    let mut mount = Mount::default();
    mount.lookup(ROOT, "f", file(0));
    assert!(mount.reply(|reply| reply.open_reader(&file(0), Handle(1))));
    let read = |mount: &mut Mount| mount.reply(|reply| reply.getattr_before_read(&file(1)));
    for before_read in [read(&mut mount), read(&mut mount)] {
        assert!(before_read.must_alter_mtime && before_read.attr_timeout.is_zero());
    }
    assert_eq!(mount.invalidate().1, ["AttributesAndPages(NodeId(10))"]);
    assert!(!read(&mut mount).must_alter_mtime);
}

#[test]
fn purges_of_one_inode_wait_for_the_invalidation_that_is_blocked() {
    let mut cache = KernelCache::default();
    let now = Instant::default();
    cache.purge(now, PurgeId::default(), FILE);
    let blocked = cache.next_invalidation(now).unwrap();
    (0..2).for_each(|_| cache.purge(now, PurgeId::default(), FILE));
    assert!(cache.next_invalidation(now).is_none());
    cache.invalidated(now, blocked);
    assert_eq!(cache.next_invalidation(now).unwrap().purges.len(), 2);
}

#[test]
fn a_purge_meets_the_new_name_of_a_rename_however_long_that_has_waited() {
    let mut mount = Mount::default();
    let (dir, request) = (mount.lookup_dir(ROOT, "d", 2), mount.request());
    let rename = mount.cache.begin_rename(mount.now, request, dentry(ROOT, "f"), dentry(dir, "f")).unwrap();
    mount.now += 10 * KERNEL_TTL;
    assert_eq!(mount.purge(Ino::ROOT).1, [""; 0]);
    assert_eq!(mount.purge(Ino(2)).1, [r#"ExpireEntry(NodeId(2), "f")"#]);
    assert!(mount.cache.end_rename(mount.now, rename, false).is_none());
    assert_eq!(mount.purge(Ino(2)).1, [""; 0]);
}

#[test]
fn a_system_call_gets_one_try_at_moving_a_directory_and_then_an_alias() {
    let mut mount = Mount::default();
    let (a, b) = (mount.lookup_dir(ROOT, "a", 2), mount.lookup_dir(ROOT, "b", 3));
    assert_eq!(mount.lookup_dir(a, "b", 3), b);
    let alias = mount.lookup_dir(a, "b", 3);
    assert!(alias.is_alias());
    assert_eq!(mount.cache.ino(alias), Ino(3));

    // A change through one node makes the other's caches stale.
    let request = mount.request();
    mount.cache.call_ended(mount.now, request, Some(b), CallKind::Change, None);
    assert_eq!(mount.cache.poll_stale_attributes(), Some(alias));
    assert!(mount.cache.has_stale_names(mount.now, alias));
    mount.invalidate();
    assert!(!mount.cache.has_stale_names(mount.now, alias));

    assert_eq!(mount.cache.forget(b, 2), None);
    assert_eq!(mount.cache.forget(alias, 1), Some(Ino(3)));
}

#[test]
fn a_directory_found_inside_its_former_child_gets_an_alias_and_no_rename_onto_itself() {
    let mut mount = Mount::default();
    let a = mount.lookup_dir(ROOT, "a", 2);
    let b = mount.lookup_dir(a, "b", 3);
    assert!(mount.lookup_dir(b, "a", 2).is_alias());
    let request = mount.request();
    let rename = mount.cache.begin_rename(mount.now, request, dentry(ROOT, "a"), dentry(b, "a"));
    assert_eq!(rename.err(), Some(FsError::NotFound));
}
