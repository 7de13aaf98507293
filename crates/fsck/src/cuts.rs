//! Checks that a file's first group, and each that has had records of it, knows of its last complete truncate.

use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::Width;
use protocol::store::Measure;
use protocol::{FileId, Generation, Group, Timestamp};

use crate::Problem;
use crate::members::Members;
use crate::names::{Batch, Named};

const GROUPS_AT_ONCE: usize = 32;

pub async fn check(members: &Members, batch: &Batch) -> Vec<Problem> {
    let truncated = batch.files.iter().filter(|(_, named)| named.generation > Generation::default());
    let parts = stream::iter(truncated).map(async |(&file, named)| {
        let groups = named
            .layout
            .groups_within(width(members, file, &members.group(named.layout.first_group())).await);
        stream::iter(groups.into_iter().map(move |id| (file, named, id)))
    });
    let checks = parts.buffered(GROUPS_AT_ONCE).flatten().map(
        async |(file, Named { path, generation, layout, .. }, id)| {
            let is_lost =
                all_lack(members, &members.group(id), file, *generation, id == layout.first_group()).await;
            is_lost.then(|| Problem::LostTruncate { path: path.clone() })
        },
    );
    checks.buffer_unordered(GROUPS_AT_ONCE).filter_map(std::future::ready).collect().await
}

/// The greatest that any member of the file's first group names.
async fn width(members: &Members, file: FileId, first: &Group) -> Width {
    let measure = Measure::size(file, vec![first.at()]);
    let answers =
        join_all(first.members.iter().map(|it| members.ask(first, &it.address, measure.clone()))).await;
    let extents = answers.into_iter().flatten().flat_map(|(extents, _)| extents).flatten();
    extents.map(|extent| extent.outline.width).max().unwrap_or(Width::All)
}

/// A member that does not answer may have the cut, and would pass it on.
async fn all_lack(
    members: &Members,
    group: &Group,
    file: FileId,
    generation: Generation,
    mut needs_cut: bool,
) -> bool {
    for member in &group.members {
        let answer = members.ask(group, &member.address, Measure::size(file, vec![group.at()])).await;
        let extent = answer.and_then(|(mut extents, _)| extents.pop()?.ok());
        let has_had_records = extent.as_ref().is_some_and(|it| it.outline.written > Timestamp::default());
        if extent.is_none_or(|extent| extent.outline.generation >= generation) {
            return false;
        }
        needs_cut |= has_had_records;
    }
    needs_cut
}
