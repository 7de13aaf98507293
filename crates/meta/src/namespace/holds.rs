//! The committed half of leases: which exist, and which files they hold open.
//!
//! A hold always belongs to a lease that exists, and names a file that has not been buried. It is in both
//! `HOLDS` and `HOLDERS`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use engine::Tables;
use protocol::allocation::Footprint;
use protocol::namespace::{
    Access, BeginLease, Body, Changes, Close, Hold, HoldId, LeaseId, Open, Opened, Refusal, Retake,
    SetAttributes,
};
use protocol::{FileId, Timestamp};

use super::schema::{HOLDERS, HOLDS, INODES, LEASES, Node};
use super::{Edit, Stop, attributes, limbo, permits, programs, remove, reopened, require, writers};
use crate::cluster;

pub fn begin_lease(edit: &mut Edit, call: BeginLease) -> Result<LeaseId, Stop> {
    let lease = super::ids::take_lease(edit.tables)?;
    edit.tables.put(LEASES, &lease.0, &true);
    retake(edit, Retake { lease, holds: call.holds })?;
    Ok(lease)
}

pub fn retake(edit: &mut Edit, Retake { lease, holds }: Retake) -> Result<(), Stop> {
    require(exists(edit.tables, lease)?, Refusal::Lapsed)?;
    for (id, file) in holds {
        let hold = Hold { lease, id };
        let is_file = edit.tables.get(INODES, &file.0)?.is_some_and(|node| node.layout().is_ok());
        if is_file && is_unused(edit.tables, hold)? {
            reopened::note(edit.tables, file)?;
            super::recode::cancel(edit.tables, file)?;
            take(edit.tables, hold, file, false)?;
        }
    }
    Ok(())
}

pub fn begin_lapse(edit: &mut Edit, lease: LeaseId) -> Result<(), Stop> {
    super::lost_buffers::note_lapse(edit.tables, lease)?;
    super::lapses::note(edit.tables, edit.now)?;
    super::old_sessions::note_lapse(edit.tables, lease)?;
    lapse_in_part(edit, lease, &BTreeSet::new(), &BTreeSet::new())
}

pub fn lapse(edit: &mut Edit, lease: LeaseId) -> Result<(), Stop> {
    let rows: Vec<_> =
        edit.tables.range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX)).collect::<Result<_, _>>()?;
    for ((_, id), file) in rows {
        let Some(file) = file else { continue };
        let hold = Hold { lease, id: HoldId(id) };
        writers::lapse(edit.tables, file, hold)?;
        permits::abandon(edit.tables, file, hold)?;
    }
    end_lease(edit, lease)
}

/// Takes from a lease its permits on the `settled` files, and its holds too but for the `kept` ones. No leader can take
/// its client back after this, so it ends with [`lapse`].
pub fn lapse_in_part(
    edit: &mut Edit,
    lease: LeaseId,
    settled: &BTreeSet<FileId>,
    kept: &BTreeSet<FileId>,
) -> Result<(), Stop> {
    require(edit.tables.get(LEASES, &lease.0)?.is_some(), Refusal::Lapsed)?;
    let rows: Vec<_> =
        edit.tables.range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX)).collect::<Result<_, _>>()?;
    super::mounts::note_lapse(edit.tables, lease, edit.now)?;
    edit.tables.put(LEASES, &lease.0, &false);
    for ((_, id), file) in rows {
        let Some(file) = file else { continue };
        let hold = Hold { lease, id: HoldId(id) };
        writers::lapse(edit.tables, file, hold)?;
        if !settled.contains(&file) {
            continue;
        }
        permits::abandon(edit.tables, file, hold)?;
        if kept.contains(&file) {
            permits::end(edit.tables, file, hold)?;
        } else {
            release(edit.tables, hold, Some(file))?;
        }
    }
    Ok(())
}

/// The holds on a deleted file, if it would be buried without them. Otherwise none.
pub fn last_holds(tables: &Tables, file: FileId) -> Result<Vec<Hold>, engine::Error> {
    let is_deleted = tables
        .get(INODES, &file.0)?
        .is_some_and(|node| node.attributes.links == 0 && !node.attributes.is_trashed());
    if !is_deleted || limbo::contains(tables, file)? {
        return Ok(Vec::new());
    }
    holds_on(tables, file)
}

fn holds_on(tables: &Tables, file: FileId) -> Result<Vec<Hold>, engine::Error> {
    let rows = tables.range(HOLDERS, (file.0, false, 0, 0)..=(file.0, true, u64::MAX, u64::MAX));
    rows.map(|row| row.map(|((_, _, lease, id), ())| Hold { lease: LeaseId(lease), id: HoldId(id) }))
        .collect()
}

/// All the holds go or none, so the file is buried in this step, and its locks pass to nobody.
pub fn bury_abandoned(edit: &mut Edit, file: FileId, lapsing: &BTreeSet<LeaseId>) -> Result<(), Stop> {
    let holds = last_holds(edit.tables, file)?;
    if holds.iter().all(|hold| lapsing.contains(&hold.lease)) {
        holds.into_iter().try_for_each(|hold| release(edit.tables, hold, Some(file)))?;
    }
    Ok(())
}

pub fn end_lease(edit: &mut Edit, lease: LeaseId) -> Result<(), Stop> {
    let rows: Vec<_> =
        edit.tables.range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX)).collect::<Result<_, _>>()?;
    for ((_, id), file) in rows {
        release(edit.tables, Hold { lease, id: HoldId(id) }, file)?;
    }
    super::mounts::note_end(edit.tables, lease)?;
    edit.tables.delete(LEASES, &lease.0);
    Ok(())
}

pub fn open(edit: &mut Edit, call: Open) -> Result<Opened, Stop> {
    let Open { id, access, truncate, hold, intent, bar } = call;
    check(edit.tables, hold)?;
    let node = Node::load(edit.tables, id)?;
    node.layout()?;
    edit.caller
        .may_access(&node.protection(edit.tables)?, if truncate { access | Access::WRITE } else { access })?;
    if intent.is_writer {
        programs::check_change(edit.tables, id)?;
    }
    let usage = permits::usage_of(edit.tables, intent, &node)?;
    let inode = if truncate {
        let (changes, written) = (Changes { size: Some(0), ..Changes::default() }, Timestamp::default());
        attributes::set(
            edit,
            SetAttributes {
                id,
                changes,
                written,
                open_for_writing: true,
                lease: Some(hold.lease),
                bar,
                token: None,
            },
        )?
    } else {
        node.clone().report(edit.tables, edit.may_permit)?
    };
    reopened::note(edit.tables, id)?;
    super::recode::cancel(edit.tables, id)?;
    take(edit.tables, hold, id, usage.write_only)?;
    // A permit's holder must not be surprised by a cut, and a bar may be that of a dead caller on the same client, whose
    // request is still on its way. An open that truncates waits for its own cut.
    let own_cut = match &inode.body {
        Body::File(contents) if truncate => Some(contents.generation),
        _ => None,
    };
    let may_be_cut = usage.wanted.is_some()
        && cluster::truncate_under_way(edit.tables, id)?.is_some_and(|cut| Some(cut) != own_cut);
    let grant = permits::grant(edit, id, hold, usage.wanted.filter(|_| !may_be_cut))?;
    let token = writers::open(edit.tables, &node, hold, intent)?;
    let is_written_elsewhere = writers::has_other_live_writer(edit.tables, id, hold.lease)?;
    let headrooms = super::quota::headrooms(edit.tables, token.map(|_| id).as_slice(), edit.now)?;
    Ok(Opened { inode, existed: true, grant, token, is_written_elsewhere, headrooms })
}

pub fn close(edit: &mut Edit, call: Close, mut footprints: BTreeMap<HoldId, Footprint>) -> Result<(), Stop> {
    let lease = call.lease;
    require(exists(edit.tables, lease)?, Refusal::Lapsed)?;
    for id in call.holds {
        match edit.tables.get(HOLDS, &(lease.0, id.0))? {
            Some(Some(file)) => {
                let report = call.written.get(&id).map(|&written| (written, footprints.remove(&id)));
                writers::take(edit.tables, file, Hold { lease, id }, report)?;
                release(edit.tables, Hold { lease, id }, Some(file))?
            }
            // The client gave up on an open that may yet arrive. This row refuses it.
            _ => edit.tables.put(HOLDS, &(lease.0, id.0), &None),
        }
    }
    Ok(())
}

/// Refuses a hold that could not be taken.
pub fn check(tables: &Tables, hold: Hold) -> Result<(), Stop> {
    require(exists(tables, hold.lease)?, Refusal::Lapsed)?;
    Ok(require(is_unused(tables, hold)?, Refusal::Invalid)?)
}

/// Whether the lease has neither ended nor lapsed in part.
pub fn exists(tables: &Tables, lease: LeaseId) -> Result<bool, engine::Error> {
    Ok(tables.get(LEASES, &lease.0)? == Some(true))
}

/// Whether the lease has been given back, or its lapse is over.
pub fn has_ended(tables: &Tables, lease: LeaseId) -> Result<bool, engine::Error> {
    Ok(tables.get(LEASES, &lease.0)?.is_none())
}

/// Adds a lease of the era before, which stands for those that the service has forgotten. Nobody renews it.
pub fn begin_era(tables: &mut Tables, era: protocol::history::Era) {
    tables.put(LEASES, &(era.base() - 1), &true);
}

pub fn has_lease_below(tables: &Tables, id: u64) -> Result<bool, engine::Error> {
    Ok(tables.range(LEASES, ..id).next().transpose()?.is_some())
}

pub fn leases(tables: &Tables) -> Result<Vec<LeaseId>, engine::Error> {
    tables.range(LEASES, ..).map(|row| Ok(LeaseId(row?.0))).collect()
}

/// The files that a lease holds open.
pub fn files_of(tables: &Tables, lease: LeaseId) -> Result<Vec<FileId>, engine::Error> {
    let rows = tables.range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX));
    rows.filter_map(|row| row.map(|(_, file)| file).transpose()).collect()
}

/// Whether a lease has at least so many holds.
pub fn has_holds(tables: &Tables, lease: LeaseId, count: usize) -> Result<bool, engine::Error> {
    Ok(tables.range(HOLDS, (lease.0, 0)..=(lease.0, u64::MAX)).nth(count - 1).transpose()?.is_some())
}

/// Who has what open.
pub fn all(tables: &Tables) -> Result<Vec<(FileId, LeaseId)>, engine::Error> {
    tables
        .range(HOLDERS, ..)
        .map(|row| row.map(|((file, _, lease, _), ())| (FileId(file), LeaseId(lease))))
        .collect()
}

/// The clients that have a file open.
pub fn holders(tables: &Tables, file: FileId) -> Result<BTreeSet<LeaseId>, engine::Error> {
    let rows = tables.range(HOLDERS, (file.0, false, 0, 0)..=(file.0, true, u64::MAX, u64::MAX));
    rows.map(|row| Ok(LeaseId(row?.0.2))).collect()
}

pub fn is_held(tables: &Tables, file: FileId) -> Result<bool, engine::Error> {
    let mut holders = tables.range(HOLDERS, (file.0, false, 0, 0)..=(file.0, true, u64::MAX, u64::MAX));
    Ok(holders.next().transpose()?.is_some())
}

pub fn is_held_by(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, engine::Error> {
    Ok(has_hold(tables, file, false, lease.0..=lease.0)? || has_hold(tables, file, true, lease.0..=lease.0)?)
}

pub fn is_held_by_another(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, engine::Error> {
    let below = lease.0.checked_sub(1).map(|last| 0..=last);
    let above = lease.0.checked_add(1).map(|first| first..=u64::MAX);
    for others in below.into_iter().chain(above) {
        if has_hold(tables, file, false, others.clone())? || has_hold(tables, file, true, others)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether any hold on the file is not write-only.
pub fn has_reader(tables: &Tables, file: FileId) -> Result<bool, engine::Error> {
    has_hold(tables, file, false, 0..=u64::MAX)
}

fn has_hold(
    tables: &Tables,
    file: FileId,
    write_only: bool,
    leases: RangeInclusive<u64>,
) -> Result<bool, engine::Error> {
    let (first, last) = leases.into_inner();
    let mut holders =
        tables.range(HOLDERS, (file.0, write_only, first, 0)..=(file.0, write_only, last, u64::MAX));
    Ok(holders.next().transpose()?.is_some())
}

pub fn is_unused(tables: &Tables, hold: Hold) -> Result<bool, engine::Error> {
    Ok(tables.get(HOLDS, &(hold.lease.0, hold.id.0))?.is_none())
}

pub fn take(tables: &mut Tables, hold: Hold, file: FileId, write_only: bool) -> Result<(), engine::Error> {
    tables.put(HOLDS, &(hold.lease.0, hold.id.0), &Some(file));
    tables.put(HOLDERS, &(file.0, write_only, hold.lease.0, hold.id.0), &());
    super::usage::note_hold(tables, file)
}

/// Changes whether a hold is write-only.
pub fn redeclare(
    tables: &mut Tables,
    hold: Hold,
    file: FileId,
    write_only: bool,
) -> Result<(), engine::Error> {
    delete_holder(tables, hold, file)?;
    take(tables, hold, file, write_only)
}

/// For a hold that exists.
pub fn is_write_only(tables: &Tables, hold: Hold, file: FileId) -> Result<bool, engine::Error> {
    Ok(tables.get(HOLDERS, &(file.0, false, hold.lease.0, hold.id.0))?.is_none())
}

fn delete_holder(tables: &mut Tables, hold: Hold, file: FileId) -> Result<(), engine::Error> {
    let write_only = is_write_only(tables, hold, file)?;
    tables.delete(HOLDERS, &(file.0, write_only, hold.lease.0, hold.id.0));
    Ok(())
}

fn release(tables: &mut Tables, hold: Hold, file: Option<FileId>) -> Result<(), Stop> {
    tables.delete(HOLDS, &(hold.lease.0, hold.id.0));
    let Some(file) = file else { return Ok(()) };
    end_uses(tables, hold, file)?;
    remove::bury_if_dead(tables, file)
}

/// Ends every hold on a file, and does not bury it.
pub fn release_all(tables: &mut Tables, file: FileId) -> Result<(), engine::Error> {
    for hold in holds_on(tables, file)? {
        tables.delete(HOLDS, &(hold.lease.0, hold.id.0));
        end_uses(tables, hold, file)?;
    }
    Ok(())
}

fn end_uses(tables: &mut Tables, hold: Hold, file: FileId) -> Result<(), engine::Error> {
    delete_holder(tables, hold, file)?;
    writers::take(tables, file, hold, None)?;
    super::runs::tidy(tables, file)?;
    programs::end(tables, file, hold)?;
    permits::end(tables, file, hold)
}
