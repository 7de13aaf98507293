//! Answers a [`ListData`].

use protocol::extents::{ListData, Listed};
use protocol::store::Answer;

use crate::qos::shares::Share;
use crate::server::Server;

/// Other requests go first once one has read this many rows.
const ROWS_PER_TURN: usize = 256;

impl Server {
    /// It waits for no disk. A record that is not yet durable only adds data, and a cut is committed before any member has it.
    pub(crate) async fn list_data(&self, share: &Share, call: ListData) -> Vec<Answer<Listed>> {
        let allowed = self.config.tuning.page_limit.min(call.rows as usize);
        let (mut answers, mut read) = (Vec::with_capacity(call.items.len()), 0);
        for (at, file, range) in call.items {
            if read >= ROWS_PER_TURN {
                tokio::task::yield_now().await;
                share.await_turn().await;
                read = 0;
            }
            let mut rows = allowed;
            let seen = self.on_file(at, file, |member, shard| {
                let (map, (width, generation)) =
                    (shard.data_map(file, range, call.claims, &mut rows)?, shard.width_and_generation(file)?);
                Ok(Ok(Listed { file, standing: member.word(), is_unsure: false, generation, width, map }))
            });
            answers.push(seen.and_then(|seen| seen.value));
            read += allowed - rows + 1;
        }
        let is_unsure = self.is_unsure();
        answers.iter_mut().flatten().for_each(|listed| listed.is_unsure = is_unsure);
        answers
    }
}
