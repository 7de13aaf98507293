//! Keeps one old disk from hiding a restore that was made by hand.
//!
//! Most storage servers store a stamp that reveals each permit and each block of file ids, and a few of them one that reveals any
//! other open. So a service that has forgotten such a step finds that out from the servers, unless the only one of those it
//! hears that knew has an old or an empty disk. That server must have restarted. So the tables note each restart, and a leader
//! that finds such a note must hear from one more server. For example, five of nine stored the stamp, and four still have it.
//! Six of nine include one of those.
//!
//! The note lists the servers that had seats then, because rebuilding a silent one elsewhere does not tell what it knew.
//! A leader that has heard enough is *sure* of its history for the rest of its tenure, and deletes each note. There are two
//! kinds of [`Doubt`], each with its own note.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use engine::{Error, Tables};
use protocol::namespace::LEASE_TIME;
use protocol::{Group, ServerId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::witnesses::{FEW, few_of, place};
use crate::NotLeader;
use crate::cluster::tables::RESTARTS;
use crate::cluster::{Command, Service};

const LOOK_PERIOD: Duration = Duration::from_millis(100);
/// How long the servers have to report to a new leader, before it opens files with no permit.
const REPORTING_TIME: Duration = Duration::from_secs(5);
/// Servers that look for a leader find it within this long of one another.
const STRAGGLING_TIME: Duration = Duration::from_millis(500);

/// What a leader's tables might lack.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Doubt {
    /// A permit or a block of ids. Opens and creates wait meanwhile.
    Grants,
    /// An open with no permit, or a truncate. No permit is given meanwhile, and every file's size is measured.
    Opens,
}

impl Doubt {
    const ALL: [Self; 2] = [Self::Grants, Self::Opens];

    /// How many servers a leader must hear from, of so many in all.
    fn needed(self, all: usize, follows_a_restart: bool) -> usize {
        let extra = usize::from(follows_a_restart);
        match self {
            // One lost server must stop nothing, so a cluster that has shrunk to three does without the extra one.
            Self::Grants => (all.div_ceil(2) + extra).min(all.saturating_sub(1)).max(all.div_ceil(2)),
            Self::Opens => (all - few_of(all) + 1 + extra).min(all),
        }
    }
}

/// The servers that a leader must hear from to be sure, by address.
struct Hearing {
    all: usize,
    needed: usize,
    silent: BTreeSet<String>,
    follows_a_restart: bool,
}

/// Notes that a server has registered a new run. `groups` are all that there are.
pub(in crate::cluster) fn note(tables: &mut Tables, groups: &[Group]) -> Result<(), Error> {
    for doubt in Doubt::ALL {
        if !groups.is_empty() && tables.get(RESTARTS, &(doubt as u8))?.is_none() {
            let members = groups.iter().flat_map(|group| &group.members);
            let formers = members.clone().flat_map(|member| &member.formers).map(|former| former.server);
            let named: BTreeSet<ServerId> = members.map(|member| member.server).chain(formers).collect();
            tables.put(RESTARTS, &(doubt as u8), &named);
        }
    }
    Ok(())
}

impl Service {
    /// Whether this leader has heard from enough servers to know that its tables lack nothing of this kind.
    pub fn is_sure(&self, doubt: Doubt) -> Result<bool, NotLeader> {
        let is_sure = &self.is_sure[doubt as usize];
        if !is_sure.load(SeqCst) {
            let Hearing { all, needed, silent, .. } = self.hearing(doubt)?;
            is_sure.fetch_or(all - silent.len() >= needed, SeqCst);
        }
        Ok(is_sure.load(SeqCst))
    }

    /// Call it before a restart is noted. What has been heard so far may be enough now, and not afterwards.
    pub(in crate::cluster) fn review_doubts(&self) -> Result<(), NotLeader> {
        Doubt::ALL.into_iter().try_for_each(|doubt| self.is_sure(doubt).map(drop))
    }

    /// Waits until this leader is sure that it lacks no permit and no block of ids.
    pub async fn until_sure(&self) -> Result<(), NotLeader> {
        while !self.is_sure(Doubt::Grants)? {
            // A job's opens come by the thousand, and only one of them looks again.
            let _turn = self.doubting.lock().await;
            while !self.is_sure(Doubt::Grants)? {
                sleep(LOOK_PERIOD).await;
            }
        }
        Ok(())
    }

    /// Waits while the few servers that know of a forgotten open could all be silent or old, and its client could still trust its
    /// lease. That client may have a lock, or be using a file that has lost its last name.
    pub async fn await_forgotten_opens(&self) -> Result<(), NotLeader> {
        while self.began.elapsed() < LEASE_TIME * 11 / 10
            && !self.is_sure(Doubt::Opens)?
            && self.hearing(Doubt::Opens)?.silent.len() + 1 >= FEW
        {
            sleep(LOOK_PERIOD).await;
        }
        Ok(())
    }

    /// Keeps an election from costing an open its permit. Safety does not rest on this wait.
    pub async fn await_first_reports(&self) -> Result<(), NotLeader> {
        while self.began.elapsed() < REPORTING_TIME
            && !self.is_sure(Doubt::Opens)?
            && self.expects_reports()?
        {
            sleep(LOOK_PERIOD).await;
        }
        Ok(())
    }

    /// Whether a server with a seat has yet to report, and may be about to. Once the reports have dried up it is taken for
    /// dead, unless so few have come that opens must wait anyway.
    fn expects_reports(&self) -> Result<bool, NotLeader> {
        let (roster, can_open) = (self.roster()?, self.is_sure(Doubt::Grants)?);
        let pulses = &self.attendance.lock().pulses;
        let is_due = |&id: &ServerId| roster.is_seated(id) && pulses.get(&id).is_none_or(|it| it.starting);
        let are_arriving = pulses.values().any(|pulse| pulse.up_since.elapsed() < STRAGGLING_TIME);
        Ok(roster.servers.keys().any(is_due) && (are_arriving || !can_open))
    }

    /// Spares the next leader the extra server, if this one is sure.
    pub(in crate::cluster) async fn clear_restarts(&self) -> Result<(), NotLeader> {
        for doubt in Doubt::ALL {
            if self.is_sure(doubt)? && self.restart_note(doubt)?.is_some() {
                self.leader.propose(None, Command::ClearRestarts(doubt)).await?;
            }
        }
        Ok(())
    }

    /// What `status` says while a restart leaves this doubt, and the addresses of the servers that could end it.
    pub fn restart_finding(&self, doubt: Doubt) -> Result<Option<(String, Vec<String>)>, NotLeader> {
        let Hearing { all, needed, silent, follows_a_restart } = self.hearing(doubt)?;
        if !follows_a_restart || self.is_sure(doubt)? {
            return Ok(None);
        }
        let (effect, advice) = match doubt {
            Doubt::Grants => ("opens and new files wait", self.force_advice()?),
            Doubt::Opens => (
                "no file that is opened is buffered",
                "`stripeline server remove` those that are gone for good".into(),
            ),
        };
        let silent = Vec::from_iter(silent);
        let finding = format!(
            "{effect} until {needed} of the {all} storage servers answer, because the metadata and one of the others \
             might have old disks; start {}, or {advice}",
            silent.join(", ")
        );
        Ok(Some((finding, silent)))
    }

    fn restart_note(&self, doubt: Doubt) -> Result<Option<BTreeSet<ServerId>>, NotLeader> {
        self.leader.peek(|tables| tables.get(RESTARTS, &(doubt as u8)))
    }

    fn hearing(&self, doubt: Doubt) -> Result<Hearing, NotLeader> {
        // The note is read last. A run's heartbeats count only after its registration, which makes one.
        let heard = Vec::from_iter(
            self.attendance.lock().pulses.iter().filter(|(_, pulse)| !pulse.starting).map(|(&id, _)| id),
        );
        let (note, roster) = (self.restart_note(doubt)?, self.roster()?);
        let address = |id: &ServerId| roster.servers.get(id).and_then(place);
        let mut silent = match &note {
            Some(named) => named.iter().filter_map(address).cloned().collect(),
            None => self.witnesses()?,
        };
        let (all, follows_a_restart) = (silent.len(), note.is_some());
        heard.iter().filter_map(address).for_each(|address| _ = silent.remove(address));
        Ok(Hearing { all, needed: doubt.needed(all, follows_a_restart), silent, follows_a_restart })
    }
}
