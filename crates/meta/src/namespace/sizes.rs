//! The sizes of closed files, so that a `stat` need not ask the storage servers.
//!
//! A file's size is the highest reach of its last cut and its complete records: see [`protocol::size`]. The service commits
//! every cut, and each writer reports its own records when it ends. So nobody has to measure the file. For example, three
//! ranks close a new file with reaches of 2, 6 and 4 GiB, and it is 6 GiB long once the last has closed.
//!
//! A row is only a cache. It is dropped when a writer ends with no report, because a failed write may still land. The next
//! truncate makes it again, since its generation outranks every earlier record.
//!
//! Tables that were put back by hand may lack a later writer or truncate. A few servers store a stamp that reveals each of those
//! before it can change a byte. So a leader shows no row until it is [sure](cluster::Doubt::Opens) that it has heard one of them.

use engine::{Error, Table, Tables};
use layout::{Layout, Width};
use protocol::namespace::Hold;
use protocol::size::{Reach, Written};
use protocol::{FileId, Generation, Sabotage, sabotaged};

use super::writers;
use crate::cluster;

/// By file. A row counts only while [`cluster::least_generation`] is the one beside it. That rises with a restore, which may
/// have forgotten a writer, and with a suspicion, which may have lost a write.
const SIZES: Table<u64, (Written, Generation)> = Table::new(120);

/// Whether nothing can change a file's bytes without the service.
pub fn is_at_rest(tables: &Tables, file: FileId, knows_all_opens: bool) -> Result<bool, Error> {
    let is_current = knows_all_opens || sabotaged(Sabotage::ShowSizesInDoubt);
    Ok(is_current && !writers::has_any(tables, file)? && cluster::truncate_under_way(tables, file)?.is_none())
}

/// A file's only writer and what all others have left. A truncate may be under way.
pub fn before_only_writer(tables: &Tables, file: FileId) -> Result<Option<(Hold, Written)>, Error> {
    let Some(writer) = writers::only(tables, file)? else { return Ok(None) };
    Ok(reported(tables, file)?.map(|written| (writer, written)))
}

/// The width with which a bar or a fencing token sets out. The file's first group may name a greater one.
///
/// That group may have lost the width if it has been suspect since the file was made or last cut.
pub fn least_width(tables: &Tables, file: FileId, layout: &Layout) -> Result<Width, Error> {
    Ok(match reported(tables, file)? {
        Some(written) => layout.width_for(written.reach.end),
        None if cluster::predates_suspicion(tables, cluster::generation(tables, file)?)? => Width::All,
        None => Width::First,
    })
}

/// What the file's last cut and its ended writers have left.
pub fn reported(tables: &Tables, file: FileId) -> Result<Option<Written>, Error> {
    let Some((written, since)) = tables.get(SIZES, &file.0)? else { return Ok(None) };
    Ok((since == cluster::least_generation(tables)?).then_some(written))
}

/// For a file that has just been made or truncated. The service must know of all its writers.
pub fn begin(tables: &mut Tables, file: FileId, reach: Reach) -> Result<(), Error> {
    let row = (Written { reach, ..Written::default() }, cluster::least_generation(tables)?);
    tables.put(SIZES, &file.0, &row);
    Ok(())
}

/// Takes in the report of a writer that has ended, or its lack of one.
pub fn note_end(tables: &mut Tables, file: FileId, report: Option<Written>) -> Result<(), Error> {
    let Some((old, since)) = tables.get(SIZES, &file.0)? else { return Ok(()) };
    match report.map(|report| old.merge(report)) {
        Some(new) if new == old => {}
        Some(new) => tables.put(SIZES, &file.0, &(new, since)),
        None if sabotaged(Sabotage::KeepUnreportedSize) => {}
        None => tables.delete(SIZES, &file.0),
    }
    Ok(())
}
