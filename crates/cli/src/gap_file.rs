//! Hands a mount's [gaps](client::Gaps) on to the next mount at the same place, so that a requeued job's old self is still
//! refused after its node's mount has been restarted.

use std::convert::Infallible;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::Client;
use protocol::wire;

/// A killed mount's last gap seems to begin up to this much too early.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub struct GapFile(PathBuf);

impl GapFile {
    /// Gives the client the gaps that the last mount of its cluster on `mount_point` has left since the machine booted.
    pub fn inherit(client: &Client, mount_point: &[u8]) -> Result<Self> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id").context("cannot read the boot id")?;
        let cluster = client.meta().directory().borrow().as_ref().map(|directory| directory.cluster);
        let cluster = wire::encode(&cluster.context("the cluster's id is not known")?);
        let name = blake3::hash(&[&cluster[..], &boot, mount_point].concat());
        let path = private_directory()?.join(&name.to_hex()[..32]);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            saved => match wire::decode(&saved?) {
                Ok(gaps) => client.inherit_gaps(gaps),
                Err(error) => tracing::warn!(%error, "ignoring {}", path.display()),
            },
        }
        Ok(Self(path))
    }

    /// Keeps the file up to date, since a mount can be killed at any time.
    pub async fn keep(&self, client: &Client) -> Infallible {
        let mut has_warned = false;
        loop {
            if let Err(error) = self.save(client)
                && !std::mem::replace(&mut has_warned, true)
            {
                warn(&error);
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }

    /// Nothing is synced, because no job outlives the machine.
    pub fn save(&self, client: &Client) -> Result<()> {
        let (gaps, draft) = (client.gaps(), self.0.with_extension("new"));
        let saved = match gaps.is_empty() {
            true => fs::remove_file(&self.0),
            false => fs::write(&draft, wire::encode(&gaps)).and_then(|()| fs::rename(draft, &self.0)),
        };
        saved.with_context(|| format!("cannot update {}", self.0.display()))
    }
}

pub fn warn(error: &anyhow::Error) {
    tracing::warn!("if this mount is restarted, it will not know which jobs have been replaced: {error:#}");
}

/// Both places are in memory, so no save waits for a disk.
fn private_directory() -> Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let make = |parent: &str| {
        let path = PathBuf::from(format!("{parent}/stripeline.gaps.{user}"));
        let made = fs::DirBuilder::new().mode(0o700).create(&path);
        let found = fs::symlink_metadata(&path).map_err(|error| made.err().unwrap_or(error));
        let found = found.with_context(|| format!("cannot make {}", path.display()))?;
        ensure!(
            found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0,
            "others can change {}",
            path.display()
        );
        Ok(path)
    };
    make("/run").or_else(|_: anyhow::Error| make("/dev/shm"))
}
