//! The main job as a benchmark: ranks write one shared file, and other ranks read all of it back.
//!
//! A rank is a thread. It reaches the file through a [`Door`]: the client library, or mounts. The
//! ranks may be spread over many processes on many machines, which meet through the file system itself.
//! Every byte that is read is checked, and a run with one wrong byte has no report.

mod checkpoint;
mod content;
mod door;
mod job;
mod latency;
mod library;
mod meeting;
mod mounts;
mod place;
mod ranks;
mod report;

use std::io;

pub use checkpoint::{Observer, run};
pub use door::{Door, OpenFile};
pub use job::{Job, Pattern, Phase};
pub use latency::Percentiles;
pub use library::Library;
pub use mounts::Mounts;
pub use place::Place;
pub use report::{PhaseReport, Report, Share, SlowestRank};

/// Why a benchmark has no result.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum Error {
    /// The job or the place makes no sense.
    #[error("{0}")]
    Impossible(&'static str),
    /// The benchmark would destroy a file that it did not make.
    #[error("{0} exists; remove it, or give --replace")]
    Exists(String),
    /// A call failed.
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: String, cause: io::Error },
    /// The file system returned what was not written.
    #[error("WRONG DATA in {path}: byte {offset} is {found:#04x}, and {expected:#04x} was written")]
    WrongByte { path: String, offset: u64, found: u8, expected: u8 },
    /// The file is longer or shorter than what was written.
    #[error("WRONG SIZE of {path}: it ends at {found}, and {expected} bytes were written")]
    WrongSize { path: String, found: u64, expected: u64 },
    /// Another process of the job failed.
    #[error("process {process} failed: {reason}")]
    Peer { process: usize, reason: String },
    /// Another process of the job never came.
    #[error("gave up waiting for process {0}; every process needs the same --path and its own place")]
    Absent(usize),
}

/// The outcome of any part of a benchmark.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Says which call on which file an I/O error came from.
fn failed_to(action: &'static str, path: &str) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::Io { action, path: path.to_owned(), cause }
}
