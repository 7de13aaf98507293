//! What a storage server's tables need, to be read by this release.
//!
//! To drop a table, list it with [`DROP`]. To change a table's values, copy their old type here, and list
//! the table with a function from the old encoding to the new. Fragments are never rewritten.

use engine::upgrade::{ADD_NONE, DROP, Step};

/// The tables of a storage server that have changed since format 9. Tables 44 and 45 named the peers that kept its disk's
/// position, and held the positions that it kept for them. The groups' descriptors, in table 40, have gained a suspicion.
pub const STEP: Step = &[(40, ADD_NONE), (44, DROP), (45, DROP)];
