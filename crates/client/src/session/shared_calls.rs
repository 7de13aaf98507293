//! Lets concurrent callers share one call to the cluster, without giving any of them a stale result.
//!
//! Calls with the same key run one at a time. A caller takes the result of a call only if that call *began* after the caller
//! arrived. For example, 16 ranks `stat` one file at once. The first sends its request. The other 15 cannot use the reply, which
//! may predate a change that they know of, so one of them sends a second request for all 15.
//!
//! Errors are not shared. If a call fails or is cancelled, the next caller in the queue makes its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use parking_lot::Mutex;
use tokio::sync::watch;

/// An open waits for an earlier one for this fraction of its deadline, and then goes ahead by itself. The wait must outlast an
/// election, or else every rank of a job would send its own open to the new leader.
pub(crate) const TURNS_IN_DEADLINE: u32 = 8;

/// The calls that are running or waiting, by key. It holds nothing for a key that has no caller.
pub(crate) struct SharedCalls<K, T>(Mutex<BTreeMap<K, Arc<Queue<T>>>>);

struct Queue<T> {
    /// How many calls have begun.
    begun: AtomicU64,
    turn: Arc<tokio::sync::Mutex<()>>,
    /// The number and result of the last call that succeeded.
    last: watch::Sender<(u64, Option<T>)>,
}

/// One caller's reference to a queue. The last to be dropped removes the queue.
struct Member<'a, K: Ord, T> {
    calls: &'a SharedCalls<K, T>,
    key: K,
    queue: Option<Arc<Queue<T>>>,
}

impl<K, T> Default for SharedCalls<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, T: Clone> SharedCalls<K, T> {
    /// The result of `call`, or of another caller's that begins while this one waits. In that case `call` is never polled.
    pub async fn share<E>(&self, key: K, call: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let member = self.join(key);
        let queue = member.queue();
        let (too_early, mut last) = (queue.begun.load(SeqCst), queue.last.subscribe());
        let shared = async { last.wait_for(|last| last.0 > too_early).await.ok()?.1.clone() };
        let _turn = tokio::select! {
            biased;
            Some(result) = shared => return Ok(result),
            turn = queue.turn.lock() => turn,
        };
        let (number, result) = (queue.begun.fetch_add(1, SeqCst) + 1, call.await?);
        queue.last.send_replace((number, Some(result.clone())));
        Ok(result)
    }

    /// Waits for the earlier callers with this key, and holds later ones back until the result is dropped. It is for calls that
    /// leave their result somewhere else, where the next caller will look first.
    pub async fn take_turn(&self, key: K) -> impl Sized + use<'_, K, T> {
        let member = self.join(key);
        (member.queue().turn.clone().lock_owned().await, member)
    }

    fn join(&self, key: K) -> Member<'_, K, T> {
        let new = || Queue { begun: 0.into(), turn: Arc::default(), last: watch::Sender::new((0, None)) };
        let queue = self.0.lock().entry(key.clone()).or_insert_with(|| Arc::new(new())).clone();
        Member { calls: self, key, queue: Some(queue) }
    }
}

impl<K: Ord, T> Member<'_, K, T> {
    fn queue(&self) -> &Queue<T> {
        self.queue.as_ref().expect("it is taken only when the member is dropped")
    }
}

impl<K: Ord, T> Drop for Member<'_, K, T> {
    fn drop(&mut self) {
        // References are made and dropped only under this lock, so the count is exact.
        let mut queues = self.calls.0.lock();
        if self.queue.take().is_some_and(|queue| Arc::strong_count(&queue) == 2) {
            queues.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const TRIP: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_crowd_makes_one_call_for_each_round_trip_and_nobody_gets_a_result_from_before_it_came() {
        let (calls, made) = (SharedCalls::default(), Cell::new(0));
        let caller = async |index: u32| {
            sleep(TRIP * index / 10).await;
            let came = Instant::now();
            let call = async {
                let began = Instant::now();
                made.set(made.get() + 1);
                sleep(TRIP).await;
                Ok::<_, ()>(began)
            };
            assert!(calls.share("key", call).await.unwrap() >= came);
        };
        join_all((0..30).map(caller)).await;
        assert_eq!(made.get(), 4);
        assert!(calls.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_fails_or_is_cancelled_fails_no_other_caller() {
        let calls = SharedCalls::default();
        let after_a_trip = async |result| {
            sleep(TRIP).await;
            result
        };
        let (cancelled, failed, own, shared) = tokio::join!(
            biased;
            timeout(TRIP / 2, calls.share((), after_a_trip(Ok(1)))),
            calls.share((), after_a_trip(Err("failed"))),
            calls.share((), after_a_trip(Ok(3))),
            calls.share((), after_a_trip(Ok(4))),
        );
        assert_eq!((cancelled.ok(), failed, own, shared), (None, Err("failed"), Ok(3), Ok(3)));
    }
}
