//! Bounds the connections that have not finished their handshake, without letting a flood push out real callers.
//!
//! When the table is full, the source that has the most entries loses its oldest. So a flood from one machine
//! displaces only itself. A caller on that same machine is safe as soon as its hello has been read, because a valid
//! hello moves it to a source of its own; and a real caller sends its hello at once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use host::Stream;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::oneshot;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Source {
    machine: String,
    identity: Identity,
}

/// Whose secret a connection's hello was made with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    KeyHolder,
    User(u32),
    Unknown,
}

/// The connections of one port whose callers have yet to show a key.
pub struct Handshakes {
    limit: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Each source's entries, in order of arrival. Dropping a sender closes its connection.
    sources: BTreeMap<Source, BTreeMap<u64, oneshot::Sender<()>>>,
    len: usize,
    arrivals: u64,
}

/// One connection's entry, which is removed when this is dropped.
pub struct Entry {
    handshakes: Arc<Handshakes>,
    source: Source,
    arrival: u64,
}

impl Handshakes {
    /// A table with room for so many.
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, table: Mutex::default() })
    }

    /// Adds a connection from `HOST:PORT`. The receiver resolves if it is pushed out.
    pub fn add(self: &Arc<Self>, peer: &str) -> (Entry, oneshot::Receiver<()>) {
        let machine = peer.rsplit_once(':').map_or(peer, |(host, _)| host).to_owned();
        let source = Source { machine, identity: Identity::Unknown };
        let (sender, evicted) = oneshot::channel();
        let mut table = self.table.lock();
        if table.len >= self.limit {
            table.evict();
        }
        table.arrivals += 1;
        let arrival = table.arrivals;
        table.insert(source.clone(), arrival, sender);
        (Entry { handshakes: self.clone(), source, arrival }, evicted)
    }
}

/// Whether a caller whose hello has just been read has closed its connection since.
///
/// After an overload or a pause, most of a port's backlog is such connections. Answering each would cost a key exchange, while
/// the live callers behind them gave up in turn. A caller sends nothing until it is answered, so any result of a read means that.
pub(super) fn has_caller_left(stream: &mut Stream) -> bool {
    stream.reader.read_u8().now_or_never().is_some()
}

impl Table {
    fn insert(&mut self, source: Source, arrival: u64, sender: oneshot::Sender<()>) {
        self.sources.entry(source).or_default().insert(arrival, sender);
        self.len += 1;
    }

    fn remove(&mut self, source: &Source, arrival: u64) -> Option<oneshot::Sender<()>> {
        let entries = self.sources.get_mut(source)?;
        let sender = entries.remove(&arrival)?;
        if entries.is_empty() {
            self.sources.remove(source);
        }
        self.len -= 1;
        Some(sender)
    }

    fn evict(&mut self) {
        let candidates = self.sources.iter().filter_map(|(source, entries)| {
            Some((
                entries.len(),
                source.identity == Identity::Unknown,
                Reverse(*entries.keys().next()?),
                source,
            ))
        });
        if let Some((_, _, Reverse(oldest), source)) = candidates.max() {
            self.remove(&source.clone(), oldest);
        }
    }
}

impl Entry {
    /// Notes that the hello was valid: a guest's of `user`, or else a key holder's.
    pub(super) fn identify(&mut self, user: Option<u32>) {
        let mut table = self.handshakes.table.lock();
        if let Some(sender) = table.remove(&self.source, self.arrival) {
            self.source.identity = user.map_or(Identity::KeyHolder, Identity::User);
            table.insert(self.source.clone(), self.arrival, sender);
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.handshakes.table.lock().remove(&self.source, self.arrival);
    }
}
