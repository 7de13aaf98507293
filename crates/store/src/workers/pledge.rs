//! Sending the disk's position to the keepers, changing them, and keeping others' pledges. See [`crate::pledges`].

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use engine::Growth;
use protocol::ServerId;
use protocol::pledge::{Pledge, RaiseFloor, Recollection};
use protocol::read_lease::SERVER_TERM;
use protocol::store::{Answer, Refusal};
use tokio::time::{Instant, sleep, timeout};

use crate::pledges::SOLE_RUN;
use crate::server::{Server, refusal};
use crate::shard;
use crate::shard::Result;

/// A pledge is repeated this often, for a keeper whose own disk has gone back.
const REPEAT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(250);
/// A proof waits this long before it is used. If this server is a copy, its original has by then stopped serving reads,
/// and their leases have ended, even by clocks that are a tenth slower. Meanwhile members catch up from the whole group if they can.
const LAST_RESORT: Duration = Duration::from_millis(7700);

const _: () = assert!(LAST_RESORT.as_millis() >= SOLE_RUN.as_millis() * 11 / 10 + SERVER_TERM.as_millis());

pub(super) async fn run(server: Arc<Server>) {
    let error = tokio::select! {
        biased;
        Err(error) = follow_disk(&server) => error,
        Err(error) = change_keepers(&server) => error,
        () = async { tokio::join!(keep_in_touch(&server), use_proof(&server)).0 } => return,
    };
    super::log_end("pledge", &error);
}

async fn follow_disk(server: &Server) -> Result<()> {
    let mut news = server.pledge_news.subscribe();
    loop {
        let Some(lsn) = server.pledges.lock().next_commit() else {
            _ = news.changed().await;
            continue;
        };
        server.engine.durable(lsn).await?;
        let on_disk = server.engine.on_disk();
        server.pledges.lock().note_on_disk(on_disk.max(lsn));
    }
}

/// The present keepers serve until the service has stored the floor, so writes do not wait for it.
async fn change_keepers(server: &Server) -> Result<()> {
    let mut news = server.pledge_news.subscribe();
    loop {
        let (floor, lsn) = server.with_pledges(|pledges, tables| (pledges.plan_change(tables), tables.lsn()));
        let Some(floor) = floor else {
            _ = timeout(REPEAT / 2, news.changed()).await;
            sleep(RETRY / 5).await;
            continue;
        };
        server.engine.durable(lsn).await?;
        match server.config.meta.call(RaiseFloor { server: server.config.server, floor }).await {
            Ok(account) if server.pledges.lock().run == Some(account.run) => {
                server.with_pledges(|pledges, tables| pledges.finish_change(tables, floor));
            }
            // A copy may have registered before the floor was raised, and would ask the present keepers.
            Ok(_) => sleep(REPEAT).await,
            Err(error) => {
                tracing::debug!("cannot change keepers: {error}");
                sleep(RETRY).await;
            }
        }
    }
}

/// Runs [`pledge_to`] for each server that is a keeper or may become one.
async fn keep_in_touch(server: &Arc<Server>) {
    let (mut tasks, mut advice) = (BTreeMap::new(), server.keeper_advice.subscribe());
    while advice.changed().await.is_ok() {
        let addresses = server.pledges.lock().addresses().clone();
        tasks.retain(|(keeper, address), _| addresses.get(keeper) == Some(address));
        for (keeper, address) in addresses {
            let start = || server.host.spawn(pledge_to(server.clone(), keeper, address.clone()));
            tasks.entry((keeper, address.clone())).or_insert_with(start);
        }
    }
}

async fn pledge_to(server: Arc<Server>, keeper: ServerId, address: String) {
    let (contact, mut on_disk) =
        (server.peers.contact(keeper, &address), server.pledges.lock().on_disk.subscribe());
    loop {
        let run = (server.pledges.lock().run.unwrap_or_default(), server.boot);
        let (position, asked, uptime) = (*on_disk.borrow(), Instant::now(), server.host.uptime());
        let Ok(answer) = contact.ask(Pledge { server: server.config.server, run, position }).await else {
            sleep(RETRY).await;
            continue;
        };
        server.pledges.lock().note_accepted(keeper, uptime);
        server.with_pledges(|pledges, tables| pledges.hear(tables, keeper, (position, asked), answer));
        server.pledge_news.send_replace(());
        _ = timeout(REPEAT, on_disk.wait_for(|&latest| latest > position)).await;
    }
}

/// Has the members count as intact, once enough keepers have agreed and no other has objected for a while.
async fn use_proof(server: &Server) {
    let mut news = server.pledge_news.subscribe();
    while !server.pledges.lock().is_proved() {
        _ = news.changed().await;
    }
    sleep(LAST_RESORT).await;
    let seats = server.pledges.lock().use_proof();
    for member in server.seats.lock().members_mut() {
        member.has_kept_promises = seats.contains(&member.shard_id);
    }
}

impl Server {
    /// The other side: a keeper stores a pledge. A full one refuses, because each would take some of the room for deletes.
    pub(crate) async fn keep_pledge(&self, pledge: Pledge) -> Answer<Recollection> {
        let (earlier, lsn) = {
            let mut tables = self.engine.lock();
            if !tables.has_room(Growth::Owed) {
                return Err(Refusal::Full);
            }
            (shard::keep_pledge(&mut tables, &pledge).map_err(refusal)?, tables.lsn())
        };
        self.engine.durable(lsn).await.map_err(refusal)?;
        let earlier = earlier.ok_or(Refusal::NotReady)?;
        let has_kept_running = self.pledges.lock().note_kept(&pledge);
        // Only the service can tell it that a copy of its own directory has run meanwhile.
        Ok(Recollection { earlier, is_sure: has_kept_running && self.has_word_from_service() })
    }
}
