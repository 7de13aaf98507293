//! What nodes have reported of directories that they cannot use.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::cluster::ReportFaults;
use tokio::time::Instant;

/// A report that is not repeated is forgotten after this long.
const REPORT_LIFE: Duration = ReportFaults::EVERY.saturating_mul(5);

/// The latest report from each address.
#[derive(Default)]
pub struct Faults(BTreeMap<String, (Instant, Vec<String>)>);

impl Faults {
    pub fn note(&mut self, ReportFaults { address, faults }: ReportFaults) {
        self.0.retain(|_, (heard, _)| heard.elapsed() < REPORT_LIFE);
        self.0.insert(address, (Instant::now(), faults));
    }

    pub fn findings(&self) -> impl Iterator<Item = String> {
        let fresh = self.0.iter().filter(|(_, (heard, _))| heard.elapsed() < REPORT_LIFE);
        fresh.flat_map(|(address, (_, faults))| faults.iter().map(move |fault| format!("{address} {fault}")))
    }
}
