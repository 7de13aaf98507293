//! How a fuzzer makes the voters' messages, whose types are private. `source` chooses what they say.

use bytes::Bytes;
use openraft::raft::{SnapshotResponse, StreamAppendResult, TransferLeaderResponse, VoteResponse};
use protocol::wire;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::messages::{Body, RaftMessage};
use crate::network::{Attested, Reply};
use crate::read_index::Allegiance;
use crate::summary::Summary;
use crate::types::{Types, Vote, VoterId};

/// Encodes a letter to a voter.
pub fn forge_letter<'de, D: Deserializer<'de>>(to: VoterId, source: D) -> Result<Bytes, D::Error> {
    RaftMessage::deserialize(source).map(|letter| wire::encode(&RaftMessage { to, ..letter }))
}

/// Encodes a reply of the kind that a letter calls for.
pub fn forge_reply<'de, D: Deserializer<'de>>(letter: &[u8], source: D) -> Result<Bytes, D::Error> {
    match wire::decode::<RaftMessage>(letter).map_err(D::Error::custom)?.body {
        Body::Summary => Summary::deserialize(source).map(reply),
        Body::Append(_) => StreamAppendResult::<Types>::deserialize(source).map(attested),
        Body::PreVote(_) | Body::Vote(_) => VoteResponse::<Types>::deserialize(source).map(attested),
        Body::TakeOver(_) => TransferLeaderResponse::<Types>::deserialize(source).map(reply),
        Body::Muster => Allegiance::deserialize(source).map(reply),
        Body::Headroom => <[engine::RowRoom; 2]>::deserialize(source).map(reply),
        Body::Poll => Attested::<Option<Vote>>::deserialize(source).map(reply),
        Body::Page(_) | Body::Clear(_) => Ok(reply(())),
        Body::Install { .. } => SnapshotResponse::<Types>::deserialize(source).map(reply),
    }
}

/// A random anchor would keep nearly every reply from reaching Raft.
fn attested(value: impl Serialize) -> Bytes {
    reply(Attested { doubt: None, anchor: None, reply: value })
}

fn reply(value: impl Serialize) -> Bytes {
    wire::encode(&Reply::Ok(wire::encode(&value)))
}
