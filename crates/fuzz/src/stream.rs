//! Bytes on a connection. A relay between a real caller and a real port edits both directions, during the
//! handshake and after it, and adds frames whose checksums are right, or TLS records.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, copy, sink};
use tokio::time::timeout;
use transport::{Caller, Handler, Link, Message, Service};

use crate::site::key;
use crate::{Tape, simulate};

const PATIENCE: Duration = Duration::from_secs(30);
/// The lengths of the parts of a handshake and of a frame, so that edits often fall between them.
const STRIDES: [u64; 10] = [62, 59, 30, 32, 20, 24, 1, 8, 10, 40_000];
/// The same for TLS: our preamble, a record's header, the way into each hello, and beyond the handshake.
const TLS_STRIDES: [u64; 10] = [10, 10, 10, 5, 1, 2, 43, 127, 400, 17_000];

enum Edit {
    Pass(u64),
    Lose(u64),
    Add(Vec<u8>),
    Flip(u8),
}

struct Echo;

impl Handler for Echo {
    fn handle(self: Arc<Self>, _: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        Box::pin(std::future::ready(request))
    }
}

pub(crate) fn tamper(tape: &mut Tape, tls: bool) {
    let (up, down, key) = (edits(tape, tls), edits(tape, tls), key().with_tls(tls));
    simulate(async |world| {
        let [server, relay, caller] = ["server", "relay", "caller"].map(|name| world.node(name).boot());
        let _port =
            transport::serve(&server, "server:1", key.clone(), vec![(Service::Store, Arc::new(Echo))]).await;
        let mut listener = relay.listen("relay:1").await.expect("the port is free");
        let _relay = relay.clone().spawn(async move {
            let (near, far) = (listener.accept().await?, relay.connect("server:1").await?);
            tokio::try_join!(biased; edit(near.reader, far.writer, up), edit(far.reader, near.writer, down))
        });
        let call = |address, bulk| {
            let message = Message { head: "ping".into(), bulk: vec![vec![7; bulk].into()] };
            let link = Link::new(&caller, address, Service::Store, key.clone().into());
            async move {
                timeout(PATIENCE, futures::future::join_all([0; 3].map(|_| link.call(message.clone())))).await
            }
        };
        let bulk = tape.pick(&[0, 100, 40_000]);
        let replies = call("relay:1", bulk).await.into_iter().flatten().flatten();
        let is_echo = |reply: Message| reply.head == "ping" && reply.into_bulk() == vec![7; bulk];
        assert!(!tls || replies.into_iter().all(is_echo), "TLS let an edit through");
        let replies = call("server:1", 1).await.expect("the port still answers");
        assert!(replies.iter().all(Result::is_ok), "{replies:?}");
    });
}

fn edits(tape: &mut Tape, tls: bool) -> Vec<Edit> {
    let strides = if tls { &TLS_STRIDES } else { &STRIDES };
    let edit = |tape: &mut Tape| match tape.below(10) {
        0..4 => Edit::Pass(tape.pick(strides)),
        4 => Edit::Pass(tape.byte().into()),
        5 => Edit::Lose(tape.pick(strides)),
        6 => Edit::Flip(tape.byte()),
        7 => Edit::Add(tape.forge().unwrap_or_default()),
        _ if tls => Edit::Add(records(tape)),
        _ => Edit::Add(frame(tape)),
    };
    (0..tape.below(12)).map(|_| edit(tape)).collect()
}

/// A frame for any call and of any length, though only so much of it is sent.
fn frame(tape: &mut Tape) -> Vec<u8> {
    let (call, head, bulk): (u64, u32, u32) = tape.forge().unwrap_or_default();
    let body = |length: u32| vec![0; length.min(1 << 17) as usize];
    let prefix = [&call.to_le_bytes()[..], &head.to_le_bytes(), &bulk.to_le_bytes()].concat();
    let checksum = crc_fast::crc32_iscsi(&[prefix.clone(), body(head)].concat());
    [prefix, checksum.to_le_bytes().into(), body(head), body(bulk)].concat()
}

/// A TLS record of any type and length, once or in a flood. It begins as a handshake message does.
fn records(tape: &mut Tape) -> Vec<u8> {
    let length: u16 = tape.pick(&[0, 1, 2, 40, 1 << 14, u16::MAX]);
    let mut body =
        [&[tape.pick(&[1, 2, 4, 8, 11, 24])], &tape.edge().to_be_bytes()[5..], &tape.bytes(36)].concat();
    body.resize(length.into(), 0);
    let record = [&[20 + tape.below(5) as u8, 3, 3][..], &length.to_be_bytes(), &body].concat();
    record.repeat(tape.pick(&[1, 1, 1, 2, 40]))
}

async fn edit(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    edits: Vec<Edit>,
) -> std::io::Result<u64> {
    for edit in edits {
        match edit {
            Edit::Pass(count) => drop(copy(&mut (&mut from).take(count), &mut to).await?),
            Edit::Lose(count) => drop(copy(&mut (&mut from).take(count), &mut sink()).await?),
            Edit::Flip(bits) => to.write_u8(from.read_u8().await? ^ bits).await?,
            Edit::Add(bytes) => to.write_all(&bytes).await?,
        }
    }
    copy(&mut from, &mut to).await
}
