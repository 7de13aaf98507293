//! Records of a 2+2 group, for the tests of the rules.

use std::ops::Range;

use layout::{Chunk, Code, Stripe};

use crate::{Generation, Header, Holding, Sighting, Version, WriterId};

/// The file offset of the chunk that they lie in.
pub const CHUNK: u64 = 1000;

pub fn code() -> Code {
    Code::new(2, 2).unwrap()
}

pub fn header(generation: u64, counter: u64, range: Range<u32>) -> Header {
    let version =
        Version { generation: Generation(generation), counter, writer: WriterId(1), ..Version::default() };
    let stripe = Stripe { code: code(), chunk: Chunk { start: CHUNK, unit: 1, rotation: 0 }, range, salt: 0 };
    let (file, epoch, time) = Default::default();
    Header { file, user: 0, version, epoch, time, stripe, kind: crate::RecordKind::Write }
}

pub fn held(header: &Header) -> Sighting {
    Sighting { header: header.clone(), holding: Holding::Fragment, marked: false }
}

pub fn marked(header: &Header) -> Sighting {
    Sighting { marked: true, ..held(header) }
}
