//! The end of a log that an override has gone on without. Nothing shows whether it was saved.

use std::fs;

use deputy_proto::ServerId;
use deputy_replica::{Mark, Order, Override, Position, Refusal, Role, Servers, Survey, Waiting};

use crate::hosts::Hosts;
use crate::tmpfs::Tmpfs;

/// Of shard 0. `mark` stands for the store.
struct Operator<'a> {
    hosts: &'a Hosts,
    mark: &'a mut Mark,
}

impl Servers for Operator<'_> {
    type Error = Refusal;

    fn survey(&mut self) -> Survey {
        (0..3).map(|it| (ServerId(it), self.hosts.ask(it as usize, |replica| replica.status()))).collect()
    }

    fn record(&mut self, _: ServerId, known: Mark, kept: Position) -> Result<Mark, Refusal> {
        *self.mark = self.mark.join(known).after_override(kept);
        Ok(*self.mark)
    }

    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Refusal> {
        Ok(self.hosts.ask(server.0 as usize, |replica| replica.obey(order)).unwrap())
    }
}

fn override_without(hosts: &mut Hosts, stopped: &[ServerId], mark: &mut Mark) {
    let order = Override { from: None, stopped: stopped.to_vec() };
    hosts.until("the shard waits", |hosts| order.plan(&Operator { hosts, mark }.survey()).is_ok());
    let choice = order.run(&mut Operator { hosts, mark }).unwrap();
    hosts.until("all have the new history", |hosts| {
        hosts.handles(0).all(|handle| handle.status().applied_index > choice.last.index)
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
    override_without(hosts, &[ServerId(0)], &mut mark);
    assert_eq!(mark.setback, 0);
    hosts.until("the shard serves", |hosts| {
        hosts.handles(0).for_each(|handle| handle.with(|replica| replica.on_mark(replica.mark().unwrap())));
        hosts.handles(0).any(|handle| handle.status().role == Role::Leader)
    });
    (mark, tail)
}

/// Entries replace the tail, or a checkpoint does.
#[test]
fn an_operator_can_go_back_to_a_passed_over_tail_though_no_mark_shows_its_loss() {
    for later in [0, 3000] {
        let mut hosts = Hosts::new();
        let (mut mark, tail) = pass_over_a_tail(&mut hosts);
        hosts.save(0, later);
        hosts.start(0);
        hosts.settle();
        assert!(!has(&hosts, 0, tail));

        (0..3).for_each(|number| hosts.stop(number));
        let copies = Vec::from_iter(fs::read_dir(hosts.dir(0).join("passed-over")).unwrap().flatten());
        assert_eq!(copies.len(), 1);
        fs::rename(copies[0].path(), hosts.dir(9)).unwrap();
        assert!((1..3).all(|number| !hosts.dir(number).join("passed-over").exists()));
        (0..3).for_each(|number| fs::remove_dir_all(hosts.dir(number)).unwrap());
        fs::rename(hosts.dir(9), hosts.dir(0)).unwrap();
        (0..3).for_each(|number| hosts.start(number));
        override_without(&mut hosts, &[], &mut mark);
        assert!((0..3).all(|number| has(&hosts, number, tail)));
    }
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
