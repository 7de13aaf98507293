//! Keeps a file that lacks buffered writes from being published under another name.
//!
//! A program writes `checkpoint.tmp` and renames it over `checkpoint`. If the writes were lost and the program did not
//! notice, that rename would destroy the last good copy.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::namespace::{
    Body, ClaimedPage, Cookie, Describe, Find, Kind, ListClaimed, MAX_PAGE, Place, Refusal, RenameMode,
};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::time::sleep;

use super::Client;
use crate::{Error, Result};

/// A directory's rename waits this long for all buffered writes, before it also searches for those that are its own.
const SEARCH_AFTER: Duration = Duration::from_millis(250);
/// It has the claims of so many files closed at a time.
const FILES_AT_ONCE: usize = 16;

/// A change that gives files new names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Publication {
    /// From the first place to the second.
    Rename(Place, Place, RenameMode),
    /// One more name for a file.
    Link(FileId, Place),
}

impl Publication {
    /// The name that a rename takes away, or that a link makes.
    pub fn place(&self) -> &Place {
        let (Self::Rename(place, ..) | Self::Link(_, place)) = self;
        place
    }

    fn moved(&self) -> Vec<&Place> {
        match self {
            Self::Rename(from, to, RenameMode::Exchange) => vec![from, to],
            Self::Rename(from, ..) => vec![from],
            Self::Link(..) => Vec::new(),
        }
    }
}

impl Client {
    /// Waits for every buffered write, as `syncfs` does. It fails while any file lacks some.
    ///
    /// Who wrote them makes no difference, for nothing shows whose bytes a caller relies on.
    pub async fn sync_all(&self) -> Result<()> {
        if !sabotaged(Sabotage::SyncAllWithoutStreams) {
            self.session().drain_all().await?;
        }
        self.servers().sync().await;
        for (id, count) in self.session().lost_claims() {
            if !self.forget_loss_if_deleted(id).await {
                self.close_claims(id).await?;
            }
            self.session().forget_lost_claims(id, count);
        }
        for id in self.session().spoilt_files() {
            if !self.forget_loss_if_deleted(id).await {
                self.check_unspoilt(id).await?;
            }
        }
        Ok(())
    }

    /// Whether [`Self::prepare`] may have anything to wait for, or to refuse.
    pub async fn must_prepare(&self, publication: &Publication) -> Result<bool> {
        let mut suspects = self.session().files_with_buffered_writes();
        suspects.extend(self.session().spoilt_files());
        for place in publication.moved().into_iter().filter(|_| !suspects.is_empty()) {
            match self.find(place.parent, &place.name).await {
                Ok(found) if found.kind == Kind::Directory || suspects.contains(&found.id) => {
                    return Ok(true);
                }
                // The rename will be refused for the same reason.
                Ok(_) | Err(Error::Refused(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(matches!(publication, Publication::Link(id, _) if suspects.contains(id)))
    }

    /// Waits for the buffered writes of the files that will get new names, and fails if any were lost.
    pub async fn prepare(&self, publication: &Publication) -> Result<()> {
        if let Publication::Link(id, _) = *publication {
            self.session().drain(id).await?;
            self.check_unspoilt(id).await?;
        }
        for place in publication.moved() {
            self.prepare_move(place.parent, &place.name).await?;
        }
        Ok(())
    }

    /// Returns once every write to a file that had returned on any node is stored, and fails if one is lost. The service asks
    /// for this with [`Refusal::Claimed`]. If the file is gone, so is the reason to ask.
    pub(super) async fn close_claims(&self, id: FileId) -> Result<()> {
        let closing = async {
            match self.contents(id).await? {
                Some(contents) => self.file(id, &contents).await?.close_claims().await,
                None => self.close_claims_below(id).await,
            }
        };
        match closing.await {
            Err(Error::Stale | Error::Refused(Refusal::NotFound)) => Ok(()),
            outcome => outcome,
        }
    }

    /// The same for every file below a directory.
    fn close_claims_below(&self, top: FileId) -> BoxFuture<'_, Result<()>> {
        let close = move |file: FileId| async move {
            self.close_claims(file).await.inspect_err(|error| {
                tracing::warn!(%error, %file, directory = %top, "a directory's rename fails because of a file in it");
            })
        };
        Box::pin(async move {
            let mut from = None;
            loop {
                let flushed_under = self.session().lease_without_lost_claims();
                let ClaimedPage { files, next } = self.ask(ListClaimed { top, from, flushed_under }).await?;
                stream::iter(files).map(Ok).try_for_each_concurrent(FILES_AT_ONCE, close).await?;
                let Some(next) = next else { return Ok(()) };
                from = Some(next);
            }
        })
    }

    /// Waits for the buffered writes of what has this name, and fails if any were lost. It costs a request only while
    /// some file has either.
    async fn prepare_move(&self, parent: FileId, name: &[u8]) -> Result<()> {
        if !self.session().has_buffered_writes() && self.session().spoilt_files().is_empty() {
            return Ok(());
        }
        let inode = match self.ask(Find(Place::new(parent, name))).await {
            // The rename will be refused for the same reason.
            Err(Error::Refused(_)) => return Ok(()),
            found => found?,
        };
        if inode.attributes.kind == Kind::Directory {
            let (top, buffered) = (inode.attributes.id, self.session().files_with_buffered_writes());
            let search = Box::pin(async {
                sleep(SEARCH_AFTER).await;
                self.prepare_tree(top, buffered).await
            });
            tokio::select! {
                biased;
                Ok(()) = self.session().drain_all() => {}
                prepared = search => return prepared,
            }
            return self.prepare_tree(top, BTreeSet::new()).await;
        }
        self.session().drain(inode.attributes.id).await?;
        self.check_unspoilt(inode.attributes.id).await
    }

    /// Fails if a file lacks writes that returned here. It costs a request only if the file has lacked some.
    pub(super) async fn check_unspoilt(&self, id: FileId) -> Result<()> {
        if !self.session().spoilt_files().contains(&id) {
            return Ok(());
        }
        let Body::File(contents) = self.ask(Describe(id)).await?.body else { return Ok(()) };
        self.session().check_unspoilt(&self.file(id, &contents).await?).await
    }

    /// Returns whether the file is known to have no name left.
    pub(super) async fn forget_loss_if_deleted(&self, id: FileId) -> bool {
        let found = self.describe(id).await.map(|attributes| (attributes.links, attributes.is_trashed()));
        let is_deleted = matches!(found, Ok((0, _)) | Err(Error::Refused(Refusal::NotFound)));
        // A file in the trash can come back.
        if is_deleted && !matches!(found, Ok((_, true))) {
            self.session().forget_spoilt(id);
        }
        is_deleted
    }

    /// Waits for those of `buffered` that are in a tree, and fails if any file there has lost writes. Files elsewhere may be
    /// another user's, and stuck at that user's limits.
    ///
    /// A file does not know its directories, so the tree is searched. That is slow, but stalls and losses are rare.
    async fn prepare_tree(&self, top: FileId, buffered: BTreeSet<FileId>) -> Result<()> {
        for id in self.session().spoilt_files() {
            self.forget_loss_if_deleted(id).await;
        }
        let suspects = BTreeSet::from_iter(buffered.into_iter().chain(self.session().spoilt_files()));
        let mut pages = Vec::from_iter((!suspects.is_empty()).then_some((top, Cookie::DOT_DOT)));
        while let Some((directory, after)) = pages.pop() {
            let entries = match self.readdir(directory, after, MAX_PAGE).await {
                Err(Error::Refused(Refusal::NotFound)) => continue,
                entries => entries?,
            };
            pages.extend(entries.last().map(|last| (directory, last.cookie)));
            for entry in entries {
                if entry.kind == Kind::Directory {
                    pages.push((entry.id, Cookie::DOT_DOT));
                } else if suspects.contains(&entry.id) {
                    self.session().drain(entry.id).await?;
                    self.check_unspoilt(entry.id).await?;
                }
            }
        }
        Ok(())
    }
}
