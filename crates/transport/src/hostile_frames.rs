//! A peer that has finished the handshake, and then sends genuine frames for any call and of any length.
//!
//! Any guest can do that. The fuzzer's relay cannot, because it has no ciphers.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use host::Stream;
use simhost::{Dice, Tracing};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::cipher::Cipher;
use crate::frame::{CallId, Prefix, SEGMENT};
use crate::handshake::{Hello, introduce};
use crate::{Caller, ClusterKey, Handler, Link, MAX_BULK, MAX_HEAD, Message, Service, serve};

const SEEDS: u64 = 250;
const PATIENCE: Duration = Duration::from_secs(60);
/// The rest of a longer frame is never sent.
const LONGEST_BODY: usize = 4 * SEGMENT;

struct Echo;

impl Handler for Echo {
    fn handle(self: Arc<Self>, _: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        Box::pin(async { request })
    }
}

fn key() -> ClusterKey {
    ClusterKey::from_bytes([1; 32])
}

/// Sends frames until one is cut short or the other end hangs up. It reads nothing.
async fn send_frames(stream: &mut Stream, mut cipher: Cipher, dice: &Dice) {
    for _ in 0..dice.range(1..12) {
        let length = |limit: usize| match dice.chance(0.1) {
            true => dice.pick(&[limit, limit + 1, u32::MAX as usize]),
            false => dice.pick(&[0, 0, 1, 100, SEGMENT - 1, SEGMENT, SEGMENT + 1]),
        };
        let call = CallId(dice.pick(&[0, 1, 1, 2, 3, 4, 1 << 32, u64::MAX]));
        let prefix = Prefix { call, head: length(MAX_HEAD), bulk: length(MAX_BULK) };
        let (mut bytes, mut tags, mut offset) = (prefix.encrypt(&mut cipher).to_vec(), Vec::new(), 0);
        while offset < prefix.body().min(LONGEST_BODY) {
            let (length, protection) = prefix.segment_at(offset, cipher.bulk);
            let mut segment = vec![0; length];
            tags.extend(cipher.seal_in_place(&mut segment, protection));
            bytes.extend(segment);
            offset += length;
        }
        if stream.writer.write_all(&[bytes, tags].concat()).await.is_err() || offset < prefix.body() {
            break;
        }
        sleep(dice.millis(0..=10)).await;
    }
}

#[test]
fn a_port_outlives_any_genuine_frames_from_a_guest() {
    for seed in 0..SEEDS {
        let run = simhost::run(seed, Tracing::Off, async |world| {
            let [server, guest] = ["server", "guest"].map(|name| world.node(name).boot());
            let _port =
                serve(&server, "server:1", key(), vec![(Service::Store, Arc::new(Echo))]).await.unwrap();
            let (mut stream, credential) =
                (guest.connect("server:1").await.unwrap(), key().delegate(7, b"m"));
            let Ok(ciphers) = introduce(&guest, &mut stream, Service::Store, &credential).await else {
                panic!("the guest was refused")
            };
            drop(timeout(PATIENCE, send_frames(&mut stream, ciphers.sending, world.dice())).await);
            // The hostile connection is still open.
            let bystander = Link::new(&guest, "server:1", Service::Store, key().into());
            assert_eq!(bystander.call(Message::new("ping")).await, Ok(Message::new("ping")));
        });
        run.outcome.unwrap_or_else(|abort| panic!("seed {seed}: {abort:?}"));
    }
}

#[test]
fn every_call_ends_whatever_genuine_frames_its_server_sends() {
    for seed in 0..SEEDS {
        let run = simhost::run(seed, Tracing::Off, async |world| {
            let [server, caller] = ["server", "caller"].map(|name| world.node(name).boot());
            let mut listener = server.listen("server:1").await.unwrap();
            let link = Link::new(&caller, "server:1", Service::Store, key().into());
            let calls = join_all([0; 3].map(|_| link.call(Message::new("ping"))));
            let mut stream = listener.accept().await.unwrap();
            let Ok(hello) = Hello::read(&server, &mut stream, &key()).await else { panic!("a bad hello") };
            let Ok(ciphers) = hello.accept(&mut stream).await else { panic!("a bad confirmation") };
            drop(timeout(PATIENCE, send_frames(&mut stream, ciphers.sending, world.dice())).await);
            timeout(PATIENCE, calls).await.expect("a call neither returned nor failed");
        });
        run.outcome.unwrap_or_else(|abort| panic!("seed {seed}: {abort:?}"));
    }
}
