//! The memory that all of a client's write buffers share, and each user's part of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::PerUser;

/// A user may buffer more while they hold less than is still free. So one user gets half of this, a second a
/// quarter, and so on, and a user who holds nothing is refused only when nothing is left.
const BUFFERED_MAX: usize = 56 << 20;
/// Beyond this, counted in the same way, a user's runs are sent without waiting for them to grow. Runs in flight do
/// not count, because they will make room anyway. If they did, a slow cluster would be sent ever smaller records.
const PRESSURE_FROM: usize = 40 << 20;
/// The encoded bytes of one user's records in flight. It is small because every `fsync` and every read queues
/// behind them at the servers.
const IN_FLIGHT_PER_USER_MAX: usize = 20 << 20;
const IN_FLIGHT_MAX: usize = 2 * IN_FLIGHT_PER_USER_MAX;
/// What even the smallest record counts for while it is in flight, which bounds their number.
const RECORD_COST_MIN: usize = 128 << 10;

pub(in crate::session) struct Memory {
    usage: Mutex<Usage>,
    /// The part of `usage` that is not in flight.
    unsent: Mutex<Usage>,
    /// Wakes the writers that wait for room.
    pub(super) freed: Notify,
    /// Wakes every file's sender when a writer finds no room.
    pub(super) exhausted: Notify,
    in_flight: PerUser,
}

#[derive(Default)]
struct Usage {
    total: usize,
    by_user: BTreeMap<u32, usize>,
}

/// Bytes that count against a user until this is dropped.
pub(super) struct Charge {
    memory: Arc<Memory>,
    pub user: u32,
    pub bytes: usize,
    is_sent: bool,
}

impl Default for Memory {
    fn default() -> Self {
        Self {
            usage: Mutex::default(),
            unsent: Mutex::default(),
            freed: Notify::new(),
            exhausted: Notify::new(),
            in_flight: PerUser::sharing(host::Budget::new(IN_FLIGHT_MAX), IN_FLIGHT_PER_USER_MAX),
        }
    }
}

impl Memory {
    /// Whether the user may buffer one more write. That write may overshoot the limit by its own size.
    pub(super) fn has_room(&self, user: u32) -> bool {
        self.usage.lock().weight(user) < BUFFERED_MAX
    }

    pub(super) fn is_under_pressure(&self, user: u32) -> bool {
        self.unsent.lock().weight(user) >= PRESSURE_FROM
    }

    pub(super) fn is_unused(&self) -> bool {
        self.usage.lock().total == 0
    }

    pub(super) fn charge(self: &Arc<Self>, user: u32, bytes: usize) -> Charge {
        self.usage.lock().add(user, bytes);
        self.unsent.lock().add(user, bytes);
        Charge { memory: self.clone(), user, bytes, is_sent: false }
    }

    /// Waits until one more record of this encoded size may be in flight.
    pub(super) async fn admit_record(&self, user: u32, encoded: usize) -> host::Charge {
        self.in_flight.of(user).0.charge(encoded.max(RECORD_COST_MIN)).await
    }
}

impl Usage {
    /// `own < limit - total` is `total + own < limit`: the user's own bytes count twice.
    fn weight(&self, user: u32) -> usize {
        self.total + self.by_user.get(&user).unwrap_or(&0)
    }

    fn add(&mut self, user: u32, bytes: usize) {
        self.total += bytes;
        *self.by_user.entry(user).or_default() += bytes;
    }

    fn remove(&mut self, user: u32, bytes: usize) {
        self.total -= bytes;
        let own = self.by_user.get_mut(&user).expect("a charge is counted until it is dropped");
        *own -= bytes;
        if *own == 0 {
            self.by_user.remove(&user);
        }
    }
}

impl Charge {
    /// Notes that the bytes are on their way to the servers.
    pub(super) fn mark_sent(&mut self) {
        if !std::mem::replace(&mut self.is_sent, true) {
            self.memory.unsent.lock().remove(self.user, self.bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.mark_sent();
        self.memory.usage.lock().remove(self.user, self.bytes);
        self.memory.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_in_flight_take_up_room_but_do_not_cut_other_runs_short() {
        let memory = Arc::new(Memory::default());
        let mut charge = memory.charge(1, BUFFERED_MAX / 2);
        assert!(memory.is_under_pressure(1));
        charge.mark_sent();
        assert!(!memory.is_under_pressure(1) && !memory.has_room(1));
        drop(charge);
        assert!(memory.is_unused());
    }
}
