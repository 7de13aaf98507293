//! The first round of a [claim](protocol::claim). The claim's record then comes as any other write does.

use protocol::At;
use protocol::room::{PromiseAnswer, PromiseRoom};
use protocol::store::{Answer, Kept, Refusal, Reserve, Vacancy};

use crate::server::Server;

impl Server {
    pub(crate) fn promise_room(&self, call: PromiseRoom) -> PromiseAnswer {
        let space = self.engine.space();
        self.promises.lock().answer(call, space)
    }

    /// The answer waits for no disk, because a restart ends the watch, and the record is checked for vacancy again.
    pub(crate) fn reserve(&self, Reserve { group, header, watch, is_stored }: Reserve) -> Answer<Vacancy> {
        if header.claim_terms().is_none() {
            return Err(Refusal::Invalid("only a claim can be reserved".into()));
        }
        let at = At { group, epoch: header.epoch };
        let seen = self.on_file(at, header.file, |member, shard| {
            if let Err(refusal) = member.check_own(&header).and_then(|()| member.admit_record()) {
                return Ok(Err(refusal));
            }
            let (ack, range) = (member.first_ack(shard, &header, Kept::Nothing)?, header.range());
            let end = match !is_stored && !shard.is_barred(header.file)? {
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
