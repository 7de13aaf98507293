//! Pins the messages. The encoding is positional, so nodes of two releases could misread each other silently.
//!
//! `golden/wire-VERSION.txt` has a digest of many forged values of each main type, and then every definition.

use std::fmt::Debug;

use protocol::store::{self, Answer};
use protocol::{Group, cluster, guest, meta, namespace, status, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stripeline_fuzz::{Tape, key, simulate};
use tokio::io::AsyncReadExt;
use transport::{Credential, Link, Message, Service};

const SAMPLES: u32 = 2000;

fn digest_of(sample: impl Fn(&mut Tape) -> Option<Vec<u8>>) -> String {
    let mut digest = blake3::Hasher::new();
    for nth in 0..SAMPLES {
        let mut bytes = [0; 1024];
        blake3::Hasher::new().update(&nth.to_le_bytes()).finalize_xof().fill(&mut bytes);
        let mut tape = Tape::new(&bytes);
        tape.hint("code", [2]);
        tape.hint("unit", [4096]);
        tape.hint("Range.end", [9, 300]);
        digest.update(&sample(&mut tape).unwrap_or_default());
    }
    digest.finalize().to_hex()[..16].to_owned()
}

fn digest<T: Serialize + DeserializeOwned + Debug>() -> String {
    digest_of(|tape| {
        tape.forge::<T>().map(|value| [&wire::encode(&value), format!("{value:?}").as_bytes()].concat())
    })
}

macro_rules! lines {
    ($($type:ty),* $(,)?) => {
        [$(format!("{}  {}\n", digest::<$type>(), stringify!($type))),*].concat()
    };
}

/// How a connection begins: the magic and the wire version.
fn preamble() -> String {
    simulate(async |world| {
        let mut port = world.node("a").boot().listen("a:1").await.expect("the port is free");
        let link = Link::new(&world.node("b").boot(), "a:1", Service::Store, key().into());
        let (_call, mut bytes) = (link.call(Message::default()), [0; 10]);
        port.accept().await.expect("it connects").reader.read_exact(&mut bytes).await.expect("it says hello");
        format!("{}\n", bytes.escape_ascii())
    })
}

#[test]
fn no_message_changes_unnoticed() {
    let letters =
        digest_of(|tape| consensus::forge_letter(Default::default(), tape.forger()).ok().map(Vec::from));
    let now = preamble()
        + &format!("{letters}  Raft's letters\n")
        + &lines! {
            store::Envelope<guest::Visit>, guest::Question, guest::Told<Credential>,
            Answer<store::Ack>, store::Found, store::Extent, store::Page, store::Polled, store::Chunks,
            store::Settlement, store::MarkPage, cluster::AcceptError,
            meta::Ask, meta::Answer, meta::FormatProgress, meta::NodeReport, protocol::backup::BackupView, protocol::backup::Row, cluster::Registered, cluster::GroupList,
            cluster::Request, cluster::HeartbeatReply, cluster::DrainError, Group, status::Status,
            namespace::Request, namespace::Answer<namespace::Opened>, namespace::Entry, namespace::Capacity,
            namespace::Credentials, namespace::LeaseError, namespace::Verdict, namespace::Grant, namespace::Notices,
        };
    let now = now + &crate::schema::sent();
    crate::assert_pinned("wire", "transport::WIRE_VERSION", transport::WIRE_VERSION.into(), &now);
}
