//! Sends one storage server what a job's mounts would: offers, each with the mark of the one before.
//!
//! The other members of its groups get nothing, so the cluster is of no use afterwards.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use host::Host;
use layout::{Chunk, Stripe};
use protocol::cluster::FetchGroups;
use protocol::store::{
    Ack, Answer, Envelope, Kept, Marks, Prime, Primed, Priority, Request, Write, WriteMode,
};
use protocol::{
    FileId, Group, GroupId, Header, Mark, RecordKind, Seat, Seats, Timestamp, Version, WriterId, wire,
};
use transport::{ClusterKey, Link, Message, Service};

use crate::load::{Load, runtime};

const DATA_SEATS: usize = 16;
const CHUNK: u64 = 16 << 20;
/// Each rank has a slab of this length, so that no two meet.
const SLAB: u64 = 1 << 36;
const SECOND_USER: u32 = 1000;
const SECOND_USERS_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Flood {
    #[command(flatten)]
    load: Load,
    /// A metadata node's HOST:PORT. The cluster's code must have 16 data seats
    #[arg(long, env = "STRIPELINE_META")]
    meta: String,
    /// The file with the cluster's key
    #[arg(long, env = "STRIPELINE_KEY")]
    key: PathBuf,
    /// Have a second user write ten fragments a second, which are not counted
    #[arg(long)]
    second_user: bool,
}

/// One of the server's seats, and a sound fragment for it.
struct Target {
    group: Group,
    seat: Seat,
    fragment: Bytes,
}

/// One connection to the server.
struct Mount<'a> {
    number: usize,
    host: Host,
    link: Link,
    targets: &'a [Target],
    record_bytes: u32,
}

impl Flood {
    pub fn run(&self) -> Result<()> {
        let key = ClusterKey::from_hex(std::fs::read_to_string(&self.key)?.trim())?;
        let (load, record_bytes) = (&self.load, ((DATA_SEATS * self.load.kib) << 10) as u32);
        let targets = &runtime()?.block_on(self.find_targets(&key, record_bytes))?;
        let connect = async |number| {
            let host = Host::real();
            let link = Link::new(&host, &load.server, Service::Store, key.clone().into());
            let mount = Mount { number, host, link, targets, record_bytes };
            let reply = mount.ask(0, Prime(targets[0].group.at()).into(), Vec::new()).await?;
            let primed = wire::decode::<Answer<Primed>>(&reply)?.map_err(|it| anyhow!("{it:?}"))?;
            Ok((mount, WriteMode::Offer(Some(primed.cursor))))
        };
        load.run(connect, async |(mount, mode), deadline| {
            let ranks = mount.number * load.depth..(mount.number + 1) * load.depth;
            let job = try_join_all(ranks.map(|rank| mount.write(0, rank as u64, mode, deadline)));
            let other =
                (self.second_user && mount.number == 0).then(|| mount.write(SECOND_USER, 0, mode, deadline));
            let (counts, _) = try_join(job, try_join_all(other)).await?;
            Ok(counts.iter().sum())
        })
    }

    async fn find_targets(&self, key: &ClusterKey, record_bytes: u32) -> Result<Vec<Target>> {
        let meta = link::MetaLink::new(&Host::real(), vec![self.meta.clone()], key.clone());
        let groups = meta.call(FetchGroups((0..256).map(GroupId).collect())).await?;
        let record = Vec::from_iter((0..record_bytes).map(|at| (at % 251) as u8));
        let target = |group: Group| {
            let seat = group.code.seats().find(|&seat| group.member(seat).address == self.load.server)?;
            let fragment = stripe(&group, seat, 0, record_bytes).encode(&record).swap_remove(seat.index());
            Some(Target { group, seat, fragment })
        };
        let targets =
            Vec::from_iter(groups.into_iter().filter(|it| it.code.k() == DATA_SEATS).filter_map(target));
        ensure!(
            !targets.is_empty(),
            "{} has no seat in a group with {DATA_SEATS} data seats",
            self.load.server
        );
        Ok(targets)
    }
}

/// The rotation gives `seat` the same column in every chunk, so that one fragment serves for all its records.
fn stripe(group: &Group, seat: Seat, offset: u64, bytes: u32) -> Stripe {
    let (chunk, start) =
        (Chunk { start: offset - offset % CHUNK, unit: 4096, rotation: seat.0 }, (offset % CHUNK) as u32);
    Stripe { code: group.code, chunk, range: start..start + bytes, salt: 1 }
}

impl Mount<'_> {
    async fn ask(&self, user: u32, body: Request, bulk: Vec<Bytes>) -> Result<Bytes> {
        let to = self.targets[0].group.member(self.targets[0].seat).server;
        let head = wire::encode(&Envelope { to, user, mount: None, body });
        Ok(self.link.call(Message { head, bulk }).await?.head)
    }

    /// Writes one rank's slab until the deadline, and returns the number of its records.
    async fn write(&self, user: u32, rank: u64, mode: WriteMode, deadline: Instant) -> Result<usize> {
        let (mut marks, mut count) = (Vec::new(), 0);
        let mut waits = Vec::new();
        while Instant::now() < deadline {
            let offset = (rank + 1) * SLAB + count as u64 * u64::from(self.record_bytes);
            let shuffled = (offset / CHUNK).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
            let Target { group, seat, fragment } = &self.targets[shuffled as usize % self.targets.len()];
            let (asked, now) = (Instant::now(), self.host.wall_nanos());
            let writer = WriterId(u128::MAX / 3 - u128::from(rank));
            let header = Header {
                file: FileId((1 << 40) + u64::from(user)),
                user,
                version: Version { epoch: group.epoch, counter: now, writer, ..Default::default() },
                epoch: group.epoch,
                time: Timestamp(now),
                stripe: stripe(group, *seat, offset, self.record_bytes),
                kind: RecordKind::Write,
            };
            let write = Write {
                group: group.id,
                header: header.clone(),
                priority: Priority::Client,
                marks: std::mem::take(&mut marks),
                mode,
                token: Some(Default::default()),
                cut: None,
                is_write_back: false,
            };
            let answer: Answer<Ack> =
                wire::decode(&self.ask(user, write.into(), vec![fragment.clone()]).await?)?;
            ensure!(matches!(answer, Ok(Ack { kept: Kept::Tentative, .. })), "an offer got {answer:?}");
            let holders = Seats::all(group.code);
            marks.push(Mark {
                group: group.id,
                header,
                holders,
                tentative: holders,
                receipts: Default::default(),
            });
            count += 1;
            if user == SECOND_USER {
                waits.push(asked.elapsed());
                tokio::time::sleep(SECOND_USERS_PAUSE).await;
            }
        }
        waits.sort();
        if let Some(longest) = waits.last() {
            eprintln!(
                "the second user's writes: median {:.1?}, longest {longest:.1?}",
                waits[waits.len() / 2]
            );
        }
        self.ask(user, Marks(marks).into(), Vec::new()).await?;
        Ok(count)
    }
}
