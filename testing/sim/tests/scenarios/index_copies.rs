//! Clients of any shard but the first ask that shard's copy of the index.

use std::panic::catch_unwind;

use deputy_proto::probe::{self, Bug};
use deputy_proto::{INDEX_SHARD, IndexNote, Note, SHARING_WINDOW};
use deputy_sim::millis;

use super::*;

const FILES: u8 = 8;
const FILE_BYTES: usize = 10_000;
const TREE_BYTES: usize = FILES as usize * FILE_BYTES;

/// A client with a directory on the second shard.
struct Worker {
    world: World,
    client: ClientId,
    reader: ClientId,
    dir: String,
    jobs: u32,
}

impl Worker {
    fn new(grace: Duration) -> Worker {
        let (mut world, client, reader) =
            cluster_with(Settings { shared_pack_grace: grace, ..sharded(2) }, |_| ());
        let dir = remote_dir(&mut world, (client, reader));
        assert_ne!(world.leader(INDEX_SHARD), world.leader(ShardId(1)));
        Worker { world, client, reader, dir, jobs: 0 }
    }

    /// The copy knows all of the tree.
    fn with_known_tree(grace: Duration) -> Worker {
        let mut worker = Worker::new(grace);
        assert_eq!([(); 2].map(|()| worker.unpack()), [TREE_BYTES, 0]);
        worker
    }

    /// Returns how many bytes it has uploaded.
    fn unpack(&mut self) -> usize {
        self.jobs += 1;
        let (before, prefix) = (self.world.uploaded_bytes(), format!("{}/{}", self.dir, self.jobs));
        must(&mut self.world, self.client, async move |fs| {
            for file in 0..FILES {
                fs.put(&format!("{prefix}-{file}"), vec![file; FILE_BYTES]).await?;
            }
            fs.syncfs().await
        });
        self.world.uploaded_bytes() - before
    }

    fn remove(&mut self, job: u32) {
        let prefix = format!("{}/{job}", self.dir);
        must(&mut self.world, self.client, async move |fs| {
            for file in 0..FILES {
                fs.unlink(&format!("{prefix}-{file}")).await?;
            }
            fs.syncfs().await
        });
    }

    fn assert_last_tree_is_whole(&mut self) {
        for file in 0..FILES {
            let path = format!("{}/{}-{file}", self.dir, self.jobs);
            assert!(
                must(&mut self.world, self.reader, async move |fs| fs.cat(&path).await)
                    == vec![file; FILE_BYTES]
            );
        }
    }
}

#[test]
fn the_index_is_asked_for_no_hash_of_a_pack_that_the_copy_knows() {
    let mut worker = Worker::with_known_tree(secs(180));
    worker.world.lose_notes(|note| matches!(note, Note::Index { note: IndexNote::Find { .. }, .. }));
    assert_eq!(worker.unpack(), 0);
    worker.assert_last_tree_is_whole();
    worker.world.audit();
}

/// If the index `moves`, its next leader has the pack's list from before the harm.
fn harm_a_pack_that_the_copy_knows(moves: bool) {
    for harm in ["lose", "replace", "rot"] {
        let mut worker = Worker::with_known_tree(secs(180));
        // This outlasts the scrub that the jobs have made due.
        worker.world.run_for(secs(70));
        let [pack] = worker.world.shared_packs()[..] else { panic!("there should be one") };
        worker.world.damage(pack);
        match harm {
            "lose" => worker.world.lose(pack),
            "replace" => worker.world.replace(pack),
            _ => worker.world.run_for(SHARING_WINDOW),
        }
        if moves {
            worker.world.crash(worker.world.leader(INDEX_SHARD).unwrap());
            worker.world.run_for(secs(5));
        }
        assert_eq!(worker.unpack(), TREE_BYTES, "{harm}");
        worker.assert_last_tree_is_whole();
    }
}

#[test]
fn a_copy_sends_nobody_to_a_pack_that_is_lost_or_replaced_or_has_rotted() {
    harm_a_pack_that_the_copy_knows(false);
    probe::plant(Some(Bug::TrustCopyOfIndex));
    assert!(catch_unwind(|| harm_a_pack_that_the_copy_knows(false)).is_err());
}

#[test]
fn a_standby_sends_nobody_to_a_pack_that_was_lost_or_replaced_or_has_rotted_since_it_read_the_list() {
    harm_a_pack_that_the_copy_knows(true);
    probe::plant(Some(Bug::TrustStandbysList));
    assert!(catch_unwind(|| harm_a_pack_that_the_copy_knows(true)).is_err());
}

#[test]
fn each_follower_reads_a_list_once_and_a_new_index_reads_none() {
    let mut worker = Worker::with_known_tree(secs(180));
    worker.world.run_for(secs(1));
    assert_eq!((worker.world.shared_packs().len(), worker.world.list_reads()), (1, 2));
    let first = worker.world.leader(INDEX_SHARD).unwrap();
    worker.world.pause(first);
    worker.world.run_for(secs(5));
    assert_ne!(worker.world.leader(INDEX_SHARD).unwrap(), first);
    assert_eq!(worker.unpack(), 0);
    // It keeps its lists as it steps down.
    worker.world.heal();
    worker.world.run_for(secs(30));
    assert_eq!((worker.unpack(), worker.world.list_reads()), (0, 2));
    worker.assert_last_tree_is_whole();
    worker.world.audit();
}

#[test]
fn a_pack_that_no_file_keeps_stays_while_a_copy_is_asked_for_it() {
    let mut worker = Worker::with_known_tree(secs(20));
    (1..=2).for_each(|job| worker.remove(job));
    for _ in 0..12 {
        worker.world.run_for(secs(10));
        assert_eq!(worker.unpack(), 0);
        worker.remove(worker.jobs);
    }
    worker.world.run_for(secs(60));
    assert_eq!((worker.world.shared_packs(), worker.unpack()), (vec![], TREE_BYTES));
    worker.assert_last_tree_is_whole();
    worker.world.audit();
}

#[test]
fn a_new_index_hears_again_what_was_offered_through_a_copy() {
    let mut worker = Worker::new(secs(180));
    assert_eq!(worker.unpack(), TREE_BYTES);
    worker.world.run_for(millis(100));
    worker.world.crash(worker.world.leader(INDEX_SHARD).unwrap());
    worker.world.run_for(secs(5));
    assert_eq!(worker.unpack(), 0);
    worker.world.heal();
    worker.world.audit();
}

#[test]
fn a_new_index_goes_by_its_predecessors_reads_for_as_long_as_that_would_have() {
    for (pause, checkups) in [(secs(1), 0), (SHARING_WINDOW, 1)] {
        let mut worker = Worker::with_known_tree(secs(180));
        worker.world.run_for(pause);
        let before = worker.world.checkups();
        worker.world.crash(worker.world.leader(INDEX_SHARD).unwrap());
        worker.world.run_for(secs(5));
        assert_eq!((worker.unpack(), worker.world.checkups() - before), (0, checkups));
        worker.world.heal();
        worker.world.audit();
    }
}

#[test]
fn questions_take_a_detour_while_the_direct_link_to_the_index_loses_them() {
    let mut worker = Worker::with_known_tree(secs(180));
    worker.world.lose_notes(|note| matches!(note, Note::Index { takes_detour: false, .. }));
    for limit in [millis(1100), millis(100)] {
        let began = worker.world.now();
        assert_eq!(worker.unpack(), 0);
        assert!(worker.world.now() - began < limit);
    }
    worker.world.audit();
}

/// So many sessions ask that the index counts as crowded. Returns how many packs were stored for bytes that two jobs then wrote.
fn share_for_a_crowd(harm: impl FnOnce(&mut World)) -> usize {
    let mut worker = Worker::with_known_tree(secs(180));
    for _ in 0..8 {
        worker.client = worker.world.add_client();
        assert_eq!(worker.unpack(), 0);
    }
    harm(&mut worker.world);
    let uploaded = worker.world.uploaded_bytes();
    for name in ["first", "second"] {
        let path = format!("{}/{name}", worker.dir);
        must(&mut worker.world, worker.client, async move |fs| {
            fs.put(&path, vec![99; TREE_BYTES]).await.and(fs.syncfs().await)
        });
    }
    assert_eq!(worker.world.uploaded_bytes() - uploaded, TREE_BYTES);
    let (path, packs) = (format!("{}/second", worker.dir), worker.world.shared_packs().len());
    assert!(
        must(&mut worker.world, worker.reader, async move |fs| fs.cat(&path).await) == vec![99; TREE_BYTES]
    );
    worker.world.heal();
    worker.world.audit();
    packs - 1
}

#[test]
fn a_crowded_index_has_another_server_copy_and_does_so_itself_if_it_hears_nothing() {
    let was_redone = || {
        let reached = probe::take_reached();
        assert!(reached.contains_key("left work on a shared pack to another server"));
        reached.contains_key("did the work on a shared pack that another server had not")
    };
    assert_eq!((share_for_a_crowd(|_| ()), was_redone()), (1, false));
    let order = |note: &Note| matches!(note, Note::Index { note: IndexNote::Errand { .. }, .. });
    assert_eq!((share_for_a_crowd(|world| world.lose_notes(order)), was_redone()), (1, true));
    let result = |note: &Note| matches!(note, Note::Index { note: IndexNote::Copied { .. }, .. });
    assert_eq!((share_for_a_crowd(|world| world.lose_notes(result)), was_redone()), (2, true));
}

/// As a farm's worker does: it fills a batch in less time than a roll call takes.
#[test]
fn a_writer_of_known_bytes_waits_for_no_roll_call_that_lasts_two_batches() {
    let Worker { mut world, dir, .. } = Worker::with_known_tree(secs(180));
    let writer = world.add_client_with(|config| config.batch_bytes = 4 * FILE_BYTES);
    let unpack = async move |fs: &Fs, job: u32| {
        for file in 0..FILES {
            fs.put(&format!("{dir}/paced{job}-{file}"), vec![file; FILE_BYTES]).await?;
            fs.sleep(millis(100)).await;
        }
        Ok(())
    };
    let first = unpack.clone();
    must(&mut world, writer, async move |fs| first(&fs, 0).await.and(fs.syncfs().await));
    world.script_store([millis(800); 100]);
    let (uploaded, waited) = (world.uploaded_bytes(), world.counters(writer).write_waits);
    must(&mut world, writer, async move |fs| {
        for job in 1..5 {
            unpack(&fs, job).await?;
        }
        Ok(())
    });
    assert!(world.counters(writer).unsaved_bytes > 4 * FILE_BYTES as u64, "the answers were slow");
    assert_eq!(world.counters(writer).write_waits, waited);
    assert_eq!((syncfs(&mut world, writer), world.uploaded_bytes()), (Ok(()), uploaded));
    world.audit();
}

/// A restart of all servers would have it upload them all, while a reader waits.
#[test]
fn known_bytes_do_not_pile_up_behind_an_upload_to_a_store_of_unknown_speed() {
    const BATCH_BYTES: usize = 4 * FILE_BYTES;
    let Worker { mut world, dir, .. } = Worker::with_known_tree(secs(180));
    let writer = world.add_client_with(|config| config.batch_bytes = BATCH_BYTES);
    world.set_unanswered_by_store(writer, true);
    let job = world.spawn(writer, async move |fs| {
        fs.put(&format!("{dir}/new"), vec![FILES; BATCH_BYTES]).await?;
        for file in 0..10 * FILES {
            fs.put(&format!("{dir}/known{file}"), vec![file % FILES; FILE_BYTES]).await?;
            fs.sleep(millis(20)).await;
        }
        fs.syncfs().await
    });
    world.run_for(secs(2));
    let unsaved = world.counters(writer).unsaved_bytes as usize;
    assert!((2 * BATCH_BYTES..3 * BATCH_BYTES).contains(&unsaved), "{unsaved}");
    world.set_unanswered_by_store(writer, false);
    assert_eq!(world.join(job), Ok(()));
    world.audit();
}
