//! Appends, whose flags and length FUSE hides.

pub(crate) mod pieces;
pub(crate) mod placement;
