//! `code set`, `code add` and `code remove`: the erasure codes that new files can have.

use anyhow::{Context, Result};
use protocol::cluster::{AddCode, GetStatus, RemoveCode, SetCode};

use super::{Admin, status_json};
use crate::{format, process};

#[derive(clap::Subcommand)]
pub enum Code {
    /// Give new files this code. Existing files keep theirs
    #[command(after_help = "Example:\n  stripeline code set 16+4")]
    Set {
        /// Data and parity fragments, and perhaps spare seats, as in 16+4+8
        #[arg(value_name = "K+M", value_parser = crate::values::new_code)]
        code: layout::Code,
        /// The code of each file's first chunk, which is all that a small file has [default: for a wide code, a narrow
        /// one with as much parity]
        #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
        first_chunk: Option<layout::Code>,
        #[command(flatten)]
        admin: Admin,
    },
    /// Make groups of a code, for `setstripe --code` to choose
    #[command(after_help = "Example:\n  stripeline code add 8+2")]
    Add {
        /// Data and parity fragments, and perhaps spare seats, as in 16+4+8
        #[arg(value_name = "K+M", value_parser = crate::values::new_code)]
        code: layout::Code,
        #[command(flatten)]
        admin: Admin,
    },
    /// Drop a code that no file or directory has. `stripeline migrate` moves them off it
    #[command(after_help = "Example:\n  stripeline code remove 1+2")]
    Remove {
        /// Data and parity fragments
        #[arg(value_name = "K+M")]
        code: layout::Code,
        #[command(flatten)]
        admin: Admin,
    },
}

impl Code {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            match self {
                Self::Set { code, first_chunk, admin } => {
                    let (link, first_code) = (admin.link()?, first_chunk.or(code.for_first_chunk()));
                    link.call(SetCode { code, first_code }).await?.context("cannot set the code")?;
                    let status = link.call(GetStatus).await?;
                    let text =
                        || format!("Existing files keep their codes.\n{}", format::describe_code(&status));
                    admin.print(|| status_json(&status), text)
                }
                Self::Remove { code, admin } => {
                    let link = admin.link()?;
                    let codes = link.call(GetStatus).await?.groups_by_code;
                    anyhow::ensure!(
                        codes.iter().any(|&(known, _)| known == code),
                        "the cluster has no groups of {code}; `stripeline status` lists its codes"
                    );
                    // The service looks at every inode, which may take longer than any other call.
                    link.with_deadline(None)
                        .call(RemoveCode(code))
                        .await?
                        .context("cannot remove the code")?;
                    let status = link.call(GetStatus).await?;
                    admin.print(|| status_json(&status), || format!("The cluster no longer has {code}.\n"))
                }
                Self::Add { code, admin } => {
                    let link = admin.link()?;
                    link.call(AddCode(code)).await?.context("cannot add the code")?;
                    let status = link.call(GetStatus).await?;
                    let text = || format!("`stripeline setstripe --code {code}` now chooses that code.\n");
                    admin.print(|| status_json(&status), text)
                }
            }
        })
    }
}
