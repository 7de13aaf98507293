//! Reading and changing attributes.

use std::collections::HashSet;

use client::namespace::{Attributes, Changes, Kind, SetTime};
use fuser::{Errno, FileHandle, INodeNo, SetAttr, TimeOrNow};
use parking_lot::Mutex;
use protocol::FileId;

use crate::calls::Glance;
use crate::files::OpenFile;
use crate::lanes::{file_of, first_lane};
use crate::trails::{Caller, Step};
use crate::volume::{Failure, Result, Volume};

/// The most files that are remembered as having set-id bits.
const MAX_SET_ID_FILES: usize = 1 << 20;

impl Volume {
    /// `handle` is given only for a seek to the end.
    pub(crate) async fn attributes(
        &self,
        (caller, call): (&Caller, Option<Glance>),
        node: INodeNo,
        handle: Option<FileHandle>,
    ) -> Result<Attributes> {
        let mut attributes = self.current(caller, call, node).await.map_err(Failure::of_inode)?;
        self.observe(&attributes);
        if let Some(handle) = handle {
            attributes.size = self.settle_size(caller, &*self.files.get(handle)?, attributes.size).await?;
        } else {
            self.outlast_resizes(caller, node, attributes.size).await?;
        }
        if let Some((probe @ Step::Probed, _)) = caller.previous {
            // The kernel reads a set-id file's mode between its probe and its truncate.
            self.trails.leave(caller, probe);
        }
        Ok(attributes)
    }

    /// Attributes that were fetched during the caller's system call. For a node that another has open they are
    /// fetched now, for an older size would replace one that a write or a seek has since given the kernel.
    async fn current(
        &self,
        caller: &Caller,
        call: Option<Glance>,
        node: INodeNo,
    ) -> client::Result<Attributes> {
        let (id, route) = (file_of(node), &mut self.routes.of(caller).route);
        route.enter(call, id);
        let is_open = self.lanes.is_open(node);
        let is_own = matches!(caller.previous, Some((Step::Created, _))) && !self.lanes.is_shared(node);
        if let Some(attributes) = route.attributes(id, &self.told).filter(|_| is_own || !is_open) {
            return Ok(attributes);
        }
        route.begin(id, &self.told);
        let is_file = is_open || node != first_lane(id);
        if is_file { self.client.stat(id).await } else { self.fetch_route(route, id).await }
    }

    /// Takes note of attributes that the kernel is about to be given.
    pub(crate) fn observe(&self, attributes: &Attributes) {
        self.set_id.observe(attributes);
        self.told.note_attributes(attributes);
    }

    pub(crate) async fn set_attributes(
        &self,
        caller: &Caller,
        node: INodeNo,
        wanted: SetAttr,
        handle: Option<FileHandle>,
    ) -> Result<Attributes> {
        let truncated = wanted.size.and(handle).map(|handle| self.files.get(handle)).transpose()?;
        let changed = match truncated {
            Some(file) if is_rollback(caller, &file) => {
                tracing::warn!("refused to let the kernel truncate a file to undo a failed write");
                return Err(Errno::EIO.into());
            }
            Some(file) => file.handle.set_attributes(changes(wanted)).await,
            None => self.client.set_attributes(file_of(node), changes(wanted)).await,
        };
        changed.map_err(Failure::of_inode).inspect(|attributes| self.observe(attributes))
    }

    /// Clears a file's set-id bits, as a write by an ordinary user must.
    pub(crate) async fn drop_privileges(&self, file: FileId) -> Result<()> {
        let mut attributes = self.client.describe(file).await?;
        if privileges(attributes.mode) != 0 {
            let mode = Some(attributes.mode & !privileges(attributes.mode));
            attributes = self.client.set_attributes(file, Changes { mode, ..Changes::default() }).await?;
        }
        self.set_id.observe(&attributes);
        Ok(())
    }
}

/// When an asynchronous write past the kernel's cached size fails, the kernel truncates the file to that
/// size, which would cut off what others have written. The request looks just like an `ftruncate`, except
/// that no probe comes before it.
fn is_rollback(caller: &Caller, file: &OpenFile) -> bool {
    match caller.thread {
        Some(_) => !matches!(caller.previous, Some((Step::Probed, _))),
        None => file.has_failed_write(),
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

/// The bits of a mode that lend privileges to a program.
fn privileges(mode: u16) -> u16 {
    let group_may_run = mode & 0o010 != 0;
    mode & if group_may_run { 0o6000 } else { 0o4000 }
}

/// The files last seen with set-id bits, so that writes to all others need not ask.
#[derive(Default)]
pub(crate) struct SetIdFiles(Mutex<HashSet<FileId>>);

impl SetIdFiles {
    fn observe(&self, attributes: &Attributes) {
        let mut files = self.0.lock();
        if attributes.kind != Kind::File || privileges(attributes.mode) == 0 {
            files.remove(&attributes.id);
        } else if files.len() < MAX_SET_ID_FILES {
            files.insert(attributes.id);
        }
    }

    pub(crate) fn may_include(&self, file: FileId) -> bool {
        let files = self.0.lock();
        files.len() == MAX_SET_ID_FILES || files.contains(&file)
    }
}
