//! `check`: whether jobs on this node can use a mount. It needs no key.

use std::path::PathBuf;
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
        // A call to a mount that is stopped never returns, so it is made on a thread that can be left behind.
        let ((answer, answered), path) = (mpsc::channel(), self.mount.clone());
        thread::spawn(move || answer.send(fuse::health::ask(&path)));
        let name = self.mount.display();
        let obstacle = answered.recv_timeout(self.timeout).ok().with_context(|| {
            format!(
                "{name} gave no answer in {:?}: its mount is stopped, or cannot reach the metadata service",
                self.timeout
            )
        })??;
        match obstacle {
            Some(obstacle) => bail!("{name} cannot be written: {obstacle}"),
            None => Ok(()),
        }
    }
}
