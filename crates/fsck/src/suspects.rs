//! Names the files whose size or holes may hide a write that was lost: see [`protocol::suspicion`].
//!
//! No member lists a chunk that was lost whole, so this goes by the layout and the size.

use client::Client;
use layout::Width;
use protocol::{FileId, Generation};

use crate::members::Members;
use crate::names::{Batch, Named};
use crate::{Problem, records};

pub async fn check(client: &Client, members: &Members, batch: &Batch) -> Vec<Problem> {
    let mut problems = Vec::new();
    if members.group_ids().into_iter().any(|id| members.group(id).suspicion.is_some()) {
        for (&file, named) in &batch.files {
            if is_suspect(client, members, file, named).await {
                problems.push(Problem::Suspect { path: named.path.clone() });
            }
        }
    }
    problems
}

async fn is_suspect(client: &Client, members: &Members, file: FileId, named: &Named) -> bool {
    let Named { layout, generation, .. } = named;
    let predates_loss = |group| members.suspects(group, file, Generation::default());
    let hides_size = |group| members.suspects(group, file, *generation);
    let first = layout.first_group();
    if hides_size(first) || !layout.groups.iter().copied().any(predates_loss) {
        return hides_size(first);
    }
    // A small file has nothing in its other groups.
    let width = client.servers().outline(file, &[first]).await.map_or(Width::All, |it| it.width);
    let groups = layout.groups_within(width);
    if groups.iter().copied().any(hides_size) {
        return true;
    }
    if !groups.iter().copied().any(predates_loss) {
        return false;
    }
    // A truncate has made the size certain, but not the bytes that it left.
    match client.servers().outline(file, &groups).await {
        Ok(outline) => {
            // A first group with a code of its own has no later chunk, so the rest need not be gone through for its sake.
            let is_only_first =
                layout.first_code.is_some() && groups.iter().all(|&it| it == first || !predates_loss(it));
            let pieces = layout.pieces(0..outline.reach.end).take(if is_only_first { 1 } else { usize::MAX });
            records::is_any_suspect(members, file, pieces.filter(|piece| predates_loss(piece.group))).await
        }
        Err(error) => !matches!(error, client::Error::Stale),
    }
}
