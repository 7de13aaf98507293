//! The size of a file that only this client writes, without asking the storage servers.
//!
//! Such a file is leased like a closed one, so any other writer or truncate recalls it first. Its entry has what earlier writers
//! have left, and the client knows the rest. So `fstat` after a create sends nothing, and neither does `stat` after the close.

use protocol::FileId;
use protocol::allocation::WriterReport;
use protocol::namespace::HoldId;

use super::NameCache;
use crate::session::Session;

impl NameCache {
    /// Call it when one of this client's writers ends, with its report to the service.
    pub(in crate::session) fn end_writer(&self, file: FileId, writer: HoldId, report: Option<&WriterReport>) {
        self.state.lock().entries.end_writer(file, writer, report);
    }
}

impl Session {
    /// A file's size and stamp, with this client's footprint, if nobody else writes it and no write of this client is unfinished.
    ///
    /// The result is true only if the cache later turns out to be: it must stay the same across a request for the inode.
    pub fn size_as_only_writer(&self, file: FileId) -> Option<WriterReport> {
        let (only, earlier) = self.name_cache.state.lock().entries.only_writer(file)?;
        let state = &mut *self.state.lock();
        if state.live_writer(file).is_none_or(|writer| writer.hold.id != only) {
            // The service had yet to hear of its end. Nothing would recall the entry, which lacks the size.
            self.name_cache.state.lock().entries.remove(file);
            return None;
        }
        let open =
            state.files.get(&file).filter(|open| open.buffer.is_empty() && !open.file.may_be_suspect())?;
        let own = open.file.all_written()?;
        Some(WriterReport { written: earlier.merge(own.written), ..own })
    }
}
