//! Forged replies. One machine plays the metadata service and every peer, to a real client and a real server.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use host::Task;
use layout::Seat;
use parking_lot::Mutex;
use protocol::meta::{self, Ask, Question, Verdict};
use protocol::namespace::{Cookie, OpenOptions, ROOT};
use protocol::store::{self, Answer, Found};
use protocol::wire::{self, Call};
use protocol::{Header, cluster, namespace};
use serde::Serialize;
use serde::de::DeserializeOwned;
use simhost::World;
use tokio::time::{sleep, timeout};
use transport::{Caller, Handler, Message, Service};

use crate::site::{self, NAMES, address, key, show};
use crate::{Tape, simulate};

const PERFORMANCE: Duration = Duration::from_secs(5);
const REPLY_DELAY: Duration = Duration::from_millis(20);

pub(crate) fn lie(tape: &mut Tape) {
    let to_client = tape.below(2) == 0;
    simulate(async |world| {
        let _port = serve(&world, tape).await;
        if to_client {
            drop(timeout(PERFORMANCE, be_a_client(&world.node("client").boot())).await);
        } else {
            site::start(&world, NAMES[1]).await.expect("a node starts on an empty disk");
            sleep(PERFORMANCE).await;
        }
    });
}

/// Lies at the metadata node's address, with the rest of the tape.
pub(crate) async fn serve(world: &World, tape: &mut Tape) -> Task {
    let mut tape = std::mem::take(tape);
    site::hint_geometry(&mut tape);
    for (name, likely) in
        [("GroupId", 0), ("FileId", 2), ("unit", 4096), ("Placement.chunk", 8 << 20), ("Found.end", 20_000)]
    {
        tape.hint(name, [likely]);
    }
    tape.hint("Epoch", [1, 1, 1, 1, 2]);
    tape.addresses = vec![address(NAMES[0]); 8];
    let tape = Arc::new(Mutex::new(tape));
    let liar =
        |service| (service, Arc::new(Liar { tape: tape.clone(), service }) as Arc<dyn transport::Endpoint>);
    let (host, services) = (world.node(NAMES[0]).boot(), vec![liar(Service::Meta), liar(Service::Store)]);
    transport::serve(&host, &address(NAMES[0]), key(), services).await.expect("the port is free")
}

async fn be_a_client(host: &host::Host) -> client::Result<()> {
    let client = site::connect(host).await?;
    loop {
        // Once it is evicted its calls fail without waiting, so no time would pass.
        client.identity().check()?;
        drop(tokio::join!(biased; client.lookup(ROOT, b"f"), client.readdir_plus(ROOT, Cookie::START, 8)));
        let Ok(handle) = client.create_path("/f", OpenOptions::default()).await else { continue };
        let file = handle.file();
        let calls =
            async { tokio::join!(biased; file.read(1, 15_000), file.write(0, &[1; 99]), file.extend(9)) };
        drop(timeout(PERFORMANCE / 8, calls).await);
    }
}

struct Liar {
    tape: Arc<Mutex<Tape>>,
    service: Service,
}

impl Handler for Liar {
    fn handle(self: Arc<Self>, _: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        let tape = &mut *self.tape.lock();
        let reply = match self.service {
            _ if tape.is_spent() => return Box::pin(std::future::pending()),
            Service::Store => {
                wire::decode(&request.head).ok().and_then(|store::Envelope { body, .. }| as_store(tape, body))
            }
            _ => wire::decode(&request.head).ok().and_then(|ask| as_service(tape, ask)),
        };
        Box::pin(async move {
            sleep(REPLY_DELAY).await;
            reply.unwrap_or_default()
        })
    }
}

fn forged<T: Serialize + DeserializeOwned + std::fmt::Debug>(tape: &mut Tape) -> Option<Bytes> {
    tape.forge::<T>().inspect(show).map(|value| wire::encode(&value))
}

fn reply<C: Call<Reply: std::fmt::Debug>>(tape: &mut Tape, _: &C) -> Option<Bytes> {
    forged::<C::Reply>(tape)
}

fn answer<C: Call<Reply: std::fmt::Debug>>(tape: &mut Tape, _: &C) -> Option<Message> {
    forged::<Answer<C::Reply>>(tape).map(Message::new)
}

fn as_store(tape: &mut Tape, request: store::Request) -> Option<Message> {
    use store::Request::*;
    let with_bulk = |bulk| Message { bulk, ..Message::new(wire::encode(&Answer::Ok(()))) };
    let as_run = |bulk: Vec<_>| Message { head: wire::encode(&Answer::Ok(vec![true; bulk.len()])), bulk };
    match request {
        Write(call) => answer(tape, &call),
        Measure(call) => answer(tape, &call),
        ListData(call) => answer(tape, &call),
        ListRecords(call) => answer(tape, &call),
        Survey(call) => answer(tape, &call),
        Announce(call) => answer(tape, &call),
        Deliver(call) => answer(tape, &call),
        FindCut(call) => answer(tape, &call),
        ListMarks(call) => answer(tape, &call),
        StoreMarks(call) => answer(tape, &call),
        FindFrontier(call) => answer(tape, &call),
        Follow(call) => answer(tape, &call),
        ProveLease(call) => answer(tape, &call),
        Vouch(call) => answer(tape, &call),
        KeepNotes(call) => answer(tape, &call),
        KeepStamp(call) => answer(tape, &call),
        Poll(call) => answer(tape, &call),
        Fetch(call) => Some(with_bulk(vec![blocks(&call.header, call.seat, call.blocks)?])),
        HandOver(call) => {
            let bulk = vec![blocks(&call.header, call.seat, 0..u32::MAX)?];
            Some(Message { bulk, head: wire::encode(&Answer::Ok(tape.below(2) == 0)) })
        }
        RebuildRun(call) => {
            Some(as_run(call.0.iter().filter_map(|it| blocks(&it.header, it.seat, 0..u32::MAX)).collect()))
        }
        FetchRun(call) => {
            let bulk =
                Vec::from_iter(call.0.into_iter().filter_map(|it| blocks(&it.header, it.seat, it.blocks)));
            let fetched =
                protocol::store::FetchedRun { sent: vec![true; bulk.len()], paced_ms: tape.forge()? };
            Some(Message { bulk, head: wire::encode(&Answer::Ok(fetched)) })
        }
        Lookup(_) => {
            let (found, seat) = (tape.forge::<Found>().inspect(show)?, Seat(tape.below(4) as u8));
            let sent = found.sent.iter().cloned();
            let bulk =
                sent.filter_map(|(at, sent)| blocks(&found.records.get(at as usize)?.header, seat, sent));
            Some(Message { bulk: bulk.collect(), head: wire::encode(&Answer::Ok(&found)) })
        }
        _ => forged::<Answer<()>>(tape).map(Message::new),
    }
}

/// Blocks that pass their checksums.
fn blocks(Header { stripe, .. }: &Header, seat: Seat, blocks: std::ops::Range<u32>) -> Option<Bytes> {
    stripe.check().ok().filter(|()| stripe.range.len() < 1 << 16)?;
    let fragments = stripe.encode(&vec![7; stripe.range.len()]);
    Some(fragments.get(seat.index())?.slice(stripe.sealed_range(seat, blocks)))
}

fn as_service(tape: &mut Tape, ask: Ask) -> Option<Message> {
    let reply = match ask.question {
        _ if tape.byte() > 248 => return forged::<meta::Answer>(tape).map(Message::new),
        Question::Call(_, meta::Request::Cluster(request)) => about_groups(tape, request)?,
        Question::Call(_, meta::Request::Namespace(_, request, _)) => about_names(tape, request)?,
        _ => Bytes::new(),
    };
    let voters = vec![meta::Voter { address: address(NAMES[0]), server: None }];
    let directory = Some(meta::Directory {
        cluster: meta::ClusterId(1),
        recovery: Default::default(),
        era: Default::default(),
        version: 1,
        voters,
    });
    Some(Message::new(wire::encode(&meta::Answer {
        directory,
        stamp: None,
        time: Default::default(),
        verdict: Verdict::Leading,
        reply,
    })))
}

fn about_groups(tape: &mut Tape, request: cluster::Request) -> Option<Bytes> {
    match request {
        cluster::Request::Register(call) => {
            tape.hint("ServerId", [call.server.0, 1, 2]);
            tape.hint("Boot", [call.boot.0]);
            reply(tape, &call)
        }
        cluster::Request::Heartbeat(call) => reply(tape, &call),
        cluster::Request::NewEpoch(call) => reply(tape, &call),
        cluster::Request::FetchGroups(call) => reply(tape, &call),
        cluster::Request::GetStatus(call) => reply(tape, &call),
        _ => None,
    }
}

fn about_names(tape: &mut Tape, request: namespace::Request) -> Option<Bytes> {
    match request {
        namespace::Request::BeginLease(call) => reply(tape, &call),
        namespace::Request::RenewLease(_) if tape.byte() < 240 => {
            Some(wire::encode(&Ok::<(u64, Vec<()>), ()>(Default::default())))
        }
        namespace::Request::RenewLease(call) => reply(tape, &call),
        namespace::Request::Find(call) => reply(tape, &call),
        namespace::Request::ListInodes(call) => reply(tape, &call),
        namespace::Request::Create(call) => reply(tape, &call),
        _ => forged::<namespace::Answer<()>>(tape),
    }
}
