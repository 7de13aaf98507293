//! Brings the files of restored metadata up to date with what happened to them after it was copied.
//!
//! Writes and complete truncates need nothing, because the servers have them. Two things are left. A file that was
//! deleted has a name again, and every use of it fails. And a truncate that was under way when the service was lost
//! may have reached only some of its file's groups, with nobody left to finish it.

use client::{Client, Result};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::MAX_FILE_SIZE;
use protocol::history::Era;
use protocol::namespace::UnlinkDeleted;
use protocol::store::{Answer, Found, Lookup, Refusal};
use protocol::{FileEvent, FileId, GroupId, Seats};

use crate::Report;
use crate::members::Members;
use crate::names::Batch;

const FILES_AT_ONCE: usize = 8;

/// Removes the names of deleted files, from the file system and from `batch`, and finishes truncates.
pub async fn reconcile(
    client: &Client,
    members: &Members,
    batch: &mut Batch,
    report: &mut Report,
) -> Result<()> {
    let era = client.meta().directory().borrow().as_ref().map(|directory| directory.era).unwrap_or_default();
    if era == Era::default() {
        return Ok(());
    }
    let checks = stream::iter(&batch.files).map(async |(&file, named)| {
        let exists = spread_last_cut(client, members, file, &named.layout.groups).await?;
        Ok::<_, client::Error>((!exists).then_some(file))
    });
    let deleted: Vec<_> = checks.buffered(FILES_AT_ONCE).try_collect().await?;
    deleted.into_iter().flatten().for_each(|file| drop(batch.files.remove(&file)));
    for (_, place, path) in batch.names.iter().filter(|(file, ..)| !batch.files.contains_key(file)) {
        // It is refused if the name has been removed, or given to another file, since the walk.
        if client.meta().call(UnlinkDeleted(place.clone())).await?.is_ok() {
            report.removed.push(path.clone());
        }
    }
    Ok(())
}

/// Sends a file's last truncate to those of its groups that lack it. Returns false if the file has a tombstone.
pub async fn spread_last_cut(
    client: &Client,
    members: &Members,
    file: FileId,
    groups: &[GroupId],
) -> Result<bool> {
    let answers = join_all(groups.iter().map(|&group| look_at_end(members, file, group))).await;
    if answers.iter().any(|answer| matches!(answer, Err(Refusal::Deleted))) {
        return Ok(false);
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
    Ok(true)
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
