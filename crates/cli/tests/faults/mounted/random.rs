//! The soak, in short: one fault of each kind, in an order and on victims that a seed picks.

use std::time::Duration;

use anyhow::Result;
use soak::{Hardware, Schedule};

use crate::scene::*;

#[test]
fn random_faults_break_no_promise_as_root() -> Result<()> {
    assert_eq!(Hardware { links: true, ..DISKS }.obstacle(), None);
    let schedule = Schedule { seed: 1, duration: Duration::ZERO, longest_fault: Duration::from_secs(6) };
    let summary = soak::run(binary(), plan(&[HASTY]), schedule, |news| println!("{news}"))?;
    assert!(summary.bytes_written > 10 * MIB && summary.bytes_read > 10 * MIB, "{summary}");
    Ok(())
}

#[test]
fn random_faults_break_no_promise_of_buffered_writes_as_root() -> Result<()> {
    let schedule = Schedule { seed: 2, duration: Duration::ZERO, longest_fault: Duration::from_secs(6) };
    let plan = super::buffered::buffered(&[HASTY], &[]);
    let summary = soak::run(binary(), plan, schedule, |news| println!("{news}"))?;
    assert!(summary.bytes_written > 10 * MIB && summary.bytes_read > 10 * MIB, "{summary}");
    Ok(())
}
