//! From format 9 to today's.
//!
//! - To drop a table, list it in [`STEP`] with `engine::upgrade::DROP`.
//! - To change a table's values, copy their old type into [`types`], and list the table with `row::<types::Old, Live>`.
//! - Commands follow by themselves: see [`by_name`]. A live field or variant that is renamed keeps its old name as a
//!   `#[serde(alias)]`. A command that no longer exists needs an arm in [`command`].
//!
//! One voter may have applied an entry before it migrated, and another applies it afterwards. Both must end with the same
//! tables. So a new rule in `apply` must depend on a new field or variant of the command, whose default gives the old rule.

mod types;

use bytes::Bytes;
use consensus::upgrade::{LOG, STAGED, entry, staged_page};
use engine::upgrade::{ADD_NONE, Step, Unconvertible};
use protocol::wire;

use super::by_name;
use crate::command::Command;

/// The groups' descriptors, which have gained a suspicion.
const GROUPS: u8 = 19;

/// The tables of a voter that have changed since format 9.
pub static STEP: Step =
    &[(GROUPS, ADD_NONE), (LOG, |value| entry(value, command)), (STAGED, |value| staged_page(value, STEP))];

fn command(bytes: &[u8]) -> Result<Bytes, Unconvertible> {
    let old: types::Command = wire::decode(bytes)?;
    Ok(wire::encode(&by_name::<Command>(&old)?))
}
