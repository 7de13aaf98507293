//! Turns host names into addresses, without ever holding up a disk or another name.
//!
//! A lookup blocks its thread until the name servers answer or time out, and cannot be cancelled. Links to a dead node
//! try again every second, so in a shared pool their lookups would soon take every thread. Here a lookup has a thread of
//! its own, and all who want that name meanwhile share it. Nothing is cached.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use tokio::sync::watch;

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;
/// Empty until the lookup has ended.
type Outcome = watch::Receiver<Option<io::Result<Vec<SocketAddr>>>>;

/// It belongs to one runtime's handles and not to the process, so a forked child never waits for its parent's thread.
#[derive(Clone)]
pub(crate) struct Resolver {
    look_up: Arc<LookUp>,
    in_flight: Arc<Mutex<BTreeMap<String, Outcome>>>,
}

impl Resolver {
    pub(crate) fn system() -> Self {
        Self::new(|name| Ok((name, 0).to_socket_addrs()?.collect()))
    }

    pub(crate) fn new(look_up: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), in_flight: Arc::default() }
    }

    /// The addresses of `HOST:PORT`.
    pub(crate) async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let (name, port) = address
            .rsplit_once(':')
            .and_then(|(name, port)| Some((name, port.parse().ok()?)))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "an address must be HOST:PORT"))?;
        let mut outcome = self.join_or_start(name)?;
        let outcome = outcome.wait_for(Option::is_some).await.map_err(io::Error::other)?;
        let mut found = match outcome.as_ref().expect("it was awaited") {
            Ok(found) => found.clone(),
            Err(error) => return Err(io::Error::new(error.kind(), error.to_string())),
        };
        found.iter_mut().for_each(|address| address.set_port(port));
        Ok(found)
    }

    fn join_or_start(&self, name: &str) -> io::Result<Outcome> {
        let mut in_flight = self.in_flight();
        if let Some(outcome) = in_flight.get(name) {
            return Ok(outcome.clone());
        }
        let ((ended, outcome), this, key) = (watch::channel(None), self.clone(), name.to_owned());
        thread::Builder::new().name("resolver".into()).spawn(move || {
            let found = (this.look_up)(&key);
            this.in_flight().remove(&key);
            ended.send_replace(Some(found));
        })?;
        in_flight.insert(name.to_owned(), outcome.clone());
        Ok(outcome)
    }

    fn in_flight(&self) -> MutexGuard<'_, BTreeMap<String, Outcome>> {
        self.in_flight.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
