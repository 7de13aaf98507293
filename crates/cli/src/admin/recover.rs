//! `recover`: starts the metadata service again from one copy, when its quorum is gone for good.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use host::Host;
use indicatif::HumanDuration;
use node::recovery::{Recovery, Source};
use serde_json::json;

use super::Admin;
use crate::process;

#[derive(clap::Args)]
#[command(after_help = "\
Stop one node, and leave all the others running. Run this on the stopped node's directory, and then start that node as
usual. Without --from it uses the best of the directory's own copy and the backups that the storage servers keep.

Examples:
  stripeline recover --dir /srv/store
  stripeline recover --dir /srv/meta --from /home/admin/scratch.backup")]
pub struct Recover {
    /// The directory of a stopped metadata node or storage server. With --from it may be empty
    #[arg(long)]
    dir: PathBuf,
    /// A file that `stripeline backup` wrote
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Half of the storage servers, or more, are gone for good or have new addresses, so the node must not wait for them
    #[arg(long)]
    without_servers: bool,
    /// Do not ask before going on
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    admin: Admin,
}

impl Recover {
    pub fn run(self) -> Result<()> {
        process::check_entries(&self.dir, &node::recovery::TRUSTED_ENTRIES)?;
        process::block_on(async {
            let (host, link) = (Host::real(), self.admin.link()?);
            let mut recovery = Recovery::plan(&host, &self.dir, self.from.as_deref(), &link).await?;
            recovery.is_without_servers = self.without_servers;
            let warnings = self.warnings(&host, &recovery);
            let notice = warnings.join("\n") + "\n";
            if self.admin.json {
                eprint!("{notice}")
            } else {
                crate::output::emit(&notice)?
            }
            ensure!(
                self.yes || is_confirmed()?,
                "nothing was changed; give --yes to go on without being asked"
            );
            let kept = recovery.run().await?.map(|path| path.display().to_string());
            let source = self.describe(&recovery.source);
            self.admin.print(
                || json!({ "source": source, "files": recovery.copy.files, "kept": kept, "warnings": warnings }),
                || {
                    let kept = kept.iter().map(|path| format!("The voter that was here is kept in {path}.\n"));
                    kept.collect::<String>()
                        + "Recovered. Start this node as usual, and the others will follow. Then run `stripeline fsck`.\n"
                },
            )
        })
    }

    /// What will be used, and what may be lost.
    fn warnings(&self, host: &Host, recovery: &Recovery) -> Vec<String> {
        let Recovery { copy, source, silent_voters, passed_over, unreadable, .. } = recovery;
        let age = HumanDuration(Duration::from_nanos(host.wall_nanos().saturating_sub(copy.taken.0)));
        let mut lines: Vec<_> = unreadable.iter().map(|error| format!("Left out: {error}.")).collect();
        lines.push(format!(
            "File system {} will start again from {}, which has {} files and directories.",
            copy.cluster,
            self.describe(source),
            copy.files
        ));
        lines.push(match source {
            Source::Voter(_) | Source::KeptVoter(_) => {
                "Changes to names and attributes that never reached this voter may be lost.".into()
            }
            _ => format!("It was taken {age} ago. Changes to names and attributes since then will be lost."),
        });
        lines.push(
            "No file's data is changed. `stripeline fsck` will link newer files into lost+found.".into(),
        );
        if !silent_voters.is_empty() {
            lines.push(format!(
                "These voters do not answer or cannot use their files, and may have later changes: {}. If they can be started, do that instead.",
                silent_voters.join(", ")
            ));
        }
        if !self.without_servers {
            lines.push(
                "The node will wait for the storage servers. If half of them are gone or have moved, add --without-servers.".into(),
            );
        }
        let later = passed_over.first().map(|source| self.describe(source));
        lines.extend(
            later.map(|source| format!("There is a later copy in {source}. To use it, leave out --from.")),
        );
        lines
    }

    fn describe(&self, source: &Source) -> String {
        match source {
            Source::Voter(_) => format!("the voter in {}", self.dir.display()),
            Source::UnusedRecovery => format!("the unused recovery in {}", self.dir.display()),
            Source::KeptVoter(folder) => format!("the voter in {}", folder.display()),
            Source::File(file) => format!("the backup {}", file.display()),
            Source::Server(address) => format!("the backup that {address} keeps"),
        }
    }
}

fn is_confirmed() -> Result<bool> {
    eprint!("Go on? [y/N] ");
    let mut answer = String::new();
    if std::io::stdin().read_line(&mut answer)? == 0 {
        eprintln!();
    }
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}
