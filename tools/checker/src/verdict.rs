//! What the checker has to say: a broken promise with its evidence, or how much it judged.

use crate::{Event, History, Outcome};
use std::fmt;

/// How a history breaks the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A read returned a byte that had been overwritten or truncated away before it began.
    Stale,
    /// A read returned zeros in place of data.
    Zeros,
    /// A read returned a byte that nobody had written there.
    Garbage,
    /// Readers disagree, although the writes that they saw had all ended.
    Disagreement,
    /// A size, or the end of a short read, leaves out bytes that were acknowledged.
    TooShort,
    /// A size, or the end of a read, that no call accounts for.
    TooLong,
    /// No order of the creates, lookups, renames and unlinks gives their outcomes.
    Names,
    /// So many calls on names failed that the search for an order was given up.
    Undecided,
    /// The recording is at fault, not the file system.
    Malformed,
}

impl Kind {
    fn headline(self) -> &'static str {
        match self {
            Kind::Stale => "stale read (promises 1 and 3)",
            Kind::Zeros => "zeros in place of data (promises 1, 3 and 5)",
            Kind::Garbage => "wrong data (promises 2 and 5)",
            Kind::Disagreement => "readers disagree (promise 4)",
            Kind::TooShort => "the file is too short (promises 1 and 3)",
            Kind::TooLong => "the size has no cause (promises 4 and 5)",
            Kind::Names => "names changed in no possible order (promise 1; once or not at all)",
            Kind::Undecided => "too many calls on names failed to judge the rest",
            Kind::Malformed => "malformed history",
        }
    }
}

/// The first broken promise that was found.
#[derive(Clone)]
pub struct Violation {
    /// Which promise.
    pub kind: Kind,
    /// The call whose outcome cannot be right.
    pub event: Box<Event>,
    reason: String,
    evidence: Vec<(&'static str, Event)>,
}

impl Violation {
    pub(crate) fn new(kind: Kind, event: &Event, reason: impl Into<String>) -> Violation {
        Violation { kind, event: Box::new(event.clone()), reason: reason.into(), evidence: Vec::new() }
    }

    pub(crate) fn citing<'a>(
        mut self,
        role: &'static str,
        events: impl IntoIterator<Item = &'a Event>,
    ) -> Self {
        const MOST: usize = 16;
        self.evidence.extend(events.into_iter().take(MOST).map(|event| (role, event.clone())));
        self
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}\n  {:>12}  {}", self.kind.headline(), self.reason, "the call", self.event)?;
        self.evidence.iter().try_for_each(|(role, event)| write!(f, "\n  {role:>12}  {event}"))
    }
}

impl fmt::Debug for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::error::Error for Violation {}

/// How much a history that passed had in it, so that an empty one is noticed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Calls of every kind.
    pub calls: usize,
    /// Those that failed or never returned.
    pub failures: usize,
    /// Bytes of the writes that returned.
    pub bytes_written: u64,
    /// Bytes that were read, and judged.
    pub bytes_read: u64,
}

impl Summary {
    pub(crate) fn of(history: &History) -> Summary {
        let (calls, failures) = (history.events().len(), history.failures().count());
        let mut summary = Summary { calls, failures, ..Summary::default() };
        for event in history.events() {
            match (&event.call, &event.outcome) {
                (crate::Call::Write { len, .. }, Outcome::Done) => summary.bytes_written += len,
                (_, Outcome::Data(contents)) => summary.bytes_read += contents.len(),
                _ => {}
            }
        }
        summary
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { calls, failures, bytes_written, bytes_read } = self;
        write!(f, "{calls} calls ({failures} failed), {bytes_written} bytes written, {bytes_read} read")
    }
}
