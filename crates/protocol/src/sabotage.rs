//! Switches that break the product on purpose, to show that the simulator's checks can fail.
//!
//! Without the `sabotage` feature, which only the simulator turns on, they are constant and compile away.

/// A rule to break.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Acknowledge a write before it is on disk.
    AckBeforeDisk,
}

#[cfg(feature = "sabotage")]
thread_local! {
    /// The rule that this thread's simulation breaks.
    pub static SABOTAGE: std::cell::Cell<Option<Sabotage>> = const { std::cell::Cell::new(None) };
}

/// Whether to break a rule.
#[cfg(feature = "sabotage")]
pub fn sabotaged(rule: Sabotage) -> bool {
    SABOTAGE.get() == Some(rule)
}

/// Whether to break a rule: never.
#[cfg(not(feature = "sabotage"))]
pub const fn sabotaged(_: Sabotage) -> bool {
    false
}
