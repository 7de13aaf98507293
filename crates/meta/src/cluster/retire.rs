//! `server drain` and `server remove`: the checks that come first. The steward does the work.
//!
//! An objection is committed just as a new duty is. A retry is checked against a cluster that its first attempt
//! may have changed, so only the log can say which answer came first.

use std::collections::BTreeSet;
use std::time::Duration;

use protocol::cluster::{Objection, Retire, Retirement};
use protocol::meta::{MIN_DOMAINS, RequestId};
use protocol::quorum::{Standing, fence_quorum};
use protocol::{Group, ServerId};

use super::steward::can_replace;
use super::survey::Survey;
use super::tables::{Duty, Server};
use super::{Command, Service};
use crate::Deposed;

impl Service {
    pub(super) async fn retire(
        &self,
        id: RequestId,
        request: Retire,
    ) -> Result<Result<(), Objection>, Deposed> {
        let survey = self.call_the_roll().await?;
        let command = match new_duty(&survey, &request) {
            Ok(duty) => {
                tracing::info!(server = %request.server, ?duty, "an administrator gives a server a new duty");
                Command::Assign(request.server, duty)
            }
            Err(objection) => Command::Object(objection),
        };
        let objection = self.leader.propose(Some(id), command).await?;
        self.summons.send_replace(());
        self.steward_bell.notify_one();
        Ok(objection.map_or(Ok(()), Err))
    }
}

/// The duty that a request gives a server, unless that would lose data or could never finish.
pub fn new_duty(survey: &Survey, request: &Retire) -> Result<Duty, Objection> {
    let server = survey.roster.servers.get(&request.server).ok_or(Objection::Unknown)?;
    let duty = match (request.how, survey.is_up(server.id)) {
        (Retirement::Cancel | Retirement::Drain, false) => return Err(Objection::Down),
        (Retirement::Remove, true) => return Err(Objection::Running),
        (Retirement::Cancel, true) => return Ok(Duty::Serve),
        (Retirement::Drain, true) => Duty::Drain,
        (Retirement::Remove, false) => Duty::Gone,
    };
    if duty != server.duty {
        for group in survey.roster.groups_of(server.id) {
            // The others may be unable to catch up until this one is replaced, and that may wait for its removal.
            if duty == Duty::Drain || !can_replace(survey, group, Duration::ZERO) {
                check_sources(survey, group, server.id)?;
            }
            check_spare(survey, group, server)?;
        }
        check_room(survey, server.id)?;
        let others = survey.roster.servers.values().filter(|it| it.id != server.id && it.duty == Duty::Serve);
        if duty == Duty::Drain && others.count() < MIN_DOMAINS {
            return Err(Objection::TooFewVoters);
        }
    }
    Ok(duty)
}

fn check_sources(survey: &Survey, group: &Group, leaver: ServerId) -> Result<(), Objection> {
    let others = group.code.seats().filter(|&seat| group.member(seat).server != leaver);
    // After a restore, the others may be unable to catch up until this member is given up on.
    let is_confirmed = super::restore::is_confirmed(group, survey.roster.era);
    let least = if is_confirmed { Standing::CaughtUp } else { Standing::Joining };
    let sound = others.filter(|&seat| survey.standing(group, seat) >= Some(least)).count();
    let needed = fence_quorum(group.code);
    if sound < needed { Err(Objection::WouldLoseData { group: group.id, sound, needed }) } else { Ok(()) }
}

/// Servers that are being drained count for nothing, or two drains could each rely on the same spare.
fn check_spare(survey: &Survey, group: &Group, leaver: &Server) -> Result<(), Objection> {
    let staying = survey.serving().filter(|server| server.id != leaver.id);
    let domains: BTreeSet<&String> = staying.map(|server| &server.domain).collect();
    let others = group.members.iter().filter_map(|member| survey.roster.servers.get(&member.server));
    let kept: BTreeSet<&String> = others
        .filter(|other| other.id != leaver.id && other.duty == Duty::Serve)
        .map(|server| &server.domain)
        .collect();
    let width = group.code.n();
    if domains.union(&kept).count() < width {
        Err(Objection::NoSpare { group: group.id, width })
    } else {
        Ok(())
    }
}

fn check_room(survey: &Survey, leaver: ServerId) -> Result<(), Objection> {
    let space = |id| survey.pulses.get(&id).map(|pulse| pulse.report.space);
    let needed = space(leaver).filter(|_| survey.roster.is_seated(leaver)).map_or(0, |space| space.used);
    let others = survey.serving().filter(|server| server.id != leaver).filter_map(|server| space(server.id));
    let room = others.map(|space| space.free).fold(0, u64::saturating_add);
    if needed > room { Err(Objection::NoRoom { needed, room }) } else { Ok(()) }
}
