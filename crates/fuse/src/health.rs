//! Asking a mount whether it can write, through a virtual extended attribute, with no cluster key.

use std::path::Path;

use crate::failure;
use crate::volume::Volume;
use crate::{Error, striping};

pub(crate) const HEALTH: &str = "stripeline.health";

/// Why the mount that holds `path` cannot write to every group, if it cannot.
pub fn ask(path: &Path) -> Result<Option<String>, Error> {
    striping::read_attribute(path, HEALTH)
}

impl Volume {
    pub(crate) async fn describe_health(&self) -> failure::Result<Vec<u8>> {
        Ok(striping::encode(&self.client.obstacle_to_writes().await?))
    }
}
