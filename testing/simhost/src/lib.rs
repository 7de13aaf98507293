//! Simulated machines, with their network and disks, on one thread and from one seed.
//!
//! Everything runs on one tokio runtime whose clock is paused, so time jumps to the next timer whenever
//! no task can run. Every choice, of delay, order or damage, comes from the seed: a run replays exactly.
//!
//! ```
//! # use stripeline_simhost as simhost;
//! let run = simhost::run(7, simhost::Tracing::Off, async |world| {
//!     let node = world.node("a");
//!     let host = node.boot();
//!     host.spawn(tokio::time::sleep(std::time::Duration::from_secs(3600))).await;
//!     node.power_off();
//!     world.elapsed().as_secs()
//! });
//! assert_eq!(run.outcome.unwrap(), 3600);
//! ```

mod dice;
mod disk;
mod drive;
mod file;
mod network;
mod node;
mod pipe;
mod process;
mod throttle;
mod trace;
mod world;

pub use dice::{Dice, Latency};
pub use drive::Image;
pub use node::{Node, Spoil, Stop};
pub use trace::Tracing;
pub use world::{Abort, Run, World, run};

/// Where a simulated node keeps its anchors. It stands for another disk, though an [`Image`] includes it.
pub const ANCHORS: &str = "/anchors";
