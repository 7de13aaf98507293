//! A member's part in showing that a file's earlier epochs are settled. [`data::Servers::seal`] has the steps.

use engine::Growth;
use futures::future::join_all;
use protocol::quorum::MemberState;
use protocol::store::{
    Answer, CheckSettled, IfSettled, ListMarks, MarkPage, Refusal, Settlement, StoreMarks,
};
use protocol::{At, Epoch, FileId, Header, Seats};
use tokio::task::yield_now;

use crate::membership::Member;
use crate::server::{Seen, Server};
use crate::shard::{Result, Shard};

/// One [`ListMarks`] reads about this many pages' worth of records, which its items share.
const PAGES_PER_LISTING: usize = 4;
/// Other requests get a turn after this many marks, because each may take an overlap scan.
const MARKS_PER_STEP: usize = 32;

impl Server {
    pub(crate) async fn check_settled(
        &self,
        CheckSettled { items, then }: CheckSettled,
    ) -> Vec<Answer<Settlement>> {
        join_all(items.into_iter().map(|item| self.with_position(self.check_one(item, then)))).await
    }

    fn check_one(&self, (at, file, epoch): (At, FileId, Epoch), then: IfSettled) -> Answer<Seen<Settlement>> {
        self.in_epoch(at, |member, shard| {
            let is_settled = member.has_settled(shard, file, epoch)?;
            let has_fact = shard.settled_epoch(file)? >= Some(epoch);
            let staged = shard.staged_up_to(file, epoch)?;
            match then {
                IfSettled::Seal if is_settled && !has_fact => {
                    let sealed = member.term.sealed.entry(file).or_default();
                    *sealed = epoch.max(*sealed);
                }
                IfSettled::FreeStaged if is_settled => {
                    staged.iter().try_for_each(|header| shard.abandon_staged(header))?;
                    if member.word() == MemberState::CaughtUp {
                        shard.clear_settled(file)?;
                    }
                }
                _ => {}
            }
            // The fact refuses the same fills.
            if has_fact && member.term.sealed.get(&file).is_some_and(|&sealed| sealed <= epoch) {
                member.term.sealed.remove(&file);
            }
            let (standing, has_staged) = (member.word(), !staged.is_empty());
            Ok(Settlement { file, has_staged, standing, is_settled, has_fact, position: Default::default() })
        })
    }

    async fn with_position(&self, step: Answer<Seen<Settlement>>) -> Answer<Settlement> {
        let settlement = self.durable(step?).await?;
        Ok(Settlement { position: self.durable_position(), ..settlement })
    }

    pub(crate) async fn list_marks(&self, ListMarks(items): ListMarks) -> Vec<Answer<MarkPage>> {
        let limit = (self.config.tuning.page_limit * PAGES_PER_LISTING).div_ceil(items.len().max(1));
        let list = |(at, file, epoch, from): (At, _, _, _)| {
            self.in_epoch(at, |member, shard| {
                let is_settled = member.has_settled(shard, file, epoch)?;
                let peers = member.group.code.seats().filter(|&seat| seat != member.shard_id.seat);
                let read_by_all =
                    peers.map(|seat| member.term.collected[seat.index()]).min().unwrap_or_default();
                let (marks, next) = match is_settled {
                    true => shard.marks_logged_after(read_by_all, file, epoch, from, limit)?,
                    false => Default::default(),
                };
                Ok(Ok(MarkPage { file, standing: member.word(), is_settled, marks, next }))
            })
        };
        join_all(items.into_iter().map(|item| self.answer(list(item)))).await
    }

    pub(crate) async fn store_marks(&self, StoreMarks(items): StoreMarks) -> Vec<Answer<Settlement>> {
        self.engine.room().await;
        let mut stored = Vec::new();
        for (item @ (at, ..), headers) in items {
            let marked = self.mark_all(at, &headers).await;
            stored.push(marked.and_then(|()| self.check_one(item, IfSettled::Report)));
        }
        join_all(stored.into_iter().map(|step| self.with_position(step))).await
    }

    async fn mark_all(&self, at: At, headers: &[Header]) -> Answer<()> {
        for some in headers.chunks(MARKS_PER_STEP) {
            let step = self.in_epoch(at, |member, shard| {
                for header in some {
                    // A compaction's mark holds only in its own epoch.
                    if member.check(header).is_err() || header.is_compaction() {
                        return Ok(Err(Refusal::Invalid("that is no write of this group".into())));
                    }
                    if !shard.has_room_for(header, Growth::Awaited)? {
                        return Ok(Err(Refusal::Full));
                    }
                    shard.mark(header, Seats::default())?;
                }
                Ok(Ok(()))
            });
            step?.value?;
            yield_now().await;
        }
        Ok(())
    }
}

impl Member {
    /// See [`IfSettled::Seal`]. A compaction changes no byte, and is never sealed out.
    pub(crate) fn has_sealed(&self, header: &Header) -> bool {
        !header.is_compaction()
            && self.term.sealed.get(&header.file).is_some_and(|&epoch| header.epoch <= epoch)
    }

    /// Whether it takes no more of a file's writes from that epoch or before, and has marked all those that it knows.
    fn has_settled(&self, shard: &Shard, file: FileId, epoch: Epoch) -> Result<bool> {
        Ok(self.group.epoch > epoch && !self.fenced && !shard.has_unsettled(file, epoch)?)
    }
}
