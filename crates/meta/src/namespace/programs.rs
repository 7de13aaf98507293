//! The files that programs run from, which nobody may write: see [`Run`].

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::namespace::{Hold, LeaseId, Refusal, Run};

use super::schema::Node;
use super::{Stop, holds, require, writers};

/// By file, lease and hold. A row ends with its hold.
const RUNS: Table<(u64, u64, u64), ()> = Table::new(91);

pub fn start(tables: &mut Tables, call: Run) -> Result<(), Stop> {
    require(!writers::has_any(tables, call.file)?, Refusal::TextBusy)?;
    run(tables, call)
}

pub fn run(tables: &mut Tables, Run { file, hold, is_writer }: Run) -> Result<(), Stop> {
    holds::check(tables, hold)?;
    let node = Node::load(tables, file)?;
    node.layout()?;
    let is_written = match is_writer {
        true => {
            writers::has_other_live_writer(tables, file, hold.lease)? || writers::needs_fence(tables, &node)?
        }
        false => writers::has_live_writer(tables, file)?,
    };
    require(!is_written, Refusal::TextBusy)?;
    // As write-only, it ends nobody's permit to buffer. The program's own open does that.
    holds::take(tables, hold, file, true)?;
    tables.put(RUNS, &(file.0, hold.lease.0, hold.id.0), &());
    Ok(())
}

/// Refuses a writer or a truncate while a program runs from the file. A lease that is lapsing may keep its holds for long.
pub fn check_change(tables: &Tables, file: FileId) -> Result<(), Stop> {
    for row in tables.range(RUNS, (file.0, 0, 0)..=(file.0, u64::MAX, u64::MAX)) {
        if holds::exists(tables, LeaseId(row?.0.1))? {
            // No program runs beside a writer, so the hold is that writer's own.
            let is_merge = writers::has_live_writer(tables, file)?;
            require(false, if is_merge { Refusal::Merging(file) } else { Refusal::TextBusy })?;
        }
    }
    Ok(())
}

/// For any hold that ends.
pub fn end(tables: &mut Tables, file: FileId, hold: Hold) -> Result<(), Error> {
    let key = (file.0, hold.lease.0, hold.id.0);
    if tables.get(RUNS, &key)?.is_some() {
        tables.delete(RUNS, &key);
    }
    Ok(())
}
