//! What one bad server may cost, in simulated time.

use std::time::Duration;

use checker::Call;
use client::namespace::{OpenOptions, Permissions, ROOT, Striping};
use cue::Cue;
use futures::FutureExt;
use futures::future::join;
use protocol::watch::SERVER_TERM;
use simhost::{Dice, Latency, Node};
use tokio::time::{Instant, sleep, timeout};

use crate::Plan;
use crate::cluster::{Cluster, Role};
use crate::inspection::status;
use crate::scenarios::regressions::{SECOND, passes, passes_without_relays, servers};
use crate::traps::members_then_spares;
use crate::workload::{Deed, Workload};

/// A new client's first hedge, and a little for the work.
const LONGEST_LOOK: Duration = Duration::from_millis(350);
/// Writers wait for a straggler until it has proved to be an outlier, which takes 800 ms.
const LONGEST_WRITE: Duration = Duration::from_millis(900);

/// Keeps readers and writers busy on the same bytes while one server is harmed for 12 s.
fn no_call_waits_long(harm: impl Fn(&Cluster, &Workload, &Node, bool)) {
    let plan = |dice: &Dice| {
        let (code, servers) = dice.pick(&[("1+2", 4), ("2+2", 5), ("4+2", 7), ("8+2", 11)]);
        Plan { deeds: Deed::USUAL.into(), page: 1024, burst_calls: 5, ..Plan::quiet(dice, code, servers) }
    };
    passes(8, plan, async |cluster, workload| {
        let victim = cluster.world.dice().pick(&servers(cluster));
        let fault = async {
            sleep(SECOND * 2).await;
            harm(cluster, workload, &victim, true);
            sleep(SECOND * 12).await;
            harm(cluster, workload, &victim, false);
        };
        join(keep_busy(workload, 15), fault).await;
        for event in workload.history().events().iter().filter(|event| event.is_definite()) {
            let limit = if matches!(event.call, Call::Write { .. }) { LONGEST_WRITE } else { LONGEST_LOOK };
            let took = Duration::from_nanos(event.end - event.start);
            assert!(took <= limit, "{} took {took:?}", event.call);
        }
        Ok(())
    });
}

async fn keep_busy(workload: &Workload, seconds: u32) {
    for _ in 0..seconds * 4 {
        workload.burst();
        sleep(SECOND / 4).await;
    }
}

#[test]
fn no_call_waits_long_for_a_frozen_server() {
    no_call_waits_long(|_, _, victim, begin| if begin { victim.pause() } else { victim.resume() });
}

#[test]
fn no_call_waits_long_for_a_server_whose_answers_are_lost() {
    no_call_waits_long(|cluster, workload, victim, begin| {
        for client in workload.machines() {
            if begin { cluster.world.cut(victim, &client) } else { cluster.world.mend(victim, &client) }
        }
    });
}

/// The slow server has seconds of fragments waiting for it when a second server stops, and writes come to need it.
#[test]
fn a_write_that_needs_a_slow_server_does_not_wait_behind_its_backlog() {
    let plan = |dice: &Dice| Plan { trailing_budget: 4 << 20, ..Plan::quiet(dice, "2+2", 4) };
    passes(4, plan, async |cluster, workload| {
        let (servers, mut worker) = (servers(cluster), workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        servers[0].set_link_latency(Some(Latency { usual: 200, ..Latency::QUICK }));
        for _ in 0..150 {
            worker.write(0, 100).await.expect("one server can be spared");
            sleep(SECOND / 50).await;
        }
        assert!(cluster.world.count_rare(Cue::DeferredAFragment) > 100);
        servers[1].pause();
        for _ in 0..8 {
            let began = Instant::now();
            worker.write(0, 100).await.expect("three servers answer");
            assert!(began.elapsed() <= LONGEST_WRITE, "a write took {:?}", began.elapsed());
        }
        servers[1].resume();
        servers[0].set_link_latency(None);
        Ok(())
    });
}

/// The slow server has staged nothing, so the record needs its deferred fragment once one that has staged stops.
#[test]
fn a_write_does_not_wait_for_a_member_that_stops_between_its_rounds() {
    for (code, count) in [("1+2", 3), ("2+2", 4), ("8+2", 10), ("3+3", 6)] {
        let plan = |dice: &Dice| Plan { trailing_budget: 4 << 20, ..Plan::quiet(dice, code, count) };
        passes(2, plan, async |cluster, workload| {
            // Three servers are made from four, and one that has just taken over a seat refuses writes for this long.
            sleep(SERVER_TERM).await;
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            let members = members_then_spares(cluster, &worker);
            members[0].set_link_latency(Some(Latency { usual: 200, ..Latency::QUICK }));
            let time = async |offset| {
                let began = Instant::now();
                worker.write(offset, 1).await.expect("one server can be spared");
                began.elapsed()
            };
            for offset in 0..100 {
                let took = time(offset).await;
                assert!(took < SECOND / 10, "a write waited {took:?} for the slow server");
                sleep(SECOND / 50).await;
            }
            let stop = async {
                cluster.world.next_rare(Cue::RecordSentAfterItsIntent).await;
                members[1].pause();
            };
            let ((), took) = join(stop, client::without_offers(time(100))).await;
            assert!(took <= LONGEST_WRITE, "a write took {took:?}");
            members[1].resume();
            members[0].set_link_latency(None);
            Ok(())
        });
    }
}

/// The second write of each pair defers the slow server's fragment. Another member is often late enough for that to be
/// sent as a hedge, and yet answers first.
#[test]
fn a_deferred_fragment_that_has_gone_to_be_staged_is_not_sent_again() {
    let plan = |dice: &Dice| Plan { trailing_budget: 4 << 20, ..Plan::quiet(dice, "2+2", 4) };
    passes(2, plan, async |cluster, workload| {
        let (servers, mut worker) = (servers(cluster), workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        servers[0].set_link_latency(Some(Latency { usual: 1000, ..Latency::QUICK }));
        servers[1].set_link_latency(Some(Latency { usual: 150, ..Latency::QUICK }));
        let mut before = Vec::new();
        for pair in 0..10 {
            for offset in [2 * pair, 2 * pair + 1] {
                worker.write(offset, 1).await.expect("one server can be spared");
            }
            sleep(SECOND * 10).await;
            // The slow server may lead, and lose the lead. A new leader counts nothing for a server until it has heard from it.
            let received = loop {
                if let Ok(protocol::status::Status { servers, .. }) = status(cluster).await
                    && servers.iter().all(|it| it.traffic.writes > 0)
                {
                    break Vec::from_iter(servers.iter().map(|it| it.traffic.writes));
                }
                sleep(SECOND).await;
            };
            let most = received.iter().zip(&before).map(|(now, before)| now - before).max();
            assert!(most <= Some(2), "a server was sent {most:?} fragments of two writes");
            before = received;
        }
        assert!(cluster.world.count_rare(Cue::DeferredFragmentNeeded) > 0);
        servers[..2].iter().for_each(|server| server.set_link_latency(None));
        Ok(())
    });
}

/// The budget is small, so the stopped server's backlog is full after a few writes.
#[test]
fn once_a_stopped_server_is_known_no_write_waits_at_all() {
    let plan = |dice: &Dice| Plan { trailing_budget: 64 << 10, ..Plan::quiet(dice, "2+3", 5) };
    passes(2, plan, async |cluster, workload| {
        let (servers, mut worker) = (servers(cluster), workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        servers[0].pause();
        let known = Instant::now() + LONGEST_WRITE;
        for _ in 0..100 {
            let began = Instant::now();
            worker.write(0, 100).await.expect("two servers can be spared");
            assert!(began < known || began.elapsed() < SECOND / 20, "a write took {:?}", began.elapsed());
            sleep(SECOND / 50).await;
        }
        servers[0].resume();
        Ok(())
    });
}

#[test]
fn a_server_is_spared_writes_only_once_it_has_lagged_for_long_and_until_it_recovers() {
    let plan = |dice: &Dice| Plan { trailing_budget: 4 << 20, ..Plan::quiet(dice, "2+2", 4) };
    passes(4, plan, async |cluster, workload| {
        let (victim, mut worker) = (&servers(cluster)[0], workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        let count =
            || [Cue::DeferredAFragment, Cue::SkippedAMember].map(|path| cluster.world.count_rare(path));
        let deferrals_and_skips_within = async |time| {
            let (before, end) = (count(), Instant::now() + time);
            while Instant::now() < end {
                worker.write(0, 100).await.expect("one server can be spared");
                sleep(SECOND / 50).await;
            }
            (count()[0] - before[0], count()[1] - before[1])
        };
        victim.pause();
        let (_, in_a_stall) = deferrals_and_skips_within(SECOND * 3).await;
        victim.resume();
        assert_eq!(in_a_stall + deferrals_and_skips_within(SECOND * 5).await.1, 0);

        victim.set_link_latency(Some(Latency { usual: 2000, ..Latency::QUICK }));
        assert!(deferrals_and_skips_within(SECOND).await.0 > 0, "it is spared from its first second");
        assert!(
            deferrals_and_skips_within(SECOND * 5).await.1 > 0,
            "its budget is far from full, but it lags"
        );
        victim.set_link_latency(None);
        deferrals_and_skips_within(SECOND * 10).await;
        assert_eq!(deferrals_and_skips_within(SECOND * 5).await, (0, 0));
        Ok(())
    });
}

/// Has these servers miss a write altogether.
async fn write_past(cluster: &Cluster, missed: &[Node], write: impl Future<Output = Option<()>>) {
    let writer = cluster.world.node("admin");
    missed.iter().for_each(Node::pause);
    write.await.expect("they can be spared");
    sleep(SECOND * 2).await;
    missed.iter().for_each(Node::kill);
    writer.reset_connections(1.0);
    sleep(SECOND * 3).await;
}

#[test]
fn what_one_more_loss_would_destroy_is_healed_first() {
    /// Far more than a seat asks for at once.
    const MANY: u64 = 1000;
    const FEW: u64 = 5;
    let plan = |dice: &Dice| Plan { page: 1024, span: 4_200_000, ..Plan::quiet(dice, "2+3", 5) };
    passes(2, plan, async |cluster, workload| {
        let (world, servers, mut worker) = (&cluster.world, servers(cluster), workload.worker(cluster).await);
        let behind = &servers[..2];
        let options = OpenOptions {
            striping: Striping { unit: None, count: Some(1), ..Striping::default() },
            ..Default::default()
        };
        worker.client.create(ROOT, b"a", Permissions::default(), options).await.expect("all is well");
        worker.create("a", false).await.expect("all is well");
        // Two servers cannot heal. Each misses many records, and both miss the last few.
        let paths = || behind.iter().flat_map(|to| servers.iter().map(move |from| (from, to)));
        paths().for_each(|(from, to)| world.cut(from, to));
        let layout = worker.open.as_ref().expect("it is open").layout();
        let [first, second, third] = [MANY, 2 * MANY, 2 * MANY + FEW].map(|chunks| {
            layout.pieces(0..cluster.plan.span).nth(chunks as usize).expect("the span has it").in_file().start
        });
        write_past(cluster, &behind[..1], worker.write(0, first)).await;
        write_past(cluster, &behind[1..], worker.write(first, second - first)).await;
        write_past(cluster, behind, worker.write(second, third - second)).await;
        servers[4].kill();
        // Links have no limit here, so only their delay makes healing take time.
        world.set_latency(Latency { usual: 100, ..Latency::QUICK });
        paths().for_each(|(from, to)| world.mend(from, to));

        let halfway = async {
            while world.count_rare(Cue::HealedAFragment) < MANY {
                world.next_rare(Cue::HealedAFragment).await;
            }
            assert!(world.count_rare(Cue::RescuedARecord) >= FEW);
        };
        join(cluster.hold_down(&cluster.with_role(Role::Store)[4], SECOND * 10), halfway).await;
        Ok(())
    });
}

#[test]
fn a_holder_that_is_only_late_calls_for_no_rescue() {
    passes_without_relays(
        3,
        |dice| Plan { span: 40_000, ..Plan::quiet(dice, "2+2", 4) },
        async |cluster, workload| {
            let (world, servers, mut worker) =
                (&cluster.world, servers(cluster), workload.worker(cluster).await);
            worker.create("a", false).await.expect("all is well");
            world.cut(&world.node("admin"), &servers[0]);
            worker.write(0, 40 * u64::from(cluster.plan.chunk)).await.expect("one can be spared");
            servers[1].set_link_latency(Some(Latency { usual: 1000, ..Latency::QUICK }));
            sleep(SECOND * 20).await;
            assert_eq!(
                [Cue::HealedAFragment, Cue::RescuedARecord].map(|path| world.count_rare(path)),
                [40, 0]
            );
            servers[1].set_link_latency(None);
            world.mend(&world.node("admin"), &servers[0]);
            Ok(())
        },
    );
}

#[test]
fn healing_asks_nothing_of_a_peer_that_has_long_been_silent() {
    passes(
        3,
        |dice| Plan { span: 40_000, ..Plan::quiet(dice, "2+3", 5) },
        async |cluster, workload| {
            let (world, servers, mut worker) =
                (&cluster.world, servers(cluster), workload.worker(cluster).await);
            let writer = world.node("admin");
            worker.create("a", false).await.expect("all is well");
            servers[4].pause();
            sleep(SECOND * 15).await;

            world.cut(&writer, &servers[0]);
            worker.write(0, 40 * u64::from(cluster.plan.chunk)).await.expect("two can be spared");
            sleep(SECOND * 7).await;
            assert_eq!(world.count_rare(Cue::HealedAFragment), 40);
            world.mend(&writer, &servers[0]);
            servers[4].resume();
            Ok(())
        },
    );
}

#[test]
fn no_compaction_begins_while_a_member_stays_silent() {
    let plan = |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, "2+2", 4) };
    passes(2, plan, async |cluster, workload| {
        let (victim, mut worker) = (&servers(cluster)[0], workload.worker(cluster).await);
        worker.create("a", false).await.expect("all is well");
        victim.pause();
        sleep(SECOND * 15).await;
        for offset in 0..40 {
            worker.write(offset, 1).await.expect("one server can be spared");
        }
        sleep(SECOND * 30).await;
        assert_eq!(cluster.world.count_rare(Cue::FloorSet), 0);
        victim.resume();
        timeout(SECOND * 15, cluster.world.next_rare(Cue::Compaction)).await.expect("it is seen to be back");
        Ok(())
    });
}

#[test]
fn a_read_that_waited_out_an_outage_returns_as_soon_after_it_as_a_write() {
    let plan = |dice: &Dice| Plan::quiet(dice, "1+2", 3);
    passes(3, plan, async |cluster, workload| {
        let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
        worker.create("a", false).await.expect("all is well");
        worker.write(0, span).await.expect("all is well");
        // Every member answers, but they are no witness set until the lost one is removed.
        cluster.has_operator.set(true);
        cluster.scrap(&cluster.with_role(Role::Store)[0]);
        servers(cluster)[0].kill();
        cluster.add(Role::Store);
        sleep(SECOND * 2).await;
        let (wrote, read) =
            join(worker.write(0, span).map(|_| Instant::now()), worker.read(0, span).map(|_| Instant::now()))
                .await;
        assert!(read < wrote + SECOND * 2, "the read came {:?} later", read - wrote);
        Ok(())
    });
}

/// Marks are often late under load. If every member counted, each would examine the record once for each of its peers.
#[test]
fn in_a_busy_group_one_member_counts_the_holders_of_a_record_whose_mark_is_late() {
    const ROW: u64 = 5 * 64;
    let plan = |dice: &Dice| Plan {
        names: 2,
        page: 1024,
        compact_slack: 1 << 20,
        ..super::props::plan("5+4", 9)(dice)
    };
    passes(1, plan, async |cluster, workload| {
        let machine = cluster.world.node("dying");
        let (mut busy, mut dying) =
            (workload.worker(cluster).await, workload.worker_on(cluster, &machine).await);
        busy.create("a", false).await.expect("all is well");
        dying.create("b", false).await.expect("all is well");
        let load = async {
            for round in 0..175 {
                let writes = (0..16).map(|nth| busy.write((round * 16 + nth) * ROW, ROW));
                join(futures::future::join_all(writes), sleep(SECOND / 25)).await;
            }
        };
        let death = async {
            sleep(SECOND).await;
            dying.write(0, ROW).await.expect("all is well");
            sleep(SECOND / 50).await;
            servers(cluster).iter().for_each(|server| cluster.world.cut(&machine, server));
        };
        join(load, death).await;
        assert_eq!(cluster.world.count_rare(Cue::MarkedByCounting), 1);
        sleep(SECOND * 5).await;
        assert_eq!(cluster.world.count_rare(Cue::MarkedByCounting), 1, "the others have been sent the mark");
        servers(cluster).iter().for_each(|server| cluster.world.mend(&machine, server));
        Ok(())
    });
}
