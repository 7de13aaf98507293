//! The voters' disk space: the leader asks how much they have, and a voter that has little keeps a shorter log.

use std::convert::Infallible;
use std::time::Duration;

use cue::Cue;
use engine::{Engine, RowRoom, Tables};
use futures::future::join_all;
use openraft::Instant;
use openraft::async_runtime::WatchReceiver;
use protocol::meta::Voter;
use tokio::time::sleep;

use crate::machine::Raft;
use crate::messages::Body;
use crate::tables::LOG;
use crate::types::VoterId;
use crate::{Leadership, Member, log};

/// How long a voter has to say how much room it has. One that has been silent for longer is not asked.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a voter looks whether its log must be cut.
const TRIM_PERIOD: Duration = Duration::from_secs(1);
/// Long enough for a voter to restart.
const KEPT_FOR_SILENT_VOTER: Duration = Duration::from_secs(30);
/// On a disk that is nearly full, the log may take this fraction of the engine's reserve.
const LOG_SHARE: u64 = 16;
/// About what an entry takes besides its command.
const ENTRY_BYTES: u64 = 64;

impl Leadership {
    /// Whether the leader's own disk has no room for the pages that a frozen view of its tables would pin.
    pub fn is_out_of_room(&self) -> bool {
        self.engine().headroom().is_spent()
    }

    /// For each voter that answers, how many more bytes of its disk the tables may take: for rows that may be refused, and for passing ones.
    pub async fn headroom(&self) -> Vec<(Voter, [RowRoom; 2])> {
        let answers = |member: &Member| member.votes && member.silence.is_some_and(|it| it < ANSWER_TIMEOUT);
        let ask = async |member: Member| {
            if member.leads {
                return Some((member.node, room(self.engine())));
            }
            let peer = self.network().peer(member.id, &member.node.address);
            let room = peer.ask(Body::Headroom, ANSWER_TIMEOUT, |_: &[RowRoom; 2]| true).await;
            let room =
                room.inspect_err(|error| tracing::debug!(voter = %member.id, %error, "no word of its room"));
            Some((member.node, room.ok()?))
        };
        join_all(self.members().into_iter().filter(answers).map(ask)).await.into_iter().flatten().collect()
    }
}

pub(crate) fn room(engine: &Engine) -> [RowRoom; 2] {
    let headroom = engine.headroom();
    [headroom.for_rows(), headroom.for_passing_rows()]
}

/// The log is usually bounded by its number of entries. But 20,000 extended attributes are more than a gigabyte, which
/// deleting their files would not give back. So on a disk that is nearly full it is bounded in bytes too.
pub(crate) async fn trim_log(raft: &Raft, engine: &Engine) -> Infallible {
    // The last entry when the log was last found short enough.
    let mut checked = None;
    loop {
        sleep(TRIM_PERIOD).await;
        let headroom = engine.headroom();
        let Ok(last) = log::last_id(&engine.lock()) else { continue };
        if !headroom.is_tight() || last == checked {
            continue;
        }
        let Some(excess) = last_beyond(&engine.lock(), headroom.reserve / LOG_SHARE) else {
            checked = last;
            continue;
        };
        let excess = excess.min(last_on_every_live_voter(raft));
        tracing::debug!(rare = Cue::LogCutForRoom.text(), excess);
        // Raft cuts only what a snapshot covers, so the rest goes in the next round.
        if let Err(error) = raft.trigger().snapshot().await.and(raft.trigger().purge_log(excess).await) {
            tracing::debug!(%error, "the log was not cut");
        }
    }
}

/// A leader keeps what a voter that is only a little behind still needs, because a snapshot might not fit on its disk.
fn last_on_every_live_voter(raft: &Raft) -> u64 {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let is_live = |id: &VoterId| {
        let heard = metrics.heartbeat.as_ref().and_then(|heard| *heard.get(id)?);
        heard.is_some_and(|heard| heard.elapsed() < KEPT_FOR_SILENT_VOTER)
    };
    let matched = metrics.replication.iter().flatten().filter(|(id, _)| is_live(id));
    // The log is of no use to one that needs a snapshot already.
    let purged = metrics.purged.map_or(0, |id| id.index);
    matched
        .filter_map(|(_, last)| Some(last.as_ref()?.index))
        .filter(|&last| last >= purged)
        .min()
        .unwrap_or(u64::MAX)
}

/// The index of the latest entry that is not within `bytes` of the end. A failed read stops the engine by itself.
fn last_beyond(tables: &Tables, bytes: u64) -> Option<u64> {
    let mut kept = 0;
    tables.range(LOG, ..).rev().map_while(Result::ok).find_map(|(index, entry)| {
        kept += log::weight(&entry) as u64 + ENTRY_BYTES;
        (kept > bytes).then_some(index)
    })
}
