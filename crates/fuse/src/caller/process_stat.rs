//! A process's place among the others, from `/proc/PID/stat`. Reading that does not take the process's memory lock.

use std::time::Duration;
use std::{fs, io};

use rustix::time::{ClockId, clock_gettime};

use crate::caller::environment::unless_hidden;
use crate::caller::thread::{Thread, stat_field};

/// Places in the file, counted from the field after the name.
const PARENT: usize = 1;
const SESSION: usize = 3;
const START: usize = 19;
const CODE_START: usize = 23;
const ENVIRONMENT_START: usize = 47;
const ENVIRONMENT_END: usize = 48;
/// The unit of [`START`], on every architecture that the mount runs on.
const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) struct ProcessStat {
    pub id: Thread,
    parent: Thread,
    /// The id of its session's leader.
    pub session: Thread,
    /// In ticks since the machine booted.
    pub start: u64,
    /// Addresses that `execve` chooses. `None` once an exiting process has let go of its memory.
    program: Option<[u64; 3]>,
}

impl ProcessStat {
    /// `None` if the process has gone, or the mount cannot see it.
    pub(crate) fn of(id: Thread) -> io::Result<Option<Self>> {
        let parse = |shown: Vec<u8>| {
            let field = |place| stat_field(&shown, place);
            let process_at = |place| Some(Thread(field(place)?.try_into().ok()?));
            let program = [CODE_START, ENVIRONMENT_START, ENVIRONMENT_END].map(|it| field(it).unwrap_or(0));
            Some(Self {
                id,
                parent: process_at(PARENT)?,
                session: process_at(SESSION)?,
                start: field(START)?,
                program: Some(program).filter(|&addresses| addresses != [0; 3]),
            })
        };
        Ok(unless_hidden(fs::read(format!("/proc/{0}/task/{0}/stat", id.0)))?.and_then(parse))
    }

    pub(crate) fn parent(self) -> io::Result<Option<Self>> {
        Self::of(self.parent)
    }

    /// Its ancestors in its session, nearest first. The last is the session's leader if that lives, even for an orphan.
    pub(crate) fn ancestors_in_session(self) -> io::Result<Vec<Self>> {
        let member = |id| Ok::<_, io::Error>(Self::of(id)?.filter(|it| it.session == self.session));
        let (mut ancestors, mut oldest) = (Vec::new(), self);
        while oldest.id != self.session {
            let Some(parent) = member(oldest.parent)? else {
                ancestors.extend(member(self.session)?);
                break;
            };
            ancestors.push(parent);
            oldest = parent;
        }
        Ok(ancestors)
    }

    /// Whether it is the process that `earlier` showed, and has not called `execve` since.
    pub(crate) fn runs_same_program_as(self, earlier: &Self) -> bool {
        (self.id, self.start) == (earlier.id, earlier.start)
            && (self.program.is_none() || self.program == earlier.program)
    }
}

/// How long ago a process with this [start](ProcessStat::start) began.
pub(crate) fn age(start: u64) -> Duration {
    let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    // A start is rounded down, so it may have been up to a tick later.
    now.saturating_sub(Duration::from_millis((start + 1) * TICK.as_millis() as u64))
}
