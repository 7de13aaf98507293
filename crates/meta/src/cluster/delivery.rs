//! Delivers committed cuts to their files' groups.
//!
//! The table of pending cuts is the queue, so a new leader resumes what an old one began. A cut is tried
//! until it is complete or its file is buried. Files with the same groups travel together; others do not
//! wait for them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::GroupId;
use protocol::{Cut, Fact, FileId, Generation};
use tokio::time::sleep;
use vault::{Error, Tables};

use super::tables::CUTS;
use super::{Command, Service, cuts};
use crate::Deposed;

/// The most files with the same groups whose cuts are in flight. A limit on all files together could be used up
/// by those of a group that is down.
const MOST_FILES: usize = 4096;
/// The most facts in one announcement, unless one file has more groups than that.
const MOST_FACTS: usize = 4096;
/// How often to look for a cut that nobody has hastened.
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// How long one attempt lasts. The next starts from the groups as they then are.
pub const ATTEMPT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(200);

/// Cuts of files that have the same groups.
struct Parcel {
    groups: Vec<GroupId>,
    cuts: Vec<(FileId, Cut)>,
}

/// The pending cuts of such files.
#[derive(Default)]
struct Line {
    in_flight: usize,
    waiting: Vec<(FileId, Cut)>,
}

impl Service {
    /// Returns once the cut that [`truncate`](super::truncate) named is complete, or its file is buried.
    pub async fn await_cut(&self, file: FileId, generation: Generation) -> Result<(), Deposed> {
        let mut deliveries = self.deliveries.subscribe();
        self.hasten_cuts();
        while !self.leader.peek(|tables| cuts::is_over(tables, file, generation))? {
            _ = tokio::time::timeout(LOOK_AGAIN, deliveries.changed()).await;
        }
        // Then the file is buried, or else this leader was replaced before it could hear of the cut.
        if self.leader.peek(|tables| cuts::generation(tables, file))? < generation {
            self.leader.confirm().await?;
        }
        Ok(())
    }

    /// Returns once the cuts of a file that have been committed so far are complete, or it is buried.
    pub async fn await_cuts(&self, file: FileId) -> Result<(), Deposed> {
        match self.leader.peek(|tables| cuts::pending(tables, file))? {
            Some(generation) => self.await_cut(file, generation).await,
            None => Ok(()),
        }
    }

    /// Has the cuts that are committed sent now.
    pub fn hasten_cuts(&self) {
        self.delivery_bell.notify_one();
    }

    pub(super) async fn deliver_cuts(&self) -> Result<(), Deposed> {
        let mut in_flight = BTreeSet::new();
        let mut parcels = FuturesUnordered::new();
        loop {
            for parcel in self.leader.peek(|tables| pack(tables, &in_flight))? {
                in_flight.extend(parcel.cuts.iter().map(|&(file, _)| file));
                parcels.push(self.deliver(parcel));
            }
            let mut finished = tokio::select! { biased;
                Some(files) = parcels.next() => Some(files),
                () = self.delivery_bell.notified() => None,
                () = sleep(LOOK_AGAIN) => None,
            };
            while let Some(files) = finished {
                files?.iter().for_each(|file| _ = in_flight.remove(file));
                finished = parcels.next().now_or_never().flatten();
            }
        }
    }

    /// Makes one attempt, and gives back the files.
    async fn deliver(&self, parcel: Parcel) -> Result<Vec<FileId>, Deposed> {
        let (roster, servers) = (self.roster()?, &self.servers);
        parcel
            .groups
            .iter()
            .filter_map(|&id| roster.group(id))
            .for_each(|group| servers.learn(group.clone()));

        let facts = |&(file, cut)| parcel.groups.iter().map(move |&group| (group, file, Fact::Cut(cut)));
        match servers.announce(parcel.cuts.iter().flat_map(facts).collect()).await {
            Ok(()) => {
                let delivered = parcel.cuts.iter().map(|(file, cut)| (*file, cut.generation)).collect();
                self.leader.propose(None, Command::Delivered(delivered)).await?;
                self.deliveries.send_replace(());
            }
            Err(error) => {
                tracing::debug!(rare = "cut sent again", %error, files = parcel.cuts.len());
                sleep(RETRY).await;
            }
        }
        Ok(parcel.cuts.into_iter().map(|(file, _)| file).collect())
    }
}

fn pack(tables: &Tables, in_flight: &BTreeSet<FileId>) -> Result<Vec<Parcel>, Error> {
    let mut lines: BTreeMap<Vec<GroupId>, Line> = BTreeMap::new();
    for row in tables.range(CUTS, ..) {
        let (file, pending) = row?;
        let line = lines.entry(pending.groups).or_default();
        if in_flight.contains(&FileId(file)) {
            line.in_flight += 1;
        } else if line.waiting.len() < MOST_FILES {
            line.waiting.push((FileId(file), pending.cut));
        }
    }
    let parcels = lines.iter().flat_map(|(groups, Line { in_flight, waiting })| {
        let cuts = &waiting[..waiting.len().min(MOST_FILES.saturating_sub(*in_flight))];
        let files = (MOST_FACTS / groups.len().max(1)).max(1);
        cuts.chunks(files).map(|cuts| Parcel { groups: groups.clone(), cuts: cuts.to_vec() })
    });
    Ok(parcels.collect())
}
