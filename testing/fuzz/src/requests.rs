//! Forged requests to a running cluster. Whoever has the key can wreck the data by design, so of that nothing
//! is asked but that the daemons live. A guest must also leave every other file unharmed.

use std::time::Duration;

use futures::future::join_all;
use protocol::guest::{Need, Receipt, Right, Visit};
use protocol::meta::{self, Ask, Question, RequestId};
use protocol::store::{Ack, Answer, Envelope, Fill, Marks, Priority, Request, Write};
use protocol::{Header, Mark, Seat, ServerId, wire};
use serde::Serialize;
use tokio::time::timeout;
use transport::{Credential, Link, Message, Service};

use crate::site::{NAMES, key, show};
use crate::{Site, Tape, simulate};

/// How long a request is waited for. Some are never answered, and rightly.
const PATIENCE: Duration = Duration::from_millis(100);
/// Longer records go without their fragments, to save time.
const LONGEST_RECORD: usize = 1 << 16;

pub(crate) fn as_guest(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        site.describe(tape);
        site.scratch.widen(layout::MAX_FILE_SIZE).await.expect("the cluster is healthy");
        let [read, write] = [Right::Read, Right::Write]
            .map(|right| site.scratch.pass(crate::site::GUEST, right).expect("no lock is held"));
        let members = Members::new(&site, write.credential);
        while !tape.is_spent() {
            let Some(mut request) = members.forge(tape) else { continue };
            if let Request::Write(write) = &mut request {
                write.header.user = crate::site::GUEST;
                write.token = Some(Default::default());
                (write.priority, write.header.version.writer) =
                    (Priority::Client, write.header.guest_writer());
                write.marks.retain(|_| tape.byte() > 240);
            }
            let reads = matches!(Need::of(&request), Need::Right(_, Right::Read));
            let capability = Some(if reads { &read.capability } else { &write.capability });
            let wrap =
                |request: &Request| Visit { capability: capability.cloned(), request: request.clone() };
            let replies = members.ask(tape, &request, wrap).await;
            if let Request::Write(write) = request {
                members.ask(tape, &Marks(vec![mark(write, &replies)]).into(), wrap).await;
            }
        }
        use_scratch(&site).await;
        site.linger().await;
        site.check_bystander().await;
    });
}

pub(crate) fn to_stores(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        site.describe(tape);
        let members = Members::new(&site, key().into());
        while !tape.is_spent() {
            if let Some(request) = members.forge(tape) {
                members.ask(tape, &request, Request::clone).await;
            }
        }
        use_scratch(&site).await;
        site.linger().await;
    });
}

pub(crate) fn to_the_service(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        site.describe(tape);
        let first = site.scratch.id().0.min(site.bystander.id().0);
        tape.hint("FileId", [1, 1, 1].into_iter().chain(first..first + 5));
        tape.hint("LeaseId", [0, 1, 1, 2]);
        tape.hint("Term", 0..16);
        tape.hint("name", [b'a', b'b', b'c'].map(u64::from));
        tape.hint("ClusterId", site.client.meta().directory().borrow().iter().map(|known| known.cluster.0));
        let links = site.links(Service::Meta);
        for sequence in 1.. {
            let id = RequestId { client: 1, slot: sequence as u32, sequence };
            let call = |request: meta::Request| {
                (0, Ask { knows: None, seen: None, question: Question::Call(id, request) })
            };
            let ask = match tape.below(8) {
                _ if tape.is_spent() => break,
                0 => tape.forge().map(|ask| (tape.below(NAMES.len()), ask)),
                1..4 => tape.forge().map(meta::Request::Cluster).map(call),
                4 => tape
                    .forge()
                    .map(|(user, request, origin)| meta::Request::Namespace(user, request, origin))
                    .map(call),
                _ => tape.forge::<protocol::namespace::Request>().map(Into::into).map(call),
            };
            if let Some((node, ask)) = ask {
                show(&ask);
                send(&links[node], Message::new(wire::encode(&ask))).await;
            }
        }
        use_scratch(&site).await;
        site.linger().await;
    });
}

pub(crate) fn to_voters(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        let voters = site.describe_voters(tape).await;
        let links = site.links(Service::Raft);
        while !tape.is_spent() {
            let node = tape.below(NAMES.len());
            if let Ok(letter) = consensus::forge_letter(consensus::VoterId(voters[node]), tape.forger()) {
                show(&(node, &letter));
                send(&links[node], Message::new(letter)).await;
            }
        }
        site.linger().await;
    });
}

/// The members of the files' group, by seat.
struct Members {
    links: Vec<(ServerId, Link)>,
    /// The records sent so far, for later requests to be about.
    headers: parking_lot::Mutex<Vec<Header>>,
}

impl Members {
    fn new(site: &Site, credential: Credential) -> Self {
        let link = |member: protocol::Member| {
            (member.server, Link::new(&site.host, &member.address, Service::Store, credential.clone()))
        };
        Self { links: site.group().members.into_iter().map(link).collect(), headers: Default::default() }
    }

    /// Writes come oftener than their share, and other requests are often about a record that was written.
    fn forge(&self, tape: &mut Tape) -> Option<Request> {
        let mut request = if tape.below(4) == 0 { Request::Write(tape.forge()?) } else { tape.forge()? };
        let mut known = self.headers.lock();
        let header = match &mut request {
            Request::Write(call) => {
                known.push(call.header.clone());
                None
            }
            Request::Fetch(call) => Some(&mut call.header),
            Request::HandOver(call) => Some(&mut call.header),
            Request::Decide(call) => Some(&mut call.header),
            Request::RebuildRun(call) => call.0.first_mut().map(|it| &mut it.header),
            Request::FetchRun(call) => call.0.first_mut().map(|it| &mut it.header),
            Request::Fill(call) => Some(&mut call.header),
            Request::Poll(call) => call.headers.first_mut(),
            Request::Settle(call) => call.headers.first_mut(),
            Request::Discard(call) => call.headers.first_mut(),
            Request::Marks(call) => call.0.first_mut().map(|mark| &mut mark.header),
            _ => None,
        };
        if let Some(header) = header.filter(|_| !known.is_empty() && tape.below(4) > 0) {
            let (forged, real) = (header.stripe.clone(), tape.pick(&known));
            *header = real;
            // The same name in the shard, but another geometry.
            match tape.below(8) {
                1 => header.stripe.chunk.unit = forged.chunk.unit.wrapping_sub(forged.salt),
                2 => header.stripe.chunk.rotation = forged.chunk.rotation,
                3 => header.stripe.range.end = header.stripe.range.end.wrapping_add(forged.salt),
                4 => header.stripe.salt = forged.salt,
                _ => {}
            }
        }
        Some(request)
    }

    /// Sends a request to all the members or to some, each with its own fragment.
    async fn ask<T: Serialize>(
        &self,
        tape: &mut Tape,
        request: &Request,
        wrap: impl Fn(&Request) -> T,
    ) -> Vec<Option<Message>> {
        let left_out = tape.pick(&[0, 0, 0, 0, 1, 3, 6, 7, 14]);
        show(&(left_out, request));
        let fragments = match request {
            Request::Write(Write { header: Header { stripe, .. }, .. })
            | Request::Fill(Fill { header: Header { stripe, .. }, .. })
                if stripe.check().is_ok() && stripe.range.len() <= LONGEST_RECORD =>
            {
                stripe.encode(&vec![7; stripe.range.len()])
            }
            _ => Vec::new(),
        };
        let calls = self.links.iter().enumerate().map(async |(seat, (to, link))| {
            let head = wire::encode(&Envelope { to: *to, user: 0, mount: None, body: wrap(request) });
            let message = Message { head, bulk: fragments.get(seat).cloned().into_iter().collect() };
            if left_out >> seat & 1 == 0 { send(link, message).await } else { None }
        });
        join_all(calls).await
    }
}

/// The mark that these replies to a write have earned.
fn mark(Write { group, header, .. }: Write, replies: &[Option<Message>]) -> Mark {
    let mut mark = Mark {
        group,
        header,
        holders: Default::default(),
        tentative: Default::default(),
        receipts: Receipt::default(),
    };
    for (seat, reply) in (0..).map(Seat).zip(replies) {
        if let Some(Ok(Ok(ack))) = reply.as_ref().map(|reply| wire::decode::<Answer<Ack>>(&reply.head)) {
            mark.holders.insert(seat);
            mark.receipts = mark.receipts ^ ack.receipt;
        }
    }
    mark
}

/// An honest client meets what was left in the scratch file. It may fail, but must not panic.
pub(crate) async fn use_scratch(site: &Site) {
    let file = site.scratch.file();
    let truncate = site.client.truncate(file.id(), 3000);
    let calls =
        async { tokio::join!(biased; file.read(0, 20_000), file.write(100, &[1; 5000]), file.measure()) };
    drop(timeout(PATIENCE * 20, calls).await);
    drop(timeout(PATIENCE * 10, truncate).await);
}

async fn send(link: &Link, message: Message) -> Option<Message> {
    timeout(PATIENCE, link.call(message)).await.ok()?.ok()
}
