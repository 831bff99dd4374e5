use std::process::Command;
use std::sync::mpsc::channel;

use deputy_proto::{PackId, Resident, Seq, SessionId, Stamp};

use super::*;

fn write_marks(store: &Store, server: u32) -> Stamp {
    let mut writer = MarksWriter::new(store.clone(), ServerId(server));
    writer.on_read(&store.marks(ServerId(server)).unwrap());
    writer.write("marks".into()).unwrap()
}

/// Server 0 writes marks to a copy of the store, does `more` there, and hears from so many `peers` that have the right one.
fn takes_the_right_store_after_a_copy(peers: u32, more: impl FnOnce(&Store)) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::new(dir.path().join("right"), Vec::new());
    let open = |name| Store::open(&Cluster { base: dir.path().join(name), ..cluster.clone() }).unwrap();
    let run = |store: &Store| {
        let marks = process(store, dir.path(), stamp_files::load(dir.path()));
        read(&marks).and_then(|news| write(&marks, at(news.mark.commit.index + 2))).map(|()| marks)
    };
    open("right").create().unwrap();
    fs::create_dir(dir.path().join("log")).unwrap();
    stamp_files::begin(dir.path());
    save_stamps(run(&open("right")).unwrap().stamps(), dir.path()).unwrap();
    assert!(Command::new("cp").args(["-a", "right", "copy"]).current_dir(&dir).status().unwrap().success());

    let copy = open("copy");
    let astray = run(&copy).unwrap();
    more(&copy);
    for peer in 1..=peers {
        astray.stamps().on_peers(NOW.get(), ServerId(peer), write_marks(&open("right"), peer));
    }
    assert_eq!(read(&astray).is_ok(), peers == 0);
    save_stamps(astray.stamps(), dir.path()).unwrap();
    run(&open("right")).is_ok()
}

/// It never looks at the store, as if that hung. The last stamp that it hears is from before the backup.
#[test]
fn a_disk_has_all_its_peers_stamps_without_any_word_from_the_store() {
    let (dir, store, _) = store();
    fs::create_dir(dir.path().join("log")).unwrap();
    stamp_files::begin(dir.path());
    let (old, lost) = (write_marks(&store, 1), Stamp::Spent(7));
    let start = || process(&store, dir.path(), stamp_files::load(dir.path()));
    let marks = start();
    marks.stamps().on_peers(NOW.get(), ServerId(2), lost);
    marks.stamps().on_peers(NOW.get(), ServerId(1), old);
    save_stamps(marks.stamps(), dir.path()).unwrap();
    assert_eq!(read(&start()).map(drop), Err(store.gone_back()));
}

#[test]
fn a_server_that_has_left_only_marks_in_a_copy_takes_the_right_store_again() {
    assert!(takes_the_right_store_after_a_copy(2, |_| ()));
}

#[test]
#[should_panic(expected = "known issue: it can't tell which store is the copy")]
fn a_server_that_has_left_a_copy_before_two_others_objected_takes_the_right_store_again() {
    assert!(
        takes_the_right_store_after_a_copy(1, |_| ()),
        "known issue: it can't tell which store is the copy"
    );
}

#[test]
fn a_server_that_has_shelved_bytes_in_a_copy_misses_them_in_the_right_store() {
    assert!(!takes_the_right_store_after_a_copy(2, |copy| {
        let pack = PackId { shard: ShardId(0), session: SessionId(1), batch: Seq(1) }.resident();
        let ((done, is_durable), contents) = (channel(), Resident { pack, offset: 0, bytes: "saved".into() });
        copy.shelve(pack, true, vec![contents], move |it| done.send(it).unwrap());
        assert!(is_durable.recv().unwrap());
    }));
}

#[test]
#[should_panic(expected = "known issue: late marks vouch for a missed disk")]
fn a_disk_that_a_restore_has_missed_objects_though_its_last_marks_land_in_the_restored_store() {
    let takes_the_restored_store = |lands_late: bool| {
        let (dir, store, marks_dir) = store();
        let copy = |from: &Path, to: &Path| {
            assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
        };
        let run = || {
            let marks = process(&store, dir.path(), stamp_files::load(dir.path()));
            read(&marks).and_then(|news| write(&marks, at(news.mark.commit.index + 2))).map(|()| marks)
        };
        fs::create_dir(dir.path().join("log")).unwrap();
        stamp_files::begin(dir.path());
        let [backup, lost] = ["backup", "lost"].map(|name| dir.path().join(name));
        save_stamps(run().unwrap().stamps(), dir.path()).unwrap();
        copy(&marks_dir, &backup);
        save_stamps(run().unwrap().stamps(), dir.path()).unwrap();
        fs::rename(&marks_dir, &lost).unwrap();
        copy(&backup, &marks_dir);
        lands_late.then(|| copy(&lost, &marks_dir));
        run().is_ok()
    };
    assert!(!takes_the_restored_store(false));
    assert!(!takes_the_restored_store(true), "known issue: late marks vouch for a missed disk");
}
