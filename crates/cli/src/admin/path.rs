//! `path`: the names of an inode, such as one that `top` or a log has shown.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use protocol::FileId;
use protocol::namespace::GetPaths;
use serde::Serialize;
use serde_json::json;

use super::Admin;
use super::vantage::Vantage;
use crate::process;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  stripeline path 2748779069441 /mnt/scratch")]
pub struct ShowPath {
    /// The inode's number, as `stripeline top` or `ls -i` shows it
    inode: u64,
    /// Any directory of the mount [default: the current one, or else the cluster that --meta names]
    mount: Option<PathBuf>,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Default, Serialize)]
struct Found {
    inode: u64,
    paths: Vec<String>,
    exists: bool,
    deleted: bool,
    counting: bool,
}

impl ShowPath {
    pub fn run(self) -> Result<()> {
        let found = process::block_on(self.fetch())?;
        self.admin.print(|| json!(found), || found.paths.iter().map(|path| format!("{path}\n")).collect())?;
        let reason = match found {
            Found { exists: false, .. } => "does not exist: it has been deleted, or the number is wrong",
            Found { deleted: true, .. } => {
                "is deleted, but it is still open, or in the trash, or about to be freed"
            }
            Found { counting: true, .. } => "has no known name yet, because names are still being indexed",
            _ => "has no name in the directories that you may list here",
        };
        ensure!(!found.paths.is_empty(), "inode {} {reason}", self.inode);
        Ok(())
    }

    async fn fetch(&self) -> Result<Found> {
        let vantage = Vantage::find(&self.admin, self.mount.as_deref()).await?.top();
        let (mut found, mut next) =
            (Found { inode: self.inode, ..Found::default() }, Some(Default::default()));
        // The number that `stat` gives may name a lane too.
        let id = FileId(self.inode % (1 << FileId::BITS));
        while let Some(from) = next {
            let page = vantage.call(GetPaths { id, directory: vantage.id, from }).await?;
            found.paths.extend(page.paths.iter().map(|path| vantage.show(path)));
            (found.exists, found.deleted) = (page.links.is_some(), page.links == Some(0));
            (found.counting, next) = (page.is_counting, page.next);
        }
        found.paths.sort();
        Ok(found)
    }
}
