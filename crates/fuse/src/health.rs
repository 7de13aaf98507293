//! Asking a mount whether it can write, through a virtual extended attribute, with no cluster key.

use std::path::Path;

use crate::{Error, striping};

pub(crate) const HEALTH: &str = "stripeline.health";

/// Why the mount that holds `path` cannot write to every group, if it cannot.
pub fn ask(path: &Path) -> Result<Option<String>, Error> {
    striping::read_attribute(path, HEALTH)
}
