//! Divides a server's time and disk among its users, and counts what each takes.
//!
//! **Time** is shared by deficit round robin. A server takes one step at a time, whichever thread takes it, so each request is
//! charged the time for which it kept the others out. A user who has spent a quantum waits until the runtime has polled
//! its sockets and run everybody else. So a user with a thousand connections gets no more than a user with one, and
//! nobody waits while the server has nothing else to do.
//!
//! A user who is past a limit on records is *throttled*: while another user is active, that user gets only a tenth of the
//! thread, even if the rest is idle. Such a flood also loads the index and the disk, which a request is not charged for.
//!
//! **The disk** serves its queue in order. So while another user is active, each user may have only so many bytes in it: see
//! [`super::disk_window`].
//!
//! **Memory** for a request from a mount comes out of budgets that all users share. So such a request never stands in a
//! line behind its user's guests, and one that would wait long for its turn is refused.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use host::{Charge, Host, Stopwatch};
use parking_lot::Mutex;
use protocol::cluster::Traffic;
use protocol::users::{Limit, LimitHit, UserLoad};
use protocol::{FileId, Sighting};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::coop::consume_budget;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout};

use crate::qos::disk_window::DiskWindow;
use crate::qos::line::{Line, PRUNE_PERIOD, Queued};

/// A user counts as active for this long after a read or a write.
const ACTIVE_FOR: Duration = Duration::from_secs(2);
/// The time that a user may spend in one round, while another user is active.
const SHARED_QUANTUM: Duration = Duration::from_micros(300);
/// The same for a user who is alone. Long rounds keep batches large, and still let heartbeats and newcomers in.
const LONE_QUANTUM: Duration = Duration::from_millis(20);
/// What a request costs outside its handler, to be received and answered.
const REQUEST_OVERHEAD: Duration = Duration::from_micros(10);
/// A step cannot be interrupted, so one that takes longer than this delays every other user's next request, even if
/// the server is otherwise idle. Its user then rests for [`REST_FACTOR`] times the excess, but at most [`REST_MAX`].
const LONG_STEP: Duration = Duration::from_millis(3);
const REST_FACTOR: u32 = 4;
const REST_MAX: Duration = Duration::from_millis(500);
/// For this long after a step that seemed long, its user's steps are timed by the thread's own clock.
const SUSPECT_FOR: Duration = Duration::from_secs(10);
/// Timers are no finer than this, so shorter rests are saved up.
const REST_MIN: Duration = Duration::from_millis(1);
/// A user is throttled for this long after passing a limit, and then rests this many times as long as each step took.
const THROTTLED_FOR: Duration = Duration::from_secs(3);
const THROTTLED_REST_FACTOR: u32 = 9;
/// The memory that the lists of records in one user's answers may take, until they are encoded.
const LISTS_BUDGET: usize = 16 << 20;
/// `status` names a user once the server has been healing that user's new writes for this long, with no gap as long.
const WITHHELD_NOTABLE_AFTER: Duration = Duration::from_secs(10);
/// The most users that one heartbeat names.
const MOST_REPORTED: usize = 64;

/// Every user that has lately used this server.
#[derive(Default)]
pub(crate) struct Shares {
    by_user: Mutex<BTreeMap<u32, Halves>>,
    activity: Arc<Mutex<Activity>>,
}

#[derive(Default)]
struct Activity {
    /// The last two users to read or write, the latest first, and when they did.
    latest: [Option<(u32, Instant)>; 2],
    /// Notified when users begin to compete.
    onset: Arc<Notify>,
}

/// One user's share, as it serves mounts and as it serves guests. They have one account, and lines of their own.
struct Halves {
    mounts: Arc<Share>,
    guests: Arc<Share>,
}

/// One user's share.
pub(crate) struct Share {
    pub(crate) user: u32,
    activity: Arc<Mutex<Activity>>,
    /// The user's requests wait for their turn here, in order of arrival.
    queue: Arc<tokio::sync::Mutex<()>>,
    /// A guest's requests wait here first, so that only one of them is in `queue`.
    guest_line: Option<tokio::sync::Mutex<()>>,
    pub(super) disk_window: DiskWindow,
    /// Held from before a list of records is built until it has been charged to `lists`.
    listing: tokio::sync::Mutex<()>,
    lists: Semaphore,
    line: Mutex<Line<Self>>,
    account: Arc<Mutex<Account>>,
}

#[derive(Default)]
struct Account {
    /// How many requests wait for their turn.
    waiting: usize,
    suspect_until: Option<Instant>,
    /// Time that was spent, and not yet paid for by waiting for rounds.
    deficit: Duration,
    /// Time that the user must rest, because of long steps or throttling.
    rest: Duration,
    throttled_until: Option<Instant>,
    /// When the server began healing the user's new writes, and when it last healed one.
    withheld: Option<(Instant, Instant)>,
    /// Since the last heartbeat.
    load: UserLoad,
}

impl Account {
    fn charge(&mut self, time: Duration) {
        self.deficit += time;
        self.rest += time.saturating_sub(LONG_STEP) * REST_FACTOR;
        if self.is_throttled() {
            self.rest += time * THROTTLED_REST_FACTOR;
        }
        self.load.busy_micros += time.as_micros() as u64;
    }

    fn is_throttled(&self) -> bool {
        self.throttled_until.is_some_and(|until| Instant::now() < until)
    }

    fn withholding_since(&self) -> Option<Instant> {
        self.withheld.filter(|(_, last)| last.elapsed() < WITHHELD_NOTABLE_AFTER).map(|(first, _)| first)
    }

    fn is_worth_keeping(&self) -> bool {
        self.is_throttled() || self.withholding_since().is_some()
    }
}

impl Activity {
    fn note(&mut self, user: u32) {
        if self.latest[0].is_some_and(|(latest, _)| latest != user) {
            if !self.is_contended() {
                self.onset.notify_one();
            }
            self.latest[1] = self.latest[0];
        }
        self.latest[0] = Some((user, Instant::now()));
    }

    fn is_contended(&self) -> bool {
        self.latest[1].is_some_and(|(_, when)| when.elapsed() < ACTIVE_FOR)
    }

    fn has_other_than(&self, user: u32) -> bool {
        self.latest.iter().flatten().any(|(other, when)| *other != user && when.elapsed() < ACTIVE_FOR)
    }
}

impl Shares {
    /// For requests that come from mounts and daemons.
    pub(crate) fn of(&self, user: u32) -> Arc<Share> {
        self.by_user.lock().entry(user).or_insert_with(|| self.new_halves(user)).mounts.clone()
    }

    pub(crate) fn of_guest(&self, user: u32) -> Arc<Share> {
        self.by_user.lock().entry(user).or_insert_with(|| self.new_halves(user)).guests.clone()
    }

    fn new_halves(&self, user: u32) -> Halves {
        let (queue, account) = <(Arc<_>, Arc<_>)>::default();
        let [mounts, guests] = [None, Some(Default::default())].map(|guest_line| {
            Arc::new(Share {
                user,
                activity: self.activity.clone(),
                queue: Arc::clone(&queue),
                guest_line,
                disk_window: DiskWindow::new(),
                listing: Default::default(),
                lists: Semaphore::new(LISTS_BUDGET),
                line: Mutex::new(Line::new()),
                account: Arc::clone(&account),
            })
        });
        Halves { mounts, guests }
    }

    /// Whether somebody other than `user` is reading or writing on this server.
    pub(crate) fn is_contended_for(&self, user: u32) -> bool {
        self.activity.lock().has_other_than(user)
    }

    /// Whether two users are reading or writing on this server.
    pub(crate) fn is_contended(&self) -> bool {
        self.activity.lock().is_contended()
    }

    /// Waits until two users are reading or writing on this server.
    pub(crate) async fn await_contention(&self) {
        let onset = self.activity.lock().onset.clone();
        while !self.is_contended() {
            onset.notified().await;
        }
    }

    /// The users who ran into a limit, and the busiest. Counting then starts again, and idle users are forgotten.
    pub(crate) fn take_loads(&self) -> Vec<(u32, UserLoad)> {
        let mut loads = Vec::new();
        self.by_user.lock().retain(|&user, Halves { mounts: share, guests }| {
            let load =
                Some(std::mem::take(&mut share.account.lock().load)).filter(|it| *it != UserLoad::default());
            loads.extend(load.map(|load| (user, load)));
            let is_in_use = Arc::strong_count(share) > 1 || Arc::strong_count(guests) > 1;
            load.is_some() || is_in_use || share.account.lock().is_worth_keeping()
        });
        loads.sort_by_key(|(_, load)| Reverse((load.hit.is_some(), load.busy_micros)));
        loads.truncate(MOST_REPORTED);
        loads
    }
}

impl Share {
    /// Whether [`Self::await_turn`] would neither wait nor overtake anybody, for a caller that is `own` of the waiters itself.
    pub(super) fn has_turn(&self, own: usize) -> bool {
        let (quantum, account) = (self.quantum(), self.account.lock());
        account.waiting == own && account.deficit < quantum && account.rest < REST_MIN
    }

    /// Starts a request once its user has the turn, which is usually at once.
    pub(crate) fn start_in_turn(self: Arc<Self>, host: &Host, request: Box<dyn Queued<Self>>) {
        if self.has_turn(0) {
            self.begin_request(|| request.start(self.clone()));
        } else if self.line.lock().join(request) {
            host.detach(self.clone().serve_line(Waiting::begin(&self.account)));
        }
    }

    async fn serve_line(self: Arc<Self>, _waiting: Waiting) {
        let mut pruned = Instant::now();
        loop {
            let (mut turn, mut has_turn) = (pin!(self.await_turn()), false);
            while !has_turn {
                has_turn = timeout(PRUNE_PERIOD, &mut turn).await.is_ok();
                if pruned.elapsed() >= PRUNE_PERIOD {
                    pruned = Instant::now();
                    // A guest's requests take only its own user's memory.
                    let has_limit = self.guest_line.is_none() && self.is_contended();
                    let refused = self.line.lock().prune(has_limit);
                    refused.into_iter().for_each(|request| request.refuse(&self));
                }
            }
            while has_turn {
                let first = self.line.lock().take_first();
                first.into_iter().for_each(|request| self.begin_request(|| request.start(self.clone())));
                if self.line.lock().end_if_empty() {
                    return;
                }
                has_turn = self.has_turn(1);
            }
        }
    }

    /// Calls `build`, which returns lists of records and their length. They count against the user until the permit is
    /// dropped. Their length is not known beforehand, so while one waits for room, no other is built.
    pub(crate) async fn list<T>(&self, build: impl FnOnce() -> (T, usize)) -> (T, SemaphorePermit<'_>) {
        let _listing = match self.listing.try_lock() {
            Ok(listing) => listing,
            Err(_) => {
                let listing = self.listing.lock().await;
                self.await_turn().await;
                listing
            }
        };
        let (lists, records) = build();
        let bytes = records.saturating_mul(size_of::<Sighting>()).min(LISTS_BUDGET);
        (lists, self.lists.acquire_many(bytes as u32).await.expect("the budget is never closed"))
    }

    /// Takes a request's first step, and charges the user for it.
    fn begin_request<T>(&self, step: impl FnOnce() -> T) -> T {
        self.step(REQUEST_OVERHEAD, step)
    }

    /// Runs the rest of a request, and charges the user for each step.
    pub(crate) async fn run_charged<T>(&self, request: impl Future<Output = T>) -> T {
        let mut request = pin!(request);
        poll_fn(|context| self.step(Duration::ZERO, || request.as_mut().poll(context))).await
    }

    /// It takes a system call to tell a long step from one that was preempted. So only a user who has lately seemed to take
    /// one, beside another user, is timed in that way. The others' steps earn no rest.
    pub(super) fn step<T>(&self, overhead: Duration, step: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let is_suspect = self.account.lock().suspect_until.is_some_and(|until| began < until);
        let stopwatch = (is_suspect && self.is_contended()).then(Stopwatch::start);
        let output = step();
        let time = stopwatch.as_ref().map_or_else(|| began.elapsed(), |it| it.own_time(LONG_STEP));
        let mut account = self.account.lock();
        if time > LONG_STEP {
            account.suspect_until = Some(began + time + SUSPECT_FOR);
        }
        let surely_own = if stopwatch.is_some() { time } else { time.min(LONG_STEP - overhead) };
        account.charge(surely_own + overhead);
        account.deficit += (time - surely_own).min(LONE_QUANTUM);
        output
    }

    /// Waits until the user has paid for the time spent so far.
    pub(crate) async fn await_turn(&self) {
        let _waiting = Waiting::begin(&self.account);
        let _first_in_line = OptionFuture::from(self.guest_line.as_ref().map(|line| line.lock())).await;
        let _first_in_queue = self.queue.lock().await;
        if let Some(rest) = self.take_rest()
            && self.is_contended()
        {
            sleep(rest.min(REST_MAX)).await;
        }
        while self.pay_one_round() {
            yield_now().await;
        }
    }

    /// Lets others go first in the middle of a long request. The time so far is charged only once the request yields.
    pub(crate) async fn pause(&self) {
        if self.is_contended() {
            yield_now().await;
            self.await_turn().await;
        } else {
            consume_budget().await;
        }
    }

    /// Notes that the user is reading or writing, so that others must share the server.
    pub(crate) fn note_active(&self) {
        self.activity.lock().note(self.user);
    }

    /// Waits for room in the disk's queue. The bytes count until the permit is dropped.
    pub(crate) async fn await_disk(&self, bytes: usize) -> Option<Charge> {
        let charge = || self.disk_window.charge(bytes);
        OptionFuture::from(self.is_contended().then(charge)).await
    }

    /// The same, unless it would wait.
    pub(crate) fn try_disk(&self, bytes: usize) -> Option<Option<Charge>> {
        if self.is_contended() { self.disk_window.try_charge(bytes).map(Some) } else { Some(None) }
    }

    /// Counts a request toward naming the user's busiest file.
    pub(crate) fn note_file(&self, file: Option<FileId>) {
        file.into_iter().for_each(|file| self.account.lock().load.add_file(file, 1));
    }

    pub(crate) fn count(&self, call: Traffic) {
        self.account.lock().load.traffic += call;
    }

    /// Counts a request or a connection that was refused.
    pub(crate) fn count_refusal(&self, limit: Limit, file: Option<FileId>) {
        self.account.lock().load.refusals += 1;
        self.note_limit(limit, file);
    }

    /// Throttles the user for a while.
    pub(crate) fn throttle(&self) {
        self.account.lock().throttled_until = Some(Instant::now() + THROTTLED_FOR);
    }

    /// Notes that the server had to heal a fragment which the user's guest did not send it.
    pub(crate) fn note_withheld(&self, file: FileId) {
        let since = self.account.lock().withholding_since().unwrap_or_else(Instant::now);
        self.account.lock().withheld = Some((since, Instant::now()));
        if since.elapsed() >= WITHHELD_NOTABLE_AFTER {
            self.note_limit(Limit::Withheld, Some(file));
        }
    }

    /// Has `status` name the user and the file.
    pub(crate) fn note_limit(&self, limit: Limit, file: Option<FileId>) {
        let load = &mut self.account.lock().load;
        load.hit = load.hit.max(Some(LimitHit { limit, file }));
    }

    fn is_contended(&self) -> bool {
        self.activity.lock().has_other_than(self.user)
    }

    fn take_rest(&self) -> Option<Duration> {
        let rest = &mut self.account.lock().rest;
        (*rest >= REST_MIN).then(|| std::mem::take(rest))
    }

    /// Takes a quantum off the deficit, if the deficit is that large.
    fn pay_one_round(&self) -> bool {
        let quantum = self.quantum();
        let deficit = &mut self.account.lock().deficit;
        deficit.checked_sub(quantum).map(|left| *deficit = left).is_some()
    }

    fn quantum(&self) -> Duration {
        if self.is_contended() { SHARED_QUANTUM } else { LONE_QUANTUM }
    }
}

/// Counts in [`Account::waiting`] until it is dropped.
struct Waiting(Arc<Mutex<Account>>);

impl Waiting {
    fn begin(account: &Arc<Mutex<Account>>) -> Self {
        account.lock().waiting += 1;
        Self(account.clone())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.lock().waiting -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use futures::future::join_all;
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
    use rustix::time::{ClockId, clock_gettime};
    use tokio::sync::oneshot;

    use super::*;

    /// A request that costs so much time, and says whether it was served.
    struct Costly(usize, Duration, oneshot::Sender<()>);

    impl Queued<Share> for Costly {
        fn bytes(&self) -> usize {
            self.0
        }

        fn is_abandoned(&self) -> bool {
            self.2.is_closed()
        }

        fn start(self: Box<Self>, share: Arc<Share>) {
            share.account.lock().charge(self.1);
            self.2.send(()).unwrap();
        }

        fn refuse(self: Box<Self>, _: &Share) {}
    }

    fn send(share: &Arc<Share>, bytes: usize, cost: Duration) -> oneshot::Receiver<()> {
        let (served, outcome) = oneshot::channel();
        share.clone().start_in_turn(&Host::real(), Box::new(Costly(bytes, cost, served)));
        outcome
    }

    async fn earn_longest_rest(share: &Arc<Share>) -> Option<()> {
        send(share, 1 << 20, REST_MAX).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_is_served_in_one_turn_and_without_those_whose_callers_have_gone() {
        let (share, cost) = (Shares::default().of(1), Duration::from_micros(1));
        share.account.lock().deficit = LONE_QUANTUM;
        let mut outcomes = Vec::from_iter((0..20).map(|_| send(&share, 0, cost)));
        // `Costly::start` would panic for this one.
        outcomes.remove(7);
        assert!(outcomes.iter_mut().all(|it| it.try_recv().is_err()), "none overtakes the turn");
        assert_eq!(tokio::runtime::Handle::current().metrics().num_alive_tasks(), 1);

        assert!(join_all(outcomes).await.iter().all(Result::is_ok));
        share.account.lock().deficit = Duration::ZERO;
        assert!(send(&share, 0, cost).try_recv().is_ok(), "the line has ended");
    }

    /// Has a user's guest queue requests that each earn the longest rest, beside another user who is active.
    async fn beside_a_backlog<T>(shares: &Shares, work: impl Future<Output = T>) -> T {
        let guest = shares.of_guest(1);
        guest.account.lock().charge(REST_MAX);
        let backlog = FuturesUnordered::from_iter((0..1000).map(|_| earn_longest_rest(&guest)));
        let neighbour = async {
            loop {
                shares.of(2).note_active();
                sleep(ACTIVE_FOR / 2).await;
            }
        };
        tokio::select! {
            biased;
            () = neighbour => unreachable!(),
            _ = backlog.count() => panic!("the work waited for the whole backlog"),
            done = async { sleep(REST_MAX).await; work.await } => done,
        }
    }

    /// S6.
    #[tokio::test(start_paused = true)]
    async fn requests_from_mounts_do_not_wait_for_a_guests_backlog_and_few_wait_at_all() {
        let (shares, began) = (Shares::default(), Instant::now());
        let share = shares.of(1);
        let writes = join_all((0..64).map(|_| earn_longest_rest(&share)));
        let served = beside_a_backlog(&shares, writes).await.into_iter().flatten().count();
        assert!(
            (2..=4).contains(&served) && began.elapsed() < REST_MAX * 8,
            "{served} in {:?}",
            began.elapsed()
        );
    }

    /// Two users each keep so many connections busy, with requests of that cost. Returns the time that each was served for.
    async fn time_served(
        loads: [(u32, Duration); 2],
        share_of: fn(&Shares, u32) -> Arc<Share>,
    ) -> [Duration; 2] {
        let (shares, served) = (Shares::default(), Arc::new(Mutex::new([Duration::ZERO; 2])));
        let mut connections = tokio::task::JoinSet::new();
        for (user, (count, cost)) in loads.into_iter().enumerate() {
            for _ in 0..count {
                let (share, served) = (share_of(&shares, user as u32), served.clone());
                share.note_active();
                connections.spawn(async move {
                    while served.lock().iter().sum::<Duration>() < Duration::from_secs(1) {
                        // One read of a socket brings this many requests.
                        for _ in 0..32 {
                            send(&share, 0, cost).await.unwrap();
                            served.lock()[user] += cost;
                        }
                        yield_now().await;
                    }
                });
            }
        }
        connections.join_next().await.unwrap().unwrap();
        *served.lock()
    }

    #[tokio::test(start_paused = true)]
    async fn neither_many_connections_nor_costly_requests_get_a_user_more_time_than_another() {
        let cheap = Duration::from_micros(100);
        for share_of in [Shares::of, Shares::of_guest] {
            for greedy in [(32, cheap), (1, cheap * 20), (32, cheap * 20)] {
                let [greedy, modest] = time_served([greedy, (1, cheap)], share_of).await;
                assert!(greedy < modest * 3 / 2 && modest < greedy * 3 / 2, "{greedy:?} against {modest:?}");
            }
        }
    }

    fn processor_time() -> Duration {
        Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
    }

    /// The kernel's count of the times that this thread has waited of its own accord.
    fn own_waits() -> String {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        status.lines().find(|line| line.starts_with("voluntary_ctxt_switches")).unwrap().into()
    }

    /// Serves one step, during which another thread has this one's only processor for `taken`. Returns by how much the
    /// charge exceeds the step's processor time, unless the thread has also waited, as it may for a page.
    fn overcharge(taken: Duration, is_suspect: bool) -> Option<Duration> {
        let mut only = CpuSet::new();
        only.set(sched_getcpu());
        sched_setaffinity(None, &only).ok()?;
        let shares = Shares::default();
        let (share, has_begun, is_over) = (shares.of(1), AtomicBool::new(false), AtomicBool::new(false));
        shares.of(2).note_active();
        share.account.lock().suspect_until = is_suspect.then(|| Instant::now() + SUSPECT_FOR);
        let give_way_until = |flag: &AtomicBool| {
            while !flag.load(SeqCst) {
                std::thread::yield_now();
            }
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                give_way_until(&has_begun);
                let until = processor_time() + taken;
                while processor_time() < until {}
                is_over.store(true, SeqCst);
            });
            let (waits, began, before) = (own_waits(), Instant::now(), processor_time());
            let step = async {
                has_begun.store(true, SeqCst);
                give_way_until(&is_over);
            };
            share.run_charged(step).now_or_never().unwrap();
            let (used, charged) = (processor_time() - before, share.account.lock().deficit);
            (began.elapsed() >= used + taken && own_waits() == waits).then(|| charged.saturating_sub(used))
        })
    }

    /// S23. The kernel's account of a thread that is running may be a tick behind, which is 10 ms at most.
    #[test]
    fn a_user_is_not_charged_for_the_time_in_which_the_server_was_preempted() {
        let taken = Duration::from_millis(100);
        for is_suspect in [false, true] {
            let excess =
                (0..100).find_map(|_| overcharge(taken, is_suspect)).expect("the thread waits in every step");
            assert!(excess < taken / 2, "{excess:?}");
        }
    }
}
