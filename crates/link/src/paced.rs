//! A costly question that any number of callers may ask at once.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Asks at most once in an interval. Callers share an answer, but only if it was asked for after they came, so none is stale.
pub struct Paced<T> {
    interval: Duration,
    /// When it last asked, and the answer unless that caller has given up.
    last: Mutex<Option<(Instant, Option<T>)>>,
}

impl<T: Clone> Paced<T> {
    /// The first caller does not wait.
    pub fn new(interval: Duration) -> Self {
        Self { interval, last: Mutex::default() }
    }

    /// An answer to `ask`, or to another caller's.
    pub async fn get(&self, ask: impl Future<Output = T>) -> T {
        let came = Instant::now();
        let mut last = self.last.lock().await;
        match last.as_mut() {
            Some((asked, Some(answer))) if *asked > came => return answer.clone(),
            Some((asked, _)) => sleep_until(*asked + self.interval).await,
            None => {}
        }
        let (_, answer) = last.insert((Instant::now(), None));
        answer.insert(ask.await).clone()
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_crowd_asks_once_in_an_interval_and_gets_no_answer_from_before_it_came() {
    let (paced, asked) = (Paced::new(Duration::from_secs(1)), std::cell::RefCell::new(Vec::new()));
    let keep_asking = async |_| {
        for _ in 0..5 {
            let came = Instant::now();
            assert!(
                paced
                    .get(async {
                        asked.borrow_mut().push(Instant::now());
                        Instant::now()
                    })
                    .await
                    >= came
            );
        }
    };
    futures::future::join_all((0..100).map(keep_asking)).await;
    let asked = asked.into_inner();
    assert!(asked.len() <= 6 && asked.is_sorted_by(|&one, &next| next - one >= paced.interval), "{asked:?}");
}
