//! Whether the process that made a call is still there.
//!
//! A change must not take effect over one that began after its caller was seen to die. Dropping a call's future stops
//! it, but a mount learns of a death only after a while, and an asynchronous write can outlive its process. So the
//! client also asks, at the one moment that matters: after it has fixed a change's place in the order of changes, and
//! before it sends that change.
//!
//! The answer travels with the task, so that it need not pass through every function. Work that moves to a task of
//! its own must take [`Liveness::current`] with it. Work that has no caller is never stopped.

use std::sync::Arc;

use crate::{Error, Result};

tokio::task_local! {
    static CURRENT: Liveness;
}

/// Tells whether one caller still lives. The default always says so.
#[derive(Clone, Default)]
pub struct Liveness {
    is_alive: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    has_returned: bool,
}

impl Liveness {
    /// `is_alive` must not block, and must say no from the moment that anyone else can know of the death.
    pub fn new(is_alive: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { is_alive: Some(Arc::new(is_alive)), has_returned: false }
    }

    /// For a buffered write. It has returned, so even once its caller has gone it is stored if it overwrites nothing.
    /// That relies on every truncate waiting for the buffer.
    pub fn of_buffered(is_alive: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { has_returned: true, ..Self::new(is_alive) }
    }

    /// For a write that must fail with [`Error::CallerGone`] rather than overwrite anything.
    pub fn if_vacant() -> Self {
        Self::of_buffered(|| false)
    }

    pub(crate) fn has_returned(&self) -> bool {
        self.has_returned
    }

    /// The same caller, who also counts as gone once `is_waiting` says no.
    pub fn and(self, is_waiting: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self::new(move || is_waiting() && self.is_alive())
    }

    /// Whether the caller still lives.
    pub fn is_alive(&self) -> bool {
        self.is_alive.as_ref().is_none_or(|is_alive| is_alive())
    }

    /// That of the call which is being worked on.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// Runs `work` on behalf of this caller.
    pub fn scope<F: Future>(self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self, work)
    }

    /// Fails with [`Error::CallerGone`] unless the caller of the current call lives at this instant.
    pub fn check() -> Result<()> {
        if Self::current().is_alive() { Ok(()) } else { Err(Error::CallerGone) }
    }
}
