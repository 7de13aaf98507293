//! Gives a node's engines their anchors, by which an old copy of its directory is noticed: see [`engine::Anchors`].
//!
//! Several nodes may share the place, so each has a folder in it that is named by its id. A node whose directory has been
//! moved finds that folder again.

use std::path::PathBuf;

use engine::Anchors;
use host::Host;
use protocol::ServerId;

use crate::Config;

/// A node's folder of anchors, or why it could not be opened.
pub(crate) struct AnchorFolder {
    place: PathBuf,
    opened: Result<Anchors, String>,
}

impl AnchorFolder {
    /// Opens it for the node's engines. A node runs without anchors if that fails.
    pub async fn enable(host: &Host, config: &mut Config, node: ServerId) -> Self {
        let (machine, path) = (host.clone(), config.anchors.join(node.to_string()));
        let opened = host.unblock(move || machine.open_disk(&path)).await;
        let opened = opened.map(Anchors::new).map_err(|error| error.to_string());
        let anchors = opened.clone().ok();
        (config.tuning.voter.engine.anchors, config.tuning.store.engine.anchors) = (anchors.clone(), anchors);
        Self { place: config.anchors.clone(), opened }
    }

    /// What to tell the operator while the anchors cannot be written.
    pub fn warning(&self) -> Option<String> {
        let cause = self.opened.as_ref().map_or_else(|cause| Some(cause.clone()), Anchors::failure)?;
        Some(format!(
            "cannot keep anchors in {}, so an old copy of its disk may go unnoticed; name another place with --anchor-dir: {cause}",
            self.place.display()
        ))
    }
}
