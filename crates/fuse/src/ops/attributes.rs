//! Reading and changing attributes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::Handle;
use client::namespace::{Attributes, Changes, Kind, SetTime};
use fuser::{FileHandle, INodeNo, SetAttr, TimeOrNow};
use protocol::guest::Right;

use crate::caller::last_request::{Caller, Step};
use crate::failure::{Failure, Result};
use crate::kernel::leads::is_stat_for_size;
use crate::kernel::open_files::OpenFile;
use crate::kernel::size::rollbacks::Origin;
use crate::kernel::size::state::Holder;
use crate::nodes::file_of;
use crate::volume::Volume;

/// A request that comes later than this after another may be from another system call.
pub(super) const SAME_CALL: Duration = Duration::from_secs(1);

/// How long a request that needs only the size waits for the metadata service alone.
const SERVICE_PATIENCE: Duration = Duration::from_millis(500);

impl Volume {
    /// `handle` is given only for a seek to the end.
    pub(crate) async fn attributes(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<Attributes> {
        let (came, _step) = (Instant::now(), self.note_opening(caller, node));
        let began = tokio::time::Instant::now();
        self.moves.follow_sighting(caller, file_of(node)).await;
        self.publications.wait_before_locks(caller, file_of(node)).await;
        self.outlast_writes_before_rename(caller).await?;
        if handle.is_some() {
            self.files.turns.end(node);
            self.files.inodes.size(node, |size| size.note_lock(Some(Holder::Seek)));
        }
        // The kernel has no inode whose size could follow until a create has been answered. This request ends that call.
        if handle.is_some() || !caller.is_ours() && !self.files.mappings.is_followed(node) {
            self.files.follow_if_blind(node).await;
        }
        let note_retry = |failure: &Failure| {
            if *failure == Failure(fuser::Errno::ESTALE) {
                self.publications.note_retry_spent(caller);
            }
        };
        // A seek holds the inode's lock, so the node's writes would wait for the service too.
        let needs_only_size = handle.is_some() || is_stat_for_size(caller);
        let (attributes, is_stand_in) = tokio::select! {
            biased;
            current = self.current(caller, node) => (current.map_err(Failure::of_inode).inspect_err(note_retry)?, false),
            Some(stand_in) = self.stand_in(node), if needs_only_size => (stand_in, true),
        };
        self.moves.follow_move(caller, &attributes).await?;
        self.check_for_kernel(caller, &attributes).await?;
        self.directories.observe(&attributes);
        self.open_directories.outlast_echoes(attributes.id).await;
        self.files.spare_untouched(caller, node, attributes.size, came);
        if let Some(handle) = handle {
            let file = self.files.opens.get(handle)?;
            Box::pin(self.files.spare_untouched_during_seek(&file, came)).await;
            self.files.settle_size(caller, &file, attributes.size).await?;
            self.files.settle_if_blind(caller, node);
        } else {
            self.files.outlast_resize(caller, node, attributes.size).await?;
            self.files.settle_attributes(caller, node, &attributes, came).await.inspect_err(note_retry)?;
        }
        if attributes.kind == Kind::File {
            let first_name = caller.previous.and_then(|(step, _)| step.first_of_two_names());
            self.trails.leave(caller, Step::Described(node, began, first_name));
        }
        // A newer mode may have been sent meanwhile.
        Ok(is_stand_in
            .then(|| self.files.inodes.last_sent(node, attributes.size))
            .flatten()
            .unwrap_or(attributes))
    }

    /// Attributes that were true during the caller's system call, which may have just made the file.
    async fn current(&self, caller: &Caller, node: INodeNo) -> client::Result<Attributes> {
        if let Some((Step::Created(created), when)) = caller.previous
            && created == node
            && when.elapsed() < SAME_CALL
            && !self.files.inodes.is_shared(node)
            && let Some(Some(made)) = self.files.inodes.if_open(node, |inode| inode.as_created.take())
        {
            return Ok(made);
        }
        // Only the mode matters to a rank that joins the file's writers, and a measure would wait behind their writes.
        if self.may_describe_unmeasured(caller, node) {
            let attributes = Box::pin(self.reader_for(caller).describe(file_of(node))).await?;
            if let Some(size) = self.take_unmeasured_size(node) {
                return Ok(Attributes { size, ..attributes });
            }
        }
        let is_dense = self.files.may_have_dirty_pages(node);
        let attributes = self.reader_for(caller).stat(file_of(node)).await?;
        Ok(Attributes { allocated: attributes.allocated.filter(|_| !is_dense), ..attributes })
    }

    /// For when the service is slow: what the kernel already knows of an open file, with the size that the storage servers give.
    async fn stand_in(&self, node: INodeNo) -> Option<Attributes> {
        Box::pin(tokio::time::sleep(SERVICE_PATIENCE)).await;
        let size = Box::pin(self.files.opens.any_of(node, None).ok()?.handle.measure()).await.ok()?.size;
        self.files.inodes.last_sent(node, size)
    }

    /// How long the kernel may keep these attributes.
    pub(crate) fn attribute_lifetime(&self, attributes: &Attributes) -> Duration {
        let is_retry_due =
            || self.publications.is_expected_in(attributes.id) || self.moves.sightings.are_fresh();
        self.lifetimes.grant(attributes, is_retry_due)
    }

    /// The same in the reply to a lookup. A notification would not find an inode that is new to the kernel.
    pub(crate) fn lifetime_in_lookup(&self, attributes: &Attributes) -> Duration {
        match self.directories.get(attributes.id) {
            Some(known) if known.lookups > 1 => self.attribute_lifetime(attributes),
            _ => Duration::ZERO,
        }
    }

    /// For the calls of which the kernel does not say whether their caller is privileged.
    pub(crate) async fn clear_set_id_unless_root(&self, caller: &Caller, handle: &Handle) -> Result<()> {
        if caller.uid != 0 && handle.must_clear_set_id(|| caller.credentials()) {
            handle.clear_set_id(caller.credentials()).await?;
        }
        Ok(())
    }

    pub(crate) async fn set_attributes(
        self: &Arc<Self>,
        caller: &Caller,
        node: INodeNo,
        wanted: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<Attributes> {
        let came = self.files.note_lock_passed(node);
        let _truncate = self.files.continue_truncate(node).filter(|_| wanted.size.is_some());
        let truncated = wanted.size.and(handle).map(|handle| self.files.opens.get(handle)).transpose()?;
        self.files.turns.end(node);
        let announced = self.files.inodes.withdraw_announcement(node);
        let origin = match wanted.size.filter(|_| truncated.is_some()) {
            Some(size) => self.files.origin_of_truncate(caller, node, size, announced).await?,
            None => Origin::Program,
        };
        let joined =
            Box::pin(self.join_truncate(caller, node, changes(wanted), truncated.as_deref())).await?;
        let came = joined.map_or(came, |(_, since)| since);
        if joined.is_none() && wanted.size.is_some() {
            Box::pin(self.await_opening_neighbours(node)).await;
        }
        let changed = match (joined, truncated, origin) {
            (Some((attributes, _)), ..) => Ok(attributes),
            (_, Some(file), Origin::Either(movers)) => {
                self.clear_set_id_unless_root(caller, &file.handle).await?;
                let set =
                    || file.handle.set_attributes_at_same_size(caller.credentials(), changes(wanted), movers);
                self.client.despite_late_closes(set).await
            }
            (_, Some(file), _) if file.allows(Right::Write) => {
                self.client
                    .despite_late_closes(|| file.handle.resize_as(caller.credentials(), changes(wanted)))
                    .await
            }
            _ => {
                let client = self.client_for(caller);
                client.despite_late_closes(|| client.set_attributes(file_of(node), changes(wanted))).await
            }
        };
        let mut attributes = changed.map_err(Failure::of_inode)?;
        // A write may have failed after the truncate that this one has joined.
        let cut = wanted.size.filter(|_| joined.is_none());
        cut.inspect(|&size| self.files.opens.failed_writes.note_truncated(attributes.id, size));
        self.directories.observe(&attributes);
        self.files.inodes.note_rights_set(node, &attributes);
        attributes.size = Box::pin(self.files.size_for_change(
            caller,
            node,
            (attributes.size, came),
            wanted.size.is_some(),
        ))
        .await;
        self.files.settle_if_blind(caller, node);
        Ok(attributes)
    }

    /// The kernel takes a file's truncates one at a time. If another rank's has done this one's work while it waited, returns the
    /// attributes, and a time before that one began. The kernel has [just been sent](crate::kernel::size::resizes) fresh ones.
    async fn join_truncate(
        &self,
        caller: &Caller,
        node: INodeNo,
        changes: Changes,
        file: Option<&OpenFile>,
    ) -> Result<Option<(Attributes, Instant)>> {
        let (Some((Step::Announced(announced, Some(since)), _)), Some(size)) =
            (caller.previous, changes.size)
        else {
            return Ok(None);
        };
        if announced != node {
            return Ok(None);
        }
        let (client, handle) =
            (self.client_for(caller), file.filter(|it| it.allows(Right::Write)).map(|it| &it.handle));
        let is_done = client.join_truncate(file_of(node), changes, handle, since.elapsed()).await;
        let is_done = is_done.map_err(Failure::of_inode)?;
        Ok(self.files.inodes.repeatable(node, size).filter(|_| is_done).map(|attributes| (attributes, since)))
    }
}

fn changes(wanted: SetAttr) -> Changes {
    let time = |time| match time {
        TimeOrNow::Now => SetTime::Now,
        TimeOrNow::SpecificTime(time) => SetTime::At(time.into()),
    };
    Changes {
        mode: wanted.mode.map(|mode| mode.bits()),
        uid: wanted.uid,
        gid: wanted.gid,
        size: wanted.size,
        atime: wanted.atime.map(time),
        mtime: wanted.mtime.map(time),
    }
}
