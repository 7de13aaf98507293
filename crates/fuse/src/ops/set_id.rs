//! Clears a file's set-id bits when an ordinary user writes it.
//!
//! The kernel leaves this to the mount (`FUSE_HANDLE_KILLPRIV`), because the mode that it would compute could be out
//! of date. The service does it for a chown or a truncate. A write does not reach the service, so the mount
//! remembers which files it last saw with such bits, and asks the service to clear them before it writes one.
//! Another node's `chmod` returns only once the mounts that have the file open have seen the new bits.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use client::Handle;
use client::namespace::{Attributes, Changes, Kind, SET_ID_BITS};
use parking_lot::Mutex;
use protocol::FileId;

use crate::caller::last_request::Caller;
use crate::volume::{Result, Volume};

/// Once this many files are remembered, those that are not open make room.
const SWEEP_AT: usize = 65_536;

/// The files last seen with set-id bits, each with a count of those sightings.
#[derive(Default)]
pub(crate) struct SetIdFiles(Mutex<HashMap<FileId, (Attributes, u64)>>);

impl SetIdFiles {
    /// The attributes may have been fetched before a `chmod` that is known here already. So an open file keeps the bits
    /// that it was seen with, until a write has had them cleared.
    pub(crate) fn observe(&self, attributes: &Attributes, is_open: impl Fn(FileId) -> bool) {
        let mut files = self.0.lock();
        if attributes.kind != Kind::File || attributes.mode & SET_ID_BITS == 0 {
            if files.contains_key(&attributes.id) && !is_open(attributes.id) {
                files.remove(&attributes.id);
            }
            return;
        }
        if files.len() >= SWEEP_AT && files.len() == files.capacity() {
            files.retain(|&file, _| is_open(file));
        }
        let (seen, count) = files.entry(attributes.id).or_insert((*attributes, 0));
        (*seen, *count) = (Attributes { mode: seen.mode | attributes.mode, ..*attributes }, *count + 1);
    }

    fn sightings(&self, file: FileId) -> Option<u64> {
        self.0.lock().get(&file).map(|&(_, count)| count)
    }

    /// Whether a write by this caller must first clear a bit.
    pub(crate) fn must_clear(&self, caller: &Caller, file: FileId) -> bool {
        let seen = self.0.lock().get(&file).copied();
        seen.is_some_and(|(seen, _)| caller.credentials().set_id_bits_to_clear(&seen) != 0)
    }
}

impl Volume {
    /// The service picks the bits, from the mode as it then is. `handle` must be open for writing.
    pub(crate) async fn clear_set_id(&self, caller: &Caller, handle: &Handle) -> Result<()> {
        let before = self.set_id.sightings(handle.id());
        let cleared = handle.set_attributes_as(caller.credentials(), Changes::default()).await?;
        if let Entry::Occupied(seen) = self.set_id.0.lock().entry(handle.id())
            && Some(seen.get().1) == before
        {
            seen.remove();
        }
        self.observe(&cleared);
        Ok(())
    }

    /// For the calls of which the kernel does not say whether their caller is privileged.
    pub(crate) async fn clear_set_id_unless_root(&self, caller: &Caller, handle: &Handle) -> Result<()> {
        let must_clear = caller.uid != 0 && self.set_id.must_clear(caller, handle.id());
        if must_clear { self.clear_set_id(caller, handle).await } else { Ok(()) }
    }
}
