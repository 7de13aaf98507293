//! `code set`, `code add`, `code spare-seats` and `code remove`: the erasure codes that new files can have.

use anyhow::{Context, Result};
use protocol::cluster::{AddCode, GetStatus, RemoveCode, SetCode, WantSpareSeats};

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
    /// Have the code of new files gain as many spare seats as the failure domains allow, now and as the cluster grows. On unless `format` was given a code
    #[command(after_help = "Example:\n  stripeline code spare-seats on")]
    SpareSeats {
        /// With `off` the code stays as it is, and `code set` can take its spare seats away
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        #[arg(hide_possible_values = true)]
        are_wanted: bool,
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
                Self::SpareSeats { are_wanted, admin } => {
                    let link = admin.link()?;
                    link.call(WantSpareSeats(are_wanted)).await?;
                    let status = link.call(GetStatus).await?;
                    let text = match are_wanted {
                        true => {
                            "New files get spare seats once all servers are up, if the code and the failure domains allow; \
                                 `stripeline status` shows their code.\nExisting files keep theirs until `stripeline migrate`.\n"
                        }
                        false => "The code of new files no longer gains spare seats.\n",
                    };
                    admin.print(|| status_json(&status), || text.into())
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
