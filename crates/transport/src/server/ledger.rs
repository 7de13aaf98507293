//! Admits one connection's requests: small ones on its own allowance, and the rest from its account's budget.

use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use host::{Budget, Charge};

use crate::frame::{CallId, Prefix};

/// What a connection may hold without its account's budget, so that small requests pass however busy it is.
const ALLOWANCE: usize = 32 << 10;
/// What a connection may hold in all, unless it is a single request.
const REQUESTS_PER_CONNECTION: usize = 16 << 20;
/// A guess at the size of a handler's future, which also bounds their number.
const OVERHEAD: usize = 1024;

/// What one connection's requests hold.
pub(super) struct Ledger {
    budget: Budget,
    held: usize,
    /// The part of `held` that is under the allowance.
    allowed: usize,
    waiting: Option<BoxFuture<'static, Charge>>,
}

/// An admitted request.
pub(super) struct Admission {
    pub call: CallId,
    bytes: usize,
    /// `None` if it is under the allowance.
    charge: Option<Charge>,
}

impl Ledger {
    pub(super) fn new(budget: Budget) -> Self {
        Self { budget, held: 0, allowed: 0, waiting: None }
    }

    /// Whether some request has been admitted, and is neither answered nor parked.
    pub(super) fn has_requests(&self) -> bool {
        self.held > 0
    }

    /// Whether a request stands in the budget's line.
    pub(super) fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// If the connection is over its own limit no wake-up is arranged: a handler's end brings one.
    pub(super) fn poll_admit(&mut self, context: &mut Context<'_>, prefix: Prefix) -> Poll<Admission> {
        let bytes = prefix.body() + OVERHEAD;
        if self.held > 0 && self.held + bytes > REQUESTS_PER_CONNECTION {
            return Poll::Pending;
        }
        let charge = if self.allowed + bytes <= ALLOWANCE {
            self.allowed += bytes;
            None
        } else {
            Some(ready!(self.poll_charge(context, bytes)))
        };
        self.waiting = None;
        self.held += bytes;
        Poll::Ready(Admission { call: prefix.call, bytes, charge })
    }

    fn poll_charge(&mut self, context: &mut Context<'_>, bytes: usize) -> Poll<Charge> {
        if self.waiting.is_none()
            && let Some(charge) = self.budget.try_charge(bytes)
        {
            return Poll::Ready(charge);
        }
        self.waiting.get_or_insert_with(|| self.budget.clone().charge(bytes).boxed()).poll_unpin(context)
    }

    pub(super) fn release(&mut self, admission: Admission) {
        self.held -= admission.bytes;
        if admission.charge.is_none() {
            self.allowed -= admission.bytes;
        }
    }
}
