//! What a client remembers of the [claims](protocol::claim) that it has met. [`crate::recalls`] acts on it.

use std::collections::BTreeMap;
use std::time::Duration;

use layout::Seat;
use parking_lot::Mutex;
use protocol::claim::unreleased_claims;
use protocol::size::{Extent, Reach};
use protocol::{Group, GroupId, Header, Version};
use tokio::time::Instant;

/// [`SilentHolders`] starts over when it has this many, which costs only time.
const SILENT_HOLDERS_MAX: usize = 4096;

/// When each claim's holder was first found silent, so that only the first call that meets a lost claim waits.
#[derive(Default)]
pub(crate) struct SilentHolders(Mutex<BTreeMap<Version, Instant>>);

impl SilentHolders {
    /// Takes the answer to a recall. Returns how long the claim has been without a holder, if it has none.
    pub(crate) fn note(&self, claim: Version, has_holder: bool) -> Option<Duration> {
        let mut silent = self.0.lock();
        if has_holder {
            silent.remove(&claim);
            return None;
        }
        if silent.len() >= SILENT_HOLDERS_MAX {
            silent.clear();
        }
        Some(silent.entry(claim).or_insert_with(Instant::now).elapsed())
    }
}

/// The claims that one survey has met in each group, with how far their unreleased bytes reach.
#[derive(Default)]
pub(crate) struct ClaimsMet {
    by_group: Mutex<BTreeMap<GroupId, Vec<(Header, Reach)>>>,
    /// Whether the survey asks for all open claims, and not only for those past the end.
    pub(crate) wants_all: bool,
}

impl ClaimsMet {
    pub(crate) fn anywhere() -> Self {
        Self { wants_all: true, ..Self::default() }
    }

    /// Takes answers that are enough for a read.
    pub(crate) fn note(&self, group: &Group, answers: &[(Seat, &Extent)]) {
        if answers.iter().any(|(_, extent)| !extent.claims.is_empty()) {
            self.by_group.lock().insert(group.id, unreleased_claims(group.code, answers));
        }
    }

    pub(crate) fn take_beyond(&self, stored: Reach) -> Vec<(GroupId, Header, Reach)> {
        let met = std::mem::take(&mut *self.by_group.lock()).into_iter();
        let met =
            met.flat_map(|(group, claims)| claims.into_iter().map(move |(claim, end)| (group, claim, end)));
        met.filter(|(.., end)| *end > stored).collect()
    }
}
