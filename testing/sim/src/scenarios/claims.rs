//! Staged troubles for writes that are buffered under claims. Each catches the sabotage of one rule.

use std::pin::pin;
use std::time::Duration;

use client::namespace::{
    Credentials, LEASE_TIME, Lock, LockFamily, LockMode, LockOwner, ROOT, RaiseBar, RenameMode,
};
use client::{Client, Error, Handle, Options};
use futures::FutureExt;
use futures::future::try_join;
use protocol::Sabotage;
use simhost::{Dice, Node, Tracing};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Role};
use crate::scenario::stage;
use crate::traps::SECOND;
use crate::{Failure, Plan, Report, simulate};

/// The first write is synchronous. The second, up to [`FRONTIER`], is only in the holder's memory.
const STORED: u64 = 64 << 10;
const FRONTIER: u64 = STORED + 100;
const KEPT: u64 = FRONTIER + 2 * STORED;

/// Later seeds run a drawn workload, which shows how often its judge notices the broken rule.
const STAGED_SEEDS: u64 = 3;

fn plan(dice: &Dice) -> Plan {
    let code = dice.pick(&["2+2", "3+2", "8+2"]);
    let quiet = Plan::quiet(dice, code, 11);
    Plan { buffered: false, unit: 4096, chunk: 65536 * quiet.code.k() as u32, deadline: SECOND * 30, ..quiet }
}

/// Runs the trouble that is set for this rule, if it is one of the claims' rules.
pub(crate) fn spring(rule: Sabotage, seed: u64) -> Option<Report> {
    // These need a second claim in one chunk, which a member refuses if it cannot look through the chunk's records in one page.
    let needs_pages = matches!(rule, Sabotage::ReadKeptBytesWithoutClaim | Sabotage::KeepRecalledEnd);
    let plan = if needs_pages { |dice: &Dice| Plan { page: 1000, ..plan(dice) } } else { plan };
    macro_rules! at {
        ($trouble:expr) => {
            match seed {
                STAGED_SEEDS.. => simulate(seed, Tracing::Off, |dice| Plan::draw(dice).written_behind()),
                _ => stage(seed, Tracing::Off, plan, async |cluster: &_, _: &_| {
                    let mut scene = Scene::set(cluster, rule == Sabotage::KeepRecalledEnd).await;
                    let verdict = $trouble(&mut scene).await;
                    scene.clear().await;
                    verdict
                }),
            }
        };
    }
    Some(match rule {
        Sabotage::StageUnderClaim => at!(rival_writes_at_the_frontier),
        Sabotage::BarUnderClaim => at!(rival_truncates),
        Sabotage::BufferAfterTerm => at!(rival_outwaits_a_paused_holder),
        Sabotage::ReadClaimAsHole => at!(rival_reads),
        Sabotage::SizeWithoutClaims | Sabotage::HideAcceptedWrites => at!(rival_measures),
        Sabotage::ClaimOverData => at!(holder_dies_while_it_overwrites),
        Sabotage::ReleaseAcceptedWrites => at!(holders_program_is_killed),
        Sabotage::ReadKeptBytesWithoutClaim => at!(holder_reads_what_a_rival_has_overwritten),
        Sabotage::KeepRecalledEnd => at!(holder_reads_past_its_end_after_a_rivals_write),
        Sabotage::FlushOverLaterWrites => at!(rival_overwrites_a_buffered_write),
        Sabotage::RenameOverClaims => at!(rival_renames_a_dead_holders_file),
        Sabotage::LeaveLostStreams => at!(job_is_rerun),
        Sabotage::ClaimWithoutRoom => at!(disks_fill_up),
        Sabotage::FlushUnderBar => at!(holder_syncs_under_a_bar),
        Sabotage::SyncAllWithoutStreams => at!(holder_dies_after_a_syncfs),
        Sabotage::ReleaseForNeighbour => at!(neighbour_syncs_beside_a_silent_holder),
        Sabotage::ReleaseForBystander => at!(bystander_syncs_amid_a_rerun),
        Sabotage::ReleaseKnownWrites => at!(successor_writes_up_to_a_dead_stream),
        Sabotage::ReleaseAfterPatch => at!(successor_patches_a_dead_streams_last_record),
        Sabotage::ClaimUnderRangeLock => at!(holder_dies_while_it_sieves),
        _ => return None,
    })
}

/// Two clients with one file open, of which the first has a write buffered.
struct Scene {
    clients: [Client; 2],
    machine: Node,
    servers: Vec<Node>,
    holder: Handle,
    rival: Handle,
}

impl Scene {
    async fn set(cluster: &Cluster, trusts_clocks: bool) -> Self {
        let connect = async |name| {
            let (host, key) = (cluster.world.node(name).boot_for_scenario(), cluster.key.clone());
            let meta = [format!("{}:1", cluster.with_role(Role::Meta)[0].node.name())];
            let options = Options { write_behind: Some(64 << 20), trusts_clocks, ..Options::default() };
            let client = Client::connect(&host, &meta, key, options).await.expect("all is well");
            (client.create_path("stream", Default::default()).await.expect("all is well"), client)
        };
        let ((holder, first), (rival, second)) = (connect("holder").await, connect("rival").await);
        holder.write(0, &[1; STORED as usize]).await.expect("all is well");
        assert!(holder.stream(STORED, &[2; 100]).await.expect("all is well"), "the write is buffered");
        let servers = cluster.with_role(Role::Store).iter().map(|daemon| daemon.node.clone()).collect();
        Self { clients: [first, second], machine: cluster.world.node("holder"), servers, holder, rival }
    }

    /// Runs `work` while the holder is stopped, which others cannot tell from its death.
    async fn without_holder<T>(&self, work: impl Future<Output = T>) -> T {
        self.machine.pause();
        let outcome = work.await;
        self.machine.resume();
        sleep(LEASE_TIME).await;
        outcome
    }

    async fn clear(self) {
        let Self { clients, holder, rival, .. } = self;
        drop((holder, rival));
        for name in ["stream", "other"] {
            let _may_not_exist = clients[1].unlink(ROOT, name.as_bytes()).await;
        }
        for client in clients {
            client.shutdown().await;
        }
    }

    /// Has the holder begin a stream that keeps its bytes, the last four of them at [`KEPT`].
    async fn keep(&self) -> &Handle {
        let holder = &self.holder;
        holder.write(FRONTIER - 1, &[2]).await.expect("all is well");
        holder.read(STORED, 100).await.expect("all is well");
        for offset in (FRONTIER..).step_by(STORED as usize / 4).take(8) {
            holder.write(offset, &[2; STORED as usize / 4]).await.expect("all is well");
        }
        assert!(holder.stream(KEPT, b"kept").await.expect("all is well"), "the write is buffered");
        assert_eq!(holder.try_stream(KEPT, b"kept").ok(), Some(true), "its bytes are kept");
        holder
    }

    /// The holder's write at the frontier began after all that the rival has done, so it must stand.
    async fn expect_last_write(
        &self,
        write: impl Future<Output = client::Result<()>>,
    ) -> Result<(), Failure> {
        write.await.expect("all is well");
        self.holder.sync().await.expect("all is well");
        let found = self.rival.read(FRONTIER, 4).await.expect("all is well");
        demand(found == "last", "a buffered write was ordered beneath an earlier change")
    }
}

fn demand(holds: bool, complaint: &str) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(Failure::Error(complaint.into())) }
}

async fn rival_writes_at_the_frontier(scene: &Scene) -> Result<(), Failure> {
    scene.rival.write(FRONTIER, b"gone").await.expect("all is well");
    scene.expect_last_write(scene.holder.write(FRONTIER, b"last")).await
}

async fn rival_truncates(scene: &Scene) -> Result<(), Failure> {
    scene.clients[1].truncate(scene.rival.id(), 0).await.expect("all is well");
    scene.expect_last_write(scene.holder.write(FRONTIER, b"last")).await
}

async fn rival_outwaits_a_paused_holder(scene: &Scene) -> Result<(), Failure> {
    scene.machine.pause();
    scene.rival.write(FRONTIER, b"gone").await.expect("all is well");
    // The holder's next write comes before its other tasks have run again.
    let write = scene.holder.write(FRONTIER, b"last");
    scene.machine.resume();
    scene.expect_last_write(write).await
}

async fn rival_reads(scene: &Scene) -> Result<(), Failure> {
    scene.rival.write(1 << 20, b"end").await.expect("all is well");
    let found = scene.rival.read(STORED, 100).await.expect("all is well");
    demand(*found == [2; 100], "a buffered write read as zeros")
}

async fn holder_reads_what_a_rival_has_overwritten(scene: &Scene) -> Result<(), Failure> {
    scene.keep().await;
    scene.machine.pause();
    scene.rival.write(KEPT, b"last").await.expect("all is well");
    // The read begins before the holder's other tasks have run again.
    let mut read = pin!(scene.holder.read(KEPT, 4).fuse());
    let early = read.as_mut().now_or_never();
    scene.machine.resume();
    let found = if let Some(found) = early { found } else { read.await };
    demand(found.expect("all is well") == "last", "a holder read its own bytes over a later write")
}

async fn holder_reads_past_its_end_after_a_rivals_write(scene: &Scene) -> Result<(), Failure> {
    let holder = scene.keep().await;
    assert!(holder.read(KEPT + 4, 4).await.expect("all is well").is_empty());
    scene.rival.write(64 << 20, b"end").await.expect("all is well");
    let found = holder.read(KEPT + 4, 4).await.expect("all is well");
    demand(*found == [0; 4], "a holder took its own last write for the end of a longer file")
}

async fn rival_measures(scene: &Scene) -> Result<(), Failure> {
    let by_asking = scene.rival.measure_by_proxy().await.expect("all is well").size;
    let by_recalling = scene.rival.measure().await.expect("all is well").size;
    demand([by_asking, by_recalling] == [FRONTIER; 2], "a size left a buffered write out")
}

async fn neighbour_syncs_beside_a_silent_holder(scene: &Scene) -> Result<(), Failure> {
    scene.machine.pause();
    scene.rival.write(STORED, b"mine").then(|_| scene.rival.sync()).await.expect("all is well");
    let found = scene.rival.read(FRONTIER - 1, 1).await;
    scene.machine.resume();
    sleep(LEASE_TIME).await;
    demand(!found.is_ok_and(|bytes| *bytes != [2]), "a neighbour turned a buffered write into a hole")
}

/// The bytes are another node's, because a holder does not even ask for a claim on its own.
async fn holder_dies_while_it_overwrites(scene: &Scene) -> Result<(), Failure> {
    let open = async |client: &Client| client.create_path("other", Default::default()).await;
    let (end, rival) = (STORED * 3 / 2, open(&scene.clients[1]).await.expect("all is well"));
    rival.write_through(0, &vec![4; end as usize]).await.expect("all is well");
    let holder = open(&scene.clients[0]).await.expect("all is well");
    for offset in (0..end).step_by(STORED as usize / 8) {
        holder.write(offset, &[3; STORED as usize / 8]).await.expect("all is well");
    }
    let found = scene.without_holder(rival.read(0, end as usize)).await;
    demand(found.is_ok(), "bytes that had been synced were lost with a node")
}

async fn holders_program_is_killed(scene: &mut Scene) -> Result<(), Failure> {
    scene.holder = scene.clients[0].create_path("other", Default::default()).await.expect("all is well");
    sleep(LEASE_TIME).await;
    let found = scene.without_holder(scene.rival.read(STORED, 100)).await;
    demand(found.is_ok_and(|bytes| *bytes == [2; 100]), "a write was lost with its program")
}

async fn rival_overwrites_a_buffered_write(scene: &Scene) -> Result<(), Failure> {
    scene.rival.write(STORED, b"last").await.expect("all is well");
    scene.holder.sync().await.expect("all is well");
    demand(scene.rival.read(STORED, 4).await.expect("all is well") == "last", "a flush undid a later write")
}

async fn rival_renames_a_dead_holders_file(scene: &Scene) -> Result<(), Failure> {
    let publish = async {
        let linked = scene.clients[1].link(scene.rival.id(), ROOT, b"other").await;
        (linked, scene.clients[1].rename(ROOT, b"stream", ROOT, b"other", RenameMode::Replace).await)
    };
    let outcomes = scene.without_holder(publish).await;
    let is_refused = matches!(outcomes, (Err(Error::ClaimLost(STORED)), Err(Error::ClaimLost(STORED))));
    demand(is_refused, "a file that lacks writes got a new name")
}

async fn job_is_rerun(scene: &mut Scene) -> Result<(), Failure> {
    scene.rival = scene.clients[1].create_path("other", Default::default()).await.expect("all is well");
    let rerun = async {
        sleep(LEASE_TIME * 2).await;
        let file = scene.clients[1].open(scene.holder.id()).await.expect("all is well");
        file.write_through(0, &[4; FRONTIER as usize]).await.expect("all is well");
        file.sync().await.expect("all is well");
        file.measure().await.expect("all is well").size
    };
    demand(scene.without_holder(rerun).await == FRONTIER, "a rerun left a file of the wrong size")
}

/// Runs `work` with two descriptors that are opened once the holder has been fenced. The byte `lost` must not become a hole.
async fn keeps_the_loss(
    scene: &mut Scene,
    lost: u64,
    work: impl AsyncFnOnce([Handle; 2]) -> client::Result<()>,
) -> Result<(), Failure> {
    scene.rival = scene.clients[1].create_path("other", Default::default()).await.expect("all is well");
    let look = async {
        sleep(LEASE_TIME * 2).await;
        let open = async || scene.clients[1].open(scene.holder.id()).await.expect("all is well");
        let file = open().await;
        work([file.clone(), open().await]).await.expect("all is well");
        file.read(lost, 1).await
    };
    let found = scene.without_holder(look).await;
    demand(matches!(found, Err(Error::ClaimLost(_))), "a write that had returned became a hole")
}

async fn bystander_syncs_amid_a_rerun(scene: &mut Scene) -> Result<(), Failure> {
    keeps_the_loss(scene, FRONTIER - 1, async |[rerun, bystander]| {
        rerun.write_through(0, &[4; STORED as usize + 1]).await?;
        bystander.write_through(0, b"header").await?;
        bystander.sync().await
    })
    .await
}

async fn successor_writes_up_to_a_dead_stream(scene: &mut Scene) -> Result<(), Failure> {
    keeps_the_loss(scene, STORED, async |[file, _]| {
        file.write_through(0, &[4; STORED as usize]).await?;
        file.sync().await
    })
    .await
}

async fn successor_patches_a_dead_streams_last_record(scene: &mut Scene) -> Result<(), Failure> {
    // Another descriptor's sync has the stream's record stored. The stream goes on, because it gets a write meanwhile.
    let other = scene.clients[0].open(scene.holder.id()).await.expect("all is well");
    let write = sleep(Duration::from_micros(1)).then(|()| scene.holder.write(FRONTIER, b"lost"));
    try_join(other.drain_for_close(), write).await.expect("all is well");
    keeps_the_loss(scene, FRONTIER, async |[file, _]| {
        file.write_through(FRONTIER - 1, &[4]).await?;
        file.sync().await
    })
    .await
}

async fn holder_dies_while_it_sieves(scene: &Scene) -> Result<(), Failure> {
    let (family, owner, mode) = (LockFamily::Range, LockOwner(1), LockMode::Exclusive);
    let lock = Lock { family, owner, mode, range: FRONTIER..=FRONTIER + 3, pid: 0, uid: 0 };
    scene.holder.lock(lock).await.expect("all is well");
    scene.holder.write(FRONTIER, b"last").await.expect("all is well");
    let found = scene.without_holder(scene.rival.read(FRONTIER, 4)).await;
    demand(found.is_ok_and(|bytes| bytes == "last"), "a rerun could not read what a sieve had written")
}

async fn disks_fill_up(scene: &Scene) -> Result<(), Failure> {
    scene.holder.sync().await.expect("all is well");
    scene.servers.iter().for_each(|server| server.set_capacity(server.used() + (1 << 20)));
    let mut end = FRONTIER;
    while scene.holder.write(end, &[5; STORED as usize]).await.is_ok() {
        end += STORED;
    }
    let synced = scene.holder.sync().await;
    scene.servers.iter().for_each(|server| server.set_capacity(Node::DEFAULT_CAPACITY));
    demand(synced.is_ok(), "a write was buffered though the disks had no room for it")
}

async fn holder_syncs_under_a_bar(scene: &Scene) -> Result<(), Failure> {
    // Nothing follows the bar, as when a truncate's caller has died.
    let raise = RaiseBar {
        id: scene.rival.id(),
        size: 0,
        caller: Credentials::ROOT,
        open_for_writing: false,
        lease: None,
        missed: 0,
        has_fenced: true,
        shortens_by: None,
    };
    scene.clients[1].meta().call(raise).await.expect("all is well").expect("all is well");
    let synced = timeout(SECOND, scene.holder.drain()).await;
    sleep(LEASE_TIME).await;
    demand(synced.is_ok(), "a flush waited for a bar")
}

async fn holder_dies_after_a_syncfs(scene: &Scene) -> Result<(), Failure> {
    scene.clients[0].sync_all().await.expect("all is well");
    let found = scene.without_holder(scene.rival.read(STORED, 100)).await;
    demand(found.is_ok(), "a write was lost after a syncfs")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_trouble_passes_while_its_rule_holds() {
        let reports = Sabotage::ALL
            .iter()
            .flat_map(|&rule| (0..STAGED_SEEDS).filter_map(move |seed| spring(rule, seed)));
        let outcomes = Vec::from_iter(reports.map(|report| report.outcome.map_err(|it| it.to_string())));
        assert_eq!(outcomes.len(), 21 * 3);
        assert_eq!(outcomes.into_iter().find_map(Result::err), None);
    }
}
