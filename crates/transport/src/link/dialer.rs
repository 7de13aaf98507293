//! A link's task: connects when a call waits, and backs off while that fails.

use std::future::poll_fn;
use std::io;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use host::{Host, Stream};
use tokio::time::{Instant, sleep, timeout};

use super::connection::Connection;
use super::{Served, fail};
use crate::cipher::Ciphers;
use crate::handshake::{self, Refusal};
use crate::silence::{PATIENCE, TICK, no_answer};
use crate::{Credential, Service};

const LEAST_BACK_OFF: Duration = Duration::from_millis(20);
const MOST_BACK_OFF: Duration = Duration::from_millis(500);

pub(super) struct Dialer {
    pub host: Host,
    pub address: String,
    pub service: Service,
    pub credential: Credential,
}

impl Dialer {
    pub(super) async fn run(self, served: Served) {
        let queue = &served.0;
        let mut back_off = LEAST_BACK_OFF;
        loop {
            poll_fn(|context| queue.lock().poll_wanted(context)).await;
            let error = match self.dial().await {
                Ok((stream, ciphers)) => {
                    queue.lock().back_off = None;
                    back_off = LEAST_BACK_OFF;
                    Connection::new(&self.host, stream, ciphers, queue).run(&self.address).await
                }
                Err(refusal) => {
                    let error = refusal.into_error(&self.address, self.service);
                    queue.lock().back_off =
                        Some((Instant::now() + self.host.jittered(back_off), error.clone()));
                    back_off = MOST_BACK_OFF.min(back_off * 2);
                    error
                }
            };
            tracing::trace!(%error);
            let unsent = std::mem::take(&mut queue.lock().calls);
            fail(unsent.into_values().map(|(_, answer)| answer), &error);
        }
    }

    async fn dial(&self) -> Result<(Stream, Ciphers), Refusal> {
        let mut stream = self.connect().await?;
        let introduction = handshake::introduce(&self.host, &mut stream, self.service, &self.credential);
        let ciphers = timeout(TICK * PATIENCE, introduction).await.map_err(|_| no_answer())??;
        Ok((stream, ciphers))
    }

    /// Starts a new attempt every tick, and keeps the earlier ones. The kernel's own retries back off, which
    /// would be slow to notice a healed partition, and a short time-out would never cross a congested link.
    async fn connect(&self) -> io::Result<Stream> {
        let mut attempts = FuturesUnordered::new();
        for _ in 0..PATIENCE {
            attempts.push(self.host.connect(&self.address));
            tokio::select! {
                biased;
                Some(outcome) = attempts.next() => return outcome,
                () = sleep(TICK) => {}
            }
        }
        Err(no_answer())
    }
}
