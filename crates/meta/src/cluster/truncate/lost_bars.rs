//! Ends the bars that servers report and that the service has no step for.
//!
//! A restore leaves such bars. The forgotten history may have used one, and its cut may have reached only some groups, or
//! only one member. To lift the bar then would let writes in that the cut erases when it spreads. So the leader asks the
//! file's members. If one has the cut, it goes to all the groups. The bar is lifted only once every member has said that
//! it has none. A member that is down therefore keeps the file barred until it returns, is replaced or is removed.
//!
//! Nothing of this is committed, because the answer cannot change: a later leader that asks again gets the same.
//! The same path serves a member that has merely missed the end of a bar, and that its peers cannot tell.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::history::Era;
use protocol::{FileEvent, FileId, Generation};
use tokio::time::{Instant, sleep_until};

use super::cuts;
use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::{Command, Service, tombstones};
use crate::rollback::history;
use crate::{NotLeader, namespace};

/// How often the reports are looked at.
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// A report is up to a heartbeat old, so a bar of this era is looked into only once it has been reported for this long.
const REPORT_AGE: Duration = Duration::from_secs(5);
/// The most bars that are looked into at a time.
const IN_FLIGHT_MAX: usize = 256;

impl Service {
    pub(in crate::cluster) async fn end_lost_bars(&self) -> Result<(), NotLeader> {
        let (mut first_seen, mut in_flight) = (BTreeMap::new(), BTreeSet::new());
        let mut attempts = FuturesUnordered::new();
        loop {
            let (now, reported) = (Instant::now(), self.reported_bars());
            first_seen.retain(|bar, _| reported.contains(bar));
            let forgotten = reported.iter().filter(|(_, bar)| Era::of_generation(*bar) < self.leader.era());
            self.bars.lock().forgotten = forgotten.map(|&(file, _)| file).collect();
            let mut due = Vec::new();
            for id @ (file, bar) in reported.into_iter().filter(|id| !in_flight.contains(id)) {
                let since = *first_seen.entry(id).or_insert(now);
                let is_due = Era::of_generation(bar) < self.leader.era() || now >= since + REPORT_AGE;
                if is_due && self.pending(file)?.is_none_or(|pending| pending.generation != bar) {
                    due.push((since, id));
                }
            }
            // Those that have just been tried go last.
            due.sort();
            for (_, id @ (file, bar)) in due.into_iter().take(IN_FLIGHT_MAX - in_flight.len()) {
                in_flight.insert(id);
                attempts.push(async move { self.end_lost_bar(file, bar).await.map(|()| id) });
            }
            loop {
                let id = tokio::select! { biased;
                    Some(id) = attempts.next() => id?,
                    () = sleep_until(now + LOOK_PERIOD) => break,
                };
                in_flight.remove(&id);
                first_seen.remove(&id);
            }
        }
    }

    fn reported_bars(&self) -> BTreeSet<(FileId, Generation)> {
        let attendance = self.attendance.lock();
        let recent = attendance.pulses.values().filter(|pulse| pulse.heard.elapsed() < REPORT_AGE);
        recent.flat_map(|pulse| pulse.report.bars.iter().copied()).collect()
    }

    /// Makes one attempt.
    async fn end_lost_bar(&self, file: FileId, bar: Generation) -> Result<(), NotLeader> {
        if self.leader.read(|tables| cuts::may_issue(tables, file, bar)).await? {
            self.leader.propose(None, Command::SkipBar(file, bar)).await?;
        }
        let is_own = self.pending(file)?.is_some_and(|pending| pending.generation == bar);
        if is_own || self.leader.peek(|tables| tombstones::is_buried(tables, file))? {
            return Ok(());
        }
        let roster = self.roster()?;
        let predates_layout = Era::of_generation(bar) < self.leader.era()
            && self.leader.peek(|tables| namespace::is_salvaged(tables, file))?;
        let known = self.leader.peek(|tables| namespace::layout_of(tables, file))?;
        let groups = match known.filter(|_| !predates_layout) {
            Some(layout) => layout.groups,
            // The file is newer than the restored metadata, so it may be in any group.
            None if roster.unreported == 0 => roster.groups.iter().map(|group| group.id).collect(),
            None => return Ok(()),
        };
        self.learn_groups(&groups)?;
        let stamp = self.leader.peek(history::stamp)?;
        let end = async {
            let cut = self.servers.find_cut(stamp, file, bar, &groups).await?;
            let fact = cut
                .filter(|cut| cut.generation >= bar)
                .map_or(FileEvent::Lift(bar, cut), FileEvent::Truncation);
            self.servers
                .deliver(stamp, groups.iter().map(|&id| (id, file, fact)).collect())
                .await
                .map(|_| fact)
        };
        match end.await {
            Ok(fact) => tracing::info!(%file, ?fact, "ended a truncate that servers were still waiting for"),
            Err(error) => tracing::debug!(%file, %bar, %error, "cannot end a truncate yet"),
        }
        Ok(())
    }
}

/// What `status` says while a forgotten bar stands.
pub fn finding(survey: &ClusterSnapshot) -> Option<String> {
    let pulses = survey.roster.servers.keys().filter_map(|&server| survey.live(server));
    let bars = pulses.flat_map(|pulse| &pulse.report.bars);
    let files = bars.filter(|(_, bar)| Era::of_generation(*bar) < survey.roster.era).map(|(file, _)| file);
    let files = BTreeSet::from_iter(files);
    files.first().map(|first| {
        format!(
            "writes to {} files, such as inode {first}, wait because a truncate was under way when the metadata was \
             restored; start every storage server, or `stripeline server remove` one that is gone for good",
            files.len()
        )
    })
}
