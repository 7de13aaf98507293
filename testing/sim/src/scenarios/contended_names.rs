//! Several nodes change two names at once, while one node's changes are held up and their callers are killed. Drawn seeds have all
//! of that, but seldom together. The checker demands one order, in which no killed change lands over a later one.

use std::time::Duration;

use futures::future::{join, join_all};
use simhost::Dice;
use tokio::time::sleep;

use crate::Plan;
use crate::scenarios::regressions::passes;
use crate::traps::SECOND;
use crate::workload::{Kill, Worker};

const ROUNDS: usize = 12;

/// Gives `a` a file, and has every worker rename it at once.
async fn contend(workers: &mut [Worker]) {
    workers[0].create("a", false).await.expect("all is well");
    workers[0].open = None;
    let outcomes = join_all(workers.iter().map(|worker| worker.rename("a", "b"))).await;
    assert_eq!(outcomes.iter().flatten().count(), 1, "exactly one rename succeeds");
}

async fn change(worker: &Worker, dice: &Dice) {
    match dice.pick(&[("a", Some("b")), ("b", Some("a")), ("a", None), ("b", None)]) {
        (from, Some(to)) => worker.rename(from, to).await,
        (name, None) => worker.unlink(name).await,
    };
}

#[test]
fn one_contended_rename_wins_and_no_killed_change_of_a_name_lands_over_a_later_one() {
    let plan = |dice: &Dice| Plan { names: 2, buffered: false, ..Plan::quiet(dice, "2+2", 5) };
    passes(4, plan, async |cluster, workload| {
        let (dice, machines) =
            (cluster.world.dice(), ["one", "two", "late"].map(|it| cluster.world.node(it)));
        let mut workers = join_all(machines.iter().map(|machine| workload.worker_on(cluster, machine))).await;
        let mut doomed = workers[2].on_same_client();
        for _ in 0..ROUNDS {
            contend(&mut workers).await;
            doomed.kill =
                Some(Kill { after: SECOND / 10, unnoticed: dice.pick(&[Duration::ZERO, SECOND * 8]) });
            // The request is on its way, and arrives when the others have gone on.
            machines[2].set_link_delay(dice.millis(200..=2000));
            let others = async {
                sleep(SECOND / 8).await;
                machines[2].set_link_delay(Duration::ZERO);
                for name in ["a", "b"] {
                    workers[0].create(name, false).await.expect("all is well");
                }
                workers[0].open = None;
                join(change(&workers[0], dice), change(&workers[1], dice)).await;
                workers[0].create("a", false).await.expect("all is well");
                workers[0].open = None;
                sleep(SECOND * 3).await;
            };
            join(change(&doomed, dice), others).await;
            for worker in &workers {
                join(worker.lookup("a"), worker.lookup("b")).await;
            }
        }
        Ok(())
    });
}
