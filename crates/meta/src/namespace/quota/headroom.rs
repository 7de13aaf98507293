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
use protocol::namespace::{Account, GetHeadroom, Headroom, Headrooms, SetAttributes};
use protocol::{FileId, Sabotage, Timestamp, sabotaged};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::checks::entered;
use super::limits::{limited, revision};
use crate::NotLeader;
use crate::namespace::measurer::Measurer;
use crate::namespace::{Change, allocation, answer, entries, usage};

/// Unless a request is urgent, an account's rounds are this many times as far apart as they are long, within these bounds.
const INTERVAL_FACTOR: u32 = 10;
const INTERVAL_MIN: Duration = Duration::from_secs(1);
const INTERVAL_MAX: Duration = Duration::from_secs(3);
/// How long a chown, a link or a rename waits for its file to be measured. It then goes by the last figure.
const MEASURE_TIMEOUT: Duration = Duration::from_secs(1);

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
        Arc::new(Self { measurer, rounds: Mutex::default() })
    }

    pub async fn answer(self: &Arc<Self>, mut call: GetHeadroom) -> Result<Headrooms, NotLeader> {
        call.files.truncate(GetHeadroom::MAX_FILES);
        let (leader, mut ends) = (&self.measurer.leader, Vec::new());
        let read = |tables: &Tables| headrooms(tables, &call.files, leader.now());
        for (file, accounts) in leader.peek(read)?.files {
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

    /// Measures a file that a change would bring under a limit on bytes. Its writer may have closed it only just now.
    pub async fn prepare(&self, change: &Change) -> Result<(), NotLeader> {
        let Some(file) = self.measurer.leader.peek(|tables| arriving_file(tables, change))? else {
            return Ok(());
        };
        timeout(MEASURE_TIMEOUT, Box::pin(self.measurer.measure_now(&[file]))).await.unwrap_or(Ok(()))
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

fn arriving_file(tables: &Tables, change: &Change) -> Result<Option<FileId>, Error> {
    let (file, gainers) = match change {
        Change::Link(call) => (call.id, entered(tables, call.id, None, call.place.parent)?),
        Change::Move(call, _) if call.from.parent != call.to.parent => {
            let Ok(Some(child)) = answer(entries::child(tables, &call.from))? else { return Ok(None) };
            (child.id, entered(tables, child.id, Some(call.from.parent), call.to.parent)?)
        }
        Change::SetAttributes(SetAttributes { id, changes, .. }) => {
            let owners = [changes.uid.map(Account::User), changes.gid.map(Account::Group)];
            (*id, limited(tables, || Ok(owners.into_iter().flatten().collect()))?)
        }
        _ => return Ok(None),
    };
    let is_limited = gainers.iter().any(|row| row.limits.bytes.is_some());
    Ok((is_limited && allocation::is_unmeasured(tables, file)?).then_some(file))
}
