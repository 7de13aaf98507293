//! Chores that need a build of their own. `cargo xtask sim --help` lists the simulator's options.

use std::env;
use std::process::{Command, ExitCode};

fn main() -> ExitCode {
    let mut arguments = env::args_os().skip(1);
    if arguments.next().is_none_or(|chore| chore != "sim") {
        eprintln!("usage: cargo xtask sim [--from SEED] [--seeds N] [--help]");
        return ExitCode::from(2);
    }
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(["run", "--package=stripeline-sim", "--profile=sim", "--features=sabotage", "--"]);
    match cargo.args(arguments).status() {
        Ok(status) => ExitCode::from(status.code().map_or(1, |code| code as u8)),
        Err(error) => {
            eprintln!("cannot run cargo: {error}");
            ExitCode::FAILURE
        }
    }
}
