//! The leader's memory of recent checkpoints: see [`protocol::timelines`]. None of it is in Raft.
//!
//! Each user has a shelf. When it is over its bound, or is the fullest while all together are over theirs, it gives up in this order:
//!
//! 1. its oldest minor checkpoint, if it has more than a few;
//! 2. most of the nodes of its oldest large checkpoint, whose sums and spreads stay exact;
//! 3. its oldest checkpoint.
//!
//! So an `untar` pushes out no real checkpoint, and one user pushes out nothing of another who has less.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::mounts::Job;
use protocol::timelines::{Checkpoint, ListCheckpoints, Reported, Timeline};
use protocol::{ClientId, FileId, Timestamp};

const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// A timeline takes under 1 KiB with its entry and its servers, so all of them take under 128 MiB.
const TIMELINES_MAX: usize = 1 << 17;
const USERS_TIMELINES_MAX: usize = 1 << 15;
/// So many minor checkpoints outlast a user's older real ones.
const MINOR_KEPT: usize = 256;
/// A week of checkpoints that are 20 minutes apart then takes half of a shelf.
const THINNED_NODES: usize = 32;
/// A node that opens a file this soon after all others have closed it is late for the same checkpoint.
const LATE_NODE_MAX: Duration = Duration::from_secs(5);
/// Bounds on one reply.
const LISTED_MAX: usize = 512;
const NODES_LISTED_MAX: usize = 4096;

/// A file, and when the checkpoint's first report began.
type Key = (Option<FileId>, Timestamp);

#[derive(Default)]
pub(crate) struct Checkpoints {
    shelves: BTreeMap<u32, Shelf>,
    timelines: usize,
}

#[derive(Default)]
struct Shelf {
    entries: BTreeMap<Key, Entry>,
    /// The keys, reversed so that the oldest is first: of all entries, of the minor ones, and of those that can be thinned.
    by_age: BTreeSet<(Timestamp, Option<FileId>)>,
    minor: BTreeSet<(Timestamp, Option<FileId>)>,
    large: BTreeSet<(Timestamp, Option<FileId>)>,
    timelines: usize,
}

struct Entry {
    job: Job,
    began: Timestamp,
    closed: Timestamp,
    is_minor: bool,
    body: Body,
}

enum Body {
    /// By mount. A map would take room for eleven timelines at once.
    Whole(Vec<(ClientId, Timeline)>),
    Thinned(Box<Checkpoint>),
}

impl Entry {
    fn len(&self) -> usize {
        match &self.body {
            Body::Whole(nodes) => nodes.len(),
            Body::Thinned(checkpoint) => checkpoint.nodes.len(),
        }
    }

    /// How far a timeline is from this entry in time, if it may belong here. The job of a process that ended at once is unknown.
    fn distance(&self, mount: ClientId, job: &Job, timeline: &Timeline) -> Option<Duration> {
        let Body::Whole(nodes) = &self.body else { return None };
        let gap = timeline.began.since(self.closed).max(self.began.since(timeline.closed));
        let is_same_job = self.job == *job || self.job.id.is_empty() || job.id.is_empty();
        let is_new_node = nodes.binary_search_by_key(&mount, |&(mount, _)| mount).is_err();
        // With no job to go by, only files that are open at once belong together.
        let may_be_late = is_new_node && !job.id.is_empty() && self.job == *job;
        (is_same_job && (gap.is_zero() || may_be_late && gap <= LATE_NODE_MAX)).then_some(gap)
    }

    fn add(&mut self, mount: ClientId, job: Job, timeline: Timeline) {
        let Body::Whole(nodes) = &mut self.body else { return };
        (self.began, self.closed) = (self.began.min(timeline.began), self.closed.max(timeline.closed));
        self.is_minor &= timeline.is_minor() && nodes.is_empty();
        if self.job.id.is_empty() {
            self.job = job;
        }
        match nodes.binary_search_by_key(&mount, |&(mount, _)| mount) {
            Ok(place) => nodes[place].1.absorb(timeline),
            Err(place) => nodes.insert(place, (mount, timeline)),
        }
    }

    fn sum_up(&self, file: Option<FileId>, most_nodes: usize) -> Checkpoint {
        match &self.body {
            Body::Whole(nodes) => {
                let nodes = nodes.iter().map(|(mount, timeline)| (*mount, timeline)).collect();
                Checkpoint::new(self.job.clone(), file, nodes, most_nodes)
            }
            Body::Thinned(checkpoint) => {
                let mut checkpoint = Checkpoint::clone(checkpoint);
                checkpoint.thin(most_nodes);
                checkpoint
            }
        }
    }

    fn only_node(&self) -> Option<&(ClientId, Timeline)> {
        match &self.body {
            Body::Whole(nodes) if nodes.len() == 1 => nodes.first(),
            _ => None,
        }
    }
}

impl Shelf {
    fn take(&mut self, (file, time): Key) -> Option<Entry> {
        let entry = self.entries.remove(&(file, time))?;
        for index in [&mut self.by_age, &mut self.minor, &mut self.large] {
            index.remove(&(time, file));
        }
        self.timelines -= entry.len();
        Some(entry)
    }

    fn put(&mut self, (file, time): Key, entry: Entry) {
        self.by_age.insert((time, file));
        self.minor.extend((entry.is_minor || file.is_none()).then_some((time, file)));
        self.large.extend((entry.len() > THINNED_NODES).then_some((time, file)));
        self.timelines += entry.len();
        self.entries.insert((file, time), entry);
    }

    /// Joins a timeline to the nearest entry that it may belong to, or begins a new one.
    fn note(&mut self, mount: ClientId, Reported { job, file, timeline, .. }: Reported) {
        let mut key = (file, timeline.began);
        let earlier = self.entries.range((file, Timestamp(0))..key).rev().take(2);
        let later = self.entries.range(key..=(file, Timestamp(u64::MAX))).take(2);
        let near =
            earlier.chain(later).filter_map(|(&key, it)| Some((it.distance(mount, &job, &timeline)?, key)));
        let nearest = near.min().and_then(|(_, key)| Some((key, self.take(key)?)));
        let (key, mut entry) = nearest.unwrap_or_else(|| {
            while self.entries.contains_key(&key) {
                key.1.0 = key.1.0.wrapping_add(1);
            }
            let (began, closed, body) = (timeline.began, timeline.closed, Body::Whole(Vec::with_capacity(1)));
            (key, Entry { job: job.clone(), began, closed, is_minor: true, body })
        });
        entry.add(mount, job, timeline);
        self.put(key, entry);
    }

    fn shrink(&mut self) {
        let minor = self.minor.first().filter(|_| self.minor.len() > MINOR_KEPT);
        let (large, oldest) = (self.large.first().filter(|_| minor.is_none()), self.by_age.first());
        let (Some(&(time, file)), is_thinned) = (minor.or(large).or(oldest), large.is_some()) else { return };
        if let Some(entry) = self.take((file, time)).filter(|_| is_thinned) {
            let body = Body::Thinned(Box::new(entry.sum_up(file, THINNED_NODES)));
            self.put((file, time), Entry { body, ..entry });
        }
    }

    /// Its checkpoints that a query asks for, each as one entry or as the files of a job's ranks.
    fn select(&self, query: &ListCheckpoints) -> Vec<Vec<(Option<FileId>, &Entry)>> {
        let is_wanted = |(_, entry): &(_, &Entry)| query.job.as_ref().is_none_or(|id| entry.job.id == *id);
        if query.file.is_some() {
            let all = self.entries.range((query.file, Timestamp(0))..=(query.file, Timestamp(u64::MAX)));
            return all.map(|(key, entry)| (key.0, entry)).filter(is_wanted).map(|it| vec![it]).collect();
        }
        let all = self.by_age.iter().map(|&(time, file)| (file, &self.entries[&(file, time)]));
        // The group that each job's next file may join, and when the first of its files was closed. A log is no part of a checkpoint.
        let (mut groups, mut open) = (Vec::<Vec<_>>::new(), BTreeMap::<_, (usize, Timestamp)>::new());
        for (file, entry) in all.filter(is_wanted) {
            if entry.only_node().is_some() && !entry.job.id.is_empty() {
                let (group, closed) = open.entry((&entry.job.id, entry.is_minor)).or_default();
                if entry.began < *closed {
                    *closed = entry.closed.min(*closed);
                    groups[*group].push((file, entry));
                    continue;
                }
                (*group, *closed) = (groups.len(), entry.closed);
            }
            groups.push(vec![(file, entry)]);
        }
        groups
    }
}

impl Checkpoints {
    pub(crate) fn note(&mut self, mount: ClientId, reported: Reported) {
        let uid = reported.job.uid;
        self.change(uid, |shelf| {
            shelf.note(mount, reported);
            while shelf.timelines > USERS_TIMELINES_MAX {
                shelf.shrink();
            }
        });
        while self.timelines > TIMELINES_MAX
            && let Some((&fullest, _)) = self.shelves.iter().max_by_key(|(_, shelf)| shelf.timelines)
        {
            self.change(fullest, Shelf::shrink);
        }
    }

    pub(crate) fn forget_old(&mut self, now: Timestamp) {
        for uid in Vec::from_iter(self.shelves.keys().copied()) {
            self.change(uid, |shelf| {
                while let Some(&(time, file)) = shelf.by_age.first().filter(|it| now.since(it.0) > KEPT_FOR) {
                    shelf.take((file, time));
                }
            });
        }
    }

    fn change(&mut self, uid: u32, change: impl FnOnce(&mut Shelf)) {
        let shelf = self.shelves.entry(uid).or_default();
        self.timelines -= shelf.timelines;
        change(shelf);
        self.timelines += shelf.timelines;
        if shelf.entries.is_empty() {
            self.shelves.remove(&uid);
        }
    }

    /// Unless the query names a file, minor checkpoints are listed only if there are no others.
    pub(crate) fn list(&self, query: &ListCheckpoints) -> Vec<Checkpoint> {
        let shelves = self.shelves.range(query.uid.map_or(0..=u32::MAX, |uid| uid..=uid));
        let mut groups = Vec::from_iter(shelves.flat_map(|(_, shelf)| shelf.select(query)));
        let is_real = |group: &Vec<(_, &Entry)>| !group[0].1.is_minor;
        if query.file.is_none() && groups.iter().any(is_real) {
            groups.retain(is_real);
        }
        groups.sort_by_cached_key(|group| Reverse(group.iter().map(|(_, entry)| entry.closed).max()));
        groups.truncate(LISTED_MAX.min(query.most as usize));
        let most_nodes = (NODES_LISTED_MAX / groups.len().max(1)).min(query.most_nodes as usize).max(1);
        groups.iter().map(|group| sum_up(group, most_nodes)).collect()
    }
}

fn sum_up(group: &[(Option<FileId>, &Entry)], most_nodes: usize) -> Checkpoint {
    if let [(file, entry)] = group {
        return entry.sum_up(*file, most_nodes);
    }
    let mut nodes = BTreeMap::<ClientId, Timeline>::new();
    for (mount, timeline) in group.iter().filter_map(|(_, entry)| entry.only_node()) {
        nodes
            .entry(*mount)
            .and_modify(|own| own.absorb(timeline.clone()))
            .or_insert_with(|| timeline.clone());
    }
    let nodes = nodes.iter().map(|(&mount, timeline)| (mount, timeline)).collect();
    Checkpoint::new(group[0].1.job.clone(), None, nodes, most_nodes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    fn report(uid: u32, file: u64, seconds: std::ops::Range<u64>, bytes: u64) -> Reported {
        let [began, closed] = [seconds.start, seconds.end].map(|seconds| Timestamp(seconds * SECOND));
        let mut timeline = Timeline { began, opened: began, written: closed, closed, ..Timeline::default() };
        timeline.writes.by_size[4].bytes = bytes;
        Reported { serial: 0, job: Job { id: b"4711".into(), uid }, file: Some(FileId(file)), timeline }
    }

    fn list(all: &Checkpoints, uid: u32, file: Option<u64>) -> Vec<Checkpoint> {
        all.list(&ListCheckpoints {
            uid: Some(uid),
            job: None,
            file: file.map(FileId),
            most: 999,
            most_nodes: 9999,
        })
    }

    fn node_counts(listed: &[Checkpoint]) -> Vec<u32> {
        listed.iter().map(|checkpoint| checkpoint.node_count).collect()
    }

    #[test]
    fn reports_in_any_order_make_one_checkpoint_for_each_writing_of_a_file() {
        let mut all = Checkpoints::default();
        for (mount, seconds) in [(1, 10..11), (1, 13..14), (2, 13..15), (2, 10..12), (3, 17..18)] {
            all.note(ClientId(mount), report(7, 2, seconds, 1 << 30));
        }
        assert_eq!(node_counts(&list(&all, 7, Some(2))), [3, 2]);
        assert!(list(&all, 8, Some(2)).is_empty() && list(&all, 8, None).is_empty());
    }

    #[test]
    fn a_file_for_each_rank_is_one_checkpoint_of_the_job() {
        let mut all = Checkpoints::default();
        all.note(ClientId(0), report(7, 999, 0..500, 100));
        for file in 0..128 {
            let began = file / 64 * 100;
            all.note(ClientId(file % 4), report(7, file, began..began + 9, 1 << 30));
        }
        let listed = list(&all, 7, None);
        assert_eq!(node_counts(&listed), [4, 4]);
        assert_eq!((listed[0].file, listed[0].writes.total().bytes), (None, 64 << 30));
    }

    #[test]
    fn a_week_of_checkpoints_by_1024_nodes_fits_and_outlasts_floods_of_files() {
        let mut all = Checkpoints::default();
        for (nth, mount) in (0..504).flat_map(|nth| (0..1024).map(move |mount| (nth, mount))) {
            all.note(ClientId(mount), report(7, 2, nth * 1200..nth * 1200 + 1 + mount / 100, 1 << 30));
        }
        for file in 10..200_000 {
            all.note(ClientId(0), report(7, file, 604_000..604_000, 100));
            all.note(ClientId(0), report(100 + file as u32 % 5, file, 604_000..604_000, 1 << 30));
        }
        assert!(all.timelines <= TIMELINES_MAX);
        let listed = list(&all, 7, Some(2));
        assert_eq!(node_counts(&listed), [1024; 504]);
        assert!(listed.iter().all(|it| it.took().as_secs() == 11 && it.writes.total().bytes == 1 << 40));
        all.forget_old(Timestamp(3 * 604_800 * SECOND));
        assert_eq!((all.timelines, all.shelves.len()), (0, 0));
    }
}
