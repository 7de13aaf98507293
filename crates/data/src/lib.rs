//! The one data path, under the mount, the preload library and the C API alike. It asks the metadata service only for groups.
//!
//! A [`File`] cuts calls into records. `write` sends a record to its group, and `read` resolves a range to records and puts
//! their bytes together. Both talk through a `round` to the group's members, which [`Servers`] knows, and `stragglers` picks
//! the fragments that a write defers. Storage servers heal and compact through this code too. `read_ahead` fetches ahead of
//! sequential reads, under short leases. `watches` has the servers tell of changes to bytes that a mount has left in the kernel.
//!
//! The session above restrains it through a [`Guard`].

mod changes;
mod claims_met;
mod compact;
mod degraded_read;
mod dispatch;
mod error;
mod exposure;
mod fan_out;
mod file;
mod flight;
mod footprint;
mod guard;
mod holders;
mod holes;
mod layout_check;
mod liveness;
mod merge;
mod narrow;
mod priming;
mod promised_room;
mod read;
mod read_ahead;
mod recalls;
mod rewinds;
mod room;
mod round;
mod scouting;
mod seating;
mod senders;
mod sending;
mod servers;
mod settlement;
mod size_query;
mod spares;
mod stalls;
mod stragglers;
mod watches;
mod width;
mod write;
mod write_order;

pub use changes::{Changes, Moment};
pub use error::{Error, Result};
pub use exposure::Exposure;
pub use file::claim::{Claim, Purpose, Right};
pub use file::closed::Origins;
pub use file::end::End;
pub use file::filling::Filling;
pub use file::takeover::EarlierStream;
pub use file::thaw::AcceptTimes;
pub use file::{File, Measure, Sequel, concat};
pub use guard::{Change, Guard, UnderLease};
pub use holes::{Allocated, Sought};
pub use layout_check::LayoutCheck;
pub use liveness::Liveness;
pub use read_ahead::ReadAhead;
pub use rewinds::Rewinds;
pub use servers::{Contact, Options, Servers};
pub use size_query::Proxy;
pub use watches::{Cache, Cause, Watch, Watcher};
pub use write::{BAR_GRACE, without_offers};
pub use write_order::{Turn, WriteOrder};
