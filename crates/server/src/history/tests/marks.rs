use std::collections::BTreeMap;
use std::os::unix::fs::symlink;

use deputy_history::Host as _;

use super::*;

/// A process of server 0 that has read the store.
fn started(store: &Store) -> Marks {
    let marks = process(store, Path::new("/nonexistent"), OnDisk::Sound(Default::default()));
    read(&marks).unwrap();
    marks
}

fn found_at_a_cold_start(store: &Store) -> Mark {
    read(&started(store)).unwrap().mark
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect()
}

/// Not even root may read that.
fn add_unreadable_object(dir: &Path) {
    symlink("/proc/sys/vm/drop_caches", dir.join("77-1")).unwrap();
}

#[test]
fn marks_that_the_store_has_lost_are_written_again_once_that_is_accepted_even_beside_some_that_cannot_be_read()
 {
    for is_another_unreadable in [false, true] {
        let (_guard, store, dir) = store();
        let marks = started(&store);
        write(&marks, at(9)).unwrap();
        files_in(&dir).into_iter().for_each(|file| fs::remove_file(file).unwrap());
        is_another_unreadable.then(|| add_unreadable_object(&dir));
        assert_eq!(read(&marks).map(drop), Err(store.gone_back()));
        assert_eq!(write(&marks, at(10)), Err(store.gone_back()));
        assert_eq!(files_in(&dir).len(), usize::from(is_another_unreadable));
        block_on(marks.accept_store());
        read(&marks).unwrap();
        assert_eq!(found_at_a_cold_start(&store), at(9));
    }
}

#[test]
fn a_store_that_is_away_has_not_gone_back() {
    let (_guard, store, dir) = store();
    let (marks, root) = (started(&store), dir.parent().unwrap());
    write(&marks, at(9)).unwrap();
    fs::rename(root, root.with_extension("away")).unwrap();
    assert!(read(&marks).is_err() && !marks.stamps().has_gone_back());
    NOW.set(NOW.get() + Duration::from_secs(3));
    assert!(marks.failure().is_some());
    fs::rename(root.with_extension("away"), root).unwrap();
    write(&marks, at(10)).unwrap();
}

#[test]
fn a_store_lease_that_is_longer_than_the_usual_is_read_back_as_soon_as_it_is_recorded() {
    let (_guard, store, _) = store();
    let (marks, store_lease) = (started(&store), Duration::from_secs(300));
    let replica =
        [Status { role: Role::Follower, mark: Some(Mark { store_lease, ..at(9) }), ..Status::default() }];
    let (mut schedule, mut told) = (Schedule::default(), Vec::new());
    schedule.heed(deputy_history::twins::Standing::Alone);
    for _ in 0..3 {
        block_on(marks.exchange(&replica, |_, news| told.push(news.mark.store_lease), &mut schedule))
            .unwrap();
    }
    assert_eq!(told, [Duration::ZERO, store_lease]);
}

/// Each process is killed with a write under way. All of those land in the end.
#[test]
fn marks_outlast_the_late_writes_of_any_number_of_earlier_processes() {
    let ((_guard, store, dir), mut late) = (store(), BTreeMap::new());
    let serve = |index| write(&started(&store), at(index)).unwrap();
    for index in 2..9 {
        serve(index);
        late.extend(files_in(&dir).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())));
    }
    assert_eq!(late.len(), 7 + 1, "a name was written twice");
    serve(9);
    late.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    assert_eq!(found_at_a_cold_start(&store), at(9));
    serve(10);
    assert_eq!(files_in(&dir).len(), 3, "two and the sign");
}

#[test]
fn a_server_keeps_three_objects_and_a_sign_however_many_it_writes() {
    let (_guard, store, dir) = store();
    let marks = started(&store);
    for index in 2..30 {
        write(&marks, at(index)).unwrap();
        (index % 7 == 0).then(|| read(&marks).unwrap());
        assert_eq!(files_in(&dir).len(), 4.min(index as usize - 1));
        assert_eq!(found_at_a_cold_start(&store), at(index));
    }
}

#[test]
fn each_cold_start_is_recorded_however_many_tickets_have_been_spent_since_the_last_mark() {
    for (is_marked, spent) in [false, true].into_iter().flat_map(|it| [0, 250, 1000].map(|spent| (it, spent)))
    {
        let (_guard, store, _) = store();
        is_marked.then(|| write(&started(&store), at(9)).unwrap());
        store.add_ticket(spent).unwrap();
        for _ in 0..10 {
            let era = found_at_a_cold_start(&store).begun + 1;
            exchange(&started(&store), Status { unrecorded_era: Some(era), ..recovering() }).unwrap();
            assert!(found_at_a_cold_start(&store).begun >= era, "{is_marked} {spent}");
        }
    }
}

#[test]
fn an_override_gets_rid_of_an_object_that_cannot_be_read() {
    let (_guard, store, dir) = store();
    let marks = started(&store);
    write(&marks, at(9)).unwrap();
    add_unreadable_object(&dir);
    assert!(!read(&marks).unwrap().is_whole);
    block_on(marks.record_override(SHARD, at(9), at(9).commit)).unwrap();
    assert!(read(&marks).unwrap().is_whole);
}

#[test]
fn marks_that_replace_unreadable_ones_stand_for_their_stamp() {
    let (_guard, store, _) = store();
    let mut writer = MarksWriter::new(store.clone(), ServerId(1));
    let [.., stamp] = [(); 3].map(|()| writer.write("marks".into()).unwrap());
    let (newest, _) = store.marks(ServerId(0)).unwrap().pop().unwrap();
    block_on(started(&store).host().replace_marks(newest, store.gone_back(), "marks".into())).unwrap();
    assert_eq!(store.has_stamps(&[stamp]), Ok(vec![true]));
}
