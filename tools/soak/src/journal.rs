//! One client's calls on disk: a line of JSON as each begins, and another as it ends.
//!
//! Invariant: a call is in the file before it is made. So a recorder that is killed leaves a call
//! that never returned, and never a write that nobody knows of. The file is not synced: keep it on a
//! machine that keeps its power.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use checker::{Call, Event, History, Outcome};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The clock that times calls. Journals that are judged together must use the same one.
#[derive(Clone, Copy, Debug)]
pub enum Clock {
    /// Exact, and good for one machine.
    Monotonic,
    /// Good for several, if the history is widened by their error.
    Wall,
}

impl Clock {
    pub(crate) fn now(self) -> u64 {
        let time = clock_gettime(match self {
            Clock::Monotonic => ClockId::Monotonic,
            Clock::Wall => ClockId::Realtime,
        });
        time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
    }
}

#[derive(Serialize, Deserialize)]
enum Line {
    Began { client: u32, at: u64, call: Call },
    Ended { at: u64, outcome: Outcome },
}

pub(crate) struct Journal {
    file: File,
    client: u32,
    clock: Clock,
}

impl Journal {
    pub fn path(dir: &Path, client: u32) -> PathBuf {
        dir.join(format!("client-{client}.jsonl"))
    }

    pub fn create(dir: &Path, client: u32, clock: Clock) -> Result<Journal> {
        let path = Journal::path(dir, client);
        let file = fs::create_dir_all(dir).and_then(|()| File::create_new(&path));
        Ok(Journal {
            file: file.with_context(|| format!("cannot create {}", path.display()))?,
            client,
            clock,
        })
    }

    pub fn record(&mut self, call: Call, perform: impl FnOnce() -> Outcome) -> Result<Outcome> {
        self.append(&Line::Began { client: self.client, at: self.clock.now(), call })?;
        let outcome = perform();
        self.append(&Line::Ended { at: self.clock.now(), outcome: outcome.clone() })?;
        Ok(outcome)
    }

    fn append(&mut self, line: &Line) -> Result<()> {
        let mut text = serde_json::to_vec(line)?;
        text.push(b'\n');
        self.file.write_all(&text).context("cannot write a journal")
    }
}

/// The history in all the journals at or below `dir`.
pub fn merge(dir: &Path) -> Result<History> {
    let mut events = Vec::new();
    collect(dir, &mut events)?;
    Ok(events.into_iter().collect())
}

fn collect(dir: &Path, events: &mut Vec<Event>) -> Result<()> {
    for entry in fs::read_dir(dir).with_context(|| format!("cannot list {}", dir.display()))? {
        let path = entry?.path();
        if path.is_dir() {
            collect(&path, events)?;
        } else if path.extension().is_some_and(|extension| extension == "jsonl") {
            events.extend(read(&path).with_context(|| format!("cannot read {}", path.display()))?);
        }
    }
    Ok(())
}

fn read(path: &Path) -> Result<Vec<Event>> {
    let mut events = Vec::<Event>::new();
    // A recorder that was killed may have left its last line unfinished.
    for line in fs::read_to_string(path)?.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
        match (serde_json::from_str(line)?, events.last_mut()) {
            (Line::Began { client, at, call }, _) => {
                events.push(Event { client, start: at, end: u64::MAX, call, outcome: Outcome::Pending });
            }
            (Line::Ended { at, outcome }, Some(event)) => (event.end, event.outcome) = (at, outcome),
            (Line::Ended { .. }, None) => bail!("a call ends that never began"),
        }
    }
    Ok(events)
}
