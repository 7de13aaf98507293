//! From format 9 to today's.
//!
//! - To drop a table, list it in [`STEP`] with `engine::upgrade::DROP`.
//! - To change a table's values, copy their old type into [`types`], and list the table with `convert::<types::Old, Live>`.
//! - Commands follow by themselves: see [`by_name`]. A live field or variant that is renamed keeps its old name as a
//!   `#[serde(alias)]`. A command that no longer exists needs an arm in [`command`].
//!
//! One voter may have applied an entry before it migrated, and another applies it afterwards. Both must end with the same
//! tables. So a new rule in `apply` must depend on a new field or variant of the command, whose default gives the old rule.

mod types;

use bytes::Bytes;
use consensus::upgrade::{LOG, STAGED, entry, staged_page};
use engine::upgrade::{Step, Unconvertible};
use protocol::{Group, wire};
use serde::de::DeserializeOwned;
use serde::{Serialize, Serializer};

use super::by_name;
use crate::command::Command;
use crate::namespace::Node;

/// The groups' descriptors, which have gained a suspicion, and an epoch for each former.
const GROUPS: u8 = 19;
/// The inodes, whose layouts have gained large chunks, and list their groups as runs.
const INODES: u8 = 49;

/// The tables of a voter that have changed since format 9.
pub static STEP: Step = &[
    (GROUPS, |value| Ok(Some(wire::encode(&Group::decode_format_9(value)?).into()))),
    (INODES, |value| convert::<types::Node, Node>(value).map(|row| Some(row.into()))),
    (LOG, |value| entry(value, command)),
    (STAGED, |value| staged_page(value, STEP)),
];

fn command(bytes: &[u8]) -> Result<Bytes, Unconvertible> {
    convert::<types::Command, Command>(bytes)
}

fn convert<Old: Serialize + DeserializeOwned, Live: Serialize + DeserializeOwned>(
    bytes: &[u8],
) -> Result<Bytes, Unconvertible> {
    Ok(wire::encode(&by_name::<Live>(&wire::decode::<Old>(bytes)?)?))
}

/// Runs of one group each. The live type joins them as it is encoded.
fn as_runs<S: Serializer>(groups: &[u32], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(groups.iter().map(|group| (group, 1)))
}
