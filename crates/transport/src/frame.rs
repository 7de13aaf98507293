//! A message on the wire: a prefix, the head, and the bulk.
//!
//! The prefix is the call's id (u64), the head's length, the bulk's length, and a CRC-32C of those three
//! and the head (u32 each), little-endian. The bulk is not summed here, for fragments carry checksums
//! from end to end. Lengths are checked against the limits before anything is allocated.

use std::io;

use bytes::{Buf, BufMut};
use crc_fast::{CrcAlgorithm, Digest};

use crate::Message;

/// The longest head.
pub const MAX_HEAD: usize = 4 << 20;
/// The longest bulk.
pub const MAX_BULK: usize = 40 << 20;

/// Pairs a reply with its request, on one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(u64);

impl CallId {
    /// The id of no call: a busy server's sign of life.
    pub(crate) const ALIVE: Self = Self(0);

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Prefix {
    pub(crate) call: CallId,
    pub(crate) head: usize,
    pub(crate) bulk: usize,
    checksum: u32,
}

impl Prefix {
    pub(crate) const LEN: usize = 20;

    pub(crate) fn of(call: CallId, message: &Message) -> Self {
        let prefix = Self { call, head: message.head.len(), bulk: message.bulk_len(), checksum: 0 };
        Self { checksum: prefix.sum(&message.head), ..prefix }
    }

    pub(crate) fn encode(&self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        let mut rest = &mut bytes[..];
        rest.put_u64_le(self.call.0);
        rest.put_u32_le(self.head as u32);
        rest.put_u32_le(self.bulk as u32);
        rest.put_u32_le(self.checksum);
        bytes
    }

    pub(crate) fn decode(bytes: &[u8; Self::LEN]) -> io::Result<Self> {
        let mut rest = &bytes[..];
        let call = CallId(rest.get_u64_le());
        let (head, bulk) = (rest.get_u32_le() as usize, rest.get_u32_le() as usize);
        if head > MAX_HEAD || bulk > MAX_BULK {
            return Err(malformed("a frame is over the size limit"));
        }
        Ok(Self { call, head, bulk, checksum: rest.get_u32_le() })
    }

    /// The length of what follows the prefix.
    pub(crate) fn body(&self) -> usize {
        self.head + self.bulk
    }

    pub(crate) fn verify(&self, head: &[u8]) -> io::Result<()> {
        if self.sum(head) == self.checksum { Ok(()) } else { Err(malformed("a frame fails its checksum")) }
    }

    fn sum(&self, head: &[u8]) -> u32 {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        digest.update(&self.encode()[..Self::LEN - 4]);
        digest.update(head);
        digest.finalize() as u32
    }
}

pub(crate) fn malformed(what: &'static str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
