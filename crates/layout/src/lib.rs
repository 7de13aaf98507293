//! Where a file's bytes go, and the form that they take there. Pure arithmetic: no I/O and no clock.
//!
//! ```text
//! file --Layout--> pieces, one for each chunk --Stripe--> k data + m parity fragments, by seat
//! ```
//!
//! Everything here is disk format, and `tests/golden.rs` pins it. A [`Layout`] or a [`Stripe`] that
//! came from outside must pass its `check` before any other call.

mod assembly;
mod chunks;
mod code;
pub mod crc;
mod encoder;
mod erasure;
mod fingerprint;
mod fragments;
mod placement;
mod seal;
mod stripe;
mod width;

pub use assembly::{Blocks, Wanted};
pub use chunks::{
    Chunk, DEFAULT_UNIT, GroupId, Layout, MAX_CHUNK, MAX_FILE_SIZE, MAX_GROUPS, Piece, SMALL_CHUNKS,
};
pub use code::{Code, MAX_SEATS, Seat};
pub use encoder::Encoder;
pub use fingerprint::fingerprint;
pub use placement::Placement;
pub use seal::{BLOCK, Corrupt, SEALED_BLOCK};
pub use stripe::Stripe;
pub use width::Width;

/// Why a code, a layout or a stripe is impossible.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The text does not spell a code.
    #[error("{0:?} is not a code: write data+parity, such as 8+2")]
    CodeSyntax(String),
    /// The quorum rules do not hold for this shape.
    #[error("{k}+{m} is not a usable code: use K+M with K >= 2, 1 <= M <= K+1 and K+M <= {MAX_SEATS}")]
    Code {
        /// Data fragments asked for.
        k: usize,
        /// Parity fragments asked for.
        m: usize,
    },
    /// The code cannot have so many spare seats.
    #[error("this code cannot have {0} spare seats: use K+M+S with M >= 2, M+S < K and K+M+S <= {MAX_SEATS}")]
    Spares(usize),
    /// No code fits so few failure domains.
    #[error("a cluster needs storage servers in at least 4 failure domains, not {0}")]
    TooFewDomains(usize),
    /// A row of units is empty, or outgrows a chunk.
    #[error("a stripe unit of {unit} bytes is impossible: with this code it must be from 1 to {most} bytes")]
    Unit {
        /// The unit asked for.
        unit: u32,
        /// The largest that fits.
        most: u32,
    },
    /// A chunk is not a whole number of rows, or is too large.
    #[error(
        "a chunk of {chunk} bytes is impossible: it must be a multiple of {row}, and at most {MAX_CHUNK}"
    )]
    Chunk {
        /// The chunk size asked for.
        chunk: u32,
        /// The bytes in one row of units.
        row: u32,
    },
    /// The list of groups is empty, too long, or repeats itself.
    #[error("a layout needs from 1 to {MAX_GROUPS} groups, all different")]
    Groups,
    /// A record's range or rotation lies outside what any layout gives.
    #[error("the record does not fit its chunk")]
    Stripe,
}
