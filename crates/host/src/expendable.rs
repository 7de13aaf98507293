//! Work that a process can do without, such as reading ahead.
//!
//! A daemon aborts on a panic, because it cannot tell what the lost task left undone. For a mount, that fails every user of the
//! node. So a panic in work that only saves time ends that work alone.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would be caught here. A panic hook must not abort then.
pub fn is_running() -> bool {
    IS_RUNNING.get()
}

/// Runs `work`, and gives `None` if it panics. The caller must then discard whatever the work was changing.
pub fn call<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_running = IS_RUNNING.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_RUNNING.set(was_running);
    outcome.ok()
}

/// Like [`call`], for a future.
pub async fn run<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|context| call(|| work.as_mut().poll(context).map(Some)).unwrap_or(Poll::Ready(None))).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_panic_ends_only_the_work_and_other_tasks_of_the_thread_are_not_expendable() {
        let work = async {
            assert!(is_running());
            tokio::task::yield_now().await;
        };
        assert_eq!(tokio::join!(run(work), async { is_running() }), (Some(()), false));
        assert_eq!(run(async { panic!("a bug") }).await, None::<()>);
        assert!(!is_running());
    }
}
