//! The bytes that came with a request, and what is known about them.

use bytes::Bytes;
use engine::Payload;
use protocol::At;
use protocol::store::{Answer, Request, Write};

use crate::server::Server;

pub(crate) struct Bulk {
    pub(crate) bytes: Bytes,
    /// Set if the bytes are a write's fragment, and have been found sound.
    checked: Option<Payload>,
}

impl From<Bytes> for Bulk {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, checked: None }
    }
}

impl Server {
    /// Checks and sums a write's fragment as it arrives, while it is still in the processor's cache.
    ///
    /// The verdict depends only on the header and on this server's seat in the header's epoch, so it holds however long the
    /// write then waits. A fragment that does not pass is checked again in its turn, because the server may know the epoch by then.
    pub(crate) fn check_on_arrival(&self, request: &Request, bytes: Bytes) -> Bulk {
        let checked = match request {
            Request::Write(write) => self.payload(write, bytes.clone().into()).ok(),
            _ => None,
        };
        Bulk { bytes, checked }
    }

    /// A write's fragment, if it is sound.
    pub(crate) fn payload(&self, write: &Write, Bulk { bytes, checked }: Bulk) -> Answer<Payload> {
        match checked {
            Some(payload) => Ok(payload),
            None if write.mode.has_bulk() => {
                let at = At { group: write.group, epoch: write.header.epoch };
                self.check_fragment(at, &write.header, &bytes).map(|crc| Payload::summed(bytes, crc))
            }
            None => Ok(bytes.into()),
        }
    }
}
