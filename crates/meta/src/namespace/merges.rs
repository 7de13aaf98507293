//! Keeps a mapping that is written back again and again from shutting other writers out for good.
//!
//! Each write-back may take a hold that makes its node the only writer: see [`protocol::namespace::Run::is_writer`]. Those holds
//! overlap. So once one has been in somebody's way, the file gets no new one for a while. No byte depends on that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::namespace::{Answer, Refusal};
use protocol::{FileId, wire};
use tokio::time::Instant;

/// Longer than a refused caller takes to ask again.
const MAKE_WAY_FOR: Duration = Duration::from_secs(5);

/// When each file was last refused to somebody.
#[derive(Default)]
pub struct Merges(Mutex<BTreeMap<FileId, Instant>>);

impl Merges {
    /// For the reply to any request.
    pub fn note_reply(&self, reply: &Bytes) {
        if let Ok(Answer::<()>::Err(Refusal::Merging(file))) = wire::decode(reply) {
            let mut refused = self.0.lock();
            refused.retain(|_, at| at.elapsed() < MAKE_WAY_FOR);
            refused.insert(file, Instant::now());
        }
    }

    pub fn must_make_way(&self, file: FileId) -> bool {
        self.0.lock().get(&file).is_some_and(|at| at.elapsed() < MAKE_WAY_FOR)
    }
}
