//! Counts toward a call's deadline the time that it has waited for one of the kernel's locks.
//!
//! The kernel holds a directory's lock through a create, and a file's through an append. The calls behind that one reach the
//! mount one at a time, and no request says how long its caller has waited. With a whole deadline each, the last of 64 ranks
//! would fail after ten hours, and could not be killed until then.
//!
//! So while a request is stuck, the mount now and then lists the threads that are in uninterruptible sleep. If one of them
//! sends a request, and has hardly run since, the time between its first and last listing is taken off its deadline.
//! A call that has only just begun was on no list, and gets all of its own.
//!
//! A mount in a container cannot list its callers. There a request counts as having queued if it comes just as another on the
//! same inode has met its deadline.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use fuser::INodeNo;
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
/// The next in a queue sends its request within this time of the reply that frees the lock.
const HANDOVER_MAX: Duration = Duration::from_secs(1);

/// The operation of a write of mapped pages.
pub(crate) const WRITE_BACK: &str = "write-back";

#[derive(Default)]
pub(crate) struct KernelQueues {
    /// Spares the requests of a healthy mount the lock.
    has_sleepers: AtomicBool,
    list: Mutex<List>,
    /// How many requests have met their deadlines. Each can wake a whole queue, as it does all who look up one name.
    timeouts: AtomicU64,
    draining: Mutex<HashMap<INodeNo, Drain>>,
}

/// The time in which the calls that have queued on an inode fail one after another.
#[derive(Clone, Copy)]
struct Drain {
    /// When a request met its whole deadline. A drain lasts no longer than that, or else a cluster that is back, but too slow
    /// for a last chance, would fail new calls for ever.
    began: Instant,
    last_timeout: Instant,
}

#[derive(Default)]
struct List {
    sleepers: HashMap<Thread, Sleeper>,
    preludes: HashMap<Thread, Prelude>,
    made: Option<Instant>,
    /// The threads that have had a reply since then. The listing may still be under way, and have seen them wait for it.
    answered: Vec<Thread>,
    is_being_made: bool,
    expires: Option<Instant>,
}

/// A queued call's request that has been answered, and may not be its last. A truncate asks for the file's capabilities first.
/// Even after a time-out, the kernel may go on to look a name up: once for a directory's mode, and once for a cached entry.
/// It also goes on with an `fallocate` whatever the question about capabilities gives.
struct Prelude {
    waited: Duration,
    /// After a time-out, the only operation that can still belong to that call.
    sequel: Option<&'static str>,
}

#[derive(Clone, Copy)]
struct Sleeper {
    since: Instant,
    /// From then to its last listing.
    waited: Duration,
    /// How often the thread had gone to sleep when it was last listed.
    sleeps: u64,
    /// [`KernelQueues::timeouts`] at that time.
    timeouts: u64,
}

impl KernelQueues {
    /// Does the work of a thread's request, within what is left of its call's deadline.
    pub(crate) async fn within_deadline<T, E>(
        self: &Arc<Self>,
        deadline: Duration,
        (operation, node): (&str, INodeNo),
        thread: Option<Thread>,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let (mut work, began) = (pin!(work), Instant::now());
        let has_sleepers = self.has_sleepers.load(Relaxed);
        let listed = thread.filter(|_| has_sleepers).and_then(|thread| self.waited(thread));
        let guessed = match thread {
            _ if !has_sleepers => None,
            Some(thread) => self.carried(thread, operation),
            // A read takes no lock, and the kernel's own requests come from no call.
            None if matches!(operation, "read" | WRITE_BACK | "release") => None,
            None => Some(deadline),
        };
        let waited = listed.or(guessed.filter(|_| self.is_draining(node, deadline)));
        let left = waited.map_or(Duration::MAX, |waited| {
            deadline.saturating_sub(waited).max(LAST_CHANCE_MAX.min(deadline / LAST_CHANCE_PARTS))
        });
        let mut is_late = left < deadline;
        let outcome = loop {
            if is_late && self.begin_listing(deadline) {
                let (queues, timeouts) = (self.clone(), self.timeouts.load(Relaxed));
                let list = move || queues.end_listing(sleeping_threads(), timeouts);
                if std::thread::Builder::new().spawn(list).is_err() {
                    self.list.lock().is_being_made = false;
                }
            }
            match timeout(deadline / LISTS_PER_DEADLINE, client::with_shorter_deadline(left, &mut work)).await
            {
                Ok(outcome) => break outcome,
                Err(_) => is_late = true,
            }
        };
        let has_timed_out = outcome.is_err() && began.elapsed() >= left.min(deadline);
        if has_timed_out {
            self.note_timeout(node, left >= deadline);
        }
        if let Some(thread) = thread.filter(|_| self.has_sleepers.load(Relaxed)) {
            let may_go_on = match operation {
                "getattr" | "getxattr" => true,
                "lookup" => !has_timed_out || listed.is_some(),
                "removexattr" => !has_timed_out,
                _ => false,
            };
            let sequel =
                has_timed_out.then_some(if operation == "getxattr" { "fallocate" } else { "lookup" });
            self.note_answered(thread, waited.filter(|_| may_go_on).map(|waited| Prelude { waited, sequel }));
        }
        outcome
    }

    fn is_draining(&self, node: INodeNo, deadline: Duration) -> bool {
        self.draining
            .lock()
            .get(&node)
            .is_some_and(|it| it.last_timeout.elapsed() < HANDOVER_MAX && it.began.elapsed() < deadline)
    }

    fn note_timeout(&self, node: INodeNo, was_whole: bool) {
        self.timeouts.fetch_add(1, Relaxed);
        let (mut draining, now) = (self.draining.lock(), Instant::now());
        let began = draining.get(&node).filter(|_| !was_whole).map_or(now, |drain| drain.began);
        draining.retain(|_, drain| drain.last_timeout.elapsed() < HANDOVER_MAX + 2 * LAST_CHANCE_MAX);
        draining.insert(node, Drain { began, last_timeout: now });
    }

    /// The least time for which the thread has been in its present call, if it has been listed.
    fn waited(&self, thread: Thread) -> Option<Duration> {
        let sleeper = *self.list.lock().sleepers.get(&thread).filter(|it| !it.waited.is_zero())?;
        let (_, sleeps) = sleep_of(thread)?;
        self.may_have_slept_on(&sleeper, sleeps).then_some(sleeper.waited)
    }

    /// The same, if this request may belong to the call of the thread's last one.
    fn carried(&self, thread: Thread, operation: &str) -> Option<Duration> {
        let Prelude { waited, sequel } = self.list.lock().preludes.remove(&thread)?;
        sequel.is_none_or(|sequel| sequel == operation).then_some(waited)
    }

    fn may_have_slept_on(&self, sleeper: &Sleeper, sleeps: u64) -> bool {
        let wakings = self.timeouts.load(Relaxed) - sleeper.timeouts;
        (sleeper.sleeps..=sleeper.sleeps + SLEEPS_PER_CALL_MAX + wakings).contains(&sleeps)
    }

    fn note_answered(&self, thread: Thread, prelude: Option<Prelude>) {
        let mut list = self.list.lock();
        list.sleepers.remove(&thread);
        list.preludes.extend(prelude.map(|prelude| (thread, prelude)));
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

    fn end_listing(&self, sleeping: Vec<(Thread, u64)>, timeouts: u64) {
        let list = &mut *self.list.lock();
        let (answered, now) = (std::mem::take(&mut list.answered), Instant::now());
        let sleeper = |(thread, sleeps)| {
            let known = list.sleepers.get(&thread).filter(|it| self.may_have_slept_on(it, sleeps));
            let since = known.map_or(now, |it| it.since);
            (thread, Sleeper { since, waited: now - since, sleeps, timeouts })
        };
        list.sleepers =
            sleeping.into_iter().filter(|(thread, _)| !answered.contains(thread)).map(sleeper).collect();
        list.is_being_made = false;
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
