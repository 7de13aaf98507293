//! Read leases, under which a client may keep the bytes that it has read ahead.
//!
//! A member grants a lease in the step that answers a lookup, and then refuses every change to that range until the
//! lease ends. A record that the reader did not see is lacked by m of the members that answered, so the record cannot
//! reach k + 1 holders meanwhile. `testing/model/leases.cc` checks the rules. Only the rates of clocks matter.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a reader may use leased bytes, counted from before its first question.
pub const READER_TERM: Duration = Duration::from_secs(2);

/// How long a member keeps a lease. The excess over [`READER_TERM`] allows for clocks that run at different rates.
pub const SERVER_TERM: Duration = Duration::from_millis(2200);

/// After a lease has made a writer wait, the file gets no new leases for this long. So readers cannot starve a writer.
pub const CONTENTION_PAUSE: Duration = Duration::from_secs(60);

const _: () = assert!(SERVER_TERM.as_millis() * 10 >= READER_TERM.as_millis() * 11);

/// Names the leases of one run of sequential reads. It is random, and is never used again once it has been released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HolderId(pub u64);
