//! Decodes fragments for a peer that [heals](crate::workers), and supplies such a decoder with its sources.
//!
//! Both go in *runs* of many fragments, because at 16+4 a message for each source of each would cost more than its bytes.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use futures::future::maybe_done;
use protocol::store::{
    Answer, Fetch, FetchRun, FetchedRun, MAX_RUN, MAX_RUN_BLOCKS, Priority, Rebuild, RebuildRun, Refusal,
};
use tokio::time::{Instant, timeout};
use transport::{Caller, Reservation};

use crate::server::{DECODING, Server};

/// A peer's run is refused if it cannot begin within this time. The peer does not wait much longer, so a decoder with a
/// longer queue would spend all of its allowance on answers that nobody takes.
pub(crate) const QUEUE_TIME_MAX: Duration = Duration::from_secs(50);

/// With no clients to yield to, a decoder declines a run that finds it busy for this long, and the peer tries another. Runs would
/// otherwise stay with the decoders that chance gave them to, and the one with the longest queue would end the rebuild alone.
pub(crate) const BUSY_PATIENCE: Duration = Duration::from_millis(200);

/// Which items of a run are sent, and their bytes. It lists no items at all if the run is declined.
type RunReply = (Vec<bool>, Vec<Bytes>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Asker {
    Itself,
    Peer,
}

impl Server {
    pub(crate) async fn rebuild(&self, caller: &Caller, RebuildRun(run): RebuildRun) -> Answer<RunReply> {
        let fragments = self.decode_run(&run, Asker::Peer).await?;
        let room = caller.reserve(fragments.iter().flatten().map(Bytes::len).sum()).await;
        Ok(pack_run(fragments, room))
    }

    pub(crate) async fn fetch_run(
        &self,
        caller: &Caller,
        FetchRun(run): FetchRun,
    ) -> Answer<(FetchedRun, Vec<Bytes>)> {
        let &Fetch { group, seat, priority, .. } = run.first().ok_or(Refusal::Missing)?;
        let shard_id =
            self.seats.lock().shard_id(group).filter(|it| it.seat == seat).ok_or(Refusal::Missing)?;
        let is_sane = |it: &Fetch| it.seat == seat && seat.index() < it.header.stripe.code.n();
        let bytes = (run.len() <= MAX_RUN && run.iter().all(is_sane))
            .then(|| run.iter().map(Fetch::bytes).sum::<usize>());
        let bytes =
            bytes.filter(|&bytes| bytes <= MAX_RUN_BLOCKS * layout::SEALED_BLOCK).ok_or_else(no_run)?;
        let asked = Instant::now();
        self.pace.admit(priority, bytes).await;
        let paced_ms = asked.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
        let room = caller.reserve(bytes).await;
        let items = Vec::from_iter(run.iter().map(|it| (&it.header, it.blocks.clone())));
        let (sent, bulk) = pack_run(self.read_held(shard_id, &items).await?, room);
        Ok((FetchedRun { sent, paced_ms }, bulk))
    }

    /// See [`protocol::cluster::HeartbeatReply::paused_rebuilds`].
    pub(crate) fn is_paused(&self, rebuild: &Rebuild) -> bool {
        rebuild.priority == Priority::Background
            && self.paused_rebuilds.lock().contains(&(rebuild.group, rebuild.seat))
    }

    pub(crate) async fn decode(&self, rebuild: &Rebuild) -> Answer<Bytes> {
        self.decode_run(std::slice::from_ref(rebuild), Asker::Itself)
            .await?
            .pop()
            .flatten()
            .ok_or(Refusal::Missing)
    }

    async fn decode_run(&self, run: &[Rebuild], asker: Asker) -> Answer<Vec<Option<Bytes>>> {
        let is_run = |first: &&Rebuild| run.len() <= MAX_RUN && run.iter().all(|it| it.is_like(first));
        let Rebuild { group, header, seat, priority, .. } = run.first().filter(is_run).ok_or_else(no_run)?;
        let shard_id = self.seats.lock().member(*group).ok_or(Refusal::NotReady).and_then(|member| {
            run.iter().try_for_each(|it| member.check(&it.header)).map(|()| member.shard_id)
        })?;
        if seat.index() >= header.stripe.code.n() {
            return Err(Refusal::Invalid("no such seat".into()));
        }
        if run.len() > 1 && run.iter().map(Rebuild::blocks).sum::<usize>() > MAX_RUN_BLOCKS {
            return Err(no_run());
        }
        let bytes = run.iter().map(Rebuild::bytes).sum::<usize>() * header.stripe.code.k();
        let room = if *priority == Priority::Rescue { &self.rescuing } else { &self.decoding };
        let is_idle = *priority == Priority::Background && !self.pace.has_clients();
        let mut room = pin!(maybe_done(room.acquire_many(bytes.min(DECODING) as u32)));
        if asker == Asker::Peer && is_idle && timeout(BUSY_PATIENCE, &mut room).await.is_err() {
            return Ok(Vec::new());
        }
        let queue_time_max = if asker == Asker::Peer { QUEUE_TIME_MAX } else { Duration::MAX };
        let queue = async {
            room.as_mut().await;
            let room = room.as_mut().take_output();
            if self.is_paused(&run[0]) {
                return None;
            }
            self.pace.admit(*priority, bytes).await;
            Some((room, self.pace.await_link(*priority).await))
        };
        let log = |_: &_| tracing::debug!(rare = Cue::NoTimeToDecode.text(), %group);
        let queued = timeout(queue_time_max, queue).await.inspect_err(log);
        let (_room, turn) = queued.ok().flatten().ok_or(Refusal::NotReady)?;
        let items =
            Vec::from_iter(run.iter().map(|it| (&it.header, it.header.stripe.all_blocks(shard_id.seat))));
        let own = self.read_held(shard_id, &items).await?.into_iter().map(|own| Some((shard_id.seat, own?)));
        let transfer = async {
            let (fragments, idle) = self.peers.rebuild(run, own.collect()).await;
            let decoded: usize = fragments.iter().flatten().map(Bytes::len).sum();
            (fragments, decoded * header.stripe.code.k(), idle)
        };
        Ok(self.pace.time_transfer(turn, transfer).await)
    }
}

fn no_run() -> Refusal {
    Refusal::Invalid("the fragments are too many, too long or not alike".into())
}

fn pack_run(parts: Vec<Option<Bytes>>, room: Reservation) -> RunReply {
    let sent = parts.iter().map(Option::is_some).collect();
    let mut bulk = Vec::from_iter(parts.into_iter().flatten().filter(|part| !part.is_empty()));
    let last = bulk.pop().map(|last| room.attach(last));
    bulk.extend(last);
    (sent, bulk)
}
