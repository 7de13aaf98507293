//! When space counts as short, so that the trash gives way before any call has to wait for it.

use protocol::{Group, ServerId};

use super::Service;
use super::reconciler::unreplaced_for_lack_of_room;
use super::snapshot::ClusterSnapshot;
use crate::NotLeader;

/// A server is short with less than one part in so many free, and is then brought up to the second share. The whole is what it
/// stores plus what is free, because the trash cannot make up for what other programs keep on its disk.
const SHORT_PARTS: u64 = 10;
const WANTED_PARTS: u64 = 8;
/// A step is one part in so many of all that is stored.
const STEP_PARTS: u64 = 64;

impl Service {
    /// About how many bytes of files should be freed, going by the servers' last reports.
    ///
    /// Writes go around m - 1 full members, so that many do not count. Nor does a server that has not reported.
    pub fn shortage(&self) -> Result<u64, NotLeader> {
        let survey = self.survey()?;
        let space = |server: ServerId| Some(survey.live(server)?.report.space);
        let lack = |server| {
            let (free, whole) = space(server).map(|it| (it.free, it.free.saturating_add(it.used)))?;
            (free < whole / SHORT_PARTS).then(|| whole / WANTED_PARTS - free)
        };
        let lack_of = |group: &Group| {
            let mut lacks = Vec::from_iter(group.members.iter().filter_map(|member| lack(member.server)));
            lacks.sort_unstable();
            lacks.into_iter().nth_back(group.code.m() - 1)
        };
        // Files are spread over all the servers, so each frees as much as the one that decides.
        let each = survey.roster.groups.iter().filter_map(lack_of).max().unwrap_or(0);
        if each == 0 && !survey.all_members_up() && !unreplaced_for_lack_of_room(&survey).is_empty() {
            return self.eviction_step();
        }
        Ok(payload_of(&survey, each.saturating_mul(survey.serving().count() as u64)))
    }

    /// How many bytes of files to free at a time, when the reports do not say how much is lacking.
    pub fn eviction_step(&self) -> Result<u64, NotLeader> {
        let survey = self.survey()?;
        let used = survey.serving().filter_map(|server| Some(survey.live(server.id)?.report.space.used));
        Ok(payload_of(&survey, used.fold(0, u64::saturating_add) / STEP_PARTS))
    }
}

/// The bytes of files that take so much of the disks, at the code of new files.
fn payload_of(survey: &ClusterSnapshot, bytes: u64) -> u64 {
    survey.roster.charter.map_or(0, |charter| bytes / charter.code.n() as u64 * charter.code.k() as u64)
}
