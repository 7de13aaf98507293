//! What a reader or a `stat` does when it meets a [claim](protocol::claim): it has the holder told, and looks again.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use protocol::quorum::read_quorum;
use protocol::size::{Outline, Reach};
use protocol::store::Recall;
use protocol::{GroupId, Header, Sabotage, sabotaged};
use tokio::time::{Instant, timeout_at};

use crate::claims_met::ClaimsMet;
use crate::round::Attempts;
use crate::{Result, Servers};

/// A claim counts as lost once no member has had a session with its holder for this long. A new epoch ends a live holder's
/// sessions too, and this is its time to flush.
const HOLDER_SILENCE_MAX: Duration = Duration::from_secs(4);
/// How long a recall waits for the members that have not answered.
const RECALL_TIMEOUT: Duration = Duration::from_millis(500);

impl Servers {
    /// Has a claim's holder told to flush and release it, and does not wait for that. Returns whether the claim is lost.
    pub(crate) async fn recall(&self, group: GroupId, claim: &Header) -> bool {
        let Some(has_holder) = self.find_holder(group, claim).await else { return false };
        let silence = self.silent_holders().note(claim.version, has_holder);
        silence.is_some_and(|silence| silence >= self.fit_to_deadline(HOLDER_SILENCE_MAX))
    }

    /// Sends the recall. Returns whether any member has a session with the holder. `None` if too few answer.
    async fn find_holder(&self, group: GroupId, claim: &Header) -> Option<bool> {
        let (roster, deadline) = (self.roster(group).ok()?, Instant::now() + RECALL_TIMEOUT);
        let range = claim.chunk() + u64::from(claim.range().start)..claim.end();
        let (recall, code) = (Recall { file: claim.file, range, is_probe: false }, roster.group.code);
        let ask = |seat| roster.peer(seat).call(recall.clone(), Bytes::new());
        let (mut replies, mut denials) = (FuturesUnordered::from_iter(code.core().seats().map(ask)), 0);
        while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
            match reply {
                Ok((true, _)) => {
                    self.host().detach(async move { _ = timeout_at(deadline, replies.count()).await });
                    return Some(true);
                }
                Ok((false, _)) => denials += 1,
                Err(_) => {}
            }
        }
        (denials >= read_quorum(code.core())).then_some(false)
    }

    /// Repeats a survey until no claim that its first run met is open past the stored end, except lost ones. Returns the last
    /// outline, and how far those lost claims reach. Later claims have no write that had returned when the caller asked.
    pub(crate) async fn survey_past_claims<F: Future<Output = Result<Outline>>>(
        &self,
        met: &ClaimsMet,
        survey: impl Fn() -> F,
    ) -> Result<(Outline, Option<Reach>)> {
        let (mut attempts, mut first_look) = (Attempts::default(), None);
        loop {
            let outline = survey().await?;
            let mut open = met.take_beyond(outline.reach);
            let named =
                first_look.get_or_insert_with(|| BTreeSet::from_iter(open.iter().map(|it| it.1.version)));
            open.retain(|(_, claim, _)| {
                named.contains(&claim.version) && !sabotaged(Sabotage::SizeWithoutClaims)
            });
            let are_lost = join_all(open.iter().map(|(group, claim, _)| self.recall(*group, claim))).await;
            if are_lost.into_iter().all(|is_lost| is_lost) {
                return Ok((outline, open.into_iter().map(|(.., end)| end).max()));
            }
            attempts.pause(self).await;
        }
    }
}
