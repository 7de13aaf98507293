//! Quotas: limits on the accounts that [`super::usage`] counts.
//!
//! | file | job |
//! |---|---|
//! | `limits` | The rows, and the requests that set and show them. |
//! | `checks` | Refuses a new inode, a chown, a link, a rename or an `fallocate` that does not fit. |
//! | `edges` | Keeps a file's hard links under the same limits. |
//! | `arrivals` | Has the files measured that a change brings under a limit. |
//! | `headroom` | Tells writers how many bytes are left, and has their files measured for that. |

mod arrivals;
mod checks;
mod edges;
mod headroom;
mod limits;

pub use checks::{check_chown, check_link, check_move, check_new, check_promise, note_unlink};
pub use headroom::{Surveyor, headrooms};
pub use limits::{are_in_use, copy_limits, forget, get, list, revision, set};
