//! Appends, whose flags and length FUSE hides.

pub(crate) mod pieces;
pub(crate) mod placement;
pub(crate) mod turns;

use std::sync::Arc;

use bytes::Bytes;
use host::Charge;

use crate::caller::syscall::Call;
use crate::kernel::files::Files;
use crate::limits::budget::Budget;

/// The largest call that is appended in one step.
pub(crate) const WHOLE_APPEND_MAX: usize = 32 << 20;

pub(crate) struct Appends {
    pub files: Arc<Files>,
    /// The memory of calls that are appended in one step.
    pub whole_appends: Budget,
}

/// What a call appends.
pub(crate) struct Append {
    pub bytes: Bytes,
    /// Whether the call may have more than these.
    pub may_go_on: bool,
    /// If it has later pieces: the call, and the loan of their memory.
    joined: Option<(Call, Charge)>,
}
