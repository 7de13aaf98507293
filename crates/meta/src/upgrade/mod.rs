//! What a voter's tables and a backup's rows need, to be read by this release. There is one module for each released format.

mod format9;

use engine::upgrade::Unconvertible;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use format9::STEP;

/// Turns a frozen type into a live one by the names of its fields and variants, where the stored encoding goes by position.
///
/// So a live type may gain variants, drop fields, and reorder both. A new field must be an `Option` or have `#[serde(default)]`.
fn by_name<New: DeserializeOwned>(old: &impl Serialize) -> Result<New, Unconvertible> {
    serde_json::to_value(old)
        .and_then(serde_json::from_value)
        .map_err(|error| Unconvertible(error.to_string()))
}
