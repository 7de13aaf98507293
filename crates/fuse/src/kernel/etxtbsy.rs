//! Keeps a running program from being written, and a file that is being written from being run: `ETXTBSY`.
//!
//! The kernel leaves that rule out for files whose reads the [`crate::kernel::pages::read_gate`] holds. Like the kernel's, it is for one node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use protocol::FileId;

use crate::volume::{Result, Volume};

/// The kernel reports a file's last close after the call has returned. So an obstacle gets this many pauses to go away.
const PAUSES: usize = 200;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Use {
    Run,
    Write,
}

/// How each file is used, and by how many.
#[derive(Clone, Default)]
pub(crate) struct Uses(Arc<Mutex<HashMap<FileId, (Use, usize)>>>);

/// One use of a file, until it is dropped.
pub(crate) struct InUse(Uses, FileId);

impl Uses {
    fn try_begin(&self, file: FileId, wanted: Use) -> Option<InUse> {
        let mut uses = self.0.lock();
        let (present, count) = uses.entry(file).or_insert((wanted, 0));
        (*present == wanted).then(|| {
            *count += 1;
            InUse(self.clone(), file)
        })
    }
}

impl Drop for InUse {
    fn drop(&mut self) {
        let mut uses = self.0.0.lock();
        let (_, count) = uses.get_mut(&self.1).expect("every use is counted");
        *count -= 1;
        if *count == 0 {
            uses.remove(&self.1);
        }
    }
}

impl Volume {
    pub(crate) async fn begin_use(&self, file: FileId, wanted: Option<Use>) -> Result<Option<InUse>> {
        let Some(wanted) = wanted.filter(|_| self.gate.is_on()) else { return Ok(None) };
        for _ in 0..PAUSES {
            if let Some(begun) = self.uses.try_begin(file, wanted) {
                return Ok(Some(begun));
            }
            tokio::time::sleep(PAUSE).await;
        }
        Err(Errno::ETXTBSY.into())
    }
}
