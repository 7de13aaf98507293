//! The two ends of a measurement of one storage server. `run.py` starts them.

mod flood;
mod load;
mod probe;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Plays many mounts toward one storage server, in the real protocol
    Flood(flood::Flood),
    /// Serves as the probe: the least work that a storage server could do for a write
    Probe(probe::Probe),
    /// Plays many mounts toward the probe
    FloodProbe(load::Load),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Flood(flood) => flood.run(),
        Command::Probe(probe) => probe.run(),
        Command::FloodProbe(load) => probe::flood(&load),
    }
}
