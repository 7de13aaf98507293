//! How often each rare path was taken. The sources say which there are, so one never taken is noticed.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// What precedes a path's name in a `tracing` event. It is split so that this file does not match.
const MARKER: &str = concat!("rare", " = \"");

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

    pub fn print(&self) {
        let mut counts = self.0.clone();
        for path in declared_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..")) {
            counts.entry(path).or_default();
        }
        println!("{:<44}{:>9}{:>12}", "rare path", "seeds", "times");
        for (path, Count { seeds, times }) in counts {
            println!("{path:<44}{seeds:>9}{times:>12}{}", if seeds == 0 { "  NEVER REACHED" } else { "" });
        }
    }
}

fn declared_under(path: &Path) -> Vec<String> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flatten().flat_map(|entry| declared_under(&entry.path())).collect();
    }
    let is_source = path.extension().is_some_and(|extension| extension == "rs");
    let text = if is_source { fs::read_to_string(path).unwrap_or_default() } else { String::new() };
    text.split(MARKER).skip(1).filter_map(|rest| Some(rest.split_once('"')?.0.to_owned())).collect()
}
