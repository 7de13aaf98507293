//! Which of a job's processes this is, and so which ranks it runs.

use std::ops::Range;

use crate::{Error, Result};

/// The variables in which launchers give a process's number and the count. MPI's come first, as
/// `mpirun` may itself run under Slurm. Slurm's count is the step's, which a batch script lacks.
const LAUNCHERS: [(&str, &str); 4] = [
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
    ("MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE"),
    ("PMI_RANK", "PMI_SIZE"),
    ("SLURM_PROCID", "SLURM_STEP_NUM_TASKS"),
];

/// One process among those of a job. Process 0 leads, and reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    pub(crate) process: usize,
    pub(crate) processes: usize,
}

impl Place {
    /// The only process.
    pub const ALONE: Place = Place { process: 0, processes: 1 };

    /// Process `process` of `processes`, counting from 0.
    pub fn new(process: usize, processes: usize) -> Result<Place> {
        if process >= processes {
            return Err(Error::Impossible("processes are numbered from 0 to one less than their count"));
        }
        Ok(Place { process, processes })
    }

    /// The place that Slurm or an MPI launcher gave this process, or else [`Place::ALONE`].
    pub fn from_launcher() -> Result<Place> {
        let number = |name| std::env::var(name).ok()?.parse().ok();
        let given = LAUNCHERS.iter().find_map(|&(process, processes)| number(process).zip(number(processes)));
        given.map_or(Ok(Place::ALONE), |(process, processes)| Place::new(process, processes))
    }

    /// Whether this is process 0.
    pub fn leads(self) -> bool {
        self.process == 0
    }

    /// This process's even part of so many ranks.
    pub(crate) fn ranks(self, ranks: usize) -> Range<usize> {
        let edge = |process: usize| (ranks * process).div_ceil(self.processes);
        edge(self.process)..edge(self.process + 1)
    }
}
