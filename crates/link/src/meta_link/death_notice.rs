//! Lets another process tell the metadata service that this one has died.

use std::time::Duration;

use host::Host;
use protocol::ClientId;
use protocol::mounts::ReportDeath;
use serde::{Deserialize, Serialize};
use transport::Credential;

use super::{MetaError, MetaLink};

/// All that is needed to send a [`ReportDeath`] for one mount. It holds the cluster key.
#[derive(Serialize, Deserialize)]
pub struct DeathNotice {
    mount: ClientId,
    addresses: Vec<String>,
    credential: Credential,
}

impl MetaLink {
    /// The notice of the death of this link's owner, addressed to the nodes that it knows now.
    pub fn death_notice(&self) -> DeathNotice {
        let (addresses, credential) = (self.shared.places(), self.shared.credential.clone());
        DeathNotice { mount: self.identity().id(), addresses, credential }
    }
}

impl DeathNotice {
    /// Has the mount's lease lapse now. Nothing may rely on that lease any more.
    pub async fn send(self, host: &Host, deadline: Duration) -> Result<(), MetaError> {
        let link = MetaLink::new(host, self.addresses, self.credential).with_deadline(Some(deadline));
        link.call(ReportDeath(self.mount)).await
    }
}
