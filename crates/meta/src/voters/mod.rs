//! Chooses the voters, and replaces them when they are lost.

mod choice;

pub use choice::{Candidate, Standing};
