//! The first round of a [claim](protocol::claim). The claim's record then comes as any other write does.

use protocol::store::{Answer, Kept, Refusal, Reserve, Vacancy};
use protocol::{At, Sabotage, sabotaged};

use crate::server::Server;

/// A member grants a claim only while it has this many times the room that its open claims' flushes could take. Only a
/// group's core hears of a claim, so the member must also allow for the claims of the groups in which it has another seat.
const ROOM_MARGIN: u64 = 4;

impl Server {
    /// The answer waits for no disk, because a restart ends the watch, and the record is checked for vacancy again.
    pub(crate) fn reserve(&self, Reserve { group, header, watch, is_stored }: Reserve) -> Answer<Vacancy> {
        if header.claim_terms().is_none() {
            return Err(Refusal::Invalid("only a claim can be reserved".into()));
        }
        let (at, room) = (At { group, epoch: header.epoch }, self.engine.space().free);
        let seen = self.on_file(at, header.file, |member, shard| {
            if let Err(refusal) = member.check_own(&header).and_then(|()| member.admit_record()) {
                return Ok(Err(refusal));
            }
            let (ack, range) = (member.first_ack(shard, &header, Kept::Nothing)?, header.range());
            let each = u64::from(range.end).div_ceil(member.group.code.k() as u64);
            let has_room = room > ROOM_MARGIN * each * (self.watches.lock().claims_max() as u64 + 1)
                || sabotaged(Sabotage::ClaimWithoutRoom);
            let end = match !is_stored && has_room && !shard.is_barred(header.file)? {
                true => shard
                    .vacant_until(&header)?
                    .min(member.term.intents.first_within(&header).unwrap_or(range.end)),
                false => range.start,
            };
            let vacancy =
                Vacancy { standing: ack.standing, end, highest: ack.highest.upper_bound(ack.floor) };
            let end = if is_stored { range.end } else { end };
            if end == range.start {
                return Ok(Ok(vacancy));
            }
            let [start, end] = [range.start, end].map(|offset| header.chunk() + u64::from(offset));
            Ok(self.watches.lock().watch_claim(watch, at, header.file, start..end).map(|()| vacancy))
        });
        seen?.value
    }
}
