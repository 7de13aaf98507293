//! What a client remembers of the [claims](protocol::claim) that it has met. [`crate::recalls`] acts on it.

use std::collections::BTreeMap;
use std::time::Duration;

use layout::Seat;
use parking_lot::Mutex;
use protocol::claim::unreleased_claims;
use protocol::size::{Extent, Reach};
use protocol::{FencingToken, FileId, Group, GroupId, Header, Version};
use tokio::time::Instant;

/// [`SilentHolders`] starts over when it has this many, which costs only time.
const SILENT_HOLDERS_MAX: usize = 4096;

/// When each claim's holder was first found silent, so that only the first call that meets a lost claim waits.
#[derive(Default)]
pub(crate) struct SilentHolders {
    since: Mutex<BTreeMap<Version, Instant>>,
    /// For each file, a fencing token and a time at which that was complete.
    fences: Mutex<BTreeMap<FileId, (FencingToken, Instant)>>,
}

impl SilentHolders {
    /// Takes the answer to a recall. Returns how long the holder has had to flush in vain, if it has no session.
    pub(crate) fn note(&self, claim: &Header, has_holder: bool) -> Option<Duration> {
        let mut silent = self.since.lock();
        if has_holder {
            silent.remove(&claim.version);
            return None;
        }
        if silent.len() >= SILENT_HOLDERS_MAX {
            silent.clear();
        }
        let since = *silent.entry(claim.version).or_insert_with(Instant::now);
        let fence = self.fences.lock().get(&claim.file).copied();
        let fence = fence.filter(|(token, _)| claim.claim_terms().is_some_and(|terms| terms.token < *token));
        Some(fence.map_or(since, |(_, fenced)| since.min(fenced)).elapsed())
    }

    /// A fence recalls every claim with a lower token. So a rerun, which meets the dead holders' claims one after the other,
    /// need not wait for each.
    pub(crate) fn note_fence(&self, file: FileId, token: FencingToken) {
        let mut fences = self.fences.lock();
        if fences.len() >= SILENT_HOLDERS_MAX {
            fences.clear();
        }
        if fences.get(&file).is_none_or(|&(known, _)| known < token) {
            fences.insert(file, (token, Instant::now()));
        }
    }
}

/// The claims that one survey has met in each group, with how far their unreleased bytes reach.
#[derive(Default)]
pub(crate) struct ClaimsMet {
    by_group: Mutex<BTreeMap<GroupId, Vec<(Header, Reach)>>>,
    /// How far claims take the size, by the word of a proxy that has met them.
    by_proxy: Mutex<Option<Reach>>,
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

    pub(crate) fn note_reach_by_proxy(&self, reach: Option<Reach>) {
        *self.by_proxy.lock() = reach;
    }

    pub(crate) fn reach_by_proxy(&self) -> Option<Reach> {
        *self.by_proxy.lock()
    }

    pub(crate) fn take_beyond(&self, stored: Reach) -> Vec<(GroupId, Header, Reach)> {
        let met = std::mem::take(&mut *self.by_group.lock()).into_iter();
        let met =
            met.flat_map(|(group, claims)| claims.into_iter().map(move |(claim, end)| (group, claim, end)));
        met.filter(|(.., end)| *end > stored).collect()
    }
}

/// What a survey does about the claims past the stored end that are not lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LiveClaims {
    /// Their holders flush, and the streams end. This is for a read, an append, and a size that is kept under a watch.
    AreRecalled,
    /// Their holders say how far they have written, and go on. This is for `stat`.
    AreAskedAbout,
}
