//! One load thread: runs its sessions' tasks in slices, between turns of their sockets.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use deputy_client::Config;
use deputy_driver::Pool;
use deputy_net::ClientKey;

use super::Session;
use super::floor::Floor;

/// Steps that a task takes before the next one runs. A step is about one change.
const SLICE_STEPS: u32 = 128;
/// How long tasks may run before the sockets are looked at again. It adds to every measured latency.
const ROUND: Duration = Duration::from_micros(500);

type Task = Pin<Box<dyn Future<Output = ()>>>;

pub(super) enum Order {
    Hire(Config),
    Start(ClientKey, Box<dyn FnOnce(Session) -> Task + Send>),
    Wake(ClientKey),
    Visit(Box<dyn FnOnce(&mut Floor) + Send>),
    Stop,
}

#[derive(Clone)]
pub(super) struct Orders {
    sender: Sender<Order>,
    waker: deputy_net::Waker,
}

impl Orders {
    /// If the thread has stopped, the order is dropped, and whoever waits for its result hears of that.
    pub(super) fn send(&self, order: Order) {
        if self.sender.send(order).is_ok() {
            self.waker.wake();
        }
    }
}

/// Wakes a task from another thread. Calls and sleeps need none: the floor knows whose they are.
struct Bell(Orders, ClientKey);

impl Wake for Bell {
    fn wake(self: Arc<Bell>) {
        self.0.send(Order::Wake(self.1));
    }
}

pub(super) fn spawn(pool: Pool) -> io::Result<Orders> {
    let (sender, inbox) = channel();
    let orders = Orders { sender, waker: pool.dialer().waker() };
    let own = orders.clone();
    std::thread::Builder::new().name("load".into()).spawn(move || {
        if let Err(error) = run(&Rc::new(RefCell::new(Floor::new(pool))), &own, &inbox) {
            tracing::error!("{error:#}");
        }
    })?;
    Ok(orders)
}

fn run(floor: &Rc<RefCell<Floor>>, orders: &Orders, inbox: &Receiver<Order>) -> anyhow::Result<()> {
    let mut tasks: Vec<(Option<Task>, Waker)> = Vec::new();
    loop {
        floor.borrow_mut().turn()?;
        for order in inbox.try_iter() {
            match order {
                Order::Hire(config) => {
                    let client = floor.borrow_mut().hire(config);
                    tasks.push((None, Arc::new(Bell(orders.clone(), client)).into()));
                }
                Order::Start(client, task) => {
                    let earlier =
                        tasks[client.0 as usize].0.replace(task(Session::new(floor.clone(), client)));
                    assert!(earlier.is_none(), "a worker does one task at a time");
                    floor.borrow_mut().woken.push_back(client);
                }
                Order::Wake(client) => floor.borrow_mut().woken.push_back(client),
                Order::Visit(look) => look(&mut floor.borrow_mut()),
                Order::Stop => return Ok(()),
            }
        }

        let end = floor.borrow_mut().pool.read_clock() + ROUND;
        let mut run_slice = |client: ClientKey| {
            floor.borrow_mut().steps_left = SLICE_STEPS;
            let (task, waker) = &mut tasks[client.0 as usize];
            task.take_if(|task| task.as_mut().poll(&mut Context::from_waker(waker)).is_ready());
            floor.borrow_mut().pool.read_clock() < end
        };
        let next_woken = || floor.borrow_mut().woken.pop_front();
        let next_busy = || floor.borrow_mut().busy.pop_front();
        while next_woken().is_some_and(&mut run_slice) {}
        // At least one of these runs in each round, however many wake up.
        while next_busy().is_some_and(&mut run_slice) {}
    }
}
