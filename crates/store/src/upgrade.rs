//! What a storage server's tables need, to be read by this release.
//!
//! To drop a table, list it with `engine::upgrade::DROP`. To change a table's values, copy their old type here, and list
//! the table with a function from the old encoding to the new. Fragments are never rewritten.

use engine::upgrade::Step;

/// The tables of a storage server that have changed since format 9.
pub const STEP: Step = &[];
