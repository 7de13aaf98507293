//! One life of a program on a machine: what a [`host::Host`] is in a simulation.
//!
//! A process can die in the middle of a poll, from inside a disk operation. The poll runs on, but from
//! that moment nothing that it does reaches the disk or the network, and it is never polled again.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::BoxFuture;
use host::{Disk, Listener, Machine, Stream};
use parking_lot::Mutex;
use tokio::task::{AbortHandle, Id};
use tokio::time::sleep;

use crate::{Abort, Node, disk, trace};

/// How often a task that could run goes to the back of the line instead, to vary the order.
const YIELD_CHANCE: f64 = 0.1;
/// How often a lane finds the state lock taken, and leaves its step for later.
const LEAVE_STEP_CHANCE: f64 = 0.1;

pub(crate) struct Process {
    pub(crate) node: Node,
    this: Weak<Self>,
    alive: AtomicBool,
    tasks: Mutex<Tasks>,
    /// They belong to the task that will take them, and so go when the process is killed.
    left_steps: Mutex<Weak<Mutex<Vec<host::Step>>>>,
}

#[derive(Default)]
struct Tasks {
    /// Ids differ from run to run, but their order does not.
    running: BTreeMap<Id, AbortHandle>,
    /// While the process is paused, the tasks that would have run.
    held: Option<Vec<Waker>>,
}

impl Process {
    pub(crate) fn new(node: Node) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            node,
            this: this.clone(),
            alive: true.into(),
            tasks: Mutex::default(),
            left_steps: Mutex::default(),
        })
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.alive.load(Ordering::Relaxed)
    }

    pub(crate) fn kill(&self) {
        self.alive.store(false, Ordering::Relaxed);
        std::mem::take(&mut *self.tasks.lock()).running.values().for_each(AbortHandle::abort);
    }

    pub(crate) fn pause(&self) {
        self.tasks.lock().held.get_or_insert_default();
    }

    pub(crate) fn resume(&self) {
        let held = self.tasks.lock().held.take();
        held.into_iter().flatten().for_each(Waker::wake);
    }

    fn this(&self) -> Arc<Self> {
        self.this.upgrade().expect("a process is only reached through its Arc")
    }

    fn poll_task(&self, task: &mut BoxFuture<'static, ()>, context: &mut Context<'_>) -> Poll<()> {
        if let Some(held) = &mut self.tasks.lock().held {
            held.push(context.waker().clone());
            return Poll::Pending;
        }
        let node = &self.node;
        if node.dice().chance(YIELD_CHANCE) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        node.referee().count_poll(node.station().0, node.name());
        let poll = || catch_unwind(AssertUnwindSafe(|| task.poll_unpin(context)));
        let polled = trace::speaking(node.name(), || runtime::with_clock_lag(node.timer_lag(), poll));
        polled.unwrap_or_else(|_| {
            if self.is_alive() {
                node.referee().abort(Abort::Panic(format!("{} {}", node.name(), trace::last_panic())));
            }
            Poll::Ready(())
        })
    }
}

impl Machine for Process {
    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        if !self.is_alive() {
            return;
        }
        let this = self.this();
        let handle = tokio::spawn(async move {
            poll_fn(|context| this.poll_task(&mut task, context)).await;
            this.tasks.lock().running.remove(&tokio::task::id());
        });
        self.tasks.lock().running.insert(handle.id(), handle.abort_handle());
    }

    /// Each connection is as if on a lane of its own: other tasks may run between a request's arrival and its first step.
    fn serially_soon(&self, step: host::Step) {
        let left = self.left_steps.lock().upgrade();
        if let Some(left) = left {
            return left.lock().push(step);
        }
        if !self.node.dice().chance(LEAVE_STEP_CHANCE) {
            return step();
        }
        let left = Arc::new(Mutex::new(vec![step]));
        *self.left_steps.lock() = Arc::downgrade(&left);
        self.spawn(Box::pin(async move {
            let steps = Arc::into_inner(left).expect("nobody else holds them between polls");
            steps.into_inner().into_iter().for_each(|step| step());
        }));
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let (node, delay) = (self.node.clone(), self.node.disk_delay());
        self.spawn(Box::pin(async move {
            if delay > Duration::ZERO {
                sleep(delay).await;
            }
            node.await_disk().await;
            job();
        }));
    }

    fn wall_clock(&self) -> SystemTime {
        self.node.wall_clock()
    }

    fn uptime(&self) -> Duration {
        self.node.uptime()
    }

    fn monotonic(&self) -> runtime::time::Instant {
        self.node.monotonic()
    }

    fn random(&self) -> u64 {
        self.node.dice().word()
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Stream>> {
        self.node.network().clone().connect(self.this(), address.to_owned()).boxed()
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        std::future::ready(self.node.network().listen(self.this(), address)).boxed()
    }

    fn open_disk(&self, directory: &Path) -> io::Result<Arc<dyn Disk>> {
        disk::open(self.this(), directory)
    }
}
