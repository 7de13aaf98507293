//! Keeps the room for a reply charged until the reply has been sent.

use bytes::Bytes;
use host::Charge;

/// Room for a large reply: see [`crate::Caller::reserve`].
pub struct Reservation {
    pub(crate) _of_connection: Charge,
    pub(crate) _of_account: Charge,
}

impl Reservation {
    /// Keeps the room until `part` has been sent. Give it the last part of the reply's bulk.
    pub fn attach(self, part: Bytes) -> Bytes {
        Bytes::from_owner(Reserved { part, _room: self })
    }
}

struct Reserved {
    part: Bytes,
    _room: Reservation,
}

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.part
    }
}
