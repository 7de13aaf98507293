//! Tries the promises from outside: real processes, real mounts, real faults.
//!
//! A [`Recorder`] makes system calls on a mount and notes each in a journal. A [`Load`] keeps
//! recorders busy, on one machine or on many. A [`Trial`] runs a local cluster under such a load while
//! a test, or [`run`] at random, breaks things; then the checker judges the merged journals.
//!
//! Nothing here knows how Stripeline works. It uses the command line, the mounts and the kernel.

mod contract;
mod disk;
mod journal;
mod load;
mod nemesis;
mod recorder;
mod shell;
mod trial;
mod wiring;

pub use contract::check_buffered;
pub use disk::Disk;
pub use journal::{Clock, merge};
pub use load::Load;
pub use nemesis::{Schedule, run};
pub use recorder::{Opened, Recorder};
pub use trial::{Hardware, Trial};
pub use wiring::{Partition, Wiring};
