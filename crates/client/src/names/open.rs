//! Opening files: one commit for a client's first descriptor on a file, unless it reads under a spare hold. For the others there is
//! only a check of the mode, which root skips.

use std::convert::Infallible;
use std::time::Duration;

use cue::Cue;
use futures::future::{join, pending};
use protocol::FileId;
use protocol::namespace::{
    Access, Attributes, Body, Changes, Contents, Create, Credentials, Describe, Grant, Hold, Inode, Intent,
    Open, OpenOptions, Opened, Permissions, Place, Refusal, Serial,
};
use tokio::time::{Instant, sleep, timeout};

use super::truncate::Truncate;
use super::{Client, Through};
use crate::session::{Granted, Reservation, TURNS_IN_DEADLINE};
use crate::{Error, File, Handle, LayoutCheck, Result};

/// Long enough that an overloaded cluster gets few extra measures, and short enough to leave a claim's silence its time within a lease.
const CREATE_OVERDUE: Duration = Duration::from_secs(10);

/// An open that the service has committed, and that no descriptor owns yet.
pub(super) struct Committed<'a> {
    reservation: Reservation<'a>,
    intent: Intent,
    asked: Serial,
    reply: Opened,
}

/// A file that [`Client::create`] has opened.
pub struct Created {
    /// The new descriptor.
    pub handle: Handle,
    /// The file's attributes, with its size.
    pub attributes: Attributes,
    /// Whether it was there already.
    pub existed: bool,
}

impl Client {
    /// Opens a regular file, which the caller must be allowed to read and write.
    pub async fn open(&self, id: FileId) -> Result<Handle> {
        self.open_for(id, Access::READ_WRITE).await
    }

    /// Opens a regular file. It is up to the caller to use the handle for nothing beyond `access`.
    pub async fn open_for(&self, id: FileId, access: Access) -> Result<Handle> {
        self.open_since(id, access, None).await
    }

    /// The same for a call that had begun by `since`. Its rights may then be judged by an inode that was fetched after that.
    pub async fn open_since(&self, id: FileId, access: Access, since: Option<Instant>) -> Result<Handle> {
        // The ranks of a job open one file at the same moment. The first takes the hold, and the rest then find it open.
        let mut _turn = None;
        if self.session().file(id).is_none() {
            let turn = self.0.opens.take_turn((self.credentials().uid, id));
            _turn = Box::pin(timeout(self.servers().options().deadline / TURNS_IN_DEADLINE, turn)).await.ok();
        }
        if _turn.is_some() && only_reads(self.intent(access)) && self.session().spare_hold(id).is_none() {
            self.session().hold_with_others(id).await;
        }
        loop {
            if let Some(handle) = Handle::reopen(self, id) {
                _turn = None;
                if handle.predates_restore() {
                    Box::pin(self.session().retake_hold(id)).await?;
                }
                if !self.credentials().is_root() {
                    let inode = self.inode_since(id, since).await?;
                    self.credentials().may_access(&inode.protection(), access)?;
                    handle.note_inode(&inode);
                }
                if access.includes(Access::WRITE) && Box::pin(self.session().has_caller_slept()).await {
                    Box::pin(handle.become_writer(true, None)).await?;
                }
                return ready_for(handle, access, None).await;
            }
            let committed = match self.open_on_spare_hold(id, access).await? {
                Some(committed) => committed,
                None if self.session().file(id).is_some() => continue,
                None => Box::pin(self.commit_open(id, access)).await?,
            };
            if let Some(handle) = self.adopt(committed, access).await? {
                return Ok(handle);
            }
        }
    }

    async fn commit_open(&self, id: FileId, access: Access) -> Result<Committed<'_>> {
        let intent = self.intent(access);
        let open = |hold, intent| self.ask(Open { id, access, truncate: false, hold, intent, bar: None });
        let commit = self.with_hold(intent, open);
        let outcome = match only_reads(intent) {
            true => self.session().open_alone(join(commit, self.session().hold_ahead_of(id))).await.0,
            false => commit.await,
        };
        match outcome {
            Err(Error::Refused(Refusal::NoSpace)) if self.session().outlast_spares().await => {
                self.with_hold(intent, open).await
            }
            outcome => outcome,
        }
    }

    /// The hold is older than the inode that shows no writer. So nobody has buffered writes, or can get a permit for any.
    async fn open_on_spare_hold(&self, id: FileId, access: Access) -> Result<Option<Committed<'_>>> {
        let Some(hold) = self.session().spare_hold(id).filter(|_| !access.includes(Access::WRITE)) else {
            return Ok(None);
        };
        let (intent, asked) = (self.intent(access), self.inode_leases().now());
        let inode = self.ask(Describe(id)).await?;
        self.credentials().may_access(&inode.protection(), access)?;
        if !matches!(inode.body, Body::File(Contents { closed: Some(_), .. })) {
            return Ok(None);
        }
        let reply = Opened {
            inode,
            existed: true,
            grant: Grant::Nothing,
            token: None,
            is_written_elsewhere: false,
            headrooms: Default::default(),
        };
        Ok(self.session().use_spare(id, hold).map(|reservation| Committed {
            reservation,
            intent,
            asked,
            reply,
        }))
    }

    /// Opens a regular file for reading and writing, and empties it.
    pub async fn open_truncated(&self, id: FileId) -> Result<Handle> {
        self.open_truncated_for(id, Access::READ_WRITE).await
    }

    /// Like [`Client::open_for`], but empties the file, which the caller must also be allowed to write.
    pub async fn open_truncated_for(&self, id: FileId, access: Access) -> Result<Handle> {
        Ok(self.open_and_empty(id, access).await?.handle)
    }

    /// Ranks that come while a neighbour's truncate is under way share the next one, and then only open the file.
    async fn open_and_empty(&self, id: FileId, access: Access) -> Result<Created> {
        let emptying = Changes { size: Some(0), ..Changes::default() };
        let Some(key) = self.session().truncate_key(self.credentials(), id, emptying, false).await? else {
            return Box::pin(self.commit_emptying_open(id, access)).await;
        };
        let mut own = None;
        let open =
            async { Ok(own.insert(Box::pin(self.commit_emptying_open(id, access)).await?).attributes) };
        let attributes = self.0.emptying_opens.share::<Error>(key, open).await?;
        match own {
            Some(created) => Ok(created),
            None => {
                Ok(Created { handle: Box::pin(self.open_for(id, access)).await?, attributes, existed: true })
            }
        }
    }

    async fn commit_emptying_open(&self, id: FileId, access: Access) -> Result<Created> {
        if self.session().is_locked(id) {
            // A truncate under a lock must be a request of its own, which the lock's release can cancel.
            let handle = self.open_for(id, access).await?;
            let attributes = self.set_attributes(id, Changes { size: Some(0), ..Changes::default() }).await?;
            return Ok(Created { handle, attributes, existed: true });
        }
        let open = |bar| {
            let send = move |hold, intent| self.ask(Open { id, access, truncate: true, hold, intent, bar });
            self.with_hold(self.intent(access), send)
        };
        let truncate = async {
            let emptying = Truncate { id, size: 0, through: Through::Name };
            let (committed, _recall) = self.under_bar(emptying, open).await?;
            self.await_cut(&committed.reply.inode).await?;
            self.session().note_truncated(id, 0);
            Ok(committed)
        };
        let committed = self.session().around_buffer(id, truncate).await?;
        let attributes = committed.reply.inode.attributes;
        let handle = self.adopt_or_open(committed, access).await?;
        self.session().note_takeover(id);
        Ok(Created { handle, attributes, existed: true })
    }

    /// Opens a regular file, making it if there is none. Any other kind of thing with the name is refused.
    pub async fn create(
        &self,
        parent: FileId,
        name: &[u8],
        permissions: Permissions,
        options: OpenOptions,
    ) -> Result<Created> {
        self.create_buffered_if(false, (parent, name), permissions, options).await
    }

    /// The same. If `is_buffered`, writes are buffered until the last close, whatever the file's own setting.
    pub async fn create_buffered_if(
        &self,
        is_buffered: bool,
        (parent, name): (FileId, &[u8]),
        permissions: Permissions,
        options: OpenOptions,
    ) -> Result<Created> {
        let create = |hold, intent| {
            self.ask(Create { place: Place::new(parent, name), permissions, options, hold, intent })
        };
        let mut vanished = None;
        loop {
            let mut intent = self.intent(options.access);
            intent.buffered_mount |= is_buffered;
            let committed = match self.with_hold(intent, create).await {
                // The file exists, and must be emptied in the one way that orders a cut with its buffer and its locks.
                Err(Error::Refused(Refusal::Unbarred(id) | Refusal::Buffered(id))) => {
                    match Box::pin(self.open_and_empty(id, options.access)).await {
                        // The name may lead to another file by now.
                        Err(Error::Refused(Refusal::NotFound)) if vanished.replace(id) != Some(id) => {
                            continue;
                        }
                        outcome => return outcome,
                    }
                }
                outcome => outcome?,
            };
            let Opened { inode, existed, .. } = committed.reply.clone();
            let adopted = tokio::select! {
                biased;
                adopted = self.adopt_or_open(committed, options.access) => adopted,
                never = self.measure_when_overdue(&inode) => match never {},
            };
            let handle = match adopted {
                // The lease has lapsed since the commit, and the file has been deleted. Its directory is not missing.
                Err(Error::Refused(Refusal::NotFound)) => Err(Refusal::Lapsed)?,
                adopted => adopted?,
            };
            if !existed {
                self.session().note_takeover(handle.id());
            }
            let attributes = match if existed { self.measured(inode).await } else { Ok(inode.attributes) } {
                // Likewise, but the file was there before, so this call has changed nothing yet.
                Err(Error::Stale) if vanished.replace(handle.id()) != Some(handle.id()) => continue,
                measured => measured?,
            };
            return Ok(Created { handle, attributes, existed });
        }
    }

    /// A create of a file that exists can wait for a dead writer's lease. Its measure would then wait again, until that writer's
    /// claims have been found silent for long enough. A measure during the first wait lets the two overlap.
    async fn measure_when_overdue(&self, inode: &Inode) -> Infallible {
        if matches!(inode.body, Body::File(Contents { takes_claims: true, .. })) {
            sleep(CREATE_OVERDUE).await;
            if let Err(error) = Box::pin(self.measure(inode)).await {
                tracing::debug!(%error, "an overdue create could not measure its file early");
            }
        }
        pending().await
    }

    /// The data path of a regular file, brought up to date with its inode. It is shared if the file is open.
    pub(crate) async fn file(&self, id: FileId, contents: &Contents) -> Result<File> {
        let Contents { layout, generation, mtime_order, .. } = contents;
        // After a restore, a file that is open here may have come back with another layout.
        if let Some(file) = self.session().file(id).filter(|file| file.layout() == layout) {
            file.learn(*generation, *mtime_order);
            return Ok(file.for_user(self.credentials().uid));
        }
        layout.check().map_err(|_| Refusal::Invalid)?;
        self.servers().fetch_unknown(self.meta(), &layout.groups).await?;
        self.servers().review_suspicions(self.meta(), &layout.groups, id, *generation).await?;
        let check = LayoutCheck::new(self.meta());
        let file = File::new(self.servers(), id, layout.clone(), check, *generation, *mtime_order);
        contents.closed.into_iter().for_each(|closed| file.note_size(closed));
        Ok(file.for_user(self.credentials().uid))
    }

    /// Takes a hold that ends other clients' permits to buffer a file, and waits for their buffers.
    pub(super) async fn recall_permits(&self, id: FileId) -> Result<Committed<'_>> {
        tracing::debug!(rare = Cue::TruncateRecallsPermits.text(), file = %id);
        // The caller gets nothing from this open, and may have no right to read.
        let (root, access) = (self.as_user(Credentials::ROOT), Access::READ);
        let open = |hold, intent| root.ask(Open { id, access, truncate: false, hold, intent, bar: None });
        self.with_hold(Intent::default(), open).await
    }

    fn intent(&self, access: Access) -> Intent {
        self.session().intent(access, self.servers().options())
    }

    /// Sends an open with a fresh hold, and again under the next lease if this one turns out to have lapsed. Then it
    /// waits for the buffers of other clients, if the open has ended their permits.
    pub(super) async fn with_hold<F>(
        &self,
        intent: Intent,
        open: impl Fn(Hold, Intent) -> F,
    ) -> Result<Committed<'_>>
    where
        F: Future<Output = Result<Opened>>,
    {
        loop {
            let reservation = self.session().reserve_hold().await?;
            let asked = self.inode_leases().now();
            match open(reservation.hold(), intent).await {
                Err(Error::Refused(refusal)) => {
                    reservation.refused(&refusal);
                    if refusal != Refusal::Lapsed {
                        return Err(refusal.into());
                    }
                }
                reply => {
                    let mut reply = reply?;
                    if reply.grant == Grant::AfterRecall
                        && let Body::File(contents) = &mut reply.inode.body
                    {
                        let (id, user) = (reply.inode.attributes.id, self.credentials().uid);
                        contents.may_lack_writes = self.session().await_recall(id, user).await?;
                    }
                    return Ok(Committed { reservation, intent, asked, reply });
                }
            }
        }
    }

    async fn adopt(&self, committed: Committed<'_>, access: Access) -> Result<Option<Handle>> {
        let Committed { reservation, intent, asked, reply } = committed;
        let Opened { inode, grant, token, is_written_elsewhere, headrooms, .. } = reply;
        let id = inode.attributes.id;
        let Body::File(contents) = &inode.body else { return Err(Refusal::Invalid.into()) };
        let usage = intent.usage(contents.buffered, false);
        let granted = usage.map(|usage| Granted { usage, grant });
        let writer = token.map(|token| (token, inode.attributes, headrooms));
        let Some(handle) =
            Handle::adopt(self, reservation, id, self.file(id, contents).await?, granted, writer)
        else {
            return Ok(None);
        };
        if is_written_elsewhere || self.inode_leases().may_be_recalled(id, asked) {
            self.set_written_elsewhere(id, true);
        }
        handle.note_inode(&inode);
        ready_for(handle, access, token).await.map(Some)
    }

    pub(super) async fn adopt_or_open(&self, committed: Committed<'_>, access: Access) -> Result<Handle> {
        let id = committed.reply.inode.attributes.id;
        match self.adopt(committed, access).await? {
            Some(handle) => Ok(handle),
            // The service has allowed this open already, and a new file's mode may not allow a second.
            None => {
                let _held = self.as_user(Credentials::ROOT).open_for(id, access).await?;
                let handle = Handle::reopen(self, id).ok_or(Refusal::NotFound)?;
                ready_for(handle, access, None).await
            }
        }
    }
}

fn only_reads(intent: Intent) -> bool {
    !intent.is_writer && intent.usage(false, false).is_none()
}

/// The last step of every open. It has a token if the service has `admitted` this caller as a writer.
async fn ready_for(
    handle: Handle,
    access: Access,
    admitted: Option<protocol::FencingToken>,
) -> Result<Handle> {
    if access.includes(Access::WRITE) {
        handle.become_writer(false, admitted).await?;
    }
    handle.declare_access(access).await.map(|()| handle)
}
