//! Staged like the [`crate::scenarios::regressions`]: what must follow when a reader asks for a record to be settled.

use bytes::Bytes;
use cue::Cue;
use protocol::Seats;
use protocol::store::{Decide, Lookup};
use simhost::Dice;
use tokio::time::{sleep, timeout};

use crate::Plan;
use crate::scenarios::regressions::{abandon_a_write, passes, passes_without_relays};
use crate::traps::{SECOND, servers};

#[test]
fn a_reader_need_not_ask_again_in_the_epoch_that_its_demand_brought_about() {
    let plan = |dice: &Dice| Plan { page: 2, span: 40_000, ..Plan::quiet(dice, "2+2", 4) };
    passes_without_relays(4, plan, async |cluster, workload| {
        let nodes = servers(cluster);
        abandon_a_write(cluster, workload, &nodes[2..]).await;
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        sleep(SECOND * 3).await;
        // Without this member's word, the records are neither complete nor absent.
        cluster.world.cut(&cluster.world.node("admin"), &nodes[3]);
        // Its record is many pages from the first.
        worker.read(cluster.plan.span / 4 * 3, 1).await.expect("one server is no obstacle");
        assert_eq!(cluster.world.count_rare(Cue::ReaderWaitsForASettler), 1);
        cluster.world.mend(&cluster.world.node("admin"), &nodes[3]);
        Ok(())
    });
}

#[test]
fn a_record_that_is_demanded_just_as_it_is_dropped_is_not_counted_as_undecided_for_ever() {
    let plan = |dice: &Dice| Plan { span: 100, ..Plan::quiet(dice, "2+2", 4) };
    passes(12, plan, async |cluster, workload| {
        let nodes = servers(cluster);
        abandon_a_write(cluster, workload, &nodes[1..]).await;
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let (file, servers) = (worker.open.as_ref().expect("it is open").file(), worker.client.servers());
        let piece = file.layout().pieces(0..100).next().expect("there is one");
        let group = servers.group(piece.group).expect("it came with the open");
        let holder = group.server_at(&format!("{}:1", nodes[0].name())).and_then(|id| group.seat_of(id));
        let holder = holder.expect("every server is a member");
        let lookup = Lookup {
            at: group.at(),
            file: file.id(),
            chunk: 0,
            range: piece.range,
            columns: Seats::default(),
            floor: None,
        };
        let (found, _) = servers.ask(&group, holder, lookup, Bytes::new()).await.expect("it is up");
        let demand = Decide { group: group.id, header: found.records[0].header.clone(), is_for_size: false };
        let pester = async {
            loop {
                drop(servers.ask(&group, holder, demand.clone(), Bytes::new()).await);
            }
        };
        drop(timeout(SECOND * 6, pester).await);
        Ok(())
    });
}
