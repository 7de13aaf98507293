//! Tells a program's `close` from its library's.
//!
//! Under `stripeline run` and the C API, a *deputy* thread makes each call on a copy of the descriptor, and then closes that.
//! The kernel reports this like any other `close`. To sync there would turn every direct write into a synchronous one.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::caller::thread::Thread;

/// A program can begin calls that it never ends. A deputy beyond this many only costs a needless sync.
const DEPUTIES_MAX: usize = 64;

/// The threads that have begun a direct call on one open file. Those that the mount cannot see count as one.
#[derive(Default)]
pub(crate) struct Deputies(Mutex<HashSet<Option<Thread>>>);

impl Deputies {
    pub(crate) fn note_call(&self, thread: Option<Thread>) {
        let mut deputies = self.0.lock();
        if deputies.len() < DEPUTIES_MAX {
            deputies.insert(thread);
        }
    }

    /// Whether this thread's `close` only ends its call.
    pub(crate) fn ends_call(&self, thread: Option<Thread>) -> bool {
        self.0.lock().remove(&thread)
    }
}
