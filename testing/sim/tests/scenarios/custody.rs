//! Locks that only one mount uses cost no messages, and those who wait for a lock get it in order.

use std::cell::RefCell;
use std::rc::Rc;

use deputy_sim::{Signal, Task, millis};

use super::*;

fn unlock(handle: Handle) -> Call {
    Call::Unlock { handle, owner: LOCKER, first: 0, last: u64::MAX }
}

fn try_lock(world: &mut World, client: ClientId, file: Handle) -> FsResult<()> {
    world.run(client, async move |fs| fs.call(flock(file, Mode::Write, false)).await.map(drop))
}

fn open(world: &mut World, client: ClientId) -> Handle {
    must(world, client, async |fs| open_old(&fs).await)
}

#[test]
fn a_new_file_is_locked_without_asking_and_still_keeps_others_out() {
    for (moment, has_election) in every_moment().flat_map(|moment| [(moment, false), (moment, true)]) {
        let (mut world, a, b) = cluster();
        let queries = world.counters(a).queries;
        let ours = must(&mut world, a, async |fs| {
            let file = fs.open(fs.touch("d/new").await?).await?;
            fs.call(flock(file, Mode::Write, false)).await.and(Ok(file))
        });
        assert_eq!(world.counters(a).queries, queries);
        let rival = world.spawn(b, async |fs| {
            let file = fs.open(fs.stat("d/new").await.unwrap().ino).await.unwrap();
            (file, fs.call(flock(file, Mode::Write, false)).await.map(drop))
        });
        world.run_for(moment);
        if has_election {
            world.rotate_leader(ShardId(0));
        }
        let (theirs, result) = world.join(rival);
        assert_eq!(result, Err(FsError::Locked));
        must(&mut world, a, async move |fs| fs.close(ours).await);
        must(&mut world, b, async move |fs| fs.call(flock(theirs, Mode::Write, true)).await);
        assert_eq!(evictions(&mut world), 0);
        world.audit();
    }
}

#[test]
fn an_old_file_is_locked_a_thousand_times_for_one_query() {
    let (mut world, a, b) = cluster();
    let (ours, _theirs) = (open(&mut world, a), open(&mut world, b));
    let queries = world.counters(a).queries;
    for _ in 0..1000 {
        try_lock(&mut world, a, ours).unwrap();
        must(&mut world, a, async move |fs| fs.call(unlock(ours)).await);
    }
    assert_eq!(world.counters(a).queries, queries + 1);
}

#[test]
fn a_lock_that_was_dropped_or_downgraded_under_custody_refuses_nobody_but_its_work_is_saved_first() {
    for is_downgraded in [false, true] {
        let (mut world, a, b) = cluster();
        let (ours, theirs) = (open(&mut world, a), open(&mut world, b));
        let release = if is_downgraded { flock(ours, Mode::Read, false) } else { unlock(ours) };
        world.set_store_stalled(true);
        try_lock(&mut world, a, ours).unwrap();
        must(&mut world, a, async move |fs| fs.put("d/new", "new").await.and(fs.call(release).await));
        let rival = world.spawn(b, async move |fs| fs.call(flock(theirs, Mode::Read, false)).await);
        assert!(!world.run_until(secs(10), |_| rival.is_done()));
        world.heal();
        assert!(world.join(rival).is_ok());
        assert_eq!(evictions(&mut world), 0);
        world.crash_client(a);
        assert_eq!(
            must(&mut world, b, async |fs| fs.read(fs.open(fs.stat("d/new").await?.ino).await?).await),
            "new"
        );
        world.audit();
    }
}

#[test]
fn a_lock_that_is_held_under_custody_refuses_at_once_though_the_store_is_away() {
    let (mut world, a, b) = cluster();
    let (ours, theirs) = (open(&mut world, a), open(&mut world, b));
    world.set_store_stalled(true);
    try_lock(&mut world, a, ours).unwrap();
    must(&mut world, a, async |fs| fs.put("d/new", "new").await);
    let began = world.now();
    assert_eq!(try_lock(&mut world, b, theirs), Err(FsError::Locked));
    assert!(world.now() - began < millis(100));
}

#[test]
fn a_mount_that_has_stopped_locking_a_file_is_not_missed_when_it_falls_silent() {
    let (mut world, a, b) = cluster();
    let (ours, theirs) = (open(&mut world, a), open(&mut world, b));
    try_lock(&mut world, a, ours).unwrap();
    must(&mut world, a, async move |fs| fs.call(unlock(ours)).await);
    world.run_for(secs(3));
    world.pause(a);
    try_lock(&mut world, b, theirs).unwrap();
    assert_eq!(evictions(&mut world), 0);
}

#[test]
fn more_new_files_are_locked_than_custody_has_room_for() {
    let (mut world, a, b) = cluster();
    must(&mut world, a, async |fs| {
        for number in 0..2100 {
            let file = fs.open(fs.touch(&format!("d/{number}")).await?).await?;
            fs.call(flock(file, Mode::Write, false)).await?;
        }
        Ok(())
    });
    for name in ["d/0", "d/2047", "d/2048", "d/2099"] {
        let file = must(&mut world, b, async move |fs| fs.open(fs.stat(name).await?.ino).await);
        assert_eq!(try_lock(&mut world, b, file), Err(FsError::Locked));
    }
}

/// One client holds the lock, and five more have begun to wait for it, one after another.
struct Queue {
    world: World,
    holder: (ClientId, Handle),
    waiters: Vec<(ClientId, Task<FsResult<()>>)>,
    served: Rc<RefCell<Vec<usize>>>,
}

impl Queue {
    /// The first waiter is killed after `patience`.
    fn new(patience: Duration) -> Queue {
        let (mut world, a, _) = cluster();
        let holder = (a, must(&mut world, a, async |fs| lock_old(&fs, Mode::Write).await));
        let served = Rc::new(RefCell::new(Vec::new()));
        let mut waiters = Vec::new();
        for number in 0..5 {
            let (client, served) = (world.add_client(), Rc::clone(&served));
            let (file, patience) = (open(&mut world, client), if number == 0 { patience } else { secs(60) });
            let task = world.spawn(client, async move |fs| {
                fs.call_within(patience, Signal::Kill, flock(file, Mode::Write, true)).await?;
                served.borrow_mut().push(number);
                fs.call(unlock(file)).await.map(drop)
            });
            waiters.push((client, task));
            world.run_for(millis(230));
        }
        Queue { world, holder, waiters, served }
    }

    /// Lets go of the lock. Returns who got it, in order, and how long it took to reach the last waiter.
    fn serve(mut self) -> (Vec<usize>, Duration) {
        let (began, (holder, file)) = (self.world.now(), self.holder);
        must(&mut self.world, holder, async move |fs| fs.call(unlock(file)).await);
        self.world.join(self.waiters.pop().unwrap().1).unwrap();
        let took = self.world.now() - began;
        assert_eq!(evictions(&mut self.world), 0);
        (self.served.take(), took)
    }
}

#[test]
fn waiters_are_woken_in_order_and_a_new_leader_keeps_it() {
    for (moment, has_election) in
        (0..20).flat_map(|step| [(millis(61) * step, false), (millis(61) * step, true)])
    {
        let mut queue = Queue::new(secs(60));
        if has_election {
            queue.world.rotate_leader(ShardId(0));
            queue.world.run_for(secs(1));
        }
        queue.world.run_for(moment);
        let (served, took) = queue.serve();
        assert_eq!(served, [0, 1, 2, 3, 4]);
        assert!(took < millis(50), "{took:?}");
    }
}

#[test]
fn a_waiter_keeps_its_place_though_hundreds_on_its_mount_wait_for_another_lock() {
    for moment in (0..10).map(|step| millis(131) * step) {
        let (mut world, holder, crowded) = cluster();
        let held = must(&mut world, holder, async |fs| {
            let other = fs.open(fs.touch("d/other").await?).await?;
            fs.call(flock(other, Mode::Write, true)).await?;
            lock_old(&fs, Mode::Write).await
        });
        let other = must(&mut world, crowded, async |fs| fs.open(fs.stat("d/other").await?.ino).await);
        for _ in 0..200 {
            world.spawn(crowded, async move |fs| fs.call(flock(other, Mode::Write, true)).await);
        }
        let served = Rc::new(RefCell::new(Vec::new()));
        for (number, client) in [world.add_client(), crowded, world.add_client()].into_iter().enumerate() {
            let (file, served) = (open(&mut world, client), Rc::clone(&served));
            world.spawn(client, async move |fs| {
                fs.call(flock(file, Mode::Write, true)).await?;
                served.borrow_mut().push(number);
                fs.call(unlock(file)).await
            });
            world.run_for(millis(500));
        }
        world.run_for(moment);
        must(&mut world, holder, async move |fs| fs.call(unlock(held)).await);
        world.run_for(secs(2));
        assert_eq!(served.take(), [0, 1, 2], "{moment:?}");
    }
}

#[test]
fn a_busy_lock_changes_hands_as_quickly_though_hundreds_on_its_mounts_wait_for_another() {
    let turns_beside = |waiters: usize| {
        let (mut world, a, b) = cluster();
        let holder = world.add_client();
        must(&mut world, holder, async |fs| {
            fs.call(flock(fs.open(fs.touch("d/other").await?).await?, Mode::Write, true)).await
        });
        let turns = Rc::new(RefCell::new(0));
        for client in [a, b] {
            let other = must(&mut world, client, async |fs| fs.open(fs.stat("d/other").await?.ino).await);
            for _ in 0..waiters {
                world.spawn(client, async move |fs| fs.call(flock(other, Mode::Write, true)).await);
            }
            let (file, turns) = (open(&mut world, client), Rc::clone(&turns));
            world.spawn(client, async move |fs| {
                while fs.call(flock(file, Mode::Write, true)).await.is_ok() {
                    *turns.borrow_mut() += 1;
                    fs.sleep(millis(2)).await;
                    fs.call(unlock(file)).await.unwrap();
                }
            });
        }
        world.run_for(secs(1));
        turns.take();
        world.run_for(secs(2));
        turns.take()
    };
    let [alone, crowded] = [0, 200].map(turns_beside);
    assert!(alone > 100 && 4 * crowded > 3 * alone, "{alone} turns alone, and {crowded} beside the crowd");
}

#[test]
fn a_waiter_that_has_given_up_holds_nobody_up() {
    let (served, took) = Queue::new(millis(1100)).serve();
    assert_eq!(served, [1, 2, 3, 4]);
    assert!(took < millis(50), "{took:?}");
}

#[test]
fn a_silent_waiter_costs_one_turn_and_keeps_its_session() {
    let mut queue = Queue::new(secs(60));
    queue.world.pause(queue.waiters[0].0);
    let (served, took) = queue.serve();
    assert_eq!(served, [1, 2, 3, 4]);
    assert!(took < millis(400), "{took:?}");
}

#[test]
fn a_distant_waiter_gets_its_turn_among_near_ones() {
    let (mut world, a, b) = cluster();
    let far = world.add_client();
    world.set_distance(far, millis(800));
    let file = open(&mut world, far);
    for near in [a, b] {
        let file = open(&mut world, near);
        world.spawn(near, async move |fs| {
            while fs.call(flock(file, Mode::Write, true)).await.is_ok() {
                fs.sleep(millis(20)).await;
                fs.call(unlock(file)).await.unwrap();
            }
        });
    }
    let waiter = world.spawn(far, async move |fs| fs.call(flock(file, Mode::Write, true)).await);
    assert!(world.run_until(secs(3), |_| waiter.is_done()));
}
