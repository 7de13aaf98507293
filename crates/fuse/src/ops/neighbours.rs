//! Has a node's first truncate of a shared file wait for the ranks that are still opening it, so that they can share it.
//!
//! The rank that makes or first finds the file is two or three round trips ahead of its neighbours. They may share only a truncate
//! that began after their own calls, so they would make a second one, which takes a dozen round trips and holds up every node's writes.
//!
//! The wait changes no outcome, because a truncate may take any time. It is made only while the metadata service is slow.

use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use tokio::time::sleep;

use crate::caller::last_request::Caller;
use crate::volume::Volume;

/// The wait looks this often in each round trip, and lasts for this many round trips at most.
const LOOKS_PER_ROUND_TRIP: u32 = 4;
const ROUND_TRIPS_MAX: u32 = 6;
/// A round trip that took longer than this was probably held up by an election.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(200);

impl Volume {
    /// For a request that may be a step of an open. It counts as under way until the result is dropped.
    pub(crate) fn note_opening(&self, caller: &Caller, node: INodeNo) -> Option<Arc<()>> {
        self.files.inodes.if_open(node, |open| open.opening.clone()).filter(|_| !caller.is_ours())
    }

    pub(crate) async fn await_opening_neighbours(&self, node: INodeNo) {
        let is_opening =
            || self.files.inodes.if_open(node, |open| Arc::strong_count(&open.opening) > 1) == Some(true);
        if let Some(round_trip) = self.client.name_cache().slow_round_trip()
            && self.files.opens.any_of(node, None).is_ok_and(|file| file.handle.is_written_elsewhere())
        {
            outlast(is_opening, round_trip.min(ROUND_TRIP_MAX)).await;
        }
    }
}

/// Each look is followed by a pause, so the last rank has time to begin its truncate.
async fn outlast(is_opening: impl Fn() -> bool, round_trip: Duration) {
    let (mut was_opening, mut looks) = (false, 0..LOOKS_PER_ROUND_TRIP * ROUND_TRIPS_MAX);
    while let is_opening = is_opening()
        && (std::mem::replace(&mut was_opening, is_opening) || is_opening)
        && looks.next().is_some()
    {
        sleep(round_trip / LOOKS_PER_ROUND_TRIP).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_truncate_waits_just_beyond_the_last_open_and_not_for_ever() {
        for (busy_millis, waited_millis) in [(0, 0), (25, 40), (10_000, 240)] {
            let began = Instant::now();
            outlast(|| began.elapsed().as_millis() < busy_millis, Duration::from_millis(40)).await;
            assert_eq!(began.elapsed().as_millis(), waited_millis);
        }
    }
}
