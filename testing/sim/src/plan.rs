//! What a seed picks. Each run leaves out a random half of the calls and faults, for a mix of everything
//! tends to hide the bugs that need much of one thing.

use std::time::Duration;

use layout::Code;
use protocol::meta::MIN_DOMAINS;
use simhost::{Dice, Latency};

use crate::faults::{Fault, HOUR_MILLIS};
use crate::lasting::LastingFault;
use crate::workload::Deed;

/// Longer than any outage in a run.
pub(crate) const AGES: Duration = Duration::from_secs(600);
/// Shorter than most outages.
pub(crate) const IMPATIENCE: Duration = Duration::from_secs(2);

/// The codes of large clusters. A seed with one of these takes several times as long, so only some have one.
const WIDE_CODES: [(u32, &str); 4] = [(2, "8+3"), (2, "12+3"), (1, "12+4"), (2, "16+4")];
const WIDE_SHARE: f64 = 0.06;
/// Codes with spare seats: with no core, with a core that any k + 1 seats meet, and with one that they need not.
const SPARE_CODES: [(u32, &str); 5] =
    [(20, "4+2+1"), (8, "6+2+1"), (12, "6+2+3"), (2, "8+3+4"), (1, "16+4+8")];
/// The share of seeds with each of the shipped defaults: spare seats, write-behind and the read cache. Each has a draw of its own.
const DEFAULT_SHARE: f64 = 0.5;
/// Buffered files go with neither write-behind nor the read cache. This is their share of the other seeds.
const BUFFERED_SHARE: f64 = 0.6;
/// A cluster that has lost a server must be whole again well within a check's patience.
const LONG_GRACE_MAX: Duration = Duration::from_secs(150);
/// A block of 4 KiB then takes about a millisecond.
const SLOW_DISK_RATE: u64 = 4 << 20;
/// The share of seeds whose cluster changes its code.
const MIXED_SHARE: f64 = 0.15;
/// The choices for [`Plan::kill_share`].
pub(crate) const KILL_SHARES: [f64; 4] = [0.0, 0.0, 0.05, 0.3];

/// The shape of one run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The widest code.
    pub(crate) code: Code,
    /// If there are any, the cluster is formatted with the first, and later changes among these and `code`.
    pub(crate) other_codes: Vec<Code>,
    pub(crate) servers: usize,
    pub(crate) metadata_nodes: usize,
    /// Whether nodes are told every address, or only those of the metadata nodes.
    pub(crate) knows_everyone: bool,
    pub(crate) unit: u32,
    pub(crate) chunk: u32,
    /// Whether the daemons' logs, pages and messages are so small that short runs fill them. If not, they are as shipped.
    pub(crate) shrunken: bool,
    pub(crate) grace: Duration,
    /// The long grace is so many times the usual one, up to [`LONG_GRACE_MAX`]. Faults outlast only the shortest.
    pub(crate) long_graces: f64,
    pub(crate) snapshot_every: u64,
    pub(crate) settle_after: Duration,
    pub(crate) compact_after: Duration,
    pub(crate) compact_slack: u64,
    pub(crate) bloat_budget: u64,
    /// The most entries in one answer.
    pub(crate) page: usize,
    pub(crate) latency: Latency,
    pub(crate) disk_latency: Latency,
    /// The bytes a second to which every fourth daemon's disk is capped.
    pub(crate) slow_disk_rate: Option<u64>,
    pub(crate) clients: usize,
    pub(crate) workers: usize,
    /// How long a call waits before it fails.
    pub(crate) deadline: Duration,
    pub(crate) trailing_budget: usize,
    pub(crate) proxy_above: usize,
    pub(crate) names: usize,
    /// Files stay within about this size.
    pub(crate) span: u64,
    pub(crate) bursts: usize,
    /// The most calls of one worker in one burst.
    pub(crate) burst_calls: usize,
    /// How wrong a client's clock may be when it starts, in milliseconds.
    pub(crate) clock_skew: i64,
    pub(crate) deeds: Vec<(u32, Deed)>,
    pub(crate) faults: Vec<(u32, Fault)>,
    /// How long faults last, in milliseconds: from one of the first, up to the second.
    pub(crate) fault_millis: (&'static [u64], u64),
    /// The share of bursts that meet a new fault.
    pub(crate) fault_share: f64,
    /// One long fault at a time, on one daemon. Then every call must succeed, and soon.
    pub(crate) gentle: bool,
    /// See [`crate::bent`].
    pub(crate) bent: bool,
    /// Takes the storm's place: see [`crate::lasting`].
    pub(crate) lasting_fault: Option<LastingFault>,
    /// Whether an operator's commands take it: see [`crate::scenarios::operations`].
    pub(crate) operations: bool,
    /// Whether a job is requeued during the storm: see [`crate::scenarios::requeues`].
    pub(crate) requeues: bool,
    /// Whether files pass through the trash during the storm: see [`crate::scenarios::trash`].
    pub(crate) trash: bool,
    /// Whether a job fills its quota during the storm: see [`crate::scenarios::quotas`].
    pub(crate) has_quota: bool,
    /// Whether m servers are lost together once all has healed, if the cluster should survive that.
    pub(crate) twin_loss: bool,
    /// Whether files are buffered, except the one that is used under a lock.
    pub(crate) buffered: bool,
    /// See [`client::Options::write_behind`].
    pub(crate) writes_behind: bool,
    /// See [`client::Options::trusts_clocks`].
    pub(crate) trusts_clocks: bool,
    /// See [`client::Options::read_cache`]. With one, each client also has a worker that reads an input file.
    pub(crate) read_cache: Option<usize>,
    /// Whether servers relay around a cut. Staged scenarios need their cuts to hold.
    pub(crate) relays: bool,
    /// The share of changes, to bytes or to names, whose caller is killed while its client lives on.
    pub(crate) kill_share: f64,
}

impl Plan {
    /// Any plan.
    pub fn draw(dice: &Dice) -> Self {
        let codes = match dice.word() as f64 / u64::MAX as f64 {
            ..WIDE_SHARE => Some(&WIDE_CODES[..]),
            draw if draw < WIDE_SHARE + DEFAULT_SHARE => Some(&SPARE_CODES[..]),
            _ => None,
        };
        Self::draw_with_code(dice, codes.map(|codes| dice.weighted(codes).parse().expect("a valid code")))
    }

    /// Any plan with this code, or else with a narrow one.
    pub fn draw_with_code(dice: &Dice, code: Option<Code>) -> Self {
        let plan = Self::draw_stormy(dice);
        let plan = if let Some(code) = code { plan.with_code(code, dice) } else { plan };
        let has_slack = plan.code.m() > 1 && plan.servers > plan.code.n();
        let plan = if has_slack && dice.chance(if plan.code.m() > 2 { 0.35 } else { 0.15 }) {
            plan.gentled()
        } else {
            plan
        };
        let plan = if dice.chance(0.3) { plan.with_defaults() } else { plan }.with_shipped_timers();
        let plan = if dice.chance(MIXED_SHARE) { plan.with_other_codes(dice) } else { plan };
        let [has_read_cache, writes_behind] = [(); 2].map(|()| dice.chance(DEFAULT_SHARE));
        let plan = Self {
            buffered: dice.chance(BUFFERED_SHARE),
            kill_share: dice.pick(&KILL_SHARES),
            bloat_budget: plan.compact_slack * 256,
            long_graces: dice.pick(&[1.5, 4.0, 15.0]),
            trusts_clocks: dice.chance(0.5),
            relays: dice.chance(0.5),
            ..plan
        };
        if writes_behind { plan.written_behind() } else { plan }.with_read_cache(has_read_cache)
    }

    /// The same plan, with a read cache and no buffered files if `is_wanted`. The smallest caches cannot hold a whole file.
    pub fn with_read_cache(self, is_wanted: bool) -> Self {
        let capacity = self.span as usize * [1, 16, 64][self.clients % 3];
        if is_wanted { Self { read_cache: Some(capacity), buffered: false, ..self } } else { self }
    }

    fn with_other_codes(mut self, dice: &Dice) -> Self {
        let codes =
            ["1+2", "2+1", "2+2", "3+2", "4+2", "4+3", "8+2"].map(|code| code.parse().expect("a valid code"));
        let fits =
            |code: &Code| *code != self.code && code.n() <= self.code.n() && (code.m() > 1 || !self.gentle);
        let codes = Vec::from_iter(codes.into_iter().filter(fits));
        if !codes.is_empty() {
            self.other_codes = (0..dice.range(1..=2)).map(|_| dice.pick(&codes)).collect();
            self.faults.push((8, Fault::NewCode));
        }
        self
    }

    pub(crate) fn code_at_format(&self) -> Code {
        self.other_codes.first().copied().unwrap_or(self.code)
    }

    /// Every code that an administrator may choose. A wide one brings a narrow one with it, of the same parity.
    pub(crate) fn codes(&self) -> Vec<Code> {
        [&self.other_codes[..], &[self.code]].concat()
    }

    /// The same spares and rows in a chunk, for another code. The faults use any parity beyond two.
    fn with_code(mut self, code: Code, dice: &Dice) -> Self {
        let spares = self.servers - self.code.n().max(MIN_DOMAINS);
        let scale = |bytes: u64| (bytes / self.code.k() as u64).max(1) * code.k() as u64;
        if code.m() > 2 {
            self.faults.push((8, Fault::Silence));
            self.twin_loss |= dice.chance(0.4);
        }
        // Writers choose among seats by speed.
        if code.spares() > 0 && dice.chance(0.33) {
            self.slow_disk_rate = Some(SLOW_DISK_RATE);
        }
        let (chunk, span) = (scale(self.chunk.into()) as u32, scale(self.span));
        Self { code, servers: code.n().max(MIN_DOMAINS) + spares, chunk, span, ..self }
    }

    /// Any plan with a narrow code, in which no client writes behind. Such seeds are the quickest, and have the strictest checker.
    pub fn draw_synchronous(dice: &Dice) -> Self {
        let mut plan = Self::draw_with_code(dice, None);
        plan.faults.retain(|&(_, fault)| fault != Fault::HolderLoss);
        Self { writes_behind: false, ..plan }
    }

    /// Any plan in which files are buffered.
    pub fn draw_buffered(dice: &Dice) -> Self {
        Self { buffered: true, read_cache: None, ..Self::draw_synchronous(dice) }
    }

    /// The same plan, with clients that write behind. Its files are long enough for a stream to cross several chunks.
    pub fn written_behind(mut self) -> Self {
        if !self.gentle && !self.writes_behind {
            let others: u32 = self.faults.iter().map(|(weight, _)| weight).sum();
            self.faults.push((others / 2 + 1, Fault::HolderLoss));
        }
        Self { buffered: false, writes_behind: true, span: self.span.max(3 * u64::from(self.chunk)), ..self }
    }

    /// Whether a write that has returned may not be on the servers yet.
    pub(crate) fn needs_syncs(&self) -> bool {
        self.buffered || self.writes_behind
    }

    /// The same plan, with or without a job that is requeued during its storm.
    pub fn with_requeue(self, requeues: bool) -> Self {
        Self { requeues, ..self }
    }

    /// The same plan, with or without files that pass through the trash during its storm.
    pub fn with_trash(self, trash: bool) -> Self {
        Self { trash, ..self }
    }

    /// The same plan, with or without a job that fills its quota during the storm.
    pub fn with_quota(self, has_quota: bool) -> Self {
        Self { has_quota, ..self }
    }

    /// Only staged scenarios choose timers that an operator cannot. The grace and the deadline are flags, so a drawn
    /// plan may have short ones, but never longer ones than are shipped.
    pub(crate) fn with_shipped_timers(self) -> Self {
        let store = node::Tuning::default().store;
        let deadline = self.deadline.min(client::Options::default().deadline);
        Self { settle_after: store.settle_after, compact_after: store.compact_after, deadline, ..self }
    }

    /// Every setting has its default, but for the stripes and the long grace. Some faults outlast the grace.
    pub(crate) fn with_defaults(self) -> Self {
        let client::Options { deadline, trailing_budget, proxy_above, .. } = client::Options::default();
        let node::Tuning { cluster, voter, store, .. } = node::Tuning::default();
        Self {
            shrunken: false,
            grace: cluster.grace,
            snapshot_every: voter.snapshot_every,
            compact_slack: store.compact_slack,
            page: store.page_limit,
            deadline,
            trailing_budget,
            proxy_above,
            fault_millis: (self.fault_millis.0, cluster.grace.as_millis() as u64 * 3 / 2),
            ..self
        }
    }

    /// A drawn workload on a given cluster, with sound hardware and no faults, for a test to add its own.
    pub(crate) fn quiet(dice: &Dice, code: &str, servers: usize) -> Self {
        let code: Code = code.parse().expect("a valid code");
        Self {
            code,
            servers,
            metadata_nodes: 1,
            unit: 64,
            chunk: 256 * code.k() as u32,
            span: 2000,
            grace: Duration::from_secs(15),
            settle_after: Duration::from_secs(15),
            faults: Vec::new(),
            gentle: false,
            twin_loss: false,
            ..Self::draw_stormy(dice).gentled()
        }
    }

    fn gentled(mut self) -> Self {
        self.faults.retain(|(_, fault)| fault.is_single());
        let (latency, disk_latency) = (Latency::QUICK, Latency::QUICK);
        Self { gentle: true, deadline: AGES, latency, disk_latency, slow_disk_rate: None, ..self }
    }

    pub(crate) fn draw_stormy(dice: &Dice) -> Self {
        let (k, m) = dice.weighted(&[
            (5, (1, 2)),
            (6, (2, 2)),
            (2, (2, 1)),
            (2, (3, 2)),
            (3, (4, 2)),
            (1, (2, 3)),
            (1, (8, 2)),
        ]);
        let unit = dice.spread(1..=5000) as u32;
        let chunk = unit * k as u32 * dice.spread(1..=(8192 / u64::from(unit)).min(16)) as u32;
        Self {
            code: Code::new(k, m).expect("these codes are valid"),
            other_codes: Vec::new(),
            servers: (k + m).max(MIN_DOMAINS) + dice.weighted(&[(2, 0), (4, 1), (2, 2), (1, 3)]),
            metadata_nodes: dice.weighted(&[(9, 1), (1, 2)]),
            knows_everyone: dice.chance(0.3),
            unit,
            chunk,
            shrunken: true,
            grace: Duration::from_secs(dice.pick(&[3, 6, 15, 60])),
            long_graces: 1.5,
            snapshot_every: dice.pick(&[8, 50, 20_000]),
            settle_after: Duration::from_secs(dice.pick(&[3, 15])),
            compact_after: Duration::from_millis(dice.pick(&[50, 500, 5000])),
            compact_slack: dice.pick(&[0, 0, 4 << 10, 256 << 10]),
            bloat_budget: node::Tuning::default().store.bloat_budget,
            page: dice.pick(&[2, 7, 1024]),
            latency: latency(dice),
            disk_latency: latency(dice),
            slow_disk_rate: None,
            clients: dice.range(2..=4),
            workers: dice.range(1..=3),
            deadline: dice.weighted(&[(3, AGES), (1, IMPATIENCE)]),
            trailing_budget: dice.pick(&[8 << 10, 1 << 20]),
            proxy_above: dice.pick(&[0, usize::MAX]),
            names: dice.range(1..=3),
            span: dice.spread(u64::from(chunk) / 2 + 1..=u64::from(chunk) * 6),
            bursts: dice.range(4..=20),
            burst_calls: dice.pick(&[2, 5, 5, 12]),
            clock_skew: dice.pick(&[0, 20, HOUR_MILLIS]),
            deeds: some_of(dice, Deed::OCCASIONAL).into_iter().chain(Deed::USUAL).collect(),
            faults: some_of(dice, Fault::ALL),
            fault_millis: (&[1, 1000], 30_000),
            fault_share: dice.pick(&[0.2, 0.5, 0.9]),
            gentle: false,
            bent: false,
            lasting_fault: None,
            operations: false,
            requeues: false,
            trash: false,
            has_quota: false,
            buffered: false,
            writes_behind: false,
            trusts_clocks: false,
            read_cache: None,
            relays: false,
            kill_share: 0.0,
            twin_loss: dice.chance(0.2),
        }
    }

    pub(crate) fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(_, chosen)| chosen == fault)
    }

    /// A chunk boundary that no call goes beyond.
    pub(crate) fn reach(&self) -> u64 {
        (self.span + 40).next_multiple_of(self.chunk.into()) + u64::from(self.chunk)
    }

    /// Whether delays alone, with no fault, can make a call miss a short deadline.
    pub(crate) fn is_sluggish(&self) -> bool {
        let is_slow = |latency: Latency| latency.slow_share > 0.0 && latency.slow >= 300;
        is_slow(self.latency) || is_slow(self.disk_latency)
    }

    /// Whether calls outwait every fault, so that none may fail for want of servers.
    pub(crate) fn is_patient(&self) -> bool {
        self.deadline >= client::Options::default().deadline
    }

    pub(crate) fn tuning(&self) -> node::Tuning {
        let mut tuning = node::Tuning::default();
        tuning.cluster.grace = self.grace;
        let longest = LONG_GRACE_MAX.max(self.grace * 3 / 2);
        tuning.cluster.long_grace = Some(self.grace.mul_f64(self.long_graces).min(longest));
        tuning.cluster.unit = self.unit;
        tuning.store.trusts_clock = self.trusts_clocks;
        tuning.store.relays = self.relays;
        tuning.cluster.trusts_clock = self.trusts_clocks;
        tuning.cluster.chunk = Some(self.chunk);
        if !self.shrunken {
            return tuning;
        }
        tuning.voter.engine = engine::Options::tiny();
        tuning.voter.snapshot_every = self.snapshot_every;
        tuning.voter.message_bytes = 2048;
        tuning.store.engine = engine::Options::tiny();
        tuning.store.settle_after = self.settle_after;
        tuning.store.compact_after = self.compact_after;
        tuning.store.compact_slack = self.compact_slack;
        tuning.store.bloat_budget = self.bloat_budget;
        tuning.store.lookup_limit = self.page;
        tuning.store.page_limit = self.page;
        tuning.store.scan_limit = self.page;
        tuning
    }
}

fn latency(dice: &Dice) -> Latency {
    Latency {
        usual: dice.pick(&[1, 3, 10]),
        slow_share: dice.pick(&[0.0, 0.01, 0.1]),
        slow: dice.pick(&[30, 300]),
    }
}

/// About half of the choices, each with its weight scaled at random.
pub(crate) fn some_of<T>(dice: &Dice, choices: impl IntoIterator<Item = (u32, T)>) -> Vec<(u32, T)> {
    let kept = choices.into_iter().filter(|_| dice.chance(0.5));
    kept.map(|(weight, choice)| (weight * dice.pick(&[1, 1, 2, 5]), choice)).collect()
}
