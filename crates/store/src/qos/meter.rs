//! Counts what clients do: in all, by machine and by user, so that `top` can name the busy one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Weak;

use protocol::cluster::{Space, Traffic};
use tokio::time::Instant;
use transport::Caller;

use crate::qos::shares::Share;
use crate::server::Server;

/// The most machines that are counted between two heartbeats, and the most that one of them names.
const MOST_COUNTED: usize = 4096;
const MOST_REPORTED: usize = 64;

/// Reads a store's counters, without keeping it open.
#[derive(Clone, Default)]
pub struct Meter(pub(crate) Weak<Server>);

impl Meter {
    /// What it has done since it was opened, and its disk. `None` once it is closed.
    pub fn read(&self) -> Option<(Traffic, Space)> {
        let server = self.0.upgrade()?;
        let traffic = *server.traffic.lock();
        Some((traffic, server.space()))
    }
}

/// What each client machine has done since the last heartbeat.
#[derive(Default)]
pub(crate) struct Clients(BTreeMap<String, Traffic>);

impl Clients {
    /// The busiest. Counting then starts again.
    pub(crate) fn take(&mut self) -> Vec<(String, Traffic)> {
        let mut clients = Vec::from_iter(std::mem::take(&mut self.0));
        clients.sort_by_key(|(_, traffic)| Reverse(traffic.written_bytes + traffic.read_bytes));
        clients.truncate(MOST_REPORTED);
        clients
    }

    fn add(&mut self, caller: &Caller, call: Traffic) {
        let machine = caller.peer.rsplit_once(':').map_or(&*caller.peer, |(host, _)| host);
        if let Some(traffic) = self.0.get_mut(machine) {
            *traffic += call;
        } else if self.0.len() < MOST_COUNTED {
            self.0.insert(machine.to_owned(), call);
        }
    }
}

impl Server {
    pub(crate) fn space(&self) -> Space {
        let engine::Usage { used, free, total } = self.engine.space();
        Space { used, free, total }
    }

    pub(crate) fn count_write(&self, caller: &Caller, share: &Share, bytes: usize, began: Instant) {
        let (written_bytes, write_micros) = (bytes as u64, began.elapsed().as_micros() as u64);
        self.count(caller, share, Traffic { writes: 1, written_bytes, write_micros, ..Traffic::default() });
    }

    pub(crate) fn count_read(&self, caller: &Caller, share: &Share, bytes: usize, began: Instant) {
        let took = began.elapsed();
        timing::Stage::StoreRead.record(took);
        let (read_bytes, read_micros) = (bytes as u64, took.as_micros() as u64);
        self.count(caller, share, Traffic { reads: 1, read_bytes, read_micros, ..Traffic::default() });
    }

    fn count(&self, caller: &Caller, share: &Share, call: Traffic) {
        share.count(call);
        *self.traffic.lock() += call;
        self.clients.lock().add(caller, call);
    }
}
