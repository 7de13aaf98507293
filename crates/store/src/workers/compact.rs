//! Compacts wasteful chunks, one at a time. Users take turns. Those that cannot wait are for [`super::bloat`].

use std::collections::BTreeMap;
use std::sync::Arc;

use cue::Cue;
use layout::Piece;
use protocol::store::Priority;
use protocol::{FileId, Group, Version, WriterId};
use tokio::task::yield_now;
use tokio::time::{Duration, Instant, sleep};

use crate::membership::Member;
use crate::server::Server;
use crate::shard;
use crate::shard::{ChunkKey, Result, ShardId};

const PAGE: usize = 256;

/// Once a user's chunks have taken this long in one pass, the rest of them wait for the next pass.
const TURN: Duration = Duration::from_secs(20);

/// For each user whose turn ran out in the last pass, the chunk to go on from.
type Resumptions = BTreeMap<u32, ChunkKey>;

pub(super) async fn run(server: Arc<Server>) {
    let mut resumptions = Resumptions::new();
    loop {
        if resumptions.is_empty() {
            sleep(server.config.tuning.compact_after).await;
        }
        let passed = pass(&server, &mut resumptions).await;
        // A chunk whose user's turn ran out has yet to be looked at.
        if resumptions.is_empty() {
            server.appends.lock().end_pass();
        }
        match passed {
            Ok(0) => {
                server.narrow_room.note_tidy();
                server.untidy.notified().await
            }
            Ok(_) => {}
            Err(error) => return super::log_end("compact", &error),
        }
    }
}

/// Looks at each untidy chunk once, as far as its user's turn lasts, and returns how many there were.
async fn pass(server: &Server, resumptions: &mut Resumptions) -> Result<usize> {
    let (mut after, mut count) = (None, 0);
    let (starts, mut spent) = (std::mem::take(resumptions), BTreeMap::<u32, Duration>::new());
    loop {
        let page = shard::untidy_chunks(&server.engine.lock(), after, PAGE)?;
        let Some(&last) = page.last() else { return Ok(count) };
        (after, count) = (Some(last), count + page.len());
        for chunk in page {
            let user = shard::last_writer(&server.engine.lock(), chunk)?;
            let (spent, began) = (spent.entry(user).or_default(), Instant::now());
            if *spent >= TURN {
                resumptions.entry(user).or_insert(chunk);
            } else if starts.get(&user).is_none_or(|start| chunk >= *start) {
                compact(server, chunk).await;
                *spent += began.elapsed();
            }
        }
        yield_now().await;
    }
}

async fn compact(server: &Server, chunk @ ((shard_id, file), offset): ChunkKey) -> Option<()> {
    let (piece, floor) = plan(server, chunk)?;
    let is_bloated = shard::bloat(&server.engine.lock(), chunk, &server.config.tuning).ok()?.is_some();
    if !is_bloated && server.engine.space().free < piece.range.len() as u64 {
        return None;
    }
    server.pace.admit(Priority::Background, 2 * piece.range.len()).await;
    // Its floor could turn an urgent compaction away.
    let urgent =
        server.seats.lock().confirmed_member(shard_id.group).ok()?.term.quiesced.stops(FileId(file), offset);
    (urgent.is_none() && carry_out(server, chunk, (piece, floor)).await).then_some(())
}

/// The chunk's group, if that could take a compaction.
///
/// The record would count for nothing until every member had it. And a compactor that lacked its own record would raise
/// the floor above it, which keeps it from being filled in.
pub(super) fn whole_group(server: &Server, ((shard_id, _), _): ChunkKey) -> Option<Arc<Group>> {
    let mut seats = server.seats.lock();
    let member = seats.confirmed_member(shard_id.group).ok()?;
    is_whole(member, shard_id).then(|| member.group.clone())
}

fn is_whole(member: &Member, shard_id: ShardId) -> bool {
    member.shard_id == shard_id && member.term.silent.is_empty() && member.admit_record().is_ok()
}

/// What to compact and at which floor, if it is time.
pub(super) fn plan(server: &Server, chunk @ ((shard_id, file), _): ChunkKey) -> Option<(Piece, Version)> {
    let writer = WriterId(server.host.random().into());
    // Every chunk of a file in small calls is untidy, so compacting them would cost its job more than its own bytes do.
    let should_wait = server.narrow_room.is_partly_taken() && server.pace.is_amid_a_job();
    let planned = server.in_group(shard_id.group, |member, shard| {
        let plan = if is_whole(member, shard_id) {
            shard.plan_compaction(chunk, writer, should_wait)?
        } else {
            None
        };
        let Some((_, floor)) = &plan else { return Ok(None) };
        let have_ended = |past| server.appends.lock().have_ended(FileId(file), past, floor.generation);
        let may_begin = shard.last_generation_to_await(chunk)?.is_none_or(have_ended);
        Ok(plan.filter(|_| may_begin))
    });
    planned.ok()?.value
}

/// Makes one attempt, and tells whether it succeeded.
pub(super) async fn carry_out(
    server: &Server,
    ((_, file), _): ChunkKey,
    (piece, floor): (Piece, Version),
) -> bool {
    let is_done = server.peers.compact(FileId(file), &piece, floor).await;
    if is_done {
        tracing::debug!(rare = Cue::Compaction.text(), file, ?piece, ?floor);
        server.traffic.lock().compactions += 1;
    }
    is_done
}
