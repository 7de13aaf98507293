//! Checks a running file system: names against objects, and fragments against checksums and parity.
//!
//! It only reads, except after a restore of the metadata: see `restored` and `orphans`. Files may be written and deleted meanwhile, so whatever looks lost is looked at again.
//!
//! 1. `names` walks the tree and its trash. For each batch of files, `cuts` looks for the last truncate in each of a file's groups, and
//!    `suspects` for groups that may have lost writes.
//! 2. `objects` lists the chunks that each group's members have, and matches them to files. It does so again for those that `orphans` links.
//! 3. `records` fetches every fragment of every live record in a chunk. It runs on the servers (`screening`), and again here
//!    for a chunk that they are in doubt about.
//! 4. A second walk finds the paths of the files that have problems.
//! 5. For the whole file system, `usage` has the counters checked.
//!
//! So its memory grows with what is wrong, and not with what is stored. Only a check of a subtree keeps its files' ids.

mod cuts;
mod escape;
mod members;
mod names;
mod objects;
mod orphans;
mod records;
mod report;
mod restored;
mod screening;
mod suspects;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{Client, Result};
use futures::{StreamExt, stream};
use protocol::cluster::GetStatus;
use protocol::status::awaited_advice;
use protocol::{FileId, GroupId};

pub use escape::escape;
use members::Members;
use names::Walk;
use records::Findings;
use records::Object;
pub use report::{Problem, Report};
pub use screening::Screener;
pub use usage::{check_usage, recount};

/// How many doubtful chunks are checked at a time.
const CHUNKS_AT_ONCE: usize = 8;
/// The pauses between looks. The later ones are only for records that are being decided, which takes a new epoch.
const PAUSES: [Duration; 5] = [
    Duration::from_secs(1),
    Duration::from_secs(2),
    Duration::from_secs(4),
    Duration::from_secs(8),
    Duration::from_secs(15),
];

/// How far a check has come.
#[derive(Clone, Copy, Debug)]
pub enum Progress {
    /// This many files have been found so far.
    Names(usize),
    /// This many chunks have been checked, of so many.
    Chunks(usize, usize),
    /// This many have had a closer look, of so many that need one.
    Doubts(usize, usize),
}

/// Checks everything at or under `path`, which starts at the root of the file system.
pub async fn check(
    client: &Client,
    path: impl AsRef<[u8]>,
    progress: impl FnMut(Progress),
) -> Result<Report> {
    check_inode(client, client.resolve(path.as_ref()).await?, path.as_ref(), progress).await
}

/// Checks everything at or under an inode. The report's paths begin with `path`.
pub async fn check_inode(
    client: &Client,
    top: FileId,
    path: &[u8],
    mut progress: impl FnMut(Progress),
) -> Result<Report> {
    let (mut report, mut walk) = (Report::default(), Walk::begin(client, top, path).await?);
    let members = Members::fetch(client).await?;
    let in_use = members.group_ids();
    // All of a subtree's files. Otherwise only those that must not be counted again under another name.
    let mut seen = BTreeSet::new();
    while let Some(mut batch) = walk.next().await? {
        // The cluster may have grown since the check began.
        members.add_unknown(client, batch.files.values().flat_map(|named| &named.layout.groups)).await?;
        let is_new = |(file, named): &(&FileId, &names::Named)| {
            walk.is_whole && !named.has_links || seen.insert(**file)
        };
        for (_, named) in batch.files.iter().filter(is_new) {
            match named.is_trashed {
                true => report.trashed_files += 1,
                false => report.files += 1,
            }
        }
        batch.files.retain(|_, named| {
            let unknown = named.layout.groups.iter().find(|&&group| !members.knows(group));
            report
                .problems
                .extend(unknown.map(|&group| Problem::Unchecked { path: named.path.clone(), group }));
            unknown.is_none()
        });
        restored::reconcile(client, &members, &mut walk, &mut batch, &mut report).await?;
        report.problems.extend(cuts::check(&members, &batch).await);
        report.problems.extend(suspects::check(client, &members, &batch).await);
        report.problems.extend(batch.dangling);
        progress(Progress::Names((report.files + report.trashed_files) as usize));
    }

    let mut found =
        objects::check(client, &members, Some(&seen).filter(|_| !walk.is_whole), &mut progress).await?;
    report.absorb(found.sound);
    let is_unsearched =
        |id: &&GroupId| found.unlisted.contains(id) && !orphans::is_given_up(&members.group(**id));
    let unsearched = members.unreported_groups as usize + in_use.iter().filter(is_unsearched).count();
    let mut linked = BTreeSet::new();
    for (file, mut chunks) in found.orphans {
        chunks.sort_unstable();
        linked.extend(orphans::link(client, &members, file, &chunks, unsearched == 0, &mut report).await?);
    }
    if !linked.is_empty() {
        let more = objects::check(client, &members, Some(&linked), &mut progress).await?;
        report.files += linked.len() as u64;
        report.absorb(more.sound);
        found.doubtful.extend(more.doubtful);
        found.misplaced.extend(more.misplaced);
        found.unlisted.extend(more.unlisted);
    }
    if let Some(era) = members.unchecked_era.filter(|_| walk.is_whole) {
        restored::conclude(client, &members, era, unsearched, &mut report).await?;
    }
    let mut problems = look_closer(client, &members, &found.doubtful, &mut report, progress).await?;
    found.misplaced.into_iter().for_each(|(file, problem)| problems.entry(file).or_default().push(problem));
    report.problems.extend(find_paths(client, (top, path), problems, &found.unlisted).await?);

    if walk.is_whole {
        let usage = check_usage(client).await?;
        report.problems.extend(usage.problems);
        report.usage_unchecked = usage.usage_unchecked;
    }

    report.silent_servers = members.silent();
    report.trash_held = members.is_trash_held;
    let status = client.meta().call(GetStatus).await?;
    let awaited = status.servers.iter().filter(|server| server.awaited);
    report.awaited_servers =
        awaited.map(|server| awaited_advice(server.id, &server.address, status.force())).collect();
    report.put_in_order();
    Ok(report)
}

/// Returns the problems that last. Chunks that need another look wait together, so that a pause is not paid for each of them.
async fn look_closer(
    client: &Client,
    members: &Members,
    chunks: &[Object],
    report: &mut Report,
    mut progress: impl FnMut(Progress),
) -> Result<BTreeMap<FileId, Vec<Problem>>> {
    let mut open: Vec<_> = chunks.iter().map(|chunk| (chunk, None)).collect();
    let (mut pauses, mut done, mut problems) = (PAUSES.into_iter(), 0, BTreeMap::<_, Vec<_>>::new());
    while !open.is_empty() {
        let pause = pauses.next();
        let look = async |(chunk, earlier): (_, Option<Box<Findings>>)| {
            let mut findings = earlier.unwrap_or_default();
            (findings.look(members, chunk).await, chunk, findings)
        };
        let mut looks = stream::iter(std::mem::take(&mut open)).map(look).buffered(CHUNKS_AT_ONCE);
        while let Some((is_open, chunk, findings)) = looks.next().await {
            if is_open && pause.is_some() {
                open.push((chunk, Some(findings)));
                continue;
            }
            let mut found = findings.into_report(chunk);
            found
                .problems
                .drain(..)
                .for_each(|problem| problems.entry(chunk.file).or_default().push(problem));
            report.absorb(found);
            done += 1;
            progress(Progress::Doubts(done, chunks.len()));
        }
        if let Some(pause) = pause.filter(|_| !open.is_empty()) {
            members.look_again_after(client, pause, &members.group_ids()).await?;
        }
    }
    Ok(problems)
}

/// Gives the problems their files' paths, and adds one for each file in a group that is `unlisted`. A file that has been
/// deleted for good meanwhile has no problem. One that was renamed past the walk goes by its id.
async fn find_paths(
    client: &Client,
    (top, path): (FileId, &[u8]),
    mut by_file: BTreeMap<FileId, Vec<Problem>>,
    unlisted: &BTreeSet<GroupId>,
) -> Result<Vec<Problem>> {
    let (mut walk, mut problems) = (Walk::begin(client, top, path).await?, Vec::new());
    while !(by_file.is_empty() && unlisted.is_empty())
        && let Some(batch) = walk.next().await?
    {
        for (file, names::Named { path, layout, .. }) in batch.files {
            problems.extend(by_file.remove(&file).into_iter().flatten().map(|problem| problem.at(&path)));
            let groups = unlisted.iter().filter(|group| layout.groups.contains(group));
            problems.extend(groups.map(|&group| Problem::Unchecked { path: path.clone(), group }));
        }
    }
    for (file, unnamed) in by_file {
        let attributes = names::describe(client, file).await?.map(|inode| inode.attributes);
        if attributes.is_some_and(|it| it.links > 0 || it.is_trashed()) {
            problems.extend(unnamed);
        }
    }
    Ok(problems)
}
