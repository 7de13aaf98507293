//! Making groups: at format, as the cluster grows, and for another code.
//!
//! A code has as many groups as there are servers, so that each server is in about n of them. A new leader may begin
//! any of this again: only the first command has any effect.

use std::collections::BTreeSet;

use cue::Cue;
use layout::{Code, GroupId};
use protocol::cluster::{CodeError, SetCode};
use protocol::meta::RequestId;

use super::command::NewGroup;
use super::placement::Appetite;
use super::tables::Charter;
use super::{Command, Service, Tuning, layouts, placement};
use crate::NotLeader;
use crate::cluster::snapshot::ClusterSnapshot;

impl Service {
    /// Waits until this many servers are up, and makes the groups, unless there are some already.
    pub async fn format(&self, servers: usize, code: Option<Code>) -> Result<Result<(), String>, NotLeader> {
        let are_ready =
            |survey: &ClusterSnapshot| survey.serving().count() >= servers && !survey.awaits_a_first_report();
        loop {
            let survey = self.await_survey(|it| it.roster.charter.is_some() || are_ready(it)).await?;
            if survey.roster.charter.is_some() {
                return Ok(Ok(()));
            }
            match command(&survey, code) {
                Ok(command) => self.propose(None, command).await?,
                Err(reason) => return Ok(Err(reason)),
            }
        }
    }

    pub(super) async fn add_codes(&self, codes: &[Code]) -> Result<Result<(), CodeError>, NotLeader> {
        loop {
            match growth(&self.call_the_roll().await?, codes) {
                Ok(Some(command)) => self.propose(None, command).await?,
                done => return Ok(done.map(drop)),
            }
        }
    }

    pub(super) async fn set_code(
        &self,
        id: RequestId,
        request: SetCode,
    ) -> Result<Result<(), CodeError>, NotLeader> {
        let (code, first_code) = (request.code, request.first_code.filter(|&first| first != request.code));
        let added = self.add_codes(&Vec::from_iter(std::iter::once(code).chain(first_code))).await?;
        if added.is_ok() {
            tracing::info!(rare = Cue::CodeSet.text(), %code, ?first_code, "an administrator sets the code of new files");
            self.propose(Some(id), Command::SetCode { code, first_code }).await?;
        }
        Ok(added)
    }
}

/// The command that makes the first groups.
pub fn command(survey: &ClusterSnapshot, code: Option<Code>) -> Result<Command, String> {
    let domains = survey.serving().map(|server| &server.domain).collect::<BTreeSet<_>>().len();
    let code = code
        .map_or_else(|| Code::default_for(survey.serving().count(), domains), Ok)
        .map_err(|error| error.to_string())?;
    let code = code.max(if survey.roster.wants_spare_seats { code.with_spares_for(domains) } else { code });
    let (Tuning { unit, chunk, .. }, first_code) = (survey.tuning.clone(), code.for_first_chunk());
    let charter = Charter { code, first_code, unit, chunk, groups: 0, newest: GroupId(0) };
    let groups = missing_groups(survey, &charter, &charter.codes()).map_err(|error| error.to_string())?;
    Ok(Command::Found { code, first_code, unit, chunk, groups })
}

/// The next step toward more spare seats for new files, if they are wanted and the cluster has grown enough.
///
/// Each number of spare seats is another code, with groups of its own. So the number rises only when it can double, or reach the
/// most that the code allows: a cluster that grows by one server at a time has four such codes in all, and not eight.
pub fn more_spare_seats(survey: &ClusterSnapshot) -> Option<Command> {
    let now = survey.roster.charter.filter(|_| survey.roster.wants_spare_seats)?.code;
    let lasting = survey.serving().filter(|server| !survey.is_stand_in(server.id));
    let code = now.with_spares_for(BTreeSet::from_iter(lasting.map(|server| &server.domain)).len());
    let is_due = code.spares() >= 2 * now.spares() || code == now.with_spares_for(usize::MAX);
    if code.spares() <= now.spares() || !is_due {
        return None;
    }
    Some(growth(survey, &[code]).ok()?.unwrap_or(Command::AddSpareSeats(code)))
}

/// The command that gives each of these codes as many groups as there are servers, unless they have that many.
pub fn growth(survey: &ClusterSnapshot, codes: &[Code]) -> Result<Option<Command>, CodeError> {
    let charter =
        survey.roster.charter.ok_or(CodeError::Impossible("the cluster is not formatted".into()))?;
    if codes.iter().all(|&code| shortfall(survey, code) == 0 && survey.roster.by_code.contains_key(&code)) {
        return Ok(None);
    }
    let is_hidden = |&code: &Code| shortfall(survey, code) == 0 && !survey.roster.by_code.contains_key(&code);
    // Unreported groups are known only by their number, which new groups would make up.
    if survey.awaits_a_first_report()
        || !survey.all_members_up()
        || survey.roster.unreported > 0
        || codes.iter().any(is_hidden)
    {
        return Err(CodeError::ServersDown);
    }
    Ok(Some(Command::Grow {
        first: GroupId(charter.groups),
        groups: missing_groups(survey, &charter, codes)?,
    }))
}

/// How many groups a code lacks. After a restore, those that no server has reported yet may have any code.
fn shortfall(survey: &ClusterSnapshot, code: Code) -> usize {
    let known = survey.roster.by_code.get(&code).map_or(0, Vec::len);
    survey.serving().count().saturating_sub(known + survey.roster.unreported as usize)
}

fn missing_groups(
    survey: &ClusterSnapshot,
    charter: &Charter,
    codes: &[Code],
) -> Result<Vec<NewGroup>, CodeError> {
    let (mut sites, mut groups) = (survey.sites(), Vec::new());
    let stand_ins = sites.iter_mut().filter(|it| it.appetite == Appetite::Share && survey.is_stand_in(it.id));
    stand_ins.skip(super::tables::STAND_INS_MAX).for_each(|site| site.appetite = Appetite::Sated);
    let takers = sites.iter().filter(|site| site.appetite == Appetite::Share);
    let domains = takers.map(|site| &site.domain).collect::<BTreeSet<_>>().len();
    for &code in codes.iter().filter(|&&code| shortfall(survey, code) > 0) {
        layouts::check_code(charter, code).map_err(|error| CodeError::Impossible(error.to_string()))?;
        let lists = placement::grow(code, &sites, &survey.seatings(code), shortfall(survey, code));
        let lists = lists.ok_or(CodeError::TooFewDomains { code, domains })?;
        groups.extend(lists.into_iter().map(|members| (code, members)));
    }
    Ok(groups)
}
