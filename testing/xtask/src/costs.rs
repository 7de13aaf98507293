//! How long each job takes, and how many cores it keeps busy.
//!
//! The figures decide only when a job starts, never whether it runs. A missing or stale line costs time.
//! Nobody edits `costs.txt`: `BLESS=1 ./test` replaces it with what a passing run has measured, so run that on an idle machine.

use std::collections::BTreeMap;

use anyhow::{Context, Result};

#[derive(Clone, Copy)]
pub struct Cost {
    pub seconds: f64,
    /// CPU time divided by elapsed time, child processes included.
    pub cores: f64,
}

impl Cost {
    /// The line that `costs.txt` would have for this job.
    pub fn line(self, job: &str) -> String {
        format!("{:.0} {:.1} {job}\n", self.seconds, self.cores)
    }
}

/// The costs that are recorded in `costs.txt`, by the job's name.
pub fn recorded() -> Result<BTreeMap<&'static str, Cost>> {
    let lines = include_str!("../costs.txt").lines();
    lines.map(|line| parse(line).with_context(|| format!("costs.txt has a bad line: {line:?}"))).collect()
}

fn parse(line: &str) -> Option<(&str, Cost)> {
    let (seconds, rest) = line.split_once(' ')?;
    let (cores, job) = rest.split_once(' ')?;
    Some((job, Cost { seconds: seconds.parse().ok()?, cores: cores.parse().ok()? }))
}
