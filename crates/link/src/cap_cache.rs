//! A guest's capabilities. Each request takes along the one that it needs, so renewing one disturbs no link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use protocol::guest::{Capability, LIFETIME, Need, Right, Visit};
use protocol::store::Request;
use protocol::{FileId, GroupId};

/// What a guest has from its mount, and what it needs from it.
#[derive(Default)]
pub struct CapCache {
    capabilities: RwLock<BTreeMap<(FileId, Right), Capability>>,
    deserted: Mutex<BTreeSet<GroupId>>,
}

impl CapCache {
    /// Keeps a capability, in place of an earlier one.
    ///
    /// Threads ask for passes at the same time, so one from before the file was widened may come last. It must not
    /// displace the one that another thread's write needs, unless that is growing old, or is
    /// of another descriptor, which may have been closed.
    pub fn keep(&self, capability: Capability) {
        let (mut held, new) = (self.capabilities.write(), &capability.terms);
        let is_better = |Capability { terms: old, .. }: &Capability| {
            let age = Duration::from_nanos(new.expires.0.saturating_sub(old.expires.0));
            old.grant == new.grant && old.width > new.width && age < LIFETIME / 2
        };
        if !held.get(&(new.file, new.right)).is_some_and(is_better) {
            held.insert((new.file, new.right), capability);
        }
    }

    /// Drops those for a file.
    pub fn discard(&self, file: FileId) {
        self.capabilities.write().retain(|&(other, _), _| other != file);
    }

    /// The groups of which no member has lately answered. All may have been replaced.
    pub fn take_deserted(&self) -> BTreeSet<GroupId> {
        std::mem::take(&mut self.deserted.lock())
    }

    /// Takes note that the members which this guest knows have all left a group.
    pub fn note_deserted(&self, group: GroupId) {
        self.deserted.lock().insert(group);
    }

    /// A request, with the capability that it needs.
    pub(crate) fn present(&self, request: Request) -> Visit {
        let held = self.capabilities.read();
        let capability = match Need::of(&request) {
            Need::Right(file, right) => held.get(&(file, right)),
            Need::Any(file) => {
                let both = held.range((file, Right::Read)..=(file, Right::Write)).map(|(_, it)| it);
                both.max_by_key(|it| it.terms.expires)
            }
            Need::Nothing | Need::Key => None,
        };
        Visit { capability: capability.cloned(), request }
    }
}
