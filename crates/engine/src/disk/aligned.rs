//! Memory that is fit for direct I/O: it starts on a block.

use bytes::Bytes;
use host::BLOCK;

#[derive(Default)]
pub(crate) struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// With room to read `length` bytes from any offset.
    pub(crate) fn for_reading(length: usize) -> Self {
        Self(vec![0; length.next_multiple_of(BLOCK) + 2 * BLOCK])
    }

    /// `length` bytes that hold anything.
    pub(crate) fn get(&mut self, length: usize) -> &mut [u8] {
        if self.0.len() < length + BLOCK {
            self.0 = vec![0; (length + BLOCK).max(2 * self.0.len())];
        }
        let start = self.start();
        &mut self.0[start..start + length]
    }

    fn start(&self) -> usize {
        self.0.as_ptr().addr().wrapping_neg() % BLOCK
    }

    pub(crate) fn into_bytes(self) -> Bytes {
        let start = self.start();
        Bytes::from(self.0).slice(start..)
    }
}
