//! The holder's side of the servers' promises of room for one claim: see [`protocol::room`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use protocol::quorum::is_quorum;
use protocol::room::{PROMISE_RENEWAL, PROMISE_TERM, PromiseAnswer, PromiseId, PromiseRoom};
use protocol::{FileId, GroupId, Seat, Seats};
use tokio::time::{Instant, timeout};

use crate::flight::RETRY;
use crate::narrow::NARROW_BYTES_MAX;
use crate::round::{Attempts, Event, Round, Stop};
use crate::servers::GroupConns;
use crate::{Result, Servers};

/// The room that a group keeps for a claim's flushes. What is left of it is given back when this is dropped.
pub(crate) struct PromisedRoom {
    servers: Servers,
    group: GroupId,
    id: PromiseId,
    /// Whether any server is known to keep an account of it.
    is_given: AtomicBool,
}

impl PromisedRoom {
    /// For the claim that begins at this file offset. It asks nothing yet.
    pub(crate) fn new(servers: &Servers, group: GroupId, file: FileId, start: u64) -> Self {
        let id = PromiseId { file, start, serial: servers.host().random() as u32 };
        Self { servers: servers.clone(), group, id, is_given: false.into() }
    }

    /// Asks for the room for so many of the file's bytes, and returns whether a write quorum has it.
    pub(crate) async fn secure(&self, bytes: u64) -> Result<bool> {
        let mut attempts = Attempts::default();
        loop {
            let roster = self.servers.roster(self.group)?;
            match self.secure_in(&roster, bytes).await {
                Ok(has_room) => return Ok(has_room),
                Err(stop) => attempts.after(stop, &self.servers, &roster).await?,
            }
        }
    }

    async fn secure_in(&self, roster: &Arc<GroupConns>, bytes: u64) -> std::result::Result<bool, Stop> {
        let (code, began) = (roster.group.code, Instant::now());
        let is_fresh = |asked: Instant| began < asked + PROMISE_RENEWAL;
        let is_ample = |seat: &Seat| roster.peer(*seat).had_ample_room.lock().is_some_and(is_fresh);
        let mut sure = Seats::from_iter(code.seats().filter(is_ample));
        if is_quorum(code, sure) {
            return Ok(true);
        }
        // A short flush is a narrow record, whose fragments are longer.
        let bytes = (bytes.div_ceil(code.k() as u64) + bytes.min(NARROW_BYTES_MAX as u64)) as u32;
        let mut round = Round::<PromiseRoom>::new(&self.servers, roster, RETRY);
        for seat in (Seats::all(code) - sure).iter() {
            round.expect(seat, roster.peer(seat).call(PromiseRoom { id: self.id, bytes }, Bytes::new()));
        }
        while !is_quorum(code, sure) && is_quorum(code, sure | round.waiting()) {
            match round.next().await? {
                Event::Answer(seat, PromiseAnswer::Ample, _) => {
                    *roster.peer(seat).had_ample_room.lock() = Some(began);
                    sure.insert(seat);
                }
                Event::Answer(seat, PromiseAnswer::Given, _) => {
                    self.is_given.store(true, Relaxed);
                    sure.insert(seat);
                }
                _ => {}
            }
        }
        Ok(is_quorum(code, sure))
    }
}

impl Drop for PromisedRoom {
    fn drop(&mut self) {
        // A promise that is not given back, because this fails or its answer came late, lapses by itself.
        if self.is_given.load(Relaxed)
            && let Ok(roster) = self.servers.roster(self.group)
        {
            let give_back =
                |seat| roster.peer(seat).call(PromiseRoom { id: self.id, bytes: 0 }, Bytes::new());
            let calls = join_all(roster.group.code.seats().map(give_back));
            self.servers.host().detach(async move { timeout(PROMISE_TERM, calls).map(drop).await });
        }
    }
}
