//! A write that full servers have refused waits while they free space: see [`protocol::room`].

use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use protocol::quorum::{is_quorum, stops_writes};
use protocol::room::{AskRoom, Room};
use protocol::{Seat, Seats};
use tokio::time::Instant;

use crate::round::{Event, Round, Stop};
use crate::{Error, Result, Servers};

/// The first pause between two questions to a member. Later ones are longer.
const FIRST_PAUSE: Duration = Duration::from_millis(5);

impl Servers {
    /// Returns when it is worth sending fragments of so many bytes to a group again, or fails if it stays full. The `code` is
    /// the record's, so only the core counts for a narrow one.
    ///
    /// It waits for what was deleted before `as_of`. A write keeps that instant through all its attempts.
    pub(crate) async fn await_room(
        &self,
        group: protocol::GroupId,
        code: layout::Code,
        as_of: Instant,
        bytes: impl Fn(Seat) -> usize,
    ) -> Result<()> {
        let roster = self.roster(group)?;
        let mut round = Round::<AskRoom>::new(self, &roster, FIRST_PAUSE);
        let (mut roomy, mut full, mut due) = (Seats::default(), Seats::default(), Seats::all(code));
        while !is_quorum(code, roomy) {
            for seat in std::mem::take(&mut due).iter() {
                let call = AskRoom { bytes: bytes(seat) as u64, waited: as_of.elapsed() };
                round.expect(seat, roster.peer(seat).call(call, Bytes::new()));
            }
            match round.next().await {
                Ok(Event::Answer(seat, Room::Enough, _)) => {
                    roomy.insert(seat);
                    full.remove(seat);
                }
                Ok(Event::Answer(seat, Room::Full, _)) => full.insert(seat),
                Ok(Event::Tick) => due = Seats::all(code) - roomy - round.waiting(),
                Ok(_) => {}
                Err(Stop::Failed(error)) => return Err(error),
                // The group has a new epoch, and perhaps other members.
                Err(_) => return Ok(()),
            }
            if stops_writes(code, full) {
                return Err(Error::Full);
            }
        }
        tracing::debug!(rare = Cue::WriteHasWaitedForRoom.text(), %group);
        Ok(())
    }
}
