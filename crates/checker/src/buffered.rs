//! The contract of buffered writes, as changes to a history that is then judged by the strict rules.
//!
//! Each change is one thing that the user gives up. A descriptor that can read must see every write that has returned,
//! on any node, even before that write is synced. But a history does not say why a write was never synced, so the first
//! row is wider than the contract: such a write may be missed, or take effect late, even if its node is healthy.
//!
//! | what is given up | how the history changes |
//! |---|---|
//! | A write may be lost unless its descriptor's next sync succeeds. | The write never returned. |
//! | Another node's `stat` need not cover a write until it is synced. | The `stat` began before the write. |
//! | Write-only nodes may overwrite each other in any order until they sync. | The first write lasted until the second began. |
//! | A node without its lease may miss what other nodes have not synced. | As in the two rows above. |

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
}

/// What a caller is promised about the unsynced writes of other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View {
    /// It has the file open for reading, and so comes after all of them.
    Reading,
    /// It comes after those that were made through a descriptor that can read.
    WriteOnly,
    /// It has not opened the file, and comes after none.
    ByName,
    /// Its lease may have lapsed, so it comes after none.
    CutOff,
}

impl Caller {
    fn may_miss(self, writer: Self) -> bool {
        self.node != writer.node
            && match self.view {
                View::Reading => false,
                View::WriteOnly => writer.view != View::Reading,
                View::ByName | View::CutOff => true,
            }
    }
}

/// `callers` has one entry for each event.
pub(crate) fn relax(history: &History, callers: &[Caller]) -> History {
    assert_eq!(history.events().len(), callers.len(), "each event has a caller");
    let mut calls: Vec<(&Event, Caller)> = history.events().iter().zip(callers.iter().copied()).collect();
    calls.sort_by_key(|(event, _)| event.start);
    let mut relaxed: Vec<Event> = calls.iter().map(|&(event, _)| event.clone()).collect();
    for (index, &(change, writer)) in calls.iter().enumerate() {
        let (Call::Write { file, .. }, Outcome::Done) = (&change.call, &change.outcome) else { continue };
        let later = || {
            let later = calls.iter().enumerate().skip(index + 1);
            later.filter(|(_, (event, _))| event.start > change.end && event.call.file() == Some(*file))
        };
        let is_own = |caller: &Caller| (caller.node, caller.descriptor) == (writer.node, writer.descriptor);
        let sync = later()
            .map(|(_, call)| call)
            .find(|(event, caller)| is_own(caller) && matches!(event.call, Call::Sync { .. }));
        let Some((sync, _)) = sync.filter(|(sync, _)| sync.outcome == Outcome::Done) else {
            (relaxed[index].end, relaxed[index].outcome) = (u64::MAX, Outcome::Pending);
            continue;
        };
        for (other, (event, caller)) in later().take_while(|(_, (event, _))| event.start <= sync.end) {
            match event.call {
                _ if !caller.may_miss(writer) => {}
                Call::Read { .. } | Call::Stat { .. } => {
                    relaxed[other].start = relaxed[other].start.min(change.start)
                }
                Call::Write { .. } if overlap(&change.call, &event.call) => {
                    relaxed[index].end = relaxed[index].end.max(event.start);
                }
                _ => {}
            }
        }
    }
    relaxed.into_iter().collect()
}

fn overlap(a: &Call, b: &Call) -> bool {
    let (&Call::Write { offset: a, len: a_len, .. }, &Call::Write { offset: b, len: b_len, .. }) = (a, b)
    else {
        return false;
    };
    a < b.saturating_add(b_len) && b < a.saturating_add(a_len)
}
