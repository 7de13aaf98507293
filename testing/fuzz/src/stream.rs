//! Bytes on a connection. A relay between a real caller and a real port edits both directions, during the
//! handshake and after it. No edit may get through, and the port must outlive them all.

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
const STRIDES: [u64; 10] = [79, 60, 63, 16, 32, 52, 1, 14, 10, 40_000];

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

pub(crate) fn tamper(tape: &mut Tape) {
    let (up, down, key) = (edits(tape), edits(tape), key().with_data_encryption(tape.below(2) == 1));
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
        let bulk = tape.pick(&[0, 100, 40_000, 70_000]);
        let replies = call("relay:1", bulk).await.into_iter().flatten().flatten();
        let is_echo = |reply: Message| reply.head == "ping" && reply.into_bulk() == vec![7; bulk];
        assert!(replies.into_iter().all(is_echo), "an edit got through");
        let replies = call("server:1", 1).await.expect("the port still answers");
        assert!(replies.iter().all(Result::is_ok), "{replies:?}");
    });
}

fn edits(tape: &mut Tape) -> Vec<Edit> {
    let edit = |tape: &mut Tape| match tape.below(10) {
        0..4 => Edit::Pass(tape.pick(&STRIDES)),
        4 => Edit::Pass(tape.byte().into()),
        5 => Edit::Lose(tape.pick(&STRIDES)),
        6 => Edit::Flip(tape.byte()),
        7 => Edit::Add(tape.forge().unwrap_or_default()),
        _ => Edit::Add(frame(tape)),
    };
    (0..tape.below(12)).map(|_| edit(tape)).collect()
}

/// A frame for any call and of any length, with zeros for its tags. Only so much of it is sent.
fn frame(tape: &mut Tape) -> Vec<u8> {
    let (call, head, bulk): (u64, u32, u32) = tape.forge().unwrap_or_default();
    let rest = vec![0; 32 + head.saturating_add(bulk).min(1 << 17) as usize];
    [&call.to_le_bytes()[..], &head.to_le_bytes(), &bulk.to_le_bytes(), &rest].concat()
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
