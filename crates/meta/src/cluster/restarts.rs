//! Keeps one old disk from hiding a restore that was made by hand.
//!
//! Most storage servers store a stamp that reveals each permit and each block of file ids. So a service that has forgotten one
//! finds that out from any half of the servers, unless the only one of them that knew has an old or an empty disk. That
//! server must have restarted. So the tables note each restart, and a leader that finds such a note makes opens and creates
//! wait until it has heard from one server more than half, rounded up. For example, five of nine stored the stamp, and four
//! still have it. Six of nine include one of those. Other opens are stored on half, which is as many only if the number is odd.
//!
//! The note lists the servers that had seats then, because rebuilding a silent one elsewhere does not tell what it knew.
//! A leader that has heard enough is *sure* of its history for the rest of its tenure, and deletes each note.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use protocol::{Group, ServerId};
use tokio::time::sleep;
use vault::{Error, Tables};

use super::tables::RESTARTS;
use super::witnesses::place;
use super::{Command, Service};
use crate::Deposed;

const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// The servers that a leader must hear from to be sure, by address.
struct Hearing {
    all: usize,
    needed: usize,
    silent: BTreeSet<String>,
    follows_a_restart: bool,
}

/// Notes that a server has registered a new run. `groups` are all that there are.
pub(super) fn note(tables: &mut Tables, groups: &[Group]) -> Result<(), Error> {
    if !groups.is_empty() && tables.get(RESTARTS, &())?.is_none() {
        let members = groups.iter().flat_map(|group| &group.members);
        let formers = members.clone().flat_map(|member| &member.formers).map(|former| former.server);
        let named: BTreeSet<ServerId> = members.map(|member| member.server).chain(formers).collect();
        tables.put(RESTARTS, &(), &named);
    }
    Ok(())
}

impl Service {
    /// Whether this leader has heard from enough servers to know that its tables lack no permit and no block of ids.
    pub(super) fn is_sure(&self) -> Result<bool, Deposed> {
        if !self.is_sure.load(SeqCst) {
            let Hearing { all, needed, silent, .. } = self.hearing()?;
            self.is_sure.fetch_or(all - silent.len() >= needed, SeqCst);
        }
        Ok(self.is_sure.load(SeqCst))
    }

    /// Waits until [`Self::is_sure`].
    pub async fn until_sure(&self) -> Result<(), Deposed> {
        while !self.is_sure()? {
            // A job's opens come by the thousand, and only one of them looks again.
            let _turn = self.doubting.lock().await;
            while !self.is_sure()? {
                sleep(LOOK_PERIOD).await;
            }
        }
        Ok(())
    }

    /// Spares the next leader the extra server, if this one is sure.
    pub(super) async fn clear_restarts(&self) -> Result<(), Deposed> {
        if self.is_sure()? && self.leader.peek(|tables| tables.get(RESTARTS, &()))?.is_some() {
            self.leader.propose(None, Command::ClearRestarts).await?;
        }
        Ok(())
    }

    /// What `status` says while opens wait for that extra server, and the addresses of those that would do.
    pub fn restart_finding(&self) -> Result<Option<(String, Vec<String>)>, Deposed> {
        let Hearing { all, needed, silent, follows_a_restart } = self.hearing()?;
        if !follows_a_restart || self.is_sure()? {
            return Ok(None);
        }
        let silent = Vec::from_iter(silent);
        let finding = format!(
            "opens and new files wait until {needed} of the {all} storage servers answer, because the metadata and one \
             of the others might have old disks; start {}, or `stripeline server remove --force` those that are gone for good",
            silent.join(", ")
        );
        Ok(Some((finding, silent)))
    }

    fn hearing(&self) -> Result<Hearing, Deposed> {
        // The note is read last. A run's heartbeats count only after its registration, which makes one.
        let heard = Vec::from_iter(
            self.attendance.lock().pulses.iter().filter(|(_, pulse)| !pulse.starting).map(|(&id, _)| id),
        );
        let (note, roster) = (self.leader.peek(|tables| tables.get(RESTARTS, &()))?, self.roster()?);
        let address = |id: &ServerId| roster.servers.get(id).and_then(place);
        let mut silent = match &note {
            Some(named) => named.iter().filter_map(address).cloned().collect(),
            None => self.witnesses()?,
        };
        let (all, follows_a_restart) = (silent.len(), note.is_some());
        heard.iter().filter_map(address).for_each(|address| _ = silent.remove(address));
        let needed = (all.div_ceil(2) + usize::from(follows_a_restart)).min(all);
        Ok(Hearing { all, needed, silent, follows_a_restart })
    }
}
