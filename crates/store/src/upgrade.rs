//! What a storage server's tables need, to be read by this release.
//!
//! To drop a table, list it with [`DROP`]. To change a table's values, copy their old type to `format9`, and list
//! the table with a function from the old encoding to the new. Fragments are never rewritten.

mod format9;

use engine::upgrade::{DROP, Step};

/// The tables of a storage server that have changed since format 9. Tables 44 and 45 named the peers that kept its disk's
/// position, and held the positions that it kept for them. The groups' descriptors, in table 40, have gained a suspicion,
/// and an epoch for each former.
/// The header log and the records, in tables 4 and 8, no longer repeat a record's key.
pub const STEP: Step =
    &[(4, format9::logged), (8, format9::entry), (40, format9::group), (44, DROP), (45, DROP)];
