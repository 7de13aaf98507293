//! The cluster key's file. It is never overwritten, and never used if other users can get at it.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use fuse::pinned::Pinned;
use host::Host;
use transport::ClusterKey;

use crate::process;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline keygen /etc/stripeline/key
  stripeline keygen --no-encrypt-data /etc/stripeline/key")]
pub struct Keygen {
    /// Where to put it. Copy this file to every node
    file: PathBuf,
    /// Encrypt file data on the network, as names always are. This is the default
    #[arg(long)]
    encrypt_data: bool,
    /// Send file data in clear, though authenticated. It saves a little CPU where nobody can listen on the network
    #[arg(long, conflicts_with = "encrypt_data")]
    no_encrypt_data: bool,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let key = process::block_on(async {
            Ok(ClusterKey::generate(&Host::real()).with_data_encryption(!self.no_encrypt_data))
        })?;
        write(&self.file, &key)
    }
}

/// Makes a key file.
pub fn write(path: &Path, key: &ClusterKey) -> Result<()> {
    let name = path.display();
    let directory = Pinned::open(&path.parent().unwrap_or(path).join("."))
        .with_context(|| format!("cannot write the key to {name}"))?;
    let path = directory.path().join(path.file_name().unwrap_or_default());
    let written = File::options().write(true).create_new(true).mode(0o600).open(path).and_then(|mut file| {
        writeln!(file, "{}", key.to_hex())?;
        file.sync_all()
    });
    match written {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {
            bail!("{name} exists, and a cluster may depend on it; remove it first, or choose another name")
        }
        written => written.with_context(|| format!("cannot write the key to {name}")),
    }
}

/// Reads a key file.
pub fn read(path: &Path) -> Result<ClusterKey> {
    let name = path.display();
    let unreadable = || format!("cannot read the key file {name}");
    let is_missing = path.try_exists().is_ok_and(|exists| !exists);
    ensure!(
        !is_missing,
        "there is no key file {name}; copy it from another node, or make the first with `stripeline keygen`"
    );
    let metadata = fs::metadata(path).with_context(unreadable)?;
    ensure!(!metadata.is_dir(), "the key {name} is a directory; name the file that `stripeline keygen` made");
    let mode = metadata.permissions().mode();
    ensure!(mode & 0o077 == 0, "the key file {name} is open to other users; run `chmod 600 {name}`");
    let text = fs::read(path).with_context(unreadable)?;
    let text = String::from_utf8_lossy(&text);
    // Some editors begin a file with a byte order mark.
    ClusterKey::from_hex(text.trim_start_matches('\u{feff}')).with_context(|| format!("{name} holds no key"))
}
