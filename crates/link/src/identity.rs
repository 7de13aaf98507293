//! Who a client is, and whether it has been evicted: see [`protocol::mounts`].

use std::sync::Arc;

use cue::Cue;
use protocol::ClientId;
use tokio::sync::SetOnce;

use crate::MetaError;

/// A cheap handle, shared by a client's links to the metadata service and to the storage servers. Either may be the first to
/// hear of an eviction.
#[derive(Clone)]
pub struct Identity {
    id: ClientId,
    evicted: Arc<SetOnce<()>>,
}

impl Identity {
    pub(crate) fn new(id: ClientId) -> Self {
        Self { id, evicted: Arc::default() }
    }

    /// The id that `stripeline client list` shows.
    pub fn id(&self) -> ClientId {
        self.id
    }

    /// Fails if the client has heard that it is evicted.
    pub fn check(&self) -> Result<(), MetaError> {
        if self.evicted.initialized() { Err(MetaError::Evicted) } else { Ok(()) }
    }

    /// Resolves when it hears so, to the error for its calls.
    pub async fn evicted(&self) -> MetaError {
        self.evicted.wait().await;
        MetaError::Evicted
    }

    /// Records that a server or the leader has refused this mount as evicted.
    pub fn note_evicted(&self) {
        if self.evicted.set(()).is_ok() {
            tracing::warn!(rare = Cue::MountHearsOfItsEviction.text(), mount = %self.id, "{}", MetaError::Evicted);
        }
    }
}
