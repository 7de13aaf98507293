//! Staged troubles for writes that are buffered under claims. Each catches the sabotage of one rule.

use client::namespace::{LEASE_TIME, ROOT};
use client::{Client, Handle, Options};
use futures::FutureExt;
use protocol::Sabotage;
use simhost::{Dice, Node, Tracing};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::scenario::stage;
use crate::traps::SECOND;
use crate::{Failure, Plan, Report};

/// The first write is synchronous. The second, up to [`FRONTIER`], is only in the holder's memory.
const STORED: u64 = 64 << 10;
const FRONTIER: u64 = STORED + 100;

fn plan(dice: &Dice) -> Plan {
    let code = dice.pick(&["2+2", "3+2", "8+2"]);
    let quiet = Plan::quiet(dice, code, 11);
    Plan { buffered: false, unit: 4096, chunk: 65536 * quiet.code.k() as u32, deadline: SECOND * 30, ..quiet }
}

/// Runs the trouble that is set for this rule, if it is one of the claims' rules.
pub(crate) fn spring(rule: Sabotage, seed: u64) -> Option<Report> {
    macro_rules! at {
        ($trouble:expr) => {
            stage(seed, Tracing::Off, plan, async |cluster: &_, _: &_| {
                let scene = Scene::set(cluster).await;
                let verdict = $trouble(&scene).await;
                scene.clear().await;
                verdict
            })
        };
    }
    Some(match rule {
        Sabotage::StageUnderClaim => at!(rival_writes_at_the_frontier),
        Sabotage::BarUnderClaim => at!(rival_truncates),
        Sabotage::BufferAfterTerm => at!(rival_outwaits_a_paused_holder),
        Sabotage::ReadClaimAsHole => at!(rival_reads),
        Sabotage::SizeWithoutClaims => at!(rival_measures),
        Sabotage::ReleaseForNeighbour => at!(neighbour_syncs_beside_a_silent_holder),
        _ => return None,
    })
}

/// Two clients with one file open, of which the first has a write buffered.
struct Scene {
    clients: [Client; 2],
    machine: Node,
    holder: Handle,
    rival: Handle,
}

impl Scene {
    async fn set(cluster: &Cluster) -> Self {
        let connect = async |name| {
            let (host, key) = (cluster.world.node(name).boot_for_scenario(), cluster.key.clone());
            let meta = [format!("{}:1", cluster.with_role(Role::Meta)[0].node.name())];
            let options = Options { write_behind: Some(64 << 20), ..Options::default() };
            let client = Client::connect(&host, &meta, key, options).await.expect("all is well");
            (client.create_path("stream", Default::default()).await.expect("all is well"), client)
        };
        let ((holder, first), (rival, second)) = (connect("holder").await, connect("rival").await);
        holder.write(0, &[1; STORED as usize]).await.expect("all is well");
        assert!(holder.stream(STORED, &[2; 100]).await.expect("all is well"), "the write is buffered");
        Self { clients: [first, second], machine: cluster.world.node("holder"), holder, rival }
    }

    async fn clear(self) {
        let Self { clients, holder, rival, .. } = self;
        drop((holder, rival));
        clients[1].unlink(ROOT, b"stream").await.expect("all is well");
        for client in clients {
            client.shutdown().await;
        }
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

async fn rival_measures(scene: &Scene) -> Result<(), Failure> {
    let size = scene.rival.measure().await.expect("all is well").size;
    demand(size == FRONTIER, "a size left a buffered write out")
}

async fn neighbour_syncs_beside_a_silent_holder(scene: &Scene) -> Result<(), Failure> {
    scene.machine.pause();
    scene.rival.write(STORED, b"mine").then(|_| scene.rival.sync()).await.expect("all is well");
    let found = scene.rival.read(FRONTIER - 1, 1).await;
    scene.machine.resume();
    sleep(LEASE_TIME).await;
    demand(!found.is_ok_and(|bytes| *bytes != [2]), "a neighbour turned a buffered write into a hole")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_trouble_passes_while_its_rule_holds() {
        let reports =
            Sabotage::ALL.iter().flat_map(|&rule| (0..3).filter_map(move |seed| spring(rule, seed)));
        let outcomes = Vec::from_iter(reports.map(|report| report.outcome.map_err(|it| it.to_string())));
        assert_eq!(outcomes.len(), 6 * 3);
        assert_eq!(outcomes.into_iter().find_map(Result::err), None);
    }
}
