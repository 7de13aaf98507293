//! Lists the chunks that the servers have, and matches them to files.
//!
//! The list comes from the servers and not from sizes, so holes cost nothing and strays are found.

use std::collections::{BTreeMap, BTreeSet};

use client::{Client, Result};
use futures::future::join_all;
use layout::Piece;
use protocol::quorum::{MemberState, Tally};
use protocol::store::ListChunks;
use protocol::{FileId, Group, Seat};
use tokio::time::sleep;

use crate::members::Members;
use crate::names::{Named, Tree, unless_gone};
use crate::{PAUSES, Problem, Report, orphans};

/// A chunk that some member has records in.
pub struct Object<'a> {
    pub file: FileId,
    pub path: &'a str,
    /// All of the chunk.
    pub piece: Piece,
}

pub async fn list<'a>(
    client: &Client,
    members: &Members,
    tree: &'a Tree,
    report: &mut Report,
) -> Result<Vec<Object<'a>>> {
    let (mut objects, mut nameless) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    let mut has_every_group = members.unreported_groups == 0;
    let mut pauses = PAUSES[..2].iter();
    for id in members.group_ids() {
        let mut chunks = chunks_in(members, &members.group(id), tree).await;
        // A server may be restarting, or seats may have moved. Groups that fail in a row share the time for that.
        if chunks.is_none() {
            members.refresh(client, &[id]).await?;
            chunks = chunks_in(members, &members.group(id), tree).await;
        }
        while chunks.is_none()
            && let Some(&pause) = pauses.next()
        {
            members.look_again_after(client, pause).await?;
            chunks = chunks_in(members, &members.group(id), tree).await;
        }
        let group = members.group(id);
        let Some(chunks) = chunks else {
            has_every_group = false;
            let affected = tree.files.values().filter(|named| named.layout.groups.contains(&group.id));
            report.problems.extend(
                affected.map(|named| Problem::Unchecked { path: named.path.clone(), group: group.id }),
            );
            continue;
        };
        pauses = PAUSES[..2].iter();
        for (file, offset) in chunks {
            let Some(Named { path, layout, .. }) = tree.files.get(&file) else {
                nameless.entry(file).or_default().push((group.id, offset));
                continue;
            };
            let span = layout.chunk_at(offset);
            let piece = Piece { range: 0..(span.end - span.start) as u32, ..layout.piece_at(offset) };
            if (piece.group, piece.chunk.start) == (group.id, offset) {
                objects.push(Object { file, path, piece });
            } else if !orphans::is_spent(client, members, file, layout, (group.id, offset)).await {
                report.problems.push(Problem::Misplaced { path: path.clone(), group: group.id, offset });
            }
        }
    }
    // The others are new, or renamed past the walk, or still open.
    for (file, chunks) in nameless.into_iter().filter(|_| tree.is_whole) {
        if unless_gone(client.describe(file).await)?.is_none() {
            orphans::link(client, members, file, &chunks, has_every_group, report).await?;
        }
    }
    objects.sort_by_key(|object| (object.file, object.piece.chunk.start));
    Ok(objects)
}

/// `None` unless a witness set answers, for only then is every complete record's chunk listed.
async fn chunks_in(members: &Members, group: &Group, tree: &Tree) -> Option<BTreeSet<(FileId, u64)>> {
    let lists = join_all(group.code.seats().map(|seat| chunks_of(members, group, seat, tree))).await;
    let tally: Tally = lists.iter().flatten().map(|(standing, _)| *standing).collect();
    tally
        .has_witness_set(group.code)
        .then(|| lists.into_iter().flatten().flat_map(|(_, chunks)| chunks).collect())
}

async fn chunks_of(
    members: &Members,
    group: &Group,
    seat: Seat,
    tree: &Tree,
) -> Option<(MemberState, Vec<(FileId, u64)>)> {
    let (mut standing, mut chunks) = (MemberState::CaughtUp, Vec::new());
    let (mut next, mut pauses) = (Some((FileId(0), 0)), [].iter());
    while let Some(from) = next.and_then(|from| skip_to_wanted(tree, from)) {
        let call = ListChunks { group: group.id, from };
        let Some((page, _)) = members.ask(group, &group.member(seat).address, call).await else {
            sleep(*pauses.next()?).await;
            continue;
        };
        // A long list outlasts a rolling restart, so a member that has begun one is given time to come back.
        pauses = PAUSES[..4].iter();
        standing = standing.min(page.standing);
        chunks.extend(page.chunks);
        next = page.next;
    }
    Some((standing, chunks))
}

fn skip_to_wanted(tree: &Tree, from: (FileId, u64)) -> Option<(FileId, u64)> {
    if tree.is_whole {
        Some(from)
    } else {
        tree.files.range(from.0..).next().map(|(&file, _)| from.max((file, 0)))
    }
}
