//! `backup`: a consistent copy of the metadata, from the running cluster.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::path::PathBuf;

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
        let (CopyInfo { cluster, files, .. }, size) = process::block_on(async {
            let link = self.admin.link()?;
            self.save(&link).await.with_context(|| format!("cannot back up the metadata to {name}"))
        })?;
        self.admin.print(
            || json!({ "file": name.to_string(), "cluster": cluster.to_string(), "files": files, "bytes": size }),
            || format!("Backed up {files} files and directories of {cluster} to {name} ({}).\n", bytes(size)),
        )
    }

    /// Returns the backup's size too. Another user may be able to write in its directory, so the draft is a new
    /// file with a random name, and both it and the directory are opened only once.
    async fn save(&self, link: &MetaLink) -> Result<(CopyInfo, u64)> {
        let path = std::path::absolute(&self.file)?;
        let (parent, name) = path.parent().zip(path.file_name()).context("it names no file")?;
        let (directory, parent) = harness::pin_directory(parent)?;
        let mut draft = tempfile::Builder::new().prefix("backup-").suffix(".partial").tempfile_in(&parent)?;
        let mut outcome = download(link, draft.as_file_mut()).await;
        for _ in 0..RESTARTS_MAX {
            if matches!(outcome, Err(BackupError::Interrupted)) {
                outcome = download(link, draft.as_file_mut()).await;
            }
        }
        let info = outcome?;
        let saved = draft.persist(parent.join(name)).map_err(|failure| failure.error)?;
        directory.sync_all()?;
        Ok((info, saved.metadata()?.len()))
    }
}

async fn download(link: &MetaLink, file: &mut File) -> Result<CopyInfo, BackupError> {
    file.set_len(0)?;
    file.rewind()?;
    let view = link.call(BeginBackup).await?;
    let mut download = Download::new(link.clone(), &view);
    while let Some(bytes) = download.next().await? {
        file.write_all(&bytes)?;
    }
    file.sync_all()?;
    Ok(view.info)
}
