//! Keeps a call from outliving its mount.
//!
//! A capability lasts for minutes, but a dead mount's locks pass on within seconds. So a call advances only while its
//! mount has answered lately, and fails once the mount is gone. That also covers a process that was stopped: on waking
//! it sends nothing more until it has asked the mount again. If the mount refuses, the call ends through the kernel.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Mutex;
use std::task::Poll;
use std::time::Duration;

use host::Host;
use protocol::namespace::LEASE_TIME;
use rustix::io::Errno;
use tokio::time::{sleep, timeout};

use crate::lock;

/// How long one answer of the mount lets a call advance. The call's deputy asks again every second.
const ANSWER_LIFETIME: Duration = Duration::from_secs(LEASE_TIME.as_secs() / 3);
/// How often the tasks look for the deputy's news.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Tether {
    host: Host,
    state: Mutex<State>,
}

struct State {
    /// The uptime just before the last question that the mount answered.
    answered: Duration,
    broken: Option<Errno>,
    outlasts_refusals: bool,
}

impl Tether {
    /// `answered` is the uptime just before the mount was asked for the call's pass.
    pub(crate) fn new(host: &Host, answered: Duration) -> Self {
        Self {
            host: host.clone(),
            state: Mutex::new(State { answered, broken: None, outlasts_refusals: false }),
        }
    }

    /// Asks the mount for a new pass, and takes note of whether the call may go on.
    pub(crate) fn ask<T>(&self, question: impl FnOnce() -> Result<T, Errno>) {
        let asked = self.host.uptime();
        match question() {
            Ok(_) => lock(&self.state).answered = asked,
            Err(Errno::NOTCONN | Errno::CONNABORTED) => self.cut(Errno::NOTCONN),
            Err(Errno::OPNOTSUPP) if lock(&self.state).outlasts_refusals => {
                lock(&self.state).answered = asked
            }
            Err(_) => self.cut(Errno::ACCESS),
        }
    }

    /// Lets the call go on for as long as its capability lasts, if the mount would only prefer the kernel, as beside a new lock.
    pub(crate) fn outlast_refusals(&self) {
        lock(&self.state).outlasts_refusals = true;
    }

    /// Makes the call fail.
    pub(crate) fn cut(&self, errno: Errno) {
        lock(&self.state).broken = Some(errno);
    }

    /// Polls `work` only while the mount has answered lately, and drops it if the mount is gone.
    pub(crate) async fn hold<T>(&self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = pin!(work);
        loop {
            while !self.is_slack()? {
                sleep(POLL_INTERVAL).await;
            }
            let advance = poll_fn(|context| match self.is_slack() {
                Ok(true) => work.as_mut().poll(context).map(Some),
                _ => Poll::Ready(None),
            });
            if let Ok(Some(done)) = timeout(POLL_INTERVAL, advance).await {
                return Ok(done);
            }
        }
    }

    pub(crate) fn is_slack(&self) -> Result<bool, Errno> {
        let state = lock(&self.state);
        state.broken.map_or_else(|| Ok(self.host.uptime() < state.answered + ANSWER_LIFETIME), Err)
    }
}
