//! Calls by path, for programs that have no kernel to walk it for them.
//!
//! A path starts at the root, with or without a leading `/`. Symbolic links are not followed.

use protocol::FileId;
use protocol::namespace::{OpenOptions, Permissions, ROOT, Refusal};

use super::Client;
use crate::{Error, Handle, Result};

impl Client {
    /// The inode at a path.
    pub async fn resolve(&self, path: impl AsRef<[u8]>) -> Result<FileId> {
        let mut id = ROOT;
        for name in components(path.as_ref()) {
            id = self.find(id, name).await?.id;
        }
        Ok(id)
    }

    /// The directory that a path's last name is in, and that name.
    pub async fn resolve_parent<'a>(&self, path: &'a str) -> Result<(FileId, &'a [u8])> {
        let path = path.trim_end_matches('/');
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok((self.resolve(parent).await?, name.as_bytes()))
    }

    /// Opens the regular file at a path.
    pub async fn open_path(&self, path: &str) -> Result<Handle> {
        self.open(self.resolve(path).await?).await
    }

    /// Opens the regular file at a path, making it if there is none.
    pub async fn create_path(&self, path: &str, options: OpenOptions) -> Result<Handle> {
        let (parent, name) = self.resolve_parent(path).await?;
        Ok(self.create(parent, name, Permissions::default(), options).await?.handle)
    }

    /// Makes whichever directories of a path are missing, and returns the last.
    pub async fn mkdir_path(&self, path: &str) -> Result<FileId> {
        let mut id = ROOT;
        for name in components(path.as_bytes()) {
            id = match self.mkdir(id, name, Permissions { mode: 0o755, ..Permissions::default() }).await {
                Err(Error::Refused(Refusal::Exists)) => self.find(id, name).await?.id,
                made => made?.id,
            };
        }
        Ok(id)
    }

    /// Removes a file or an empty directory.
    pub async fn remove_path(&self, path: &str) -> Result<()> {
        let (parent, name) = self.resolve_parent(path).await?;
        match self.unlink(parent, name).await {
            Err(Error::Refused(Refusal::IsDirectory)) => self.rmdir(parent, name).await,
            unlinked => unlinked,
        }
    }
}

fn components(path: &[u8]) -> Vec<&[u8]> {
    path.split(|&byte| byte == b'/').filter(|name| !name.is_empty()).collect()
}
