//! The leader's half of permits: asking clients to give them back, and telling clients when they can have one.
//!
//! Nothing here is committed, because it all follows from the tables: a permit is recalled while its file is in
//! conflict (see [`super::permits`]). A client that does not answer loses its lease, which ends its permits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cue::Cue;
use engine::Tables;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{AwaitNotices, Hold, HoldId, LeaseId, Notices, PermitId};
use tokio::sync::watch;
use tokio::time::timeout;

use super::{holds, permits};
use crate::{Leader, NotLeader, cluster};

/// A client's wanted files are checked at intervals that double from the first of these to the second.
const OFFER_INTERVAL_MIN: Duration = Duration::from_millis(20);
const OFFER_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// A waiter reads the tables at least this often, because a permit can end by a commit whose caller has gone.
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Recalls {
    leader: Leader,
    /// Taken before the tables, never after.
    inboxes: Mutex<BTreeMap<LeaseId, watch::Sender<Inbox>>>,
    /// Those who wait on one file take turns, so that only one of them reads the tables each time a permit ends.
    turns: Mutex<BTreeMap<FileId, Weak<tokio::sync::Mutex<()>>>>,
    permit_ended: watch::Sender<()>,
}

#[derive(Default)]
struct Inbox {
    /// It may include permits that have ended.
    recalled: BTreeMap<PermitId, (FileId, HoldId)>,
    /// Counts the client's requests. Each one ends the one before, which the client has abandoned.
    requests: u64,
}

impl Recalls {
    /// Takes over the recalls that an earlier leader did not finish.
    pub fn new(leader: Leader) -> Result<Self, NotLeader> {
        let files = leader.peek(permits::files)?;
        let (inboxes, turns, permit_ended) = Default::default();
        let recalls = Self { leader, inboxes, turns, permit_ended };
        recalls.start(files)?;
        Ok(recalls)
    }

    /// Recalls the permits of those files that are in conflict. Returns whether any is.
    pub fn start(&self, files: impl IntoIterator<Item = FileId>) -> Result<bool, NotLeader> {
        let mut inboxes = self.inboxes.lock();
        self.leader.peek(|tables| {
            let mut any = false;
            for file in files {
                if !permits::is_in_conflict(tables, file)? {
                    continue;
                }
                any = true;
                for issued in permits::on(tables, file) {
                    let permits::Issued { hold, id, .. } = issued?;
                    let post = |inbox: &mut Inbox| inbox.recalled.insert(id, (file, hold.id)).is_none();
                    // The later permits were recalled together with this one. Any that was not is the first one soon.
                    if !inboxes.entry(hold.lease).or_default().send_if_modified(post) {
                        break;
                    }
                }
            }
            Ok(any)
        })
    }

    /// Returns once the file has been out of conflict at some moment during the call.
    pub async fn finish(&self, file: FileId) -> Result<(), NotLeader> {
        // A leader that has been replaced may not know of the caller's hold.
        self.leader.confirm().await?;
        let turn = self.turn(file);
        let _turn = turn.lock().await;
        let mut permit_ended = self.permit_ended.subscribe();
        while self.start([file])? {
            tracing::debug!(rare = Cue::OpenWaitsForARecall.text(), %file);
            let _timed_out = timeout(RECHECK_INTERVAL, permit_ended.changed()).await;
        }
        Ok(())
    }

    /// Call it after a commit that may have ended a permit.
    pub fn wake_waiters(&self) {
        self.permit_ended.send_replace(());
    }

    /// Waits until there is news for a client.
    pub async fn await_notices(
        &self,
        call: AwaitNotices,
        cluster: &cluster::Service,
    ) -> Result<Notices, NotLeader> {
        let AwaitNotices { lease, heard, mut wanted } = call;
        wanted.truncate(AwaitNotices::MAX_WANTED);
        let heard = BTreeSet::from_iter(heard);
        let (mut inbox, request) = self.subscribe(lease)?;
        let mut interval = OFFER_INTERVAL_MIN;
        loop {
            let recalled = inbox.borrow_and_update().recalled.clone();
            let may_offer = !wanted.is_empty() && cluster.is_sure(cluster::Doubt::Opens)?;
            let on_offer = if may_offer { &wanted[..] } else { &[] };
            let notices = self.leader.peek(|tables| notices(tables, lease, recalled, on_offer))?;
            let is_news =
                !notices.offers.is_empty() || notices.recalls.iter().any(|(_, id)| !heard.contains(id));
            if is_news || inbox.borrow().requests != request {
                return Ok(notices);
            }
            let woken = match wanted.is_empty() {
                true => inbox.changed().await,
                false => timeout(interval, inbox.changed()).await.unwrap_or(Ok(())),
            };
            if woken.is_err() {
                return Ok(notices);
            }
            interval = (interval * 2).min(OFFER_INTERVAL_MAX);
        }
    }

    /// Forgets the leases that have ended, and the files that nobody waits on, for as long as this node leads.
    pub async fn keep_tidy(&self) -> Result<(), NotLeader> {
        loop {
            tokio::time::sleep(protocol::namespace::LEASE_TIME).await;
            self.turns.lock().retain(|_, turn| turn.strong_count() > 0);
            let mut inboxes = self.inboxes.lock();
            let leases = BTreeSet::from_iter(self.leader.peek(holds::leases)?);
            inboxes.retain(|lease, _| leases.contains(lease));
        }
    }

    fn turn(&self, file: FileId) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.turns.lock();
        let turn = turns.get(&file).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(file, Arc::downgrade(&turn));
        turn
    }

    /// Begins a client's request, and drops its recalls of permits that have ended.
    fn subscribe(&self, lease: LeaseId) -> Result<(watch::Receiver<Inbox>, u64), NotLeader> {
        let mut inboxes = self.inboxes.lock();
        let sender = inboxes.entry(lease).or_default();
        let recalled = sender.borrow().recalled.clone();
        let standing = self.leader.peek(|tables| notices(tables, lease, recalled, &[]))?.recalls;
        let standing = BTreeSet::from_iter(standing.into_iter().map(|(_, id)| id));
        sender.send_modify(|inbox| {
            inbox.recalled.retain(|id, _| standing.contains(id));
            inbox.requests += 1;
        });
        let request = sender.borrow().requests;
        Ok((sender.subscribe(), request))
    }
}

fn notices(
    tables: &Tables,
    lease: LeaseId,
    recalled: BTreeMap<PermitId, (FileId, HoldId)>,
    wanted: &[FileId],
) -> Result<Notices, engine::Error> {
    let mut notices = Notices::default();
    for (id, (file, hold)) in recalled {
        if permits::id_of(tables, file, Hold { lease, id: hold })? == Some(id) {
            notices.recalls.push((file, id));
        }
    }
    for &file in wanted {
        if holds::is_held_by(tables, file, lease)? && permits::available(tables, file, lease)?.is_some() {
            notices.offers.push(file);
        }
    }
    Ok(notices)
}
