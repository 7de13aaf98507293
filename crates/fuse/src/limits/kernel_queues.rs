//! Counts toward a call's deadline the time that it has waited for one of the kernel's locks.
//!
//! The kernel holds a directory's lock through a create, and a file's through an append. The calls behind that one reach the
//! mount one at a time, and no request says how long its caller has waited. With a whole deadline each, the last of 64 ranks
//! would fail after ten hours, and could not be killed until then.
//!
//! So while a request is stuck, the mount now and then lists the threads that are in uninterruptible sleep. If one of them
//! sends a request, and has hardly run since, the time between its first and last listing is taken off its deadline.
//! A call that has only just begun was on no list, and gets all of its own.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::caller::thread::{Thread, field, numbers};

/// The threads are listed so many times in a deadline.
const LISTS_PER_DEADLINE: u32 = 8;
/// A call whose deadline has passed still gets this part of one, because the cluster may be back.
const LAST_CHANCE_PARTS: u32 = 64;
const LAST_CHANCE_MAX: Duration = Duration::from_secs(1);
/// A thread goes to sleep once more to wait for the mount's reply, and again whenever another takes the lock first.
const SLEEPS_PER_CALL_MAX: u64 = 4;

#[derive(Default)]
pub(crate) struct KernelQueues {
    /// Spares the requests of a healthy mount the lock.
    has_sleepers: AtomicBool,
    list: Mutex<List>,
}

#[derive(Default)]
struct List {
    sleepers: HashMap<Thread, Sleeper>,
    made: Option<Instant>,
    /// The threads that have had a reply since then. The listing may still be under way, and have seen them wait for it.
    answered: Vec<Thread>,
    is_being_made: bool,
    expires: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Sleeper {
    since: Instant,
    /// From then to its last listing.
    waited: Duration,
    /// How often the thread had gone to sleep when it was last listed.
    sleeps: u64,
    has_asked_for_mode: bool,
}

impl KernelQueues {
    /// Does the work of a thread's request, within what is left of its call's deadline.
    pub(crate) async fn within_deadline<T>(
        self: &Arc<Self>,
        deadline: Duration,
        operation: &str,
        thread: Option<Thread>,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        let left = match thread.and_then(|thread| self.waited(thread, operation)) {
            Some(waited) => {
                deadline.saturating_sub(waited).max(LAST_CHANCE_MAX.min(deadline / LAST_CHANCE_PARTS))
            }
            None => Duration::MAX,
        };
        let mut is_late = left < deadline;
        let outcome = loop {
            if is_late && self.begin_listing(deadline) {
                let queues = self.clone();
                drop(tokio::task::spawn_blocking(move || queues.end_listing(sleeping_threads())));
            }
            match timeout(deadline / LISTS_PER_DEADLINE, client::with_shorter_deadline(left, &mut work)).await
            {
                Ok(outcome) => break outcome,
                Err(_) => is_late = true,
            }
        };
        thread.into_iter().for_each(|thread| self.note_answered(thread, operation));
        outcome
    }

    /// The least time for which the thread has been in its present call, if it has been listed.
    fn waited(&self, thread: Thread, operation: &str) -> Option<Duration> {
        if !self.has_sleepers.load(Relaxed) {
            return None;
        }
        let sleeper = *self.list.lock().sleepers.get(&thread).filter(|it| !it.waited.is_zero())?;
        let (_, sleeps) = sleep_of(thread)?;
        (sleeper.may_have_slept_on(sleeps) && (!sleeper.has_asked_for_mode || operation == "lookup"))
            .then_some(sleeper.waited)
    }

    /// A reply ends the thread's call, but for one case: a create asks for its directory's mode, and then looks its name up even
    /// if that has failed.
    fn note_answered(&self, thread: Thread, operation: &str) {
        if !self.has_sleepers.load(Relaxed) {
            return;
        }
        let mut list = self.list.lock();
        if let Some(sleeper) =
            list.sleepers.remove(&thread).filter(|it| operation == "getattr" && !it.has_asked_for_mode)
        {
            list.sleepers.insert(thread, Sleeper { has_asked_for_mode: true, ..sleeper });
        }
        if list.is_being_made {
            list.answered.push(thread);
        } else if list.expires.is_some_and(|expiry| expiry < Instant::now()) {
            *list = List::default();
            self.has_sleepers.store(false, Relaxed);
        }
    }

    fn begin_listing(&self, deadline: Duration) -> bool {
        let mut list = self.list.lock();
        let is_due = !list.is_being_made
            && list.made.is_none_or(|made| made.elapsed() >= deadline / LISTS_PER_DEADLINE / 2);
        if is_due {
            let now = Instant::now();
            (list.made, list.expires, list.is_being_made) = (Some(now), Some(now + 2 * deadline), true);
            self.has_sleepers.store(true, Relaxed);
        }
        is_due
    }

    fn end_listing(&self, sleeping: Vec<(Thread, u64)>) {
        let list = &mut *self.list.lock();
        let (answered, now) = (std::mem::take(&mut list.answered), Instant::now());
        let sleeper = |(thread, sleeps)| {
            let known = list
                .sleepers
                .get(&thread)
                .filter(|it| it.may_have_slept_on(sleeps) && !it.has_asked_for_mode);
            let since = known.map_or(now, |it| it.since);
            (thread, Sleeper { since, waited: now - since, sleeps, has_asked_for_mode: false })
        };
        list.sleepers =
            sleeping.into_iter().filter(|(thread, _)| !answered.contains(thread)).map(sleeper).collect();
        list.is_being_made = false;
    }
}

impl Sleeper {
    fn may_have_slept_on(&self, sleeps: u64) -> bool {
        (self.sleeps..=self.sleeps + SLEEPS_PER_CALL_MAX).contains(&sleeps)
    }
}

/// Every thread in uninterruptible sleep, and how often it has gone to sleep. One that ends meanwhile is left out.
fn sleeping_threads() -> Vec<(Thread, u64)> {
    let threads = numbers("/proc").flat_map(|process| numbers(&format!("/proc/{process}/task")));
    let sleeps =
        |thread| sleep_of(thread).and_then(|(is_asleep, sleeps)| is_asleep.then_some((thread, sleeps)));
    threads.map(|id| Thread(id.unsigned_abs())).filter_map(sleeps).collect()
}

fn sleep_of(thread: Thread) -> Option<(bool, u64)> {
    let status = thread.status().ok()?;
    let sleeps = field(&status, "voluntary_ctxt_switches:")?.parse().ok()?;
    Some((field(&status, "State:")?.starts_with('D'), sleeps))
}
