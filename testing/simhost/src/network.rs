//! The network: who listens where, which paths are cut, and how long bytes take.
//!
//! It behaves as TCP does for a program. A lost packet is a long delay, a cut path is silence, a closed
//! port refuses, and a machine without power says nothing until it is back to reset the connection.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::io;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use host::{Listener, Stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::pipe::Wire;
use crate::process::Process;
use crate::throttle::Throttle;
use crate::{Dice, Latency};

const BACKLOG: usize = 4096;
/// The longest write that crosses a narrow path.
const NARROW_MTU: usize = 1500;

/// A machine's place on the network.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Station(pub(crate) usize);

pub(crate) struct Network {
    pub(crate) dice: Dice,
    state: Mutex<State>,
}

struct State {
    latency: Latency,
    steady_delay: Duration,
    /// A name belongs to several machines only if the network is split between them.
    names: BTreeMap<String, Vec<Station>>,
    links: Vec<Link>,
    ports: BTreeMap<(Station, String), (Arc<Process>, mpsc::Sender<Stream>)>,
    /// How many times over each path is cut.
    cuts: BTreeMap<(Station, Station), u32>,
    /// The paths that lose large packets.
    narrow: BTreeSet<(Station, Station)>,
    /// Those who wait for a path to be mended.
    held: Vec<Waker>,
    wires: Vec<Weak<Wire>>,
}

struct Link {
    powered: bool,
    is_firewalled: bool,
    /// How many connections the machine has tried to open.
    dials: u64,
    bytes_received: u64,
    latency: Option<Latency>,
    delay: Duration,
    /// What leaves the machine, and what enters it, if its link has a byte rate.
    throttles: Option<[Throttle; 2]>,
}

impl Network {
    pub(crate) fn new(dice: Dice) -> Self {
        Self { dice, state: Mutex::new(State::new()) }
    }

    pub(crate) fn attach(&self, name: &str) -> Station {
        let mut state = self.state.lock();
        let station = Station(state.links.len());
        let (latency, delay, throttles) = (None, Duration::ZERO, None);
        state.links.push(Link {
            powered: true,
            dials: 0,
            bytes_received: 0,
            is_firewalled: false,
            latency,
            delay,
            throttles,
        });
        state.names.insert(name.to_owned(), vec![station]);
        station
    }

    pub(crate) fn share_name(&self, name: &str, station: Station) {
        self.state.lock().names.entry(name.to_owned()).or_default().push(station);
    }

    pub(crate) fn set_latency(&self, latency: Latency) {
        self.state.lock().latency = latency;
    }

    pub(crate) fn set_steady_delay(&self, delay: Duration) {
        self.state.lock().steady_delay = delay;
    }

    pub(crate) fn set_link_latency(&self, station: Station, latency: Option<Latency>) {
        self.state.lock().links[station.0].latency = latency;
    }

    pub(crate) fn set_link_delay(&self, station: Station, delay: Duration) {
        self.state.lock().links[station.0].delay = delay;
    }

    pub(crate) fn set_link_rate(&self, station: Station, bytes_per_second: Option<u64>) {
        self.state.lock().links[station.0].throttles = bytes_per_second.map(|rate| [Throttle::new(rate); 2]);
    }

    /// Books the links of a path for the first few of `length` bytes. Returns how many, and when they have crossed. `None` if
    /// neither link has a byte rate.
    pub(crate) fn book(&self, (from, to): (Station, Station), length: usize) -> Option<(usize, Instant)> {
        let links = &mut self.state.lock().links;
        let [sender, receiver] = links.get_disjoint_mut([from.0, to.0]).ok()?;
        let mut throttles = [
            sender.throttles.as_mut().map(|it| &mut it[0]),
            receiver.throttles.as_mut().map(|it| &mut it[1]),
        ];
        let length = throttles.iter().flatten().map(|throttle| throttle.turn()).min()?.min(length);
        Some((length, throttles.iter_mut().flatten().map(|throttle| throttle.book(length)).max()?))
    }

    pub(crate) fn set_powered(&self, station: Station, powered: bool) {
        self.state.lock().links[station.0].powered = powered;
    }

    pub(crate) fn is_powered(&self, station: Station) -> bool {
        self.state.lock().links[station.0].powered
    }

    pub(crate) fn dials(&self, station: Station) -> u64 {
        self.state.lock().links[station.0].dials
    }

    pub(crate) fn bytes_received(&self, station: Station) -> u64 {
        self.state.lock().links[station.0].bytes_received
    }

    pub(crate) fn note_received(&self, station: Station, bytes: usize) {
        self.state.lock().links[station.0].bytes_received += bytes as u64;
    }

    pub(crate) fn cut(&self, from: Station, to: Station) {
        *self.state.lock().cuts.entry((from, to)).or_default() += 1;
    }

    pub(crate) fn mend(&self, from: Station, to: Station) {
        let mut state = self.state.lock();
        if let Some(times @ 2..) = state.cuts.remove(&(from, to)) {
            state.cuts.insert((from, to), times - 1);
        }
        state.held.drain(..).for_each(Waker::wake);
    }

    pub(crate) fn set_firewalled(&self, station: Station, is_firewalled: bool) {
        let mut state = self.state.lock();
        state.links[station.0].is_firewalled = is_firewalled;
        state.held.drain(..).for_each(Waker::wake);
    }

    pub(crate) fn set_narrow(&self, one: Station, other: Station, is_narrow: bool) {
        let mut state = self.state.lock();
        for path in [(one, other), (other, one)] {
            _ = if is_narrow { state.narrow.insert(path) } else { state.narrow.remove(&path) };
        }
        state.held.drain(..).for_each(Waker::wake);
    }

    pub(crate) fn is_narrow(&self, path: (Station, Station)) -> bool {
        self.state.lock().narrow.contains(&path)
    }

    /// Waits until `length` bytes can go along a path, on a connection that `server` has accepted.
    pub(crate) fn poll_path(
        &self,
        context: &mut Context<'_>,
        path: (Station, Station),
        server: Station,
        length: usize,
    ) -> Poll<()> {
        let mut state = self.state.lock();
        let is_too_long = length > NARROW_MTU && state.narrow.contains(&path);
        if !state.cuts.contains_key(&path) && !state.links[server.0].is_firewalled && !is_too_long {
            return Poll::Ready(());
        }
        state.held.push(context.waker().clone());
        Poll::Pending
    }

    pub(crate) fn delay(&self, from: Station, to: Station) -> Duration {
        let state = self.state.lock();
        let latency = state.links[from.0].latency.or(state.links[to.0].latency).unwrap_or(state.latency);
        let of_links =
            if from == to { Duration::ZERO } else { state.links[from.0].delay + state.links[to.0].delay };
        state.steady_delay + of_links + latency.draw(&self.dice)
    }

    pub(crate) fn reset_connections(&self, station: Station, share: f64) {
        let wires: Vec<_> = self.state.lock().wires.iter().filter_map(Weak::upgrade).collect();
        wires
            .iter()
            .filter(|wire| wire.touches(station) && self.dice.chance(share))
            .for_each(|wire| wire.reset());
    }

    pub(crate) fn lose_unsent(&self, station: Station) {
        let wires: Vec<_> = self.state.lock().wires.iter().filter_map(Weak::upgrade).collect();
        wires.iter().filter(|_| self.dice.chance(0.7)).for_each(|wire| wire.lose_unsent(station));
    }

    pub(crate) fn listen(&self, process: Arc<Process>, address: &str) -> io::Result<Box<dyn Listener>> {
        let mut state = self.state.lock();
        let station = process.node.station();
        if !process.is_alive() || state.port(station, address).is_some() {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (arrivals, backlog) = mpsc::channel(BACKLOG);
        let former = state.ports.insert((station, address.to_owned()), (process, arrivals));
        drop((state, former));
        Ok(Box::new(Port(backlog)))
    }

    pub(crate) async fn connect(
        self: Arc<Self>,
        caller: Arc<Process>,
        address: String,
    ) -> io::Result<Stream> {
        let name = address.split_once(':').map_or(&*address, |(name, _)| name);
        let from = caller.node.station();
        self.state.lock().links[from.0].dials += 1;
        let to = self.state.lock().resolve(from, name).ok_or(io::ErrorKind::HostUnreachable)?;
        for path in [(from, to), (to, from)] {
            sleep(self.delay(path.0, path.1)).await;
            poll_fn(|context| self.poll_path(context, path, to, 0)).await;
        }
        if !self.is_powered(to) {
            std::future::pending::<()>().await;
        }
        let (server, arrivals) =
            self.state.lock().port(to, &address).ok_or(io::ErrorKind::ConnectionRefused)?;
        let (wire, [near, far]) = Wire::lay([caller, server]);
        self.state.lock().remember(wire);
        arrivals.try_send(far).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(near)
    }

    pub(crate) fn dismantle(&self) {
        let mut state = self.state.lock();
        let remains = (std::mem::take(&mut state.ports), std::mem::take(&mut state.held));
        drop((state, remains));
    }
}

impl State {
    fn new() -> Self {
        Self {
            latency: Latency::QUICK,
            steady_delay: Duration::ZERO,
            names: BTreeMap::new(),
            links: Vec::new(),
            ports: BTreeMap::new(),
            cuts: BTreeMap::new(),
            narrow: BTreeSet::new(),
            held: Vec::new(),
            wires: Vec::new(),
        }
    }

    fn resolve(&self, from: Station, name: &str) -> Option<Station> {
        let is_out_of_reach =
            |to: &Station| (!self.links[to.0].powered, self.cuts.contains_key(&(from, *to)));
        self.names.get(name)?.iter().copied().min_by_key(is_out_of_reach)
    }

    fn port(&self, station: Station, address: &str) -> Option<(Arc<Process>, mpsc::Sender<Stream>)> {
        self.ports
            .get(&(station, address.to_owned()))
            .filter(|(process, arrivals)| process.is_alive() && !arrivals.is_closed())
            .cloned()
    }

    fn remember(&mut self, wire: Weak<Wire>) {
        if self.wires.len() == self.wires.capacity() {
            self.wires.retain(|wire| wire.strong_count() > 0);
        }
        self.wires.push(wire);
    }
}

struct Port(mpsc::Receiver<Stream>);

impl Listener for Port {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Stream>> {
        self.0.recv().map(|stream| stream.ok_or(io::ErrorKind::NotConnected.into())).boxed()
    }
}
