//! What must be true once the faults have stopped. The cluster's own word on its health is only the start:
//! each member is asked for each record, and at the end each disk is opened.

use std::cell::OnceCell;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use client::Stripes;
use cue::Cue;
use futures::future::try_join_all;
use layout::{Piece, Seat};

use engine::Engine;
use protocol::cluster::{GetStatus, Retire, Retirement};
use protocol::meta::MIN_DOMAINS;
use protocol::namespace::{CheckUsage, UsageCheck};
use protocol::status::{Health, ServerState, Status};
use protocol::store::{Answer, Fetch, Found, Lookup, Priority, Request};
use protocol::wire::{self, Call};
use protocol::{FileId, Group, Header, Holding, Ranges, Sighting};
use tokio::time::{Instant, sleep};
use transport::{Link, Message, Service};

use crate::Failure;
use crate::cluster::{Cluster, DIR, Daemon, Role};
use crate::scenario::PATIENCE;

const FIRST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// How many tables a storage server may have, and those whose rows belong to some file.
const STORE_TABLES: u8 = 64;
const TABLES_OF_FILES: [RangeInclusive<u8>; 3] = [4..=13, 50..=51, 63..=63];
const FILE_NOTES_NUMBER: u8 = 125;
const FILE_NOTES: engine::Table<u64, protocol::file_notes::FileNote> = engine::Table::new(FILE_NOTES_NUMBER);

/// Tries `check` less and less often until it passes, or gives its last complaint.
async fn eventually(check: impl AsyncFn() -> Result<(), String>) -> Result<(), String> {
    let (deadline, mut pause) = (Instant::now() + PATIENCE, FIRST_PAUSE);
    loop {
        match check().await {
            Err(_) if Instant::now() < deadline => sleep(pause).await,
            outcome => return outcome,
        }
        pause = LONGEST_PAUSE.min(pause * 3 / 2);
    }
}

/// Waits until every daemon is in its place, and nothing awaits healing.
pub(crate) async fn await_health(cluster: &Cluster) -> Result<(), Failure> {
    let check = async || {
        let status = status(cluster).await?;
        if cluster.with_role(Role::Store).len() < MIN_DOMAINS {
            remove_dead_voters(cluster, &status).await;
        }
        let is_up = |daemon: &std::rc::Rc<Daemon>| {
            let mut known = status.servers.iter().filter(|server| server.address == daemon.address());
            known.any(|server| server.state == ServerState::Up)
        };
        let whole = status.health == Health::Ok
            && status.voters_whole
            && cluster.with_role(Role::Store).iter().all(is_up);
        if whole { Ok(()) } else { Err(describe(&status)) }
    };
    eventually(check).await.map_err(|why| Failure::Stalled(format!("the cluster does not heal: {why}")))
}

/// Has the leader check the usage counters against the inodes, as `fsck` does.
pub(crate) async fn check_usage(cluster: &Cluster) -> Result<(), Failure> {
    let (service, found) = (cluster.service(), OnceCell::new());
    let check = async || loop {
        match service.call(CheckUsage(0)).await {
            Ok(Ok(UsageCheck::Running)) => {}
            Ok(Ok(UsageCheck::Done(wrong))) => break found.set(wrong).map_err(|_| "checked twice".into()),
            other => break Err(format!("{other:?}")),
        }
    };
    eventually(check).await.map_err(|why| Failure::Stalled(format!("usage cannot be checked: {why}")))?;
    match found.into_inner().filter(|wrong| wrong.count > 0) {
        Some(wrong) => Err(Failure::Error(format!("usage is miscounted: {:?}", wrong.examples))),
        None => Ok(()),
    }
}

/// With three servers left, no other can take a dead one's vote. So the administrator removes it, as `status` advises,
/// but only once all its seats have been rebuilt unaided.
async fn remove_dead_voters(cluster: &Cluster, status: &Status) {
    let exists = |address: &str| cluster.daemons().iter().any(|daemon| daemon.address() == address);
    for server in &status.servers {
        if server.votes && server.state == ServerState::Replaced && !exists(&server.address) {
            let answer = cluster.service().call(Retire { server: server.id, how: Retirement::Remove }).await;
            tracing::debug!(?answer, "removes {}", server.address);
        }
    }
}

pub(crate) async fn status(cluster: &Cluster) -> Result<Status, String> {
    cluster.service().call(GetStatus).await.map_err(|error| error.to_string())
}

/// What the cluster says of itself, for a failure's message.
pub(crate) async fn report(cluster: &Cluster) -> String {
    status(cluster).await.map_or_else(|error| error, |status| describe(&status))
}

fn describe(status: &Status) -> String {
    let servers: Vec<_> = status.servers.iter().map(|it| format!("{} {}", it.address, it.state)).collect();
    format!("{}\n  {:?}\n  servers {servers:?}\n  voters {:?}", status.health, status.findings, status.voters)
}

/// Waits until every member has a sound fragment of every live record of a file, and nothing else. With spare seats, every member
/// must know each of those records, and enough of them must have a fragment.
pub(crate) async fn inspect_file(
    cluster: &Cluster,
    client: &client::Client,
    file: FileId,
) -> Result<(), Failure> {
    let check = async || {
        let Stripes::File { layout, groups, .. } =
            client.get_stripes(file).await.map_err(|error| error.to_string())?
        else {
            return Err("it is a directory".into());
        };
        for group in &groups {
            let pieces: Vec<_> =
                layout.pieces(0..cluster.plan.reach()).filter(|piece| piece.group == group.id).collect();
            let members =
                group.code.seats().map(|seat| Member::new(cluster, group, seat).inspect(file, &pieces));
            let known = try_join_all(members).await?;
            let headers = |records: &[Sighting]| Vec::from_iter(records.iter().map(|it| it.header.clone()));
            for (seat, other) in group.code.seats().zip(known.iter().map(|it| headers(it))) {
                let mut one = headers(&known[0]);
                one.retain(|it| it.stripe.code.has_seat(seat));
                if one != other {
                    return Err(format!("the members of group {} differ:\n  {one:?}\n  {other:?}", group.id));
                }
            }
            for header in headers(&known[0]) {
                let holds = |it: &&Sighting| it.header == header && it.holding == Holding::Fragment;
                let (holders, filled) =
                    (known.iter().flatten().filter(holds).count(), header.stripe.code.filled());
                if holders < filled || header.is_compaction() && holders > filled {
                    return Err(format!("{holders} members of group {} hold {header:?}", group.id));
                }
            }
        }
        Ok(())
    };
    eventually(check).await.map_err(|why| Failure::Unhealed(format!("file {file}: {why}")))
}

/// Whether a seat of a file's first group has no fragment of the file's first byte.
pub(crate) async fn is_excused(cluster: &Cluster, client: &client::Client, file: FileId, seat: Seat) -> bool {
    let Ok(Stripes::File { layout, groups, .. }) = client.get_stripes(file).await else {
        panic!("it is a file")
    };
    let piece = layout.pieces(0..1).next().expect("a byte is in a piece");
    let group = groups.iter().find(|group| group.id == piece.group).expect("the layout's groups are listed");
    let held =
        Member::new(cluster, group, seat).inspect_piece(file, &piece).await.expect("the member is healed");
    held.iter().all(|record| record.holding == Holding::Excused)
}

/// The fragment that a member has of the first record in a piece of a file.
pub(crate) async fn first_fragment(
    cluster: &Cluster,
    group: &Group,
    seat: Seat,
    file: FileId,
    piece: &Piece,
) -> bytes::Bytes {
    let member = Member::new(cluster, group, seat);
    let held = member.inspect_piece(file, piece).await.expect("the member is healed");
    member.verify(&held[0].header).await.expect("the fragment is sound")
}

/// The records that each member has in a piece of a file.
#[cfg(test)]
pub(crate) async fn records(
    cluster: &Cluster,
    group: &Group,
    file: FileId,
    piece: &Piece,
) -> Vec<Vec<Header>> {
    let known = async |seat| Member::new(cluster, group, seat).inspect_piece(file, piece).await;
    let known = try_join_all(group.code.seats().map(known)).await.expect("the members are healed");
    let held = |it: Sighting| it.holding.is_held().then_some(it.header);
    known.into_iter().map(|records| records.into_iter().filter_map(held).collect()).collect()
}

/// The same from a member that may only have staged it, so that the header must come from the seat `holder`.
#[cfg(test)]
pub(crate) async fn staged_fragment(
    cluster: &Cluster,
    group: &Group,
    [seat, holder]: [Seat; 2],
    file: FileId,
    piece: &Piece,
) -> Result<bytes::Bytes, String> {
    let held = Member::new(cluster, group, holder).inspect_piece(file, piece).await?;
    Member::new(cluster, group, seat).verify(&held[0].header).await
}

/// The standing that a member gives in its answer to a lookup.
#[cfg(test)]
pub(crate) async fn standing(
    cluster: &Cluster,
    group: &Group,
    seat: Seat,
    file: FileId,
) -> Result<protocol::quorum::MemberState, String> {
    let columns = protocol::Seats::default();
    let lookup = Lookup { at: group.at(), file, chunk: 0, range: 0..1, columns, floor: None };
    Ok(Member::new(cluster, group, seat).call(lookup).await?.0.standing)
}

struct Member<'a> {
    group: &'a Group,
    seat: Seat,
    link: Link,
}

impl<'a> Member<'a> {
    fn new(cluster: &Cluster, group: &'a Group, seat: Seat) -> Self {
        let address = &group.member(seat).address;
        Self {
            group,
            seat,
            link: Link::new(&cluster.console, address, Service::Store, cluster.key.clone().into()),
        }
    }

    /// The records that it holds, or is excused from.
    async fn inspect(self, file: FileId, pieces: &[Piece]) -> Result<Vec<Sighting>, String> {
        let held = try_join_all(pieces.iter().map(|piece| self.inspect_piece(file, piece))).await;
        held.map(|held| held.concat())
            .map_err(|why| format!("{} in group {}: {why}", self.link.address(), self.group.id))
    }

    async fn inspect_piece(&self, file: FileId, piece: &Piece) -> Result<Vec<Sighting>, String> {
        let (at, chunk, mut range) = (self.group.at(), piece.chunk.start, piece.range.clone());
        let mut held = Vec::new();
        while !range.is_empty() {
            let lookup = Lookup {
                at,
                file,
                chunk,
                range: range.clone(),
                columns: protocol::Seats::default(),
                floor: None,
            };
            let (found, _) = self.call(lookup).await?;
            if range == piece.range && found.end >= range.end {
                check_none_covered(piece, &found)?;
            }
            let is_finished = |it: &Sighting| match it.holding {
                Holding::Excused => it.marked && it.header.stripe.code.spares() > 0,
                holding => it.marked && holding == Holding::Fragment,
            };
            if let Some(record) = found.records.iter().find(|it| !is_finished(it)) {
                return Err(format!("it has not finished with {record:?}"));
            }
            range.start = found.end;
            held.extend(found.records);
        }
        try_join_all(held.iter().filter(|it| it.holding.is_held()).map(|it| self.verify(&it.header))).await?;
        held.sort_by_key(|it| it.header.version);
        held.dedup();
        Ok(held)
    }

    async fn verify(&self, header: &Header) -> Result<bytes::Bytes, String> {
        let (seat, blocks) = (self.seat, header.stripe.all_blocks(self.seat));
        let fetch = Fetch {
            group: self.group.id,
            header: header.clone(),
            seat,
            blocks: blocks.clone(),
            priority: Priority::Client,
        };
        let ((), sealed) = self.call(fetch).await?;
        header
            .stripe
            .verify(seat, blocks, &sealed)
            .map_err(|_| format!("its fragment of {header:?} is damaged"))?;
        Ok(sealed)
    }

    async fn call<C: Call<Request = Request>>(&self, call: C) -> Result<(C::Reply, bytes::Bytes), String> {
        let request = protocol::store::Envelope::<Request> {
            mount: None,
            user: 0,
            to: self.group.member(self.seat).server,
            body: call.into(),
        };
        let reply = self.link.call(Message::new(wire::encode(&request))).await;
        let reply = reply.map_err(|error| error.to_string())?;
        let answer: Answer<C::Reply> = wire::decode(&reply.head).map_err(|error| error.to_string())?;
        Ok((answer.map_err(|refusal| refusal.to_string())?, reply.into_bulk()))
    }
}

/// A record of which no byte can be read any more should have been reclaimed.
fn check_none_covered(piece: &Piece, found: &Found) -> Result<(), String> {
    for record in &found.records {
        let Header { version, .. } = record.header;
        let higher = found
            .records
            .iter()
            .filter(|other| other.header.version > version && other.header.may_cover(&record.header))
            .map(|other| other.header.range());
        let cuts = found
            .cuts
            .iter()
            .filter(|cut| cut.version() > version)
            .map(|cut| cut.range_in(piece.chunk.start));
        let mut live = Ranges::new(record.header.range());
        higher.chain(cuts).for_each(|range| drop(live.take(&range)));
        if live.is_empty() && !record.header.range().is_empty() {
            return Err(format!("it keeps {record:?}, which is covered"));
        }
    }
    Ok(())
}

/// Once every file is deleted, waits until no storage server keeps anything of any.
pub(crate) async fn await_emptiness(cluster: &Cluster) -> Result<(), Failure> {
    // Damaged files are kept on purpose. But only rot, or two faults in one batch, may lead to that. A tear or one bad sector may not.
    // A voter from before a restore is kept under the same name.
    let was_restored = cluster.world.count_rare(Cue::ServiceRestored) > 0;
    let has_old_copy = cluster.world.count_rare(Cue::OldCopyNoticed) > 0;
    if has_old_copy && !cluster.may_be_old_copies.get() && !cluster.plan.has(crate::faults::Fault::Rot) {
        return Err(Failure::Error("a sound directory was taken for an old copy".into()));
    }
    let was_restored = was_restored || has_old_copy;
    let is_leak = |path: &str| path.contains("damaged-") && !(was_restored && path.contains("/voter/"));
    for daemon in cluster.daemons().iter().filter(|daemon| !daemon.rots.get()) {
        let has_cause = |path: &str| Some(path.replace("damaged-1.", "")) == *daemon.twice_damaged.borrow();
        if let Some((path, _)) =
            daemon.node.files().iter().find(|(path, _)| is_leak(path) && !has_cause(path))
        {
            return Err(Failure::Leaked(format!("{} set {path} aside with no rot", daemon.node.name())));
        }
    }
    for daemon in cluster.with_role(Role::Store) {
        let emptied = eventually(async || check_empty(cluster, &daemon).await).await;
        emptied.map_err(|why| Failure::Leaked(format!("{} keeps {why}", daemon.node.name())))?;
    }
    Ok(())
}

/// Opens a copy of the disk on another machine, so that the server itself is not disturbed.
async fn check_empty(cluster: &Cluster, daemon: &Daemon) -> Result<(), String> {
    let (records, options) = (Path::new(DIR).join("records"), cluster.plan.tuning().store.engine);
    let is_log = |path: &str| {
        Path::new(path).starts_with(&records) && path.ends_with(".log") && !path.contains("damaged-")
    };
    let log_bytes: u64 =
        daemon.node.files().iter().filter(|(path, _)| is_log(path)).map(|(_, bytes)| bytes).sum();
    if log_bytes > options.segment_bytes + options.batch_bytes {
        return Err(format!("{log_bytes} bytes of log"));
    }
    let bench = cluster.world.node("bench");
    bench.restore(daemon.node.snapshot());
    let engine = Engine::open(&bench.boot(), &records, options)
        .await
        .map_err(|error| format!("a bad vault: {error}"))?;
    let (used, tables) = (engine.space().used, engine.lock());
    let mut row_bytes = 0;
    for table in 0..STORE_TABLES {
        for (key, value) in tables.raw_range(table, None).flatten() {
            if TABLES_OF_FILES.iter().any(|tables| tables.contains(&table)) {
                return Err(format!("a row in table {table}: {key:?} = {value:?}"));
            }
            row_bytes += (1 + key.len() + value.len()) as u64;
        }
    }
    // The root's note lists the last lapses, and stays like the root.
    let roots_note =
        tables.get(FILE_NOTES, &protocol::namespace::ROOT.0).map_err(|error| error.to_string())?;
    let rows = tables.raw_range(FILE_NOTES_NUMBER, None).flatten().take(roots_note.iter().len());
    row_bytes += rows.map(|(key, value)| (1 + key.len() + value.len()) as u64).sum::<u64>();
    if used > row_bytes { Err(format!("{} bytes of fragments", used - row_bytes)) } else { Ok(()) }
}
