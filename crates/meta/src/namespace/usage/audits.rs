//! The [audits](Audit) that are under way on the leader. Each request from `fsck` takes its own a step further.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use host::Task;
use parking_lot::Mutex;
use protocol::namespace::{Answer, CheckUsage, Credentials, Refusal, UsageCheck};

use super::audit::Audit;
use super::tables::is_complete;
use crate::{Leader, NotLeader};

/// The rows that one request checks. Even if each needs a read from the disk, the reply comes within a client's deadline.
const STEP_ROWS: usize = 8192;
/// The index cannot reuse its pages while a frozen copy is held, so an audit that nobody asks about is dropped.
const IDLE_MAX: Duration = Duration::from_secs(30);

/// By ticket, each with the task that drops it.
#[derive(Default)]
pub struct Audits(Arc<Mutex<BTreeMap<u64, (Audit, Task)>>>);

impl Audits {
    /// A ticket that is not known begins an audit. So a retry, or a new leader, only starts it over.
    pub async fn advance(
        &self,
        leader: &Leader,
        caller: &Credentials,
        CheckUsage(ticket): CheckUsage,
    ) -> Result<Answer<UsageCheck>, NotLeader> {
        if !caller.is_root() {
            return Ok(Err(Refusal::NotPermitted));
        }
        let known = self.0.lock().remove(&ticket).map(|(audit, _)| audit);
        // Deletes on a full disk need the index to reuse its pages.
        if leader.tenure.is_out_of_room() {
            return Ok(Ok(UsageCheck::NoRoom));
        }
        let begin = |tables: &engine::Tables| Ok(is_complete(tables)?.then(|| Audit::new(tables.freeze())));
        let audit = if known.is_some() { known } else { leader.read(begin).await? };
        let Some(mut audit) = audit else { return Ok(Ok(UsageCheck::Counting)) };

        let (outcome, audit) = leader.host().unblock(move || (audit.advance(STEP_ROWS), audit)).await;
        let outcome = outcome.map_err(|error| {
            tracing::error!(%error, "cannot read the tables to check the usage counters");
            NotLeader
        })?;
        if let Some(wrong) = outcome {
            return Ok(Ok(UsageCheck::Done(wrong)));
        }
        let audits = Arc::downgrade(&self.0);
        let expiry = leader.host().spawn(async move {
            tokio::time::sleep(IDLE_MAX).await;
            drop(audits.upgrade().map(|audits| audits.lock().remove(&ticket)));
        });
        self.0.lock().insert(ticket, (audit, expiry));
        Ok(Ok(UsageCheck::Running))
    }
}
