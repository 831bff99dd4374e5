//! The end of a log that an override has gone on without. Nothing shows whether it was saved.

use std::fs;

use deputy_proto::ServerId;
use deputy_replica::{Mark, Order, Override, Position, Refusal, Role, Servers, Survey, Waiting};

use crate::hosts::{Hosts, SHARDS};
use crate::tmpfs::Tmpfs;

/// `mark` stands for the store.
struct Operator<'a> {
    hosts: &'a Hosts,
    shard: usize,
    mark: &'a mut Mark,
}

impl Servers for Operator<'_> {
    type Error = Refusal;

    fn survey(&mut self) -> Survey {
        (0..3)
            .map(|it| {
                (ServerId(it), self.hosts.ask_shard(it as usize, self.shard, |replica| replica.status()))
            })
            .collect()
    }

    fn record(&mut self, _: ServerId, known: Mark, kept: Position) -> Result<Mark, Refusal> {
        *self.mark = self.mark.join(known).after_override(kept);
        Ok(*self.mark)
    }

    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Refusal> {
        Ok(self.hosts.ask_shard(server.0 as usize, self.shard, |replica| replica.obey(order)).unwrap())
    }
}

fn override_without(hosts: &mut Hosts, shard: usize, stopped: &[ServerId], mark: &mut Mark) {
    let order = Override { from: None, stopped: stopped.to_vec() };
    hosts.until("the shard waits", |hosts| order.plan(&Operator { hosts, shard, mark }.survey()).is_ok());
    let choice = order.run(&mut Operator { hosts, shard, mark }).unwrap();
    hosts.until("all have the new history", |hosts| {
        hosts.handles(shard).all(|handle| handle.status().applied_index > choice.last.index)
    });
    hosts.until("the shard serves", |hosts| {
        hosts.handles(shard).for_each(|handle| handle.with(|it| it.on_mark(it.mark().unwrap())));
        hosts.handles(shard).any(|handle| handle.status().role == Role::Leader)
    });
}

fn has(hosts: &Hosts, number: usize, tail: u64) -> bool {
    hosts.ask(number, move |replica| replica.machine().numbers.contains(&tail)).unwrap()
}

/// Server 0 is stopped, and the others have gone on without its last entry.
fn pass_over_a_tail(hosts: &mut Hosts) -> (Mark, u64) {
    hosts.limits.notice_ticks = 1;
    hosts.form();
    hosts.until("there is a checkpoint", |hosts| {
        hosts.save(0, 100);
        hosts.status(0, 0).checkpoint_index > 0
    });
    let tail = hosts.stop_with_a_tail(0);
    (1..3).for_each(|number| hosts.start(number));
    let mut mark = Mark::default();
    override_without(hosts, 0, &[ServerId(0)], &mut mark);
    assert_eq!(mark.setback, 0);
    (mark, tail)
}

/// The guide's steps, for shard 0 and server 0's copy of it. Server 1 keeps the other shards.
fn go_back(hosts: &mut Hosts, mark: &mut Mark) {
    hosts.settle();
    (0..3).for_each(|number| hosts.stop(number));
    assert!((1..3).all(|number| !hosts.dir(number).join("passed-over").exists()));
    let set_aside = |hosts: &Hosts, number| fs::rename(hosts.dir(number), hosts.dir(10 + number)).unwrap();
    [0, 2].into_iter().for_each(|number| set_aside(hosts, number));
    let copies = Vec::from_iter(fs::read_dir(hosts.dir(10).join("passed-over")).unwrap().flatten());
    assert_eq!(copies.len(), 1);
    fs::rename(copies[0].path(), hosts.dir(0)).unwrap();

    [0, 2].into_iter().for_each(|number| hosts.start(number));
    assert!(hosts.ask(0, |replica| replica.status().last_index > 0).unwrap(), "the copy is of no use");
    override_without(hosts, 0, &[ServerId(1)], mark);
    hosts.start(1);
    (1..SHARDS).for_each(|shard| override_without(hosts, shard, &[], &mut Mark::default()));
    hosts.until("it stands aside", |hosts| hosts.status(1, 0).waiting == Some(Waiting::Diverged));
    hosts.stop(1);
    set_aside(hosts, 1);
    hosts.start(1);
}

/// Entries replace the tail, or a checkpoint does.
#[test]
fn an_operator_can_go_back_to_a_passed_over_tail_though_no_mark_shows_its_loss() {
    for later in [0, 3000] {
        let mut hosts = Hosts::new();
        let (mut mark, tail) = pass_over_a_tail(&mut hosts);
        hosts.save(0, later);
        hosts.start(0);
        hosts.save(1, 10);
        hosts.settle();
        assert!(!has(&hosts, 0, tail));
        let other =
            |hosts: &Hosts, number| hosts.ask_shard(number, 1, |it| it.machine().numbers.clone()).unwrap();
        let before = other(&hosts, 1);

        go_back(&mut hosts, &mut mark);
        hosts.until("all have the tail, and the other shards", |hosts| {
            (0..3).all(|number| has(hosts, number, tail) && other(hosts, number).starts_with(&before))
        });
    }
}

#[test]
fn the_copy_of_a_passed_over_tail_is_whole_though_its_checkpoint_has_just_been_damaged() {
    let mut hosts = Hosts::new();
    let (mut mark, tail) = pass_over_a_tail(&mut hosts);
    hosts.save(0, 1);
    (1..3).for_each(|number| hosts.stop(number));
    hosts.start(0);
    assert!(hosts.ask(0, |replica| replica.status().checkpoint_index > 0).unwrap());
    fs::write(hosts.dir(0).join("checkpoints/0"), "rot").unwrap();
    (1..3).for_each(|number| hosts.start(number));

    go_back(&mut hosts, &mut mark);
    hosts.until("all have the tail", |hosts| (0..3).all(|number| has(hosts, number, tail)));
}

#[test]
fn a_server_with_no_room_to_copy_a_passed_over_tail_stands_aside_until_it_restarts_with_some() {
    let mut hosts = Hosts::new();
    let _disk = Tmpfs::mount(hosts.dir(0), "110m");
    pass_over_a_tail(&mut hosts);
    let (filler, copies) = (hosts.dir(0).join("filler"), hosts.dir(0).join("passed-over"));
    fs::write(&filler, vec![1; 60 << 20]).unwrap();
    hosts.start(0);
    hosts.until("it stands aside", |hosts| hosts.status(0, 0).waiting == Some(Waiting::Diverged));
    hosts.stop(0);
    assert!(!copies.exists());

    fs::remove_file(filler).unwrap();
    hosts.start(0);
    hosts.settle();
    (0..3).for_each(|number| hosts.stop(number));
    assert_eq!(fs::read_dir(copies).unwrap().count(), 1);
}
