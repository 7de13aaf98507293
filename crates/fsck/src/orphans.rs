//! Links into `lost+found` the files that are newer than the restored metadata.
//!
//! Servers do not store a new file's layout, so that writes pay nothing for this. A layout is worked out instead. The seed follows from
//! the file's id, each record's header has the unit, and the chunk size follows from the unit and the code. That leaves the
//! code, for which each of the cluster's is tried, and the list of groups.
//! Any list will do that puts every chunk that the servers have in the right group with the right rotation,
//! because the rest of the file is holes.
//!
//! That holds only if every group has said which chunks it has. Otherwise a chunk in a silent group would read as a
//! hole, so the file waits for a later `fsck`, unless its first group vouches that it has all of it.
//! A group that may have lost chunks is no better than a silent one, until an operator accepts the losses.

use std::collections::BTreeSet;

use client::namespace::Refusal;
use client::{Client, File, LayoutCheck, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::{Chunk, Code, Layout, MAX_CHUNK, Width};
use protocol::history::Era;
use protocol::namespace::{LinkOrphan, PlanOrphan};
use protocol::quorum::Tally;
use protocol::size::Reach;
use protocol::store::{Lookup, Measure};
use protocol::{FileEvent, FileId, Generation, Group, GroupId, Seats};

use crate::members::Members;
use crate::names::describe;
use crate::{PAUSES, Problem, Report, restored};

const LOOKUPS_AT_ONCE: usize = 32;

/// A chunk's group, and its offset in the file.
type Spot = (GroupId, u64);

/// Whether an operator has removed all of a group's servers, and accepted the loss of whatever they had.
pub fn is_given_up(group: &Group) -> bool {
    group.suspicion.is_none() && group.is_deserted()
}

/// Links a file that has these chunks and no inode, unless it was deleted. Gives the file back if it now has an inode.
pub async fn link(
    client: &Client,
    members: &Members,
    file: FileId,
    chunks: &[(GroupId, u64)],
    has_every_group: bool,
    report: &mut Report,
) -> Result<Option<FileId>> {
    let (path, is_suspect) =
        (format!("file {file}"), |group| members.suspects(group, file, Generation::default()));
    let mut pauses = PAUSES[..2].iter();
    let reason = loop {
        if client.meta().call(PlanOrphan { id: file, unit: None, code: None }).await? == Err(Refusal::Exists)
        {
            // Another check may have linked it.
            let inode = describe(client, file).await?;
            report.unfreed_files += u64::from(inode.is_none());
            return Ok(inode.map(|_| file));
        }
        let may_lack_chunks = members.group_ids().into_iter().any(is_suspect);
        let has_every_chunk = has_every_group && !may_lack_chunks
            || !chunks.iter().any(|&(group, _)| is_suspect(group))
                && is_in_one_group(members, file, chunks).await;
        if !has_every_chunk && may_lack_chunks {
            report.problems.push(Problem::Suspect { path: path.clone() });
            break "its lost bytes would read as zeros; check again after `stripeline accept-losses`".into();
        } else if !has_every_chunk {
            break "part of it may be in a group that does not answer".into();
        }
        match (link_whole(client, members, file, chunks).await?, pauses.next()) {
            (Ok(path), _) => {
                report.linked.push(path);
                return Ok(Some(file));
            }
            (Err(_), _) if describe(client, file).await?.is_some() => return Ok(Some(file)),
            // Seats may be moving.
            (Err(_), Some(&pause)) => members.look_again_after(client, pause, &members.group_ids()).await?,
            (Err(reason), None) => break reason,
        }
    };
    report.problems.push(Problem::Orphan { path, reason });
    Ok(None)
}

/// Returns the file's new path, or why it has none.
async fn link_whole(
    client: &Client,
    members: &Members,
    file: FileId,
    chunks: &[(GroupId, u64)],
) -> Result<std::result::Result<String, String>> {
    let lookups = stream::iter(chunks).map(|&(group, offset)| locate(members, file, group, offset, 0));
    let located: Option<Vec<_>> =
        lookups.buffered(LOOKUPS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect();
    let Some(located) = located else { return Ok(Err("one of its groups stopped answering".into())) };
    let found: Vec<(GroupId, Chunk)> = located.into_iter().flatten().collect();

    // A chunk with no bytes, as `fallocate` makes, has no header to find. But its group and its offset are known.
    let is_bare = |&(group, start): &Spot| !found.iter().any(|(id, it)| (*id, it.start) == (group, start));
    let bare: Vec<_> = chunks.iter().copied().filter(is_bare).collect();

    let mut inferred = find_layout(client, members, file, &found, &bare).await?;
    if inferred.is_err() && !bare.is_empty() {
        inferred = find_layout(client, members, file, &found, &[]).await?;
    }
    let layout = match inferred {
        Ok(layout) => layout,
        Err(reason) => return Ok(Err(reason)),
    };
    // The layout may differ from the original where the file has holes, so its groups may lack these facts.
    // As a rule the first group has this width already, so that it takes no room on servers that are full.
    let width = layout.width_for(chunks.iter().map(|&(_, offset)| offset + 1).max().unwrap_or_default());
    if width > Width::First
        && let Err(error) =
            client.servers().announce(vec![(layout.first_group(), file, FileEvent::Widened(width))]).await
    {
        return Ok(Err(format!("its first group cannot note which groups it uses: {error}")));
    }
    restored::spread_last_cut(client, members, file, &layout.groups).await?;
    if let Err(error) = keep_size(client, file, chunks, &layout).await {
        return Ok(Err(format!("its size cannot be found or kept: {error}")));
    }
    Ok(client.meta().call(LinkOrphan { id: file, layout }).await?.map_err(|refusal| refusal.to_string()))
}

/// Gives the file, under its new layout, the size that the groups with its chunks know.
///
/// `fallocate` stores a record without bytes. That does not tell the unit, so the layout may have to leave its group out.
async fn keep_size(client: &Client, file: FileId, chunks: &[(GroupId, u64)], layout: &Layout) -> Result<()> {
    let (servers, holders) = (client.servers(), BTreeSet::from_iter(chunks.iter().map(|&(group, _)| group)));
    let outline = servers.outline(file, &Vec::from_iter(holders)).await?;
    let Reach { generation, end } = outline.reach;
    let check = LayoutCheck::valid_in(Era::MAX);
    File::new(servers, file, layout.clone(), check, generation, outline.written).extend(end).await
}

/// Whether a chunk that the layout leaves out has no bytes, and tells of no size that the file lacks. [`keep_size`] leaves those.
pub async fn is_spent(client: &Client, members: &Members, file: FileId, layout: &Layout, spot: Spot) -> bool {
    let (group, offset) = spot;
    if !matches!(locate(members, file, group, offset, 0).await, Some(None)) {
        return false;
    }
    let Ok(told) = client.servers().outline(file, &[group]).await else { return false };
    client.servers().outline(file, &layout.groups).await.is_ok_and(|own| own.reach >= told.reach)
}

/// Tries each of the cluster's codes. Any fits a file of one chunk, so that chunk's own comes first, and then the widest.
async fn find_layout(
    client: &Client,
    members: &Members,
    file: FileId,
    found: &[(GroupId, Chunk)],
    bare: &[Spot],
) -> Result<std::result::Result<Layout, String>> {
    let unit = found.first().map(|(_, chunk)| chunk.unit);
    let first = spots(found, bare).find(|&(_, start)| start == 0).map(|(id, _)| (id, members.group(id).code));
    let mut reason = "no layout fits its chunks".to_owned();
    let mut codes = Vec::from_iter(members.codes().into_iter().rev());
    codes.sort_by_key(|&code| first.is_none_or(|(_, own)| own != code));
    for code in codes {
        let inferred = match client.meta().call(PlanOrphan { id: file, unit, code: Some(code) }).await? {
            Ok(usual) => {
                let first = first.filter(|&(_, first_code)| first_code != code);
                // A file from disk format 9 has no large chunks. Only bytes can show that, because a bare chunk may fit by chance.
                let as_old = || infer(&Layout { large_chunk: None, ..usual.clone() }, first, found, &[]);
                // A file that was made after some groups were deserted has only the others.
                let mut since = usual.clone();
                since.groups.retain(|&id| !members.knows(id) || !members.group(id).is_deserted());
                let is_usual = |layout: &Layout| usual.groups.starts_with(&layout.groups);
                let as_new = || infer(&since, first, found, bare).filter(|it| it.groups == since.groups);
                match infer(&usual, first, found, bare) {
                    Some(layout) if !is_usual(&layout) => as_new().or(Some(layout)),
                    inferred => inferred.or_else(|| bare.is_empty().then(as_old).flatten()),
                }
            }
            Err(refusal) => {
                reason = format!("the metadata service has no layout for it: {refusal}");
                continue;
            }
        };
        let Some(layout) = inferred else { continue };
        // A first chunk alone does not tell the code of the others, and a wrong guess may make it too short.
        let beyond = match first
            .filter(|_| matches!(found, [(_, only)] if only.start == 0) && layout.chunk < MAX_CHUNK)
        {
            Some((group, _)) => locate(members, file, group, 0, layout.chunk).await,
            None => Some(None),
        };
        match beyond {
            Some(None) => return Ok(Ok(layout)),
            Some(Some(_)) => {}
            None => return Ok(Err("one of its groups stopped answering".into())),
        }
    }
    Ok(Err(reason))
}

fn spots(found: &[(GroupId, Chunk)], bare: &[Spot]) -> impl Iterator<Item = Spot> {
    found.iter().map(|(group, chunk)| (*group, chunk.start)).chain(bare.iter().copied())
}

/// How a chunk is laid out, if it has a record that ends after byte `after`. `None` unless a witness set answers.
async fn locate(
    members: &Members,
    file: FileId,
    id: GroupId,
    offset: u64,
    after: u32,
) -> Option<Option<(GroupId, Chunk)>> {
    let (group, mut lacking) = (members.group(id), Tally::default());
    let lookup = Lookup {
        at: group.at(),
        file,
        chunk: offset,
        range: after..MAX_CHUNK,
        columns: Seats::default(),
        floor: None,
    };
    for (seat, member) in group.code.seats().zip(&group.members) {
        let Some((found, _)) = members.ask(&group, &member.address, lookup.clone()).await else { continue };
        match found
            .records
            .iter()
            .filter(|it| it.header.range().end > after)
            .max_by_key(|record| record.marked)
        {
            Some(record) => return Some(Some((id, record.header.stripe.chunk))),
            None => lacking.add(seat, found.standing),
        }
    }
    lacking.has_witness_set(group.code).then_some(None)
}

/// Whether the group that has the file's first chunk knows that no other group has any.
async fn is_in_one_group(members: &Members, file: FileId, chunks: &[(GroupId, u64)]) -> bool {
    let Some(&(first, _)) = chunks.iter().find(|(_, offset)| *offset == 0) else { return false };
    let group = members.group(first);
    let measure = Measure::size(file, vec![group.at()]);
    let answers =
        join_all(group.members.iter().map(|it| members.ask(&group, &it.address, measure.clone()))).await;
    let extent =
        |(seat, answer): (_, Option<(Vec<_>, _)>)| Some((seat, answer?.0.into_iter().flatten().next()?));
    let (seats, extents): (Vec<_>, Vec<protocol::store::Extent>) =
        group.code.seats().zip(answers).filter_map(extent).unzip();
    let tally: Tally = seats.into_iter().zip(extents.iter().map(|extent| extent.standing)).collect();
    tally.has_witness_set(group.code) && extents.iter().all(|extent| extent.outline.width == Width::First)
}

/// A layout that puts each chunk where it was found. `usual` has every group of one code, in order. `first` is the group
/// that has the first chunk and its code, if that is another.
///
/// A file with the default striping has the groups that existed when it was made, so those lists are tried first.
/// A file with a stripe count has some groups in an order of its own, which its chunks give away.
fn infer(
    usual: &Layout,
    first: Option<(GroupId, Code)>,
    found: &[(GroupId, Chunk)],
    bare: &[Spot],
) -> Option<Layout> {
    let dealt: Vec<_> = spots(found, bare).filter(|&(_, start)| first.is_none() || start > 0).collect();
    if dealt.iter().any(|(group, _)| usual.groups.binary_search(group).is_err()) {
        return None;
    }
    let with = |groups: Vec<GroupId>| {
        let layout = Layout { groups, ..usual.clone() };
        first.into_iter().fold(layout, |layout, (group, code)| layout.with_first_group(group, code))
    };
    let fits = |layout: &Layout| {
        let is_placed = |(group, chunk): &(GroupId, Chunk)| {
            let piece = layout.piece_at(chunk.start);
            (piece.group, piece.chunk) == (*group, *chunk)
        };
        let is_at = |&(group, start): &Spot| {
            let piece = layout.piece_at(start);
            (piece.group, piece.chunk.start) == (group, start)
        };
        found.iter().all(is_placed) && bare.iter().all(is_at) && layout.check().is_ok()
    };
    let counts = 1..=usual.groups.len();
    let default_stripings = counts.clone().rev().map(|count| usual.groups[..count].to_vec());
    let others = counts.filter_map(|count| arrange(usual, count, &dealt));
    default_stripings.chain(others).map(with).find(fits)
}

/// A list of `count` groups, in which each group that has a chunk takes the place to which that chunk is dealt.
fn arrange(usual: &Layout, count: usize, found: &[Spot]) -> Option<Vec<GroupId>> {
    let by_place = Layout { groups: (0..count as u32).map(GroupId).collect(), ..usual.clone() };
    let mut places = vec![None; count];
    for (group, start) in found {
        let place = &mut places[by_place.piece_at(*start).group.0 as usize];
        (place.get_or_insert(*group) == group).then_some(())?;
    }
    let used: BTreeSet<_> = places.iter().flatten().copied().collect();
    let mut unused = usual.groups.iter().copied().filter(|group| !used.contains(group));
    places.into_iter().map(|place| place.or_else(|| unused.next())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_inferred_layout_places_every_chunk_as_the_original_did() {
        let ids = |ids: &[u32]| ids.iter().copied().map(GroupId).collect::<Vec<_>>();
        let (code, all) = (Code::new(4, 2).unwrap(), ids(&[0, 1, 2, 3, 4, 5, 6, 7, 1 << 22]));
        for seed in 0..200 {
            let usual = Layout {
                code,
                first_code: None,
                unit: 4096,
                chunk: 1 << 20,
                large_chunk: (seed % 2 == 0).then_some(4 << 20),
                groups: all.clone(),
                seed,
            };
            for groups in [all.clone(), all[..6].to_vec(), ids(&[5]), ids(&[7, 2, 4])] {
                for indexes in [vec![0], vec![3, 1 << 30], Vec::from_iter(0..40)] {
                    let place = |layout: &Layout| {
                        let pieces = indexes.iter().map(|index: &u64| layout.piece_at(index << 20));
                        pieces.map(|piece| (piece.group, piece.chunk)).collect::<Vec<_>>()
                    };
                    let plain = Layout { groups: groups.clone(), ..usual.clone() };
                    let found = place(&plain);
                    assert_eq!(infer(&usual, None, &found, &[]).as_ref().map(place), Some(found));

                    let found = place(&plain.with_first_group(GroupId(9), Code::COPIES));
                    let first = (indexes[0] == 0).then_some((GroupId(9), Code::COPIES));
                    assert_eq!(infer(&usual, first, &found, &[]).as_ref().map(place), Some(found));
                }
            }
        }
    }
}
