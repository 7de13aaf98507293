//! Staged like the [`crate::scenarios::regressions`]: what must hold when the metadata leader fails, or its caller does.

use cue::Cue;
use protocol::Generation;
use protocol::meta::{Answer, Ask, Question, RequestId, Verdict};
use protocol::namespace::{self, AwaitCut};
use protocol::wire;
use simhost::{Dice, Latency, Node};
use tokio::time::sleep;
use transport::{Link, Message, Service};

use crate::Plan;
use crate::cluster::{Cluster, Role};
use crate::scenarios::regressions::{fill, passes};
use crate::traps::{SECOND, servers, set_paths};

/// The metadata node, once it has had time to take the lead.
async fn leader(cluster: &Cluster) -> Node {
    sleep(SECOND * 30).await;
    cluster.with_role(Role::Meta)[0].node.clone()
}

#[test]
fn a_leader_whose_engine_fails_names_a_successor_so_that_no_call_waits_for_an_election() {
    let plan = |dice: &Dice| Plan { deadline: SECOND, ..Plan::quiet(dice, "2+2", 5) };
    passes(4, plan, async |cluster, workload| {
        fill(workload).await;
        let (leader, mut worker) = (leader(cluster).await, workload.worker(cluster).await);
        leader.fail_writes(1.0);
        for _ in 0..10 {
            worker.create("a", false).await.expect("only an election takes as long as the deadline");
            sleep(SECOND / 10).await;
        }
        leader.fail_writes(0.0);
        Ok(())
    });
}

/// Each new leader waits out the dead node's cache, and then waits to tell it of the writer.
#[test]
fn an_open_outlasts_a_dead_node_under_two_leaders_however_short_its_deadline() {
    let plan = |dice: &Dice| Plan { deadline: SECOND * 2, buffered: false, ..Plan::quiet(dice, "2+2", 5) };
    passes(3, plan, async |cluster, workload| {
        let machine = cluster.world.node("dead");
        let mut dead = workload.worker_on(cluster, &machine).await;
        dead.create("a", false).await.expect("all is well");
        let (leader, mut worker) = (leader(cluster).await, workload.worker(cluster).await);
        worker.create("b", false).await.expect("all is well");
        machine.power_off();
        // A leader whose disk fails names a successor at its next commit.
        leader.fail_writes(1.0);
        let link = worker.client.meta().clone();
        let fail_the_successor = async {
            sleep(SECOND * 3).await;
            let successor = cluster.daemons().into_iter().find(|it| Some(it.address()) == link.leader());
            successor.expect("a voter leads").node.fail_writes(1.0);
        };
        let (opened, ()) = futures::join!(worker.create("a", false), fail_the_successor);
        opened.expect("one dead node must not fail the calls of others");
        cluster.daemons().iter().for_each(|daemon| daemon.node.fail_writes(0.0));
        Ok(())
    });
}

#[test]
fn a_replaced_leader_does_not_call_a_truncate_complete_that_it_never_heard_of() {
    let plan = |dice: &Dice| Plan::quiet(dice, "2+2", 5);
    passes(2, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let id = worker.open.as_ref().expect("it is open").id();
        let (old, others) = ([leader(cluster).await], servers(cluster));

        // It cannot tell that it is alone from that it has been replaced, by a leader that has committed this cut.
        set_paths(cluster, false, &old, &others);
        let call = namespace::Request::from(AwaitCut { id, generation: Generation(1) });
        let question = Question::Call(RequestId { client: 1, slot: 0, sequence: 1 }, call.into());
        let address = format!("{}:1", old[0].name());
        let link = Link::new(&cluster.console, &address, Service::Meta, cluster.key.clone().into());
        let reply = link.call(Message::new(wire::encode(&Ask { knows: None, seen: None, question }))).await;
        let answer: Answer = wire::decode(&reply.expect("it is in reach").head).expect("it is honest");
        assert!(matches!(answer.verdict, Verdict::Elsewhere { .. }), "{:?}", answer.verdict);
        set_paths(cluster, true, &old, &others);
        Ok(())
    });
}

#[test]
fn a_truncate_whose_caller_has_died_takes_effect_as_soon_as_it_is_committed() {
    let plan = |dice: &Dice| Plan::quiet(dice, "2+2", 5);
    passes(2, plan, async |cluster, workload| {
        let (caller, mut worker) = (cluster.world.node("admin"), workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 100).await.expect("all is well");
        let leader = leader(cluster).await;
        // The caller is gone before its request has been committed.
        let slow = Latency { usual: 40, ..Latency::QUICK };
        servers(cluster).iter().for_each(|voter| voter.set_link_latency(Some(slow)));
        for size in (90..100).rev() {
            let kill_in_the_commit = async {
                cluster.world.next_rare(Cue::BarComplete).await;
                sleep(SECOND / 100).await;
            };
            tokio::select! {
                biased;
                () = kill_in_the_commit => {}
                _ = worker.truncate(size) => panic!("a commit takes longer"),
            }
            caller.reset_connections(1.0);
            cluster.world.cut(&caller, &leader);
            sleep(SECOND * 2 / 5).await;
            assert_eq!(worker.stat().await, Some(size), "the cut waited for the leader's next look");
            cluster.world.mend(&caller, &leader);
            worker.create("a", false).await.expect("all is well");
            sleep(SECOND).await;
        }
        Ok(())
    });
}
