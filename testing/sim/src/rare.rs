//! How often each rare path was taken. The sources say which there are, so one never taken is noticed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// What precedes a path's name in a `tracing` event. It is split so that this file does not match.
const MARKER: &str = concat!("rare", " = \"");

/// The paths that drawn seeds reach too seldom for `./test` to demand it, each with the reason, and what tests it.
const OUT_OF_REACH: &[(&str, &str)] = &[
    ("awaited server removed", "needs a destroyed server beside restarts; staged in handovers.rs"),
    ("backup takes entries among its pages", "needs large tables; staged in the node's tests of backups"),
    ("broken invariant", "only a bug reaches it"),
    ("buffer lost with its lease", "needs an unsent write at a lapse; staged in the node's tests of buffers"),
    ("code removed", "drawn seeds remove no code; staged in the node's tests of upgrades"),
    ("decode timed out", "needs a peer that takes a run and then stalls for a minute"),
    (
        "exhausted member misses a truncate",
        "needs hundreds of cuts on a full disk; staged in the node's tests of full disks",
    ),
    ("file extended over a write in doubt", "needs a silent server beside restarts; staged in doubts.rs"),
    ("files lost beyond the code", "only `--operations` draws it"),
    ("fill refused under a compaction", "needs an old disk during a compaction; staged in traps.rs"),
    ("filled in under a floor", "needs a failed write beneath a compaction: about 1 seed in 400"),
    ("group learnt", "drawn seeds restore no backup; staged in restores.rs"),
    (
        "last batch repaired",
        "needs a bad sector in the last batch of a log; staged in the tests of the engine",
    ),
    ("log salvaged", "needs damage in the part of a log that is replayed: about 1 seed in 300"),
    ("migrated", "drawn seeds have no directory of an older format; staged in the node's tests of upgrades"),
    ("mount evicted", "drawn seeds evict nobody; staged in the node's tests of evictions"),
    ("mount hears of its eviction", "drawn seeds evict nobody; staged in the node's tests of evictions"),
    (
        "narrow record made wide",
        "needs spare seats, and m down in a core; staged in the node's tests of spare seats",
    ),
    ("new epoch to decide afresh", "needs a record with too few staged fragments; staged in regressions.rs"),
    ("no time to decode", "needs a long queue of rebuilds; staged in the node's tests of rebuilds"),
    ("outdated voter elected", "needs `stripeline recover`, which only `--restores` runs"),
    ("recovered from a backup", "only `--restores` draws it"),
    ("records refused", "needs rot in both copies of something: about 1 seed in 500"),
    ("salvaged from damaged copies", "needs m + 1 damaged fragments of one record; staged in disks.rs"),
    ("service reminded", "drawn seeds restore no backup; staged in restores.rs"),
    ("service restored", "drawn seeds restore no backup; staged in restores.rs"),
    (
        "shard disputed",
        "needs a restored service that has placed a group anew; see the tests of membership.rs",
    ),
    (
        "offer outvoted",
        "needs a dead offer beside restarts: about 1 seed in 600; the scene of `NeverOutvote` demands it",
    ),
    ("staged for a fill", "needs a dead offer on exactly k members; the scene of `FillUnstaged` demands it"),
    (
        "write has waited for room",
        "needs room to come back during a write: about 1 seed in 100; staged in the node's tests of full disks",
    ),
    ("writer fenced", "needs a node that wakes after its file was taken over; `--requeues` draws it"),
];

#[derive(Default)]
pub struct RarePaths(BTreeMap<String, Count>);

#[derive(Clone, Copy, Default)]
struct Count {
    seeds: u64,
    times: u64,
}

impl RarePaths {
    /// Adds one seed's counts.
    pub fn add(&mut self, taken: BTreeMap<String, u64>) {
        for (path, times) in taken {
            let count = self.0.entry(path).or_default();
            count.seeds += 1;
            count.times += times;
        }
    }

    pub fn print(&self, declared: &BTreeSet<String>) {
        let mut counts = self.0.clone();
        for path in declared {
            counts.entry(path.clone()).or_default();
        }
        println!("{:<44}{:>9}{:>12}", "rare path", "seeds", "times");
        for (path, Count { seeds, times }) in counts {
            let note = match reason_to_miss(&path) {
                _ if seeds > 0 => String::new(),
                Some(reason) => format!("  not reached: {reason}"),
                None => "  NEVER REACHED".into(),
            };
            println!("{path:<44}{seeds:>9}{times:>12}{note}");
        }
    }

    /// The paths that no seed has taken, and that have no reason for it.
    pub fn missing<'a>(&'a self, declared: &'a BTreeSet<String>) -> impl Iterator<Item = &'a String> {
        declared.iter().filter(|path| !self.0.contains_key(*path) && reason_to_miss(path).is_none())
    }

    /// Says what is wrong with the coverage. Returns whether nothing is.
    pub fn check(&self, declared: &BTreeSet<String>) -> bool {
        let missing = self
            .missing(declared)
            .map(|path| format!("no seed reached {path:?}: make one, or give a reason in"));
        let stale = OUT_OF_REACH.iter().filter(|(path, _)| !declared.contains(*path));
        let stale = stale.map(|(path, _)| format!("the sources have no rare path {path:?}: take it out of"));
        missing.chain(stale).inspect(|complaint| println!("{complaint} {}", file!())).count() == 0
    }
}

fn reason_to_miss(path: &str) -> Option<&'static str> {
    OUT_OF_REACH.iter().find(|(listed, _)| *listed == path).map(|(_, reason)| *reason)
}

/// Every rare path in the sources.
pub fn declared() -> BTreeSet<String> {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    ["../../crates", "src"].into_iter().flat_map(|folder| declared_under(&here.join(folder))).collect()
}

fn declared_under(path: &Path) -> Vec<String> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| declared_under(&entry.path())).collect();
    }
    let is_source = path.extension().is_some_and(|extension| extension == "rs");
    let text = if is_source { fs::read_to_string(path).unwrap_or_default() } else { String::new() };
    text.split(MARKER).skip(1).filter_map(|rest| Some(rest.split_once('"')?.0.to_owned())).collect()
}
