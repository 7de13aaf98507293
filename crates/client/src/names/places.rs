//! Moving directories, and following those that other clients move, under [leases](InodeLeases) on their places.

use futures::future::BoxFuture;
use protocol::FileId;
use protocol::namespace::{
    Attributes, AwaitTurn, Cookie, Describe, Holder, MAX_DEPTH, MAX_PAGE, Move, Moved, Place, ROOT, Recall,
    Refusal, Rename,
};

use super::Client;
use crate::{Error, InodeLeases, Result};

impl Client {
    /// From now on, [`Self::find_leased`] and [`Self::mkdir`] come with leases. A change waits until `act` has ended for each
    /// lease that has been [kept](InodeLeases::keep_place).
    pub fn watch_recalls(&self, act: impl Fn(Recall) -> BoxFuture<'static, ()> + Send + Sync + 'static) {
        self.inode_leases().watch(Box::new(act));
    }

    /// This client's leases on inodes.
    pub fn inode_leases(&self) -> &InodeLeases {
        &self.session().inode_leases
    }

    /// Whether another client may have moved a directory whose place this one holds, without its having followed yet. That is so
    /// from the end of the lease, as after a pause, until all places have been claimed again and their recalls acted on.
    pub fn may_have_missed_moves(&self) -> bool {
        self.session().may_have_missed_moves()
    }

    /// None between a lapse and the next lease. What is kept meanwhile is claimed under that one.
    pub(super) fn holder(&self) -> Option<Holder> {
        self.inode_leases().is_watched().then_some(())?;
        Some(Holder { lease: self.session().current_lease()?, serial: self.inode_leases().now() })
    }

    /// A rename, for a caller that has seen to [`Self::prepare`]. It returns the directories that it has moved, once every
    /// other client that knows them has followed, or has lapsed.
    ///
    /// It is refused with [`Refusal::Recalling`] if it could keep this client from acting on a recall. The caller must then
    /// let those go ahead, wait for [`Self::take_turn`], and say so in `has_turn`.
    pub async fn rename_prepared(&self, rename: Rename, has_turn: bool) -> Result<Vec<(FileId, Place)>> {
        self.session().report_reuses().await?;
        let (mut recalls, mut closed) = (Vec::new(), Vec::new());
        let Moved { directories, wait } = loop {
            let (mover, flushed_under) =
                (self.session().current_lease(), self.session().lease_without_lost_claims());
            match self
                .ask(Move {
                    rename: rename.clone(),
                    mover,
                    has_turn,
                    closed_claims: closed.clone(),
                    flushed_under,
                })
                .await
            {
                Err(Error::Refused(Refusal::Claimed(id))) => {
                    Box::pin(self.close_claims(id)).await?;
                    closed.push(id);
                }
                Err(Error::Refused(Refusal::Recalling)) if self.await_turn(true).await? => {}
                Err(Error::Refused(Refusal::Buffered(id))) => match Box::pin(self.recall_permits(id)).await {
                    // The name may lead to another file by now.
                    Err(Error::Refused(Refusal::NotFound)) => {}
                    recall => recalls.push(recall?),
                },
                moved => break moved?,
            }
        };
        drop(recalls);
        if let Some(wait) = wait {
            self.session().despite_a_lapse(self.meta().with_deadline(None).call(wait)).await??;
        }
        directories.iter().for_each(|(directory, place)| self.inode_leases().note_move(*directory, place));
        Ok(directories)
    }

    /// Waits until this client owes no acknowledgement, and keeps new recalls away for one rename.
    pub async fn take_turn(&self) -> Result<()> {
        self.await_turn(false).await.map(drop)
    }

    async fn await_turn(&self, holds_locks: bool) -> Result<bool> {
        let call = AwaitTurn { mover: self.session().current_lease(), holds_locks };
        Ok(self.session().despite_a_lapse(self.meta().with_deadline(None).call(call)).await??)
    }

    /// The places of a directory and of those above it, up to `top`. None if one is moved or removed meanwhile.
    /// A directory that is not below `top` is [stale](Error::Stale).
    pub async fn way_up(
        &self,
        top: FileId,
        mut id: FileId,
        mut guess: Option<Place>,
    ) -> Result<Option<Vec<Place>>> {
        let mut places = Vec::new();
        while id != top {
            if id == ROOT {
                return Err(Error::Stale);
            }
            let place = self.place_of(id, guess.take().or_else(|| self.inode_leases().place(id))).await?;
            // A path that seems deeper than any was put together while its directories moved.
            let Some(place) = place.filter(|_| places.len() < MAX_DEPTH) else { return Ok(None) };
            id = place.parent;
            places.push(place);
        }
        Ok(Some(places))
    }

    /// Like [`Self::describe`], with no deadline. None if the inode has gone, or the service refuses this client.
    pub async fn describe_patiently(&self, id: FileId) -> Option<Attributes> {
        let reply = self.meta().with_deadline(None).call(Describe(id)).await;
        let reply =
            reply.inspect_err(|error| tracing::warn!("cannot fetch an inode that has changed: {error}"));
        Some(reply.ok()?.ok()?.attributes)
    }

    /// What has a name, if anything.
    pub async fn found_at(&self, parent: FileId, name: &[u8]) -> Result<Option<FileId>> {
        match self.find(parent, name).await {
            Err(Error::Refused(Refusal::NotFound)) => Ok(None),
            found => Ok(Some(found?.id)),
        }
    }

    async fn place_of(&self, id: FileId, guess: Option<Place>) -> Result<Option<Place>> {
        if let Some(guess) = guess
            && self.found_at(guess.parent, &guess.name).await? == Some(id)
        {
            return Ok(Some(guess));
        }
        let Some(parent) = self.found_at(id, b"..").await? else { return Ok(None) };
        let mut after = Cookie::DOT_DOT;
        loop {
            let page = self.readdir(parent, after, MAX_PAGE).await?;
            if let Some(entry) = page.iter().find(|entry| entry.id == id) {
                return Ok(Some(Place::new(parent, &entry.name)));
            }
            let Some(last) = page.last() else { return Ok(None) };
            after = last.cookie;
        }
    }
}
