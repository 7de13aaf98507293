//! What one client knows of an open file's width: see [`protocol::FileEvent::Widened`].

use layout::Width;
use parking_lot::Mutex;
use protocol::Truncation;

/// A width that a client has announced, and the newest cut that the first group then knew.
pub(crate) type Announced = (Width, Option<Truncation>);

#[derive(Default)]
pub(crate) struct KnownWidth {
    /// The client may write within this. A width that it has only seen is not enough, because that may not be complete.
    announced: Mutex<Announced>,
    /// The greatest that any member has named. Sizes must ask that far.
    seen: Mutex<Width>,
    /// Held while a width is announced, so that all the ranks on a node share one round.
    pub(crate) turn: tokio::sync::Mutex<()>,
}

impl KnownWidth {
    pub(crate) fn announced(&self) -> Announced {
        *self.announced.lock()
    }

    pub(crate) fn note_announced(&self, announced: Announced) {
        self.note_seen(announced.0);
        let mut known = self.announced.lock();
        if announced.0 > known.0 {
            *known = announced;
        }
    }

    pub(crate) fn seen(&self) -> Width {
        *self.seen.lock()
    }

    pub(crate) fn note_seen(&self, width: Width) {
        let mut seen = self.seen.lock();
        *seen = width.max(*seen);
    }
}
