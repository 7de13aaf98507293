//! What a user may see of the trash. Each reply reads a bounded number of rows, however few of them it shows.

use engine::Tables;
use protocol::namespace::trash::{
    FindTrash, GetTrash, ListTrash, TrashEntry, TrashId, TrashPage, TrashPlaces, TrashSetting,
};
use protocol::namespace::{Access, Credentials, Kind, MAX_NAME, Refusal};

use super::gaps;
use super::lifetime::{has_lost_bytes, policy_over};
use super::tables::{self, BY_NAME, Item};
use crate::namespace::schema::Node;
use crate::namespace::{Stop, answer, paths, require, sizes};

const ENTRIES_PER_PAGE: usize = 512;
/// Each directory costs a walk towards the root.
const DIRECTORIES_PER_PAGE: usize = 128;

pub fn get(tables: &Tables, call: &GetTrash) -> Result<TrashSetting, Stop> {
    let keep = policy_over(tables, call.top)?.map(|(_, keep)| keep).unwrap_or_default();
    let privacy = Node::load(tables, call.top)?.protection(tables)?.into();
    Ok(TrashSetting { directory: call.top, keep, privacy })
}

pub fn list(tables: &Tables, caller: &Credentials, call: ListTrash) -> Result<TrashPage, Stop> {
    let ListTrash { top, directory, name: wanted, from: (from_name, from_id) } = call;
    let may = |top, access| {
        answer(tables::check_reach(tables, caller, (top, directory), access)).map(|it| it.is_ok())
    };
    let (bin, first_name) = (tables::bin_of(tables, directory)?, wanted.clone().unwrap_or(from_name));
    if !may(top, Access::EXECUTE)? {
        let is_own =
            answer(tables::load(tables, directory))?.is_ok_and(|node| node.attributes.uid == caller.uid);
        let has_hidden =
            is_own && !may(directory, Access::EXECUTE)? && tables::first_in(tables, bin)?.is_some();
        return Ok(TrashPage { withheld: has_hidden.into(), ..TrashPage::default() });
    }
    let may_read = may(directory, Access::READ)?;
    require(first_name.len() <= MAX_NAME, Refusal::NameTooLong)?;

    let mut page = TrashPage::default();
    if first_name.is_empty() {
        page.gaps = gaps::of(tables, bin, may_read)?;
    }
    for (nth, row) in
        tables.range(BY_NAME, (bin, first_name, from_id.0)..(bin + 1, Vec::new(), 0)).enumerate()
    {
        let ((_, name, id), ()) = row?;
        let id = TrashId(id);
        if wanted.as_ref().is_some_and(|wanted| *wanted != name) {
            break;
        }
        if nth == ENTRIES_PER_PAGE {
            page.next = Some((name, id));
            break;
        }
        let item = Item::load(tables, id)?;
        let (inode, node) = (item.inode, tables::load(tables, item.inode)?);
        let (kind, uid, is_callers) = (node.attributes.kind, node.attributes.uid, item.is_for(caller, &node));
        let leads_on = kind == Kind::Directory && (may_read || wanted.is_some());
        let is_superseded = item.is_superseded(tables, id)?;
        if (is_callers || leads_on) && !has_lost_bytes(tables, &node)? {
            let is_at_rest = sizes::is_at_rest(tables, inode, true)?;
            let size =
                sizes::reported(tables, inode)?.filter(|_| is_at_rest).map(|written| written.reach.end);
            let (deleted, deleted_by) = (item.deleted.into(), item.deleted_by);
            page.entries.push(TrashEntry {
                id,
                name,
                inode,
                kind,
                uid,
                size,
                deleted,
                deleted_by,
                is_callers,
                is_superseded,
                is_name_in_use: item.is_name_in_use(tables)?,
                privacy: (kind == Kind::Directory)
                    .then(|| node.protection(tables))
                    .transpose()?
                    .map(Into::into),
            });
        } else {
            page.withheld += usize::from(!is_superseded);
        }
    }
    Ok(page)
}

/// It goes through the bins that have entries or have had some evicted, which are far fewer than the directories of a large tree.
pub fn find(tables: &Tables, caller: &Credentials, call: &FindTrash) -> Result<TrashPlaces, Stop> {
    let (mut directories, mut from) = (Vec::new(), call.from);
    for _ in 0..DIRECTORIES_PER_PAGE {
        let next =
            tables.range(BY_NAME, (from, Vec::new(), 0)..).next().transpose()?.map(|((bin, ..), ())| bin);
        let Some(bin) = next.into_iter().chain(gaps::next_evicted(tables, from)?).min() else {
            return Ok(TrashPlaces { directories, next: None });
        };
        from = bin + 1;
        let directory = tables::directory_of(tables, bin)?;
        // Whoever learns its path must be able to list the directories on the way.
        let reach =
            |_| tables::check_reach(tables, caller, (call.top, directory), Access::READ | Access::EXECUTE);
        if answer(Node::load(tables, directory).and_then(reach))?.is_ok() {
            directories.push((directory, paths::path_below(tables, call.top, directory)?));
        }
    }
    Ok(TrashPlaces { directories, next: Some(from) })
}
