//! The one gate before a write.
//!
//! A write needs its user's turn, the serving lease, room in the engine and in the disk's queue, and the pace if it is
//! background work. Nearly always it has them all, and passes in the call that has received it.
//!
//! A client's write that lacks only room is *held* in its user's line. One commit makes room for many, and one task passes them
//! all, for the same reason as in [`super::line`]. Any other write that lacks something gets a future, in which it waits for each
//! thing in turn. All then take the same steps.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use host::Charge;
use protocol::store::{Answer, Priority, Write, WriteMode};
use protocol::{At, ClientId};
use serde::Serialize;
use tokio::time::{Instant, timeout};
use transport::{Caller, Responder};

use crate::bulk::Bulk;
use crate::qos::held::{Arrival, LineId};
use crate::qos::line::PRUNE_PERIOD;
use crate::qos::shares::Share;
use crate::rpc::{MARKS_PER_TURN, refuse, reply};
use crate::server::Server;

/// A request that has passed the gate, and is owed a reply.
pub(crate) struct Admitted {
    pub(crate) share: Arc<Share>,
    pub(crate) began: Instant,
    responder: Responder,
    pass: Pass,
}

struct Pass {
    /// The one under which the server had its serving lease.
    registration: u64,
    in_window: Option<InWindow>,
}

/// A write's place in its user's [disk window](super::disk_window).
struct InWindow {
    _charge: Charge,
    bytes: usize,
    since: Instant,
    has_waited: bool,
}

impl InWindow {
    fn begin(charge: Option<Charge>, bytes: usize, has_waited: bool) -> Option<Self> {
        charge.map(|_charge| Self { _charge, bytes, since: Instant::now(), has_waited })
    }
}

impl Admitted {
    pub(crate) fn caller(&self) -> &Caller {
        self.responder.caller()
    }

    /// Tells the user's disk window how long the write has taken.
    pub(crate) fn note_durable(&self) {
        if let Some(InWindow { bytes, since, has_waited, .. }) = self.pass.in_window {
            self.share.disk_window.note_written(bytes, since.elapsed(), has_waited);
        }
    }

    /// The caller gets a refusal instead, unless the serving lease still stands.
    pub(crate) fn reply<T: Serialize>(self, server: &Server, answer: Answer<T>) {
        self.responder.send(reply(server.check_lease(self.pass.registration).and(answer)));
    }

    /// Goes on in a future, which is dropped if the connection goes. The request must be done with the disk.
    pub(crate) fn later<F: Future<Output = ()> + Send + 'static>(self, work: impl FnOnce(Self) -> F) {
        let Self { share, began, responder, mut pass } = self;
        drop(pass.in_window.take());
        responder.later(|responder| work(Self { share, began, responder, pass }));
    }
}

impl Server {
    /// For a write whose user has the turn.
    pub(crate) fn gate(
        self: Arc<Self>,
        share: Arc<Share>,
        mount: Option<ClientId>,
        write: Write,
        fragment: Bulk,
        responder: Responder,
    ) {
        let is_long = write.marks.len() > MARKS_PER_TURN && self.shares.is_contended_for(share.user);
        let is_plain = write.priority == Priority::Client && !is_long && self.leased_registration().is_some();
        let arrival = Arrival { share, mount, write, fragment, began: Instant::now(), responder };
        if !is_plain {
            return self.pass_later(arrival);
        }
        match (!self.engine.is_crowded()).then(|| arrival.share.try_disk(arrival.disk_cost())).flatten() {
            Some(charge) => self.pass(arrival, charge, false),
            None => self.hold(arrival),
        }
    }

    /// For a client's write that has the turn, and room in the engine and in the disk's queue.
    fn pass(self: &Arc<Self>, arrival: Arrival, charge: Option<Charge>, has_waited: bool) {
        let Some(registration) = self.leased_registration() else {
            return self.clone().pass_later(arrival);
        };
        let Arrival { share, mount, mut write, fragment, began, responder } = arrival;
        let bytes = fragment.bytes.len();
        self.pace.count_client(bytes);
        share.note_active();
        // The mount was checked when the write arrived, but the server may have got its lease only since.
        if let Err(refusal) = self.check_mount(mount) {
            return responder.send(refuse(refusal));
        }
        // Where users compete, each pays for its own marks.
        if matches!(write.mode, WriteMode::Offer(_)) && !self.shares.is_contended() {
            self.queue_marks(&mut write.marks);
        } else {
            self.apply_queued_marks();
            self.apply_marks(&write.marks);
        }
        let pass = Pass { registration, in_window: InWindow::begin(charge, bytes, has_waited) };
        self.write(Admitted { share, began, responder, pass }, write, fragment)
    }

    fn hold(self: Arc<Self>, arrival: Arrival) {
        let (share, id) =
            (arrival.share.clone(), (arrival.share.user, arrival.responder.caller().claim.is_some()));
        share.note_active();
        let mut lines = self.held_writes.0.lock();
        let has_task = lines.contains_key(&id);
        lines.entry(id).or_default().push_back(arrival);
        if !has_task {
            self.host.detach(self.clone().serve_held(share, id));
        }
    }

    /// Passes the writes of one line as the disk has room for them, until it is empty.
    async fn serve_held(self: Arc<Self>, share: Arc<Share>, id: LineId) {
        let first_cost = || {
            let mut lines = self.held_writes.0.lock();
            let cost = lines.get(&id)?.front().map(Arrival::disk_cost);
            lines.retain(|other, _| *other != id || cost.is_some());
            cost
        };
        while let Some(cost) = first_cost() {
            let mut room = pin!(async {
                self.engine.room().await;
                let charge = share.await_disk(cost).await;
                if !share.has_turn(0) {
                    share.await_turn().await;
                }
                charge
            });
            // The first write stays, because the charge is for its length.
            let charge = loop {
                match timeout(PRUNE_PERIOD, &mut room).await {
                    Ok(charge) => break charge,
                    Err(_) => self.drop_abandoned(id),
                }
            };
            let first = self.held_writes.0.lock().get_mut(&id).and_then(VecDeque::pop_front);
            if let Some(arrival) = first.filter(|it| !it.responder.is_abandoned()) {
                share.step(Duration::ZERO, || self.pass(arrival, charge, true));
            }
        }
    }

    fn drop_abandoned(&self, id: LineId) {
        let mut is_first = true;
        if let Some(line) = self.held_writes.0.lock().get_mut(&id) {
            line.retain(|arrival| std::mem::take(&mut is_first) || !arrival.responder.is_abandoned());
        }
    }

    fn pass_later(self: Arc<Self>, arrival: Arrival) {
        let Arrival { share, mount, write, fragment, began, responder } = arrival;
        responder.later(async move |responder| {
            let serve = async {
                let pass = self.await_pass(&share, &write, fragment.bytes.len()).await;
                match self.check_mount(mount).and(pass) {
                    Ok(pass) => {
                        self.write(Admitted { share: share.clone(), began, responder, pass }, write, fragment)
                    }
                    Err(refusal) => responder.send(refuse(refusal)),
                }
            };
            share.run_charged(serve).await
        });
    }

    async fn await_pass(&self, share: &Share, write: &Write, bytes: usize) -> Answer<Pass> {
        let registration = self.lease().await?;
        let at = At { group: write.group, epoch: write.header.epoch };
        self.pace_chunk((at, write.header.file, write.header.chunk()), write.priority, bytes).await;
        self.mark(share, &write.marks).await;
        let mut disk_window = None;
        if write.priority == Priority::Client {
            share.note_active();
            disk_window = share.await_disk(share.disk_window.write_cost(bytes)).await;
        }
        if disk_window.is_some() {
            // One sync lets many waiting writes through at once.
            share.await_turn().await;
        }
        Ok(Pass { registration, in_window: InWindow::begin(disk_window, bytes, false) })
    }
}
