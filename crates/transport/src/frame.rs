//! A message on the wire: a prefix with its tag, the body, and the body's tags.
//!
//! The prefix is the call's id (u64), the head's length and the bulk's length (u32 each), little-endian. It is encrypted
//! with a tag of its own, so its lengths are authenticated, and checked against the limits, before anything is allocated.
//!
//! The body is the head and then the bulk. Each is sealed in segments, so that a sender needs only a small buffer.
//! The head is always encrypted, and the bulk has the connection's [`Protection`].
//! Their tags all come at the end, so that a receiver can decrypt the body where it lands, with no gaps to close.

use std::io;

use bytes::{Buf, BufMut, Bytes};

use crate::Message;
use crate::cipher::{Cipher, Protection, TAG};
use crate::error::malformed;

/// The longest head.
pub const MAX_HEAD: usize = 4 << 20;
/// The longest bulk.
pub const MAX_BULK: usize = 40 << 20;
/// The length of each segment of a head or a bulk but the last.
pub(crate) const SEGMENT: usize = 32 << 10;

/// Pairs a reply with its request, on one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(pub(crate) u64);

impl CallId {
    /// The id of no call: a busy server's sign of life. If it begins a rest, its head is the id of the last request.
    pub(crate) const ALIVE: Self = Self(0);

    pub(crate) fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    pub(crate) fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Prefix {
    pub(crate) call: CallId,
    pub(crate) head: usize,
    pub(crate) bulk: usize,
}

impl Prefix {
    const FIELDS: usize = 16;
    pub(crate) const LEN: usize = Self::FIELDS + TAG;

    pub(crate) fn of(call: CallId, message: &Message) -> Self {
        Self { call, head: message.head.len(), bulk: message.bulk_len() }
    }

    pub(crate) fn encrypt(&self, cipher: &mut Cipher) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        let (fields, tag) = bytes.split_at_mut(Self::FIELDS);
        let mut rest = &mut *fields;
        rest.put_u64_le(self.call.0);
        rest.put_u32_le(self.head as u32);
        rest.put_u32_le(self.bulk as u32);
        tag.copy_from_slice(&cipher.encrypt_in_place(fields));
        bytes
    }

    pub(crate) fn decrypt(mut bytes: [u8; Self::LEN], cipher: &mut Cipher) -> io::Result<Self> {
        let (fields, tag) = bytes.split_at_mut(Self::FIELDS);
        cipher.open(fields, tag, Protection::Encrypted)?;
        let mut rest = &*fields;
        let call = CallId(rest.get_u64_le());
        let (head, bulk) = (rest.get_u32_le() as usize, rest.get_u32_le() as usize);
        if head > MAX_HEAD || bulk > MAX_BULK {
            return Err(malformed("a frame is over the size limit"));
        }
        Ok(Self { call, head, bulk })
    }

    /// The length of the head and the bulk.
    pub(crate) fn body(&self) -> usize {
        self.head + self.bulk
    }

    /// The length of what follows the prefix.
    pub(crate) fn body_and_tags(&self) -> usize {
        self.body() + (self.head.div_ceil(SEGMENT) + self.bulk.div_ceil(SEGMENT)) * TAG
    }

    /// The length and the protection of the segment that begins at this offset in the body.
    pub(crate) fn segment_at(&self, offset: usize, bulk: Protection) -> (usize, Protection) {
        let (end, protection) =
            if offset < self.head { (self.head, Protection::Encrypted) } else { (self.body(), bulk) };
        (SEGMENT.min(end - offset), protection)
    }

    /// Turns what followed this prefix, which lies in `bytes` from `start` on, into the message.
    pub(crate) fn open_body(
        &self,
        mut bytes: Vec<u8>,
        start: usize,
        cipher: &mut Cipher,
    ) -> io::Result<Message> {
        assert_eq!(bytes.len() - start, self.body_and_tags(), "every segment has its tag");
        let (body, tags) = bytes[start..].split_at_mut(self.body());
        let mut offset = 0;
        for tag in tags.chunks(TAG) {
            let (length, protection) = self.segment_at(offset, cipher.bulk);
            cipher.open(&mut body[offset..offset + length], tag, protection)?;
            offset += length;
        }
        assert_eq!(offset, self.body(), "every byte was checked");
        bytes.truncate(start + self.body());
        let mut head = Bytes::from(bytes);
        head.advance(start);
        let bulk = if self.bulk == 0 { Vec::new() } else { vec![head.split_off(self.head)] };
        Ok(Message { head, bulk })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_genuine_prefix_is_refused_if_a_length_is_over_the_limit() {
        let is_accepted = |head, bulk| {
            let bytes = Prefix { call: CallId(1), head, bulk }
                .encrypt(&mut Cipher::new([1; 32], Protection::Encrypted));
            Prefix::decrypt(bytes, &mut Cipher::new([1; 32], Protection::Encrypted)).is_ok()
        };
        assert!(is_accepted(MAX_HEAD, MAX_BULK));
        assert!(!is_accepted(MAX_HEAD + 1, 0) && !is_accepted(0, MAX_BULK + 1));
    }
}
