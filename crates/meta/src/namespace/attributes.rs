//! Changes to an inode: chmod, chown, utimens, truncate, and a directory's default striping.

use engine::Tables;
use layout::{GroupId, MAX_FILE_SIZE};
use protocol::namespace::{
    Body, Changes, Inode, Permissions, RaiseBar, Refusal, SetAttributes, SetStriping, SetTime, SetUnderLock,
    Time,
};
use protocol::size::Reach;
use protocol::{Generation, Sabotage, Timestamp, sabotaged};

use super::schema::{Detail, Directory, Node};
use super::{Edit, Stop, holds, make, permits, programs, require, sizes, writers};
use crate::cluster;
use crate::rollback::history;

pub fn set(edit: &mut Edit, call: SetAttributes) -> Result<Inode, Stop> {
    let Changes { size, atime, mtime, .. } = call.changes;
    let mut node = Node::load(edit.tables, call.id)?;
    let wanted @ Permissions { mode, uid, gid, .. } =
        edit.caller.may_change(&node.protection(edit.tables)?, &call.changes, call.open_for_writing)?;
    if wanted.adds_set_id(&node.attributes) && edit.guards_set_id {
        writers::check_excluded(edit.tables, call.id, call.token)?;
    }
    let atime = resolve(atime, edit.now)?;
    let mtime = resolve(mtime.or(size.map(|_| SetTime::Now)), edit.now)?;
    if mtime.is_some() && size.is_none() && edit.orders_times {
        programs::check_change(edit.tables, call.id)?;
        permits::check_truncate(edit.tables, call.id, call.lease)?;
    }
    super::quota::check_chown(edit, &node, (uid, gid))?;
    let cut = size.map(|size| truncate(edit, &node, &call, size)).transpose()?;

    size.map(|size| super::promises::cut(edit.tables, call.id, size)).transpose()?;

    let attributes = &mut node.attributes;
    if let Detail::File { has_changed_owner, .. } = &mut node.detail {
        *has_changed_owner |= uid != attributes.uid;
    }
    (attributes.mode, attributes.uid, attributes.gid) = (mode, uid, gid);
    attributes.atime = atime.unwrap_or(attributes.atime);
    attributes.mtime = mtime.unwrap_or(attributes.mtime);
    if let (Some(_), Detail::File { mtime_order, .. }) = (mtime, &mut node.detail) {
        // The cut ends the stamps of earlier writes, so the order starts afresh.
        let starts_afresh = cut.is_some() && edit.orders_times;
        *mtime_order = if starts_afresh { edit.now } else { call.written.max(edit.now).max(*mtime_order) };
    }
    node.save_changed(edit);
    if call.changes.uid.or(call.changes.gid).is_some() {
        super::usage::recharge(edit.tables, call.id)?;
    }

    let mut inode = node.report(edit.tables, edit.may_permit)?;
    if let (Some(generation), Body::File(contents)) = (cut, &mut inode.body) {
        contents.generation = generation;
    }
    Ok(inode)
}

/// The check is made here, as the change is applied, because a request may be held up anywhere before that.
pub fn set_under_lock(edit: &mut Edit, call: SetUnderLock) -> Result<Inode, Stop> {
    if !sabotaged(Sabotage::AcceptLateTruncate) {
        holds::check(edit.tables, call.hold)?;
    }
    set(edit, call.change)
}

pub fn set_striping(edit: &mut Edit, call: SetStriping) -> Result<(), Stop> {
    let mut node = Node::load(edit.tables, call.directory)?;
    edit.caller.must_own(&node.attributes)?;
    node.detail = Detail::Directory(Directory { striping: call.striping, ..node.directory()? });
    make::choose_layout(edit.tables, call.striping)?;
    node.save_changed(edit);
    Ok(())
}

/// The groups that the file is known to have reached or will reach, if the truncate that a bar is wanted for would be allowed as things stand.
///
/// Permits are recalled before the bar is raised, because it would hold back the buffers that the recall waits for.
pub fn check_bar(tables: &Tables, call: &RaiseBar) -> Result<Vec<GroupId>, Stop> {
    let (node, changes) =
        (Node::load(tables, call.id)?, Changes { size: Some(call.size), ..Changes::default() });
    let layout = node.layout()?;
    if !sabotaged(Sabotage::TrustCaller) {
        call.caller.may_change(&node.protection(tables)?, &changes, call.open_for_writing)?;
    }
    require(call.size <= MAX_FILE_SIZE, Refusal::TooLarge)?;
    // A restore can bring back the inode of a file that has a tombstone.
    require(!cluster::is_buried(tables, call.id)?, Refusal::NotFound)?;
    if let Some(lease) = call.lease {
        require(history::era(tables)?.contains(lease.0) && holds::exists(tables, lease)?, Refusal::Lapsed)?;
    }
    programs::check_change(tables, call.id)?;
    permits::check_truncate(tables, call.id, call.lease)?;
    // The fence comes before the bar, so that nothing of a lapsed writer lands after the cut.
    require(!writers::needs_fence(tables, &node)?, Refusal::Unfenced)?;
    if let Some(lease) = call.lease.filter(|_| !call.has_fenced) {
        require(!writers::has_other_live_writer(tables, call.id, lease)?, Refusal::Unfenced)?;
    }
    Ok(layout.groups_within(sizes::least_width(tables, call.id, layout)?.max(layout.width_for(call.size))))
}

fn truncate(edit: &mut Edit, file: &Node, call: &SetAttributes, size: u64) -> Result<Generation, Stop> {
    require(size <= MAX_FILE_SIZE, Refusal::TooLarge)?;
    file.layout()?;
    if let Some(generation) = cluster::shared_cut(edit.tables, call.id, call.bar, size)? {
        return Ok(generation);
    }
    permits::check_truncate(edit.tables, call.id, call.lease)?;
    let generation = cluster::truncate(edit.tables, call.id, call.bar, size)??;
    let knows_writers = !writers::may_be_forgotten(edit.tables, file)?;
    super::allocation::note_cut(edit.tables, call.id, size, knows_writers)?;
    super::claims::note_cut(edit.tables, call.id, size, sizes::reported(edit.tables, call.id)?.is_some())?;
    if edit.keeps_sizes && knows_writers {
        sizes::begin(edit.tables, call.id, Reach { generation, end: size })?;
    }
    Ok(generation)
}

fn resolve(time: Option<SetTime>, now: Timestamp) -> Result<Option<Time>, Refusal> {
    match time {
        None => Ok(None),
        Some(SetTime::Now) => Ok(Some(now.into())),
        Some(SetTime::At(time)) => require(time.is_valid(), Refusal::Invalid).map(|()| Some(time)),
    }
}
