//! What a restored service may serve, while some of those who remember are out of its reach.

use std::collections::BTreeSet;

use client::namespace::{OpenOptions, Striping};
use client::{Client, MetaLink};
use protocol::GroupId;
use protocol::cluster::{DrainError, FetchGroups, GetStatus, Retire, Retirement, Salvage};
use simhost::{Image, Latency, World};
use tokio::time::{Instant, sleep, timeout};

use crate::site::{Site, await_voters, count, make, scenario, seconds, voters};
use crate::voters::{await_health, cold_copies, everyone, names, restore, without};

pub fn partition(site: &Site, these: &[String], change: fn(&World, &simhost::Node, &simhost::Node)) {
    for (inside, outside) in
        these.iter().flat_map(|it| everyone(site).into_iter().map(move |other| (it, other)))
    {
        if !these.contains(&outside) {
            change(&site.world, &site.world.node(inside), &site.world.node(&outside));
            change(&site.world, &site.world.node(&outside), &site.world.node(inside));
        }
    }
}

/// The copies are from when four servers were all the voters. The cluster has grown to twelve since, and five of the
/// newcomers are a majority of the present voters. They are cut off while the copies are put back, and so are `bystanders`
/// other servers. `before` runs just before the cut. Returns the nodes that are cut off, and a link to each side.
async fn restore_beside_an_old_majority(
    site: &mut Site,
    bystanders: usize,
    before: impl FnOnce(&Site),
) -> (Vec<String>, MetaLink, MetaLink) {
    let old_link = site.cluster(4).await;
    make(&old_link, 0).await;
    let founders = voters(&old_link).await;
    let copies = cold_copies(site, &founders);
    site.start("m0 s0 s1 s2 s3 s4 s5 s6 s7 s8 s9 s10 s11").await;
    await_voters(&old_link, |voters| voters.len() == 8).await;
    await_health(&old_link).await;
    // The founders keep their seats, so one of them must give its seat to a newcomer.
    site.power_off("s0");
    await_voters(&old_link, |voters| !voters.contains(&founders[0])).await;
    let mut old_side = voters(&old_link).await;
    old_side.retain(|name| !founders.contains(name));
    assert_eq!(old_side.len(), 5);

    let others = everyone(site).into_iter().filter(|it| !founders.contains(it) && !old_side.contains(it));
    old_side.extend(Vec::from_iter(others.take(bystanders)));
    before(site);
    let old_voters = old_side.clone();
    old_side.push("client2".into());
    partition(site, &old_side, World::cut);
    for (name, image) in &copies {
        site.world.node(name).restore_directory(image, "/node/voter");
        site.start_knowing(name, "s0 s1").await;
    }
    let new_link = site.link("s0 s1 s2 s3").with_deadline(None);
    for name in &old_side {
        site.world.cut(&site.world.node("client3"), &site.world.node(name));
    }
    (old_voters, old_link.with_deadline(None), new_link)
}

#[test]
fn an_old_majority_answers_nothing_once_a_restored_service_has() {
    for old_side_restarts in [false, true] {
        scenario(async |site| {
            let (old_voters, old_link, new_link) = restore_beside_an_old_majority(site, 0, |_| {}).await;
            make(&new_link, 1).await;
            if old_side_restarts {
                for name in &old_voters {
                    site.power_off(name);
                    site.start(name).await;
                    sleep(seconds(5)).await;
                }
            }

            assert!(timeout(seconds(30), count(&old_link)).await.is_err(), "the old side answered");
            assert!(timeout(seconds(30), make(&old_link, 2)).await.is_err(), "the old side made a name");
            let finding = old_link.call(GetStatus).await.unwrap().findings.remove(0);
            assert!(finding.starts_with("names wait until 6 of the 12 storage servers"), "{finding}");
            assert_eq!(names(&new_link).await, [0, 1]);
        });
    }
}

/// Splits a large cluster: a bare majority of the voters and `bystanders` more are cut off, and the rest get a service that is recovered
/// on `m1`. Returns the nodes of the old side, and a link to each side.
async fn recover_beside_the_voters(site: &mut Site, bystanders: usize) -> (Vec<String>, MetaLink, MetaLink) {
    site.start(&format!("m0 {}", Vec::from_iter((0..20).map(|it| format!("s{it}"))).join(" "))).await;
    let old_link = site.link("m0").with_deadline(None);
    old_link.format(20, "8+2".parse().ok(), |_| {}).await.unwrap();
    await_health(&old_link).await;
    let (backup, mut old_side) = (download_backup(&old_link).await, voters(&old_link).await);
    old_side.truncate(old_side.len() / 2 + 1 + bystanders);
    let m1 = site.world.node("m1");
    stripeline_node::recovery::install_backup(&m1.boot(), "/node".as_ref(), &backup, Default::default())
        .await
        .unwrap();
    m1.kill();
    site.start_knowing("m1", "m1").await;
    partition(site, &[&old_side[..], &["client1".into()]].concat(), World::cut);
    let new_link = site.link("m1").with_deadline(None);
    old_side.iter().for_each(|name| site.world.cut(&site.world.node("client2"), &site.world.node(name)));
    (old_side, old_link, new_link)
}

#[test]
fn a_restored_service_waits_out_the_lease_of_an_old_leader_that_polls_nobody() {
    scenario(async |site| {
        site.leader_trusts_clock = true;
        let (_, old_link, new_link) = recover_beside_the_voters(site, 0).await;
        assert_eq!(timeout(seconds(2), count(&old_link)).await, Ok(0), "its lease needs no storage server");
        make(&new_link, 1).await;
        assert!(timeout(seconds(30), count(&old_link)).await.is_err(), "both sides answered");
    });
}

/// With three bystanders, seven servers are frozen with it, and they are all that it polls.
#[test]
fn an_old_leader_that_wakes_from_a_freeze_answers_nothing_once_a_restored_service_has() {
    for bystanders in [0, 3] {
        scenario(async |site| {
            let (old_side, old_link, new_link) = recover_beside_the_voters(site, bystanders).await;
            let (nodes, server) = (
                Vec::from_iter(old_side.iter().map(|it| site.world.node(it))),
                site.nodes[&old_side[1]].id(),
            );
            let freezes = futures::future::join_all(nodes.iter().map(|it| it.freeze(sleep(seconds(90)))));
            let go_on = async {
                let has_begun = timeout(seconds(60), make(&new_link, 1)).await.is_ok();
                assert_eq!(has_begun, bystanders == 0);
                if !has_begun {
                    let answer = new_link.call(Retire { server, how: Retirement::Force }).await.unwrap();
                    assert_eq!(answer, Err(DrainError::OldLeaderMayBeFrozen { silent: 7 }));
                    let finding = new_link.call(GetStatus).await.unwrap().findings.remove(0);
                    assert!(finding.contains("--force --trust-clocks"), "{finding}");
                }
            };
            futures::future::join(freezes, go_on).await;
            assert_eq!(timeout(seconds(30), count(&old_link)).await.is_ok(), bystanders == 3);
        });
    }
}

/// Seven or eight servers of twelve follow the restored service. One of them gets an old disk, and changes sides.
#[test]
fn an_old_disk_does_not_give_the_old_majority_its_half() {
    (0..2).for_each(|bystanders| {
        scenario(async |site| {
            let mut old_disk = None;
            let copy = |site: &Site| old_disk = Some(site.world.node("s1").snapshot());
            let (mut old_side, old_link, new_link) =
                restore_beside_an_old_majority(site, bystanders, copy).await;
            let has_begun = timeout(seconds(60), make(&new_link, 1)).await.is_ok();
            site.power_off("s1");
            site.world.node("s1").restore(old_disk.unwrap());
            old_side.push("client2".into());
            partition(site, &old_side, World::mend);
            old_side.push("s1".into());
            partition(site, &old_side, World::cut);
            site.world.cut(&site.world.node("client3"), &site.world.node("s1"));
            site.start("s1").await;
            assert!(
                !has_begun || timeout(seconds(60), count(&old_link)).await.is_err(),
                "both sides answered"
            );
            assert_eq!(has_begun, bystanders == 0);
        })
    });
}

/// The copies list five servers. Seven more have joined since, and have been given seats. They are cut off with the voters.
#[test]
fn a_restored_service_waits_for_servers_that_joined_after_its_copy_was_made() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4").await;
        let link = site.link("m0").with_deadline(None);
        link.format(5, Some("1+2".parse().unwrap()), |_| {}).await.unwrap();
        let founders = everyone(site);
        let copies = cold_copies(site, &founders);
        site.start(&founders.join(" ")).await;
        await_health(&link).await;
        // The founders' groups never get to hear of the newcomers.
        let newcomers = Vec::from_iter((5..12).map(|number| format!("s{number}")));
        site.start(&newcomers.join(" ")).await;
        while link.call(GetStatus).await.unwrap().servers.len() < 12 {
            sleep(seconds(1) / 10).await;
        }

        restore(site, &copies).await;
        assert!(timeout(seconds(60), count(&link)).await.is_err(), "five of twelve were enough");
        let status = link.call(GetStatus).await.unwrap();
        assert!(status.findings[0].starts_with("names wait until 8 of the 12"), "{:?}", status.findings);
        let advises_force = status.findings.iter().any(|it| it.contains("server remove"));
        assert!(status.findings[0].contains("stripeline salvage") && !advises_force, "{:?}", status.findings);
        let awaited = Vec::from_iter(status.servers.iter().filter(|it| it.awaited));
        assert_eq!(awaited.len(), 7);
        let force = |server| Retire { server, how: Retirement::Force };
        assert!(matches!(link.call(force(awaited[0].id)).await, Ok(Err(DrainError::Minority { .. }))));
        let link = salvage(site, &link, &founders.join(" ")).await;
        for server in &awaited[..5] {
            link.call(force(server.id)).await.unwrap().unwrap();
        }
        assert_eq!(timeout(seconds(10), count(&link)).await, Ok(0));

        // The last two no longer matter to the names, but may know that a group has changed.
        sleep(seconds(60)).await;
        let status = link.call(GetStatus).await.unwrap();
        let finding = status.findings.iter().find(|it| it.contains("serves nothing")).unwrap();
        for server in &awaited[5..] {
            assert!(finding.contains(&server.address), "{finding}");
            link.call(Retire { server: server.id, how: Retirement::Force }).await.unwrap().unwrap();
        }
        await_health(&link).await;
    });
}

/// Otherwise the old side of a restore could make up its half from new servers.
#[test]
fn no_server_joins_while_most_of_those_with_seats_are_silent() {
    scenario(async |site| {
        let link = site.cluster(16).await.with_deadline(None);
        await_health(&link).await;
        let seated = voters(&link).await;
        let silent = without(&everyone(site), &Vec::from_iter(seated.iter().map(String::as_str))).join(" ");
        site.power_off(&silent);
        site.start("s16").await;
        sleep(seconds(30)).await;
        let status = link.call(GetStatus).await.unwrap();
        assert_eq!(status.servers.len(), 16);
        assert!(
            status.findings[0].starts_with("new storage servers wait until 8 of"),
            "{:?}",
            status.findings
        );
        site.start(&silent).await;
        sleep(seconds(30)).await;
        assert_eq!(link.call(GetStatus).await.unwrap().servers.len(), 17);
    });
}

fn era(link: &MetaLink) -> u16 {
    link.directory().borrow().as_ref().unwrap().era.0
}

/// The power fails as the create returns, before any heartbeat, and its client is gone too.
#[test]
fn a_restore_that_forgets_where_file_ids_came_from_is_noticed_before_it_gives_out_any() {
    scenario(async |site| {
        let link = site.cluster(6).await;
        await_health(&link).await;
        sleep(seconds(5)).await;
        let copies = live_copies(site);
        make(&link, 0).await;
        restore(site, &copies).await;
        let link = site.link("m0").with_deadline(None);
        make(&link, 0).await;
        assert_eq!(era(&link), 1);
    });
}

/// Puts back the copies, with the whole disk of most servers, and leaves four servers switched off. Returns those four.
///
/// That is how things stand if only five had stored the last stamp: those four, and one that now has an old disk.
async fn restore_behind_an_old_disk(
    site: &mut Site,
    voters: &[String],
    copies: Vec<(String, Image)>,
) -> String {
    site.power_off(&everyone(site).join(" "));
    let mut silent = without(&everyone(site), &["m0"]);
    silent.sort_by_key(|name| voters.contains(name));
    silent.truncate(4);
    for (name, image) in copies {
        if silent.contains(&name) {
            site.world.node(&name).restore_directory(&image, "/node/voter");
        } else {
            site.world.node(&name).restore(image);
            site.start(&name).await;
        }
    }
    silent.join(" ")
}

fn live_copies(site: &Site) -> Vec<(String, Image)> {
    everyone(site).into_iter().map(|name| (name.clone(), site.world.node(&name).snapshot())).collect()
}

#[test]
fn one_old_disk_does_not_hide_from_a_bare_majority_where_file_ids_came_from() {
    scenario(async |site| {
        let link = site.cluster(9).await;
        await_health(&link).await;
        sleep(seconds(5)).await;
        let (seated, copies) = (voters(&link).await, live_copies(site));
        make(&link, 0).await;
        let silent = restore_behind_an_old_disk(site, &seated, copies).await;
        let link = site.link("m0").with_deadline(None);
        assert_eq!(count(&link).await, 0);
        assert!(timeout(seconds(200), make(&link, 1)).await.is_err(), "it took an id in the same era");
        let status = link.call(GetStatus).await.unwrap();
        assert!(status.findings[0].starts_with("opens and new files wait until 6 of the 9"), "{status:?}");
        assert_eq!(status.servers.iter().filter(|it| it.awaited).count(), 4);
        site.start(&silent).await;
        make(&link, 2).await;
        assert_eq!(era(&link), 1);
    });
}

#[test]
fn one_old_disk_does_not_hide_a_paused_opener_from_a_bare_majority() {
    scenario(async |site| {
        let link = site.cluster(9).await;
        await_health(&link).await;
        let opener = site.client("opener").await;
        let striping = Striping { buffered: Some(true), ..Default::default() };
        drop(opener.create_path("f", OpenOptions { striping, ..Default::default() }).await.unwrap());
        let id = opener.find(protocol::namespace::ROOT, b"f").await.unwrap().id;
        sleep(seconds(5)).await;
        let (seated, copies) = (voters(&link).await, live_copies(site));
        let _file = opener.open(id).await.unwrap();
        site.world.node("opener").pause();
        let silent = restore_behind_an_old_disk(site, &seated, copies).await;
        sleep(seconds(60)).await;
        let writer = site.client("writer").await;
        assert!(timeout(seconds(60), writer.open(id)).await.is_err(), "the opener would miss its writes");
        site.start(&silent).await;
        await_health(&link).await;
        let file = site.client("second").await.open(id).await.unwrap();
        assert!(file.buffering() != client::Buffering::Exclusive, "the opener would miss its writes");
    });
}

#[test]
fn one_old_disk_does_not_hide_an_open_that_exactly_half_have_stored() {
    scenario(async |site| {
        let link = site.cluster(10).await;
        await_health(&link).await;
        let opener = site.client("opener").await;
        let striping = Striping { buffered: Some(true), ..Default::default() };
        let id = opener.create_path("f", OpenOptions { striping, ..Default::default() }).await.unwrap().id();
        sleep(seconds(5)).await;
        let (seated, copies) = (voters(&link).await, live_copies(site));
        let _file = opener.open_for(id, client::namespace::Access::READ).await.unwrap();
        site.world.node("opener").pause();
        restore_behind_an_old_disk(site, &seated, copies).await;
        sleep(seconds(60)).await;
        let writer = site.client("writer").await;
        let file = writer.open(id).await.unwrap();
        for _ in 0..100 {
            assert_eq!(file.buffering(), client::Buffering::None, "the opener would miss its writes");
            sleep(seconds(1)).await;
        }
    });
}

/// It is also what a service sees that has been restored behind an old disk, so it gives no permit until it knows better.
#[test]
fn a_cluster_that_has_shrunk_to_three_servers_can_lose_one_beside_a_restart() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3").await;
        let link = site.link("m0").with_deadline(None);
        link.format(4, "2+1".parse().ok(), |_| {}).await.unwrap();
        let client = site.client_with("a", client::Options { buffered: true, ..Default::default() }).await;
        let file = client.create_path("f", OpenOptions::default()).await.unwrap();
        file.write(0, b"saved").await.unwrap();
        file.sync().await.unwrap();
        drop(file);
        let servers = link.call(GetStatus).await.unwrap().servers;
        let server = servers.iter().find(|it| it.address == "s3:1").unwrap().id;
        site.power_off("s3");
        sleep(seconds(200)).await;
        link.call(Retire { server, how: Retirement::Remove }).await.unwrap().unwrap();
        sleep(seconds(60)).await;

        site.power_off("s0 s2");
        sleep(seconds(8)).await;
        site.start("s0").await;
        let file = timeout(seconds(60), client.open_path("f")).await.expect("it needs no operator").unwrap();
        assert_eq!(file.read(0, 5).await.unwrap(), "saved");
        timeout(seconds(60), make(&link, 0)).await.expect("it needs no operator");

        assert_eq!(file.buffering(), client::Buffering::None);
        let findings = link.call(GetStatus).await.unwrap().findings;
        assert!(findings.iter().any(|it| it.contains("is buffered until 3 of the 3")), "{findings:?}");
        site.start("s2").await;
        while file.buffering() != client::Buffering::Exclusive {
            sleep(seconds(1)).await;
        }
    });
}

/// Only a restart can bring an old disk, so a new leader needs no more servers than the last.
#[test]
fn a_bare_majority_that_has_not_restarted_lets_a_new_leader_create() {
    scenario(async |site| {
        let link = site.cluster(9).await.with_deadline(None);
        site.power_off("s0");
        site.start("s0").await;
        await_health(&link).await;
        sleep(seconds(5)).await;
        let (seated, mut servers) = (voters(&link).await, without(&everyone(site), &["m0"]));
        servers.sort_by_key(|name| seated.contains(name));
        site.power_off(&format!("m0 {}", servers[..4].join(" ")));
        timeout(seconds(30), make(&link, 0)).await.expect("five of nine are enough");
    });
}

/// Six servers of twelve follow the restored service, and the other six serve with the old voters.
#[test]
fn force_is_refused_after_a_restore_while_the_old_voters_may_have_half_of_the_servers() {
    scenario(async |site| {
        let (_, old_link, new_link) = restore_beside_an_old_majority(site, 2, |_| {}).await;
        sleep(seconds(60)).await;
        let awaited =
            new_link.call(GetStatus).await.unwrap().servers.into_iter().find(|it| it.awaited).unwrap();
        for how in [Retirement::Remove, Retirement::Force] {
            let answer = new_link.call(Retire { server: awaited.id, how }).await.unwrap();
            assert!(matches!(answer, Err(DrainError::Minority { .. })), "{answer:?}");
        }
        assert!(timeout(seconds(30), make(&new_link, 1)).await.is_err(), "both sides serve");
        assert_eq!(names(&old_link).await, [0]);
    });
}

/// Seven of twelve follow the restored service, and force the rest out. The old voters must grant those no lease.
#[test]
fn the_old_voters_keep_no_server_serving_that_a_restored_service_has_forced_out() {
    scenario(async |site| {
        let (old_side, _, new_link) = restore_beside_an_old_majority(site, 0, |_| {}).await;
        sleep(seconds(30)).await;
        let name = old_side.iter().find(|name| name.starts_with('s')).unwrap();
        let castaway = site.nodes[name].id();
        new_link
            .call(Retire { server: castaway, how: Retirement::ForceTrustingClocks })
            .await
            .unwrap()
            .unwrap();
        let servers = client::Servers::new(
            &site.world.node("probe").boot(),
            site.key.clone().into(),
            Default::default(),
        );
        let size = protocol::store::Measure::size(protocol::FileId(1), Vec::new());
        let answer = servers.contact(castaway, &format!("{name}:1")).ask(size).await;
        assert!(
            matches!(answer, Err(client::RpcError::Refused(protocol::store::Refusal::NotReady))),
            "{answer:?}"
        );
    });
}

/// Seven of twelve follow the restored service, which forces the rest out. One of the seven then forgets that, and changes sides.
#[test]
fn a_blank_disk_does_not_give_the_old_voters_their_half_after_a_forced_removal() {
    for is_empty in [false, true] {
        scenario(async |site| {
            let mut old_disk = None;
            let copy = |site: &Site| old_disk = Some(site.world.node("s1").snapshot());
            let (mut old_side, old_link, new_link) = restore_beside_an_old_majority(site, 1, copy).await;
            sleep(seconds(30)).await;
            for name in old_side.iter().filter(|name| name.starts_with('s')) {
                let force = Retire { server: site.nodes[name].id(), how: Retirement::ForceTrustingClocks };
                new_link.call(force).await.unwrap().unwrap();
            }
            make(&new_link, 1).await;
            match is_empty {
                true => site.wipe("s1"),
                false => site.world.node("s1").restore_directory_alone(&old_disk.unwrap(), "/node"),
            }
            old_side.push("client2".into());
            partition(site, &old_side, World::mend);
            old_side.push("s1".into());
            partition(site, &old_side, World::cut);
            site.world.cut(&site.world.node("client3"), &site.world.node("s1"));
            site.start("s1").await;
            assert!(timeout(seconds(60), count(&old_link)).await.is_err(), "both sides answered");
        });
    }
}

/// Restarts these nodes under the key of a salvage, and gives a link that has it.
async fn salvage(site: &mut Site, link: &MetaLink, survivors: &str) -> MetaLink {
    site.key = transport::ClusterKey::from_bytes([7; 32]);
    link.call(Salvage { fingerprint: site.key.fingerprint() }).await.unwrap();
    site.start(survivors).await;
    let link = site.link(survivors).with_deadline(None);
    sleep(seconds(30)).await;
    link
}

#[test]
fn a_restore_that_only_a_client_can_show_is_noticed() {
    scenario(async |site| {
        let link = site.cluster(6).await.with_deadline(None);
        make(&link, 0).await;
        sleep(seconds(5)).await;
        let copies = live_copies(site);
        make(&link, 1).await;
        restore(site, &copies).await;
        assert_eq!((count(&link).await, era(&link)), (1, 1));
    });
}

/// Opens a file, and puts back copies from just before that. No heartbeat comes in between.
async fn forget_an_open(site: &mut Site, options: OpenOptions) -> (Client, client::Handle) {
    let link = site.cluster(6).await;
    await_health(&link).await;
    let opener = site.client("opener").await;
    drop(opener.create_path("f", options).await.unwrap());
    sleep(seconds(5)).await;
    let copies = live_copies(site);
    let file = opener.open_path("f").await.unwrap();
    site.world.node("opener").pause();
    restore(site, &copies).await;
    (opener, file)
}

#[test]
fn a_restore_that_forgets_only_an_open_does_not_let_its_file_be_freed() {
    scenario(async |site| {
        let (_opener, file) = forget_an_open(site, OpenOptions::default()).await;
        site.world.node("opener").resume();
        file.write(0, b"kept").await.unwrap();
        sleep(seconds(30)).await;
        site.client("remover").await.remove_path("f").await.unwrap();
        sleep(seconds(60)).await;
        assert_eq!(file.read(0, 4).await.unwrap(), "kept");
    });
}

#[test]
fn nobody_buffers_behind_the_back_of_a_paused_opener_that_a_restore_has_only_just_forgotten() {
    scenario(async |site| {
        let striping = Striping { buffered: Some(true), ..Default::default() };
        let _opener = forget_an_open(site, OpenOptions { striping, ..Default::default() }).await;
        sleep(seconds(60)).await;
        let file = site.client("writer").await.open_path("f").await.unwrap();
        assert!(file.buffering() != client::Buffering::Exclusive, "the opener would miss its writes");
    });
}

pub async fn download_backup(link: &MetaLink) -> Vec<u8> {
    let (view, mut backup) = (link.call(protocol::backup::BeginBackup).await.unwrap(), Vec::new());
    let mut download = meta::backup::Download::new(link.clone(), &view);
    while let Some(bytes) = download.next().await.unwrap() {
        backup.extend(bytes);
    }
    backup
}

/// Does what `stripeline recover` does with a backup. Every old voter loses its folder.
pub async fn recover_on_m0(site: &mut Site, backup: &[u8]) {
    for name in everyone(site) {
        site.world.node(&name).restore_directory(&Default::default(), "/node/voter");
    }
    let m0 = site.world.node("m0");
    let host = m0.boot();
    stripeline_node::recovery::install_backup(&host, "/node".as_ref(), backup, Default::default())
        .await
        .unwrap();
    m0.kill();
}

/// The old copy reaches only servers that have no voter, and whose directories are from before the group grew.
#[test]
fn an_old_copy_of_the_recovered_voter_that_meets_none_of_its_successors_does_not_outrank_them() {
    scenario(async |site| {
        let link = site.cluster(20).await.with_deadline(None);
        recover_on_m0(site, &download_backup(&link).await).await;
        let (all, lone) = (everyone(site), site.world.node("m0").snapshot());
        let identities =
            Vec::from_iter(all.iter().map(|it| site.world.node(it).contents("/node/identity").unwrap()));
        site.start(&all.join(" ")).await;
        await_voters(&link, |voters| voters.len() == 8).await;
        make(&link, 0).await;
        let seated = voters(&link).await;
        let others = without(&all, &Vec::from_iter(seated.iter().map(String::as_str)));

        site.power_off(&all.join(" "));
        site.world.node("m0").restore(lone);
        for (name, identity) in all.iter().zip(identities).filter(|(name, _)| others.contains(name)) {
            let node = site.world.node(name);
            let disk = node.boot().open_disk("/node".as_ref()).unwrap();
            for copy in ["identity", "identity.spare"] {
                let file = disk.open(copy, host::Access::Cached).unwrap();
                file.set_length(0).and(file.write_at(0, &identity)).and(file.sync()).unwrap();
            }
            node.kill();
        }
        site.start(&format!("m0 {}", others.join(" "))).await;
        let stranger = site.link("m0").with_deadline(None);
        assert!(timeout(seconds(90), count(&stranger)).await.is_err(), "the old copy served");
        site.start(&seated[1..].join(" ")).await;
        assert_eq!(timeout(seconds(60), count(&link)).await, Ok(1));
    });
}

/// Loses these servers one at a time, each once the last has been rebuilt elsewhere. Nobody removes them.
async fn lose_in_turn(site: &Site, link: &MetaLink, names: &[String]) {
    for name in names {
        site.power_off(name);
        sleep(seconds(10)).await;
        timeout(seconds(10), count(link)).await.expect("names are served");
        await_health(link).await;
    }
}

#[test]
fn names_outlive_the_loss_of_most_servers_one_at_a_time() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4 s5 s6 s7 s8 s9 s10").await;
        let link = site.link("m0");
        link.format(11, Some("2+2".parse().unwrap()), |_| {}).await.unwrap();
        lose_in_turn(site, &link, &Vec::from_iter((0..6).map(|number| format!("s{number}")))).await;
        make(&link, 0).await;
    });
}

#[test]
fn names_soon_cease_to_wait_for_a_server_that_has_become_a_little_slow() {
    scenario(async |site| {
        let link = site.cluster(12).await;
        let usual_time = async || {
            let mut times = Vec::new();
            for _ in 0..21 {
                let began = Instant::now();
                count(&link).await;
                times.push(began.elapsed());
            }
            times.sort();
            times[10]
        };
        let (healthy, seated) = (usual_time().await, voters(&link).await);
        for name in everyone(site).iter().filter(|it| !seated.contains(it)) {
            site.world.node(name).set_link_latency(Some(Latency { usual: 8, ..Latency::QUICK }));
            let slowed = usual_time().await;
            assert!(slowed <= healthy * 2, "{slowed:?} against {healthy:?}");
        }
    });
}

/// The service has gone on without six of its eleven servers. They are most of those that the copies list, but have no
/// seats any more, so they must not let a second service begin.
#[test]
fn servers_that_were_rebuilt_elsewhere_let_no_restored_service_begin() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4 s5 s6 s7 s8 s9 s10").await;
        let link = site.link("m0");
        link.format(11, Some("2+2".parse().unwrap()), |_| {}).await.unwrap();
        let (all, seated) = (everyone(site), voters(&link).await);
        let copies = cold_copies(site, &seated[..7]);
        site.start(&all.join(" ")).await;
        await_health(&link).await;
        lose_in_turn(site, &link, &seated[1..7]).await;
        site.power_off("m0");
        count(&link).await;

        let mut old_side = without(&all, &Vec::from_iter(seated[..7].iter().map(String::as_str)));
        old_side.push("client1".into());
        partition(site, &old_side, World::cut);
        for (name, image) in &copies {
            site.world.node(name).restore_directory(image, "/node/voter");
            site.start(name).await;
        }
        let new_link = site.link("m0").with_deadline(None);
        old_side.iter().for_each(|name| site.world.cut(&site.world.node("client2"), &site.world.node(name)));
        let has_begun = timeout(seconds(60), make(&new_link, 1)).await.is_ok();
        assert!(!has_begun || timeout(seconds(30), make(&link, 2)).await.is_err(), "both sides made names");
    });
}

#[test]
fn a_restored_service_serves_names_once_most_servers_have_registered_or_been_removed() {
    scenario(async |site| {
        let link = site.cluster(14).await.with_deadline(None);
        make(&link, 0).await;
        let (all, seated) = (everyone(site), voters(&link).await);
        let copies = cold_copies(site, &seated);
        site.start(&all.join(" ")).await;
        make(&link, 1).await;
        sleep(seconds(2)).await;

        restore(site, &copies).await;
        assert!(timeout(seconds(60), count(&link)).await.is_err(), "seven of fourteen were enough");
        let finding = link.call(GetStatus).await.unwrap().findings.remove(0);
        assert!(finding.starts_with("names wait until 9 of the 14 storage servers"), "{finding}");
        let lost = Vec::from_iter(all.iter().filter(|name| !seated.contains(name)));
        let force = Retire { server: site.nodes[lost[0]].id(), how: Retirement::Force };
        assert_eq!(
            link.call(force.clone()).await.unwrap(),
            Err(DrainError::Minority { up: 7, needed: 8, all: 14 })
        );
        site.start(lost[1]).await;
        assert!(timeout(seconds(30), count(&link)).await.is_err(), "one old disk would be too many");
        link.call(Retire { how: Retirement::ForceTrustingClocks, ..force }).await.unwrap().unwrap();
        assert_eq!(timeout(seconds(10), count(&link)).await, Ok(1));
    });
}

pub async fn members(link: &MetaLink, group: GroupId) -> Vec<String> {
    let group = link.call(FetchGroups(vec![group])).await.unwrap().remove(0);
    group.members.iter().map(|member| member.address.replace(":1", "")).collect()
}

async fn read(client: &Client, path: &str) -> Option<Vec<u8>> {
    Some(client.open_path(path).await.ok()?.read(0, 3).await.ok()?.into())
}

/// A group is A, B, C and D in the copies. Two others then replace C and D, and take an overwrite. After the restore C and
/// D are back, A has forgotten (and B too, with two `losses`), and all who know better are late. Returns the file's path, and
/// the late nodes.
async fn restore_stale_members(site: &mut Site, losses: usize, is_empty: bool) -> (String, Vec<String>) {
    site.start("m0 s0 s1 s2 s3 s4 s5 s6 s7 s8 s9 s10 s11").await;
    let link = site.link("m0");
    link.format(12, Some("2+2".parse().unwrap()), |_| {}).await.unwrap();
    let (all, seated, writer) = (everyone(site), voters(&link).await, site.client("writer").await);
    let options =
        OpenOptions { striping: Striping { count: Some(1), ..Default::default() }, ..Default::default() };
    let mut paths = (0..).map(|number| format!("file{number}"));
    let (path, file, original) = loop {
        let path = paths.next().unwrap();
        let file = writer.create_path(&path, options).await.unwrap();
        let mut original = members(&link, file.layout().first_group()).await;
        original.sort_by_key(|name| seated.contains(name));
        if !seated.contains(&original[1]) {
            break (path, file, original);
        }
    };
    let [_, _, c, d] = &original[..] else { panic!("{original:?}") };
    let forgetful = &original[..losses];
    file.write(0, b"old").await.unwrap();
    sleep(seconds(5)).await;
    let (copies, old_disks) = (cold_copies(site, &seated), cold_copies(site, forgetful));

    site.start(&all.join(" ")).await;
    await_health(&link).await;
    site.power_off(&format!("{c} {d}"));
    let mut informed = original.clone();
    while informed.contains(c) || informed.contains(d) {
        sleep(seconds(10)).await;
        informed = members(&link, file.layout().first_group()).await;
    }
    await_health(&link).await;
    file.write(0, b"new").await.unwrap();
    sleep(seconds(5)).await;

    site.power_off(&format!("writer {}", all.join(" ")));
    for (name, old_disk) in old_disks {
        site.world.node(&name).restore(if is_empty { Default::default() } else { old_disk });
    }
    for name in all.iter().filter(|name| !forgetful.contains(name)) {
        let copy = copies.iter().find(|(copied, _)| copied == name).map(|(_, image)| image.clone());
        site.world.node(name).restore_directory(&copy.unwrap_or_default(), "/node/voter");
    }
    let (late, early): (Vec<_>, Vec<_>) =
        all.iter().cloned().partition(|it| informed.contains(it) && !forgetful.contains(it));
    site.start(&early.join(" ")).await;
    sleep(seconds(200)).await;
    (path, late)
}

#[test]
fn one_old_or_empty_disk_does_not_bring_back_a_groups_stale_members() {
    for is_empty in [false, true] {
        scenario(async |site| {
            let (path, late) = restore_stale_members(site, 1, is_empty).await;
            let reader = site.client("reader").await;
            assert_eq!(read(&reader, &path).await, None);
            site.start(&late.join(" ")).await;
            assert_eq!(read(&reader, &path).await.unwrap(), b"new");
        });
    }
}

#[test]
fn two_old_disks_do_not_bring_back_a_groups_stale_members() {
    scenario(async |site| {
        let (path, late) = restore_stale_members(site, 2, false).await;
        let reader = site.client("reader").await;
        assert_eq!(read(&reader, &path).await, None);
        let status = site.link("m0").call(GetStatus).await.unwrap();
        let awaited = status.servers.iter().filter(|it| it.awaited).map(|it| it.address.replace(":1", ""));
        assert_eq!(BTreeSet::from_iter(awaited), BTreeSet::from_iter(late.clone()));
        site.start(&late.join(" ")).await;
        assert_eq!(read(&reader, &path).await.unwrap(), b"new");
    });
}

/// Every server that registers tells of the newcomer again, and the last does so after the newcomer has been removed.
#[test]
fn a_server_that_is_removed_after_a_restore_is_not_awaited_again() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3 s4 s5").await;
        let link = site.link("m0").with_deadline(None);
        link.format(6, Some("2+2".parse().unwrap()), |_| {}).await.unwrap();
        await_health(&link).await;
        let founders = everyone(site);
        let copies = cold_copies(site, &founders);
        site.start(&founders.join(" ")).await;
        await_health(&link).await;
        site.start("s6").await;
        sleep(seconds(30)).await;
        lose_in_turn(site, &link, &["s6".into()]).await;

        restore(site, &copies).await;
        site.power_off("s5");
        sleep(seconds(60)).await;
        let removal = Retire { server: site.nodes["s6"].id(), how: Retirement::Force };
        link.call(removal).await.unwrap().unwrap();
        sleep(seconds(10)).await;
        site.start("s5").await;
        timeout(seconds(300), await_health(&link)).await.expect("every server is up or removed");
        sleep(seconds(10)).await;
        assert_eq!(link.call(GetStatus).await.unwrap().servers.len(), 6);
    });
}

/// Two servers are dead. The copies that are put back by hand are from before one of them joined.
#[test]
fn the_default_code_on_twelve_servers_is_restored_beside_dead_servers_with_no_operator() {
    for is_by_hand in [false, true] {
        scenario(async |site| {
            site.without_long_grace();
            let link = site.cluster(12).await.with_deadline(None);
            let file = site.client("writer").await.create_path("f", Default::default()).await.unwrap();
            file.write_all(0, b"old").await.unwrap();
            await_health(&link).await;
            let founders = everyone(site);
            let copies = cold_copies(site, &founders);
            site.start(&founders.join(" ")).await;
            await_health(&link).await;
            site.start("s12").await;
            sleep(seconds(30)).await;
            lose_in_turn(site, &link, &["s12".into()]).await;
            file.write_all(0, b"new").await.unwrap();
            site.power_off("writer");

            if is_by_hand {
                restore(site, &copies).await;
            } else {
                recover_on_m0(site, &download_backup(&link).await).await;
                site.start(&founders.join(" ")).await;
            }
            site.power_off("s3");
            timeout(seconds(600), await_health(&link)).await.expect("it mends itself");
            assert_eq!(era(&link), 1);
            assert_eq!(read(&site.client("reader").await, "f").await.unwrap(), b"new");
        });
    }
}

/// One of three servers is off while another joins and takes its seats. The other two then get old disks, and the
/// metadata is restored. No disk that runs has heard of the newcomer.
#[test]
fn a_server_joins_only_once_three_have_stored_its_name_so_two_old_disks_cannot_hide_it() {
    scenario(async |site| {
        site.start("m0 s0 s1 s2 s3").await;
        let link = site.link("m0").with_deadline(None);
        link.format(4, Some("1+2".parse().unwrap()), |_| {}).await.unwrap();
        let file = site.client("writer").await.create_path("f", Default::default()).await.unwrap();
        file.write_all(0, b"old").await.unwrap();
        site.power_off("s3");
        sleep(seconds(200)).await;
        link.call(Retire { server: site.nodes["s3"].id(), how: Retirement::Remove }).await.unwrap().unwrap();
        sleep(seconds(60)).await;
        let founders = without(&everyone(site), &["s3"]);
        let copies = live_copies(site);
        site.power_off("s2");
        site.start("s4").await;
        sleep(seconds(120)).await;
        let status = link.call(GetStatus).await.unwrap();
        assert!(
            status.findings[0].starts_with("new storage servers wait until 3 of the 3"),
            "{:?}",
            status.findings
        );
        site.start("s2").await;
        while !link.call(GetStatus).await.unwrap().servers.iter().any(|it| it.address == "s4:1") {
            sleep(seconds(1) / 10).await;
        }
        site.power_off("s2");
        while members(&link, file.layout().first_group()).await.contains(&"s2".into()) {
            sleep(seconds(10)).await;
        }
        file.write_all(0, b"new").await.unwrap();

        site.power_off(&format!("writer client1 {}", everyone(site).join(" ")));
        for (name, image) in copies {
            match name.as_str() {
                "s0" | "s1" => site.world.node(&name).restore(image),
                _ => site.world.node(&name).restore_directory(&image, "/node/voter"),
            }
        }
        site.start(&founders.join(" ")).await;
        sleep(seconds(60)).await;
        let link = site.link("m0 s0 s1 s2").with_deadline(None);
        let servers = link.call(GetStatus).await.unwrap().servers;
        assert!(
            servers.iter().any(|it| it.address == "s4:1" && it.awaited),
            "nobody waits for the server that joined"
        );
        assert!(timeout(seconds(30), count(&link)).await.is_err(), "the stale members serve");
    });
}
