//! Tells writers what is left of their accounts' limits on bytes: see [`GetHeadroom`].
//!
//! Clients name the files that they have written, so idle files cost nothing. Each account has one *round* of measurement under
//! way at a time, and all requests that arrive meanwhile share the next. So the work does not grow with the number of clients,
//! and one account's many files delay no other account.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use engine::{Error, Tables};
use parking_lot::Mutex;
use protocol::namespace::{Account, Answer, GetHeadroom, Headroom, Headrooms, Rename};
use protocol::{FileId, Sabotage, Timestamp, sabotaged};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::arrivals;
use super::edges::TreeSearch;
use super::limits::{are_in_use, limited, revision};
use crate::NotLeader;
use crate::namespace::measurer::Measurer;
use crate::namespace::{Change, allocation, answer, usage};

/// Unless a request is urgent, an account's rounds are this many times as far apart as they are long, within these bounds.
const INTERVAL_FACTOR: u32 = 10;
const INTERVAL_MIN: Duration = Duration::from_secs(1);
const INTERVAL_MAX: Duration = Duration::from_secs(3);
/// How long a chown, a link, a rename or a restore waits for its files to be measured. It then goes by the last figures.
const MEASURE_TIMEOUT: Duration = Duration::from_secs(3);
/// The measurer comes to a truncated file by itself within this time, even if the file stays open.
const CUT_MEMORY: Duration = Duration::from_secs(90);

/// The limits on these files' bytes, by the counters as they are.
pub fn headrooms(tables: &Tables, files: &[FileId], now: Timestamp) -> Result<Headrooms, Error> {
    let mut found = Headrooms { revision: revision(tables)?, ..Headrooms::default() };
    for &file in files {
        for row in limited(tables, || usage::accounts_of(tables, file))? {
            let Some(limit) = row.limits.bytes else { continue };
            let bytes = limit.saturating_sub(usage::used(tables, row.account)?.bytes);
            found.files.entry(file).or_default().push(row.account);
            found.accounts.insert(row.account, Headroom { bytes, is_freeing: row.is_freeing(now) });
        }
    }
    Ok(found)
}

/// The leader's half.
pub struct Surveyor {
    measurer: Arc<Measurer>,
    /// The next round of each account that has a task.
    rounds: Mutex<BTreeMap<Account, Round>>,
    /// The limited files that have lately been truncated, and when. One with holes is charged too much until it is measured.
    cut: Mutex<BTreeMap<(Account, FileId), Instant>>,
}

#[derive(Default)]
struct Round {
    files: BTreeSet<FileId>,
    urgent: Arc<Notify>,
    /// Nothing is sent: it closes when the round is over.
    end: watch::Sender<()>,
}

impl Surveyor {
    pub fn new(measurer: Arc<Measurer>) -> Arc<Self> {
        Arc::new(Self { measurer, rounds: Mutex::default(), cut: Mutex::default() })
    }

    pub async fn answer(self: &Arc<Self>, mut call: GetHeadroom) -> Result<Headrooms, NotLeader> {
        call.files.truncate(GetHeadroom::MAX_FILES);
        let (leader, mut ends) = (&self.measurer.leader, Vec::new());
        let read = |tables: &Tables| headrooms(tables, &call.files, leader.now());
        let found = leader.peek(read)?;
        for (account, file) in
            self.overcharged(found.accounts.into_keys().filter(|_| call.is_urgent).collect()).await?
        {
            ends.push(self.join_round(account, file, true));
        }
        for (file, accounts) in found.files {
            if leader.peek(|tables| allocation::is_unmeasured(tables, file))?
                && !sabotaged(Sabotage::HeadroomUnmeasured)
            {
                ends.push(self.join_round(accounts[0], file, call.is_urgent));
            }
        }
        for mut end in ends {
            let _is_over = end.changed().await;
        }
        leader.read(read).await
    }

    /// Call it before any change. It measures the files that the change would bring under a limit on bytes, because they may be
    /// open, or only just closed.
    pub async fn prepare(self: &Arc<Self>, change: &Change) -> Result<(), NotLeader> {
        let leader = &self.measurer.leader;
        if !leader.peek(are_in_use)? {
            return Ok(());
        }
        change.truncated_file().map_or(Ok(()), |file| self.note_cut(file))?;
        let (mut files, mut accounts) = (Vec::new(), BTreeSet::new());
        for (file, mut gainers) in leader.peek(|tables| arrivals::of(tables, change))? {
            gainers.retain(|row| row.limits.bytes.is_some());
            if !gainers.is_empty() && leader.peek(|tables| allocation::is_unmeasured(tables, file))? {
                files.push(file);
            }
            accounts.extend(gainers.iter().map(|row| row.account));
        }
        files.extend(Box::pin(self.overcharged(accounts)).await?.into_iter().map(|(_, file)| file));
        self.measure_briefly(&files).await
    }

    /// Call it before a rename. It measures the files of a tree that would cross a limited directory's edge, or refuses the tree.
    pub async fn prepare_trees(&self, call: &Rename) -> Result<Answer<()>, NotLeader> {
        let leader = &self.measurer.leader;
        for top in leader.peek(|tables| arrivals::crossing_trees(tables, call))? {
            let mut search = TreeSearch::new(top);
            loop {
                match leader.peek(|tables| answer(search.advance(tables)))? {
                    Ok(true) => tokio::task::yield_now().await,
                    Ok(false) => break,
                    Err(refusal) => return Ok(Err(refusal)),
                }
            }
            self.measure_briefly(&search.unmeasured).await?;
        }
        Ok(Ok(()))
    }

    async fn measure_briefly(&self, files: &[FileId]) -> Result<(), NotLeader> {
        timeout(MEASURE_TIMEOUT, Box::pin(self.measurer.measure_now(files))).await.unwrap_or(Ok(()))
    }

    fn note_cut(self: &Arc<Self>, file: FileId) -> Result<(), NotLeader> {
        let (leader, now) = (&self.measurer.leader, Instant::now());
        // A file that is charged only for bytes without holes is charged rightly after any truncate.
        if leader.peek(|tables| {
            Ok(allocation::charged(tables, file)? <= allocation::bounds(tables, file)?.solid)
        })? {
            return Ok(());
        }
        for row in leader.peek(|tables| limited(tables, || usage::accounts_of(tables, file)))? {
            let (surveyor, key) = (self.clone(), (row.account, file));
            self.cut.lock().insert(key, now);
            leader.host().detach(async move {
                sleep(CUT_MEMORY).await;
                let mut cut = surveyor.cut.lock();
                if cut.get(&key) == Some(&now) {
                    cut.remove(&key);
                }
            });
        }
        Ok(())
    }

    /// The files of these accounts that may be charged for bytes which have been cut off. It waits a little for their truncates
    /// to reach the servers, because a measurement is void until then.
    async fn overcharged(&self, accounts: BTreeSet<Account>) -> Result<Vec<(Account, FileId)>, NotLeader> {
        let of = |account| {
            Vec::from_iter(
                self.cut.lock().range((account, FileId(0))..=(account, FileId(u64::MAX))).map(|it| *it.0),
            )
        };
        let (mut found, deadline) = (Vec::new(), Instant::now() + INTERVAL_MIN);
        for (account, file) in Vec::from_iter(accounts.into_iter().flat_map(of)) {
            if self.measurer.leader.peek(|tables| allocation::is_unmeasured(tables, file))? {
                timeout_at(deadline, self.measurer.cluster.await_truncate(file)).await.unwrap_or(Ok(()))?;
                found.push((account, file));
            }
        }
        Ok(found)
    }

    fn join_round(self: &Arc<Self>, account: Account, file: FileId, is_urgent: bool) -> watch::Receiver<()> {
        let mut rounds = self.rounds.lock();
        let round = rounds.entry(account).or_insert_with(|| {
            self.measurer.leader.host().detach(self.clone().make_rounds(account));
            Round::default()
        });
        round.files.insert(file);
        if is_urgent {
            round.urgent.notify_one();
        }
        round.end.subscribe()
    }

    /// Ends once nobody has asked for a round.
    async fn make_rounds(self: Arc<Self>, account: Account) {
        while let Some((Round { files, end, .. }, next_is_urgent)) = self.begin_round(account) {
            let began = Instant::now();
            // If this node no longer leads, the requests find that out.
            let _is_deposed = self.measurer.measure_now(&Vec::from_iter(files)).await;
            drop(end);
            let interval = (began.elapsed() * INTERVAL_FACTOR).clamp(INTERVAL_MIN, INTERVAL_MAX);
            sleep(began.elapsed().min(INTERVAL_MIN)).await;
            let _is_due = timeout_at(began + interval, next_is_urgent.notified()).await;
        }
    }

    fn begin_round(&self, account: Account) -> Option<(Round, Arc<Notify>)> {
        let mut rounds = self.rounds.lock();
        let round = rounds.remove(&account).filter(|round| !round.files.is_empty())?;
        Some((round, rounds.entry(account).or_default().urgent.clone()))
    }
}
