//! Checks the fragment that came with a write.

use bytes::Bytes;
use engine::Payload;
use protocol::At;
use protocol::store::{Answer, Request, Write};

use crate::bulk::Bulk;
use crate::server::Server;

impl Server {
    /// Checks and sums a write's fragment as it arrives, while it is still in the processor's cache. It is only a head start:
    /// a fragment that fails, or turns out to be for another seat, is checked in its turn.
    pub(crate) fn check_on_arrival(&self, request: &Request, bytes: Bytes) -> Bulk {
        let check = |Write { group, header, .. }: &Write| {
            let seat =
                *self.likely_seats.lock().get(group).filter(|&&seat| header.stripe.code.has_seat(seat))?;
            let crc = header.stripe.verify_and_sum(seat, &bytes).ok()?;
            Some((seat, Payload::summed(bytes.clone(), crc)))
        };
        let checked = match request {
            Request::Write(write) if write.mode.has_bulk() => check(write),
            _ => None,
        };
        Bulk { bytes, checked }
    }

    /// A write's fragment, if it is sound and is this server's.
    pub(crate) fn payload(&self, write: &Write, Bulk { bytes, checked }: Bulk) -> Answer<Payload> {
        if !write.mode.has_bulk() {
            return Ok(bytes.into());
        }
        let at = At { group: write.group, epoch: write.header.epoch };
        let seat = self.own_seat(at, &write.header)?;
        if let Some((_, payload)) = checked.filter(|(checked_for, _)| *checked_for == seat) {
            return Ok(payload);
        }
        self.likely_seats.lock().insert(write.group, seat);
        self.check_fragment(at, &write.header, &bytes).map(|crc| Payload::summed(bytes, crc))
    }
}
