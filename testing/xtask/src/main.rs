//! Chores for developers. `cargo xtask sim --help` lists the simulator's options, and `./test` calls `run-tests`.

mod costs;
mod jobs;
mod pool;

use std::env;
use std::ffi::OsString;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use clap::Parser;

#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Chore {
    /// Build the simulator with optimisations, and run it.
    #[command(disable_help_flag = true)]
    Sim {
        #[arg(allow_hyphen_values = true)]
        arguments: Vec<OsString>,
    },
    /// Run the tests of all test binaries from one pool, longest first.
    RunTests(pool::Options),
}

fn main() -> Result<ExitCode> {
    match Chore::parse() {
        Chore::Sim { arguments } => simulate(&arguments),
        Chore::RunTests(options) => pool::run_tests(&options),
    }
}

fn simulate(arguments: &[OsString]) -> Result<ExitCode> {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(["run", "--package=stripeline-sim", "--profile=sim", "--"]);
    let status = cargo.args(arguments).status().context("cannot run cargo")?;
    Ok(ExitCode::from(status.code().map_or(1, |code| code as u8)))
}
