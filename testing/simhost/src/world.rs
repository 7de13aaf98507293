//! One run: its runtime, its machines, and the ways in which it can be cut short.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use cue::Cue;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::network::Network;
use crate::trace::{self, Tracing};
use crate::{Dice, Latency, Node};

/// Simulated time after which a run is taken to be stuck.
const TIME_LIMIT: Duration = Duration::from_secs(24 * 3600);
/// Polls in one instant after which some task is taken to be spinning.
const SPIN_LIMIT: u64 = 1_000_000;

/// Why a run was cut short.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Abort {
    /// A task or a blocking job panicked.
    #[error("{0}")]
    Panic(String),
    /// Tasks kept waking each other, so that time could not pass.
    #[error("{0} is in a busy loop")]
    Spin(String),
    /// The scenario never ended.
    #[error("stuck for a simulated day")]
    Stuck,
}

/// What a run gave.
pub struct Run<T> {
    /// The scenario's result.
    pub outcome: Result<T, Abort>,
    /// How often each `rare` event was logged.
    pub rare: BTreeMap<Cue, u64>,
    /// A digest of which machine ran at which time, all through. An exact replay has the same.
    pub fingerprint: u64,
    /// How much simulated time passed.
    pub elapsed: Duration,
}

/// Runs a scenario to its end, on this thread.
pub fn run<T>(seed: u64, tracing: Tracing, scenario: impl AsyncFnOnce(World) -> T) -> Run<T> {
    // Tokio draws on its own generator in `select!` and in `watch`.
    let tokio_seed = RngSeed::from_bytes(&seed.to_le_bytes());
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).rng_seed(tokio_seed).build();
    runtime.expect("a runtime without I/O needs no resources").block_on(async {
        let world = World::new(seed);
        trace::begin(tracing);
        let outcome = tokio::select! {
            biased;
            abort = world.referee.aborted() => Err(abort),
            () = sleep(TIME_LIMIT) => Err(Abort::Stuck),
            ended = AssertUnwindSafe(scenario(world.clone())).catch_unwind() => {
                ended.map_err(|_| Abort::Panic(trace::last_panic()))
            }
        };
        let (rare, fingerprint) = (trace::end(), world.referee.score.lock().fingerprint);
        world.dismantle();
        Run { outcome, rare, fingerprint, elapsed: world.elapsed() }
    })
}

/// The machines of one run, and the network between them.
#[derive(Clone)]
pub struct World {
    dice: Dice,
    network: Arc<Network>,
    referee: Arc<Referee>,
    nodes: Arc<Mutex<BTreeMap<String, Node>>>,
}

impl World {
    fn new(seed: u64) -> Self {
        let dice = Dice::new(seed);
        let score = Mutex::new(Score {
            now: Instant::now(),
            polls: 0,
            wakes: BTreeMap::new(),
            fingerprint: 0,
            abort: None,
        });
        let referee = Arc::new(Referee { start: Instant::now(), score, whistle: Notify::new() });
        Self { network: Arc::new(Network::new(dice.fork())), dice, referee, nodes: Arc::default() }
    }

    /// The run's randomness.
    pub fn dice(&self) -> &Dice {
        &self.dice
    }

    /// The simulated time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.referee.start.elapsed()
    }

    /// The machine of this name, made if need be. Its addresses are `NAME:PORT`.
    pub fn node(&self, name: &str) -> Node {
        let make = || Node::new(name, self.dice.fork(), self.network.clone(), self.referee.clone());
        self.nodes.lock().entry(name.to_owned()).or_insert_with(make).clone()
    }

    /// Gives `twin` the addresses of `original` too. A connection goes to whichever of them its caller can reach.
    pub fn share_name(&self, original: &Node, twin: &Node) {
        self.network.share_name(original.name(), twin.station());
    }

    /// How often this `rare` event has been logged so far.
    pub fn count_rare(&self, path: Cue) -> u64 {
        trace::count_rare(path)
    }

    /// At how many different instants this machine has run anything, so far.
    pub fn count_wakes(&self, node: &Node) -> u64 {
        self.referee.score.lock().wakes.get(&node.station().0).map_or(0, |(_, count)| *count)
    }

    /// How many connections this machine has tried to open, so far.
    pub fn count_dials(&self, node: &Node) -> u64 {
        self.network.dials(node.station())
    }

    /// How many bytes this machine's programs have read from the network, so far.
    pub fn count_bytes_received(&self, node: &Node) -> u64 {
        self.network.bytes_received(node.station())
    }

    /// Waits until some machine logs this `rare` event, so that a fault can strike just then.
    pub async fn next_rare(&self, path: Cue) -> Option<Node> {
        Some(self.node(&trace::next_rare(path).await?))
    }

    /// Sets the delay of every message.
    pub fn set_latency(&self, latency: Latency) {
        self.network.set_latency(latency);
    }

    /// Adds this much to the delay of every message.
    pub fn set_steady_delay(&self, delay: Duration) {
        self.network.set_steady_delay(delay);
    }

    /// Holds up all that `from` sends to `to`, until [`Self::mend`] has been called as often.
    pub fn cut(&self, from: &Node, to: &Node) {
        self.network.cut(from.station(), to.station());
    }

    /// Holds up the connections that others make or have made to a machine, and none that it makes itself.
    pub fn set_firewalled(&self, node: &Node, is_firewalled: bool) {
        node.network().set_firewalled(node.station(), is_firewalled);
    }

    /// Has the route between two machines lose large packets, as with a wrong MTU. A connection stalls at its first long write.
    pub fn set_narrow(&self, one: &Node, other: &Node, is_narrow: bool) {
        one.network().set_narrow(one.station(), other.station(), is_narrow);
    }

    /// Undoes one [`Self::cut`]. What was held up arrives, as TCP would resend it.
    pub fn mend(&self, from: &Node, to: &Node) {
        self.network.mend(from.station(), to.station());
    }

    /// Frees what cycles of references would otherwise keep for the rest of the process.
    fn dismantle(&self) {
        for node in std::mem::take(&mut *self.nodes.lock()).into_values() {
            node.kill();
            node.wipe();
        }
        self.network.dismantle();
    }
}

/// Watches every task, and stops the run when one misbehaves.
pub(crate) struct Referee {
    pub(crate) start: Instant,
    score: Mutex<Score>,
    whistle: Notify,
}

struct Score {
    now: Instant,
    /// Since time last moved.
    polls: u64,
    /// When each station last ran, and at how many instants it has.
    wakes: BTreeMap<usize, (Instant, u64)>,
    fingerprint: u64,
    abort: Option<Abort>,
}

impl Referee {
    pub(crate) fn count_poll(&self, station: usize, name: &str) {
        let now = Instant::now();
        let mut score = self.score.lock();
        if score.now != now {
            (score.now, score.polls) = (now, 0);
            score.mix((now - self.start).as_millis() as u64);
        }
        score.mix(station as u64);
        let (last, wakes) = score.wakes.entry(station).or_insert((now, 1));
        *wakes += u64::from(std::mem::replace(last, now) != now);
        score.polls += 1;
        if score.polls == SPIN_LIMIT {
            drop(score);
            self.abort(Abort::Spin(name.to_owned()));
        }
    }

    pub(crate) fn abort(&self, abort: Abort) {
        self.score.lock().abort.get_or_insert(abort);
        self.whistle.notify_one();
    }

    async fn aborted(&self) -> Abort {
        self.whistle.notified().await;
        self.score.lock().abort.take().expect("the whistle follows an abort")
    }
}

impl Score {
    fn mix(&mut self, word: u64) {
        self.fingerprint =
            (self.fingerprint.rotate_left(5) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(1);
    }
}
