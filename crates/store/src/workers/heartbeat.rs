//! Registering with the metadata service, and then reporting to it. Its replies bring epochs and tombstones.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cue::Cue;
use engine::{Lsn, Tables};
use futures::TryFutureExt;
use protocol::FileId;
use protocol::cluster::{Heartbeat, HeartbeatReply, Register, Remind, SeatReport};
use protocol::file_notes::RemindOfFiles;
use protocol::history::{ServerListId, Stamp};
use tokio::time::{sleep, sleep_until, timeout};

use crate::membership::Member;
use crate::server::Server;
use crate::shard;
use crate::shard::{Entry, Result};
use crate::stamps::FULL_PACE;

const RETRY: Duration = Duration::from_secs(1);
/// How long a server that was kept out waits before it asks again.
const REMIND_AGAIN: Duration = Duration::from_secs(4);
/// The most runs of tombstones in one [`Remind`].
const REMIND_PAGE: usize = 4096;
/// The most notes in one [`RemindOfFiles`].
const NOTES_PAGE: usize = 256;
/// How long a heartbeat may wait for the disk. Much longer, and a slow server would be taken for a dead one.
const DISK_PATIENCE: Duration = Duration::from_millis(500);
/// About what a file's first cut leaves in a shard, even in one that holds none of the file.
const CUT_ROW_BYTES: u64 = 160;

pub(super) async fn run(server: Arc<Server>) {
    // A failure of the disk ends this. The server is then closed, and opened again.
    loop {
        if let Err(error) = register(&server).and_then(|()| report(&server)).await {
            return super::log_end("heartbeat", &error);
        }
        sleep(RETRY).await;
    }
}

async fn register(server: &Arc<Server>) -> Result<()> {
    let config = &server.config;
    server.serving.lock().surrender();
    let mut seen = shard::stamp(&server.engine.lock())?;
    loop {
        let shards = server.seats.lock().shards();
        if !shards.is_empty() {
            // Waiting before the registration spares the groups a member that is listed as up and answers nothing.
            server.config.lease_horizon.outlast().await;
        }
        let (address, domain) = (config.address.clone(), config.domain.clone());
        let register = Register {
            server: config.server,
            boot: server.boot,
            process: config.process,
            build: config.build.clone(),
            address,
            domain,
            space: server.space(),
            seen,
            shards,
            trusts_clock: config.tuning.trusts_clock,
            is_blank: !shard::has_registered(&server.engine.lock())?,
        };
        match config.meta.with_deadline(None).call(register).await {
            Ok(Ok(Some(registered))) => {
                keep_stamp(server, registered.stamp)?;
                if !registered.groups.is_empty() {
                    // A server that has lost its shards may have granted leases too.
                    server.config.lease_horizon.outlast().await;
                }
                server.capabilities_off.store(registered.capabilities_off, Relaxed);
                server.begin_run(registered.account, registered.stamp.era)?;
                return server.engine.durable(server.take_seats(registered.groups)?).await;
            }
            Ok(Ok(None)) => {
                if let Some(stamp) = remind(server).await?.filter(|&stamp| Some(stamp) != seen) {
                    seen = Some(stamp);
                    continue;
                }
            }
            Ok(Err(refusal)) => _ = config.refusals.send_replace(Some(refusal)),
            Err(error) => tracing::warn!("cannot register: {error}"),
        }
        sleep(RETRY).await;
    }
}

/// Tells a service that has gone back all that this server remembers. Returns the stamp to register with, unless a
/// call failed or was refused.
async fn remind(server: &Server) -> Result<Option<Stamp>> {
    tracing::warn!(
        rare = Cue::ServiceReminded.text(),
        "the metadata service was restored; telling it this server's groups"
    );
    let (meta, mut from) = (server.config.meta.with_deadline(None), FileId(0));
    loop {
        let tombstones = shard::remembered_tombstones(&server.engine.lock(), from, REMIND_PAGE)?;
        let next = tombstones.get(REMIND_PAGE - 1).and_then(|tombstone| tombstone.last.0.checked_add(1));
        let groups = shard::descriptors(&server.engine.lock())?;
        let server_list = shard::server_list(&server.engine.lock())?;
        let seen = shard::stamp(&server.engine.lock())?;
        match (meta.call(Remind { seen, groups, tombstones, server_list }).await, next) {
            (Ok(Ok(_)), Some(next)) => from = FileId(next),
            (Ok(Ok(stamp)), None) => return Ok(remind_of_files(server).await?.then_some(stamp)),
            (Ok(Err(file)), _) => {
                tracing::error!(
                    "this server stays out: it knows that the file with inode number {file} was deleted before the \
                     metadata was restored, but that file is in use again; copy it, and rename the copy over it"
                );
                sleep(REMIND_AGAIN).await;
                return Ok(None);
            }
            (Err(error), _) => {
                tracing::warn!("cannot tell the metadata service this server's groups: {error}");
                return Ok(None);
            }
        }
    }
}

/// Returns whether the service has got all this server's notes.
async fn remind_of_files(server: &Server) -> Result<bool> {
    let (meta, mut from) = (server.config.meta.with_deadline(None), FileId(0));
    loop {
        let notes = shard::notes(&server.engine.lock(), from, NOTES_PAGE)?;
        let Some(next) = notes.last().and_then(|(last, _)| last.0.checked_add(1)) else { return Ok(true) };
        from = FileId(next);
        if let Err(error) = meta.call(RemindOfFiles(notes)).await {
            tracing::warn!("cannot tell the metadata service this server's notes on files: {error}");
            return Ok(false);
        }
    }
}

fn keep_stamp(server: &Server, stamp: Stamp) -> Result<()> {
    let tables = &mut server.engine.lock();
    server.config.meta.set_stamp(Some(shard::keep_stamp(tables, stamp)?));
    Ok(())
}

/// Returns when the service no longer knows this run. The service holds each reply until it has orders or
/// wants another report, so it sets the pace.
async fn report(server: &Arc<Server>) -> Result<()> {
    let mut roll_call = 0;
    let (mut stored, mut storing) = (ServerListId::default(), None);
    loop {
        if let Some((id, lsn)) = storing
            && let Ok(outcome) = timeout(DISK_PATIENCE, server.engine.durable(lsn)).await
        {
            outcome?;
            (stored, storing) = (id, None);
        }
        let questions = server.appends.lock().questions();
        let compacting = questions.keys().copied().collect();
        let heartbeat = Heartbeat { roll_call, stored, compacting, ..vouch(server).await? };
        tracing::trace!(seats = ?heartbeat.seats);
        if heartbeat.disk_hung {
            // The service may answer at once, with tombstones that cannot be stored.
            sleep(RETRY).await;
        }
        let (shown, peer_stamps) = (heartbeat.seen, heartbeat.peer_stamps.clone());
        let (asked, uptime) = (tokio::time::Instant::now(), server.host.uptime());
        let reply = server.config.meta.call(heartbeat).await;
        if let Ok(Some(orders)) = &reply {
            roll_call = orders.roll_call;
            server.appends.lock().hear(&questions, &orders.append_turns);
            server.revoked.lock().hear(&orders.revocations, protocol::Timestamp(server.host.wall_nanos()));
        }
        match reply {
            // The old leader has delivered something meanwhile, and the new one must show that it knows of that too.
            Ok(Some(orders))
                if !orders.stamp.has_leader_of(&shown)
                    && server.config.meta.stamp().is_some_and(|own| own != shown) => {}
            Ok(Some(mut orders)) => {
                keep_stamp(server, orders.stamp)?;
                if let Some(server_list) = orders.server_list.take().filter(|_| storing.is_none()) {
                    storing = Some((
                        server_list.id,
                        shard::keep_server_list(&mut server.engine.lock(), &server_list),
                    ));
                }
                let lease = std::mem::take(&mut orders.lease);
                obey(server, orders).await?;
                if lease.is_only_run {
                    server.seats.lock().note_only_run();
                }
                server.serving.lock().hear(uptime, lease);
                server.lease_renewed.send_replace(());
                for member in server.seats.lock().members_mut() {
                    member.peer_stamps.retain(|stamp| !peer_stamps.contains(stamp));
                }
                if storing.is_some() && !server.engine.lock().has_room(engine::Growth::Owed) {
                    sleep_until(asked + FULL_PACE).await;
                }
            }
            Ok(None) => return Ok(()),
            Err(error) => {
                tracing::debug!("no heartbeat: {error}");
                server.paused_rebuilds.lock().clear();
                sleep(RETRY).await;
            }
        }
    }
}

async fn obey(server: &Arc<Server>, mut orders: HeartbeatReply) -> Result<()> {
    server.capabilities_off.store(orders.capabilities_off, Relaxed);
    orders.groups.drain(..).for_each(|group| server.learn_or_log(group));
    server.seats.lock().leave(&orders.dissolved);
    if !orders.accepted.is_empty() {
        let outcome = timeout(DISK_PATIENCE, server.engine.abandon_newer_copies()).await;
        if !matches!(outcome, Ok(Ok(()))) {
            tracing::warn!(?outcome, "cannot note in the anchor that this old copy has been accepted");
        }
    }
    orders.accepted.iter().for_each(|&at| server.seats.lock().accept_old_disks(at));
    orders.free.iter().try_for_each(|&at| server.free_shard(at))?;
    *server.paused_rebuilds.lock() = std::mem::take(&mut orders.paused_rebuilds);
    for member in server.seats.lock().members_mut() {
        member.note_absence(orders.absences.get(&member.group.id).copied().unwrap_or_default());
    }
    // Tombstones that are passed over now come again with the next reply.
    if timeout(DISK_PATIENCE, server.engine.room()).await.is_err() {
        return Ok(());
    }
    let mut tables = server.engine.lock();
    let shard_ids = shard::shard_ids(&tables)?;
    tables.provide_for(orders.inodes.saturating_mul(shard_ids.len() as u64 * CUT_ROW_BYTES));
    shard::bury(&mut tables, &shard_ids, &orders)?;
    server.burials.news.notify_one();
    if !orders.tombstones.is_empty() {
        server.garbage.notify_one();
    }
    Ok(())
}

/// The service lets formers go on a heartbeat's word, so a successor leans on them until that word is on disk.
async fn vouch(server: &Server) -> Result<Heartbeat> {
    let (mut heartbeat, lsn) = heartbeat(server)?;
    let mut ready: Vec<_> = {
        let mut seats = server.seats.lock();
        let mut succeeds = |group| seats.member(group).is_some_and(|member| member.has_formers());
        heartbeat
            .seats
            .iter_mut()
            .filter(|seat| {
                (seat.lacks_only_withheld() || seat.lacks_only_fragments()) && succeeds(seat.at.group)
            })
            .collect()
    };
    if !ready.is_empty() && !matches!(timeout(DISK_PATIENCE, server.engine.durable(lsn)).await, Ok(Ok(()))) {
        ready.iter_mut().for_each(|seat| seat.leans_on_formers = true);
    }
    Ok(heartbeat)
}

/// What the server has to report, and how far its disk must have got for that to be true after a crash.
fn heartbeat(server: &Server) -> Result<(Heartbeat, Lsn)> {
    // Before the space is measured, so that none comes back unnoticed in between.
    let is_reclaiming = server.engine.is_reclaiming();
    let (space, traffic) = (server.space(), *server.traffic.lock());
    server.narrow_room.note_space(space);
    let deficit = server.engine.headroom().deficit();
    let seats = server.seats.lock();
    let tables = server.engine.lock();
    let heartbeat = Heartbeat {
        revocations_from: server.revoked.lock().next,
        server: server.config.server,
        boot: server.boot,
        roll_call: 0,
        space,
        disk_hung: server.engine.is_hung(),
        needs_compaction: server.bloated.is_overdrawn(),
        exhausted: !tables.has_room(engine::Growth::Last),
        seats: seats.members().map(|member| seat_report(&tables, member)).collect::<Result<_>>()?,
        former_seats: seats.former_seats(),
        tombstones: shard::tombstones(&tables)?.read,
        enforced_tombstones: *server.burials.enforced.lock(),
        freeing: is_reclaiming || shard::has_garbage(&tables),
        deficit,
        traffic,
        clients: server.clients.lock().take(),
        users: server.shares.take_loads(),
        seen: server.config.meta.stamp().unwrap_or_default(),
        stored: ServerListId::default(),
        peer_stamps: seats.members().flat_map(|member| member.peer_stamps.iter().copied()).collect(),
        compacting: Vec::new(),
        relayed: server.tunnels.routes(),
        position: server.durable_position(),
        lease: server.serving.lock().request(server.host.uptime()),
        bars: shard::standing_bars(&tables, || server.host.random())?,
    };
    Ok((heartbeat, tables.lsn()))
}

fn seat_report(tables: &Tables, member: &Member) -> Result<SeatReport> {
    let (ledger, term) = (shard::ledger(tables, member.shard_id)?, &member.term);
    let peers = member.group.code.seats().filter(|&seat| seat != member.shard_id.seat);
    let inherited =
        if member.has_formers() { shard::inherited(tables, member.shard_id)? } else { Vec::new() };
    // To let the formers go would end the wait, on which the word for a compaction hangs even if it has been copied.
    let leans = |entry: &Entry| match entry.header.is_compaction() {
        true => member.awaits_formers() && entry.hangs_on_the_wait(),
        false => entry.may_be_with_former(),
    };
    Ok(SeatReport {
        at: member.group.at(),
        standing: member.word(),
        fenced: member.fenced,
        wanted: ledger.wanted,
        wanted_bytes: ledger.wanted_bytes,
        withheld: ledger.withheld,
        volunteered: shard::volunteered(tables, member.shard_id)?,
        lacks_room_to_heal: member.lacks_room_to_heal && ledger.wanted > 0,
        damaged: ledger.damaged,
        undecided: member.undecided,
        stranded: member.stranded,
        needs_a_former: member.needs_a_former,
        needs_a_member: member.needs_a_member,
        awaits_room: member.awaits_room,
        has_stuck_compaction: member.has_stuck_compaction,
        has_marked_earlier: shard::has_marked_before(tables, member.shard_id, member.group.epoch)?,
        oldest_unfinished: match member.group.members.iter().any(|it| !it.formers.is_empty()) {
            true => shard::oldest_unfinished(tables, member.shard_id)?,
            false => None,
        },
        lacks_cut: shard::lacks_cut(tables, member.shard_id),
        leans_on_formers: inherited.iter().any(leans),
        lacks_compaction: inherited
            .iter()
            .any(|entry| entry.header.is_compaction() && entry.may_be_with_former()),
        silent: term.silent,
        uninformed: peers.filter(|seat| term.collected[seat.index()] < term.owed[seat.index()]).collect(),
    })
}
