//! Refuses letters and replies that no voter which follows Raft could have sent. `openraft` would panic at them.
//!
//! This is no defence against a voter that lies with care: whoever has the cluster key can rewrite the log.

use engine::Tables;
use openraft::EntryPayload;
use openraft::raft::{AppendEntriesRequest, StreamAppendError, StreamAppendResult};
use protocol::meta::Voter;

use crate::log;
use crate::messages::{Body, RaftMessage};
use crate::tables::{APPLIED, LOG, PURGED, VOTE};
use crate::types::{Entry, LogId, SnapshotMeta, Types, Vote};

/// No term or index gets this far, so counting on from one cannot overflow.
const NEVER: u64 = 1 << 62;

/// Whether a letter makes sense in itself, and beside what this voter has applied.
pub(crate) fn is_credible(letter: &RaftMessage, tables: &Tables) -> Result<bool, engine::Error> {
    Ok(is_credible_beside(letter, tables.get(VOTE, &())?, tables.get(APPLIED, &())?))
}

fn is_credible_beside(letter: &RaftMessage, own: Option<Vote>, applied: Option<LogId>) -> bool {
    let (vote, is_coherent, positions) = match &letter.body {
        Body::Summary | Body::Muster | Body::Headroom | Body::Page(_) | Body::Poll | Body::Clear(_) => {
            return true;
        }
        Body::PreVote(request) | Body::Vote(request) => (request.vote, !request.vote.committed, vec![]),
        Body::TakeOver(request) => (*request.from_leader(), true, vec![]),
        Body::Append(request) => {
            let entries = request.entries.iter().map(|entry| entry.log_id);
            let positions = entries.chain(request.prev_log_id).chain(request.leader_commit).collect();
            (request.vote, request.vote.committed && is_a_run(request), positions)
        }
        Body::Install { vote, meta, .. } => {
            (*vote, vote.committed && is_a_state(meta), meta.last_log_id.into_iter().collect())
        }
    };
    // A deposed leader's log may differ from ours anywhere. Raft tells it so, and does nothing else.
    let is_deposed = own.is_some_and(|own| vote.leader_id < own.leader_id);
    let applied = applied.filter(|_| !is_deposed);
    let is_possible = |id: &LogId| {
        id.index < NEVER
            && id.leader_id <= vote.leader_id
            && applied.is_none_or(|applied| share_a_log(id, &applied))
            && positions.last().is_none_or(|other| share_a_log(id, other))
    };
    let is_anothers = vote.leader_id.node_id != letter.to;
    is_coherent && is_anothers && is_reachable(&vote) && positions.iter().all(is_possible)
}

/// Calls a voter's own rows corrupt, and so keeps it from running, if no history could have led to them.
pub(crate) fn check_own(tables: &Tables) -> Result<(), engine::Error> {
    let (applied, purged) = (tables.get(APPLIED, &())?, tables.get(PURGED, &())?);
    let term = tables.get(VOTE, &())?.map(|vote| vote.leader_id.term);
    let mut counts = applied.into_iter().chain(log::last_id(tables)?).map(|id| id.index).chain(term);
    let mut is_possible = counts.all(|count| count < 2 * NEVER) && purged <= applied;
    // The entries that have yet to be applied must all be there.
    let mut unapplied = applied.map_or(0, |applied| applied.index.saturating_add(1));
    is_possible &= purged.is_none_or(|purged| purged.index < unapplied);
    let mut before: Option<LogId> = None;
    for row in tables.range(LOG, ..) {
        let (index, Entry { log_id: id, .. }) = row?;
        if index >= unapplied {
            is_possible &= index == unapplied;
            unapplied = index.saturating_add(1);
        }
        let follows = before.replace(id).is_none_or(|before| before < id);
        is_possible &= id.index == index
            && follows
            && applied.is_none_or(|applied| index != applied.index || id == applied);
    }
    if is_possible {
        Ok(())
    } else {
        Err(engine::Error::Corrupt("the voter's log breaks Raft's rules".into()))
    }
}

/// Whether elections could have come this far.
pub(crate) fn is_reachable(vote: &Vote) -> bool {
    vote.leader_id.term < NEVER
}

/// The test of whether a reply is about this request. A follower takes all of its entries, or none.
pub(crate) fn fit_to(
    request: &AppendEntriesRequest<Types>,
) -> impl Fn(&StreamAppendResult<Types>) -> bool + use<> {
    let (vote, previous, last) = (request.vote, request.prev_log_id, request.last_log_id());
    move |reply| match reply {
        Ok(taken) => *taken == last,
        Err(StreamAppendError::Conflict(at)) => Some(*at) == previous,
        Err(StreamAppendError::HigherVote(higher)) => *higher > vote && is_reachable(higher),
    }
}

/// Along a log, the leaders only rise.
fn share_a_log(one: &LogId, other: &LogId) -> bool {
    one.cmp(other) == one.index.cmp(&other.index)
}

/// Whether the entries follow one another with no gap.
fn is_a_run(request: &AppendEntriesRequest<Types>) -> bool {
    let mut last = request.prev_log_id;
    request.entries.iter().all(|entry| {
        let before = last.replace(entry.log_id);
        entry.log_id.index.checked_sub(1) == before.map(|id| id.index)
            && before < last
            && !matches!(&entry.payload, EntryPayload::Membership(voters) if !is_whole(voters))
    })
}

fn is_a_state(SnapshotMeta { last_log_id, last_membership }: &SnapshotMeta) -> bool {
    let was_applied = |(changed, last): (LogId, LogId)| changed <= last && share_a_log(&changed, &last);
    last_membership.log_id().zip(*last_log_id).is_some_and(was_applied)
        && is_whole(last_membership.membership())
}

/// Whether there are voters, each with an address.
fn is_whole(voters: &openraft::Membership<crate::VoterId, Voter>) -> bool {
    let sets = voters.get_joint_config();
    !sets.is_empty()
        && sets.iter().all(|set| !set.is_empty() && set.iter().all(|id| voters.get_node(id).is_some()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VoterId;

    const OWN: VoterId = VoterId(1);
    const OTHER: VoterId = VoterId(2);

    fn id((term, index): (u64, u64)) -> LogId {
        LogId::new(Vote::new(term, OTHER).leader_id, index)
    }

    /// Judges an append, as a voter in term 3 that has applied entry 10, of term 2.
    fn believes(vote: Vote, previous: (u64, u64), entries: &[(u64, u64)]) -> bool {
        let entries =
            entries.iter().map(|&at| Entry { log_id: id(at), payload: EntryPayload::Blank }).collect();
        let append =
            AppendEntriesRequest { vote, prev_log_id: Some(id(previous)), entries, leader_commit: None };
        let letter = RaftMessage { to: OWN, from: OTHER, address: String::new(), body: Body::Append(append) };
        is_credible_beside(&letter, Some(Vote::new(3, OTHER)), Some(id((2, 10))))
    }

    #[test]
    fn a_vote_in_the_voters_own_name_or_at_the_end_of_time_is_refused() {
        assert!(believes(Vote::new_committed(3, OTHER), (2, 10), &[(2, 11), (3, 12)]));
        assert!(!believes(Vote::new_committed(4, OWN), (2, 10), &[]));
        assert!(!believes(Vote::new_committed(u64::MAX, OTHER), (2, 10), &[]));
    }

    #[test]
    fn entries_that_no_log_could_hold_are_refused() {
        for entries in [[(2, 11), (2, 13)], [(3, 11), (2, 12)], [(2, 11), (4, 12)]] {
            assert!(!believes(Vote::new_committed(3, OTHER), (2, 10), &entries), "{entries:?}");
        }
    }

    #[test]
    fn only_a_deposed_leader_may_contradict_what_was_applied() {
        assert!(!believes(Vote::new_committed(3, OTHER), (3, 9), &[]));
        assert!(believes(Vote::new_committed(1, OTHER), (1, 12), &[]));
    }
}
