//! The truncates that have reached this leader, and are not yet committed.
//!
//! A lock passes on with no commit, so it could overtake the truncate of a holder that was killed as it waited.

use std::collections::BTreeMap;

use protocol::FileId;
use protocol::namespace::Request;
use tokio::sync::watch;

#[derive(Default)]
pub struct Truncates(watch::Sender<Line>);

#[derive(Default)]
struct Line {
    arrived: u64,
    /// By order of arrival. One that goes by a name may be of any file.
    files: BTreeMap<u64, Option<FileId>>,
}

/// One truncate's place among the [`Truncates`], until this is dropped.
pub struct Truncating {
    line: watch::Sender<Line>,
    place: u64,
}

impl Truncates {
    /// Takes note of a request, if it truncates.
    pub fn note(&self, request: &Request) -> Option<Truncating> {
        let file = match request {
            Request::SetAttributes(call) if call.changes.size.is_some() => Some(call.id),
            Request::SetUnderLock(call) if call.change.changes.size.is_some() => Some(call.change.id),
            Request::Open(call) if call.truncate => Some(call.id),
            Request::Create(call) if call.options.truncate => None,
            _ => return None,
        };
        let mut place = 0;
        self.0.send_modify(|line| {
            place = line.arrived;
            line.arrived += 1;
            line.files.insert(place, file);
        });
        Some(Truncating { line: self.0.clone(), place })
    }

    /// Returns once those that have arrived so far, and may be of this file, are committed or never will be in
    /// this term.
    pub async fn await_commits(&self, file: FileId) {
        let arrived = self.0.borrow().arrived;
        let is_clear =
            |line: &Line| line.files.range(..arrived).all(|(_, its)| its.is_some_and(|it| it != file));
        drop(self.0.subscribe().wait_for(is_clear).await);
    }
}

impl Drop for Truncating {
    fn drop(&mut self) {
        self.line.send_modify(|line| {
            line.files.remove(&self.place);
        });
    }
}
