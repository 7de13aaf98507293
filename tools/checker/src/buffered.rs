//! The contract of buffered writes, as changes to a history that is then judged by the strict rules.
//!
//! Each change is one thing that the user gives up. A descriptor comes after every write that
//! has returned, on any node, even before that write is synced, and whatever has become of its own lease.
//!
//! | what is given up | how the history changes |
//! |---|---|
//! | A write that was not synced may be lost with its node, or with an error. | The write has no outcome, but ends when it returned. |
//! | Another node's `stat` need not cover a write until it is synced. | The `stat` began before the write. |

use crate::{Call, Event, History, Outcome};

/// Who made a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Names the mount.
    pub node: u32,
    /// Names the open file description, among those of the mount.
    pub descriptor: u64,
    /// What it is promised.
    pub view: View,
    /// Whether, during this call or later, its node may have died, lost its lease or had a buffered write fail.
    pub may_lose_buffer: bool,
}

/// What a caller is promised about the unsynced writes of other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View {
    /// It has the file open, even if only to write, and so comes after all of them.
    Reading,
    /// It has not opened the file, and comes after none.
    ByName,
}

impl Caller {
    fn may_miss(self, writer: Self) -> bool {
        self.node != writer.node && self.view == View::ByName
    }
}

/// How to judge a write that was never synced, and that its node had no cause to lose.
///
/// Both are allowed by the contract, and each catches what the other misses, so a history must pass both.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unsynced {
    /// It must stay. But a call that may miss it is moved back to before it, and so may miss newer writes too.
    Kept,
    /// It may come and go until it is overwritten, and no other call is moved for its sake.
    Pending,
}

/// `callers` has one entry for each event.
pub(crate) fn relax(history: &History, callers: &[Caller], unsynced: Unsynced) -> History {
    assert_eq!(history.events().len(), callers.len(), "each event has a caller");
    let mut calls: Vec<(&Event, Caller)> = history.events().iter().zip(callers.iter().copied()).collect();
    calls.sort_by_key(|(event, _)| event.start);
    let mut relaxed: Vec<Event> = calls.iter().map(|&(event, _)| event.clone()).collect();
    for (index, &(change, writer)) in calls.iter().enumerate() {
        let Call::Write { file, .. } = &change.call else { continue };
        let later = || {
            let later = calls.iter().enumerate().skip(index + 1);
            later.filter(|(_, (event, _))| event.start > change.end && event.call.file() == Some(*file))
        };
        let is_own = |caller: &Caller| (caller.node, caller.descriptor) == (writer.node, writer.descriptor);
        let own_sync = later()
            .map(|(_, call)| call)
            .find(|(event, caller)| is_own(caller) && matches!(event.call, Call::Sync { .. }));
        let stored_by = match own_sync {
            Some((sync, _)) if sync.outcome == Outcome::Done => Some(sync.end),
            // Some of a write that failed may be in the buffer.
            _ if !change.is_definite() => Some(u64::MAX),
            _ if unsynced == Unsynced::Kept => stored_without_own_sync(&calls, change, writer),
            _ => None,
        };
        if stored_by.is_none() {
            relaxed[index].outcome = Outcome::Pending;
        }
        let (must_stay, stored_by) = (relaxed[index].is_definite(), stored_by.unwrap_or(u64::MAX));
        for (other, (event, caller)) in later().take_while(|(_, (event, _))| event.start <= stored_by) {
            if must_stay
                && caller.may_miss(writer)
                && matches!(event.call, Call::Read { .. } | Call::Stat { .. })
            {
                relaxed[other].start = relaxed[other].start.min(change.start);
            }
        }
    }
    relaxed.into_iter().collect()
}

/// The time by which a write was on the servers, though its own descriptor did not sync it. `None` if it may be lost.
///
/// A sync through any descriptor covers all of the node's writes to the file. It shows nothing once a sync on that node
/// has failed, or any node has emptied the file, because a descriptor that is opened after that is not told of the loss.
fn stored_without_own_sync(calls: &[(&Event, Caller)], write: &Event, writer: Caller) -> Option<u64> {
    let on_file = || calls.iter().filter(|(event, _)| event.call.file() == write.call.file());
    let own = || {
        let own = on_file().filter(|(event, caller)| caller.node == writer.node && event.end > write.start);
        own.map(|&(event, _)| event)
    };
    let has_failed = |event: &Event| matches!(event.outcome, Outcome::Failed(_));
    let ends_report = |(event, caller): &&(&Event, Caller)| match event.call {
        _ if event.end <= write.start => false,
        Call::Sync { .. } => caller.node == writer.node && has_failed(event),
        Call::Truncate { size: 0, .. } => caller.node == writer.node || event.outcome == Outcome::Done,
        _ => false,
    };
    let forgotten = on_file().find(ends_report).map(|(event, _)| event.start);
    let reports_losses =
        |event: &&Event| matches!(event.call, Call::Write { .. } | Call::Sync { .. } | Call::Allocate { .. });
    let is_safe = !writer.may_lose_buffer && !own().filter(reports_losses).any(has_failed);
    let shows_it_stored = |(event, caller): &&(&Event, Caller)| match event.call {
        Call::Sync { .. } => caller.node == writer.node && forgotten.is_none_or(|time| event.end < time),
        Call::Read { .. } => is_safe && caller.node != writer.node && caller.view == View::Reading,
        _ => false,
    };
    let later = on_file().filter(|(event, _)| event.start > write.end && event.is_definite());
    later.filter(shows_it_stored).map(|(event, _)| event.end).min().or(is_safe.then_some(u64::MAX))
}
