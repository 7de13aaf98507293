//! When leases have lapsed, so that an inode knows which of its [takeovers](super::takeovers) may be a successor's.

use std::ops::RangeInclusive;
use std::time::Duration;

use engine::{Error, Table, Tables};
use protocol::Timestamp;

/// By the leader's time, in seconds, so that an outage of many nodes leaves few rows.
const LAPSES: Table<u64, ()> = Table::new(101);

const KEPT_FOR: Duration = Duration::from_hours(90 * 24);
/// Each new row removes up to this many that have expired.
const SWEPT_MAX: usize = 2;

pub fn note(tables: &mut Tables, now: Timestamp) -> Result<(), Error> {
    let expired = tables.range(LAPSES, ..second_of(now).saturating_sub(KEPT_FOR.as_secs())).take(SWEPT_MAX);
    for (second, ()) in expired.collect::<Result<Vec<_>, _>>()? {
        tables.delete(LAPSES, &second);
    }
    tables.put(LAPSES, &second_of(now), &());
    Ok(())
}

/// Whether a lease lapsed in one of the seconds that these times touch.
pub fn any_in(tables: &Tables, times: RangeInclusive<Timestamp>) -> Result<bool, Error> {
    let mut rows = tables.range(LAPSES, second_of(*times.start())..=second_of(*times.end()));
    Ok(rows.next().transpose()?.is_some())
}

fn second_of(time: Timestamp) -> u64 {
    Duration::from_nanos(time.0).as_secs()
}
