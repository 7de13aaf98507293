//! The writes that wait at the [gate](super::gate).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use protocol::ClientId;
use protocol::store::Write;
use tokio::time::Instant;
use transport::Responder;

use crate::bulk::Bulk;
use crate::qos::shares::Share;

/// A write that is not through the gate yet.
pub(super) struct Arrival {
    pub share: Arc<Share>,
    pub mount: Option<ClientId>,
    pub write: Write,
    pub fragment: Bulk,
    pub began: Instant,
    pub responder: Responder,
}

/// The writes that wait for the disk, oldest first. A line is here for as long as it has a task. Each write holds its room at the
/// port, which bounds their number.
#[derive(Default)]
pub(crate) struct HeldWrites(pub(super) Mutex<BTreeMap<LineId, VecDeque<Arrival>>>);

/// A user, and whether the line is that of the user's guests.
pub(super) type LineId = (u32, bool);

impl Arrival {
    pub fn disk_cost(&self) -> usize {
        self.share.disk_window.write_cost(self.fragment.bytes.len())
    }
}
