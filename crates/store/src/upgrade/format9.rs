//! Rows as format 9 stored them.

use engine::upgrade::Unconvertible;
use engine::{Blob, Value};
use protocol::store::{Cursor, LogEntry};
use protocol::{Group, Header, Seats, wire};

use crate::shard::{Entry, Logged, MissingReason};

pub(super) fn entry(old: &[u8]) -> Result<Option<Vec<u8>>, Unconvertible> {
    type Old = (Header, Option<Blob>, Option<Blob>, MissingReason, Option<Cursor>);
    let (header, fragment, damaged, lack, logged): Old = wire::decode(old)?;
    Ok(Some(Entry { header, fragment, damaged, lack, logged }.encode(Vec::new())))
}

pub(super) fn logged(old: &[u8]) -> Result<Option<Vec<u8>>, Unconvertible> {
    let (news, holders): (LogEntry, Seats) = wire::decode(old)?;
    Ok(Some(wire::encode(&Logged { holders, news: news.into() }).into()))
}

pub(super) fn group(old: &[u8]) -> Result<Option<Vec<u8>>, Unconvertible> {
    Ok(Some(wire::encode(&Group::decode_format_9(old)?).into()))
}
