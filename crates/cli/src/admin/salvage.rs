//! `salvage` and `accept-losses`: the ways on from a loss that the code could not absorb.

use std::path::PathBuf;

use anyhow::{Context, Result};
use host::Host;
use protocol::cluster::{AcceptLosses, GetStatus};
use serde_json::json;
use transport::ClusterKey;

use super::Admin;
use crate::{key, process};

#[derive(clap::Args)]
#[command(after_help = "\
Use it when `stripeline server remove --force` is refused because too few servers answer, and the others are gone for good.
If the metadata service has lost its quorum too, run `stripeline recover --without-servers` first. Then:

  1. stripeline salvage /etc/stripeline/key.new
  2. Restart every node that is left, and every mount, with the new key. Never give it to a server that was lost.
  3. stripeline server remove --force ID, for each server that was lost

The new key makes this a new file system, which the lost servers cannot serve beside even if they come back.")]
pub struct Salvage {
    /// Where to put the new cluster key
    new_key: PathBuf,
    #[command(flatten)]
    admin: Admin,
}

impl Salvage {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            let (link, path) = (self.admin.link()?, self.new_key.display());
            link.call(GetStatus).await?;
            let encrypts_data = self.admin.access.resolve()?.key.encrypts_data();
            let new_key = ClusterKey::generate(&Host::real()).with_data_encryption(encrypts_data);
            key::write(&self.new_key, &new_key)?;
            let request = protocol::cluster::Salvage { fingerprint: new_key.fingerprint() };
            link.call(request)
                .await
                .with_context(|| format!("no salvage has begun; delete {path}, and try again"))?;
            self.admin.print(
                || json!({ "key": path.to_string() }),
                || {
                    format!(
                        "The new key is in {path}. Restart every node that is left, and every mount, with it.\n\
                         Then run `stripeline server remove --force` for each server that was lost.\n"
                    )
                },
            )
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
After a forced removal, bytes whose last write may be lost give EIO. First run `stripeline fsck`, which lists their files,
and restore or delete those that matter. After this command the rest read as whatever is left, which may be older bytes.

Example:
  stripeline accept-losses")]
pub struct Accept {
    #[command(flatten)]
    admin: Admin,
}

impl Accept {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            let link = self.admin.link()?;
            let groups = link.call(AcceptLosses).await?;
            // A status waits for a fresh heartbeat from each server, which first enters the new epochs.
            link.call(GetStatus).await?;
            self.admin.print(
                || json!({ "groups": groups }),
                || match groups {
                    0 => "No bytes are suspect, so there is nothing to accept.\n".into(),
                    _ => format!(
                        "The losses of {groups} groups are accepted. Their files read as whatever is left.\n"
                    ),
                },
            )
        })
    }
}
