//! What a reader or a `stat` does when it meets a [claim](protocol::claim): it has the holder told or asked, and looks again.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use protocol::quorum::read_quorum;
use protocol::size::{Outline, Reach, Written};
use protocol::store::{AskHolder, Recall};
use protocol::watch::SERVER_TERM;
use protocol::{GroupId, Header, Sabotage, sabotaged};
use tokio::time::{Instant, timeout_at};

use crate::claims_met::{ClaimsMet, LiveClaims};
use crate::round::Attempts;
use crate::{Result, Servers};

/// A claim counts as lost once no member has had a session with its holder for this long. A new epoch ends a live holder's
/// sessions too, and this is its time to begin new ones.
const HOLDER_SILENCE_MAX: Duration = Duration::from_secs(4);
/// How long a recall waits for the members that have not answered.
const RECALL_TIMEOUT: Duration = Duration::from_millis(500);

impl Servers {
    /// Has a claim's holder told to flush and release it, and does not wait for that. Returns whether the claim is lost.
    pub(crate) async fn recall(&self, group: GroupId, claim: &Header) -> bool {
        self.silence_after_recall(group, claim).await >= Some(self.fit_to_deadline(HOLDER_SILENCE_MAX))
    }

    /// The same, but returns for how long the holder has had no session. `None` if it may have one.
    pub(crate) async fn silence_after_recall(&self, group: GroupId, claim: &Header) -> Option<Duration> {
        self.silent_holders().note(claim, self.find_holder(group, claim).await?)
    }

    /// Sends the recall. Returns whether any member has a session with the holder. `None` if too few answer.
    async fn find_holder(&self, group: GroupId, claim: &Header) -> Option<bool> {
        let (roster, deadline) = (self.roster(group).ok()?, Instant::now() + RECALL_TIMEOUT);
        let (recall, code) =
            (Recall { file: claim.file, range: claim.in_file(), is_probe: false }, roster.group.code);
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

    /// The writes that a claim's holder has accepted under it. `None` if no holder answers.
    async fn ask_holder(&self, group: GroupId, claim: &Header) -> Option<Written> {
        let roster = self.roster(group).ok()?;
        let question = AskHolder { file: claim.file, range: claim.in_file(), claim: claim.version };
        let ask = |seat| roster.peer(seat).call(question.clone(), Bytes::new());
        let replies = FuturesUnordered::from_iter(roster.group.code.core().seats().map(ask));
        let mut answers = replies.filter_map(|reply| ready(reply.ok().and_then(|(accepted, _)| accepted)));
        let deadline = Instant::now() + self.fit_to_deadline(SERVER_TERM);
        let answer = timeout_at(deadline, answers.next()).await.ok()?;
        self.host().detach(async move { _ = timeout_at(deadline, answers.count()).await });
        answer
    }

    /// Repeats a survey until each claim that its first run met past the stored end is closed, lost, or answered for. Later
    /// claims have no write that had returned when the caller asked.
    ///
    /// Returns the last outline, and how far the size reaches beyond it: to the end of a lost claim, or of the writes that a
    /// holder has answered for. That part may yet be released, so it must not be remembered. The outline has the stamps of
    /// those writes too.
    pub(crate) async fn survey_past_claims<F: Future<Output = Result<Outline>>>(
        &self,
        (met, live): (&ClaimsMet, LiveClaims),
        survey: impl Fn() -> F,
    ) -> Result<(Outline, Option<Reach>)> {
        let (mut attempts, mut awaited, mut answered) = (Attempts::default(), None, None::<Written>);
        loop {
            let mut outline = survey().await?;
            let mut open = met.take_beyond(outline.reach);
            let may_ask = live == LiveClaims::AreAskedAbout && awaited.is_none();
            let awaited =
                awaited.get_or_insert_with(|| BTreeSet::from_iter(open.iter().map(|it| it.1.version)));
            if may_ask {
                let answers =
                    join_all(open.iter().map(|(group, claim, _)| self.ask_holder(*group, claim))).await;
                for (claim, accepted) in
                    open.iter().zip(answers).filter_map(|(it, answer)| Some((it.1.version, answer?)))
                {
                    awaited.remove(&claim);
                    if accepted.reach.end > 0 {
                        answered = Some(answered.unwrap_or_default().merge(accepted));
                    }
                }
            }
            open.retain(|(_, claim, _)| {
                awaited.contains(&claim.version) && !sabotaged(Sabotage::SizeWithoutClaims)
            });
            let are_lost = join_all(open.iter().map(|(group, claim, _)| self.recall(*group, claim))).await;
            if are_lost.into_iter().all(|is_lost| is_lost) {
                let beyond = open.into_iter().map(|(.., end)| end).max().max(answered.map(|it| it.reach));
                if let Some(answered) = answered.filter(|it| it.reach.generation == outline.reach.generation)
                {
                    outline.written = outline.written.max(answered.stamp);
                }
                return Ok((outline, beyond.filter(|&beyond| beyond > outline.reach)));
            }
            attempts.pause(self).await;
        }
    }
}
