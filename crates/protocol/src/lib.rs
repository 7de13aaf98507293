//! Records, versions, the quorum rules, and the messages between nodes. Nothing here does I/O.
//!
//! Each rule of the design is written once, in [`quorum`], [`resolve`] or [`size`], as a function over
//! plain values. Writers, readers, joiners and settlers all call the same ones.

pub mod allocation;
pub mod backup;
pub mod claim;
pub mod cluster;
pub mod extents;
pub mod file_notes;
pub mod file_time;
pub mod guest;
pub mod history;
pub mod meta;
pub mod mounts;
pub mod namespace;
pub mod placing;
pub mod position;
pub mod quiesce;
pub mod quorum;
pub mod resolve;
pub mod revocation;
pub mod room;
pub mod screening;
pub mod serving;
pub mod size;
pub mod status;
pub mod store;
pub mod suspicion;
pub mod timelines;
pub mod users;
pub mod watch;
pub mod wire;

mod counters;
mod group;
mod ids;
mod job;
mod nodes;
mod ranges;
mod record;
mod rights;
mod sabotage;
#[cfg(test)]
mod samples;
mod sighting_list;

pub use group::{At, FormerMember, Group, Member, Seats};
pub use ids::{
    Boot, ClientId, Epoch, FencingToken, FileId, Generation, ProcessId, ServerId, Timestamp, WriterId,
};
pub use layout::{GroupId, Seat};
pub use ranges::{Ranges, overlap};
pub use record::{
    ClaimTerms, FileEvent, Forecast, Header, Holding, MAX_MARKS, Mark, RecordKind, Sighting, Truncation,
    Unwritten, Version,
};
pub use sabotage::*;
