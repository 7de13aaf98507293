//! Checks that each of a file's groups knows of its last complete truncate.

use futures::{StreamExt, stream};
use protocol::store::Measure;
use protocol::{FileId, Generation, Group};

use crate::Problem;
use crate::members::Members;
use crate::names::{Named, Tree};

const GROUPS_AT_ONCE: usize = 32;

pub async fn check(members: &Members, tree: &Tree) -> Vec<Problem> {
    let truncated = tree.files.iter().filter(|(_, named)| named.generation > Generation::default());
    let parts =
        truncated.flat_map(|(&file, named)| named.layout.groups.iter().map(move |&id| (file, named, id)));
    let checks = stream::iter(parts).map(async |(file, Named { path, generation, .. }, id)| {
        let is_lost = all_lack(members, &members.group(id), file, *generation).await;
        is_lost.then(|| Problem::LostTruncate { path: path.clone() })
    });
    checks.buffer_unordered(GROUPS_AT_ONCE).filter_map(std::future::ready).collect().await
}

/// A member that does not answer may have the cut, and would pass it on.
async fn all_lack(members: &Members, group: &Group, file: FileId, generation: Generation) -> bool {
    for member in &group.members {
        let answer = members.ask(group, &member.address, Measure { file, groups: vec![group.at()] }).await;
        let extent = answer.and_then(|(mut extents, _)| extents.pop()?.ok());
        if extent.is_none_or(|extent| extent.outline.generation >= generation) {
            return false;
        }
    }
    true
}
