//! Carries a voter's log and staged snapshot into a new disk format. Both hold the state machine's data in wrappers that only
//! this crate can open.
//!
//! Entries keep their ids and their salts. So the digests of [`crate::ancestry`] agree between voters, however much of
//! the log each had applied when it migrated.

use bytes::Bytes;
use engine::upgrade::{self, Step, Unconvertible};
use openraft::EntryPayload;
use protocol::backup::Row;
use protocol::wire;

use crate::tables;
use crate::types::{self, Entry};

/// The table whose rows go through [`entry`].
pub const LOG: u8 = tables::LOG.number();
/// The table whose rows go through [`staged_page`].
pub const STAGED: u8 = tables::STAGED.number();

/// Converts the commands in an entry of the log.
pub fn entry(
    value: &[u8],
    convert: fn(&[u8]) -> Result<Bytes, Unconvertible>,
) -> Result<Option<Vec<u8>>, Unconvertible> {
    let mut entry: Entry = wire::decode(value)?;
    match &mut entry.payload {
        EntryPayload::Normal(types::Step::Command { command, .. }) => *command = convert(command)?,
        EntryPayload::Normal(types::Step::Batch { commands, .. }) => {
            for (_, command) in commands {
                *command = convert(command)?;
            }
        }
        _ => {}
    }
    Ok(Some(wire::encode(&entry).into()))
}

/// Converts the rows in a page of a snapshot that was being received or installed.
pub fn staged_page(value: &[u8], step: Step) -> Result<Option<Vec<u8>>, Unconvertible> {
    let old = wire::decode(&wire::decode::<Bytes>(value)?)?;
    let new = rows(old, step).map_err(|error| Unconvertible(error.to_string()))?;
    Ok(Some(wire::encode(&wire::encode(&new)).into()))
}

/// Converts rows of the replicated tables, and leaves out those that no longer exist.
pub fn rows(old: Vec<Row>, step: Step) -> Result<Vec<Row>, engine::Error> {
    let convert = |row: Row| {
        let value = upgrade::convert(step, row.table, &row.value)?;
        Ok(value.map(|value| Row { value: value.into(), ..row }))
    };
    old.into_iter().map(convert).filter_map(Result::transpose).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rows_inside_a_staged_page_are_converted() {
        const STEP: Step = &[(20, upgrade::DROP), (21, |value| Ok(Some([value, b"+"].concat())))];
        let page = |rows: &[(u8, &'static str)]| {
            let row =
                |&(table, value): &(u8, &'static str)| Row { table, key: "key".into(), value: value.into() };
            wire::encode(&wire::encode(&Vec::from_iter(rows.iter().map(row)))).to_vec()
        };
        let converted = staged_page(&page(&[(19, "a"), (20, "b"), (21, "c")]), STEP).unwrap();
        assert_eq!(converted, Some(page(&[(19, "a"), (21, "c+")])));
    }
}
