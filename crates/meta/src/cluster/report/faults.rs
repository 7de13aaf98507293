//! What nodes have reported of directories that they cannot use, and of safeguards that they lack.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::cluster::ReportFaults;
use tokio::time::Instant;

/// A report that is not repeated is forgotten after this long.
const REPORT_LIFE: Duration = ReportFaults::EVERY.saturating_mul(5);

/// The latest report from each address.
#[derive(Default)]
pub struct Faults(BTreeMap<String, (Instant, ReportFaults)>);

impl Faults {
    pub fn note(&mut self, report: ReportFaults) {
        self.0.retain(|_, (heard, _)| heard.elapsed() < REPORT_LIFE);
        self.0.insert(report.address.clone(), (Instant::now(), report));
    }

    pub fn findings(&self) -> impl Iterator<Item = String> {
        self.sentences(|report| &report.faults)
    }

    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.sentences(|report| &report.warnings)
    }

    fn sentences(&self, list: fn(&ReportFaults) -> &[String]) -> impl Iterator<Item = String> {
        let fresh = self.0.iter().filter(|(_, (heard, _))| heard.elapsed() < REPORT_LIFE);
        fresh.flat_map(move |(address, (_, report))| {
            list(report).iter().map(move |it| format!("{address} {it}"))
        })
    }
}
