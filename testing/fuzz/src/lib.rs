//! Hostile input for everything that reads the network or the disk.
//!
//! A target is a function of some bytes, which it reads as a [`Tape`] of choices, and it panics if the product
//! does, or spins, or harms what it should not. Most run whole nodes on simulated machines, so an input
//! replays exactly. The tests feed the targets from fixed seeds, and `run` feeds them from libFuzzer.

mod config;
mod decoders;
mod disks;
mod forger;
mod http;
mod impostor;
mod ioctls;
mod liar;
mod requests;
mod rows;
mod site;
mod stream;
mod tape;

pub use site::{NAMES, PILE_LIMIT, Site, connect, contents, key, simulate, start};
pub use tape::Tape;

/// Tries one input.
pub type Target = fn(&mut Tape);

/// Every target, by name.
pub const TARGETS: [(&str, Target); 13] = [
    ("decoders", decoders::decode),
    ("config", config::parse),
    ("stream", stream::tamper),
    ("http", http::browse),
    ("ioctls", ioctls::ask),
    ("guest", requests::as_guest),
    ("store", requests::to_stores),
    ("meta", requests::to_the_service),
    ("raft", requests::to_voters),
    ("impostor", impostor::answer),
    ("replies", liar::lie),
    ("disks", disks::damage),
    ("rows", rows::falsify),
];

/// The target of this name.
pub fn target(name: &str) -> Option<Target> {
    TARGETS.into_iter().find_map(|(other, target)| (other == name).then_some(target))
}
