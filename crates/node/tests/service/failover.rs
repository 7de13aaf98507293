//! The service goes on, and mends itself, when its nodes are lost.

use std::pin::pin;

use cue::Cue;
use futures::future::join_all;
use protocol::cluster::{DrainError, GetStatus, Retire, Retirement};
use protocol::meta::Counters;
use protocol::namespace::{ROOT, StatFs};
use protocol::status::Health;
use simhost::{Latency, World};
use tokio::time::{Instant, sleep, timeout};

use crate::site::{
    await_leader, await_voters, count, has_voter_files, make, make_all, scenario, seconds, voters,
};

#[test]
fn the_metadata_node_and_a_voter_are_lost_together_and_an_empty_one_is_taken_in() {
    scenario(async |site| {
        let link = site.cluster(7).await;
        make_all(&link, 0..100).await;
        let lost = voters(&link).await.remove(1);
        site.power_off(&format!("m0 {lost}"));
        timeout(seconds(4), make(&link, 100)).await.unwrap();
        await_voters(&link, |voters| voters.len() == 6 && !voters.contains(&lost) && voters[0] != "m0").await;
        site.wipe("m0");
        site.start("m0").await;
        timeout(seconds(15), await_leader(&link, "m0")).await.unwrap();
        assert_eq!(count(&link).await, 101);
    });
}

#[test]
fn requests_in_flight_take_effect_once_whatever_becomes_of_the_leader() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let (leader, client) = (site.world.node("m0"), link.clone());
        for round in 0..6 {
            await_leader(&link, "m0").await;
            let requests =
                join_all((0..10).map(|task| round * 100 + task * 10).map(|n| make_all(&client, n..n + 10)));
            let fault = async {
                sleep(site.world.dice().millis(5..=40)).await;
                match round % 3 {
                    0 => leader.kill(),
                    1 => leader.power_off(),
                    _ => leader.pause(),
                }
            };
            timeout(seconds(5), async { tokio::join!(requests, fault) }).await.unwrap();
            if leader.is_running() { leader.resume() } else { site.start("m0").await }
        }
        assert_eq!(count(&link).await, 600);
    });
}

#[test]
fn a_client_leaves_a_leader_that_has_lost_its_voters() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make(&link, 0).await;
        let partition = |change: fn(&World, &simhost::Node, &simhost::Node)| {
            let servers = ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name));
            servers.iter().for_each(|server| change(&site.world, &site.world.node("m0"), server));
        };
        partition(World::cut);
        timeout(seconds(4), make(&link, 1)).await.unwrap();
        partition(World::mend);
        await_leader(&link, "m0").await;
        assert_eq!(count(&link).await, 2);
    });
}

#[test]
fn a_leader_that_is_stopped_cleanly_hands_over_at_once() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make(&link, 0).await;
        let began = Instant::now();
        site.stop("m0").await;
        make(&link, 1).await;
        assert!(began.elapsed() < seconds(1), "{:?}", began.elapsed());
    });
}

#[test]
fn servers_that_were_told_only_of_a_lost_metadata_node_come_back_from_a_power_cut() {
    scenario(async |site| {
        let link = site.cluster(6).await;
        make_all(&link, 0..50).await;
        site.power_off("m0 s0 s1 s2 s3 s4 s5");
        site.start("s0 s1 s2 s3 s4 s5").await;
        assert_eq!(timeout(seconds(10), count(&link)).await, Ok(50));
        for name in ["s0", "s1", "s2", "s3", "s4", "s5"] {
            assert_eq!(count(&site.link(name)).await, 50);
        }
    });
}

#[test]
fn a_wiped_server_that_was_told_only_of_a_lost_metadata_node_is_found_and_votes_again() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        make_all(&link, 0..50).await;
        site.wipe("m0 s0");
        site.start("s0").await;
        let server = &site.nodes["s0"];
        let votes = || {
            link.directory()
                .borrow()
                .iter()
                .flat_map(|it| &it.voters)
                .any(|it| it.server == Some(server.id()))
        };
        await_voters(&link, |_| votes()).await;
        site.power_off("s1");
        assert_eq!(count(&link).await, 50);
    });
}

#[test]
fn a_voter_whose_engine_rots_returns_as_a_new_one() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        make_all(&link, 0..50).await;
        site.stop("s0").await;
        for _ in 0..2000 {
            site.world.node("s0").rot(|path| path.contains("voter"));
        }
        site.start("s0").await;
        sleep(seconds(20)).await;
        site.power_off("s1");
        assert_eq!(timeout(seconds(5), count(&link)).await, Ok(50));
    });
}

#[test]
fn a_metadata_node_with_an_old_disk_leads_only_with_every_name() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let old = site.world.node("m0").snapshot();
        make_all(&link, 0..100).await;
        site.world.node("m0").restore(old);
        site.start("m0").await;
        assert_eq!(count(&link).await, 100);
        await_leader(&link, "m0").await;
        assert_eq!(count(&link).await, 100);
    });
}

#[test]
fn a_drained_server_hands_over_its_vote_and_frees_its_engine() {
    scenario(async |site| {
        let link = site.cluster(6).await;
        let leaver = voters(&link).await.remove(1);
        let server = &site.nodes[&leaver];
        link.call(Retire { server: server.id(), how: Retirement::Drain }).await.unwrap().unwrap();
        await_voters(&link, |voters| voters.len() == 6 && !voters.contains(&leaver)).await;
        while has_voter_files(&site.world.node(&leaver)) {
            sleep(seconds(1)).await;
        }
    });
}

#[test]
fn one_of_only_four_servers_is_not_drained() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3").await;
        let link = site.link("m0");
        // This code leaves a spare, so only the voters stand in the way.
        link.format(4, "2+1".parse().ok(), |_| {}).await.unwrap();
        while link.call(GetStatus).await.unwrap().health != Health::Ok {
            sleep(seconds(1)).await;
        }
        let drain = Retire { server: site.nodes["s0"].id(), how: Retirement::Drain };
        assert_eq!(link.call(drain).await, Ok(Err(DrainError::TooFewVoters)));
    });
}

#[test]
fn a_voter_that_restarts_at_another_address_keeps_its_vote() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        make_all(&link, 0..5).await;
        site.stop("s0").await;
        site.world.node("s9").restore(site.world.node("s0").snapshot());
        site.start("s9").await;
        await_voters(&link, |voters| voters == ["s1", "s2", "s3", "s9"]).await;
        sleep(seconds(3)).await;
        site.power_off("s1");
        assert_eq!(timeout(seconds(5), count(&link)).await, Ok(5));
    });
}

#[test]
fn requests_are_counted_by_kind_and_an_open_file_causes_none_but_for_an_fsync_with_a_server_down() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let client = site.client("mount").await;
        let file = client.create(ROOT, b"file", Default::default(), Default::default()).await.unwrap().handle;
        let counters = async || {
            let mut counters = link.call(Counters).await.unwrap();
            counters.retain(|kind, _| !["Heartbeat", "RenewLease"].contains(&kind.as_str()));
            counters
        };
        let groups =
            link.call(protocol::cluster::FetchGroups(vec![file.layout().first_group()])).await.unwrap();
        let is_member = |name: &&str| groups[0].seat_of(site.nodes[*name].id()).is_some();
        let member = ["s4", "s3"].into_iter().find(is_member).unwrap();
        let before = counters().await;
        assert_eq!(before["Create"], 1);
        for round in 0..40 {
            if round == 20 {
                assert_eq!(counters().await, before);
                site.power_off(member);
            }
            let (offset, bytes) = (round * 47_008, [round as u8; 47_008]);
            let before_write = counters().await;
            file.write_all(offset, &bytes).await.unwrap();
            assert_eq!(file.read(offset, bytes.len()).await.unwrap(), bytes[..]);
            assert_eq!(counters().await, before_write, "only an fsync may send a note");
            file.sync().await.unwrap();
            assert_eq!(file.read(offset, bytes.len()).await.unwrap(), bytes[..]);
        }
        let mut degraded = counters().await;
        assert_eq!(degraded.remove("RaiseFloors"), Some(20));
        assert_eq!(degraded, before);
    });
}

#[test]
fn a_metadata_node_whose_disk_crawls_or_hangs_does_not_hold_up_the_service() {
    for sync_millis in [3_000, 600_000] {
        scenario(async |site| {
            let link = site.cluster(5).await;
            site.world.node("m0").set_disk_latency(Latency { usual: sync_millis, slow_share: 0.0, slow: 0 });
            let mut stalled = seconds(0);
            for name in 0..1000 {
                let began = Instant::now();
                make(&link, name).await;
                stalled += began.elapsed().saturating_sub(seconds(1) / 10);
                sleep(seconds(1) / 10).await;
            }
            assert!(stalled < seconds(15), "stalled for {stalled:?}");
        });
    }
}

/// The stall is too short for the node to notice, and too long for it to take over in the time that Raft allows.
#[test]
fn a_metadata_node_is_not_handed_the_lead_while_its_disk_stalls() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        await_voters(&link, |voters| voters.len() == 6).await;
        site.power_off("m0");
        make(&link, 0).await;
        site.start("m0").await;
        sleep(seconds(3) / 2).await;

        site.world.node("m0").set_disk_hung(true);
        make(&link, 1).await;
        sleep(seconds(9) / 5).await;
        assert_eq!(site.world.count_rare(Cue::LeadHandedToAMetadataNode), 0);
        site.world.node("m0").set_disk_hung(false);
        await_leader(&link, "m0").await;
    });
}

#[test]
fn health_is_not_ok_while_a_removed_server_is_still_a_voter() {
    scenario(async |site| {
        let link = site.cluster(8).await;
        await_voters(&link, |voters| voters.len() == 8).await;
        let lost = voters(&link).await.remove(1);
        let remove = Retire { server: site.nodes[&lost].id(), how: Retirement::Remove };
        site.power_off(&lost);
        while link.call(remove.clone()).await.unwrap().is_err() {
            sleep(seconds(1) / 10).await;
        }
        while link.call(GetStatus).await.unwrap().health != Health::Ok {
            sleep(seconds(1) / 100).await;
        }
        assert!(!voters(&link).await.contains(&lost));
    });
}

#[test]
fn a_removal_whose_reply_is_lost_gets_the_same_answer_after_the_server_is_forgotten() {
    scenario(async |site| {
        let link = site.cluster(8).await;
        let (server, admin) = (site.nodes["s7"].id(), site.client("admin").await);
        let is_known = async || link.call(GetStatus).await.unwrap().servers.iter().any(|it| it.id == server);
        site.power_off("s7");
        sleep(seconds(10)).await;
        let (leader, machine) = (site.world.node("m0"), site.world.node("admin"));
        site.world.cut(&leader, &machine);
        let mut removal = pin!(admin.meta().call(Retire { server, how: Retirement::Remove }));
        while is_known().await {
            assert!(timeout(seconds(1), &mut removal).await.is_err());
        }
        machine.reset_connections(1.0);
        site.world.mend(&leader, &machine);
        assert_eq!(removal.await, Ok(Ok(())));
        let again = link.call(Retire { server, how: Retirement::Remove }).await;
        assert_eq!(again, Ok(Err(DrainError::Unknown)));
    });
}

#[test]
fn learners_keep_their_engines_through_an_outage_for_they_may_have_been_made_voters_unawares() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        make_all(&link, 0..100).await;
        site.power_off("s2");
        make(&link, 100).await;
        // A fifth server brings six seats. Its newcomers catch up, and just miss the entry that seats them.
        site.start("s4").await;
        site.world.next_rare(Cue::VotersChanged).await;
        site.power_off("m0 s4");
        sleep(seconds(1)).await;
        site.power_off("s0 s1 s3");
        site.start("s0 s1 s3").await;
        // Three restarted voters would wait for the fourth, whether or not the change has begun.
        let give_up = async || link.give_up_voters(&["s2:1".into()], true).await;
        sleep(seconds(5)).await;
        assert!(give_up().await.is_err(), "the change of voters has not begun");
        assert!(timeout(seconds(45), count(&link)).await.is_err(), "the change of voters has not begun");
        site.power_off("s1");
        site.start("m0 s4").await;
        sleep(seconds(120)).await;
        site.start("s1").await;
        sleep(seconds(1)).await;
        _ = give_up().await;
        assert_eq!(timeout(seconds(50), count(&link)).await, Ok(101));
    });
}

#[test]
fn a_voter_that_a_leader_has_left_out_gives_back_its_disk() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        await_voters(&link, |voters| voters == ["s0", "s1", "s2", "s3"]).await;
        let founder = site.world.node("m0");
        let has_engine = || has_voter_files(&founder);
        assert!(has_engine(), "{:?}", founder.files());
        sleep(seconds(60)).await;
        assert!(!has_engine(), "{:?}", founder.files());
    });
}

#[test]
fn a_new_leader_does_not_call_the_disks_full_before_it_has_heard_of_them() {
    scenario(async |site| {
        let link = site.cluster(5).await;
        let free = async || link.call(StatFs).await.unwrap().free;
        let before = free().await;
        site.power_off("m0");
        let after = free().await;
        assert!(after > before / 10 * 9, "{after} bytes are free, and {before} were");
    });
}

#[test]
fn passing_read_errors_on_half_of_the_voters_cost_no_voter() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        sleep(seconds(10)).await;
        make(&link, 0).await;
        let follows = |name: &String| link.leader() != Some(format!("{name}:1"));
        let pair = Vec::from_iter(voters(&link).await.into_iter().filter(follows).take(2));
        site.power_off(&pair.join(" "));
        let machines = Vec::from_iter(pair.iter().map(|name| site.world.node(name)));
        let sound = Vec::from_iter(machines.iter().map(simhost::Node::snapshot));
        for machine in &machines {
            assert!(
                ["format", "format.spare"]
                    .iter()
                    .all(|it| machine.make_unreadable(&format!("/node/voter/{it}"), 0))
            );
        }
        site.start(&pair.join(" ")).await;
        sleep(seconds(8)).await;
        for (machine, sound) in machines.iter().zip(&sound) {
            assert!(machine.files().iter().all(|(path, _)| !path.contains("damaged-")));
            machine.restore_directory_alone(sound, "/node/voter");
        }
        site.start(&pair.join(" ")).await;
        assert_eq!(count(&link).await, 1);
    });
}
