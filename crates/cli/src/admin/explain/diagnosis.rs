//! Finds out from a checkpoint's timelines what it waited for.
//!
//! A checkpoint lasts as long as its last node. So each rule below estimates how much of one node's time its cause accounts for, and
//! the checkpoint's causes are the last node's. The estimates overlap: a slow disk and `O_SYNC` can both be blamed for the same second.
//! The rules run in the command and not in the leader, so they can change without a restart.

use std::cmp::Reverse;
use std::iter::zip;
use std::time::Duration;

use protocol::Timestamp;
use protocol::timelines::{Activity, Calls, Checkpoint, FragmentTimes, NodeTimeline, Synchronous, Timeline};
use serde::Serialize;

use crate::admin::table::{bytes, time};

/// A cause is named if it accounts for this share of its node's time.
const SHARE_NAMED: f64 = 0.2;
/// A server or a node stands out if its fragments take this many times as long as the median one's, and this long.
const OUTLIER_FACTOR: u32 = 4;
const OUTLIER_TIME_MIN: Duration = Duration::from_millis(20);
/// Writes in the first so many classes of sizes are tiny, if a node has made enough of them to matter.
const TINY_CLASSES: usize = 2;
const TINY_CALLS_MIN: u64 = 256;
/// About the most that a buffered call costs, with its way through the kernel. Any more is a wait for something else.
const CALL_COST: Duration = Duration::from_micros(100);
/// Synchronous writes run at about a third of the speed: see `journal/where-the-time-goes.md`.
const SYNCHRONOUS_WASTE: f64 = 2.0 / 3.0;
/// A node that was done this much later than the median node, as a share of the whole checkpoint, is a straggler.
const STRAGGLER_LAG: f64 = 0.2;
const STRAGGLERS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    StarvedClient,
    SlowDisk,
    SlowServer,
    SlowLink,
    TinyCalls,
    Synchronous,
    Lock,
    SlowOpen,
    Resize,
    Reads,
    LateStart,
    MoreBytes,
    Program,
    /// Nothing stands out, and the bytes went as fast as the disks, or the network, would take them.
    Disks,
    Network,
}

#[derive(Debug)]
pub struct Finding {
    pub cause: Cause,
    /// About how much of the node's time it accounts for.
    pub cost: Duration,
    /// The server's address, if it is about one.
    pub server: Option<String>,
    pub evidence: String,
    pub advice: String,
}

pub struct Diagnosis<'a> {
    /// The last node's, the main one first. There is always one, unless the checkpoint has no nodes.
    pub findings: Vec<Finding>,
    /// The last first, each with its main cause.
    pub stragglers: Vec<(&'a NodeTimeline, Finding)>,
}

/// What the checkpoint's median node did.
struct Usual {
    start: Duration,
    done: Duration,
    bytes: u64,
    transit: Duration,
}

impl Usual {
    /// How much later a node was done, if it is a straggler.
    fn lag_of(&self, node: &NodeTimeline, checkpoint: &Checkpoint) -> Option<Duration> {
        let lag = node.timeline.done().since(checkpoint.began).saturating_sub(self.done);
        (lag > checkpoint.took().mul_f64(STRAGGLER_LAG)).then_some(lag)
    }
}

pub fn diagnose(checkpoint: &Checkpoint) -> Diagnosis<'_> {
    let timelines = || checkpoint.nodes.iter().map(|node| &node.timeline);
    let usual = Usual {
        start: median(timelines().map(|it| it.began.since(checkpoint.began))),
        done: median(timelines().map(|it| it.done().since(checkpoint.began))),
        bytes: median(timelines().map(|it| it.writes.total().bytes)),
        transit: median(timelines().map(|it| transit(&it.usual_server))),
    };
    let examine = |node| Case { node, checkpoint, usual: &usual }.findings();
    let is_straggler = |node: &&NodeTimeline| usual.lag_of(node, checkpoint).is_some();
    let stragglers = checkpoint.nodes.iter().rev().take(STRAGGLERS_MAX).take_while(is_straggler);
    Diagnosis {
        findings: checkpoint.nodes.last().map(examine).unwrap_or_default(),
        stragglers: stragglers.filter_map(|node| Some((node, examine(node).into_iter().next()?))).collect(),
    }
}

/// The lower one, so that of two nodes the better is the usual one.
fn median<T: Ord + Default>(all: impl Iterator<Item = T>) -> T {
    let mut all = Vec::from_iter(all);
    all.sort();
    let middle = all.len().saturating_sub(1) / 2;
    all.into_iter().nth(middle).unwrap_or_default()
}

fn transit(times: &FragmentTimes) -> Duration {
    times.round_trip.saturating_sub(times.in_server)
}

fn stands_out(time: Duration, usual: Duration) -> bool {
    time >= OUTLIER_TIME_MIN.max(usual.saturating_mul(OUTLIER_FACTOR))
}

/// Its host, with the start of its mount's id if the checkpoint has other mounts on that host.
pub fn name_of(node: &NodeTimeline, checkpoint: &Checkpoint) -> String {
    let is_alone = checkpoint.nodes.iter().all(|other| other.host != node.host || other.mount == node.mount);
    match (fsck::escape(&node.host), node.mount.to_string()) {
        (host, mount) if host.is_empty() => format!("mount {mount}"),
        (host, _) if is_alone => host,
        (host, mount) => format!("{host} ({})", &mount[..8]),
    }
}

/// What such writes did, and what to do about it.
pub fn describe(reason: Synchronous) -> (&'static str, &'static str) {
    match reason {
        Synchronous::Overwrite => {
            ("overwrote bytes in place", "Write a new file and rename it, or open the old one with O_TRUNC.")
        }
        Synchronous::SyncFlag => {
            ("had O_SYNC or O_DSYNC", "Open the file without that flag, and call fsync once at the end.")
        }
        Synchronous::DirectFlag => {
            ("had O_DIRECT", "Open the file without O_DIRECT, and call fsync once at the end.")
        }
        Synchronous::Append => (
            "had O_APPEND",
            "Open the file without O_APPEND, or put it in a directory with `stripeline setstripe --buffered`.",
        ),
        Synchronous::Mapped => ("came from a mapping", "Write the file with write or pwrite."),
        Synchronous::Setting => (
            "went to a mount or a directory that is set to be synchronous",
            "If a sync at fsync and close is enough for you, ask for a mount and a directory that write behind.",
        ),
        Synchronous::Scattered => (
            "were not part of a long sequential run",
            "Have each rank write long runs in order, for example with collective MPI-IO.",
        ),
        Synchronous::StreamStart => (
            "were in order, but came before the mount had reserved their range",
            "The first writes of each run wait, so give each rank one long run, or write from fewer ranks.",
        ),
        Synchronous::Bypassed => (
            "went around the mount, under `stripeline run`",
            "Run the program without `stripeline run` to have its calls timed.",
        ),
    }
}

/// One node, under examination.
struct Case<'a> {
    node: &'a NodeTimeline,
    checkpoint: &'a Checkpoint,
    usual: &'a Usual,
}

fn finding(cause: Cause, cost: Duration, evidence: String, advice: impl Into<String>) -> Finding {
    Finding { cause, cost, server: None, evidence, advice: advice.into() }
}

impl Case<'_> {
    fn findings(&self) -> Vec<Finding> {
        let mut specific = Vec::from_iter(self.slow_servers());
        specific.extend(
            [self.starvation(), self.own_link(), self.tiny_calls(), self.synchronous(), self.more_bytes()]
                .into_iter()
                .flatten(),
        );
        let named = self.end().since(self.checkpoint.began).mul_f64(SHARE_NAMED);
        let mut all = Vec::from(
            [Activity::Open, Activity::Lock, Activity::Resize, Activity::Read].map(|it| self.calls(it)),
        );
        all.extend([self.late_start(), self.program()]);
        // That the servers took time over the bytes is worth saying only if there is no better reason for it.
        if specific.iter().all(|it| it.cause == Cause::StarvedClient || it.cost < named) {
            all.push(self.throughput());
        }
        specific.append(&mut all);
        specific.sort_by_key(|it| Reverse(it.cost));
        specific.truncate(specific.iter().filter(|it| it.cost >= named).count().max(1));
        // All nodes spend time on their bytes. So a cause that explains why this one was later than the rest comes before that.
        let lag = self.usual.lag_of(self.node, self.checkpoint);
        if let ([first, second, ..], Some(lag)) = (&mut specific[..], lag)
            && matches!(first.cause, Cause::Disks | Cause::Network)
            && second.cost >= lag / 2
        {
            std::mem::swap(first, second);
        }
        specific
    }

    fn timeline(&self) -> &Timeline {
        &self.node.timeline
    }

    fn name(&self) -> String {
        name_of(self.node, self.checkpoint)
    }

    /// The part of a time for which the mount was running. A mount that is starved makes everything look slow.
    fn unstarved(&self, time: Duration) -> Duration {
        let Timeline { starved, .. } = *self.timeline();
        time.mul_f64(
            1.0 - starved.div_duration_f64(self.timeline().span().max(starved).max(Duration::from_nanos(1))),
        )
    }

    fn time_on_bytes(&self) -> Duration {
        self.unstarved(self.timeline().time_in(Activity::Write) + self.timeline().time_in(Activity::Sync))
    }

    /// When it stopped holding the checkpoint up. A node that waits at a barrier before its close delays nobody, unless it came last.
    fn end(&self) -> Timestamp {
        let is_last = self.checkpoint.nodes.last().is_some_and(|last| last.mount == self.node.mount);
        if is_last { self.timeline().closed } else { self.timeline().done() }
    }

    fn time_between_calls(&self) -> Duration {
        let timeline = self.timeline();
        self.unstarved(self.end().since(timeline.began).saturating_sub(timeline.time_in_calls()))
    }

    fn starvation(&self) -> Option<Finding> {
        let (name, starved) = (self.name(), self.timeline().starved);
        let evidence = format!(
            "The mount on {name} was kept from running for {} of {}.",
            time(starved),
            time(self.timeline().span())
        );
        let advice = format!(
            "Leave the mount a core on {name}, and look there for other load, a CPU limit or swapping."
        );
        (!starved.is_zero()).then(|| finding(Cause::StarvedClient, starved, evidence, advice))
    }

    fn slow_servers(&self) -> impl Iterator<Item = Finding> {
        let Timeline { usual_server: usual, slowest_servers, .. } = self.timeline();
        // A few fragments that a stop of the mount has delayed would make any server look slow.
        let own_time =
            |it: &FragmentTimes| it.round_trip.saturating_sub(self.timeline().starved).max(it.in_server);
        let outliers =
            slowest_servers.iter().filter(move |(_, it)| stands_out(own_time(it), usual.round_trip));
        outliers.map(|(server, times)| {
            let server = fsck::escape(server.as_bytes());
            let (cause, place, advice) = if times.acknowledged == 0 {
                let advice = format!("Ask an administrator whether {server} was down, cut off, or stuck on its disk.");
                (Cause::SlowServer, "and answered none".to_owned(), advice)
            } else if stands_out(times.on_disk, usual.round_trip) {
                let place = format!("{} waiting for its disk", time(times.on_disk));
                (Cause::SlowDisk, place, format!("Ask an administrator to check the disk of {server}, and to drain it if it stays slow."))
            } else if times.in_server >= transit(times) {
                let place = format!("{} inside the server, but not on its disk", time(times.in_server));
                (Cause::SlowServer, place, format!("Ask an administrator to look at the load on {server}."))
            } else {
                let place = format!("{} on the way", time(transit(times)));
                (Cause::SlowLink, place, format!("Ask an administrator to check the link to {server}, and that its machine does not stall."))
            };
            let evidence = format!(
                "Server {server} took {} for a fragment, {place}. The median server took {}.",
                time(times.round_trip),
                time(usual.round_trip)
            );
            // Opens, truncates and reads ask the servers too.
            let waited = self.timeline().time_in_calls() - self.timeline().time_in(Activity::Lock);
            let cost = self.unstarved(waited).min(times.round_trip.mul_f64(times.count as f64));
            Finding { server: Some(server), ..finding(cause, cost, evidence, advice) }
        })
    }

    fn own_link(&self) -> Option<Finding> {
        let (name, own) = (self.name(), transit(&self.timeline().usual_server));
        let evidence = format!(
            "Fragments from {name} took {} on the way to the median server, and those from the median node took {}.",
            time(own),
            time(self.usual.transit)
        );
        let advice = format!("Ask an administrator to check the link of {name}, and what else was using it.");
        stands_out(own.saturating_sub(self.timeline().starved), self.usual.transit)
            .then(|| finding(Cause::SlowLink, self.time_on_bytes(), evidence, advice))
    }

    /// The node's tiny writes, and the part of the time between calls that is their way through the kernel.
    fn tiny(&self) -> Option<(Calls, Duration)> {
        let mut tiny = Calls::default();
        self.timeline().writes.by_size[..TINY_CLASSES].iter().for_each(|class| tiny.add(class));
        let in_kernel = self.time_between_calls().min(CALL_COST.mul_f64(tiny.count as f64));
        (tiny.count >= TINY_CALLS_MIN).then_some((tiny, in_kernel))
    }

    fn tiny_calls(&self) -> Option<Finding> {
        let ((tiny, in_kernel), all) = (self.tiny()?, self.timeline().writes.total());
        let share = tiny.time.div_duration_f64(all.time.max(Duration::from_nanos(1)));
        let in_mount = self.unstarved(self.timeline().time_in(Activity::Write)).mul_f64(share);
        // A synchronous call costs a round trip whatever its size. A buffered one that takes long is waiting for room.
        let round_trips =
            in_mount.mul_f64(self.synchronous_bytes().min(tiny.bytes) as f64 / tiny.bytes.max(1) as f64);
        let cost = round_trips.max(in_mount.min(CALL_COST.mul_f64(tiny.count as f64))) + in_kernel;
        let evidence = format!(
            "{} made {} writes of {} on average.",
            self.name(),
            tiny.count,
            bytes(tiny.bytes / tiny.count)
        );
        let advice =
            "Write in calls of 1 MiB or more, for example with a larger buffer or with collective MPI-IO.";
        Some(finding(Cause::TinyCalls, cost, evidence, advice))
    }

    fn synchronous_bytes(&self) -> u64 {
        self.timeline().writes.synchronous.iter().fold(0, |sum, &bytes| sum.saturating_add(bytes))
    }

    fn synchronous(&self) -> Option<Finding> {
        let writes = &self.timeline().writes;
        let (reason, most) = zip(Synchronous::ALL, writes.synchronous).max_by_key(|&(_, bytes)| bytes)?;
        let share = (self.synchronous_bytes() as f64 / writes.total().bytes.max(1) as f64).min(1.0);
        let in_writes = match reason {
            Synchronous::Bypassed => self.time_between_calls(),
            _ => self.unstarved(self.timeline().time_in(Activity::Write)).mul_f64(SYNCHRONOUS_WASTE),
        };
        let (what, advice) = describe(reason);
        let evidence = format!(
            "Writes of {} on {} each waited for the servers, because they {what}.",
            bytes(most),
            self.name()
        );
        // Every stream begins with a write or two that wait, and a small file has no others.
        let is_avoidable = most > 0 && (reason != Synchronous::StreamStart || writes.total().count > 4);
        is_avoidable.then(|| finding(Cause::Synchronous, in_writes.mul_f64(share), evidence, advice))
    }

    fn more_bytes(&self) -> Option<Finding> {
        let (own, usual) = (self.timeline().writes.total().bytes, self.usual.bytes);
        let evidence = format!("{} wrote {}, and the median node {}.", self.name(), bytes(own), bytes(usual));
        let cost = self.time_on_bytes().mul_f64(own.saturating_sub(usual) as f64 / own.max(1) as f64);
        (own / 2 > usual)
            .then(|| finding(Cause::MoreBytes, cost, evidence, "Spread the bytes evenly over the nodes."))
    }

    fn calls(&self, activity: Activity) -> Finding {
        let (cause, doing, advice) = match activity {
            Activity::Open => (
                Cause::SlowOpen,
                "opening the file",
                "Open the file once and keep it open; if it recurs, ask an administrator about the metadata service, and about nodes that died with the file open.",
            ),
            Activity::Lock => (
                Cause::Lock,
                "waiting for locks",
                "Writes to separate bytes need no locks here, so turn them off, or find out who held this one.",
            ),
            Activity::Resize => (
                Cause::Resize,
                "truncating, allocating or changing attributes",
                "Have one rank set the file's size once, or leave that to the writes.",
            ),
            _ => (
                Cause::Reads,
                "reading the file or asking for its size",
                "Do not read or stat the file while it is written; with MPI-IO, turn data sieving off.",
            ),
        };
        let spent = self.timeline().time_in(activity);
        finding(
            cause,
            self.unstarved(spent),
            format!("{} spent {} {doing}.", self.name(), time(spent)),
            advice,
        )
    }

    fn late_start(&self) -> Finding {
        let (name, late) = (
            self.name(),
            self.timeline().began.since(self.checkpoint.began).saturating_sub(self.usual.start),
        );
        let evidence = format!("{name} began to open the file {} after the median node.", time(late));
        finding(
            Cause::LateStart,
            late,
            evidence,
            format!("Find out what kept the ranks on {name} before they came to the file."),
        )
    }

    fn program(&self) -> Finding {
        let has_bypassed = self.timeline().writes.synchronous[Synchronous::Bypassed as usize] > 0;
        let between =
            self.time_between_calls() - self.tiny().map_or(Duration::ZERO, |(_, in_kernel)| in_kernel);
        let evidence = format!("{} had no call under way for {}.", self.name(), time(between));
        let advice = "Look in the program, which was computing, waiting for other ranks, or short of CPU.";
        finding(Cause::Program, if has_bypassed { Duration::ZERO } else { between }, evidence, advice)
    }

    fn throughput(&self) -> Finding {
        let usual = &self.timeline().usual_server;
        let mut evidence = format!(
            "{} spent {} storing its bytes, and no server stood out.",
            self.name(),
            time(self.time_on_bytes())
        );
        if usual.count > 0 {
            let [all, way, disk] = [usual.round_trip, transit(usual), usual.on_disk].map(time);
            evidence +=
                &format!(" A fragment took {all}: {way} on the way, and {disk} waiting for the disk.");
        }
        let (cause, limit) = match usual.on_disk > transit(usual) {
            true => (Cause::Disks, "the servers' disks"),
            false => (Cause::Network, "the network and the machines at its ends"),
        };
        let advice = format!(
            "The pace was set by {limit}, so if that is slower than usual, ask what else was using them."
        );
        finding(cause, self.time_on_bytes(), evidence, advice)
    }
}

#[cfg(test)]
mod tests {
    use protocol::ClientId;
    use protocol::mounts::Job;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A node that writes 1 GiB in large calls for ten seconds.
    fn healthy() -> Timeline {
        let (end, round_trip) = (Timestamp(10_000_000_000), SECOND / 10);
        let usual_server = FragmentTimes {
            count: 99,
            acknowledged: 99,
            round_trip,
            in_server: round_trip / 4,
            on_disk: round_trip / 5,
        };
        let slowest = FragmentTimes { round_trip: 2 * round_trip, ..usual_server };
        let slowest_servers = vec![("oss7:7400".into(), slowest)];
        let mut timeline =
            Timeline { written: end, closed: end, usual_server, slowest_servers, ..Timeline::default() };
        timeline.waited[Activity::Write as usize] = 9 * SECOND;
        timeline
            .writes
            .count(&Calls { count: 1024, bytes: 1 << 30, time: 9 * SECOND, longest: SECOND }, None);
        timeline
    }

    /// The causes if one node of four takes twice as long, and differs so.
    fn causes(change: impl FnOnce(&mut Timeline)) -> Vec<Cause> {
        let (usual, end) = (healthy(), Timestamp(20_000_000_000));
        let mut last = Timeline { written: end, closed: end, ..healthy() };
        last.waited[Activity::Write as usize] = 19 * SECOND;
        change(&mut last);
        let nodes = Vec::from_iter(zip((0..).map(ClientId), [&usual, &last, &usual, &usual]));
        let checkpoint = Checkpoint::new(Job { id: Vec::new(), uid: 7 }, None, nodes, 4);
        let diagnosis = diagnose(&checkpoint);
        assert_eq!(Vec::from_iter(diagnosis.stragglers.iter().map(|(node, _)| node.mount)), [ClientId(1)]);
        diagnosis.findings.iter().map(|finding| finding.cause).collect()
    }

    #[test]
    fn each_cause_is_named_alone() {
        let server = |acknowledged, in_server, on_disk| {
            let times = FragmentTimes { count: 30, acknowledged, round_trip: SECOND, in_server, on_disk };
            causes(|it| it.slowest_servers[0].1 = times)
        };
        assert_eq!(server(30, SECOND, SECOND), [Cause::SlowDisk]);
        assert_eq!(server(30, SECOND, SECOND / 50), [Cause::SlowServer]);
        assert_eq!(server(30, SECOND / 40, SECOND / 50), [Cause::SlowLink]);
        assert_eq!(server(0, Duration::ZERO, Duration::ZERO), [Cause::SlowServer]);
        assert_eq!(causes(|it| it.usual_server.round_trip = SECOND), [Cause::SlowLink]);
        assert_eq!(causes(|_| {}), [Cause::Network]);
        assert_eq!(causes(|it| it.writes.by_size[4].bytes = 3 << 30), [Cause::MoreBytes]);
        assert_eq!(causes(|it| it.writes.synchronous[0] = 1 << 30), [Cause::Synchronous]);
        assert_eq!(causes(|it| it.waited = Default::default()), [Cause::Program]);
        assert_eq!(
            causes(|it| it.waited.swap(Activity::Write as usize, Activity::Lock as usize)),
            [Cause::Lock]
        );
    }

    #[test]
    fn a_starved_mount_blames_neither_its_link_nor_its_program() {
        let starve = |it: &mut Timeline| {
            (it.starved, it.usual_server.round_trip) = (17 * SECOND, SECOND);
            it.waited[Activity::Write as usize] = 8 * SECOND;
        };
        assert_eq!(causes(starve), [Cause::StarvedClient]);
    }

    #[test]
    fn what_made_a_node_late_comes_before_what_all_nodes_waited_for() {
        assert_eq!(causes(|it| it.starved = 6 * SECOND), [Cause::StarvedClient, Cause::Network]);
    }

    #[test]
    fn buffered_tiny_calls_are_blamed_for_the_time_between_them() {
        let make_tiny = |it: &mut Timeline| {
            (it.writes, it.waited[Activity::Write as usize]) = (Default::default(), 2 * SECOND);
            it.writes
                .count(&Calls { count: 1 << 20, bytes: 1 << 29, time: 2 * SECOND, longest: SECOND }, None);
        };
        assert_eq!(causes(make_tiny), [Cause::TinyCalls]);
    }
}
