//! Names the files whose size may have been changed by a write that was lost: see [`protocol::suspicion`].

use client::Client;
use layout::Width;

use crate::Problem;
use crate::members::Members;
use crate::names::Batch;

pub async fn check(client: &Client, members: &Members, batch: &Batch) -> Vec<Problem> {
    let groups = Vec::from_iter(members.group_ids().into_iter().map(|id| members.group(id)));
    let suspicions =
        Vec::from_iter(groups.iter().filter_map(|group| Some((group.id, group.suspicion.as_ref()?))));
    let mut problems = Vec::new();
    for (&file, named) in &batch.files {
        let is_suspect =
            |group| suspicions.iter().any(|(id, it)| *id == group && it.covers_size(file, named.generation));
        let first = named.layout.first_group();
        // A small file has nothing in its other groups.
        let width = async || client.servers().outline(file, &[first]).await.map_or(Width::All, |it| it.width);
        if is_suspect(first)
            || named.layout.groups.iter().any(|&group| is_suspect(group))
                && named.layout.groups_within(width().await).into_iter().any(is_suspect)
        {
            problems.push(Problem::Suspect { path: named.path.clone() });
        }
    }
    problems
}
