//! Settings, and how an entry comes into the trash and leaves it for good.
//!
//! Ages count by a clock of the trash's own, which only committed ticks advance. The time of day merely places a deletion
//! between two ticks, so a wrong one moves an entry's end by [`STEP_MAX`] at most.

use std::time::Duration;

use engine::{Error, Tables};
use protocol::namespace::trash::{DiscardTrash, MAX_BATCH, SetTrash, TrashId};
use protocol::namespace::{Access, InodeFlags, Kind, Place, ROOT, Refusal};
use protocol::{FileId, Sabotage, Timestamp, sabotaged};

use super::gaps::{self, Cause};
use super::tables::{
    self, BY_AGE, Bin, DEPTH_MAX, ITEMS, Item, PAST_SETTINGS, POLICIES, POLICY_KEYS, POLICY_OWNERS, Policy,
    STATE, State, millis,
};
use crate::cluster;
use crate::namespace::schema::{Detail, Node};
use crate::namespace::{Edit, Stop, answer, promises, remove, require, restored, rules};

/// The most that one tick advances the clock.
pub const STEP_MAX: Duration = Duration::from_secs(60);
/// The most entries that one of the leader's commands drops.
pub const DROPS_MAX: usize = 256;
/// The policy of [`take_in_unasked`]. No bin and no spare key is this high. Those above it are for past settings, by their times.
const UNASKED_POLICY: Bin = 1 << 63;
const UNASKED_KEEP: Duration = Duration::from_secs(7 * 24 * 3600);

pub fn set(edit: &mut Edit, SetTrash { top, keep }: SetTrash) -> Result<(), Stop> {
    let node = Node::load(edit.tables, top)?;
    node.directory()?;
    edit.caller.must_own(&node.attributes)?;
    let bin = tables::bin_of(edit.tables, top)?;
    remember_longer_setting(edit.tables, bin, keep.unwrap_or_default())?;
    let Some(keep) = keep else { return Ok(turn_off(edit.tables, bin)?) };
    start_clock(edit.tables, edit.now)?;
    let mut key = tables::policy_key(edit.tables, bin)?;
    // The entries that are there, other users' among them, were promised the longer time.
    if edit.tables.get(POLICIES, &key)?.is_some_and(|old| old.keep > keep) && rules::are_adopted(edit.tables)?
    {
        turn_off(edit.tables, bin)?;
        key = tables::spare_policy_key(edit.tables)?;
        edit.tables.put(POLICY_KEYS, &bin, &key);
        edit.tables.put(POLICY_OWNERS, &key, &bin);
    }
    edit.tables.put(POLICIES, &key, &Policy { keep, is_on: true });
    Ok(lengthen_earlier(edit.tables, bin, keep)?)
}

/// Call it before a bin's setting changes to `next`. Entries below it may be under other policies, and count on its time.
fn remember_longer_setting(tables: &mut Tables, bin: Bin, next: Duration) -> Result<(), Error> {
    let present = tables.get(POLICIES, &tables::policy_key(tables, bin)?)?;
    if let Some(Policy { keep, .. }) = present.filter(|it| it.is_on && it.keep > next)
        && rules::are_adopted(tables)?
        && let Some(&(oldest, _)) = tables::entries_from(tables, TrashId(0), 1)?.first()
    {
        forget_past_settings(tables, bin, |last, earlier| last < oldest.0 || earlier <= keep)?;
        let key = (bin, tables::state(tables)?.last_id);
        let keep = tables.get(PAST_SETTINGS, &key)?.unwrap_or(keep);
        tables.put(PAST_SETTINGS, &key, &keep);
    }
    Ok(())
}

fn forget_past_settings(
    tables: &mut Tables,
    bin: Bin,
    is_moot: impl Fn(u64, Duration) -> bool,
) -> Result<(), Error> {
    let rows: Vec<_> = tables.range(PAST_SETTINGS, (bin, 0)..=(bin, u64::MAX)).collect::<Result<_, _>>()?;
    for (key, _) in rows.into_iter().filter(|&((_, last), keep)| is_moot(last, keep)) {
        tables.delete(PAST_SETTINGS, &key);
    }
    Ok(())
}

/// Call it before a policy is added. The clock stands still while there is none.
fn start_clock(tables: &mut Tables, now: Timestamp) -> Result<(), Error> {
    if tables.range(POLICIES, ..).next().transpose()?.is_none() {
        let state = tables::state(tables)?;
        tables.put(STATE, &(), &State { ticked: now, ..state });
    }
    Ok(())
}

/// Keeps the entries of a bin's earlier settings for at least this long.
fn lengthen_earlier(tables: &mut Tables, bin: Bin, keep: Duration) -> Result<(), Error> {
    let spare: Vec<_> = tables.range(POLICY_OWNERS, ..).collect::<Result<_, _>>()?;
    for key in spare.into_iter().filter(|&(_, owner)| owner == bin).map(|(key, _)| key).chain([bin]) {
        if let Some(policy) = tables.get(POLICIES, &key)?.filter(|it| it.keep < keep) {
            tables.put(POLICIES, &key, &Policy { keep, ..policy });
        }
    }
    Ok(())
}

fn turn_off(tables: &mut Tables, bin: Bin) -> Result<(), Error> {
    let key = tables::policy_key(tables, bin)?;
    if let Some(policy) = tables.get(POLICIES, &key)? {
        tables.put(POLICIES, &key, &Policy { is_on: false, ..policy });
    }
    if key != bin {
        tables.delete(POLICY_KEYS, &bin);
    }
    Ok(())
}

/// The policy that keeps what is deleted from a live directory, and for how long.
pub fn policy_over(tables: &Tables, mut directory: FileId) -> Result<Option<(Bin, Duration)>, Stop> {
    loop {
        let key = tables::policy_key(tables, tables::bin_of(tables, directory)?)?;
        if let Some(Policy { keep, is_on: true }) = tables.get(POLICIES, &key)? {
            return Ok((!keep.is_zero()).then_some((key, keep)));
        }
        if directory == ROOT {
            return Ok(None);
        }
        directory = Node::load(tables, directory)?.directory()?.parent;
    }
}

/// A time for which entries are to be kept.
struct Promise {
    /// The last [`TrashId`] that it covers so far.
    last: u64,
    keep: Duration,
    /// The policy under which an entry gets that time.
    policy: Bin,
}

/// The longest time that an entry has been promised, and a policy for that.
fn longest_promise(tables: &Tables, id: TrashId, bin: Bin) -> Result<Option<(Bin, Duration)>, Stop> {
    Ok(promises_to(tables, id, bin)?.into_iter().map(|it| (it.policy, it.keep)).max_by_key(|&(_, keep)| keep))
}

/// What a bin's entries from `id` on have been promised. It goes up to the nearest setting of a live directory, which counts
/// even if it was made after the deletion. So do the past settings on the way, and those of removed directories.
fn promises_to(tables: &Tables, id: TrashId, mut bin: Bin) -> Result<Vec<Promise>, Stop> {
    let (mut promises, newest) = (Vec::new(), tables::last_id(tables)?.0);
    for _ in 0..=DEPTH_MAX {
        for row in tables.range(PAST_SETTINGS, (bin, id.0)..=(bin, u64::MAX)) {
            let ((_, last), keep) = row?;
            promises.push(Promise {
                last,
                keep,
                policy: UNASKED_POLICY + millis(keep).clamp(1, UNASKED_POLICY - 2),
            });
        }
        let (key, directory) = (tables::policy_key(tables, bin)?, tables::directory_of(tables, bin)?);
        let setting = tables.get(POLICIES, &key)?.filter(|policy| policy.is_on);
        promises.extend(setting.map(|policy| Promise { last: newest, keep: policy.keep, policy: key }));
        let node = tables::load(tables, directory)?;
        let (parent, is_removed) = (node.directory()?.parent, node.attributes.is_trashed());
        if directory == ROOT || setting.is_some() && !is_removed {
            break;
        }
        bin = if is_removed { parent.0 } else { tables::bin_of(tables, parent)? };
    }
    Ok(promises)
}

/// Makes a change to a directory's setting or place, and stores each promise to the entries below it that the change has broken.
///
/// An entry's time is looked up only when it is about to expire. Say that `a/sub/result` is deleted, and `a` is then told to keep
/// entries for a day. If `sub` gets a shorter setting, or is moved out of `a`, [`promises_to`] no longer reaches `a`. So that
/// change leaves the day on `sub` as a past setting. A move under one and the same setting stores nothing.
pub fn keeping_times<T>(
    edit: &mut Edit,
    directory: FileId,
    change: impl FnOnce(&mut Edit) -> Result<T, Stop>,
) -> Result<T, Stop> {
    if !rules::keeps_inherited_times(edit.tables)? {
        return change(edit);
    }
    let Some(&(oldest, _)) = tables::entries_from(edit.tables, TrashId(0), 1)?.first() else {
        return change(edit);
    };
    let bin = tables::bin_of(edit.tables, directory)?;
    // If the directory does not exist, the change gives that refusal itself.
    let promises = |tables: &Tables| answer(promises_to(tables, oldest, bin)).map(Result::unwrap_or_default);
    let earlier = promises(edit.tables)?;
    let outcome = change(edit)?;
    let mut kept = promises(edit.tables)?;
    for promise in earlier.into_iter().filter(|promise| !promise.keep.is_zero()) {
        if !kept.iter().any(|other| other.last >= promise.last && other.keep >= promise.keep) {
            let is_moot = |last, keep| last < oldest.0 || last <= promise.last && keep <= promise.keep;
            forget_past_settings(edit.tables, bin, is_moot)?;
            edit.tables.put(PAST_SETTINGS, &(bin, promise.last), &promise.keep);
            kept.push(promise);
        }
    }
    Ok(outcome)
}

/// For an inode that has just lost a name: keeps it if that was its last, and a policy asks for that.
pub fn take_in(edit: &mut Edit, place: &Place, node: Node) -> Result<(), Stop> {
    if !tables::is_in_use(edit.tables)? {
        return Ok(());
    }
    let (inode, bin) = (node.attributes.id, tables::bin_of(edit.tables, place.parent)?);
    if rules::are_adopted(edit.tables)? {
        tables::supersede(edit.tables, bin, &place.name)?;
    }
    if node.attributes.links > 0 {
        return Ok(());
    }
    let policy = match node.attributes.kind {
        Kind::Directory => policy_for_directory(edit.tables, inode)?,
        _ => policy_over(edit.tables, place.parent)?.map(|(policy, _)| policy),
    };
    let policy = match policy {
        Some(policy) if !has_lost_bytes(edit.tables, &node)? => policy,
        _ if node.attributes.kind == Kind::Directory => return Ok(end_bin(edit.tables, inode)?),
        _ => return Ok(()),
    };
    Ok(add_entry(edit.tables, place, node, policy, edit.now, edit.caller.uid)?)
}

/// Keeps a file that has just lost its last name for [`UNASKED_KEEP`] at least, though no policy asks for that.
pub fn take_in_unasked(
    tables: &mut Tables,
    place: &Place,
    node: Node,
    now: Timestamp,
    deleted_by: u32,
) -> Result<(), Error> {
    start_clock(tables, now)?;
    tables.put(POLICIES, &UNASKED_POLICY, &Policy { keep: UNASKED_KEEP, is_on: false });
    if !node.attributes.is_trashed() {
        return add_entry(tables, place, node, UNASKED_POLICY, now, deleted_by);
    }
    // A policy has just taken it in.
    let id = tables::state(tables)?.last_id;
    if let Some(item) = tables.get(ITEMS, &id)?.filter(|item| item.inode == node.attributes.id)
        && tables.get(POLICIES, &item.policy)?.is_some_and(|policy| policy.keep < UNASKED_KEEP)
    {
        item.refile(tables, TrashId(id), UNASKED_POLICY);
    }
    Ok(())
}

fn add_entry(
    tables: &mut Tables,
    place: &Place,
    mut node: Node,
    policy: Bin,
    now: Timestamp,
    deleted_by: u32,
) -> Result<(), Error> {
    let (inode, bin, state) =
        (node.attributes.id, tables::bin_of(tables, place.parent)?, tables::state(tables)?);
    node.attributes.flags.insert(InodeFlags::TRASHED);
    if let Detail::Directory(directory) = &mut node.detail {
        directory.parent = FileId(bin);
    }
    node.save(tables);
    promises::cut(tables, inode, 0)?;

    let since_tick = now.0.checked_sub(state.ticked.0).map_or(STEP_MAX, Duration::from_nanos);
    let since = state.clock + millis(since_tick.min(STEP_MAX));
    // Restored tables give out numbers again, and a new deletion must not fall under an old pin.
    let pinned = restored::pinned_up_to(tables, inode)?.unwrap_or_default();
    let (name, last_id) = (place.name.clone(), state.last_id.max(pinned.0) + 1);
    let item = Item { inode, bin, name, policy, since, deleted: now, deleted_by };
    item.insert(tables, TrashId(last_id));
    tables.put(STATE, &(), &State { last_id, ..state });
    Ok(())
}

/// A directory with entries is kept even under no policy, because it is the way to them.
fn policy_for_directory(tables: &Tables, directory: FileId) -> Result<Option<Bin>, Stop> {
    if let Some((policy, _)) = policy_over(tables, directory)? {
        return Ok(Some(policy));
    }
    let entry = tables::first_in(tables, tables::bin_of(tables, directory)?)?;
    entry.map(|id| Ok(Item::load(tables, id)?.policy)).transpose()
}

/// Metadata from a backup can have the inode of a file that the servers have freed since.
pub fn has_lost_bytes(tables: &Tables, node: &Node) -> Result<bool, Error> {
    Ok(node.attributes.kind == Kind::File && cluster::is_buried(tables, node.attributes.id)?)
}

/// For a directory that is gone for good.
fn end_bin(tables: &mut Tables, directory: FileId) -> Result<(), Error> {
    let bin = tables::bin_of(tables, directory)?;
    turn_off(tables, bin)?;
    forget_past_settings(tables, bin, |_, _| true)?;
    gaps::forget(tables, bin)?;
    tables::pass_bin_on(tables, directory, None)
}

pub fn tick(edit: &mut Edit, step: Duration) -> Result<(), Stop> {
    let state = tables::state(edit.tables)?;
    let step = match sabotaged(Sabotage::AgeTrashByTimeOfDay) {
        true => Duration::from_nanos(edit.now.0.saturating_sub(state.ticked.0)),
        false => step.min(STEP_MAX),
    };
    let clock = state.clock + millis(step);
    edit.tables.put(STATE, &(), &State { clock, ticked: edit.now, ..state });
    Ok(())
}

/// A policy's entries whose time is up when the clock reads `clock`.
pub fn due<'a>(
    tables: &'a Tables,
    (bin, policy): (Bin, Policy),
    clock: u64,
) -> Result<impl Iterator<Item = Result<TrashId, Error>> + 'a, Error> {
    let before = clock.saturating_sub(millis(policy.keep));
    let before = if before > restored::trash_restarted_at(tables)? { before } else { 0 };
    Ok(tables.range(BY_AGE, (bin, 0, 0)..(bin, before, 0)).map(|row| row.map(|((.., id), ())| TrashId(id))))
}

/// Whether a policy is off, and has no entry left.
pub fn is_spent(tables: &Tables, (bin, policy): (Bin, Policy)) -> Result<bool, Error> {
    Ok(!policy.is_on && tables.range(BY_AGE, (bin, 0, 0)..(bin + 1, 0, 0)).next().transpose()?.is_none())
}

pub fn expire(tables: &mut Tables, bin: Bin) -> Result<(), Stop> {
    let Some(policy) = tables.get(POLICIES, &bin)? else { return Ok(()) };
    let due = due(tables, (bin, policy), tables::state(tables)?.clock)?.take(DROPS_MAX);
    for id in due.collect::<Result<Vec<_>, _>>()? {
        let item = Item::load(tables, id)?;
        match answer(longest_promise(tables, id, item.bin))?.ok().flatten() {
            Some((longer, keep)) if keep > policy.keep && longer != bin && rules::are_adopted(tables)? => {
                if tables.get(POLICIES, &longer)?.is_none() {
                    tables.put(POLICIES, &longer, &Policy { keep, is_on: false });
                }
                item.refile(tables, id, longer)
            }
            _ => _ = purge(tables, id, Some(Cause::Expiry))?,
        }
    }
    if is_spent(tables, (bin, policy))? {
        tables.delete(POLICIES, &bin);
        tables.delete(POLICY_OWNERS, &bin);
    }
    Ok(())
}

pub fn evict_before(tables: &mut Tables, end: TrashId) -> Result<(), Stop> {
    let oldest = tables.range(ITEMS, ..end.0).take(DROPS_MAX).map(|row| row.map(|(id, _)| TrashId(id)));
    let oldest = oldest.collect::<Result<_, _>>()?;
    evict(tables, oldest)
}

pub fn evict(tables: &mut Tables, entries: Vec<TrashId>) -> Result<(), Stop> {
    for id in entries {
        if tables.get(ITEMS, &id.0)?.is_some() {
            purge(tables, id, Some(Cause::Eviction))?;
        }
    }
    Ok(())
}

pub fn discard(edit: &mut Edit, DiscardTrash { top, entries }: DiscardTrash) -> Result<usize, Stop> {
    require(entries.len() <= MAX_BATCH, Refusal::Invalid)?;
    let mut discard = |id| {
        let item = Item::load(edit.tables, id)?;
        let directory = tables::directory_of(edit.tables, item.bin)?;
        tables::check_reach(edit.tables, &edit.caller, (top, directory), Access::EXECUTE)?;
        edit.caller.must_own(&tables::load(edit.tables, item.inode)?.attributes)?;
        purge(edit.tables, id, None)
    };
    entries.into_iter().map(|id| Ok(usize::from(answer(discard(id))? == Ok(true)))).sum()
}

/// Ends an entry, and returns true. One that is pinned, or a directory that still has entries, is put off instead.
///
/// A file is then like any other deleted one: it is buried once nobody has it open.
/// There is no `cause` if its owner has asked for this.
fn purge(tables: &mut Tables, id: TrashId, cause: Option<Cause>) -> Result<bool, Stop> {
    let item = Item::load(tables, id)?;
    let node = tables::load(tables, item.inode)?;
    let is_directory = node.attributes.kind == Kind::Directory;
    if restored::is_pinned(tables, id, item.inode)?
        || is_directory && tables::first_in(tables, tables::bin_of(tables, item.inode)?)?.is_some()
    {
        item.redate(tables, id, tables::state(tables)?.clock + millis(STEP_MAX));
        return Ok(false);
    }
    if is_directory {
        end_bin(tables, item.inode)?;
    }
    cause.map_or(Ok(()), |cause| gaps::note(tables, id, &item, cause))?;
    item.remove(tables, id);
    let_go(tables, node).map(|()| true)
}

/// Has an entry stand for another inode, which is marked as trashed already.
pub fn pass_entry_on(tables: &mut Tables, id: TrashId, inode: FileId) -> Result<(), Stop> {
    let item = Item::load(tables, id)?;
    let earlier = tables::load(tables, item.inode)?;
    Item { inode, ..item }.insert(tables, id);
    let_go(tables, earlier)
}

/// For an inode that has lost its entry.
fn let_go(tables: &mut Tables, mut node: Node) -> Result<(), Stop> {
    node.attributes.flags.remove(InodeFlags::TRASHED);
    node.save(tables);
    remove::bury_if_dead(tables, node.attributes.id)
}
