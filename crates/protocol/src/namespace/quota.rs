//! Limits on an [`Account`]'s files and bytes.
//!
//! The service checks files in the command that adds them. Writes do not reach it, so each client counts its own against the
//! *headroom* that the service has last named. `journal/quotas.md` has the rules, and the overshoot that they allow.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Account, Amount};
use crate::FileId;

/// A deleted file counts until its last close, and clients send their closes late. So for this long after such a delete, a call
/// that does not fit is repeated.
pub const FREEING_TIME: Duration = Duration::from_secs(2);

/// The most that an account may hold. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// See [`Amount::bytes`].
    pub bytes: Option<u64>,
    /// See [`Amount::files`].
    pub files: Option<u64>,
}

/// Changes an account's limits, even to less than it holds. Only root may.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuota {
    /// Which one.
    pub account: Account,
    /// Its new limit on bytes. `None` leaves that alone, and zero lifts it.
    pub bytes: Option<u64>,
    /// The same for files.
    pub files: Option<u64>,
}

/// Reads the quotas that bind the caller in a directory: the user's, those of the user's groups, and those of the directories from
/// there up. Only the first is given if it has no limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetQuotas(pub FileId);

/// What [`GetQuotas`] returns. A directory's quota comes with how many levels up that is.
pub type OwnQuotas = Vec<(Quota, usize)>;

/// Reads a page of all quotas, which is empty only at the end. Only root may.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListQuotas {
    /// The directory at which paths begin.
    pub directory: FileId,
    /// The last account already seen.
    pub after: Option<Account>,
}

/// What [`ListQuotas`] returns. A directory's quota comes with its relative path, unless it lies elsewhere.
pub type QuotaPage = Vec<(Quota, Option<Vec<u8>>)>;

/// An account, beside its limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// Which one.
    pub account: Account,
    /// What it may hold.
    pub limits: Limits,
    /// What it holds.
    pub used: Amount,
}

/// Changes whenever a file that is being written may have come under another limit on bytes. Each renewal of a lease names it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QuotaRevision {
    /// The position of the last such change in the service's history.
    pub position: u64,
    /// Whether the service has counted all its files, and so knows the directories of each.
    pub is_counted: bool,
}

/// Has the service measure files that the client has written, and then name their accounts' headroom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHeadroom {
    /// At most [`Self::MAX_FILES`].
    pub files: Vec<FileId>,
    /// Otherwise the reply may take a second, so that many clients share one measurement.
    pub is_urgent: bool,
}

impl GetHeadroom {
    /// The most files in one request.
    pub const MAX_FILES: usize = 1024;
}

/// The limits on the bytes of some files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Headrooms {
    /// As of this reply.
    pub revision: QuotaRevision,
    /// Each file's accounts that have such a limit. A file with none is left out.
    pub files: BTreeMap<FileId, Vec<Account>>,
    /// Those accounts.
    pub accounts: BTreeMap<Account, Headroom>,
}

impl Headrooms {
    /// Joins two replies. Of two figures for one account the lower stands, because each lacks the other's measurements.
    pub fn merge(mut self, other: Self) -> Self {
        self.files.extend(other.files);
        for (account, figure) in other.accounts {
            let least = self.accounts.entry(account).or_insert(figure);
            least.bytes = least.bytes.min(figure.bytes);
        }
        Self { revision: self.revision.min(other.revision), ..self }
    }
}

/// What is left of a limit on bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Headroom {
    /// The limit less the bytes that the service has counted.
    pub bytes: u64,
    /// Whether a close may soon add to that: see [`FREEING_TIME`].
    pub is_freeing: bool,
}
