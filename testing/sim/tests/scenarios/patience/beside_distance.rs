//! A system call is several calls in a row. Beside writers that are far away, it pays for one round trip and not for one each.

use super::*;

/// So many mounts are 1.4 s away, and keep changing one file. Returns a near one, and that file.
fn beside_far_writers(count: usize, beat: Duration) -> (World, ClientId, Ino, Vec<Task<()>>) {
    let (mut world, maker, near) = cluster();
    let ino = must(&mut world, maker, async |fs| fs.stat("d/old").await).ino;
    let writers = Vec::from_iter((0..count).map(|_| {
        let writer = world.add_client();
        world.set_distance(writer, millis(1400));
        world.spawn(writer, async move |fs| {
            for _ in 0..200 / count {
                fs.call(chmod(ino)).await.unwrap();
                fs.sleep(millis(50)).await;
            }
        })
    }));
    world.run_for(secs(6) + beat);
    (world, near, ino, writers)
}

fn chmod(ino: Ino) -> Call {
    Call::SetAttr { ino, handle: None, set: SetAttr { perm: Some(0o666), ..SetAttr::default() } }
}

fn looks_and_then_changes_within(round_trips: u32, writers: usize) {
    for beat in beats() {
        let (mut world, near, ino, writers) = beside_far_writers(writers, beat);
        let call = world.spawn(near, async move |fs| {
            for call in [Call::GetAttr { ino }, Call::GetAttr { ino }, chmod(ino)] {
                fs.call(call).await.unwrap();
                fs.sleep(millis(20)).await;
            }
        });
        assert!(world.run_until(millis(1500) * round_trips, |_| call.is_done()));
        assert!(!writers.iter().all(Task::is_done));
        world.heal();
        writers.into_iter().for_each(|writer| world.join(writer));
        world.audit();
    }
}

#[test]
fn a_far_writer_is_recalled_once_for_a_system_call() {
    looks_and_then_changes_within(1, 1);
}

/// One of them may get the file before the call has waited long enough to go first.
#[test]
fn far_writers_that_queue_let_a_system_call_finish_first() {
    looks_and_then_changes_within(2, 3);
}

#[test]
fn a_far_writer_gets_its_turn_among_near_calls_that_never_stop_waiting() {
    let (mut world, near, ino, _) = beside_far_writers(2, Duration::ZERO);
    for _ in 0..4 {
        world.spawn(near, async move |fs| {
            for _ in 0..1000 {
                fs.call(chmod(ino)).await.unwrap();
                fs.sleep(millis(30)).await;
            }
        });
    }
    let far = world.add_client();
    world.set_distance(far, millis(1400));
    let changes = world.spawn(far, async move |fs| fs.call(chmod(ino)).await.and(fs.call(chmod(ino)).await));
    assert!(world.run_until(3 * RECALL_TIMEOUT, |_| changes.is_done()));
}
