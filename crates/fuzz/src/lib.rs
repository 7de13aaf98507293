//! Hostile input for everything that reads the network or the disk.
//!
//! A target is a function of some bytes, which it reads as a [`Tape`] of choices, and it panics if the product
//! does, or spins, or harms what it should not. Most run whole nodes on simulated machines, so an input
//! replays exactly. The tests feed the targets from fixed seeds, and `run` feeds them from libFuzzer.

mod decoders;
mod disks;
mod forger;
mod liar;
mod requests;
mod site;
mod stream;
mod tape;

pub use site::{NAMES, Site, connect, contents, key, simulate, start};
pub use tape::Tape;

/// Tries one input.
pub type Target = fn(&mut Tape);

/// Every target, by name.
pub const TARGETS: [(&str, Target); 8] = [
    ("decoders", decoders::decode),
    ("stream", stream::tamper),
    ("guest", requests::as_guest),
    ("store", requests::to_stores),
    ("meta", requests::to_the_service),
    ("raft", requests::to_voters),
    ("replies", liar::lie),
    ("disks", disks::damage),
];

/// The target of this name.
pub fn target(name: &str) -> Option<Target> {
    TARGETS.into_iter().find_map(|(other, target)| (other == name).then_some(target))
}
