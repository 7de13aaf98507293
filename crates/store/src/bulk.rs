//! The bytes that came with a request, and what is known about them.

use bytes::Bytes;
use engine::Payload;
use protocol::Seat;

pub(crate) struct Bulk {
    pub(crate) bytes: Bytes,
    /// Set if the bytes are a write's fragment, and have been found sound for that seat.
    pub(crate) checked: Option<(Seat, Payload)>,
}

impl From<Bytes> for Bulk {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, checked: None }
    }
}
