//! Finding, listing, making and removing names. Each is one request to the service.

use futures::{StreamExt, TryStreamExt, stream};
use protocol::FileId;
use protocol::namespace::{
    AddLink, Attributes, Blueprint, Cookie, Entry, Find, FindLeased, Inode, Kind, Link, List, ListInodes,
    Make, MakeLeased, Permissions, Place, ReadLink, Refusal, RemoveDirectory, Rename, RenameMode, Striping,
    Unlink,
};

use super::{Client, Publication};
use crate::{Error, Result};

/// How many files of a listing are measured at once.
const MEASURES: usize = 64;

impl Client {
    /// Looks a name up, and measures it if it is a regular file.
    pub async fn lookup(&self, parent: FileId, name: &[u8]) -> Result<Attributes> {
        // A file that is buried before it is measured has lost the name, perhaps to another. If the name
        // still leads to it, the metadata was restored from before the file was deleted.
        let mut buried = None;
        loop {
            let inode = self.ask(Find(Place::new(parent, name))).await?;
            let id = inode.attributes.id;
            match self.measured(inode).await {
                Err(Error::Stale) if buried.replace(id) != Some(id) => {}
                found => return found,
            }
        }
    }

    /// Looks a name up without asking any storage server. See [`Client::describe`].
    pub async fn find(&self, parent: FileId, name: &[u8]) -> Result<Attributes> {
        Ok(self.ask(Find(Place::new(parent, name))).await?.attributes)
    }

    /// Like [`Self::find`], but a directory comes with a lease on its place, and so never from the cache.
    pub async fn find_leased(&self, place: Place) -> Result<Inode> {
        self.ask(FindLeased(place, self.holder())).await
    }

    /// The next entries of a directory, starting with `.` and `..`. There are none only at the end.
    pub async fn readdir(&self, directory: FileId, after: Cookie, limit: u32) -> Result<Vec<Entry>> {
        self.ask(List { directory, after, limit }).await
    }

    /// The same, each with its attributes.
    pub async fn readdir_plus(
        &self,
        directory: FileId,
        after: Cookie,
        limit: u32,
    ) -> Result<Vec<(Entry, Attributes)>> {
        let page = self.ask(ListInodes(List { directory, after, limit })).await?;
        let measures = stream::iter(page).map(|(entry, inode)| async move {
            let unmeasured = inode.attributes;
            match self.measured(inode).await {
                Err(Error::Stale) => Ok((entry, unmeasured)),
                measured => Ok((entry, measured?)),
            }
        });
        measures.buffered(MEASURES).try_collect().await
    }

    /// Makes a directory.
    pub async fn mkdir(&self, parent: FileId, name: &[u8], permissions: Permissions) -> Result<Attributes> {
        let Some(holder) = self.holder() else {
            return self.make(parent, name, permissions, Blueprint::Directory).await;
        };
        let make = Make { place: Place::new(parent, name), permissions, blueprint: Blueprint::Directory };
        Ok(self.ask(MakeLeased(make, holder)).await?.attributes)
    }

    /// Makes a regular file, a pipe, a socket or a device.
    pub async fn mknod(
        &self,
        parent: FileId,
        name: &[u8],
        kind: Kind,
        permissions: Permissions,
        device: u32,
    ) -> Result<Attributes> {
        let blueprint = match kind {
            Kind::File => Blueprint::File(Striping::default()),
            kind => Blueprint::Special(kind, device),
        };
        self.make(parent, name, permissions, blueprint).await
    }

    /// Makes a symbolic link.
    pub async fn symlink(
        &self,
        parent: FileId,
        name: &[u8],
        target: &[u8],
        permissions: Permissions,
    ) -> Result<Attributes> {
        self.make(parent, name, permissions, Blueprint::Symlink(target.to_vec())).await
    }

    /// Reads a symbolic link.
    pub async fn readlink(&self, id: FileId) -> Result<Vec<u8>> {
        self.ask(ReadLink(id)).await
    }

    /// Gives an inode one more name.
    pub async fn link(&self, id: FileId, parent: FileId, name: &[u8]) -> Result<Attributes> {
        let place = Place::new(parent, name);
        self.prepare(&Publication::Link(id, place.clone())).await?;
        self.link_prepared(id, place).await
    }

    /// The same, for a caller that has seen to [`Self::prepare`].
    pub async fn link_prepared(&self, id: FileId, place: Place) -> Result<Attributes> {
        self.session().report_reuses().await?;
        let (link, flushed_under) = (Link { id, place }, self.session().lease_without_lost_claims());
        let add =
            |has_closed_claims| self.ask(AddLink { link: link.clone(), flushed_under, has_closed_claims });
        let linked = match add(false).await {
            Err(Error::Refused(Refusal::Claimed(_))) => {
                Box::pin(self.close_claims(id)).await?;
                add(true).await
            }
            outcome => outcome,
        };
        self.measured(linked?).await
    }

    /// Removes a name. A file with no other is deleted once no client has it open.
    pub async fn unlink(&self, parent: FileId, name: &[u8]) -> Result<()> {
        let is_wanted = !self.session().spoilt_files().is_empty();
        let found = if is_wanted { self.find(parent, name).await.ok() } else { None };
        self.ask(Unlink(Place::new(parent, name))).await?;
        // Another node may have given the name to another file in between.
        if let Some(found) = found {
            self.forget_loss_if_deleted(found.id).await;
        }
        Ok(())
    }

    /// Removes an empty directory.
    pub async fn rmdir(&self, parent: FileId, name: &[u8]) -> Result<()> {
        self.ask(RemoveDirectory(Place::new(parent, name))).await
    }

    /// Moves a name, atomically. It refuses to move a file that lacks buffered writes, or a directory above one.
    pub async fn rename(
        &self,
        parent: FileId,
        name: &[u8],
        new_parent: FileId,
        new_name: &[u8],
        mode: RenameMode,
    ) -> Result<()> {
        let (from, to) = (Place::new(parent, name), Place::new(new_parent, new_name));
        self.prepare(&Publication::Rename(from.clone(), to.clone(), mode)).await?;
        let (rename, mut has_turn) = (Rename { from, to, mode }, false);
        loop {
            match self.rename_prepared(rename.clone(), has_turn).await {
                Err(Error::Refused(Refusal::Recalling)) => self.take_turn().await?,
                outcome => return outcome.map(drop),
            }
            has_turn = true;
        }
    }

    async fn make(
        &self,
        parent: FileId,
        name: &[u8],
        permissions: Permissions,
        blueprint: Blueprint,
    ) -> Result<Attributes> {
        Ok(self.ask(Make { place: Place::new(parent, name), permissions, blueprint }).await?.attributes)
    }
}
