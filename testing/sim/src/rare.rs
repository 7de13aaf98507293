//! How often each rare path was taken. Each is a [`Cue`], so one never taken is noticed.

use cue::Cue;
use std::collections::BTreeMap;

/// The paths that drawn seeds reach too seldom for `./test` to demand it, each with the reason, and what tests it.
const OUT_OF_REACH: &[(Cue, &str)] = &[
    (Cue::AwaitedServerRemoved, "needs a destroyed server beside restarts; staged in handovers.rs"),
    (Cue::BackupTakesEntriesAmongItsPages, "needs large tables; staged in the node's tests of backups"),
    (Cue::BrokenInvariant, "only a bug reaches it"),
    (Cue::BufferLostWithItsLease, "needs an unsent write at a lapse; staged in the node's tests of buffers"),
    (
        Cue::CalledUpForAnAbsentHolder,
        "needs spare seats and a long outage; staged in the node's tests of spare seats",
    ),
    (Cue::CodeRemoved, "drawn seeds remove no code; staged in the node's tests of upgrades"),
    (Cue::DecodeTimedOut, "needs a peer that takes a run and then stalls for a minute"),
    (
        Cue::ExhaustedMemberMissesATruncate,
        "needs hundreds of cuts on a full disk; staged in the node's tests of full disks",
    ),
    (Cue::FileExtendedOverAWriteInDoubt, "needs a silent server beside restarts; staged in doubts.rs"),
    (Cue::FilesLostBeyondTheCode, "only `--operations` draws it"),
    (Cue::FillRefusedUnderACompaction, "needs an old disk during a compaction; staged in traps.rs"),
    (Cue::FilledInUnderAFloor, "needs a failed write beneath a compaction: about 1 seed in 400"),
    (Cue::GroupLearnt, "drawn seeds restore no backup; staged in restores.rs"),
    (
        Cue::LastBatchRepaired,
        "needs a bad sector in the last batch of a log; staged in the tests of the engine",
    ),
    (Cue::LogSalvaged, "needs damage in the part of a log that is replayed: about 1 seed in 300"),
    (
        Cue::Migrated,
        "drawn seeds have no directory of an older format; staged in the node's tests of upgrades",
    ),
    (Cue::MountEvicted, "drawn seeds evict nobody; staged in the node's tests of evictions"),
    (Cue::MountHearsOfItsEviction, "drawn seeds evict nobody; staged in the node's tests of evictions"),
    (Cue::NamesLookedUp, "only the node's tests of late names log it"),
    (
        Cue::NarrowRecordMadeWide,
        "needs spare seats, and m down in a core; staged in the node's tests of spare seats",
    ),
    (Cue::NewEpochToDecideAfresh, "needs a record with too few staged fragments; staged in regressions.rs"),
    (Cue::NoTimeToDecode, "needs a long queue of rebuilds; staged in the node's tests of rebuilds"),
    (Cue::OutdatedVoterElected, "needs `stripeline recover`, which only `--restores` runs"),
    (Cue::RecoveredFromABackup, "only `--restores` draws it"),
    (Cue::RecordsRefused, "needs rot in both copies of something: about 1 seed in 500"),
    (Cue::SalvagedFromDamagedCopies, "needs m + 1 damaged fragments of one record; staged in disks.rs"),
    (Cue::ServiceReminded, "drawn seeds restore no backup; staged in restores.rs"),
    (Cue::ServiceRestored, "drawn seeds restore no backup; staged in restores.rs"),
    (
        Cue::ShardDisputed,
        "needs a restored service that has placed a group anew; see the tests of membership.rs",
    ),
    (
        Cue::OfferOutvoted,
        "needs a dead offer beside restarts: about 1 seed in 600; the scene of `NeverOutvote` demands it",
    ),
    (Cue::StagedForAFill, "needs a dead offer on exactly k members; the scene of `FillUnstaged` demands it"),
    (
        Cue::WriteHasWaitedForRoom,
        "needs room to come back during a write: about 1 seed in 100; staged in the node's tests of full disks",
    ),
    (Cue::WriterFenced, "needs a node that wakes after its file was taken over; `--requeues` draws it"),
];

#[derive(Default)]
pub struct RarePaths(BTreeMap<Cue, Count>);

#[derive(Clone, Copy, Default)]
struct Count {
    seeds: u64,
    times: u64,
}

impl RarePaths {
    /// Adds one seed's counts.
    pub fn add(&mut self, taken: BTreeMap<Cue, u64>) {
        for (path, times) in taken {
            let count = self.0.entry(path).or_default();
            count.seeds += 1;
            count.times += times;
        }
    }

    pub fn print(&self) {
        let mut counts = self.0.clone();
        for &path in Cue::ALL {
            counts.entry(path).or_default();
        }
        println!("{:<44}{:>9}{:>12}", "rare path", "seeds", "times");
        for (path, Count { seeds, times }) in counts {
            let note = match reason_to_miss(path) {
                _ if seeds > 0 => String::new(),
                Some(reason) => format!("  not reached: {reason}"),
                None => "  NEVER REACHED".into(),
            };
            println!("{path:<44}{seeds:>9}{times:>12}{note}");
        }
    }

    /// The paths that no seed has taken, and that have no reason for it.
    pub fn missing(&self) -> impl Iterator<Item = Cue> {
        Cue::ALL.iter().copied().filter(|&path| !self.0.contains_key(&path) && reason_to_miss(path).is_none())
    }

    /// Says what is wrong with the coverage. Returns whether nothing is.
    pub fn check(&self) -> bool {
        let complain =
            |path: &Cue| println!("no seed reached {path:?}: make one, or give a reason in {}", file!());
        self.missing().inspect(complain).count() == 0
    }
}

fn reason_to_miss(path: Cue) -> Option<&'static str> {
    OUT_OF_REACH.iter().find(|(listed, _)| *listed == path).map(|(_, reason)| *reason)
}
