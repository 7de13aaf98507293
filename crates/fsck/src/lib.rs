//! Checks a running file system: names against objects, and fragments against checksums and parity.
//!
//! It only reads, except after a restore of the metadata: see `restored` and `orphans`. Files may be written and deleted meanwhile, so whatever looks lost is looked at again.
//!
//! 1. `names` walks the tree.
//! 2. `objects` lists the chunks that each group's members have, and matches them to files.
//! 3. `cuts` looks for each file's last truncate in each of its groups, and `suspects` for groups that may have lost writes.
//! 4. `records` fetches every fragment of every live record in those chunks.

mod cuts;
mod escape;
mod members;
mod names;
mod objects;
mod orphans;
mod records;
mod report;
mod restored;
mod suspects;

use std::time::Duration;

use client::{Client, Result};
use futures::{StreamExt, stream};
use protocol::cluster::GetStatus;
use protocol::status::{awaited_advice, force_flags};

use members::Members;
use records::Findings;
pub use report::{Problem, Report};

/// How many chunks are checked at a time.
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
}

/// Checks everything at or under `path`, which starts at the root of the file system.
pub async fn check(
    client: &Client,
    path: impl AsRef<[u8]>,
    mut progress: impl FnMut(Progress),
) -> Result<Report> {
    let mut report = Report::default();
    let mut tree =
        names::walk(client, path.as_ref(), &mut report, |files| progress(Progress::Names(files))).await?;
    let members = Members::fetch(client).await?;
    restored::reconcile(client, &members, &mut tree, &mut report).await?;
    let chunks = objects::list(client, &members, &tree, &mut report).await?;
    report.problems.extend(cuts::check(&members, &tree).await);
    report.problems.extend(suspects::check(client, &members, &tree).await);

    // Chunks that need another look wait together, so that a pause is not paid for each of them.
    let mut open: Vec<_> = chunks.iter().map(|chunk| (chunk, None)).collect();
    let (mut pauses, mut done) = (PAUSES.into_iter(), 0);
    while !open.is_empty() {
        let (pause, members) = (pauses.next(), &members);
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
            if !found.problems.is_empty() && names::unless_gone(client.describe(chunk.file).await)?.is_none()
            {
                found.problems.clear();
            }
            report.absorb(found);
            done += 1;
            progress(Progress::Chunks(done, chunks.len()));
        }
        if let Some(pause) = pause.filter(|_| !open.is_empty()) {
            members.look_again_after(client, pause).await?;
        }
    }
    report.silent_servers = members.silent();
    let status = client.meta().call(GetStatus).await?;
    let flags = force_flags(status.may_be_frozen);
    let awaited = status.servers.into_iter().filter(|server| server.awaited);
    report.awaited_servers =
        awaited.map(|server| awaited_advice(server.id, &server.address, flags)).collect();
    report.put_in_order();
    Ok(report)
}
