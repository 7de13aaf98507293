//! Bounds the memory that a client's read-ahead takes, and shares it equally among the users who want some.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::buffers::{Buffer, Buffers};

/// Blocks that have been read already are kept only while all blocks together are less than this.
const SPARE_BYTES_MAX: usize = 32 << 20;

pub(crate) struct Memory {
    /// The most bytes that a client holds ahead of its readers. A block is in its fragments while it is on its way, and in
    /// its buffer afterwards.
    bytes_max: usize,
    users: Mutex<BTreeMap<u32, Account>>,
}

#[derive(Default)]
struct Usage {
    windows: usize,
    bytes: usize,
}

/// A user who has a charge. The user's spare buffers go with the last one, and never pass to another user.
#[derive(Default)]
struct Account {
    usage: Usage,
    buffers: Arc<Buffers>,
}

/// Counts one window, or some bytes, against a user until it is dropped.
pub(super) struct Charge {
    memory: Arc<Memory>,
    user: u32,
    usage: Usage,
}

impl Memory {
    pub(crate) fn new(bytes_max: usize) -> Self {
        Self { bytes_max, users: Mutex::default() }
    }

    /// How many bytes a file may keep that have been read already.
    pub(super) fn spare(&self) -> u64 {
        SPARE_BYTES_MAX.saturating_sub(self.users.lock().values().map(|account| account.usage.bytes).sum())
            as u64
    }

    /// About how many bytes one more window could hold ahead of its reader.
    pub(super) fn room_for_new_window(&self) -> u64 {
        let windows = self.users.lock().values().map(|account| account.usage.windows).sum::<usize>();
        (self.bytes_max / 2 / (windows + 1)) as u64
    }

    pub(super) fn add_window(self: &Arc<Self>, user: u32) -> Charge {
        self.users.lock().entry(user).or_default().usage.windows += 1;
        Charge { memory: self.clone(), user, usage: Usage { windows: 1, bytes: 0 } }
    }
}

impl Charge {
    /// An equal part of the user's share, for each of the user's windows.
    pub(super) fn window_share(&self) -> usize {
        let users = self.memory.users.lock();
        self.memory.bytes_max / users.len() / users[&self.user].usage.windows.max(1)
    }

    /// A buffer for the bytes that were charged.
    pub(super) fn buffer(&self) -> Buffer {
        let buffers = self.memory.users.lock()[&self.user].buffers.clone();
        buffers.take(self.usage.bytes)
    }

    /// Charges the same user for some bytes. `None` if that would exceed the user's share, or the whole.
    pub(super) fn try_add(&self, bytes: usize) -> Option<Self> {
        let mut users = self.memory.users.lock();
        let (all, share) = (
            users.values().map(|account| account.usage.bytes).sum::<usize>(),
            self.memory.bytes_max / users.len(),
        );
        let own = users
            .get_mut(&self.user)
            .map(|account| &mut account.usage)
            .filter(|own| own.bytes + bytes <= share && all + bytes <= self.memory.bytes_max)?;
        own.bytes += bytes;
        Some(Self { memory: self.memory.clone(), user: self.user, usage: Usage { windows: 0, bytes } })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut users = self.memory.users.lock();
        let own = &mut users.get_mut(&self.user).expect("a user is listed while it has a charge").usage;
        own.windows -= self.usage.windows;
        own.bytes -= self.usage.bytes;
        if own.windows == 0 && own.bytes == 0 {
            users.remove(&self.user);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BYTES_MAX: usize = 64 << 20;

    #[test]
    fn a_second_user_gets_half_as_soon_as_the_first_has_consumed_its_excess() {
        let memory = Arc::new(Memory::new(BYTES_MAX));
        let first = memory.add_window(1);
        let (_kept, excess) = (first.try_add(BYTES_MAX / 2).unwrap(), first.try_add(BYTES_MAX / 2).unwrap());
        let second = memory.add_window(2);
        assert!(second.try_add(1).is_none());
        drop(excess);
        assert!(first.try_add(1).is_none());
        assert!(second.try_add(BYTES_MAX / 2).is_some());
    }
}
