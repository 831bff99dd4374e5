//! The servers of a [`Cluster`] as `deputy override` reaches them, with time between its steps.

use std::collections::BTreeMap;

use deputy_proto::ServerId;
use deputy_replica::{Mark, Order, Position, Refusal, Servers, Survey};

use crate::cluster::Cluster;

pub(crate) struct Operator<'a> {
    cluster: &'a mut Cluster,
    /// The servers that answer, in the order in which they are fenced.
    numbers: &'a [usize],
    /// After each order.
    pub pause_ms: u64,
    /// So many more orders arrive. The rest are `held`.
    pub orders_left: usize,
    pub held: Vec<(ServerId, Order)>,
    /// What servers go by in place of the store, which they read before another's write. Each knows of its own.
    pub readings: BTreeMap<ServerId, Mark>,
    fences: BTreeMap<usize, Order>,
}

impl<'a> Operator<'a> {
    pub(crate) fn new(cluster: &'a mut Cluster, numbers: &'a [usize]) -> Operator<'a> {
        let (held, readings, fences) = Default::default();
        Operator { cluster, numbers, pause_ms: 0, orders_left: usize::MAX, held, readings, fences }
    }

    fn deliver(&mut self, number: usize, order: Order) -> bool {
        let Some(left) = self.orders_left.checked_sub(1) else {
            self.held.push((ServerId(number as u32), order));
            return true;
        };
        self.orders_left = left;
        let is_taken = self.cluster.replica(number).obey(order);
        self.cluster.run_ms(self.pause_ms);
        is_taken
    }
}

impl Servers for Operator<'_> {
    type Error = Refusal;

    fn survey(&mut self) -> Survey {
        for &number in self.numbers {
            self.fences.remove(&number).map(|fence| self.deliver(number, fence));
        }
        let status = |number| self.numbers.contains(&number).then(|| self.cluster.status(number));
        (0..self.cluster.servers.len()).map(|number| (ServerId(number as u32), status(number))).collect()
    }

    fn record(&mut self, server: ServerId, known: Mark, kept: Position) -> Result<Mark, Refusal> {
        let stored = self.cluster.store.unwrap();
        // A cluster that gives no notice outwaits no store lease either.
        let known = if self.cluster.limits.notice_ticks == 0 { Mark { unfenced: 0, ..known } } else { known };
        let mark = self.readings.get(&server).unwrap_or(&stored).join(known).after_override(kept);
        self.readings.entry(server).and_modify(|reading| *reading = mark);
        self.cluster.store = Some(stored.join(mark));
        Ok(mark)
    }

    fn order(&mut self, server: ServerId, order: Order) -> Result<bool, Refusal> {
        if matches!(order, Order::Fence(_)) {
            self.fences.insert(server.0 as usize, order);
            return Ok(true);
        }
        Ok(self.deliver(server.0 as usize, order))
    }
}
