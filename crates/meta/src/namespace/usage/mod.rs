//! Counters of bytes and files, by user, group and directory.
//!
//! They change in the command that changes the inode, so no crash can split the two. See `journal/usage-counters.md`.
//!
//! | file | job |
//! |---|---|
//! | `tables` | The rows. |
//! | `charges` | The one rule: what an inode is charged, and to whom. |
//! | `count` | Fills the tables for a file system that is older than they are, or again on request. |
//! | `report` | Answers `stripeline usage`. |
//! | `audit`, `audits` | Check the rows for `fsck`. |

pub(super) mod audit;
mod audits;
mod charges;
mod count;
mod report;
pub(super) mod tables;

pub use audits::Audits;
pub use charges::{accounts_of, directories_above, note_hold, recharge, recharge_as, used, weight_of};
pub use count::{Step, apply, keep_counting};
pub use report::get;
pub use tables::{has_begun, is_complete};
