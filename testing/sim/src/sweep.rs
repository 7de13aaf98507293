//! A range of seeds, shared out among threads.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::{Duration, Instant};

use indicatif::ProgressBar;
use parking_lot::Mutex;
use protocol::Sabotage;
use simhost::{Dice, Tracing};
use stripeline_sim::{Plan, Report, simulate, spring};

use crate::rare::RarePaths;
use crate::sabotage::break_rule;

#[derive(Clone)]
pub struct Sweep<'a> {
    pub seeds: Range<u64>,
    pub jobs: usize,
    pub plan: &'a (dyn Fn(&Dice) -> Plan + Sync),
    pub sabotage: Option<Sabotage>,
}

#[derive(Default)]
pub struct Totals {
    pub seeds: u64,
    /// The first line of each failure, by seed.
    pub failures: BTreeMap<u64, String>,
    pub rare: RarePaths,
    calls: usize,
    simulated: Duration,
    real: Duration,
}

impl Sweep<'_> {
    pub fn run(&self) -> Totals {
        self.run_until(Totals::default(), |_| false)
    }

    /// Adds to `totals`, and starts no more seeds once they are `enough`.
    pub fn run_until(&self, totals: Totals, enough: impl Fn(&Totals) -> bool + Sync) -> Totals {
        let began = Instant::now() - totals.real;
        let (seeds, totals) = (Mutex::new(self.seeds.clone()), Mutex::new(totals));
        let progress = ProgressBar::new(self.seeds.end - self.seeds.start);
        let work = || {
            break_rule(self.sabotage);
            for seed in std::iter::from_fn(|| seeds.lock().next().filter(|_| !enough(&totals.lock()))) {
                let report = self
                    .sabotage
                    .map_or_else(|| simulate(seed, Tracing::Off, self.plan), |rule| spring(rule, seed));
                if let (Err(failure), None) = (&report.outcome, self.sabotage) {
                    progress.suspend(|| println!("seed {seed}: {failure}"));
                }
                totals.lock().add(seed, report);
                progress.inc(1);
            }
        };
        std::thread::scope(|scope| (0..self.jobs).for_each(|_| drop(scope.spawn(work))));
        progress.finish_and_clear();
        Totals { real: began.elapsed(), ..totals.into_inner() }
    }
}

impl Totals {
    fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.simulated += report.elapsed;
        self.rare.add(report.rare);
        match report.outcome {
            Ok(summary) => self.calls += summary.calls,
            Err(failure) => drop(self.failures.insert(seed, failure.to_string().lines().take(1).collect())),
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seeds, calls, real, .. } = self;
        let (failed, hours) = (self.failures.len(), self.simulated.as_secs_f64() / 3600.0);
        write!(out, "{seeds} seeds, {failed} failed; ")?;
        write!(out, "{calls} calls judged; {hours:.1} simulated hours in {real:.0?}")
    }
}
