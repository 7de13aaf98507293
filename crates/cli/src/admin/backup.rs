//! `backup`: a consistent copy of the metadata, from the running cluster.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use client::MetaLink;
use meta::backup::{BackupError, Download};
use protocol::backup::{BeginBackup, CopyInfo};
use serde_json::json;

use super::Admin;
use super::table::bytes;
use crate::process;

/// A backup starts again if the leader changes, this many times at most.
const RESTARTS_MAX: usize = 3;

#[derive(clap::Args)]
#[command(after_help = "\
The backup has the names, attributes and layouts, and none of the files' data.

Example:
  stripeline backup /home/admin/scratch.backup")]
pub struct Backup {
    /// Where to write it. A file that is there is replaced only once the new backup is complete
    file: PathBuf,
    #[command(flatten)]
    admin: Admin,
}

impl Backup {
    pub fn run(self) -> Result<()> {
        let name = self.file.display();
        let is_replaceable = fs::metadata(&self.file).ok().is_none_or(|existing| existing.is_file());
        ensure!(is_replaceable, "cannot write {name}: it is not a regular file");
        let draft = self.file.with_added_extension(format!("{}.partial", std::process::id()));
        let saved = process::block_on(async {
            let link = self.admin.link()?;
            self.save(&link, &draft).await.with_context(|| format!("cannot back up the metadata to {name}"))
        });
        if saved.is_err() && draft.exists() {
            fs::remove_file(&draft)
                .unwrap_or_else(|error| eprintln!("cannot remove {}: {error}", draft.display()));
        }
        let (CopyInfo { cluster, files, .. }, size) = (saved?, fs::metadata(&self.file)?.len());
        self.admin.print(
            || json!({ "file": name.to_string(), "cluster": cluster.to_string(), "files": files, "bytes": size }),
            || format!("Backed up {files} files and directories of {cluster} to {name} ({}).\n", bytes(size)),
        )
    }

    async fn save(&self, link: &MetaLink, draft: &Path) -> Result<CopyInfo, BackupError> {
        let mut outcome = download(link, draft).await;
        for _ in 0..RESTARTS_MAX {
            if matches!(outcome, Err(BackupError::Interrupted)) {
                outcome = download(link, draft).await;
            }
        }
        let info = outcome?;
        fs::rename(draft, &self.file)?;
        let parent = std::path::absolute(&self.file)?.parent().map(Path::to_owned).unwrap_or_default();
        File::open(parent)?.sync_all()?;
        Ok(info)
    }
}

async fn download(link: &MetaLink, path: &Path) -> Result<CopyInfo, BackupError> {
    let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
    let view = link.call(BeginBackup).await?;
    let mut download = Download::new(link.clone(), &view);
    while let Some(bytes) = download.next().await? {
        file.write_all(&bytes)?;
    }
    file.sync_all()?;
    Ok(view.info)
}
