//! Stores the stamps by which the metadata leader reveals opens. [`protocol::history`] says what a stamp is.

use std::time::Duration;

use protocol::file_notes::KeepNotes;
use protocol::history::KeepStamp;
use protocol::store::{Answer, Refusal};
use tokio::time::sleep;

use crate::server::{Server, refusal};
use crate::shard;

/// Each stamp or server list takes a block of the log, and any user's opens bring them. A disk that is down to the room for
/// deletes takes one of each in this time at most.
pub(crate) const FULL_PACE: Duration = Duration::from_secs(1);

impl Server {
    async fn pace_if_full(&self) {
        if !self.engine.lock().has_room(engine::Growth::Owed) {
            let _turn = self.stamp_turn.lock().await;
            sleep(FULL_PACE).await;
        }
    }

    pub(crate) async fn keep_notes(&self, KeepNotes(notes): KeepNotes) -> Answer<()> {
        self.pace_if_full().await;
        let lsn = {
            let tables = &mut self.engine.lock();
            if !tables.has_room(engine::Growth::Last) {
                return Err(Refusal::Full);
            }
            notes
                .into_iter()
                .try_for_each(|(file, note)| shard::keep_note(tables, file, note))
                .map_err(refusal)?;
            tables.lsn()
        };
        self.engine.durable(lsn).await.map_err(refusal)
    }

    pub(crate) async fn keep_stamp(&self, KeepStamp(stamp): KeepStamp) -> Answer<()> {
        self.pace_if_full().await;
        let lsn = {
            let tables = &mut self.engine.lock();
            if self.config.meta.stamp().is_none_or(|own| !own.has_leader_of(&stamp)) {
                return Err(Refusal::NotReady);
            }
            self.config.meta.set_stamp(Some(shard::keep_stamp(tables, stamp).map_err(refusal)?));
            tables.lsn()
        };
        self.engine.durable(lsn).await.map_err(refusal)
    }
}
