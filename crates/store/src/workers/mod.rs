//! What a server does unasked. Each worker keeps its progress in the shard, and so resumes after a restart.

mod anti_entropy;
mod bloat;
mod burials;
mod compact;
mod decide;
mod free;
mod handoff;
mod heal;
mod heartbeat;
mod intents;
mod lingering_bars;
mod make_room;
mod reclaim;
mod recount;
mod scrub;
mod settle;
mod staged;

use std::sync::Arc;

use bytes::Bytes;
use host::Task;
use link::RpcError;
use protocol::store::{Answer, Refusal, Request};
use protocol::wire::Call;
use protocol::{Group, Header, Seat};

pub(crate) use bloat::BloatedChunks;
pub(crate) use burials::Burials;
pub(crate) use make_room::RoomMaker;
pub(crate) use recount::Recount;
pub(crate) use settle::Decisions;

use crate::membership::{Member, Wakers};
use crate::server::Server;
use crate::shard::{Result, Shard};

/// The workers that last as long as the server.
pub(crate) fn start_for_server(server: &Arc<Server>) -> [Task; 13] {
    let (host, engine) = (&server.host, server.engine.clone());
    [
        host.spawn(crate::commit_queue::run(server.clone())),
        host.spawn(crate::mark_queue::run(server.clone())),
        host.spawn(heartbeat::run(server.clone())),
        host.spawn(burials::run(server.clone())),
        host.spawn(free::run(server.clone())),
        host.spawn(make_room::run(server.clone())),
        host.spawn(reclaim::run(server.clone())),
        host.spawn(crate::qos::unfinished::throttle_hoarders(server.clone())),
        host.spawn(compact::run(server.clone())),
        host.spawn(bloat::run(server.clone())),
        host.spawn(scrub::run(server.clone())),
        host.spawn(crate::leases::serving::run(server.clone())),
        host.spawn(async move { match engine.watch_disk().await {} }),
    ]
}

/// Logs why a worker of the whole server has ended. The engine has failed or closed, so the store will be opened again.
fn log_end(worker: &str, error: &engine::Error) {
    match error {
        engine::Error::Closed => tracing::debug!(worker, "a chore ends with its store"),
        error => tracing::warn!(worker, %error, "a chore has stopped"),
    }
}

/// Whether a peer has sent this seat's whole fragment, sound.
fn is_sound(context: &ShardContext, header: &Header, fragment: &[u8]) -> bool {
    let verified = header.stripe.verify(context.seat, header.stripe.all_blocks(context.seat), fragment);
    if let Err(error) = &verified {
        tracing::warn!(group = %context.group.id, file = %header.file, chunk = header.chunk(), %error, "a peer sent a damaged fragment");
    }
    verified.is_ok()
}

/// The workers of one seat in one epoch.
pub(crate) fn start_for_seat(context: &ShardContext) -> [Task; 6] {
    let host = &context.server.host;
    [
        host.spawn(anti_entropy::run(context.clone())),
        host.spawn(heal::run(context.clone())),
        host.spawn(recount::run(context.clone())),
        host.spawn(decide::run(context.clone())),
        host.spawn(intents::run(context.clone())),
        host.spawn(staged::run(context.clone())),
    ]
}

/// A seat in one epoch, as its workers see it. They end when the epoch does.
#[derive(Clone)]
pub(crate) struct ShardContext {
    pub(crate) server: Arc<Server>,
    pub(crate) group: Arc<Group>,
    pub(crate) seat: Seat,
    pub(crate) wakers: Arc<Wakers>,
}

impl ShardContext {
    /// One step in this epoch, whose result is for this server's own use.
    pub(crate) fn step<T>(&self, act: impl FnOnce(&mut Member, &mut Shard) -> Result<T>) -> Answer<T> {
        self.server.in_epoch(self.group.at(), act).map(|seen| seen.value)
    }

    /// Changes what the member keeps in memory, unless the epoch is over.
    pub(crate) fn update(&self, change: impl FnOnce(&mut Member)) {
        if let Ok(member) = self.server.seats.lock().member_at(self.group.at()) {
            change(member);
        }
    }

    /// The other members' seats.
    pub(crate) fn others(&self) -> impl Iterator<Item = Seat> {
        self.group.code.seats().filter(|&seat| seat != self.seat)
    }

    /// Asks a member. If it knows a later epoch, this server enters it.
    pub(crate) async fn ask<C>(&self, seat: Seat, call: C, bulk: Bytes) -> Option<(C::Reply, Bytes)>
    where
        C: Call<Request = Request> + Clone,
    {
        match self.server.peers.ask(&self.group, seat, call, bulk).await {
            Ok(reply) => return Some(reply),
            Err(RpcError::Refused(Refusal::Ahead(group))) => self.server.learn_or_log(*group),
            Err(miss) => tracing::trace!(group = %self.group.id, %seat, %miss),
        }
        None
    }
}
