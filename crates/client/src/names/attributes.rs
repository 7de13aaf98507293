//! Attributes, extended attributes and striping.
//!
//! A regular file's size and latest write are measured on the storage servers, unless it is closed. All else is the inode's.

use futures::TryFutureExt;
use layout::Layout;
use protocol::allocation::WriterReport;
use protocol::cluster::FetchGroups;
use protocol::namespace::{
    Access, Acl, AclKind, Attributes, Body, Capacity, Changes, Contents, Describe, ExcludeWriters, GetXattr,
    Inode, ListXattrs, Refusal, RemoveXattr, SetAcl, SetAttributes, SetStriping, SetTime, SetUnderLock,
    SetXattr, StatFs, Striping, XattrMode,
};
use protocol::size::Written;
use protocol::{FencingToken, FileId, Group, Timestamp};
use tokio::time::Instant;

use super::Client;
use super::open::Committed;
use super::truncate::Truncate;
use crate::session::Change;
use crate::{Error, Handle, Measure, Result};

/// An `fallocate` that ends within this many bytes is not worth a request. Full servers refuse it by themselves.
const UNCOUNTED_BYTES: u64 = 1 << 20;

/// How a file is striped, or how a directory's new files will be.
#[derive(Clone, Debug)]
pub enum Stripes {
    /// A regular file's layout, down to its servers.
    File {
        /// The layout.
        layout: Layout,
        /// Its groups, as they are now.
        groups: Vec<Group>,
        /// Whether every mount buffers writes to it.
        buffered: bool,
        /// See [`Contents::takes_claims`].
        takes_claims: bool,
    },
    /// A directory's default.
    Directory(Striping),
}

/// How a change reaches its inode.
#[derive(Clone, Copy)]
pub(crate) enum Through<'a> {
    Name,
    /// One that is open for writing.
    Descriptor(&'a Handle),
}

impl Client {
    /// An inode's attributes.
    pub async fn stat(&self, id: FileId) -> Result<Attributes> {
        let (inode, measure) = self.inspect(id).await?;
        self.reconcile(&inode, measure).await
    }

    /// An inode's attributes, without asking any storage server. A regular file has a size of zero, and times
    /// that take no account of its writes.
    pub async fn describe(&self, id: FileId) -> Result<Attributes> {
        Ok(self.fetch_inode(id).await?.attributes)
    }

    /// A file that several nodes write gets no lease, so its inode is kept for [`Self::inode_since`].
    async fn fetch_inode(&self, id: FileId) -> Result<Inode> {
        let (asked, inode) = (Instant::now(), self.ask(Describe(id)).await?);
        if matches!(inode.body, Body::File(Contents { closed: None, only_writer: None, .. })) {
            let last = &mut *self.0.last_written_inode.lock();
            if last.as_ref().is_none_or(|last| last.0 < asked) {
                *last = Some((asked, inode.clone()));
            }
        }
        Ok(inode)
    }

    /// An inode as it was at some moment after `since`, or else after now.
    pub(super) async fn inode_since(&self, id: FileId, since: Option<Instant>) -> Result<Inode> {
        let is_fresh = |(asked, inode): &&(Instant, Inode)| {
            inode.attributes.id == id && since.is_some_and(|it| it < *asked)
        };
        let known = self.0.last_written_inode.lock().as_ref().filter(is_fresh).cloned();
        match known {
            Some((_, inode)) => Ok(inode),
            None => self.ask(Describe(id)).await,
        }
    }

    /// Checks an inode's mode, ACL and immutable flag as they are now. Root needs a request only to write.
    pub async fn check_access(&self, id: FileId, access: Access) -> Result<()> {
        if !self.credentials().is_root() || access.includes(Access::WRITE) {
            self.credentials().may_access(&self.ask(Describe(id)).await?.protection(), access)?;
        }
        Ok(())
    }

    /// Changes an inode, and returns its attributes as they then are.
    pub async fn set_attributes(&self, id: FileId, changes: Changes) -> Result<Attributes> {
        let under_lock = if changes.size.is_some() { self.session().begin_change(id)? } else { None };
        self.set_under(under_lock, id, changes, Through::Name).await
    }

    /// The same, but if it is under a lock, only until that lock passes on.
    pub(crate) async fn set_under(
        &self,
        under_lock: Option<Change>,
        id: FileId,
        changes: Changes,
        through: Through<'_>,
    ) -> Result<Attributes> {
        // This future is large, and each that wraps it would hold another copy.
        let change = Box::pin(self.set_after_others(under_lock, id, changes, through));
        let needs_writes_first = changes.size.is_some() || changes.mtime.is_some() || changes.atime.is_some();
        let change = change.inspect_ok(|_| {
            changes.atime.inspect(|_| self.session().forget_read(id));
            changes.size.into_iter().for_each(|size| self.session().note_truncated(id, size))
        });
        if !needs_writes_first {
            return change.await;
        }
        let change = self.session().around_buffer(id, change);
        if changes.size.is_none() {
            return change.await;
        }
        let is_through_descriptor = matches!(through, Through::Descriptor(_));
        let key = self.session().truncate_key(self.credentials(), id, changes, is_through_descriptor).await?;
        Box::pin(self.session().remember_truncate(id, key, change)).await
    }

    /// A new mtime must outrank the writes that other clients have buffered. A truncate recalls those under its bar.
    async fn set_after_others(
        &self,
        mut under_lock: Option<Change>,
        id: FileId,
        changes: Changes,
        through: Through<'_>,
    ) -> Result<Attributes> {
        let mut _recall = None;
        loop {
            match self.set_now(under_lock.take(), id, changes, through).await {
                Err(Error::Refused(Refusal::Buffered(id))) => _recall = Some(self.recall_permits(id).await?),
                outcome => return outcome,
            }
        }
    }

    async fn set_now(
        &self,
        under_lock: Option<Change>,
        id: FileId,
        changes: Changes,
        through: Through<'_>,
    ) -> Result<Attributes> {
        // A chosen mtime must outrank every write so far, whatever the writers' clocks said.
        let is_chosen = matches!((changes.mtime, changes.size), (Some(SetTime::At(_)), _) | (Some(_), None));
        let open = self.session().file(id);
        let known = self.session().size_as_only_writer(id);
        let before = match &open {
            _ if !is_chosen => None,
            Some(file) if known.is_none() => Some(file.measure_by_proxy().await?),
            _ => self.inspect(id).await?.1,
        };
        // A truncate ends the stamps of all earlier writes.
        let written = before.filter(|_| changes.size.is_none()).map_or(Timestamp::default(), |it| it.written);
        let open_for_writing = matches!(through, Through::Descriptor(_));
        let change =
            SetAttributes { id, changes, written, open_for_writing, lease: None, bar: None, token: None };
        let change = self.send_change(under_lock, change, through);
        if let Some(file) = open.filter(|_| known.is_none() && before.is_none() && changes.size.is_none()) {
            let ((inode, _), measure) = futures::try_join!(change, self.session().measure(&file))?;
            return self.reconcile(&inode, Some(measure)).await;
        }
        let (inode, _recall) = change.await?;
        if is_chosen && changes.size.is_none() && self.may_be_streamed_elsewhere(&inode) {
            return Box::pin(self.set_mtime_after_streams(id, changes.mtime, through)).await;
        }
        if changes.size.is_some() {
            self.await_cut(&inode).await?;
        }
        let Some(size) = changes.size.or(before.map(|measure| measure.size)) else {
            return self.reconcile(&inode, self.measure_unless_known(&inode, known).await?).await;
        };
        if let (Some(file), Body::File(contents)) = (self.session().file(id), &inode.body) {
            file.learn(contents.generation, contents.mtime_order);
        }
        Ok(self.combine(&inode, Some(Measure { size, written, ..Measure::default() })))
    }

    fn may_be_streamed_elsewhere(&self, inode: &Inode) -> bool {
        let Body::File(contents) = &inode.body else { return false };
        let is_own = contents.only_writer.is_some_and(|it| Some(it.lease) == self.session().current_lease());
        contents.takes_claims && !contents.is_at_rest && !is_own
    }

    /// A measure lacks the stamps of the writes that other nodes have buffered before the file's end. Only clocks would then keep
    /// those beneath a time that was set later. So the time is set again once the claims are closed. Closing them first would cost
    /// every `cp -p` a survey.
    async fn set_mtime_after_streams(
        &self,
        id: FileId,
        mtime: Option<SetTime>,
        through: Through<'_>,
    ) -> Result<Attributes> {
        match self.close_claims(id).await {
            Ok(()) | Err(Error::ClaimLost(_)) => {}
            Err(error) => return Err(error),
        }
        let measure = self.inspect(id).await?.1;
        let (changes, written) =
            (Changes { mtime, ..Changes::default() }, measure.unwrap_or_default().written);
        let open_for_writing = matches!(through, Through::Descriptor(_));
        let change =
            SetAttributes { id, changes, written, open_for_writing, lease: None, bar: None, token: None };
        let (inode, _recall) = self.send_change(None, change, through).await?;
        if let (Some(file), Body::File(contents)) = (self.session().file(id), &inode.body) {
            file.learn(contents.generation, contents.mtime_order);
        }
        Ok(self.combine(&inode, measure))
    }

    /// Sends a change that adds a set-id bit: see [`ExcludeWriters`].
    async fn add_set_id<F>(&self, file: FileId, send: impl FnOnce(Option<FencingToken>) -> F) -> Result<Inode>
    where
        F: Future<Output = Result<Inode>>,
    {
        let expected = self.session().expect_set_id(file);
        let exclude = ExcludeWriters { file, except: expected.as_ref().map(|it| it.writer) };
        let outcome = match self.meta().call(exclude).await? {
            Ok(token) => send(Some(token)).await,
            Err(refusal) => Err(refusal.into()),
        };
        if let (Some(expected), Ok(_) | Err(Error::Refused(_))) = (expected, &outcome) {
            expected.conclude(outcome.as_ref().ok().map(|inode| inode.attributes));
        }
        outcome
    }

    /// Sets a file's length. It returns once no reader anywhere can see what was cut off.
    pub async fn truncate(&self, id: FileId, size: u64) -> Result<()> {
        self.set_attributes(id, Changes { size: Some(size), ..Changes::default() }).await.map(drop)
    }

    /// Reads an extended attribute.
    pub async fn get_xattr(&self, id: FileId, name: &[u8]) -> Result<Vec<u8>> {
        self.ask(GetXattr { id, name: name.to_vec() }).await
    }

    /// The names of an inode's extended attributes.
    pub async fn list_xattrs(&self, id: FileId) -> Result<Vec<Vec<u8>>> {
        self.ask(ListXattrs(id)).await
    }

    /// Writes an extended attribute.
    pub async fn set_xattr(&self, id: FileId, name: &[u8], value: &[u8], mode: XattrMode) -> Result<()> {
        self.ask(SetXattr { id, name: name.to_vec(), value: value.to_vec(), mode }).await
    }

    /// Removes an extended attribute.
    pub async fn remove_xattr(&self, id: FileId, name: &[u8]) -> Result<()> {
        self.ask(RemoveXattr { id, name: name.to_vec() }).await
    }

    /// One of an inode's ACLs. An access ACL that says no more than the mode counts as none.
    pub async fn get_acl(&self, id: FileId, kind: AclKind) -> Result<Option<Acl>> {
        let inode = self.ask(Describe(id)).await?;
        Ok(inode.acls.whole(kind, inode.attributes.mode))
    }

    /// Replaces or removes an ACL.
    pub async fn set_acl(&self, id: FileId, kind: AclKind, acl: Option<Acl>) -> Result<()> {
        let send = |token| self.ask(SetAcl { id, kind, acl: acl.clone(), token });
        match send(None).await {
            Err(Error::Refused(Refusal::Unfenced)) => Box::pin(self.add_set_id(id, send)).await,
            outcome => outcome,
        }
        .map(drop)
    }

    /// Refuses a range of a file that would not fit, and otherwise has it counted as promised. The size stays as it is.
    pub async fn allocate(&self, id: FileId, range: std::ops::Range<u64>) -> Result<()> {
        if range.end > layout::MAX_FILE_SIZE {
            return Err(Error::TooLarge);
        }
        if range.end <= UNCOUNTED_BYTES {
            return Ok(());
        }
        self.ask(protocol::namespace::Allocate { id, range }).await
    }

    /// How full the file system is.
    pub async fn statfs(&self) -> Result<Capacity> {
        Ok(self.meta().call_as(self.credentials(), StatFs).await?)
    }

    /// What the service knows of an inode's bytes, if it is a regular file.
    pub async fn contents(&self, id: FileId) -> Result<Option<Contents>> {
        Ok(match self.ask(Describe(id)).await?.body {
            Body::File(contents) => Some(contents),
            Body::Directory(_) | Body::Other => None,
        })
    }

    /// The striping of a regular file or a directory.
    pub async fn get_stripes(&self, id: FileId) -> Result<Stripes> {
        match self.ask(Describe(id)).await?.body {
            Body::File(Contents { layout, buffered, takes_claims, .. }) => {
                let groups = self.meta().call(FetchGroups(layout.groups.clone())).await?;
                Ok(Stripes::File { layout, groups, buffered, takes_claims })
            }
            Body::Directory(striping) => Ok(Stripes::Directory(striping)),
            Body::Other => Err(Refusal::Invalid.into()),
        }
    }

    /// Sets the striping that a directory hands down to the files and directories made in it from now on.
    pub async fn set_default_striping(&self, directory: FileId, striping: Striping) -> Result<()> {
        self.ask(SetStriping { directory, striping }).await
    }

    /// The attributes of an inode that has just been fetched.
    pub async fn measured(&self, inode: Inode) -> Result<Attributes> {
        self.reconcile(&inode, self.measure(&inode).await?).await
    }

    /// A lock need only wait for the commit of a truncate, because the service makes the next holder wait for its cut.
    async fn send_change(
        &self,
        under_lock: Option<Change>,
        change: SetAttributes,
        through: Through<'_>,
    ) -> Result<(Inode, Option<Committed<'_>>)> {
        let send = |bar| {
            let change = SetAttributes { lease: self.session().current_lease(), bar, ..change.clone() };
            let hold = under_lock.as_ref().map(Change::hold);
            async move {
                match hold {
                    Some(hold) => self.ask(SetUnderLock { hold, change }).await,
                    None => self.ask(change).await,
                }
            }
        };
        let outcome = match change.changes.size {
            Some(size) => self.under_bar(Truncate { id: change.id, size, through }, send).await,
            None => match send(None).await {
                Err(Error::Refused(Refusal::Unfenced)) => {
                    let lease = self.session().current_lease();
                    let send = |token| self.ask(SetAttributes { lease, token, ..change.clone() });
                    Box::pin(self.add_set_id(change.id, send)).await
                }
                outcome => outcome,
            }
            .map(|inode| (inode, None)),
        };
        if matches!(outcome, Ok(_) | Err(Error::Refused(_))) {
            under_lock.into_iter().for_each(Change::conclude);
        }
        outcome
    }

    /// Fetches an inode and measures it: both at once, if it is open here for writing and the servers must be asked.
    async fn inspect(&self, id: FileId) -> Result<(Inode, Option<Measure>)> {
        let known = self.session().size_as_only_writer(id);
        if let Some(file) = self.session().written_file(id).filter(|_| known.is_none()) {
            return futures::try_join!(self.fetch_inode(id), async {
                Box::pin(self.session().measure(&file)).await.map(Some)
            });
        }
        let inode = self.fetch_inode(id).await?;
        let measure = self.measure_unless_known(&inode, known).await?;
        Ok((inode, measure))
    }

    /// `known` is what this client knew as the file's only writer, before it fetched the inode.
    async fn measure_unless_known(
        &self,
        inode: &Inode,
        known: Option<WriterReport>,
    ) -> Result<Option<Measure>> {
        let id = inode.attributes.id;
        match known.filter(|known| self.session().size_as_only_writer(id).as_ref() == Some(known)) {
            Some(own) => Ok(Some(self.note_written(id, own.written, None))),
            None => self.measure(inode).await,
        }
    }

    fn note_written(&self, id: FileId, Written { reach, stamp }: Written, allocated: Option<u64>) -> Measure {
        self.servers().rewinds().note(id, reach.generation, stamp, self.servers().now());
        Measure { size: reach.end, written: stamp, allocated, ..Measure::default() }
    }

    pub(super) async fn measure(&self, inode: &Inode) -> Result<Option<Measure>> {
        let Body::File(contents) = &inode.body else { return Ok(None) };
        if let Some(written) = contents.closed {
            return Ok(Some(self.note_written(inode.attributes.id, written, contents.allocation.ceiling)));
        }
        let file = self.file(inode.attributes.id, contents).await?;
        let measure = Box::pin(self.session().measure(&file));
        let measure = match self.session().file(file.id()) {
            Some(_) => measure.await?,
            None => {
                let shared = self.0.measures.share((self.credentials().uid, file.id()), measure);
                Box::pin(self.servers().in_time(shared)).await?
            }
        };
        let ceiling = contents.allocation.ceiling.filter(|_| contents.is_at_rest && !file.may_be_suspect());
        Ok(Some(Measure { allocated: measure.allocated.or(ceiling), ..measure }))
    }

    /// A truncate ends the stamps of earlier writes, and dates the inode instead. So an inode from before a truncate that the
    /// measure has seen would show a time from before those writes, and is fetched again.
    async fn reconcile(&self, inode: &Inode, measure: Option<Measure>) -> Result<Attributes> {
        match (&inode.body, measure) {
            (Body::File(contents), Some(Measure { generation, .. })) if generation > contents.generation => {
                Ok(self.combine(&Box::pin(self.ask(Describe(inode.attributes.id))).await?, measure))
            }
            _ => Ok(self.combine(inode, measure)),
        }
    }

    fn combine(&self, inode: &Inode, measure: Option<Measure>) -> Attributes {
        match (&inode.body, measure) {
            (Body::File(contents), Some(Measure { size, written, allocated, .. })) => {
                let with_own_writes = contents.only_writer.and_then(|writer| {
                    let own = self.session().bytes_written_by(inode.attributes.id, writer)?;
                    contents.allocation.ceiling?.checked_add(own)
                });
                // `tar -S` does not read a file with no blocks, and another node may have bytes that no server has yet.
                let least = u64::from(contents.closed.is_none() && with_own_writes != Some(0));
                // A file that may lack writes shows no hole to a seek, and `tar` goes wrong if its blocks say otherwise.
                let is_sparse = |&bytes: &u64| bytes < size && !contents.may_lack_writes;
                let allocated = allocated.or(with_own_writes).map(|bytes| bytes.max(least)).filter(is_sparse);
                self.session().with_own_read(Attributes {
                    allocated,
                    ..contents.measured(inode.attributes, size, written)
                })
            }
            _ => inode.attributes,
        }
    }
}
