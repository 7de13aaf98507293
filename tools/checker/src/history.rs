//! What clients asked, what they were told, and when.
//!
//! Times are nanoseconds on one clock. One call precedes another only if it ended strictly before
//! the other began, so a coarse or widened clock can hide a violation but never invent one.

use crate::{Contents, Stamp};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A request. `file` is the file's id, as [`Outcome::File`] gives it; a name is a whole path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are the system calls' arguments")]
pub enum Call {
    /// Writes `stamp.bytes(offset, len)`.
    Write { file: u64, offset: u64, len: u64, stamp: Stamp },
    /// Gives [`Outcome::Data`], which is short only at the end of the file.
    Read { file: u64, offset: u64, len: u64 },
    /// `fsync`.
    Sync { file: u64 },
    /// Gives [`Outcome::Size`].
    Stat { file: u64 },
    /// Sets the size.
    Truncate { file: u64, size: u64 },
    /// `fallocate`: raises the size to at least `size`.
    Allocate { file: u64, size: u64 },
    /// Gives [`Outcome::File`]; or [`Outcome::Exists`], if `exclusive`.
    Create { name: String, exclusive: bool },
    /// Gives [`Outcome::File`] or [`Outcome::NotFound`].
    Lookup { name: String },
    /// Replaces `to`, or gives [`Outcome::NotFound`].
    Rename { from: String, to: String },
    /// Removes a name, or gives [`Outcome::NotFound`].
    Unlink { name: String },
}

impl Call {
    pub(crate) fn file(&self) -> Option<u64> {
        match *self {
            Call::Write { file, .. }
            | Call::Read { file, .. }
            | Call::Sync { file }
            | Call::Stat { file }
            | Call::Truncate { file, .. }
            | Call::Allocate { file, .. } => Some(file),
            Call::Create { .. } | Call::Lookup { .. } | Call::Rename { .. } | Call::Unlink { .. } => None,
        }
    }
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It never returned, and its client may be working on it still.
    Pending,
    /// An error, or the death of its process or its client. It may take effect all the same, even later. But a write,
    /// truncate or fallocate never takes effect over a change that began after its `end`.
    Failed(String),
    /// Success, with nothing to tell.
    Done,
    /// What a read returned.
    Data(Contents),
    /// A file's size.
    Size(u64),
    /// The file that has the name.
    File(u64),
    /// `ENOENT`: the call had no effect.
    NotFound,
    /// `EEXIST`: the call had no effect.
    Exists,
}

/// One call, from start to end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Who called.
    pub client: u32,
    /// No later than the call began.
    pub start: u64,
    /// No earlier than it returned, or than its process was reaped; `u64::MAX` while it is pending.
    pub end: u64,
    /// What was asked.
    pub call: Call,
    /// What came back.
    pub outcome: Outcome,
}

impl Event {
    /// Whether the call is known to have done all that it will ever do, by its `end`.
    pub fn is_definite(&self) -> bool {
        !matches!(self.outcome, Outcome::Pending | Outcome::Failed(_))
    }

    /// Whether this change is ordered before that one. So is one that failed, though it may show only later.
    pub(crate) fn precedes(&self, other: &Event) -> bool {
        self.end < other.start
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        use {Call::*, Outcome::*};
        let in_range = match self.call {
            Write { offset, len, .. } | Read { offset, len, .. } => offset.checked_add(len).is_some(),
            _ => true,
        };
        let fits = match (&self.call, &self.outcome) {
            (Read { len, .. }, Data(contents)) => contents.len() <= *len,
            (Create { exclusive, .. }, Exists) => *exclusive,
            (_, Pending | Failed(_))
            | (Write { .. } | Sync { .. } | Truncate { .. } | Allocate { .. }, Done)
            | (Stat { .. }, Size(_))
            | (Create { .. }, File(_))
            | (Lookup { .. }, File(_) | NotFound)
            | (Rename { .. } | Unlink { .. }, Done | NotFound) => true,
            _ => false,
        };
        in_range && fits && self.start <= self.end
    }
}

/// A call that has begun.
#[derive(Clone, Copy, Debug)]
pub struct Ticket(usize);

/// Calls, in no particular order. Collect it from events, or record it with [`History::begin`].
#[derive(Clone, Debug, Default)]
pub struct History {
    events: Vec<Event>,
    latest: u64,
}

impl History {
    /// Notes that a call is about to be made.
    pub fn begin(&mut self, client: u32, now: u64, call: Call) -> Ticket {
        let start = self.tick(now);
        self.events.push(Event { client, start, end: u64::MAX, call, outcome: Outcome::Pending });
        Ticket(self.events.len() - 1)
    }

    /// Notes that it has returned.
    pub fn finish(&mut self, ticket: Ticket, now: u64, outcome: Outcome) {
        let end = self.tick(now);
        let event = &mut self.events[ticket.0];
        (event.end, event.outcome) = (end, outcome);
    }

    /// Notes that a client is dead, which fails its pending calls.
    pub fn abandon(&mut self, client: u32, now: u64) {
        let end = self.tick(now);
        for event in &mut self.events {
            if event.client == client && event.outcome == Outcome::Pending {
                (event.end, event.outcome) = (end, Outcome::Failed("its client died".into()));
            }
        }
    }

    /// Allows for clocks that are each up to `error` nanoseconds wrong.
    pub fn widen(&mut self, error: u64) {
        for event in &mut self.events {
            event.start = event.start.saturating_sub(error);
            event.end = event.end.saturating_add(error);
        }
    }

    /// Every call.
    pub fn events(&self) -> &[Event] {
        &self.events
    }

    /// The calls that failed or never returned. They break no promise about data.
    pub fn failures(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| !event.is_definite())
    }

    /// Keeps the order of what is recorded while the clock stands still.
    fn tick(&mut self, now: u64) -> u64 {
        self.latest = now.max(self.latest + 1);
        self.latest
    }
}

impl FromIterator<Event> for History {
    fn from_iter<I: IntoIterator<Item = Event>>(events: I) -> History {
        History { events: events.into_iter().collect(), ..History::default() }
    }
}

impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let end = |offset: &u64, len: &u64| offset.saturating_add(*len);
        match self {
            Call::Write { file, offset, len, stamp } => {
                write!(f, "write {offset}..{} of file {file}, stamp {:#x}", end(offset, len), stamp.0)
            }
            Call::Read { file, offset, len } => {
                write!(f, "read {offset}..{} of file {file}", end(offset, len))
            }
            Call::Sync { file } => write!(f, "fsync file {file}"),
            Call::Stat { file } => write!(f, "stat file {file}"),
            Call::Truncate { file, size } => write!(f, "truncate file {file} to {size}"),
            Call::Allocate { file, size } => write!(f, "allocate file {file} to {size}"),
            Call::Create { name, exclusive: true } => write!(f, "create {name} exclusively"),
            Call::Create { name, exclusive: false } => write!(f, "open or create {name}"),
            Call::Lookup { name } => write!(f, "look up {name}"),
            Call::Rename { from, to } => write!(f, "rename {from} to {to}"),
            Call::Unlink { name } => write!(f, "unlink {name}"),
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Outcome::Pending => write!(f, "never returned"),
            Outcome::Failed(why) => write!(f, "failed ({why})"),
            Outcome::Done => write!(f, "ok"),
            Outcome::Data(contents) => write!(f, "{} bytes", contents.len()),
            Outcome::Size(size) => write!(f, "size {size}"),
            Outcome::File(file) => write!(f, "file {file}"),
            Outcome::NotFound => write!(f, "not found"),
            Outcome::Exists => write!(f, "exists"),
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = |time: u64| match time {
            u64::MAX => String::new(),
            _ => format!("{}.{:09}", time / 1_000_000_000, time % 1_000_000_000),
        };
        let Event { client, start, end, call, outcome } = self;
        write!(f, "[{}..{}] client {client}: {call}: {outcome}", seconds(*start), seconds(*end))
    }
}
