//! After a restore the tables are only a guess. This module corrects them by the servers' [notes](protocol::file_notes), and
//! records whether `fsck` has compared the rest. `journal/restored-tables.md` says what each table may get wrong until then.

use std::collections::{BTreeMap, BTreeSet};

use engine::{Error, Table, Tables};
use protocol::FileId;
use protocol::file_notes::FileNote;
use protocol::history::Era;
use protocol::namespace::Refusal;
use protocol::namespace::trash::TrashId;

use super::schema::{Detail, HOLDS, INODES, LIMBO, REOPENED, SALVAGED};
use super::{
    Change, Command, Edit, Node, Stop, empty_copies, holds, old_sessions, remove, require, rules, trash,
};
use crate::rollback::history;
use crate::{Leader, NotLeader, cluster};

/// The latest era whose tables `fsck` has compared with the servers, and what the trash's clock read then.
const CHECKED: Table<(), (Era, u64)> = Table::new(126);
/// By inode in the trash: its [`FileNote::left_trash`], or the entry that `fsck` has pinned.
const LEFT_TRASH: Table<u64, TrashId> = Table::new(127);
/// The last entry that [`hold_old_trash`] has pinned.
const HELD_UP_TO: Table<(), TrashId> = Table::new(217);

/// See [`protocol::cluster::GroupList::unchecked_era`].
pub fn unchecked_era(tables: &Tables) -> Result<Option<Era>, Error> {
    let checked = checked_era(tables)?;
    Ok(Some(history::era(tables)?).filter(|&era| era > checked))
}

pub fn checked_era(tables: &Tables) -> Result<Era, Error> {
    Ok(tables.get(CHECKED, &())?.unwrap_or_default().0)
}

/// No entry of the trash counts as older than this reading of its clock.
pub fn trash_restarted_at(tables: &Tables) -> Result<u64, Error> {
    Ok(tables.get(CHECKED, &())?.unwrap_or_default().1)
}

pub fn note_checked(tables: &mut Tables, era: Era) -> Result<(), Stop> {
    require(era == history::era(tables)?, Refusal::Raced)?;
    let clock = trash::clock(tables)?;
    tables.put(CHECKED, &(), &(era, clock));
    Ok(())
}

/// The last of a file's entries in the trash that is [pinned](is_pinned).
pub fn pinned_up_to(tables: &Tables, file: FileId) -> Result<Option<TrashId>, Error> {
    tables.get(LEFT_TRASH, &file.0)
}

/// Whether a file may have left the trash since it got this entry, by a change that the tables have forgotten. Such an entry
/// leaves only by being restored.
pub fn is_pinned(tables: &Tables, entry: TrashId, file: FileId) -> Result<bool, Error> {
    let last = pinned_up_to(tables, file)?.max(tables.get(HELD_UP_TO, &())?);
    Ok(last >= Some(entry) && !cluster::is_buried(tables, file)?)
}

/// Whether the trash was last run by a release that had the servers note nothing of a `trash restore`.
pub fn has_old_trash(tables: &Tables) -> Result<bool, Error> {
    Ok(trash::is_in_use(tables)? && !rules::are_adopted(tables)?)
}

/// Pins every entry of an [old trash](has_old_trash) that has been restored, because nothing shows which had left it.
pub fn hold_old_trash(tables: &mut Tables) -> Result<(), Error> {
    let last = trash::last_id(tables)?;
    tables.put(HELD_UP_TO, &(), &last);
    Ok(())
}

/// For tables that have missed a whole era. Its older backup may have brought their deleted files back, and jobs may have written
/// those. So the trash is held, and the other nameless files are forgotten instead of buried. `fsck` links those that have bytes.
pub fn spare_deleted_files(tables: &mut Tables) -> Result<(), Error> {
    let held = tables.range(HOLDS, ..).filter_map(|row| row.map(|(_, file)| file).transpose());
    let files: Vec<_> =
        tables.range(LIMBO, ..).map(|row| Ok(FileId(row?.0))).chain(held).collect::<Result<_, Error>>()?;
    let is_nameless =
        |node: Node| node.attributes.links == 0 && !node.attributes.is_trashed() && node.layout().is_ok();
    for file in files {
        if tables.get(INODES, &file.0)?.is_some_and(is_nameless) {
            holds::release_all(tables, file)?;
            tables.delete(LIMBO, &file.0);
            remove::erase(tables, file)?;
        }
    }
    hold_old_trash(tables)
}

/// Keeps the note of a `trash restore`, for [`spread_notes`].
pub fn note_left_trash(tables: &mut Tables, file: FileId, entry: TrashId) -> Result<(), Error> {
    if rules::are_adopted(tables)? && pinned_up_to(tables, file)? < Some(entry) {
        tables.put(LEFT_TRASH, &file.0, &entry);
    }
    Ok(())
}

/// Sends all notes again whenever a server has joined or restarted, because its disk may lack them. Runs while this node leads.
pub async fn spread_notes(leader: &Leader, cluster: &cluster::Service) -> Result<(), NotLeader> {
    let (mut informed, mut revealed) = (Vec::new(), None);
    loop {
        tokio::time::sleep_until(leader.next_second()).await;
        let runs = cluster.note_keepers()?;
        let mut next = runs.iter().any(|run| !informed.contains(run)).then_some(0);
        let roots = leader.peek(old_sessions::roots_note)?;
        if next.is_some() || roots != revealed {
            cluster.store_notes(Vec::from_iter(roots.clone())).await?;
            revealed = roots;
        }
        while let Some(first) = next {
            let notes = leader.peek(|tables| notes_from(tables, first))?;
            next = notes.last().map(|(last, _)| last.0 + 1);
            cluster.store_notes(notes).await?;
        }
        informed = runs;
    }
}

/// A page of the notes that the tables imply.
fn notes_from(tables: &Tables, first: u64) -> Result<Vec<(FileId, FileNote)>, Error> {
    const PAGE: usize = 128;
    let left = tables.range(LEFT_TRASH, first..).take(PAGE).map(|row| Ok(row?.0));
    let salvaged = tables.range(SALVAGED, first..).take(PAGE).map(|row| Ok(row?.0));
    let files: BTreeSet<u64> = left
        .chain(salvaged)
        .chain(empty_copies::from(tables, first).take(PAGE))
        .collect::<Result<_, Error>>()?;
    let era = history::era(tables)?;
    let note = |file| {
        let layout = tables.get(SALVAGED, &file)?.and(super::layout_of(tables, FileId(file))?);
        Ok((
            FileId(file),
            FileNote {
                inferred: layout.map(|it| (era, it)),
                left_trash: tables.get(LEFT_TRASH, &file)?,
                empty_copy: empty_copies::note_of(tables, FileId(file))?,
                ..FileNote::default()
            },
        ))
    };
    files.into_iter().take(PAGE).map(note).collect()
}

pub fn is_old_trash_held(tables: &Tables) -> Result<bool, Error> {
    let Some(last) = tables.get(HELD_UP_TO, &())? else { return Ok(false) };
    Ok(trash::entries_from(tables, TrashId(0), 1)?.iter().any(|&(oldest, _)| oldest <= last))
}

pub fn release_old_trash(edit: &mut Edit) -> Result<(), Stop> {
    require(edit.caller.is_root(), Refusal::NotPermitted)?;
    edit.tables.delete(HELD_UP_TO, &());
    Ok(())
}

/// Pins an entry, and returns the path that it was deleted from.
pub fn pin(tables: &mut Tables, entry: TrashId) -> Result<String, Stop> {
    let mut file = trash::inode_of(tables, entry)?;
    if let Some(heir) = empty_copies::revive_trashed(tables, file)? {
        trash::pass_entry_on(tables, entry, heir)?;
        file = heir;
    }
    require(!cluster::is_buried(tables, file)?, Refusal::NotFound)?;
    let path = trash::path_of(tables, entry)?;
    if pinned_up_to(tables, file)? < Some(entry) {
        tables.put(LEFT_TRASH, &file.0, &entry);
    }
    Ok(path)
}

/// Drops the row of a file that is being buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(LEFT_TRASH, &file.0)?.is_some() {
        tables.delete(LEFT_TRASH, &file.0);
    }
    Ok(())
}

/// Commits what is new in a server's notes. Every server sends much the same.
pub async fn learn_notes(leader: &Leader, notes: Vec<(FileId, FileNote)>) -> Result<(), NotLeader> {
    let mut unknown = Vec::new();
    for (file, note) in notes {
        let note = leader.peek(|tables| news_in(tables, file, note))?;
        unknown.extend((note != FileNote::default()).then_some((file, note)));
    }
    if !unknown.is_empty() {
        leader.propose(None, Command::new(leader, Change::LearnNotes(unknown))).await?;
    }
    Ok(())
}

pub fn learn(tables: &mut Tables, notes: Vec<(FileId, FileNote)>) -> Result<(), Stop> {
    for (file, note) in notes {
        let FileNote { inferred, left_trash, empty_copy, lapses, restarts } = news_in(tables, file, note)?;
        for ((began, ..), job) in restarts {
            old_sessions::learn_restart(tables, job, began)?;
        }
        lapses.into_iter().for_each(|(era, lapse)| old_sessions::learn_lapse(tables, era, lapse));
        empty_copy.map_or(Ok(()), |copy| empty_copies::learn(tables, file, &copy))?;
        left_trash.inspect(|entry| tables.put(LEFT_TRASH, &file.0, entry));
        let Some((era, inferred)) = inferred else { continue };
        let mut node = Node::load(tables, file)?;
        if let Detail::File { layout, .. } = &mut node.detail {
            *layout = inferred;
        }
        node.save(tables);
        tables.put(SALVAGED, &file.0, &());
        tables.put(REOPENED, &file.0, &era);
    }
    Ok(())
}

/// The part of a note that the tables lack. A file that has been opened in the layout's era, or a later one, has that layout or
/// one that has superseded it.
fn news_in(tables: &Tables, file: FileId, note: FileNote) -> Result<FileNote, Error> {
    let Some(node) = tables.get(INODES, &file.0)? else {
        let Some(mut copy) = note.empty_copy else { return Ok(FileNote::default()) };
        copy.layout = note.inferred.map_or(copy.layout, |(_, layout)| layout);
        let empty_copy = empty_copies::stale_original(tables, file, &copy)?.and(Some(copy));
        return Ok(FileNote { empty_copy, ..FileNote::default() });
    };
    let mut lapses = BTreeMap::new();
    for (era, lapse) in note.lapses {
        lapses.extend(old_sessions::is_news(tables, era, lapse)?.then_some((era, lapse)));
    }
    let mut restarts = note.restarts;
    if !restarts.is_empty() {
        let known = old_sessions::restarts(tables)?;
        restarts.retain(|key, _| !known.contains_key(key));
    }
    let (opened_in, left) = (tables.get(REOPENED, &file.0)?, tables.get(LEFT_TRASH, &file.0)?);
    let is_possible = |layout: &layout::Layout| node.layout().is_ok() && layout.check().is_ok();
    Ok(FileNote {
        inferred: note.inferred.filter(|(era, layout)| opened_in < Some(*era) && is_possible(layout)),
        left_trash: note.left_trash.filter(|&entry| node.attributes.is_trashed() && left < Some(entry)),
        empty_copy: None,
        lapses,
        restarts,
    })
}
