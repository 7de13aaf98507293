//! The course of a benchmark: meet, write, check the size, read, and clear up.
//!
//! Every step that can fail in one process ends in a gathering, so that the others fail with it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::Instant;

use crate::content::Content;
use crate::meeting::Meeting;
use crate::ranks::{Crew, Tally};
use crate::{Door, Error, Job, Phase, PhaseReport, Place, Report, Result, failed_to};

/// Watches one process of a benchmark. `()` watches nothing.
pub trait Observer: Sync {
    /// The process's ranks are about to start a phase, in which they will move about so many bytes.
    fn begin(&self, _phase: Phase, _bytes: u64) {}

    /// A rank has finished a call of so many bytes. This runs on the rank's thread, and in its time.
    fn moved(&self, _bytes: u64) {}

    /// The bytes that each storage server has so far taken in (for a checkpoint) or given out (for a
    /// restart), by its address, if that can be known. Only the leader asks, and never while timing.
    fn served(&self, _phase: Phase) -> BTreeMap<String, u64> {
        BTreeMap::new()
    }
}

impl Observer for () {}

/// Runs this process's part of a job. The leader gets the report.
pub fn run(job: &Job, place: Place, door: &dyn Door, observer: &dyn Observer) -> Result<Option<Report>> {
    job.check()?;
    let meeting = Meeting::convene(door, place, format!("{}.meeting", job.path))?;
    let seed = job.restart_from.unwrap_or(meeting.run() >> SPARE_BITS);
    let crew = Crew { job, door, observer, content: Content::new(seed), abandoned: false.into() };
    let mut process = Process { crew, place, meeting };

    let writes = job.restart_from.is_none();
    let checkpoint = writes.then(|| process.checkpoint()).transpose()?;
    process.leader_does(check_size)?;
    let restart = (job.read_ranks > 0).then(|| process.time(Phase::Restart)).transpose()?;
    if !place.leads() {
        return Ok(None);
    }
    if writes && !job.keep {
        door.remove(&job.path).map_err(failed_to("remove", &job.path))?;
    }
    let (bytes, processes) = (job.bytes(), place.processes);
    Ok(Some(Report { job: job.clone(), bytes, processes, seed, checkpoint, restart }))
}

/// Keeps a seed within the 53 bits that every reader of JSON gets right.
const SPARE_BITS: u32 = 11;

struct Process<'a> {
    crew: Crew<'a>,
    place: Place,
    meeting: Meeting,
}

impl Process<'_> {
    fn checkpoint(&mut self) -> Result<PhaseReport> {
        self.leader_does(make_way)?;
        self.time(Phase::Checkpoint)
    }

    fn leader_does(&mut self, step: fn(&Job, &dyn Door) -> Result<()>) -> Result<()> {
        let outcome = if self.place.leads() { step(self.crew.job, self.crew.door) } else { Ok(()) };
        self.meeting.gather(outcome).map(drop)
    }

    /// Runs a phase in every process at once. The report means something only to the leader.
    fn time(&mut self, phase: Phase) -> Result<PhaseReport> {
        let Crew { job, observer, .. } = self.crew;
        let served = || if self.place.leads() { observer.served(phase) } else { BTreeMap::new() };
        let ranks = self.place.ranks(job.ranks_in(phase));
        observer.begin(phase, job.bytes() / job.ranks_in(phase) as u64 * ranks.len() as u64);
        let before = served();
        // Two rounds: after a long wait the others ask seldom, and would start late.
        self.meeting.gather(Ok(()))?;
        let start = Instant::now();
        self.meeting.gather(Ok(()))?;
        let tallies = self.meeting.gather(self.crew.run(phase, ranks))?;
        let at_most = start.elapsed();
        let tally = tallies.into_iter().fold(Tally::default(), Tally::merge);
        Ok(PhaseReport::new(job.bytes(), &tally, at_most).with_shares(&before, served()))
    }
}

fn make_way(job: &Job, door: &dyn Door) -> Result<()> {
    match door.open(0, &job.path).map(drop) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Err(error) => Err(failed_to("open", &job.path)(error)),
        Ok(()) if job.replace => door.remove(&job.path).map_err(failed_to("remove", &job.path)),
        Ok(()) => Err(Error::Exists(job.path.clone())),
    }
}

fn check_size(job: &Job, door: &dyn Door) -> Result<()> {
    let found = door.open(0, &job.path).and_then(|file| file.size()).map_err(failed_to("stat", &job.path))?;
    if found != job.bytes() {
        return Err(Error::WrongSize { path: job.path.clone(), found, expected: job.bytes() });
    }
    Ok(())
}
