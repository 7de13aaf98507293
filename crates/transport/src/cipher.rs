//! Encrypts and authenticates one direction of a connection, with AES-256-GCM.
//!
//! The nonce is the number of the segment, which is never sent. So a segment that is changed, dropped, repeated or
//! moved fails its tag. Each direction of each connection has its own key, from the handshake.
//!
//! A segment that is authenticated but not encrypted is the associated data of an empty message, which is GMAC.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::error::malformed;

/// The length of an authentication tag.
pub(crate) const TAG: usize = 16;
/// Both ends move to the next key after this many bytes. One AES-GCM key should protect less than about 360 GiB
/// (RFC 8446, section 5.5), and a connection can last for months.
const BYTES_PER_KEY: u64 = 16 << 30;

/// What is done to a segment. Either way, nobody can change it unnoticed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Protection {
    Encrypted,
    /// Sent as it is, with a tag. That is for file data alone, unless the cluster key asks for its encryption.
    Authenticated,
}

/// The two directions of a connection.
pub(crate) struct Ciphers {
    pub(crate) sending: Cipher,
    pub(crate) receiving: Cipher,
}

pub(crate) struct Cipher {
    /// What the two ends agreed for the bulk of messages. All else is encrypted.
    pub(crate) bulk: Protection,
    secret: [u8; 32],
    key: LessSafeKey,
    segments: u64,
    bytes_under_key: u64,
}

impl Cipher {
    pub(crate) fn new(secret: [u8; 32], bulk: Protection) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &secret).expect("the key has the right length");
        Self { bulk, secret, key: LessSafeKey::new(key), segments: 0, bytes_under_key: 0 }
    }

    /// Encrypts the next segment where it lies, and returns its tag.
    pub(crate) fn encrypt_in_place(&mut self, segment: &mut [u8]) -> [u8; TAG] {
        let nonce = self.next_nonce(segment.len());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), segment);
        tag.expect("a segment is short enough").as_ref().try_into().expect("a tag has 16 bytes")
    }

    /// Returns the tag of the next segment, which is sent as it is.
    pub(crate) fn authenticate(&mut self, segment: &[u8]) -> [u8; TAG] {
        let nonce = self.next_nonce(segment.len());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(segment), &mut []);
        tag.expect("a segment is short enough").as_ref().try_into().expect("a tag has 16 bytes")
    }

    pub(crate) fn seal_in_place(&mut self, segment: &mut [u8], protection: Protection) -> [u8; TAG] {
        match protection {
            Protection::Encrypted => self.encrypt_in_place(segment),
            Protection::Authenticated => self.authenticate(segment),
        }
    }

    /// Encrypts the next segment onto the end of `output`, in one pass, and returns its tag.
    pub(crate) fn encrypt_onto(&mut self, segment: &[u8], output: &mut Vec<u8>) -> [u8; TAG] {
        let nonce = self.next_nonce(segment.len());
        let sealed = self.key.seal_out_of_place_append(nonce, Aad::empty(), segment, &[], output);
        sealed.expect("a segment is short enough");
        let tag = *output.last_chunk().expect("the tag was appended");
        output.truncate(output.len() - TAG);
        tag
    }

    /// Checks the next segment, and decrypts it where it lies. After a failure the connection must be closed.
    pub(crate) fn open(&mut self, segment: &mut [u8], tag: &[u8], protection: Protection) -> io::Result<()> {
        let nonce = self.next_nonce(segment.len());
        let (clear, encrypted): (&[u8], &mut [u8]) = match protection {
            Protection::Encrypted => (&[], segment),
            Protection::Authenticated => (segment, &mut []),
        };
        let opened = self.key.open_in_place_separate_tag(nonce, Aad::from(clear), tag, encrypted);
        opened.map(drop).map_err(|_| malformed("a frame was damaged or forged on the way"))
    }

    fn next_nonce(&mut self, length: usize) -> Nonce {
        if self.bytes_under_key >= BYTES_PER_KEY {
            *self = Self::new(blake3::derive_key("stripeline: next connection key", &self.secret), self.bulk);
        }
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.segments.to_be_bytes());
        self.segments += 1;
        self.bytes_under_key += (length + TAG) as u64;
        Nonce::assume_unique_for_key(nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Protection::Encrypted;

    #[test]
    fn a_segment_is_accepted_only_in_its_place() {
        let mut sender = Cipher::new([1; 32], Encrypted);
        let (mut first, mut second) = (*b"first", Vec::new());
        let tags = [sender.encrypt_in_place(&mut first), sender.encrypt_onto(b"second", &mut second)];
        assert!(
            Cipher::new([1; 32], Encrypted).open(&mut second.clone(), &tags[1], Encrypted).is_err(),
            "one was skipped"
        );

        let mut receiver = Cipher::new([1; 32], Encrypted);
        receiver.open(&mut first.clone(), &tags[0], Encrypted).unwrap();
        receiver.open(&mut second, &tags[1], Encrypted).unwrap();
        assert_eq!(second, b"second");
        assert!(receiver.open(&mut first, &tags[0], Encrypted).is_err(), "one was repeated");
    }

    #[test]
    fn both_ends_move_to_a_new_key_together() {
        let nearly_spent =
            || Cipher { bytes_under_key: BYTES_PER_KEY - 30, ..Cipher::new([1; 32], Encrypted) };
        let (mut sender, mut receiver) = (nearly_spent(), nearly_spent());
        let mut tags = std::collections::BTreeSet::new();
        for _ in 0..5 {
            let mut segment = *b"same";
            let tag = sender.encrypt_in_place(&mut segment);
            receiver.open(&mut segment, &tag, Encrypted).unwrap();
            assert!(tags.insert(tag), "a key and nonce came twice");
        }
        assert_ne!(sender.secret, [1; 32]);
    }
}
