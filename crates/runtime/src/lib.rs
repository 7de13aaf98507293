//! Tokio, with a clock that the simulator can stop for one machine. The workspace imports this crate as `tokio`.
//!
//! A simulation runs every machine on one runtime, and a runtime has one clock. But the timers of a machine that is
//! suspended or frozen stand still while those of the others run on. So with debug assertions, as in tests and
//! `cargo xtask sim`, the `time` module here replaces Tokio's: it leaves out the time for which the running task's
//! machine has slept. In a release build this crate is Tokio itself.

use std::cell::Cell;
use std::time::Duration;

pub use tokio::*;

#[cfg(debug_assertions)]
pub mod time;

thread_local! {
    /// How far the clock of the machine that is running is behind the runtime's.
    static LAG: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// For the simulator: runs one step of a machine whose clock has stood still for `lag` in all.
pub fn with_clock_lag<T>(lag: Duration, step: impl FnOnce() -> T) -> T {
    let outer = LAG.replace(lag);
    let outcome = step();
    LAG.set(outer);
    outcome
}
