//! Keeps a sync from vouching for stores to a mapping that an abandoned truncate has cut off.
//!
//! A write-back leaves out the stores beyond the file's end. It cannot wait to learn whether that was right, because the cut
//! may be waiting for its page. So it only notes the cut on each descriptor that may have stored. That descriptor's next sync
//! asks whether the cut has a [witness](protocol::namespace::WitnessCut). If not, it fails, and so does every later one.

use std::ops::RangeInclusive;
use std::time::Duration;

use protocol::Generation;
use protocol::namespace::FindUnwitnessedCut;
use tokio::time::sleep;

use super::Handle;
use crate::{Error, Moment, Result};

/// A sync waits for a witness after a pause of this length, which is then doubled, up to the second.
const WITNESS_PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(250));
/// It gives up once the pauses add up to this. A live truncater needs one round trip, and perhaps an election.
const WITNESS_WAIT: Duration = Duration::from_secs(10);

/// The cuts that may have dropped one descriptor's stores, and are not known to have witnesses.
#[derive(Clone, Default)]
pub(super) struct DoubtedCuts {
    among: Option<RangeInclusive<Generation>>,
    /// How many times stores have been dropped.
    drops: u64,
    /// Whether a sync has waited in vain, so that the next need not.
    is_overdue: bool,
}

impl Handle {
    pub(super) fn doubt_cuts(&self, cuts: RangeInclusive<Generation>) {
        let mut doubted = self.0.watch.doubted_cuts.lock();
        let earlier = doubted.among.take().unwrap_or(cuts.clone());
        doubted.among = Some(*earlier.start().min(cuts.start())..=*earlier.end().max(cuts.end()));
        doubted.drops += 1;
    }

    /// For stores that the caller has dropped itself, at the notice of some truncate. None was unwritten before `since`.
    pub fn note_stores_cut_off(&self, since: Moment) {
        self.doubt_cuts(since.generation..=Generation(u64::MAX));
    }

    /// Fails if stores were dropped by a truncate that may have been killed, or have failed, before they were made.
    pub async fn check_cut_stores(&self) -> Result<()> {
        let before = self.0.watch.doubted_cuts.lock().clone();
        let Some(among) = before.among.clone() else { return Ok(()) };
        let patience = if before.is_overdue { Duration::ZERO } else { WITNESS_WAIT };
        let are_witnessed = Box::pin(self.await_witnesses(among, patience)).await?;
        let mut now = self.0.watch.doubted_cuts.lock();
        now.is_overdue = !are_witnessed;
        if are_witnessed && now.drops == before.drops {
            now.among = None;
        }
        if are_witnessed { Ok(()) } else { Err(Error::StoresCutOff) }
    }

    async fn await_witnesses(
        &self,
        mut among: RangeInclusive<Generation>,
        patience: Duration,
    ) -> Result<bool> {
        let (meta, id) = (&self.0.watch.session.meta, self.id());
        let (mut pause, mut waited) = (WITNESS_PAUSES.0, Duration::ZERO);
        while let Some(cut) = meta.call(FindUnwitnessedCut { id, among: among.clone() }).await? {
            if waited >= patience {
                return Ok(false);
            }
            // Truncates that come later have dropped none of these stores.
            among = *among.start()..=cut;
            sleep(pause).await;
            (waited, pause) = (waited + pause, WITNESS_PAUSES.1.min(pause * 2));
        }
        Ok(true)
    }
}
