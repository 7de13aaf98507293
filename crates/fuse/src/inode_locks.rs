//! The requests under way for which the kernel may hold an inode's lock: writes, truncates and `fsync`.
//!
//! A rename between directories waits for its files' locks while it holds one for the whole mount. So its lookup first waits
//! for these requests. If they outlast its patience it gives a fresh lane, whose lock is free.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::calls::Call;
use crate::trails::Caller;

const GLANCE: Duration = Duration::from_millis(2);

#[derive(Clone, Default)]
pub(crate) struct InodeLocks(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Counts the requests, and so dates them.
    clock: u64,
    requests: BTreeSet<(INodeNo, u64)>,
}

/// One request, until it is dropped.
pub(crate) struct Holder {
    locks: InodeLocks,
    request: (INodeNo, u64),
}

impl InodeLocks {
    pub(crate) fn hold(&self, node: INodeNo) -> Holder {
        let state = &mut *self.0.lock();
        state.clock += 1;
        state.requests.insert((node, state.clock));
        Holder { locks: self.clone(), request: (node, state.clock) }
    }

    /// If the caller is seen to be in a rename, waits for the requests that this node has now.
    pub(crate) async fn outlast_if_renaming(&self, caller: &Caller, node: INodeNo) {
        let now = self.0.lock().clock;
        let is_held = || self.0.lock().requests.range((node, 0)..=(node, now)).next().is_some();
        if is_held() && matches!(Call::of(caller).await, Ok(Some(call)) if call.is_rename()) {
            while is_held() {
                tokio::time::sleep(GLANCE).await;
            }
        }
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        self.locks.0.lock().requests.remove(&self.request);
    }
}
