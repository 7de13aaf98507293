//! Notices that the service has gone back in time, and begins a new era. [`protocol::history`] has the terms.
//!
//! There is one path, whether `stripeline recover` made the old state or somebody copied it into place:
//!
//! 1. Each leader draws a random number, and the tables list every leadership with how far it got. So a stamp that
//!    is not in the tables proves that the service has forgotten something.
//! 2. A new leader asks the storage servers for their stamps before it serves anything ([`take_over`]).
//! 3. Each server's registration and heartbeats carry its stamp too, which catches the servers that were down.
//! 4. In a new era every server must say what it remembers before it may register (`cluster::restore`).
//!
//! The decision is made in the state machine, so a leader that is merely out of date can never begin an era.

use std::time::Duration;

use consensus::Leadership;
use cue::Cue;
use engine::{Error, Table, Tables};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::cluster::Remind;
use protocol::history::{Era, RecoveryId, Stamp};
use protocol::meta::{Directory, Question, Verdict};
use protocol::{Sabotage, sabotaged, wire};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::{NotLeader, cluster};

const PRESENT: Table<(), Present> = Table::new(14);
/// By the random number of each earlier leadership: the position at which it ended.
const LEADERSHIPS: Table<u64, u64> = Table::new(15);
/// The latest era of which most storage servers have stored a stamp. See [`crate::rollback::witnesses`].
const ESTABLISHED: Table<(), Era> = Table::new(13);
/// It has a row from the first [`Command::TakeOverAndSpare`] on, so that the commands of earlier releases keep their effect.
const SPARES: Table<(), ()> = Table::new(244);

/// A new leader asks at most this many servers, and goes on when half have answered.
const POLL_SERVERS_MAX: usize = 64;
/// With most servers silent, it goes on after this long. Those servers are checked when they return, and
/// names wait for half of them.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// Where the service is in its history.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Present {
    pub stamp: Stamp,
    pub recovery: RecoveryId,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Only in logs of disk formats 9 to 11.
    TakeOver { leadership: u64, recovery: RecoveryId, stamps: Vec<Stamp>, announced: Era },
    /// What a storage server remembers.
    Remind(Remind),
    /// Most storage servers have stored a stamp of this era.
    Establish(Era),
    /// The first command of each leadership, with what the leader has heard from the other nodes. From the first of these on, an
    /// era that begins also keeps the deleted files that may be live.
    TakeOverAndSpare { leadership: u64, recovery: RecoveryId, stamps: Vec<Stamp>, announced: Era },
}

impl crate::Proposal for Command {
    type Outcome = Stamp;
}

pub(crate) fn present(tables: &Tables) -> Result<Present, Error> {
    Ok(tables.get(PRESENT, &())?.unwrap_or_default())
}

pub(crate) fn stamp(tables: &Tables) -> Result<Stamp, Error> {
    Ok(present(tables)?.stamp)
}

pub(crate) fn era(tables: &Tables) -> Result<Era, Error> {
    Ok(stamp(tables)?.era)
}

/// Whether most storage servers have left the histories that came before this era's.
pub(crate) fn is_established(tables: &Tables) -> Result<bool, Error> {
    Ok(tables.get(ESTABLISHED, &())?.unwrap_or_default() == era(tables)?)
}

/// Counts a command that is about to be applied.
pub(crate) fn advance(tables: &mut Tables) -> Result<(), Error> {
    update(tables, |present| present.stamp.position += 1)
}

/// Notes that there are at least this many groups.
pub(crate) fn count_groups(tables: &mut Tables, groups: u32) -> Result<(), Error> {
    update(tables, |present| present.stamp.groups = present.stamp.groups.max(groups))
}

/// Whether a stamp is of this era, and the tables hold everything that happened up to it.
pub(crate) fn covers(tables: &Tables, seen: Stamp) -> Result<bool, Error> {
    let own = stamp(tables)?;
    let reached = match seen.leadership == own.leadership {
        true => Some(own.position),
        false => tables.get(LEADERSHIPS, &seen.leadership)?,
    };
    let covered = seen.era == own.era && reached.is_some_and(|position| position >= seen.position);
    Ok(covered || sabotaged(Sabotage::IgnoreRestore))
}

pub(crate) fn apply(tables: &mut Tables, command: Command) -> Result<Stamp, Error> {
    match command {
        Command::TakeOver { leadership, recovery, stamps, announced } => {
            let before = present(tables)?;
            let recovered = (recovery != before.recovery).then_some(before.stamp.era);
            let announced = (announced > before.stamp.era).then_some(announced);
            let forgotten = forgotten_era(tables, &stamps)?.max(recovered).max(announced);
            // This command has been counted already, and is not the old leadership's. Counting it would hide the loss
            // of exactly one command, such as the commit of a truncate.
            tables.put(LEADERSHIPS, &before.stamp.leadership, &before.stamp.position.saturating_sub(1));
            tables.put(PRESENT, &(), &Present { stamp: Stamp { leadership, ..before.stamp }, recovery });
            move_past(tables, forgotten)?;
        }
        Command::TakeOverAndSpare { leadership, recovery, stamps, announced } => {
            tables.put(SPARES, &(), &());
            let (before, has_old_trash) = (era(tables)?, crate::namespace::has_old_trash(tables)?);
            let stamp = apply(tables, Command::TakeOver { leadership, recovery, stamps, announced })?;
            if has_old_trash && stamp.era != before {
                crate::namespace::hold_old_trash(tables)?;
            }
        }
        Command::Establish(era) => {
            tables.put(ESTABLISHED, &(), &era);
            cluster::forget_hearsay(tables)?;
        }
        Command::Remind(Remind { seen, groups, tombstones, server_list }) => {
            let forgotten = forgotten_era(tables, seen.as_slice())?;
            move_past(tables, forgotten.max(cluster::forgotten_era(tables, &groups)?))?;
            count_groups(tables, seen.map_or(0, |seen| seen.groups))?;
            if cluster::in_use_again(tables, seen, &tombstones)?.is_none() {
                cluster::learn(tables, groups, &tombstones)?;
            }
            if let Some(server_list) = server_list {
                cluster::hear_of(tables, &server_list.servers)?;
            }
        }
    }
    stamp(tables)
}

/// The latest era in which one of these stamps shows something that the tables lack.
fn forgotten_era(tables: &Tables, stamps: &[Stamp]) -> Result<Option<Era>, Error> {
    let mut latest = None;
    for &seen in stamps {
        if !covers(tables, seen)? {
            latest = latest.max(Some(seen.era));
        }
    }
    Ok(latest)
}

/// Begins an era after one in which something was forgotten, unless the service is past that era already.
fn move_past(tables: &mut Tables, forgotten: Option<Era>) -> Result<(), Error> {
    let own = era(tables)?;
    let Some(forgotten) = forgotten.filter(|&era| era >= own && !sabotaged(Sabotage::IgnoreRestore)) else {
        return Ok(());
    };
    let era = forgotten.next();
    tracing::warn!(
        rare = Cue::ServiceRestored.text(),
        %era,
        "the metadata is older than what the storage servers remember, so it was restored; run `stripeline fsck` \
         to link newer files into lost+found"
    );
    crate::namespace::old_sessions::end_era(tables)?;
    update(tables, |present| present.stamp.era = era)?;
    crate::namespace::begin_era(tables, era);
    crate::namespace::orphan_copies(tables)?;
    if forgotten > tables.get(ESTABLISHED, &())?.unwrap_or_default() && tables.get(SPARES, &())?.is_some() {
        crate::namespace::spare_deleted_files(tables)?;
        cluster::drop_tombstones(tables)?;
    }
    cluster::begin_era(tables, era)
}

fn update(tables: &mut Tables, change: impl FnOnce(&mut Present)) -> Result<(), Error> {
    let mut present = present(tables)?;
    change(&mut present);
    tables.put(PRESENT, &(), &present);
    Ok(())
}

/// Commits the first command of a leadership. The era then stays the same for as long as the leadership serves.
pub(crate) async fn take_over(context: &Context, tenure: &Leadership) -> Result<Present, NotLeader> {
    let stamps = poll_servers(context, tenure.peek(cluster::addresses)?).await;
    let recovery = tenure.peek(consensus::recovery::position)?.ok_or(NotLeader)?.recovery;
    // The voters of an earlier recovery may elect a leader before they hear of the later one. So may a copy of the lone voter
    // that a recovery made, if it is put back after others have joined.
    let is_outdated = |known: Directory| {
        known.recovery > recovery
            || known.recovery == recovery && known.voters.len() > 1 && tenure.voters().1.len() == 1
    };
    if context.directory().is_some_and(is_outdated) {
        tracing::warn!(
            rare = Cue::OutdatedVoterElected.text(),
            "this voter's copy of the metadata has been superseded, so it does not serve"
        );
        return Err(NotLeader);
    }
    let announced = context.directory().map(|directory| directory.era).unwrap_or_default();
    let leadership = context.host.random();
    let command = Command::TakeOverAndSpare { leadership, recovery, stamps, announced };
    tenure.propose(None, wire::encode(&crate::command::Command::from(command))).await?;
    tenure.peek(present)
}

/// Collects the servers' stamps, and takes up any later directory that they have.
async fn poll_servers(context: &Context, mut addresses: Vec<String>) -> Vec<Stamp> {
    addresses.truncate(POLL_SERVERS_MAX);
    let inspect =
        |address| async move { context.ask(&context.link_to(address), Question::LastStamp).await.ok() };
    let mut answers: FuturesUnordered<_> = addresses.iter().map(|address| inspect(address)).collect();
    let mut stamps = Vec::new();
    let poll = async {
        while stamps.len() * 2 <= addresses.len()
            && let Some(answer) = answers.next().await
        {
            let Some(answer) = answer.filter(|answer| answer.verdict == Verdict::Answered) else { continue };
            answer.directory.into_iter().for_each(|directory| context.link.hear_of(directory));
            stamps.extend(wire::decode::<Option<Stamp>>(&answer.reply).ok().flatten());
        }
    };
    if tokio::time::timeout(POLL_TIMEOUT, poll).await.is_err() {
        tracing::debug!("most storage servers are silent; the new leader goes on without their stamps");
    }
    stamps
}
