//! `fsck`: names against objects, and fragments against checksums and parity. After a restore of the metadata it
//! also links newer files into `lost+found`, and removes the names of deleted ones.

use std::io::ErrorKind::{NotFound, PermissionDenied};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::Client;
use fsck::{Problem, Progress, Report};
use fuse::control::{Channel, Identify};
use protocol::FileId;
use protocol::meta::ClusterId;
use protocol::namespace::{GetPaths, ROOT, ReleaseTrash};
use serde_json::json;

use super::Admin;
use super::table::bytes;
use crate::{process, progress};

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  stripeline fsck\n  stripeline fsck /mnt/scratch/run7")]
pub struct Fsck {
    /// A file or directory: its path in a mount, or else from the root of the file system
    #[arg(default_value = "/")]
    path: PathBuf,
    /// Check only the counters of `stripeline usage`, and read no file
    #[arg(long, conflicts_with = "path")]
    usage: bool,
    /// The same, after counting every file again. Until that is done, quotas go by totals that are too low
    #[arg(long, conflicts_with = "path")]
    recount: bool,
    /// If `recover` has held the backup's whole trash: let it expire, with any live file that is still in it
    #[arg(long)]
    release_trash: bool,
    #[command(flatten)]
    admin: Admin,
}

impl Fsck {
    pub fn run(self) -> Result<()> {
        let report = process::block_on(self.check(&self.path))?;
        let describe = if self.usage || self.recount { usage_summary } else { summary };
        let printed = self.admin.print(|| json!(report), || describe(&report));
        ensure!(report.problems.is_empty(), "{}", advice(&report));
        ensure!(
            report.usage_unchecked.is_none(),
            "run `stripeline fsck --usage` later, to check the usage counters"
        );
        printed
    }

    async fn check(&self, path: &Path) -> Result<Report> {
        let mounted = identify(path).with_context(|| format!("cannot check {path:?}"))?;
        let entrance = self.admin.access.resolve()?;
        let options = client::Options { deadline: self.admin.timeout, ..client::Options::default() };
        let client = entrance.connect(options).await?;
        let bar = progress::counter(0, "");
        let show = |progress| {
            let (done, total, what) = match progress {
                Progress::Names(files) => (0, files, "files found"),
                Progress::Chunks(done, total) => (done, total, "chunks"),
                Progress::Doubts(done, total) => (done, total, "chunks that need a closer look"),
            };
            bar.set_length(total as u64);
            bar.set_position(done as u64);
            bar.set_message(what);
        };
        let check = async {
            if self.release_trash {
                client.ask(ReleaseTrash).await?;
            }
            if self.recount {
                bar.set_message("counting");
                fsck::recount(&client).await?;
            }
            match mounted {
                _ if self.usage || self.recount => Ok(fsck::check_usage(&client).await?),
                None => Ok(fsck::check(&client, path.as_os_str().as_encoded_bytes(), show).await?),
                Some((cluster, id)) => {
                    let own = client.meta().directory().borrow().as_ref().map(|it| it.cluster);
                    ensure!(
                        cluster == own,
                        "it is in a mount of another cluster; give that cluster's --meta and --key"
                    );
                    check_inode(&client, path, id, show).await
                }
            }
        };
        let report = check.await;
        client.shutdown().await;
        report.with_context(|| format!("cannot check {path:?}"))
    }
}

/// The cluster and the inode of a path, if it lies in one of our mounts.
fn identify(path: &Path) -> Result<Option<(Option<ClusterId>, FileId)>> {
    let channel = match Channel::open(path) {
        Err(fuse::Error::Foreign(_)) => return Ok(None),
        Err(fuse::Error::Path(_, error)) if [NotFound, PermissionDenied].contains(&error.kind()) => {
            // It may lie in a mount all the same, and must then not be taken to start at the root.
            let absolute = std::path::absolute(path)?;
            let is_in_mount = absolute.ancestors().any(|above| Channel::open(above).is_ok());
            return if is_in_mount { Err(error.into()) } else { Ok(None) };
        }
        opened => opened?,
    };
    let ((cluster, directory), metadata) = (channel.call(Identify)?, path.metadata()?);
    Ok(Some((cluster, if metadata.is_dir() { directory } else { FileId(metadata.ino()) })))
}

/// Checks what a path in a mount leads to.
async fn check_inode(client: &Client, path: &Path, id: FileId, show: impl FnMut(Progress)) -> Result<Report> {
    let mut known = client.ask(GetPaths { id, directory: ROOT, from: Default::default() }).await?.paths;
    let shown = known.pop().unwrap_or_else(|| path.as_os_str().as_encoded_bytes().into());
    Ok(fsck::check_inode(client, id, if id == ROOT { b"/" } else { &shown }, show).await?)
}

fn usage_summary(report: &Report) -> String {
    let lines = report.problems.iter().map(ToString::to_string).chain(usage_note(report));
    lines.reduce(|text, line| text + "\n" + &line).unwrap_or_else(|| "The usage counters are right.".into())
        + "\n"
}

fn usage_note(report: &Report) -> Option<String> {
    report
        .usage_unchecked
        .as_ref()
        .map(|reason| format!("The usage counters were not checked, because {reason}."))
}

fn summary(report: &Report) -> String {
    let Report { files, records, .. } = report;
    let mut lines: Vec<String> = report.problems.iter().map(ToString::to_string).collect();
    lines.extend(report.removed.iter().map(|path| {
        format!("{path}: it was deleted after the restored metadata was copied, so its name is removed")
    }));
    lines.extend(
        report
            .linked
            .iter()
            .map(|path| format!("{path}: linked here, because it is newer than the restored metadata")),
    );
    lines.extend(report.rescued.iter().map(|path| {
        format!("{path}: stays in the trash until `trash restore`, because it was restored or written after its deletion")
    }));
    lines.extend(report.trash_held.then(|| {
        "The trash of this backup may hold files that have been in use since, so it is kept. \
         Take those out with `stripeline trash restore`, and then run `stripeline fsck --release-trash`."
            .to_owned()
    }));
    lines.push(format!("Files checked: {files}, with {} in {records} records.", bytes(report.bytes)));
    let notes = [
        (report.trashed_files, "files in the trash were checked too, and count in those bytes"),
        (report.weakened_records, "records lack a fragment, and can still be read; the servers heal them"),
        (report.undecided_records, "records were being written, or were abandoned by their writers"),
        (report.unfreed_files, "deleted files still hold space; the servers free it"),
    ];
    lines
        .extend(notes.iter().filter(|(count, _)| *count > 0).map(|(count, note)| format!("{count} {note}.")));
    lines.extend(report.silent_servers.iter().map(|address| format!("{address} did not answer.")));
    lines.extend(report.awaited_servers.iter().map(|advice| format!("{advice}.")));
    lines.extend(usage_note(report));
    lines.extend(report.problems.is_empty().then(|| "Nothing is lost.".to_owned()));
    lines.join("\n") + "\n"
}

fn advice(report: &Report) -> String {
    const RERUN: &str =
        "where a write never finished, run its job again over the file, or truncate or delete that";
    let is_unwritten = |problem: &&Problem| matches!(problem, Problem::Unwritten { .. });
    let (unwritten, others): (Vec<_>, Vec<_>) = report.problems.iter().partition(is_unwritten);
    let remedies =
        [(!unwritten.is_empty()).then_some(RERUN), (!others.is_empty()).then(|| remedy(report, &others))];
    let remedy = Vec::from_iter(remedies.into_iter().flatten()).join("; for the rest, ");
    let trash = if report.trashed_files > 0 {
        "; `stripeline trash empty` deletes files that are in the trash"
    } else {
        ""
    };
    format!("found {} problems; {remedy}{trash}", report.problems.len())
}

/// What to do about problems that a rerun does not mend.
fn remedy(report: &Report, problems: &[&Problem]) -> &'static str {
    match report.silent_servers[..] {
        _ if problems.iter().all(|problem| matches!(problem, Problem::Miscounted { .. })) => {
            "no data is affected; run `stripeline fsck --recount`"
        }
        _ if !report.awaited_servers.is_empty() => {
            "start or remove the servers that are awaited, and check again"
        }
        _ if problems.iter().any(|problem| matches!(problem, Problem::Suspect { .. })) => {
            "write again or delete the files that may have lost a write, or run `stripeline accept-losses` to read what is \
             left of them"
        }
        [] => {
            "bring back any server or disk that is missing and check again, or else copy those files in from elsewhere"
        }
        _ => "bring back the servers that did not answer, and check again",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_claim_calls_for_a_rerun_and_only_other_losses_for_a_server() {
        let mut report = Report::default();
        report.problems.push(Problem::Unwritten { path: "/a".into(), range: 0..1 });
        assert!(advice(&report).contains("run its job again") && !advice(&report).contains("bring back"));
        report.problems.push(Problem::Lost { path: "/b".into(), range: 0..1 });
        assert!(advice(&report).contains("run its job again") && advice(&report).contains("bring back"));
    }
}
