//! Clears a file's set-id bits when an ordinary user writes it.
//!
//! A write does not reach the service, so each writer knows its file's bits by itself. It learns them in the commit that
//! makes it a writer. From then on only this client can add any: see [`protocol::namespace::ExcludeWriters`].

use std::sync::Arc;

use protocol::FileId;
use protocol::namespace::{Attributes, Changes, Credentials, Hold, SET_ID_BITS};

use super::writers::Standing;
use super::{Handle, Session};
use crate::Result;

/// What a writer knows of its file's set-id bits.
#[derive(Default)]
pub(super) struct SetIdBits {
    /// The file, if it has any.
    file: Option<Attributes>,
    /// The changes that add one, and are under way. One whose outcome is unknown stays counted, because it may yet commit.
    expected: usize,
    /// Counts those that have ended.
    concluded: u64,
}

impl SetIdBits {
    pub fn learn(&mut self, file: Attributes) {
        self.file = Some(file).filter(|file| file.mode & SET_ID_BITS != 0);
    }
}

/// A writer that acts as if its file had every set-id bit.
pub(crate) struct ExpectedSetId {
    pub writer: Hold,
    standing: Arc<Standing>,
}

impl ExpectedSetId {
    /// The change has given the file these attributes, or was refused.
    pub fn conclude(self, changed: Option<Attributes>) {
        let mut bits = self.standing.set_id.lock();
        changed.into_iter().for_each(|file| bits.learn(file));
        (bits.expected, bits.concluded) = (bits.expected - 1, bits.concluded + 1);
    }
}

impl Session {
    /// Warns this client's writer of a file, if it has one, that a set-id bit is coming.
    pub fn expect_set_id(&self, file: FileId) -> Option<ExpectedSetId> {
        let mut state = self.state.lock();
        let writer = state.live_writer(file)?;
        writer.standing.set_id.lock().expected += 1;
        Some(ExpectedSetId { writer: writer.hold, standing: writer.standing.clone() })
    }
}

impl Handle {
    /// Whether a write by this user must first [clear](Self::clear_set_id) a bit.
    pub fn must_clear_set_id(&self, user: impl FnOnce() -> Credentials) -> bool {
        let Some(standing) = self.0.watch.standing.get() else { return false };
        let SetIdBits { file, expected, .. } = *standing.set_id.lock();
        expected > 0 || file.is_some_and(|file| user().set_id_bits_to_clear(&file) != 0)
    }

    /// Clears the bits that a write by this user clears. The service picks them, from the mode as it then is.
    pub async fn clear_set_id(&self, user: Credentials) -> Result<()> {
        let Some(standing) = self.0.watch.standing.get() else { return Ok(()) };
        let before = standing.set_id.lock().concluded;
        let cleared = self.set_attributes_as(user, Changes::default()).await?;
        let mut bits = standing.set_id.lock();
        if bits.concluded == before {
            bits.learn(cleared);
        }
        Ok(())
    }
}
