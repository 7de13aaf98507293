//! Gives a node's engines their anchors, by which an old copy of its directory is noticed: see [`engine::Anchors`].
//!
//! Several nodes may share the place, so each has a folder in it that is named by its id. A node whose directory has been
//! moved finds that folder again.

use engine::Anchors;
use host::Host;
use protocol::ServerId;

use crate::Config;

/// A node runs without anchors if their folder cannot be opened, as it did before they existed.
pub(crate) async fn enable(host: &Host, config: &mut Config, node: ServerId) {
    let (machine, path) = (host.clone(), config.anchors.join(node.to_string()));
    let opened = host.unblock(move || machine.open_disk(&path)).await.inspect_err(|error| {
        tracing::warn!(
            "cannot keep anchors in {}, so an old copy of this disk may go unnoticed; name another place with --anchor-dir: {error}",
            config.anchors.display()
        );
    });
    let anchors = opened.ok().map(Anchors);
    (config.tuning.voter.engine.anchors, config.tuning.store.engine.anchors) = (anchors.clone(), anchors);
}
