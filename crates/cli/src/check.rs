//! `check`: whether jobs on this node can use a mount. It needs no key.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::values;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline check /mnt/scratch || scontrol update nodename=$(hostname -s) state=drain reason=stripeline")]
pub struct Check {
    /// The mount point, or a directory inside it
    mount: PathBuf,
    /// Fail if there is no answer within this time
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = values::duration)]
    timeout: Duration,
}

impl Check {
    pub fn run(self) -> Result<()> {
        match ask_in_time(&self.mount, self.timeout, fuse::health::ask)? {
            Some(obstacle) => bail!("{} cannot be written: {obstacle}", self.mount.display()),
            None => Ok(()),
        }
    }
}

/// A call to a mount that is stopped never returns, so this makes it on a thread that can be left behind.
pub fn ask_in_time<T: Send + 'static>(
    path: &Path,
    limit: Duration,
    ask: impl FnOnce(&Path) -> Result<T, fuse::Error> + Send + 'static,
) -> Result<T> {
    let ((answer, answered), owned) = (mpsc::channel(), path.to_owned());
    thread::spawn(move || answer.send(ask(&owned)));
    Ok(answered.recv_timeout(limit).ok().with_context(|| {
        format!(
            "{} gave no answer in {limit:?}: its mount is stopped, or cannot reach the metadata service",
            path.display()
        )
    })??)
}
