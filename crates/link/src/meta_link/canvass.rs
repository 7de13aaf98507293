//! Asks nodes where the leader is, again and again, until one's answer ends the search.
//!
//! Every process of the cluster does this at the same moment, and often because the voters are overloaded. So the cost of
//! a search is bounded (`journal/storms.md`):
//!
//! - A node is asked over one link, however often it fails or stays silent. Only the link decides when to dial again.
//! - The pauses grow. Any voter can name a new leader, so the more voters there are, the less often each is asked.
//!   Only a node that has been named is asked at short intervals.
//! - *Last resorts* are the storage servers that do not vote. The voters may all have moved or be out of reach, and any node
//!   can say where the leader is. They are asked only once no other node answers, a few at a time, within the dial budget.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::DialPriority;
use protocol::meta::{Question, Verdict};
use tokio::time::{Instant, sleep_until, timeout};
use transport::Link;

use super::Shared;
use super::neighbours::ANSWER_LIFE;

/// How long the last leader has to answer before the others are asked too.
const HEAD_START: Duration = Duration::from_millis(200);
/// The first pause before a node is asked again.
const PAUSE_MIN: Duration = Duration::from_millis(50);
/// What the pause grows to for a node that has been named as the leader, or that is one of only a few.
const NAMED_PAUSE_MAX: Duration = Duration::from_millis(400);
/// For any other node it grows to this much for each node that is being asked, up to [`PAUSE_MAX`].
const PAUSE_PER_NODE: Duration = Duration::from_millis(120);
const PAUSE_MAX: Duration = Duration::from_millis(1200);
/// How long a node has to answer before it counts as silent, and is asked again.
const PATIENCE: Duration = Duration::from_secs(4);
/// A late answer is still taken for this long. Connecting and asking take three round trips, of up to 3 s each.
const LONG_PATIENCE: Duration = Duration::from_secs(12);
/// The most addresses that one search asks at once.
const NODES_MAX: usize = 256;
/// How many last resorts are added at a time.
const LAST_RESORTS_PER_BATCH: usize = 4;
/// With more last resorts than this, the oldest is no longer asked.
const LAST_RESORTS_MAX: usize = 16;
/// The pause between batches while no last resort answers.
const BATCH_PAUSE_MIN: Duration = Duration::from_millis(500);
/// Once one answers, it will name the leader as soon as it has one. It may be cut off itself, so others are still added, but rarely.
const BATCH_PAUSE_MAX: Duration = Duration::from_secs(15);

const _: () = assert!(PAUSE_MAX.as_millis() < ANSWER_LIFE.as_millis());

/// What a node said when it was last asked. `Err(None)` is silence.
pub(super) type Finding = Result<Verdict, Option<transport::Error>>;

/// One node that is being asked.
struct Target {
    link: Link,
    /// When to ask it next.
    due: Instant,
    /// The pause after its last answer.
    pause: Duration,
    /// Whether its last question is unanswered. If so, it counts as silent at `due`.
    is_awaited: bool,
    /// Whether some node has said that this one leads.
    was_named: bool,
    /// Whether its dial was taken from the budget, which gets it back at the first answer.
    is_owed_refund: bool,
}

impl Target {
    fn new(link: Link, due: Instant) -> Self {
        Self { link, due, pause: Duration::ZERO, is_awaited: false, was_named: false, is_owed_refund: false }
    }
}

struct Canvass<'a> {
    shared: &'a Shared,
    targets: BTreeMap<String, Target>,
    findings: BTreeMap<String, Finding>,
    /// The targets that are last resorts, oldest first.
    last_resorts: VecDeque<String>,
    /// The last resorts that are still to be drawn, before any is drawn for a second time.
    undrawn: Vec<String>,
    last_batch: Option<Instant>,
}

impl Shared {
    /// Asks every node that is known, or that others name, until `judge` is content with what one has said.
    /// Each is asked at its own pace, so a silent one holds up nobody.
    pub(super) async fn canvass<T>(
        &self,
        mut judge: impl FnMut(&str, &Link, &BTreeMap<String, Finding>) -> Option<T>,
    ) -> T {
        let (mut canvass, mut questions) = (Canvass::begin(self), FuturesUnordered::new());
        loop {
            let next = canvass.targets.iter().min_by_key(|(_, target)| target.due);
            let Some((address, due)) = next.map(|(address, target)| (address.clone(), target.due)) else {
                sleep_until(Instant::now() + NAMED_PAUSE_MAX).await;
                canvass.add_targets();
                continue;
            };
            let (address, finding) = tokio::select! {
                biased;
                Some(answer) = questions.next() => match answer {
                    Some(answer) => answer,
                    None => continue,
                },
                () = sleep_until(due) => {
                    let target = canvass.targets.get_mut(&address).expect("it has just been found");
                    if !target.is_awaited {
                        (target.is_awaited, target.due) = (true, Instant::now() + PATIENCE);
                        questions.push(self.locate(target.link.clone()));
                        canvass.add_targets();
                        continue;
                    }
                    (address, Err(None))
                }
            };
            if let Some(link) = canvass.note(&address, finding)
                && let Some(judgement) = judge(&address, &link, &canvass.findings)
            {
                return judgement;
            }
            canvass.add_targets();
        }
    }

    /// Asks one node once. `None` if it takes too long.
    async fn locate(&self, link: Link) -> Option<(String, Finding)> {
        let outcome = timeout(LONG_PATIENCE, self.ask(&link, Question::Locate)).await.ok()?;
        Some((link.address().into(), outcome.map(|(verdict, _)| verdict).map_err(Some)))
    }
}

impl<'a> Canvass<'a> {
    fn begin(shared: &'a Shared) -> Self {
        let (targets, findings, last_resorts, undrawn) = Default::default();
        let mut canvass = Self { shared, targets, findings, last_resorts, undrawn, last_batch: None };
        let (last_leader, mut due) = (shared.map.lock().leader.clone(), Instant::now());
        if let Some(last) = last_leader {
            canvass.targets.insert(last.address.to_string(), Target::new(last.link, due));
            due += HEAD_START;
        }
        shared.places().iter().for_each(|place| canvass.add(place, due));
        canvass
    }

    fn add(&mut self, address: &str, due: Instant) {
        if self.targets.len() < NODES_MAX && !self.targets.contains_key(address) {
            self.targets.insert(address.into(), Target::new(self.shared.kept_link(address), due));
        }
    }

    /// Records a finding, and plans the node's next question. Gives its link, unless it is no longer a target.
    fn note(&mut self, address: &str, finding: Finding) -> Option<Link> {
        let (Shared { host, neighbours, .. }, nodes) = (self.shared, self.targets.len() as u32);
        let (target, named) = (self.targets.get_mut(address)?, named(&finding));
        let pause_max = (PAUSE_PER_NODE * nodes).clamp(NAMED_PAUSE_MAX, PAUSE_MAX);
        target.pause = (target.pause * 3 / 2).clamp(PAUSE_MIN, pause_max);
        (target.is_awaited, target.due) = (false, Instant::now() + host.jittered(target.pause));
        if finding.is_ok() && std::mem::take(&mut target.is_owed_refund) {
            host.dial_budget().refund(1);
        }
        let link = target.link.clone();
        match finding.is_ok() && !link.is_relayed() {
            true => neighbours.note_answer(address, named.clone()),
            false => neighbours.note_no_answer(address),
        }
        self.findings.insert(address.into(), finding);
        named.inspect(|named| self.follow(named));
        Some(link)
    }

    /// Hurries the next question to a node that another has named. The first time, it is asked at once.
    fn follow(&mut self, named: &str) {
        let now = Instant::now();
        self.add(named, now);
        self.last_resorts.retain(|address| address != named);
        let Some(target) = self.targets.get_mut(named) else { return };
        let was_named = std::mem::replace(&mut target.was_named, true);
        target.pause = if was_named { target.pause.min(NAMED_PAUSE_MAX) } else { Duration::ZERO };
        if !target.is_awaited {
            target.due = target.due.min(now + target.pause);
        }
    }

    /// Adds the voters that answers have told of, and last resorts if they are needed.
    fn add_targets(&mut self) {
        let (places, now) = (self.shared.places(), Instant::now());
        places.iter().for_each(|place| self.add(place, now));
        self.last_resorts.retain(|address| !places.contains(address));
        if !places.iter().all(|place| self.is_dead_end(place)) {
            return;
        }
        let is_any_of_use = self
            .last_resorts
            .iter()
            .any(|address| self.findings.contains_key(address) && !self.is_dead_end(address));
        let pause = if is_any_of_use { BATCH_PAUSE_MAX } else { BATCH_PAUSE_MIN };
        if self.last_batch.is_none_or(|at| now >= at + pause) {
            self.last_batch = Some(now);
            self.add_last_resorts();
        }
    }

    /// Whether a node has been asked, and is no node of this cluster that answers. An answer through a relay does not count,
    /// because a relay to the leader is still to be found.
    fn is_dead_end(&self, address: &str) -> bool {
        self.findings.get(address).is_some_and(|finding| {
            matches!(finding, Ok(Verdict::Blank { .. } | Verdict::Foreign(_)))
                || !self.shared.neighbours.is_near(address)
        })
    }

    /// Draws at random, so that a thousand processes spread their questions over all the servers.
    fn add_last_resorts(&mut self) {
        let host = &self.shared.host;
        if self.undrawn.is_empty() {
            self.undrawn = self.shared.neighbours.all();
        }
        self.undrawn.retain(|address| !self.targets.contains_key(address));
        for _ in 0..LAST_RESORTS_PER_BATCH.min(self.undrawn.len()) {
            if !host.dial_budget().try_spend(1, DialPriority::Metadata) {
                return;
            }
            let address = self.undrawn.swap_remove(host.random() as usize % self.undrawn.len());
            let target = Target::new(self.shared.new_link(&address), Instant::now());
            self.targets.insert(address.clone(), Target { is_owed_refund: true, ..target });
            self.last_resorts.push_back(address);
            if self.last_resorts.len() > LAST_RESORTS_MAX
                && let Some(oldest) = self.last_resorts.pop_front()
            {
                self.targets.remove(&oldest);
                self.findings.remove(&oldest);
            }
        }
    }
}

/// The node that a finding points to.
fn named(finding: &Finding) -> Option<String> {
    match finding {
        Ok(Verdict::Elsewhere { leader: address } | Verdict::Blank { founder: address }) => address.clone(),
        _ => None,
    }
}
