//! Brings the files of restored metadata up to date with what happened to them after it was copied.
//!
//! Writes and complete truncates need nothing, because the servers have them. Two things are left. A file that was
//! deleted has a name again, and every use of it fails. And a truncate that was under way when the service was lost
//! may have reached only some of its file's groups, with nobody left to finish it.

use std::collections::BTreeSet;

use client::{Client, Result};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::MAX_FILE_SIZE;
use protocol::history::Era;
use protocol::namespace::{Changes, ConcludeCheck, SetTime, Time, UnlinkDeleted};
use protocol::store::{Answer, Found, Lookup, Refusal};
use protocol::{FileEvent, FileId, Generation, GroupId, Seats, Timestamp};

use crate::members::Members;
use crate::names::{Batch, Named, Walk, describe};
use crate::orphans::is_given_up;
use crate::{PAUSES, Problem, Report};

const FILES_AT_ONCE: usize = 8;

/// What a file's groups say of it.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    /// With the generation of its last truncate.
    Exists(Generation),
    Deleted,
    /// None of them answers.
    Unknown,
}

/// Removes the names of deleted files, from the file system and from `batch`, and finishes truncates. A name that
/// passes to a migrated copy instead is left to the `walk` to look at again.
pub async fn reconcile(
    client: &Client,
    members: &Members,
    walk: &mut Walk<'_>,
    batch: &mut Batch,
    report: &mut Report,
) -> Result<()> {
    let era = client.meta().directory().borrow().as_ref().map(|directory| directory.era).unwrap_or_default();
    if era == Era::default() {
        return Ok(());
    }
    let ask = async || {
        let checks = stream::iter(&batch.files).map(async |(&file, named)| {
            Ok::<_, client::Error>((
                file,
                spread_last_cut(client, members, file, &named.layout.groups).await?,
            ))
        });
        checks.buffered(FILES_AT_ONCE).try_collect::<Vec<_>>().await
    };
    let mut answers = ask().await?;
    if answers.iter().any(|&(_, fate)| fate == Fate::Unknown) {
        members.look_again_after(client, PAUSES[1], &members.group_ids()).await?;
        answers = ask().await?;
    }
    for (file, fate) in answers {
        if let (Fate::Exists(generation), Some(named)) = (fate, batch.files.get_mut(&file)) {
            // The last check has dated the truncates of the eras before its own.
            let undated = members.checked_era..members.unchecked_era.unwrap_or_default();
            if generation > named.generation && undated.contains(&Era::of_generation(generation)) {
                date_truncate(client, members, file, named).await?;
            }
            named.generation = named.generation.max(generation);
            continue;
        }
        // The service knows of a tombstone even if none of the file's groups answers, and refuses this for a file that has none.
        let mut is_unlinked = false;
        for (_, place, path) in batch.names.iter().filter(|(other, ..)| *other == file) {
            if let Ok(is_removed) = client.meta().call(UnlinkDeleted(place.clone())).await? {
                match is_removed {
                    true => report.removed.push(path.clone()),
                    false => walk.revisit(place, path).await?,
                }
                is_unlinked = true;
            }
        }
        let Some(Named { path, layout, .. }) = batch.files.remove(&file).filter(|_| !is_unlinked) else {
            continue;
        };
        if fate == Fate::Unknown {
            report.problems.push(Problem::Unchecked { path, group: layout.first_group() });
        } else if describe(client, file).await?.is_some_and(|inode| inode.attributes.links > 0) {
            report.problems.push(Problem::Deleted { path });
        }
    }
    Ok(())
}

/// Tells the service that it may trust its tables again, unless some groups are `unsearched` or some file still lacks a name.
pub async fn conclude(
    client: &Client,
    members: &Members,
    era: Era,
    unsearched: usize,
    report: &mut Report,
) -> Result<()> {
    report
        .problems
        .extend((unsearched > 0).then(|| Problem::Unsearched { path: "/".into(), groups: unsearched }));
    if report.problems.iter().any(|it| matches!(it, Problem::Orphan { .. } | Problem::Unsearched { .. })) {
        return Ok(());
    }
    let (mut walk, mut written) = (Walk::of_trash(client), BTreeSet::new());
    while let Some(batch) = walk.next().await? {
        let checks = stream::iter(&batch.files).map(async |(&file, named)| {
            Ok::<_, client::Error>(
                is_written_since_deletion(client, members, file, named).await?.then_some(file),
            )
        });
        written.extend(checks.buffered(FILES_AT_ONCE).try_collect::<Vec<_>>().await?.into_iter().flatten());
    }
    report.rescued = client.meta().call(ConcludeCheck { era, written }).await??;
    Ok(())
}

/// This finds a file that left the trash under a release whose servers kept no [note](protocol::file_notes) of that.
async fn is_written_since_deletion(
    client: &Client,
    members: &Members,
    file: FileId,
    named: &Named,
) -> Result<bool> {
    match last_write(client, members, file, named).await {
        Err(client::Error::Stale) => Ok(false),
        written => Ok(Time::from(written?) > named.ctime),
    }
}

/// Only the service knew the time of a truncate. Unless a later write dates the file, it would seem unchanged since the backup.
async fn date_truncate(client: &Client, members: &Members, file: FileId, named: &Named) -> Result<()> {
    // Whatever keeps the servers from answering is reported by the later checks.
    if !last_write(client, members, file, named).await.is_ok_and(|time| time == Timestamp::default()) {
        return Ok(());
    }
    match client.set_attributes(file, Changes { mtime: Some(SetTime::Now), ..Changes::default() }).await {
        // It is immutable, or has been deleted just now.
        Ok(_) | Err(client::Error::Refused(_) | client::Error::Stale) => Ok(()),
        Err(error) => Err(error),
    }
}

/// The time of the last write since the file's last truncate, or zero.
async fn last_write(client: &Client, members: &Members, file: FileId, named: &Named) -> Result<Timestamp> {
    let answers = |&group: &GroupId| members.knows(group) && !is_given_up(&members.group(group));
    let groups = Vec::from_iter(named.layout.groups.iter().copied().filter(answers));
    Ok(client.servers().outline(file, &groups).await?.written)
}

/// Sends a file's last truncate to those of its groups that lack it.
pub async fn spread_last_cut(
    client: &Client,
    members: &Members,
    file: FileId,
    groups: &[GroupId],
) -> Result<Fate> {
    let answers = join_all(groups.iter().map(|&group| look_at_end(members, file, group))).await;
    if answers.iter().any(|answer| matches!(answer, Err(Refusal::Deleted))) {
        return Ok(Fate::Deleted);
    }
    let cuts = answers.iter().flatten().flat_map(|found| &found.cuts);
    if let Some(&last) = cuts.max_by_key(|cut| cut.generation) {
        let lacks_it =
            |answer: &Answer<Found>| answer.as_ref().is_ok_and(|it| it.generation < last.generation);
        let behind = groups.iter().zip(&answers).filter(|(_, answer)| lacks_it(answer));
        client
            .servers()
            .announce(behind.map(|(&group, _)| (group, file, FileEvent::Truncation(last))).collect())
            .await?;
    }
    Ok(answers.iter().flatten().map(|found| found.generation).max().map_or(Fate::Unknown, Fate::Exists))
}

/// Any one member's view of the end of the file, which the last cut always covers. Members pass cuts on to each other.
async fn look_at_end(members: &Members, file: FileId, id: GroupId) -> Answer<Found> {
    for seat in members.group(id).code.seats() {
        let group = members.group(id);
        let lookup = Lookup {
            at: group.at(),
            file,
            chunk: MAX_FILE_SIZE,
            range: 0..1,
            columns: Seats::default(),
            floor: None,
        };
        if let Some(answer @ (Ok(_) | Err(Refusal::Deleted))) =
            members.try_ask(&group, &group.member(seat).address, lookup).await
        {
            return answer.map(|(found, _)| found);
        }
    }
    Err(Refusal::NotReady)
}
