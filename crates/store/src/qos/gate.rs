//! The one gate before a write.
//!
//! A write needs its user's turn, the serving lease, room in the engine and in the disk's queue, and the pace if it is
//! background work. Nearly always it has them all, and passes in the call that has received it. Only a write that lacks one
//! gets a future, in which it waits for each in turn. Both then take the same steps.

use std::sync::Arc;

use host::Charge;
use protocol::store::{Answer, Priority, Write, WriteMode};
use protocol::{At, ClientId};
use serde::Serialize;
use tokio::time::Instant;
use transport::{Caller, Responder};

use crate::bulk::Bulk;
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
    disk_window: Option<Charge>,
}

impl Admitted {
    pub(crate) fn caller(&self) -> &Caller {
        self.responder.caller()
    }

    /// The caller gets a refusal instead, unless the serving lease still stands.
    pub(crate) fn reply<T: Serialize>(self, server: &Server, answer: Answer<T>) {
        self.responder.send(reply(server.check_lease(self.pass.registration).and(answer)));
    }

    /// Goes on in a future, which is dropped if the connection goes. The request must be done with the disk.
    pub(crate) fn later<F: Future<Output = ()> + Send + 'static>(self, work: impl FnOnce(Self) -> F) {
        let Self { share, began, responder, mut pass } = self;
        drop(pass.disk_window.take());
        responder.later(|responder| work(Self { share, began, responder, pass }));
    }
}

impl Server {
    /// For a write whose user has the turn.
    pub(crate) fn gate(
        self: Arc<Self>,
        share: Arc<Share>,
        mount: Option<ClientId>,
        mut write: Write,
        fragment: Bulk,
        responder: Responder,
    ) {
        let began = Instant::now();
        self.engine.note_latency(write.usual_time);
        // The mount was checked when the write arrived, but the server may have got its lease only since.
        if let Some(pass) = self.try_pass(&share, &write, fragment.bytes.len()) {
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
            return self.write(Admitted { share, began, responder, pass }, write, fragment);
        }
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

    fn try_pass(&self, share: &Share, write: &Write, bytes: usize) -> Option<Pass> {
        let is_long = write.marks.len() > MARKS_PER_TURN && self.shares.is_contended_for(share.user);
        if write.priority != Priority::Client || is_long || self.engine.is_crowded() {
            return None;
        }
        let pass = Pass { registration: self.leased_registration()?, disk_window: share.try_disk(bytes)? };
        self.pace.count_client(bytes);
        share.note_active();
        Some(pass)
    }

    async fn await_pass(&self, share: &Share, write: &Write, bytes: usize) -> Answer<Pass> {
        let registration = self.lease().await?;
        let at = At { group: write.group, epoch: write.header.epoch };
        self.pace_chunk((at, write.header.file, write.header.chunk()), write.priority, bytes).await;
        self.mark(share, &write.marks).await;
        let mut disk_window = None;
        if write.priority == Priority::Client {
            share.note_active();
            disk_window = share.await_disk(bytes).await;
        }
        if disk_window.is_some() {
            // One sync lets many waiting writes through at once.
            share.await_turn().await;
        }
        Ok(Pass { registration, disk_window })
    }
}
