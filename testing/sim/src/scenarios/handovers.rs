//! Staged like the [`crate::scenarios::regressions`]: what must hold while a seat changes hands.

use std::time::Duration;

use client::RpcError;
use cue::Cue;
use futures::FutureExt;
use futures::future::{join, join_all};
use layout::Stripe;
use protocol::cluster::{FetchGroups, Retire, Retirement};
use protocol::store::{Fill, Refusal};
use protocol::{Epoch, Header};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::plan::IMPATIENCE;
use crate::scenario::demand;
use crate::scenarios::props;
use crate::scenarios::regressions::{fill, passes, passes_without_relays};
use crate::traps::{self, SECOND, members_then_spares, servers, set_paths};
use crate::workload::Worker;
use crate::{Plan, inspection};

fn forget_while(unseat: impl AsyncFn(&Cluster, &[Node])) {
    for (code, count) in [("1+2", 5), ("2+2", 5)] {
        passes(
            3,
            |dice| traps::forgetful(dice, code, count),
            async |cluster, workload| traps::forget_while(cluster, workload, false, &unseat).await,
        );
    }
}

#[test]
fn an_old_disk_loses_no_write_while_a_server_that_is_only_out_of_reach_is_replaced() {
    forget_while(traps::estrange);
}

#[test]
fn an_old_disk_loses_no_write_while_a_server_is_drained() {
    forget_while(async |cluster, keepers| {
        let status = inspection::status(cluster).await.expect("the service is up");
        let address = format!("{}:1", keepers[0].name());
        let server = status.servers.iter().find(|it| it.address == address).expect("it has registered").id;
        let retire = async |how| cluster.service().call(Retire { server, how }).await;
        assert_eq!(retire(Retirement::Drain).await, Ok(Ok(())));
        sleep(SECOND * 40).await;
        assert_eq!(retire(Retirement::Cancel).await, Ok(Ok(())));
    });
}

/// A write that nobody has marked is on an old disk, a former and one more member, the keeper. The former and its
/// successor are `alone` for a while. Then all but the keeper are in touch, and it stays away, but keeps its seat.
fn forget_unmarked(alone: Duration, keeper_away: Duration) {
    let plan = |dice: &Dice| Plan { span: 512, ..Plan::quiet(dice, "2+2", 5) };
    passes(3, plan, async |cluster, workload| {
        let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
        worker.create("a", false).await.expect("all is well");
        worker.write(0, span).await.expect("all is well");
        let (client, all) = ([cluster.world.node("admin")], members_then_spares(cluster, &worker));
        let [traitor, absent, former, keeper, successor] = [0, 1, 2, 3, 4].map(|nth| &all[nth..=nth]);
        sleep(SECOND * 30).await;

        let (image, pair) = (traitor[0].snapshot(), [former, successor].concat());
        let set_inner_paths = |open| {
            set_paths(cluster, open, &[traitor, absent].concat(), &pair);
            set_paths(cluster, open, traitor, absent);
            set_paths(cluster, open, absent, &client);
        };
        let set_keepers_paths = |open| set_paths(cluster, open, keeper, &[traitor, absent, &pair].concat());
        set_inner_paths(false);
        set_keepers_paths(false);
        // The write returns, but nobody gets its mark.
        let hush = sleep(SECOND / 10).map(|()| set_paths(cluster, false, &all, &client));
        join(worker.write(0, span), hush).await.0.expect("one server may be silent");
        sleep(SECOND * 5).await;
        client[0].reset_connections(1.0);
        traitor[0].restore(image);
        traps::estrange(cluster, former).await;
        sleep(alone).await;

        set_inner_paths(true);
        set_paths(cluster, true, &[traitor, absent, &pair].concat(), &client);
        let keeper_returns = async {
            sleep(keeper_away).await;
            set_keepers_paths(true);
            set_paths(cluster, true, keeper, &client);
            set_paths(cluster, true, former, &[cluster.with_role(Role::Meta)[0].node.clone()]);
        };
        join(worker.read(0, span), keeper_returns).await.0.expect("it outwaits the partition");
        Ok(())
    });
}

#[test]
fn an_old_disk_loses_no_write_though_a_successor_and_its_former_were_long_alone() {
    forget_unmarked(SECOND * 120, SECOND * 30);
}

#[test]
fn an_old_disk_loses_no_write_though_a_third_member_is_long_silent_while_a_seat_changes_hands() {
    forget_unmarked(SECOND * 30, SECOND * 300);
}

/// A write is on an old disk and on k keepers, which are then off for ten minutes. Their successors know nothing.
#[test]
fn an_old_disk_loses_no_write_however_long_the_other_holders_are_silent() {
    for (code, count) in [("2+2", 6), ("1+2", 5)] {
        let plan = |dice: &Dice| Plan { span: 256, deadline: SECOND * 900, ..Plan::quiet(dice, code, count) };
        passes(3, plan, async |cluster, workload| {
            let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
            worker.create("a", false).await.expect("all is well");
            worker.write(0, span).await.expect("all is well");
            let (client, all) = ([cluster.world.node("admin")], members_then_spares(cluster, &worker));
            let (traitor, absent, keepers) = (&all[..1], &all[1..2], &all[2..cluster.plan.code.n()]);
            sleep(SECOND * 30).await;

            let (image, informers) = (traitor[0].snapshot(), [traitor, keepers, &client].concat());
            set_paths(cluster, false, absent, &informers);
            worker.write(0, span).await.expect("one server may be silent");
            client[0].reset_connections(1.0);
            absent[0].reset_connections(1.0);
            keepers.iter().for_each(Node::power_off);
            traitor[0].restore(image);
            set_paths(cluster, true, absent, &informers);

            let daemons = cluster.daemons();
            let keepers = daemons.iter().filter(|daemon| keepers.contains(&daemon.node));
            let outage = join_all(keepers.map(|keeper| cluster.hold_down(keeper, SECOND * 600)));
            join(outage, worker.read(0, span)).await.1.expect("it outwaits the outage");
            Ok(())
        });
    }
}

#[test]
fn a_former_can_follow_a_lost_member_though_it_alone_holds_a_record() {
    let plan = |dice: &Dice| Plan { span: 512, ..Plan::quiet(dice, "2+2", 5) };
    passes(3, plan, async |cluster, workload| {
        cluster.has_operator.set(true);
        let (mut worker, span) = (workload.worker(cluster).await, cluster.plan.span);
        worker.create("a", false).await.expect("all is well");
        let (client, all) = ([cluster.world.node("admin")], members_then_spares(cluster, &worker));
        let (lackers, former, lost) = (&all[..2], &all[2..3], &all[3]);
        worker.write(0, span).await.expect("all is well");
        let write = tokio::time::timeout(SECOND / 10, worker.write(0, span));
        let hold_up = || lackers.iter().for_each(|lacker| cluster.world.cut(&client[0], lacker));
        let _ = traps::after_intent(cluster, &client[0], write, hold_up).await;
        lackers.iter().for_each(|lacker| cluster.world.cut(lacker, &client[0]));
        // Having restarted, the two are too few to rule the record out.
        lackers.iter().for_each(Node::power_off);
        set_paths(cluster, false, &all[3..4], &[lackers, &all[4..]].concat());
        traps::estrange(cluster, former).await;
        sleep(SECOND * 60).await;
        let lost = cluster.with_role(Role::Store).into_iter().find(|server| server.node == *lost);
        cluster.scrap(&lost.expect("it is a server"));
        set_paths(cluster, true, lackers, &client);
        set_paths(cluster, true, former, &[cluster.with_role(Role::Meta)[0].node.clone()]);
        Ok(())
    });
}

#[test]
fn a_replacement_takes_no_fill_while_it_is_fenced() {
    let plan = |dice: &Dice| Plan::quiet(dice, "2+2", 5);
    passes_without_relays(1, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        let (all, file) =
            (members_then_spares(cluster, &worker), worker.open.as_ref().expect("it is open").file());
        sleep(SECOND * 30).await;
        // The spare gets a seat, but cannot hear that anyone has left the old epoch.
        set_paths(cluster, false, &all[..4], &all[4..]);
        traps::estrange(cluster, &all).await;
        sleep(SECOND * 30).await;

        let (piece, address) = (file.layout().piece_at(0), format!("{}:1", all[4].name()));
        let group = cluster.service().call(FetchGroups(vec![piece.group])).await.expect("it is up").remove(0);
        let seat = group.server_at(&address).and_then(|it| group.seat_of(it)).expect("the spare is seated");
        let stripe = Stripe { code: group.code, chunk: piece.chunk, range: 0..1, salt: 0 };
        let fragment = stripe.encode(&[1]).remove(seat.index());
        let (version, time) = Default::default();
        let header = Header {
            file: file.id(),
            user: 0,
            version,
            epoch: Epoch::FIRST,
            time,
            stripe,
            kind: protocol::RecordKind::Write,
        };
        let fill = Fill {
            at: group.at(),
            header,
            floor: Default::default(),
            step: protocol::store::FillStep::Store,
        };
        let answer = worker.client.servers().ask_at(&group, &address, fill, fragment).await;
        assert!(matches!(answer, Err(RpcError::Refused(Refusal::NotReady))), "{answer:?}");

        set_paths(
            cluster,
            true,
            &all[..4],
            &[&all[4..], &[cluster.with_role(Role::Meta)[0].node.clone()]].concat(),
        );
        Ok(())
    });
}

/// Drawn seeds show this only where m > 1 and a server is spare, because the others have an operator.
#[test]
fn a_server_that_is_lost_amid_writes_is_rebuilt_unaided_if_nothing_else_fails() {
    for (code, count) in [("1+2", 3), ("1+2", 4), ("2+1", 3), ("2+1", 4), ("2+2", 4), ("2+2", 5), ("4+3", 8)]
    {
        let plan = |dice: &Dice| Plan::quiet(dice, code, count);
        passes(4, plan, async |cluster, workload| {
            let dice = cluster.world.dice();
            fill(workload).await;
            workload.burst();
            sleep(dice.millis(0..=10)).await;
            let lost = dice.pick(&cluster.with_role(Role::Store));
            cluster.scrap(&lost);
            workload.burst();
            if count == cluster.plan.code.n() {
                sleep(SECOND * 30).await;
                // A newcomer waits until three servers have stored its name, or all that are not removed.
                if count == 3 {
                    let server = props::row(cluster, &lost.node).await.id;
                    assert_eq!(props::retire(cluster, server, Retirement::ForceTrustingClocks).await, Ok(()));
                }
                cluster.add(Role::Store);
            }
            Ok(())
        });
    }
}

#[test]
fn a_server_that_is_lost_while_all_the_others_restart_is_rebuilt_once_it_is_removed() {
    for (code, count) in [("1+2", 4), ("2+2", 5)] {
        passes(
            3,
            |dice| Plan::quiet(dice, code, count),
            async |cluster, workload| {
                cluster.has_operator.set(true);
                fill(workload).await;
                workload.burst();
                sleep(SECOND / 200).await;
                cluster.scrap(&cluster.with_role(Role::Store)[0]);
                servers(cluster).iter().for_each(Node::power_off);
                workload.burst();
                Ok(())
            },
        );
    }
}

#[test]
fn a_former_can_follow_a_lost_member_though_pages_of_records_await_a_third() {
    let plan = |dice: &Dice| Plan { page: 2, settle_after: SECOND * 3, ..Plan::quiet(dice, "2+1", 3) };
    passes(6, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        cluster.add(Role::Store);
        sleep(SECOND * 2).await;
        cluster.scrap(&cluster.with_role(Role::Store)[cluster.world.dice().range(0..3)]);
        // A seat is about to move. These stall, and leave new records in each epoch.
        let chunks = (0..3).map(|nth| nth * u64::from(cluster.plan.chunk));
        let offsets = chunks.flat_map(|chunk| (0..12).map(move |byte| chunk + byte));
        let writes = join_all(offsets.map(|offset| worker.write(offset, 1)));
        demand(cluster, "the stalled writes", writes).await.map(drop)
    });
}

#[test]
fn a_former_can_follow_a_lost_member_though_a_compaction_awaits_that_member() {
    for (code, count) in [("1+2", 3), ("2+1", 3), ("2+2", 4)] {
        let plan =
            |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, code, count) };
        passes(8, plan, async |cluster, workload| {
            // Where a move meets a loss, a compaction can be filled in only if k is 2 or more.
            cluster.has_operator.set(code == "1+2");
            let (world, old) = (&cluster.world, cluster.with_role(Role::Store));
            let mut worker = workload.worker(cluster).await;
            worker.create("a", false).await.expect("all is well");
            for offset in 0..40 {
                worker.write(offset, 1).await.expect("all is well");
            }
            // Seats begin to move to the newcomer before the service has noticed the loss.
            cluster.add(Role::Store);
            let compactor = world.next_rare(Cue::CompactionSent).await.expect("a server logs that");
            let others: Vec<_> = old.into_iter().filter(|server| server.node != compactor).collect();
            cluster.scrap(&world.dice().pick(&others));
            Ok(())
        });
    }
}

#[test]
fn a_former_can_follow_a_lost_successor_though_another_successor_awaits_a_compaction() {
    let plan = |dice: &Dice| Plan { compact_after: SECOND, compact_slack: 0, ..Plan::quiet(dice, "2+2", 6) };
    passes(4, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        for offset in 0..40 {
            worker.write(offset, 1).await.expect("all is well");
        }
        let all = members_then_spares(cluster, &worker);
        let compactor = cluster.world.next_rare(Cue::CompactionSent).await.expect("a server logs that");
        let others: Vec<_> = all.iter().filter(|&server| *server != compactor).cloned().collect();
        let (formers, meta) = (&others[..2], [cluster.with_role(Role::Meta)[0].node.clone()]);
        // The first misses the compaction. Both lose their seats, which takes up the two spares.
        set_paths(cluster, false, &formers[..1], &all);
        set_paths(cluster, false, formers, &meta);
        sleep(SECOND * 30).await;
        let successor = cluster.with_role(Role::Store).into_iter().find(|server| server.node == all[5]);
        cluster.scrap(&successor.expect("it is a server"));
        set_paths(cluster, true, formers, &[&all[..], &meta].concat());
        Ok(())
    });
}

#[test]
fn a_founder_that_never_heard_of_its_group_vouches_for_its_successor() {
    let plan = |dice: &Dice| Plan::quiet(dice, "1+2", 5);
    passes(6, plan, async |cluster, workload| {
        cluster.has_operator.set(true);
        fill(workload).await;
        sleep(SECOND * 30).await;
        let old = cluster.with_role(Role::Store);
        cluster.add(Role::Store);
        cluster.world.next_rare(Cue::Registration).await.expect("the service logs that");
        // The newcomer is cut off just before a group is made for it. Its successor can hear no other member.
        sleep(SECOND * 5 / 2).await;
        let (all, meta) = (servers(cluster), [cluster.with_role(Role::Meta)[0].node.clone()]);
        let set_all_paths = |open| {
            set_paths(cluster, open, &all[old.len()..], &meta);
            (1..all.len()).for_each(|nth| set_paths(cluster, open, &all[..nth], &all[nth..=nth]));
        };
        set_all_paths(false);
        sleep(SECOND * 30).await;
        cluster.scrap(&cluster.world.dice().pick(&old));
        set_all_paths(true);
        Ok(())
    });
}

/// While a client sleeps, every seat of its group changes hands. So many of the old members are cut off from all
/// but the client. The others are drained, and restart.
fn finds_a_deserted_group(castaways: usize) {
    let plan = |dice: &Dice| Plan { span: 512, ..Plan::quiet(dice, "1+2", 7) };
    passes(2, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 1).await.expect("all is well");
        let status = inspection::status(cluster).await.expect("the service is up");
        let all = members_then_spares(cluster, &worker);
        let (castaways, old_members) = all[..3].split_at(castaways);
        let mainland = [&all[castaways.len()..], &[cluster.with_role(Role::Meta)[0].node.clone()]].concat();
        set_paths(cluster, false, castaways, &mainland);
        sleep(SECOND * 90 * castaways.len() as u32).await;
        let retire = async |node: &Node, how| {
            let address = format!("{}:1", node.name());
            let server =
                status.servers.iter().find(|it| it.address == address).expect("it has registered").id;
            assert_eq!(cluster.service().call(Retire { server, how }).await, Ok(Ok(())));
            sleep(SECOND * 60).await;
        };
        for node in old_members {
            retire(node, Retirement::Drain).await;
        }
        for node in old_members {
            node.kill();
            sleep(SECOND * 30).await;
        }
        let written = tokio::time::timeout(SECOND * 60, worker.write(0, 1)).await;
        assert_eq!(written, Ok(Some(())), "the write stayed in the old epoch");
        set_paths(cluster, true, castaways, &mainland);
        for node in old_members {
            retire(node, Retirement::Cancel).await;
        }
        Ok(())
    });
}

#[test]
fn a_client_finds_a_group_whose_old_members_have_all_left_and_restarted() {
    finds_a_deserted_group(0);
}

#[test]
fn a_client_finds_a_group_though_an_old_member_that_is_cut_off_still_agrees_to_the_old_epoch() {
    finds_a_deserted_group(1);
}

/// While a client with a short deadline sleeps, so many members of its group are destroyed and replaced, one by one.
/// Their addresses stay silent.
fn finds_a_group_in_a_hurry(lost: usize, call: impl AsyncFn(&Worker) -> Option<()>) {
    let plan = |dice: &Dice| Plan { span: 512, deadline: IMPATIENCE, ..Plan::quiet(dice, "1+2", 8) };
    passes(2, plan, async |cluster, workload| {
        let mut worker = workload.worker(cluster).await;
        sleep(SECOND * 30).await;
        worker.create("a", false).await.expect("all is well");
        worker.write(0, 1).await.expect("all is well");
        for node in &members_then_spares(cluster, &worker)[..lost] {
            sleep(SECOND * 30).await;
            cluster.scrap(cluster.daemons().iter().find(|daemon| daemon.node == *node).expect("it runs"));
            sleep(SECOND * 30).await;
            inspection::await_health(cluster).await?;
        }
        assert_eq!(call(&worker).await, Some(()), "the call stayed in the old epoch");
        Ok(())
    });
}

#[test]
fn a_short_deadline_lets_a_size_find_a_group_that_has_one_old_member_left() {
    finds_a_group_in_a_hurry(2, async |worker| worker.stat().await.map(drop));
}

#[test]
fn a_short_deadline_lets_each_call_find_a_group_that_has_no_old_member_left() {
    finds_a_group_in_a_hurry(3, async |worker| worker.write(0, 1).await);
    finds_a_group_in_a_hurry(3, async |worker| worker.read(0, 1).await);
    finds_a_group_in_a_hurry(3, async |worker| worker.stat().await.map(drop));
}
