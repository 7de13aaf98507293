//! The terms of a [guest's](crate::guest) access that other messages refer to.

use std::ops::BitXor;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How long a capability lasts. The clocks of a mount and a server must agree to within this.
pub const LIFETIME: Duration = Duration::from_secs(600);

/// What a guest may do with a file. Either right lets it learn the size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    /// Read it.
    Read,
    /// Write it.
    Write,
}

/// A member's signature on its acknowledgement to a guest. Those of several members combine into one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Receipt(pub u64);

impl Receipt {
    /// The first 64 bits of a digest.
    pub fn of(digest: &[u8; 32]) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|at| digest[at])))
    }
}

impl BitXor for Receipt {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}
