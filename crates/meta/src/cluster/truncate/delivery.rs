//! Delivers committed bars, cuts and lifts to their files' groups.
//!
//! The table of pending steps is the queue, so a new leader resumes what an old one began. A cut or a lift is tried
//! until it is complete or its file is buried. A bar gets one attempt and is then lifted, so that a group which is down
//! does not stop the file's writes to the others. Files with the same groups travel together; others do not wait for them.
//!
//! A bar goes to the groups that its file is known to have reached. If the first names a greater width, the wider list is
//! committed, and the bar goes out again: see [`FileEvent::Widened`].
//!
//! Old copies of all the voters can be put back without the service knowing. It must then not lift a bar whose cut it has
//! forgotten. So no cut is sent until the file's first group, the *anchor*, has a stamp from after its commit. And a leader
//! sends nothing for a file until the anchor has taken its own stamp, which the anchor's members refuse if it has forgotten theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cue::Cue;
use engine::{Error, Tables};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{GroupId, Layout, Width};
use protocol::history::Stamp;
use protocol::namespace::{Answer, Refusal};
use protocol::position::RaiseFloors;
use protocol::store::FileState;
use protocol::{FencingToken, FileEvent, FileId, Generation, Sabotage, sabotaged};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::bars::Bars;
use super::cuts;
use super::cuts::{Pending, Step};
use crate::cluster::tables::CUTS;
use crate::cluster::{Command, Service};
use crate::rollback::history;
use crate::{NotLeader, namespace};

/// The most files with the same first group whose steps are in flight. A limit on all files together could be used up
/// by those of a group that is down.
const MOST_FILES: usize = 4096;
/// The most facts in one announcement, unless one file has more groups than that.
const MOST_FACTS: usize = 4096;
/// How often to look for a cut that nobody has hastened.
const LOOK_AGAIN: Duration = Duration::from_secs(1);
/// How long one attempt lasts. The next starts from the groups as they then are.
pub const ATTEMPT: Duration = Duration::from_secs(10);
const RETRY: Duration = Duration::from_millis(200);

type BarId = (FileId, Generation);

/// Steps of files that have the same groups.
struct Parcel {
    /// Taken together with the steps.
    stamp: Stamp,
    groups: Vec<GroupId>,
    steps: Vec<(FileId, Pending)>,
}

impl Parcel {
    fn has_cut(&self) -> bool {
        self.steps.iter().any(|(_, pending)| pending.step == Step::Truncation)
    }
}

/// The files whose steps are being delivered or lifted.
#[derive(Default)]
struct InFlight {
    anchors: BTreeMap<FileId, Option<GroupId>>,
    counts: BTreeMap<Option<GroupId>, usize>,
}

impl InFlight {
    fn insert(&mut self, file: FileId, anchor: Option<GroupId>) {
        self.anchors.insert(file, anchor);
        *self.counts.entry(anchor).or_default() += 1;
    }

    fn remove(&mut self, file: FileId) {
        let anchor = self.anchors.remove(&file).expect("an attempt ends once, after it has begun");
        *self.counts.entry(anchor).or_default() -= 1;
    }
}

impl Service {
    /// Returns once the cut that [`truncate`](crate::cluster::truncate) named is complete, or its file is buried. It is refused
    /// if the service has been restored, and does not know that.
    pub async fn await_cut(&self, file: FileId, generation: Generation) -> Result<Answer<()>, NotLeader> {
        self.hasten_cut(file);
        while let attempt = self.deliveries.next_attempt(file)
            && self.leader.peek(|tables| cuts::pending(tables, file))? == Some(generation)
        {
            _ = timeout(LOOK_AGAIN, attempt).await;
        }
        // Another leader may have replaced this one, and committed the cut.
        let is_complete = |tables: &Tables| cuts::is_complete(tables, file, generation);
        let is_complete = self.leader.peek(is_complete)? || self.leader.read(is_complete).await?;
        Ok(if is_complete { Ok(()) } else { Err(Refusal::Forgotten) })
    }

    /// Returns once the cuts of a file that have been committed so far are complete, or it is buried.
    pub async fn await_cuts(&self, file: FileId) -> Result<(), NotLeader> {
        match self.leader.peek(|tables| cuts::pending(tables, file))? {
            Some(generation) => self.await_cut(file, generation).await.map(drop),
            None => Ok(()),
        }
    }

    /// The same, but if a bar stands, it also waits until that has been lifted or its cut is complete.
    pub async fn await_truncate(&self, file: FileId) -> Result<(), NotLeader> {
        let under_way = || self.leader.peek(|tables| cuts::under_way(tables, file));
        let Some(awaited) = under_way()? else { return Ok(()) };
        while let attempt = self.deliveries.next_attempt(file)
            && under_way()? == Some(awaited)
        {
            _ = timeout(LOOK_AGAIN, attempt).await;
        }
        Ok(())
    }

    /// Has the file's cut sent now, if one is committed.
    pub fn hasten_cut(&self, file: FileId) {
        self.deliveries.add(file);
    }

    pub(in crate::cluster) async fn deliver_cuts(&self) -> Result<(), NotLeader> {
        let (mut in_flight, mut parcels) = (InFlight::default(), FuturesUnordered::new());
        let mut next_look = Instant::now();
        loop {
            let (now, mut due) = (Instant::now(), self.deliveries.take());
            if next_look <= now {
                next_look = now + LOOK_AGAIN;
                self.deliveries.forget_unawaited();
                self.bars.lock().forget_empty_queues();
                self.leader.peek(|tables| {
                    tables
                        .range(CUTS, ..)
                        .try_for_each(|row| row.map(|(file, _)| _ = due.insert(FileId(file))))
                })?;
            }
            let expired = self.bars.lock().take_expired(now);
            due.extend(expired.iter().map(|&(file, _)| file));
            due.retain(|file| !in_flight.anchors.contains_key(file));
            let (unused, ready) =
                self.leader.peek(|tables| pack(tables, due, &mut in_flight, &expired, &self.bars.lock()))?;
            if !unused.is_empty() {
                parcels.push(self.lift(unused).left_future());
            }
            parcels.extend(ready.into_iter().map(|parcel| self.deliver(parcel).right_future()));
            let wake_at = self.bars.lock().next_expiry().map_or(next_look, |expiry| expiry.min(next_look));
            let mut finished = tokio::select! { biased;
                Some(files) = parcels.next() => Some(files),
                () = self.deliveries.until_added() => None,
                () = sleep_until(wake_at) => None,
            };
            while let Some(files) = finished {
                for file in files? {
                    in_flight.remove(file);
                    self.deliveries.note_attempt(file);
                }
                finished = parcels.next().now_or_never().flatten();
            }
        }
    }

    /// Commits the lifts of these bars, unless truncates come first, and gives back the files.
    async fn lift(&self, bars: Vec<BarId>) -> Result<Vec<FileId>, NotLeader> {
        tracing::debug!(rare = Cue::BarLiftedUnused.text(), ?bars);
        let files = bars.iter().map(|&(file, _)| file).collect();
        self.leader.propose(None, Command::LiftBars(bars)).await.map(|_| files)
    }

    /// Makes one attempt, and gives back the files.
    async fn deliver(&self, parcel: Parcel) -> Result<Vec<FileId>, NotLeader> {
        self.learn_groups(&parcel.groups)?;
        let (mut bars, mut ends, mut widenings) = (Vec::new(), Vec::new(), Vec::new());
        for &(file, Pending { generation, size, step, .. }) in &parcel.steps {
            match step {
                Step::WriteBarrier { patience, .. } => {
                    let layout = self.leader.peek(|tables| namespace::layout_of(tables, file))?;
                    // A group that lies within the file's size must get every later cut, because readers take its holes for zeros.
                    let width =
                        layout.as_ref().map(|it| it.width_for(size)).filter(|&width| width > Width::First);
                    widenings.extend(
                        width
                            .zip(layout.as_ref())
                            .map(|(width, it)| (it.first_group(), file, FileEvent::Widened(width))),
                    );
                    bars.push((file, generation, patience, layout));
                }
                Step::Truncation | Step::Lift(_) => ends.push((file, generation)),
            }
        }
        // Tables from before a bar would show the old size, and no open need reveal that they are old.
        let must_reveal = !bars.is_empty() && !sabotaged(Sabotage::TruncateUnrevealed);
        let reveal = async {
            match !must_reveal || timeout(ATTEMPT, self.reveal_opens()).await == Ok(Ok(())) {
                true => Ok(()),
                false => Err(data::Error::Unavailable),
            }
        };
        match futures::try_join!(self.send(&parcel, widenings), reveal) {
            Ok(((states, floors), ())) => {
                let mut wider = Vec::new();
                for (file, generation, patience, layout) in bars {
                    let reached =
                        layout.zip(states.get(&file)).map(|(layout, it)| it.outline.groups_reached(&layout));
                    if let Some(groups) = reached
                        .filter(|it| it.len() > parcel.groups.len() && !sabotaged(Sabotage::IgnoreWidth))
                    {
                        wider.push((file, generation, groups));
                        continue;
                    }
                    tracing::debug!(rare = Cue::BarComplete.text(), %file, %generation);
                    self.bars.lock().note_complete(file, generation, Instant::now() + patience);
                }
                if !wider.is_empty() {
                    tracing::debug!(rare = Cue::BarWidened.text(), files = wider.len());
                    self.leader.propose(None, Command::WidenBars(wider)).await?;
                }
                if parcel.has_cut() {
                    // Otherwise two disks that went back before their next heartbeats could undo the truncate unnoticed.
                    self.raise_synced_floors(floors).await?;
                }
                if !ends.is_empty() {
                    self.leader.propose(None, Command::Complete(ends)).await?;
                }
            }
            Err(error) => {
                tracing::debug!(rare = Cue::CutSentAgain.text(), %error, files = parcel.steps.len());
                if !bars.is_empty() {
                    self.lift(bars.into_iter().map(|(file, generation, ..)| (file, generation)).collect())
                        .await?;
                }
                sleep(RETRY).await;
            }
        }
        Ok(parcel.steps.into_iter().map(|(file, _)| file).collect())
    }

    async fn send(
        &self,
        parcel @ Parcel { stamp, groups, steps }: &Parcel,
        widenings: Vec<(GroupId, FileId, FileEvent)>,
    ) -> data::Result<(BTreeMap<FileId, FileState>, RaiseFloors)> {
        if let Some((&anchor, &(file, _))) = groups.first().zip(steps.first())
            && (parcel.has_cut() || !self.bars.lock().stamped.contains(&anchor))
        {
            self.servers.deliver(*stamp, vec![(anchor, file, FileEvent::NOTHING)]).await?;
            // A member that has joined since may lack the stamp, but then the group is in an epoch that was forgotten too.
            let committed = self.roster().ok().and_then(|roster| Some(roster.group(anchor)?.epoch));
            if self.servers.group(anchor).map(|group| group.epoch) > committed {
                return Err(data::Error::Unavailable);
            }
            self.bars.lock().stamped.insert(anchor);
        }
        let facts =
            steps.iter().flat_map(|(file, pending)| groups.iter().map(|&id| (id, *file, pending.fact())));
        self.servers.deliver(*stamp, facts.chain(widenings).collect()).await
    }

    /// Makes one attempt to make a file's fencing token complete in its groups. Returns whether it succeeded.
    pub async fn deliver_token(
        &self,
        file: FileId,
        layout: &Layout,
        least: Width,
        token: FencingToken,
    ) -> Result<bool, NotLeader> {
        let mut groups = layout.groups_within(least);
        let error = loop {
            self.learn_groups(&groups)?;
            let facts = groups.iter().map(|&group| (group, file, FileEvent::Fenced(token))).collect();
            let reached = match self.servers.deliver(self.leader.peek(history::stamp)?, facts).await {
                Ok((mut states, floors)) => {
                    self.raise_synced_floors(floors).await?;
                    states.remove(&file).unwrap_or_default().outline.groups_reached(layout)
                }
                Err(error) => break error,
            };
            if reached.len() <= groups.len() {
                return Ok(true);
            }
            groups = reached;
        };
        tracing::warn!(%error, %file, "an open or a truncate waits until the file's lapsed writers are fenced");
        sleep(RETRY).await;
        Ok(false)
    }

    /// Tells the data path where these groups are now.
    pub(in crate::cluster) fn learn_groups(&self, groups: &[GroupId]) -> Result<(), NotLeader> {
        let roster = self.roster()?;
        groups.iter().filter_map(|&id| roster.group(id)).for_each(|group| self.servers.learn(group.clone()));
        Ok(())
    }
}

/// The bars to lift, and the parcels to send. An earlier leader's bar is lifted, because it can no longer be used.
fn pack(
    tables: &Tables,
    files: BTreeSet<FileId>,
    in_flight: &mut InFlight,
    expired: &BTreeSet<BarId>,
    bars: &Bars,
) -> Result<(Vec<BarId>, Vec<Parcel>), Error> {
    let (stamp, mut unused) = (history::stamp(tables)?, Vec::new());
    // Cuts go apart, because they wait for the anchor and for readers' leases, and a bar that waits is lifted.
    // So do the bars that members will refuse.
    let mut lines: BTreeMap<(Vec<GroupId>, bool, bool), Vec<_>> = BTreeMap::new();
    for file in files {
        let Some(mut pending) = tables.get(CUTS, &file.0)? else { continue };
        let (anchor, id) = (pending.groups.first().copied(), (file, pending.generation));
        match pending.bar(file) {
            Some(bar) if bar.leadership != stamp.leadership || expired.contains(&id) => unused.push(id),
            Some(bar) if bars.is_complete(file, bar.generation) => continue,
            _ if in_flight.counts.get(&anchor) >= Some(&MOST_FILES) => continue,
            _ => {
                let groups = std::mem::take(&mut pending.groups);
                let key = (groups, pending.step == Step::Truncation, bars.forgotten.contains(&file));
                lines.entry(key).or_default().push((file, pending));
            }
        }
        in_flight.insert(file, anchor);
    }
    let parcels = lines.iter().flat_map(|((groups, ..), steps)| {
        let files = (MOST_FACTS / groups.len().max(1)).max(1);
        steps.chunks(files).map(|steps| Parcel { stamp, groups: groups.clone(), steps: steps.to_vec() })
    });
    Ok((unused, parcels.collect()))
}
