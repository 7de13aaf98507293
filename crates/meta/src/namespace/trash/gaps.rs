//! Remembers that a directory's entries have been evicted or have expired, so that a restore can say that a tree is not whole.
//!
//! A row for each such entry would defeat an eviction that is meant to free rows. So a directory has one row for each
//! [`Cause`], which counts the latest run of losses and names the last. The rows go with the directory.

use engine::{Error, Table, Tables};
use protocol::Timestamp;
use protocol::namespace::trash::{SAME_REMOVAL, TrashGap, TrashId};
use serde::{Deserialize, Serialize};

use super::tables::{self, Bin, Item, POLICIES, millis};
use crate::namespace::rules;

/// By [`Cause`] and bin.
const GAPS: Table<(u8, Bin), Gap> = Table::new(144);

/// The numbers are stored.
#[derive(Clone, Copy)]
pub enum Cause {
    Eviction = 0,
    Expiry = 1,
}

const CAUSES: [Cause; 2] = [Cause::Eviction, Cause::Expiry];

#[derive(Serialize, Deserialize)]
struct Gap {
    count: u64,
    /// This and the other fields are those of the last entry.
    name: Vec<u8>,
    deleted: Timestamp,
    /// The reading of the trash's clock at which its time is or was up.
    due: u64,
}

/// Call it just before an entry leaves. An older version of a name is not missed.
pub fn note(tables: &mut Tables, id: TrashId, item: &Item, cause: Cause) -> Result<(), Error> {
    if !rules::are_adopted(tables)? || item.is_superseded(tables, id)? || item.is_name_in_use(tables)? {
        return Ok(());
    }
    let (key, clock) = ((cause as u8, item.bin), tables::state(tables)?.clock);
    let due = item.since.saturating_add(tables.get(POLICIES, &item.policy)?.map_or(0, |it| millis(it.keep)));
    let run =
        tables.get(GAPS, &key)?.filter(|gap| gap.due.saturating_add(millis(SAME_REMOVAL)) >= due.min(clock));
    let count = run.map_or(0, |gap| gap.count).saturating_add(1);
    tables.put(GAPS, &key, &Gap { count, name: item.name.clone(), deleted: item.deleted, due });
    Ok(())
}

/// A bin's gaps, with or without a name in each.
pub fn of(tables: &Tables, bin: Bin, shows_names: bool) -> Result<Vec<TrashGap>, Error> {
    let clock = tables::state(tables)?.clock;
    let show = |Gap { count, name, deleted, due }| TrashGap {
        count,
        name: shows_names.then_some(name),
        deleted: deleted.into(),
        is_early: clock < due,
    };
    CAUSES
        .iter()
        .filter_map(|&cause| tables.get(GAPS, &(cause as u8, bin)).transpose())
        .map(|gap| gap.map(show))
        .collect()
}

/// The first bin from this one on that has had entries evicted.
pub fn next_evicted(tables: &Tables, from: Bin) -> Result<Option<Bin>, Error> {
    let cause = Cause::Eviction as u8;
    Ok(tables.range(GAPS, (cause, from)..=(cause, Bin::MAX)).next().transpose()?.map(|((_, bin), _)| bin))
}

/// For a directory that is gone for good.
pub fn forget(tables: &mut Tables, bin: Bin) -> Result<(), Error> {
    for key in CAUSES.map(|cause| (cause as u8, bin)) {
        if tables.get(GAPS, &key)?.is_some() {
            tables.delete(GAPS, &key);
        }
    }
    Ok(())
}
