//! Makes background traffic queue behind that of clients.
//!
//! A server cannot see the queue on its own link, so it goes by what clients are moving. While they are
//! quiet, background traffic is free. During a burst, such as a checkpoint, it all but stops. If the clients
//! never let up it gets a fair share, so that it finishes, or what they leave of their peak rate if that is
//! more. Within that share, rescues go first.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use protocol::store::Priority;
use tokio::time::{Instant, sleep, timeout};

const MIB: f64 = (1 << 20) as f64;
/// The clients' rate is a moving mean over about this many seconds.
const MEMORY: f64 = 0.5;
/// Below this many bytes a second, clients are quiet.
const QUIET: f64 = MIB;
/// But on a link that background traffic has filled, they may be held to as little as this.
const PRESENT: f64 = MIB / 8.0;
/// The longest rest after a slow transfer, which may have waited for a silent peer and not for the link.
const LINK_REST_MAX: Duration = Duration::from_secs(8);
/// A transfer has a slow link to itself for at most this long, because it may be waiting for a silent peer.
const LINK_TURN_MAX: Duration = Duration::from_secs(2);
/// A link counts as fast for this long after it has carried the allowance's floor.
const FAST_LINK_MEMORY: Duration = Duration::from_secs(300);
/// Fewer bytes than this can pass even a slow link in one burst.
const FAST_TRANSFER_MIN: usize = 256 << 10;
/// A client's request is counted at one instant, however long it was on the link. So as evidence of the link's speed it
/// counts for no more than this.
const CARRIED_BYTES_MAX: usize = 512 << 10;
/// They are also quiet below this share of their peak rate, which fades over about so many seconds.
const TRICKLE: f64 = 1.0 / 32.0;
const PEAK_MEMORY: f64 = 86_400.0;
/// A client's request counts as at least this many bytes. A checkpoint in small calls moves few bytes, and keeps a server busy.
const REQUEST_BYTES_MIN: usize = 8 << 10;
/// A load begins at this many times the rate that is quiet, so a trickle that wavers about that rate begins none.
const ONSET: f64 = 2.0;
/// A load that lasts longer than this is no burst.
const BURST: Duration = Duration::from_secs(45);
/// But it may be a checkpoint for this long, which is a quarter of the time from one to the next.
const LONG_CHECKPOINT: Duration = Duration::from_secs(300);
/// A server that has missed no write for this long is keeping up again.
const SKIP_MEMORY: Duration = Duration::from_secs(10);
/// A quiet spell shorter than this does not end a load. One that stutters would otherwise be a burst for ever.
const LULL: Duration = Duration::from_secs(3);
/// A restart often follows its checkpoint within this time.
const INTERMISSION: Duration = Duration::from_secs(15);
const IN_A_BURST: Allowance = Allowance { share: 1.0 / 48.0, floor: MIB / 2.0 };
const IN_A_LONG_CHECKPOINT: Allowance = Allowance { floor: UNDER_STEADY_LOAD.floor, ..IN_A_BURST };
const UNDER_STEADY_LOAD: Allowance = Allowance { share: 1.0 / 3.0, floor: 8.0 * MIB };
/// Of the peak rate, clients keep this many times their present rate, and half of the rest is spare.
const HEADROOM: f64 = 4.0;
/// A waiter looks this often whether the clients have gone quiet.
const RECHECK: Duration = Duration::from_millis(250);
/// Small requests need not sleep one by one: they may run this far ahead of the allowance.
const LEAD: Duration = Duration::from_millis(30);
/// While rescues come at least this often, other background requests pass only one to each such time.
const GIVE_WAY: Duration = Duration::from_millis(250);

/// A share of the clients' rate, but at least so many bytes a second.
struct Allowance {
    share: f64,
    floor: f64,
}

impl Allowance {
    fn beside(&self, rate: f64) -> f64 {
        self.floor.max(rate * self.share)
    }
}

pub(crate) struct Pace {
    meter: Mutex<Meter>,
    /// Background requests take turns, first come, first served.
    turn: tokio::sync::Mutex<()>,
    /// Rescues have a line of their own.
    rescue_turn: tokio::sync::Mutex<()>,
    last_rescue: Mutex<Option<Instant>>,
    /// Beside clients, transfers take turns on a link that is not known to be fast. Each then sees the rest that the last one earned.
    slow_link_turn: tokio::sync::Mutex<()>,
}

/// A hold on [`Pace::slow_link_turn`], if the transfer needs one.
type LinkTurn<'a> = Option<tokio::sync::MutexGuard<'a, ()>>;

struct Meter {
    /// The clients' bytes a second, as of `updated`.
    rate: f64,
    /// The part of that rate which the link has surely carried.
    carried: f64,
    peak: f64,
    updated: Instant,
    last_busy: Instant,
    /// A [`LULL`] after the clients were last [present](Self::are_clients_present).
    expected_until: Instant,
    /// Since then the clients have not been quiet for a whole [`INTERMISSION`], up to `last_busy`.
    busy_since: Option<Instant>,
    load: Option<Load>,
    /// When the background bytes that were admitted have been paid for.
    paid: Instant,
    /// The bytes a second at which `paid` was worked out.
    allowed: f64,
    /// See [`Pace::transfer`].
    rested: Instant,
    known_fast_until: Instant,
    /// When the first slow transfer ended, since the link was last known to be fast.
    first_slow_end: Option<Instant>,
}

/// The clients' work from one lull to the next.
struct Load {
    began: Instant,
    bytes: f64,
    /// The bytes that they may yet move before freeing goes ahead, once it has asked to wait.
    reprieve: Option<f64>,
    /// When this server last missed a write of each user.
    skipped: BTreeMap<u32, Instant>,
}

impl Pace {
    pub(crate) fn new() -> Self {
        let (turn, rescue_turn, last_rescue, slow_link_turn) = Default::default();
        Self { meter: Mutex::new(Meter::new(Instant::now())), turn, rescue_turn, last_rescue, slow_link_turn }
    }

    /// Waits until this many bytes may be moved. A client's are only counted.
    pub(crate) async fn admit(&self, priority: Priority, bytes: usize) {
        match priority {
            Priority::Client => self.count_client(bytes),
            Priority::Rescue => {
                let _turn = self.rescue_turn.lock().await;
                self.await_allowance(bytes).await;
                *self.last_rescue.lock() = Some(Instant::now());
            }
            Priority::Background => {
                let _turn = self.turn.lock().await;
                if self.last_rescue.lock().is_some_and(|at| at.elapsed() < GIVE_WAY) {
                    sleep(GIVE_WAY).await;
                }
                self.await_allowance(bytes).await;
            }
        }
    }

    pub(crate) fn count_client(&self, bytes: usize) {
        self.meter.lock().note_request(Instant::now(), bytes);
    }

    /// Whether clients are moving more than a trickle.
    pub(crate) fn is_busy(&self) -> bool {
        let mut meter = self.meter.lock();
        meter.note(Instant::now(), 0.0);
        meter.rate >= ONSET * meter.quiet_rate()
    }

    /// Whether a checkpoint or a restart is under way or has just ended. Interleaved ranks pass over each server only now and then.
    pub(crate) fn is_amid_a_job(&self) -> bool {
        self.meter.lock().is_amid_a_job(Instant::now())
    }

    /// If freeing may wait for a burst, how many more bytes the clients can move meanwhile. In all they get
    /// as many as the server `held` when it first asked, which is enough to replace a checkpoint once.
    pub(crate) fn reprieve(&self, held: u64) -> Option<u64> {
        self.meter.lock().reprieve(Instant::now(), held)
    }

    /// Whether clients need the link. If it may be slow, a short pause is no sign that they have gone: all ranks may be
    /// waiting behind a transfer to another server, and would next wait behind this one's.
    pub(crate) fn has_clients(&self) -> bool {
        let (mut meter, now) = (self.meter.lock(), Instant::now());
        meter.note(now, 0.0);
        meter.are_clients_present() || !meter.is_known_fast(now) && now < meter.expected_until
    }

    /// Waits until a transfer to this server may begin. If the last was slower than the allowance's floor, that floor would
    /// fill the link. A background transfer then waits, so that clients keep seven eighths of the link's time.
    pub(crate) async fn await_link(&self, priority: Priority) -> LinkTurn<'_> {
        let must_share = || {
            priority == Priority::Background
                && self.has_clients()
                && !self.meter.lock().is_known_fast(Instant::now())
        };
        let turn = OptionFuture::from(must_share().then(|| self.slow_link_turn.lock())).await;
        while must_share() && Instant::now() < self.meter.lock().rested {
            sleep(RECHECK).await;
        }
        turn.filter(|_| must_share())
    }

    /// Runs a transfer, which also says how many bytes arrived, and how long its sources left the link idle. The bytes that
    /// were asked for would not do: a prompt refusal would pass for a fast link.
    pub(crate) async fn time_transfer<T>(
        &self,
        mut turn: LinkTurn<'_>,
        transfer: impl Future<Output = (T, usize, Duration)>,
    ) -> T {
        let (began, mut transfer) = (Instant::now(), pin!(transfer));
        let (outcome, bytes, idle) = match timeout(LINK_TURN_MAX, &mut transfer).await {
            Ok(ended) => ended,
            Err(_) => {
                drop(turn.take());
                transfer.await
            }
        };
        self.meter.lock().note_transfer(Instant::now(), bytes, began.elapsed(), idle);
        outcome
    }

    /// Notes that this server has missed a fragment of a user's write, though it was up.
    pub(crate) fn note_skipped(&self, user: u32) {
        if let Some(load) = &mut self.meter.lock().load {
            load.skipped.insert(user, Instant::now());
        }
    }

    /// Whether a user's writes are going around this server, in a load that may yet be a checkpoint.
    pub(crate) fn is_skipped_by(&self, user: u32) -> bool {
        let mut meter = self.meter.lock();
        meter.note(Instant::now(), 0.0);
        let load = meter.load.as_ref().filter(|load| load.began.elapsed() < LONG_CHECKPOINT);
        load.and_then(|load| load.skipped.get(&user)).is_some_and(|at| at.elapsed() < SKIP_MEMORY)
    }

    /// Yields to clients, but stands in neither line.
    pub(crate) async fn await_allowance(&self, bytes: usize) {
        loop {
            let Some(wait) = self.meter.lock().try_admit(Instant::now(), bytes as f64) else { return };
            sleep(wait.min(RECHECK)).await;
        }
    }
}

impl Meter {
    fn new(now: Instant) -> Self {
        Self {
            rate: 0.0,
            carried: 0.0,
            peak: 0.0,
            updated: now,
            last_busy: now,
            expected_until: now,
            busy_since: None,
            load: None,
            paid: now,
            allowed: UNDER_STEADY_LOAD.floor,
            rested: now,
            known_fast_until: now,
            first_slow_end: None,
        }
    }

    fn note_request(&mut self, now: Instant, bytes: usize) {
        self.note(now, bytes.max(REQUEST_BYTES_MIN) as f64);
        if self.are_clients_present() {
            self.expected_until = now + LULL;
        }
        self.carried += bytes.min(CARRIED_BYTES_MAX) as f64 / MEMORY;
        if self.carried >= UNDER_STEADY_LOAD.floor {
            self.note_fast_link(now);
        }
    }

    fn note(&mut self, now: Instant, bytes: f64) {
        self.fade(now);
        if self.rate < self.quiet_rate() {
            self.paid = now;
        } else {
            self.busy_since = self.busy_since.filter(|_| now < self.last_busy + INTERMISSION).or(Some(now));
            self.last_busy = now;
        }
        self.rate += bytes / MEMORY;
        if self.rate >= ONSET * self.quiet_rate() {
            self.load.get_or_insert(Load {
                began: now,
                bytes: 0.0,
                reprieve: None,
                skipped: BTreeMap::new(),
            });
        }
        if let Some(load) = &mut self.load {
            load.bytes += bytes;
            load.reprieve = load.reprieve.map(|left| left - bytes);
        }
    }

    /// Time in which the link was `idle` earns no rest. Not all of it is reported, so neither does a transfer on a link
    /// that has lately been fast. Nor do those that overlap the first slow one, because one pause of a source holds them all up.
    fn note_transfer(&mut self, now: Instant, bytes: usize, time: Duration, idle: Duration) {
        let at_the_floor = Duration::from_secs_f64(bytes as f64 / UNDER_STEADY_LOAD.floor);
        let on_link = time.saturating_sub(idle);
        if time <= at_the_floor && bytes >= FAST_TRANSFER_MIN {
            self.note_fast_link(now);
        } else if on_link > at_the_floor.max(RECHECK) && !self.is_known_fast(now) {
            let first_slow_end = *self.first_slow_end.get_or_insert(now);
            if now >= first_slow_end + time {
                self.rested = now + (on_link * 7).min(LINK_REST_MAX);
            }
        }
    }

    /// Whether clients are moving enough to fill a very slow link, and more than a trickle beside their peak.
    fn are_clients_present(&self) -> bool {
        self.rate >= PRESENT.max(self.peak * TRICKLE)
    }

    fn is_known_fast(&self, now: Instant) -> bool {
        now < self.known_fast_until
    }

    fn note_fast_link(&mut self, now: Instant) {
        self.known_fast_until = now + FAST_LINK_MEMORY;
        (self.rested, self.first_slow_end) = (now, None);
    }

    fn fade(&mut self, now: Instant) {
        if now.saturating_duration_since(self.last_busy) >= LULL {
            self.load = None;
        }
        let passed = now.saturating_duration_since(self.updated).as_secs_f64();
        self.peak = self.rate.max(self.peak) * (-passed / PEAK_MEMORY).exp();
        let left = (-passed / MEMORY).exp();
        (self.rate, self.carried, self.updated) = (self.rate * left, self.carried * left, now);
    }

    fn is_amid_a_job(&self, now: Instant) -> bool {
        self.busy_since
            .is_some_and(|since| now < (self.last_busy + INTERMISSION).min(since + LONG_CHECKPOINT))
    }

    fn quiet_rate(&self) -> f64 {
        QUIET.max(self.peak * TRICKLE)
    }

    /// How much longer the load can count as a burst, if it does.
    fn rest_of_burst(&self, now: Instant) -> Option<Duration> {
        let load = self.load.as_ref()?;
        let age = now - load.began;
        // Read-ahead turns a trickle into spikes, any of which begins a load.
        let is_trickle = age > LULL && load.bytes < ONSET * QUIET * age.as_secs_f64();
        BURST.checked_sub(age).filter(|_| self.rate >= self.quiet_rate() && !is_trickle)
    }

    fn reprieve(&mut self, now: Instant, held: u64) -> Option<u64> {
        self.note(now, 0.0);
        let by_time = self.rate * self.rest_of_burst(now)?.as_secs_f64();
        let by_bytes = *self.load.as_mut()?.reprieve.get_or_insert(held as f64);
        (by_bytes > 0.0).then_some(by_bytes.min(by_time) as u64)
    }

    /// Admits the bytes, or says how long to wait.
    fn try_admit(&mut self, now: Instant, bytes: f64) -> Option<Duration> {
        self.note(now, 0.0);
        let is_endless = self.load.as_ref().is_none_or(|load| now - load.began >= LONG_CHECKPOINT);
        let steady = if is_endless { UNDER_STEADY_LOAD } else { IN_A_LONG_CHECKPOINT };
        let allowed = match self.rest_of_burst(now) {
            Some(_) => IN_A_BURST.beside(self.rate),
            None => steady.beside(self.rate).max((self.peak - HEADROOM * self.rate) / 2.0),
        };
        // Bytes that are still owed are paid for at the present allowance, or a burst would hold healing back after its end.
        let owed = self.paid.saturating_duration_since(now).mul_f64(self.allowed / allowed);
        (self.paid, self.allowed) = (now + owed, allowed);
        if self.paid > now + LEAD {
            return Some(self.paid - now);
        }
        self.paid += Duration::from_secs_f64(bytes / allowed);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Pace {
        async fn transfer(&self, priority: Priority, bytes: usize, transfer: impl Future<Output = ()>) {
            let turn = self.await_link(priority).await;
            self.time_transfer(turn, async { (transfer.await, bytes, Duration::ZERO) }).await
        }
    }

    /// The MiB admitted in the ten seconds after `start`, while clients move so many MiB in each second.
    fn admitted(clients: impl Fn(u64) -> f64, start: u64) -> f64 {
        let began = Instant::now();
        let mut meter = Meter::new(began);
        let mut admitted = 0.0;
        for ms in 0..(start + 10) * 1000 {
            let now = began + Duration::from_millis(ms);
            meter.note(now, clients(ms / 1000) * MIB / 1000.0);
            if ms >= start * 1000 && meter.try_admit(now, MIB / 8.0).is_none() {
                admitted += 1.0 / 8.0;
            }
        }
        admitted
    }

    #[tokio::test(start_paused = true)]
    async fn many_small_requests_are_a_burst() {
        let pace = Pace::new();
        for _ in 0..1000 {
            pace.admit(Priority::Client, 100).await;
            sleep(Duration::from_millis(1)).await;
        }
        assert!(pace.reprieve(1 << 30).is_some());
    }

    #[test]
    fn background_traffic_yields_to_a_burst_but_not_for_ever() {
        assert_eq!(admitted(|_| 0.1, 5), 1250.0, "all that was offered");
        assert!((19.0..22.0).contains(&admitted(|_| 96.0, 5)));
        assert!((78.0..82.0).contains(&admitted(|_| 96.0, 100)));
        assert!((310.0..330.0).contains(&admitted(|_| 96.0, 310)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_counts_as_skipped_only_by_that_user_and_for_the_length_of_a_checkpoint() {
        let pace = Pace::new();
        let is_skipped_after = async |seconds: u32, misses: bool| {
            for _ in 0..seconds {
                pace.count_client(50 << 20);
                misses.then(|| pace.note_skipped(7));
                sleep(Duration::from_secs(1)).await;
            }
            pace.is_skipped_by(7)
        };
        assert!(is_skipped_after(100, true).await && !pace.is_skipped_by(8));
        assert!(!is_skipped_after(11, false).await, "it keeps up again");
        assert!(is_skipped_after(180, true).await);
        assert!(!is_skipped_after(20, true).await, "the load is no checkpoint");
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_leave_most_of_a_slow_link_to_clients() {
        let transfers_in_a_minute = async |client_rate: f64, link_rate: f64| {
            let (pace, mut count) = (Pace::new(), 0);
            let clients = async {
                for _ in 0..6000 {
                    (client_rate > 0.0).then(|| pace.count_client((client_rate * MIB / 100.0) as usize));
                    sleep(Duration::from_millis(10)).await;
                }
            };
            let healing = async {
                loop {
                    let one_mib = async { sleep(Duration::from_secs_f64(1.0 / link_rate)).await };
                    pace.transfer(Priority::Background, 1 << 20, one_mib).await;
                    count += 1;
                }
            };
            tokio::select! { biased; () = clients => {}, () = healing => {} }
            count
        };
        assert!((13..=16).contains(&transfers_in_a_minute(0.5, 2.0).await));
        assert!(transfers_in_a_minute(0.0, 2.0).await > 115, "nobody else needs the link");
        assert!(transfers_in_a_minute(20.0, 2.0).await > 115, "the sources are slow, and not the link");
        assert!(transfers_in_a_minute(0.5, 10.0).await > 580, "the allowance is what limits these");
    }

    /// When each transfer began, in one minute in which four peers keep asking for transfers that take so long each. Clients move
    /// 0.5 MiB/s, but stall for the last `stall` seconds of every ten.
    async fn starts_of_transfers(time: Duration, stall: u32) -> Vec<Instant> {
        let (pace, starts) = (Pace::new(), Mutex::new(Vec::new()));
        let clients = async {
            for tick in 0..480 {
                (tick / 8 % 10 < 10 - stall).then(|| pace.count_client(64 << 10));
                sleep(Duration::from_millis(125)).await;
            }
        };
        let peer = async |_| {
            loop {
                let transfer = async {
                    starts.lock().push(Instant::now());
                    sleep(time).await;
                };
                pace.transfer(Priority::Background, 1 << 20, transfer).await;
            }
        };
        tokio::select! { biased; () = clients => {}, _ = futures::future::join_all((0..4).map(peer)) => {} }
        starts.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_take_turns_on_a_slow_link_unless_one_hangs() {
        let time = Duration::from_millis(500);
        assert!(starts_of_transfers(time, 0).await.windows(2).all(|pair| pair[1] - pair[0] >= time));
        let hanging = starts_of_transfers(Duration::from_secs(100), 0).await;
        assert_eq!(hanging[3] - hanging[0], 3 * LINK_TURN_MAX);
        assert!(starts_of_transfers(time / 5, 0).await.len() > 2300, "a fast link carries four at once");
    }

    #[tokio::test(start_paused = true)]
    async fn a_job_that_stalls_briefly_keeps_its_share_of_a_slow_link() {
        assert!((13..=17).contains(&starts_of_transfers(Duration::from_millis(500), 2).await.len()));
    }

    #[test]
    fn one_pause_of_a_source_earns_no_rest_and_a_fast_transfer_ends_one() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut meter = Meter::new(start);
        let mut rests_after = |end: u64, time: Duration| {
            meter.note_transfer(start + seconds(end), 1 << 20, time, Duration::ZERO);
            meter.rested > start + seconds(end)
        };
        assert!(!rests_after(3, seconds(3)) && !rests_after(4, seconds(3)));
        assert!(rests_after(5, seconds(1)), "this one began after the first had ended");
        assert!(!rests_after(6, Duration::from_millis(10)));
        assert!(!rests_after(1000, seconds(3)), "the earlier ones are forgotten");
    }

    #[test]
    fn bytes_admitted_in_a_burst_hold_nothing_back_after_it() {
        let began = Instant::now();
        let mut meter = Meter::new(began);
        let admissions = (1..500).filter(|&tenth| {
            let now = began + Duration::from_millis(100 * tenth);
            meter.note(now, MIB);
            tenth >= 450 && meter.try_admit(now, 4.0 * MIB).is_none()
        });
        assert!(matches!(Vec::from_iter(admissions)[..], [450, 451..460, ..]));
    }

    #[test]
    fn neither_many_small_requests_nor_one_large_make_a_link_pass_for_fast() {
        let passes_for_fast = |bytes: usize, every_ms: usize| {
            let began = Instant::now();
            let mut meter = Meter::new(began);
            for ms in (0..10_000).step_by(every_ms) {
                meter.note_request(began + Duration::from_millis(ms), bytes);
            }
            meter.known_fast_until > began
        };
        assert!(!passes_for_fast(4 << 20, 2000));
        assert!(passes_for_fast(64 << 10, 5) && passes_for_fast(1 << 20, 20));

        let now = Instant::now();
        let mut meter = Meter::new(now);
        (0..2000).for_each(|_| meter.note_request(now, 100));
        assert_eq!(meter.known_fast_until, now);
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_after_a_checkpoint_shortens_no_run() {
        let pace = Pace::new();
        for (mib, has_clients) in [(1, true), (100, true), (1, false)] {
            for _ in 0..100 {
                pace.meter.lock().note(Instant::now(), f64::from(mib) * MIB / 10.0);
                sleep(Duration::from_millis(100)).await;
            }
            assert_eq!(pace.has_clients(), has_clients);
        }
    }

    #[test]
    fn a_burst_ends_when_clients_go_quiet_or_never_do() {
        let rest_at = |busy_for: u64, second: u64| {
            let began = Instant::now();
            let mut meter = Meter::new(began);
            (0..busy_for * 1000).for_each(|ms| meter.note(began + Duration::from_millis(ms), MIB / 10.0));
            meter.reprieve(began + Duration::from_secs(second), u64::MAX).map(|bytes| bytes >> 20)
        };
        assert!(rest_at(5, 5).is_some_and(|mib| (3900..4100).contains(&mib)));
        assert_eq!((rest_at(0, 5), rest_at(5, 8), rest_at(50, 50)), (None, None, None));
    }

    #[test]
    fn freeing_waits_for_as_many_bytes_as_were_held_and_only_once_in_a_load() {
        let began = Instant::now();
        let mut meter = Meter::new(began);
        let mut waits_after_100_mib = |second: u64| {
            let at = |ms: u64| began + Duration::from_millis(second * 1000 + ms);
            (0..1000).for_each(|ms| meter.note(at(ms), MIB / 10.0));
            meter.reprieve(at(1000), 250 << 20).is_some()
        };
        assert_eq!([0, 1, 2, 3, 4, 20].map(&mut waits_after_100_mib), [true, true, true, false, false, true]);
    }

    #[test]
    fn a_load_that_stutters_is_no_burst() {
        let admitted_with_pauses_of =
            |seconds| admitted(|second| if second % 30 < seconds { 0.0 } else { 6.0 }, 100);
        assert!(admitted_with_pauses_of(2) > 70.0);
        assert!(admitted_with_pauses_of(8) < 7.0, "each is a checkpoint of its own");
    }

    #[test]
    fn a_trickle_after_a_checkpoint_holds_nothing_back() {
        let trickle = |second| if second % 20 < 16 { 1.2 } else { 0.6 };
        let clients = |second| if second < 40 { 200.0 } else { trickle(second) };
        assert_eq!(admitted(clients, 202), 1250.0, "all that was offered");
    }

    #[test]
    fn a_trickle_that_wavers_begins_no_burst() {
        let trickle = |second| if second % 20 < 16 { 1.2 } else { 0.6 };
        assert!(admitted(trickle, 202) > 75.0);
        let checkpoint_on_top = |second| if second < 200 { trickle(second) } else { 96.0 };
        assert!(admitted(checkpoint_on_top, 202) < 22.0);
    }

    #[test]
    fn a_light_load_leaves_what_it_does_not_use_for_hours_after_a_checkpoint() {
        let clients = |second| if second < 40 { 200.0 } else { 10.0 };
        assert!((690.0..800.0).contains(&admitted(clients, 7200)));
    }

    #[test]
    fn background_traffic_yields_to_a_rescue_but_never_stops() {
        let run = simhost::run(0, simhost::Tracing::Off, async |_| {
            let pace = Pace::new();
            let passed_in_a_second = async |priority| {
                let (began, mut passed) = (Instant::now(), 0);
                while began.elapsed() < Duration::from_secs(1) {
                    pace.admit(priority, 1000).await;
                    sleep(Duration::from_millis(10)).await;
                    passed += 1;
                }
                passed
            };
            let [rescue, background] = [Priority::Rescue, Priority::Background].map(passed_in_a_second);
            (futures::future::join(rescue, background).await, passed_in_a_second(Priority::Background).await)
        });
        let ((rescues, beside_them), afterwards) = run.outcome.unwrap();
        assert_eq!((rescues, beside_them), (100, 4));
        assert!(afterwards > 70);
    }

    #[test]
    fn one_spike_does_not_make_a_burst_of_a_trickle() {
        let began = Instant::now();
        let mut meter = Meter::new(began);
        meter.note(began, 1.5 * MIB);
        assert!(meter.rest_of_burst(began).is_some());
        (1..=50).for_each(|tenth| meter.note(began + Duration::from_millis(100 * tenth), 0.14 * MIB));
        assert!(meter.rate > QUIET && meter.rest_of_burst(began + Duration::from_secs(5)).is_none());
    }

    #[test]
    fn a_job_outlasts_pauses_of_seconds_but_not_the_longest_checkpoint() {
        let (start, seconds) = (Instant::now(), Duration::from_secs);
        let mut meter = Meter::new(start);
        assert!(!meter.is_amid_a_job(start));
        for at in (0..400).step_by(10).chain([500]) {
            (0..2).for_each(|_| meter.note(start + seconds(at), MIB));
            assert_eq!(meter.is_amid_a_job(start + seconds(at + 9)), !(300..400).contains(&at));
            assert!(!meter.is_amid_a_job(start + seconds(at) + INTERMISSION));
        }
    }
}
