//! Whose calls they are, for `top` and `explain`.

use serde::{Deserialize, Serialize};

/// A batch job. Anyone can set the variable that names it, so two users' jobs are never the same.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Job {
    /// Its `SLURM_JOB_ID`, which is any bytes. It is empty for all of a user's processes that are in no job.
    pub id: Vec<u8>,
    /// Its user.
    pub uid: u32,
}
