//! What the whole mount went through while a file was written: how long it was starved, and how fast each server was.
//!
//! A task sets a short timer again and again, and adds up how late it wakes. That finds every way of being kept from running: other
//! programs on the cores, a cgroup's limit, swapping, a stop signal, or a host that steals the machine's time. The task ends when
//! the mount's writers have been quiet for a while, so an idle node is never woken.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use client::{FragmentLog, Servers};
use parking_lot::Mutex;
use protocol::ServerId;
use protocol::timelines::{FragmentTimes, SLOWEST_SERVERS, Timeline};
use tokio::time::{Instant, sleep_until};

const TICK: Duration = Duration::from_millis(20);
/// A timer is this late even on a machine that is merely busy.
const LATENESS_ALLOWED: Duration = Duration::from_millis(5);
/// The servers' logs are copied every so many ticks, so that an open only has to share the last copy.
const TICKS_PER_COPY: u32 = 5;
/// The task ends after so many ticks with no call. A long call is covered, since it keeps [`Conditions::calls`] shared.
const QUIET_TICKS_MAX: u32 = 100;

type Logs = BTreeMap<(ServerId, String), FragmentLog>;

pub(super) struct Conditions {
    servers: Servers,
    /// Set by each call, and cleared by each tick.
    was_used: AtomicBool,
    state: Mutex<State>,
    /// Each call that is under way holds a clone.
    calls: Arc<()>,
}

#[derive(Default)]
struct State {
    /// When the task should next wake, if it runs.
    due: Option<Instant>,
    starved: Duration,
    logs: Arc<Logs>,
}

/// The sums as a timeline began.
pub(super) struct Baseline {
    starved: Duration,
    logs: Arc<Logs>,
}

impl State {
    /// It includes the present delay, because after a stop a close may run before the task does.
    fn starved(&self, now: Instant) -> Duration {
        self.starved + self.due.map_or(Duration::ZERO, |due| now.duration_since(due + LATENESS_ALLOWED))
    }
}

impl Conditions {
    pub(super) fn new(servers: Servers) -> Arc<Self> {
        Arc::new(Self { servers, was_used: false.into(), state: Mutex::default(), calls: Arc::default() })
    }

    /// Keeps the task running until the result is dropped, and a little longer.
    pub(super) fn note_call(self: &Arc<Self>) -> Arc<()> {
        if !self.was_used.load(Relaxed) {
            let mut state = self.state.lock();
            self.was_used.store(true, Relaxed);
            if state.due.is_none() {
                let due = *state.due.insert(Instant::now() + TICK);
                self.servers.host().detach(self.clone().watch(due));
            }
        }
        self.calls.clone()
    }

    async fn watch(self: Arc<Self>, mut due: Instant) {
        let mut quiet_ticks = 0;
        for tick in (0..TICKS_PER_COPY).cycle() {
            sleep_until(due).await;
            let (now, logs) = (Instant::now(), (tick == 0).then(|| self.servers.fragment_logs()));
            let state = &mut *self.state.lock();
            state.starved = state.starved(now);
            logs.into_iter().for_each(|logs| state.logs = Arc::new(logs));
            let is_used = self.was_used.swap(false, Relaxed) || Arc::strong_count(&self.calls) > 1;
            quiet_ticks = if is_used { 0 } else { quiet_ticks + 1 };
            due = now + TICK;
            state.due = (quiet_ticks < QUIET_TICKS_MAX).then_some(due);
            if state.due.is_none() {
                return;
            }
        }
    }

    pub(super) fn baseline(&self) -> Baseline {
        let state = self.state.lock();
        Baseline { starved: state.starved(Instant::now()), logs: state.logs.clone() }
    }

    /// Fills in what has happened since the baseline. A minor timeline is not worth a look at every server.
    pub(super) fn describe(&self, baseline: &Baseline, timeline: &mut Timeline) {
        let starved = self.state.lock().starved(Instant::now());
        timeline.starved = starved.saturating_sub(baseline.starved).min(timeline.span());
        if timeline.is_minor() && timeline.starved.is_zero() {
            return;
        }
        let since = |(server, log): ((ServerId, String), FragmentLog)| {
            let times = log.since(&baseline.logs.get(&server).copied().unwrap_or_default())?;
            Some((server.1, times))
        };
        let mut servers = Vec::from_iter(self.servers.fragment_logs().into_iter().filter_map(since));
        servers.sort_by_key(|(_, times): &(_, FragmentTimes)| std::cmp::Reverse(times.round_trip));
        timeline.usual_server = servers.get(servers.len() / 2).map(|&(_, times)| times).unwrap_or_default();
        timeline.slowest_servers = servers.drain(..).take(SLOWEST_SERVERS).collect();
    }
}
