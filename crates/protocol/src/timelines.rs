//! Where a checkpoint's time went, for `stripeline explain`.
//!
//! A mount keeps a [`Timeline`] for each file that a user has open for writing, from the first open to the last close. Finished ones
//! ride on its next lease renewal. The leader joins the timelines of one file into a [`Checkpoint`], and keeps those in memory.
//! Nothing but `explain` and the status page depends on any of this. See `journal/explain.md`.

use std::iter::zip;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::job::Job;
use crate::{ClientId, FileId, Timestamp};

/// The most timelines in one renewal.
pub const MAX_TIMELINES_REPORTED: usize = 128;
/// How many of its slowest servers a timeline names.
pub const SLOWEST_SERVERS: usize = 3;
/// The sizes of writes are counted in classes. Each has those below its bound, and one more class has the rest.
pub const SIZE_BOUNDS: [u64; 4] = [4 << 10, 16 << 10, 128 << 10, 1 << 20];
/// A timeline is *minor* if it has fewer bytes than this, and less waiting than a quarter of a second. Minor ones are forgotten first.
pub const MINOR_BYTES: u64 = 1 << 20;
const MINOR_WAIT: Duration = Duration::from_millis(250);
/// A sample of a checkpoint's nodes includes this many of the last.
const LAST_NODES_KEPT: usize = 8;

/// A kind of call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// An open or a create, with the lookups before it.
    Open,
    /// A lock or an unlock.
    Lock,
    /// A truncate, an allocation, or another change of attributes.
    Resize,
    /// A read or a `stat` of the file that is being written.
    Read,
    /// A write.
    Write,
    /// An `fsync` or a `close`.
    Sync,
}

impl Activity {
    /// In the order of [`Timeline::waited`].
    pub const ALL: [Self; 6] = [Self::Open, Self::Lock, Self::Resize, Self::Read, Self::Write, Self::Sync];
}

/// Why a write waited for the servers, and was not written behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Synchronous {
    /// The file had those bytes already.
    Overwrite,
    /// It had `O_SYNC` or `O_DSYNC`.
    SyncFlag,
    /// It had `O_DIRECT`.
    DirectFlag,
    /// It had `O_APPEND`.
    Append,
    /// It came from a mapping.
    Mapped,
    /// The mount or the file's directory is set to be synchronous.
    Setting,
    /// It did not begin where its descriptor's last write had ended.
    Scattered,
    /// It did, or was the first, but no stream was ready for it.
    StreamStart,
    /// It went around the mount, under `stripeline run`. The mount knows its size, but not its time.
    Bypassed,
}

impl Synchronous {
    /// In the order of [`Writes::synchronous`].
    pub const ALL: [Self; 9] = [
        Self::Overwrite,
        Self::SyncFlag,
        Self::DirectFlag,
        Self::Append,
        Self::Mapped,
        Self::Setting,
        Self::Scattered,
        Self::StreamStart,
        Self::Bypassed,
    ];
}

/// Some writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Calls {
    /// How many.
    pub count: u64,
    /// Their bytes.
    pub bytes: u64,
    /// The sum of their times.
    pub time: Duration,
    /// The longest of those.
    pub longest: Duration,
}

impl Calls {
    /// It saturates, because a guest may report any numbers.
    pub fn add(&mut self, more: &Self) {
        self.count = self.count.saturating_add(more.count);
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.time = self.time.saturating_add(more.time);
        self.longest = self.longest.max(more.longest);
    }
}

/// Writes, counted in two ways.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writes {
    /// By [size](SIZE_BOUNDS).
    pub by_size: [Calls; SIZE_BOUNDS.len() + 1],
    /// The bytes of those that were [`Synchronous`], by reason.
    pub synchronous: [u64; Synchronous::ALL.len()],
}

impl Writes {
    /// Counts calls of about one size.
    pub fn count(&mut self, calls: &Calls, reason: Option<Synchronous>) {
        let size = calls.bytes / calls.count.max(1);
        self.by_size[SIZE_BOUNDS.partition_point(|&bound| bound <= size)].add(calls);
        if let Some(reason) = reason {
            self.synchronous[reason as usize] = self.synchronous[reason as usize].saturating_add(calls.bytes);
        }
    }

    /// Counts others too.
    pub fn add(&mut self, more: &Self) {
        zip(&mut self.by_size, &more.by_size).for_each(|(own, more)| own.add(more));
        zip(&mut self.synchronous, more.synchronous).for_each(|(own, more)| *own = own.saturating_add(more));
    }

    /// All of them.
    pub fn total(&self) -> Calls {
        let mut total = Calls::default();
        self.by_size.iter().for_each(|class| total.add(class));
        total
    }
}

/// The mean times of the fragments that one mount has sent to one server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FragmentTimes {
    /// How many there were.
    pub count: u64,
    /// How many of those the server has acknowledged. Only those tell of its own times.
    pub acknowledged: u64,
    /// From a fragment's queueing in the mount to its acknowledgement, or so far.
    pub round_trip: Duration,
    /// The part of that which the server says that it took. The rest is the network, and the sockets' queues.
    pub in_server: Duration,
    /// The part of that which was a wait for its disk.
    pub on_disk: Duration,
}

/// One node's part in a checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// When its first open began.
    pub began: Timestamp,
    /// When its last open returned.
    pub opened: Timestamp,
    /// When its last write returned.
    pub written: Timestamp,
    /// When its last close returned.
    pub closed: Timestamp,
    /// The time in calls, by [`Activity`]. Calls that overlap share the time, so the sum is at most [`Self::span`].
    pub waited: [Duration; Activity::ALL.len()],
    /// How long the mount's own tasks were kept from running meanwhile.
    pub starved: Duration,
    /// Its writes.
    pub writes: Writes,
    /// The median server, as the whole mount saw it meanwhile.
    pub usual_server: FragmentTimes,
    /// The slowest ones, by address.
    pub slowest_servers: Vec<(String, FragmentTimes)>,
}

impl Timeline {
    /// From its first open to its last close.
    pub fn span(&self) -> Duration {
        self.closed.since(self.began)
    }

    /// The time in one kind of call.
    pub fn time_in(&self, activity: Activity) -> Duration {
        self.waited[activity as usize]
    }

    /// The time in any.
    pub fn time_in_calls(&self) -> Duration {
        self.waited.iter().fold(Duration::ZERO, |sum, &time| sum.saturating_add(time))
    }

    /// When its own work was over. Ranks that meet at a barrier all close together, however late one of them was.
    pub fn done(&self) -> Timestamp {
        let synced = self.time_in(Activity::Sync).as_nanos() as u64;
        self.closed.min(Timestamp(self.written.0.saturating_add(synced)))
    }

    /// See [`MINOR_BYTES`].
    pub fn is_minor(&self) -> bool {
        self.writes.total().bytes < MINOR_BYTES && self.time_in_calls() < MINOR_WAIT
    }

    /// Adds another of the same node's.
    pub fn absorb(&mut self, other: Self) {
        let overlap = self.closed.min(other.closed).since(self.began.max(other.began));
        let shared = overlap.min(self.starved).min(other.starved);
        self.starved = (self.starved - shared).saturating_add(other.starved);
        self.began = self.began.min(other.began);
        self.opened = self.opened.max(other.opened);
        self.written = self.written.max(other.written);
        self.closed = self.closed.max(other.closed);
        zip(&mut self.waited, other.waited).for_each(|(own, more)| *own = own.saturating_add(more));
        if self.time_in_calls() > self.span() {
            let share = self.span().div_duration_f64(self.time_in_calls());
            self.waited = self.waited.map(|time| time.mul_f64(share));
        }
        self.writes.add(&other.writes);
        if other.usual_server.count > self.usual_server.count {
            (self.usual_server, self.slowest_servers) = (other.usual_server, other.slowest_servers);
        }
    }
}

/// A timeline, as its mount reports it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported {
    /// Rises with each of the mount's reports, so that a repeated renewal counts once.
    pub serial: u64,
    /// Whose it is.
    pub job: Job,
    /// `None` if it stands for many files, which the user closed too quickly for each to be reported.
    pub file: Option<FileId>,
    /// The times.
    pub timeline: Timeline,
}

/// A timeline and its node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTimeline {
    /// The mount, as `client list` shows it.
    pub mount: ClientId,
    /// Its host name. The leader fills it in as it answers, if the mount is still listed.
    pub host: Vec<u8>,
    /// Its times.
    pub timeline: Timeline,
}

/// When half, 90% and all of the nodes had come to some point, counted from the first open.
pub type Spread = [Duration; 3];

/// One writing of a file, or of a file for each rank, by all of a job's nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Whose it is.
    pub job: Job,
    /// `None` if it has many.
    pub file: Option<FileId>,
    /// When the first open began.
    pub began: Timestamp,
    /// When the nodes had opened it.
    pub opened: Spread,
    /// When their last writes had returned.
    pub written: Spread,
    /// When they had closed it.
    pub closed: Spread,
    /// All the nodes' writes.
    pub writes: Writes,
    /// How many nodes have reported.
    pub node_count: u32,
    /// All of them or a [sample](Self::thin), in the order in which they were [done](Timeline::done).
    pub nodes: Vec<NodeTimeline>,
}

impl Checkpoint {
    /// Sums up its nodes, and keeps at most `most_nodes` of them.
    pub fn new(
        job: Job,
        file: Option<FileId>,
        mut nodes: Vec<(ClientId, &Timeline)>,
        most_nodes: usize,
    ) -> Self {
        nodes.sort_by_key(|(_, timeline)| timeline.done());
        let began = nodes.iter().map(|(_, timeline)| timeline.began).min().unwrap_or_default();
        let spread = |point: fn(&Timeline) -> Timestamp| {
            let mut times = Vec::from_iter(nodes.iter().map(|(_, timeline)| point(timeline).since(began)));
            times.sort();
            let rank = |percent: usize| (times.len() * percent).div_ceil(100).saturating_sub(1);
            [50, 90, 100].map(|percent| times.get(rank(percent)).copied().unwrap_or_default())
        };
        let (opened, written, closed) =
            (spread(|it| it.opened), spread(|it| it.written), spread(|it| it.closed));
        let mut writes = Writes::default();
        nodes.iter().for_each(|(_, timeline)| writes.add(&timeline.writes));
        let node = |&(mount, timeline): &(_, &Timeline)| NodeTimeline {
            mount,
            host: Vec::new(),
            timeline: timeline.clone(),
        };
        let (node_count, nodes) = (nodes.len() as u32, sample(&nodes, most_nodes).map(node).collect());
        Self { job, file, began, opened, written, closed, writes, node_count, nodes }
    }

    /// Keeps the last few nodes, and others at even steps. The sums and the spreads still cover all.
    pub fn thin(&mut self, most_nodes: usize) {
        self.nodes = sample(&self.nodes, most_nodes).cloned().collect();
    }

    /// From the first open to the last close.
    pub fn took(&self) -> Duration {
        self.closed[2]
    }
}

fn sample<T>(all: &[T], most: usize) -> impl Iterator<Item = &T> {
    let most = most.min(all.len());
    let (earlier, last) = all.split_at(all.len() - LAST_NODES_KEPT.min(most.div_ceil(2)));
    let steps = most - last.len();
    (0..steps).map(move |step| &earlier[step * earlier.len() / steps]).chain(last)
}

/// Asks for checkpoints, the newest first. Each field that is given narrows the answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ListCheckpoints {
    /// A mount puts in its caller, unless that is root and the mount has the whole file system.
    pub uid: Option<u32>,
    /// A `SLURM_JOB_ID`.
    pub job: Option<Vec<u8>>,
    /// Without it, files that one job's nodes each had open at one time count as one checkpoint.
    pub file: Option<FileId>,
    /// The most to list.
    pub most: u32,
    /// The most nodes to list of each. The leader may list fewer.
    pub most_nodes: u32,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lasting(began: u64, seconds: u64) -> Timeline {
        let [began, closed] = [began, began + seconds].map(|seconds| Timestamp(seconds * 1_000_000_000));
        Timeline { began, opened: began, written: closed, closed, ..Timeline::default() }
    }

    #[test]
    fn a_sample_has_the_last_nodes_and_the_spread_covers_all() {
        let timelines = Vec::from_iter((1..=1000).rev().map(|seconds| lasting(5, seconds)));
        let nodes = timelines.iter().map(|it| (ClientId(it.span().as_secs()), it)).collect();
        let checkpoint = Checkpoint::new(Job { id: Vec::new(), uid: 7 }, None, nodes, 12);
        assert_eq!(checkpoint.closed.map(|time| time.as_secs()), [500, 900, 1000]);
        let kept = Vec::from_iter(checkpoint.nodes.iter().map(|node| node.mount.0));
        assert_eq!(kept, [1, 166, 332, 498, 663, 829, 995, 996, 997, 998, 999, 1000]);
    }

    #[test]
    fn files_that_a_node_writes_at_once_share_its_time() {
        let mut timeline = Timeline { starved: Duration::from_secs(3), ..lasting(0, 10) };
        timeline.waited[Activity::Write as usize] = Duration::from_secs(10);
        timeline.absorb(timeline.clone());
        assert_eq!((timeline.time_in_calls().as_secs(), timeline.starved.as_secs()), (10, 3));
    }
}
