//! Refuses a forced removal that frozen servers could outlive.
//!
//! A server that is frozen with its clocks wakes with its serving lease intact. So its readers hear
//! [`unsure_read_quorum`] members, and its writers k + 1. An ordinary fence leaves fewer than that in an old epoch, but
//! each forced removal leaves one more. For example, at 2+2 three members are frozen and forced out, and wake behind a
//! partition with a client. Nothing could tell them that the group has gone on, so the first of those removals is refused.
//! A member that has restarted may be a copy, whose frozen original counts too.

use std::collections::BTreeSet;

use engine::{Error, Table, Tables};
use layout::Code;
use protocol::cluster::DrainError;
use protocol::quorum::unsure_read_quorum;
use protocol::status::ForceAdvice;
use protocol::{At, Epoch, Group, Seat, ServerId};

use super::Service;
use super::rollback::witnesses::FEW;
use super::snapshot::ClusterSnapshot;
use super::tables::Server;
use crate::NotLeader;

/// By id: the servers whose last run said that its machine is never frozen.
const TRUSTED_CLOCKS: Table<u64, ()> = Table::new(83);

/// Notes what a server has said in its registration.
pub fn note(tables: &mut Tables, server: ServerId, trusts_clock: bool) -> Result<(), Error> {
    match (trusts_clock, tables.get(TRUSTED_CLOCKS, &server.0)?) {
        (true, None) => tables.put(TRUSTED_CLOCKS, &server.0, &()),
        (false, Some(())) => tables.delete(TRUSTED_CLOCKS, &server.0),
        _ => {}
    }
    Ok(())
}

/// The servers whose machines are never frozen.
pub fn trusted_clocks(tables: &Tables) -> Result<BTreeSet<ServerId>, Error> {
    tables.range(TRUSTED_CLOCKS, ..).map(|row| Ok(ServerId(row?.0))).collect()
}

impl ClusterSnapshot {
    /// Whether some forced removal would be refused without the operator's promise that no server is only frozen.
    pub fn may_be_frozen(&self) -> bool {
        check_old_leader(self, &BTreeSet::new()).is_err()
            || self
                .roster
                .groups
                .iter()
                .any(|group| check(self, group, Epoch::default(), &BTreeSet::new()).is_err())
    }

    /// It is right only in a snapshot from [`Service::for_advice`].
    pub fn force(&self) -> ForceAdvice {
        ForceAdvice { may_be_frozen: self.may_be_frozen(), is_refused: self.refuses_force }
    }

    /// How a finding ends that names silent servers.
    pub fn force_advice(&self) -> String {
        format!("run {} for those that are gone for good", self.force().command(None))
    }
}

impl Service {
    /// See [`ClusterSnapshot::force_advice`].
    pub fn force_advice(&self) -> Result<String, NotLeader> {
        Ok(self.for_advice(self.survey()?)?.force_advice())
    }

    /// Fills in [`ClusterSnapshot::refuses_force`].
    pub(super) fn for_advice(&self, survey: ClusterSnapshot) -> Result<ClusterSnapshot, NotLeader> {
        Ok(ClusterSnapshot { refuses_force: self.minority_finding(&survey)?.is_some(), ..survey })
    }

    /// Checks each group against the last epoch that the leaver may be in.
    pub(super) fn check_freezes(
        &self,
        survey: &ClusterSnapshot,
        ended: impl Iterator<Item = At>,
    ) -> Result<Result<(), DrainError>, NotLeader> {
        let outsiders = self.outsiders()?;
        let mut groups = ended.filter_map(|at| Some((survey.roster.group(at.group)?, at.epoch)));
        Ok(groups.try_for_each(|(group, ended)| check(survey, group, ended, &outsiders)))
    }
}

/// After a restore, the old leader may wake from a freeze with its lease intact. It then answers if [`FEW`] servers follow it.
pub(super) fn check_old_leader(
    survey: &ClusterSnapshot,
    outsiders: &BTreeSet<ServerId>,
) -> Result<(), DrainError> {
    let may_follow = |it: &&Server| !it.is_displaced() && !outsiders.contains(&it.id);
    match survey.silent().filter(may_follow).count() {
        silent if survey.roster.is_restoring && silent >= FEW => {
            Err(DrainError::OldLeaderMayBeFrozen { silent })
        }
        _ => Ok(()),
    }
}

fn check(
    survey: &ClusterSnapshot,
    group: &Group,
    ended: Epoch,
    outsiders: &BTreeSet<ServerId>,
) -> Result<(), DrainError> {
    let may_be_frozen =
        |id: ServerId| !outsiders.contains(&id) && !survey.roster.trusted_clocks.contains(&id);
    let may_serve = |&seat: &Seat, trusts_fence| {
        holders_left_behind(survey, group, seat, ended, trusts_fence).any(may_be_frozen)
    };
    let may_be_a_copy = |seat: Seat| {
        let member = group.member(seat);
        member.joined > member.since && may_be_frozen(member.server) && !may_serve(&seat, true)
    };
    let (code, core) = (group.code, group.code.core());
    // A copy may have lifted a fence, and left m + 1 behind. If k > m, those are too few.
    let trusts_fence = code.k() > code.m() || !code.seats().any(may_be_a_copy);
    let count = |code: Code| code.seats().filter(|seat| may_serve(seat, trusts_fence)).count();
    let with_an_original = |code: Code| count(code) + usize::from(code.seats().any(may_be_a_copy));
    if with_an_original(code) >= unsure_read_quorum(code) || with_an_original(core) > core.k() {
        return Err(DrainError::MayBeFrozen { group: group.id, members: count(code) });
    }
    Ok(())
}

/// Those who have had a seat, and may still be in the epoch `ended` or an earlier one.
fn holders_left_behind(
    survey: &ClusterSnapshot,
    group: &Group,
    seat: Seat,
    ended: Epoch,
    trusts_fence: bool,
) -> impl Iterator<Item = ServerId> {
    let member = group.member(seat);
    let report = survey.report(group, seat).filter(|report| report.at.epoch > ended);
    // Once a successor's fence has lifted, the epochs of its formers can serve nothing.
    let formers =
        member.formers.iter().filter(move |_| !trusts_fence || report.is_none_or(|report| report.fenced));
    let silent_formers = formers.map(|former| former.server).filter(|&id| !survey.is_up(id));
    silent_formers.chain(report.is_none().then_some(member.server))
}
