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
use super::scheduler::Scheduler;

/// Steps that a task takes before the next one runs. A step is about one change.
const SLICE_STEPS: u32 = 128;
/// How long tasks may run before the sockets are looked at again. It adds to every measured latency.
const ROUND: Duration = Duration::from_micros(500);

type Task = Pin<Box<dyn Future<Output = ()>>>;

pub(super) enum Command {
    AddClient(Config),
    Start(ClientKey, Box<dyn FnOnce(Session) -> Task + Send>),
    Wake(ClientKey),
    Inspect(Box<dyn FnOnce(&mut Scheduler) + Send>),
    Stop,
}

#[derive(Clone)]
pub(super) struct Mailbox {
    sender: Sender<Command>,
    waker: deputy_net::Waker,
}

impl Mailbox {
    /// If the thread has stopped, the command is dropped, and whoever waits for its result hears of that.
    pub(super) fn send(&self, command: Command) {
        if self.sender.send(command).is_ok() {
            self.waker.wake();
        }
    }
}

/// Wakes a task from another thread. Calls and sleeps need none: the scheduler knows whose they are.
struct TaskWaker(Mailbox, ClientKey);

impl Wake for TaskWaker {
    fn wake(self: Arc<TaskWaker>) {
        self.0.send(Command::Wake(self.1));
    }
}

pub(super) fn spawn(pool: Pool, longest_call: Duration) -> io::Result<Mailbox> {
    let (sender, inbox) = channel();
    let mailbox = Mailbox { sender, waker: pool.dialer().waker() };
    let own = mailbox.clone();
    std::thread::Builder::new().name("load".into()).spawn(move || {
        if let Err(error) = run(&Rc::new(RefCell::new(Scheduler::new(pool, longest_call))), &own, &inbox) {
            tracing::error!("{error:#}");
        }
    })?;
    Ok(mailbox)
}

fn run(
    scheduler: &Rc<RefCell<Scheduler>>,
    mailbox: &Mailbox,
    inbox: &Receiver<Command>,
) -> anyhow::Result<()> {
    let mut tasks: Vec<(Option<Task>, Waker)> = Vec::new();
    loop {
        scheduler.borrow_mut().turn()?;
        for command in inbox.try_iter() {
            match command {
                Command::AddClient(config) => {
                    let client = scheduler.borrow_mut().add_client(config);
                    tasks.push((None, Arc::new(TaskWaker(mailbox.clone(), client)).into()));
                }
                Command::Start(client, task) => {
                    let earlier =
                        tasks[client.0 as usize].0.replace(task(Session::new(scheduler.clone(), client)));
                    assert!(earlier.is_none(), "a worker does one task at a time");
                    scheduler.borrow_mut().woken.push_back(client);
                }
                Command::Wake(client) => scheduler.borrow_mut().woken.push_back(client),
                Command::Inspect(look) => look(&mut scheduler.borrow_mut()),
                Command::Stop => return Ok(()),
            }
        }

        let end = scheduler.borrow_mut().pool.read_clock() + ROUND;
        let mut run_slice = |client: ClientKey| {
            scheduler.borrow_mut().steps_left = SLICE_STEPS;
            let (task, waker) = &mut tasks[client.0 as usize];
            task.take_if(|task| task.as_mut().poll(&mut Context::from_waker(waker)).is_ready());
            scheduler.borrow_mut().pool.read_clock() < end
        };
        let next_woken = || scheduler.borrow_mut().woken.pop_front();
        let next_busy = || scheduler.borrow_mut().busy.pop_front();
        while next_woken().is_some_and(&mut run_slice) {}
        // At least one of these runs in each round, however many wake up.
        while next_busy().is_some_and(&mut run_slice) {}
    }
}
