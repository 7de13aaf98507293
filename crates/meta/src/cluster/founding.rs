//! The first groups of a file system. A new leader may begin this again: only the first command has any effect.

use std::collections::BTreeSet;

use layout::{Code, GroupId};

use super::survey::Survey;
use super::tables::Charter;
use super::{Command, Service, Tuning, layouts, placement};
use crate::Deposed;

impl Service {
    /// Waits until this many servers are up, and makes the groups, unless there are some already.
    pub async fn format(&self, servers: usize, code: Option<Code>) -> Result<Result<(), String>, Deposed> {
        let are_ready =
            |survey: &Survey| survey.serving().count() >= servers && !survey.awaits_a_first_report();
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
}

/// The command that makes the first groups: as many as there are servers.
pub fn command(survey: &Survey, code: Option<Code>) -> Result<Command, String> {
    let domains = survey.serving().map(|server| &server.domain).collect::<BTreeSet<_>>().len();
    let code = code.map_or_else(|| Code::default_for(domains), Ok).map_err(|error| error.to_string())?;
    let Tuning { unit, chunk, .. } = survey.tuning;
    let charter = Charter { code, unit, chunk, groups: 1, newest: GroupId(0) };
    layouts::shape(&charter, None, vec![GroupId(0)], 0).map_err(|error| error.to_string())?;

    let groups = placement::grow(&survey.sites(), &[], survey.serving().count(), code.n());
    let too_few =
        || format!("the code {code} needs servers in {} failure domains, and there are {domains}", code.n());
    Ok(Command::Found {
        code,
        unit,
        chunk,
        groups: groups.filter(|_| domains >= code.n()).ok_or_else(too_few)?,
    })
}
