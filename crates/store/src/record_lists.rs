//! Answers a [`ListRecords`].

use futures::future::join_all;
use protocol::Seats;
use protocol::store::{Answer, Found, ListRecords, Lookup, MAX_LISTED_CHUNKS, MAX_LISTED_RECORDS};
use tokio::time::Instant;
use transport::Caller;

use crate::qos::shares::Share;
use crate::rpc::check_range;
use crate::server::Server;

impl Server {
    /// `None` for a chunk that it cannot list. The answer ends at the first chunk that is beyond a limit.
    pub(crate) async fn list_records(
        &self,
        caller: &Caller,
        share: &Share,
        ListRecords { file, mut chunks }: ListRecords,
    ) -> Answer<Vec<Option<Found>>> {
        let began = Instant::now();
        chunks.truncate(MAX_LISTED_CHUNKS);
        chunks.iter().try_for_each(|&(_, chunk, length)| check_range(chunk, &(0..length)))?;
        let cold = chunks.iter().filter_map(|&(at, chunk, _)| self.cold_rows(at.group, file, chunk, None));
        join_all(cold.map(|rows| rows.finish())).await;
        let mut lists = Vec::with_capacity(chunks.len());
        for (at, chunk, length) in chunks {
            let lookup = Lookup { at, file, chunk, range: 0..length, columns: Seats::default(), floor: None };
            let seen = self.on_file(at, file, |member, shard| shard.look_up(&lookup, &[], member.word()));
            let found = seen.and_then(|seen| seen.value).ok().map(|(found, _)| found);
            // Such a chunk is slow to scan, and the next is probably like it.
            if found.as_ref().is_some_and(|it| it.records.len() > MAX_LISTED_RECORDS) {
                break;
            }
            lists.push(found);
        }
        self.count_read(caller, share, 0, began);
        Ok(lists)
    }
}
