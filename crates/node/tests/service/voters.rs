//! Voters that come back from a power cut, or with a history that a restore has undone.

use client::{GiveUpError, MetaLink, VoterState};
use cue::Cue;
use protocol::cluster::{GetStatus, Retire, Retirement};
use protocol::namespace::{Cookie, List, MAX_PAGE, ROOT};
use protocol::status::Health;
use simhost::{Image, Node, World};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, await_voters, count, make, make_all, scenario, seconds, voters};

pub fn everyone(site: &Site) -> Vec<String> {
    site.nodes.keys().cloned().collect()
}

pub fn without(names: &[String], left_out: &[&str]) -> Vec<String> {
    names.iter().filter(|name| !left_out.contains(&name.as_str())).cloned().collect()
}

/// Cuts the power of every node, and copies the disks of these.
pub fn cold_copies(site: &Site, names: &[String]) -> Vec<(String, Image)> {
    site.power_off(&everyone(site).join(" "));
    names.iter().map(|name| (name.clone(), site.world.node(name).snapshot())).collect()
}

/// Cuts the power of every node, and starts these from the copies of their voters.
pub async fn restore(site: &mut Site, copies: &[(String, Image)]) {
    site.power_off(&everyone(site).join(" "));
    for (name, image) in copies {
        site.world.node(name).restore_directory(image, "/node/voter");
        site.start(name).await;
    }
}

/// Raises the term by several elections.
async fn hold_elections(site: &mut Site, link: &MetaLink, names: &[String]) {
    for _ in 0..4 {
        site.power_off(&names.join(" "));
        site.start(&names.join(" ")).await;
        await_leader(link, "m0").await;
    }
}

pub async fn names(link: &MetaLink) -> Vec<u32> {
    let listed = link.call(List { directory: ROOT, after: Cookie::DOT_DOT, limit: MAX_PAGE }).await;
    let listed = listed.unwrap().unwrap().into_iter();
    let mut names: Vec<_> = listed.map(|it| str::from_utf8(&it.name).unwrap().parse().unwrap()).collect();
    names.sort();
    names
}

pub async fn await_health(link: &MetaLink) {
    while !link.call(GetStatus).await.is_ok_and(|status| status.health == Health::Ok && status.voters_whole) {
        sleep(seconds(1)).await;
    }
}

#[test]
fn twelve_servers_outlive_a_power_cut_that_destroys_the_metadata_node_and_a_voter() {
    for returns_empty in [false, true] {
        scenario(async |site| {
            let link = site.cluster(12).await;
            make_all(&link, 0..19).await;
            let file = site.client("writer").await.create_path("19", Default::default()).await.unwrap();
            file.write_all(0, &[1; 300_000]).await.unwrap();
            let (all, lost) = (everyone(site), voters(&link).await.remove(1));
            site.power_off(&format!("writer {}", all.join(" ")));
            site.wipe(&format!("m0 {lost}"));
            let starters = if returns_empty { all } else { without(&all, &["m0", &lost]) };
            site.start(&starters.join(" ")).await;
            assert_eq!(timeout(seconds(15), count(&link)).await, Ok(20));

            let mended = async {
                await_health(&link).await;
                await_voters(&link, |voters| {
                    voters.len() == 8 && voters.iter().all(|it| starters.contains(it))
                })
                .await;
            };
            timeout(seconds(180), mended).await.expect("it mends itself");
            if !returns_empty {
                // A new client knows no other address.
                site.start("m0").await;
            }
            await_leader(&link, "m0").await;
            let file = site.client("reader").await.open_path("19").await.unwrap();
            assert!(Vec::from(file.read(0, 300_000).await.unwrap()) == [1; 300_000]);
        });
    }
}

/// The seat that is changing hands is the lost server's, or that of one which is being drained.
#[test]
fn twelve_servers_outlive_that_power_cut_in_the_middle_of_a_change_of_voters() {
    for is_draining in [false, true] {
        scenario(async |site| {
            let link = site.cluster(12).await;
            make_all(&link, 0..20).await;
            let (all, seated) = (everyone(site), voters(&link).await);
            let unseat = async {
                if is_draining {
                    let drain = Retire { server: site.nodes[&seated[2]].id(), how: Retirement::Drain };
                    link.call(drain).await.unwrap().unwrap();
                } else {
                    site.power_off(&seated[1]);
                }
            };
            sleep(seconds(5)).await;
            tokio::join!(biased; site.world.next_rare(Cue::VotersChanged), unseat);
            sleep(site.world.dice().millis(0..=20)).await;
            site.power_off(&all.join(" "));
            site.start(&without(&all, &["m0", &seated[1]]).join(" ")).await;
            assert_eq!(timeout(seconds(45), count(&link)).await, Ok(20));
        });
    }
}

#[test]
fn a_small_cluster_names_the_voters_that_it_awaits_and_goes_on_once_they_are_given_up() {
    for (servers, lost) in [(5, &["m0", "s0"][..]), (4, &["s0"])] {
        scenario(async |site| {
            let link = site.cluster(servers).await;
            make_all(&link, 0..20).await;
            let addresses = Vec::from_iter(lost.iter().map(|name| format!("{name}:1")));
            assert!(matches!(link.give_up_voters(&addresses, true).await, Err(GiveUpError::Leads(_))));
            let all = everyone(site);
            site.power_off(&all.join(" "));
            site.start(&without(&all, lost).join(" ")).await;
            sleep(seconds(120)).await;

            let outage = link.inspect_voters().await.outage().expect("no leader is elected");
            let command = format!("`stripeline server give-up --force {}`", addresses.join(" "));
            assert!(outage.advice().iter().any(|step| step.contains(&command)), "{:?}", outage.advice());
            assert!(matches!(
                link.give_up_voters(&["s1:1".into()], true).await,
                Err(GiveUpError::NotMissing(_))
            ));
            link.give_up_voters(&addresses, true).await.unwrap();
            assert_eq!(timeout(seconds(15), count(&link)).await, Ok(20));
        });
    }
}

/// Of four voters, `s3` misses ten names, `s1` and `s2` forget them, and `s0` is left off with the only copy.
async fn leave_the_only_copy_on_s0(site: &mut Site) -> MetaLink {
    let link = site.cluster(4).await;
    await_voters(&link, |voters| voters == ["s0", "s1", "s2", "s3"]).await;
    make_all(&link, 0..10).await;
    let copies = cold_copies(site, &["s1", "s2", "s3"].map(String::from));
    site.start("s0 s1 s2 s3").await;
    make_all(&link, 10..20).await;
    sleep(seconds(2)).await;
    restore(site, &copies).await;
    link.with_deadline(None)
}

#[test]
fn a_voter_whose_copy_still_exists_is_not_given_up_without_force() {
    const FOLDER: &str = "/node/voter";
    /// Makes one node's folder say that it is another's.
    fn misplace(site: &Site, owner: &str, under: &str) {
        let mut files = site.world.node(owner).files().into_iter();
        let name = files.find_map(|(path, _)| Some(path.strip_prefix("/node/voter/owner-")?.to_owned()));
        let node = site.world.node(under);
        let folder = node.boot().open_disk(FOLDER.as_ref()).unwrap();
        folder.open(&format!("owner-{}", name.unwrap()), host::Access::Cached).unwrap();
        folder.sync().unwrap();
        node.kill();
    }
    type Harm = fn(&Site);
    let harms: [(&str, Harm); 4] = [
        ("cannot use its `voter` folder", |site| site.world.node("s0").fail_writes(1.0)),
        ("and not the `voter` folder", |site| misplace(site, "s1", "s0")),
        // Its disk is mounted under another node, and it is left with an empty folder.
        ("and not the `voter` folder", |site| {
            misplace(site, "s0", "m0");
            site.world.node("s0").restore_directory(&Image::default(), FOLDER);
        }),
        ("damaged-N", |_| {}),
    ];
    for (nth, (symptom, harm)) in harms.into_iter().enumerate() {
        scenario(async |site| {
            let (link, s0) = (leave_the_only_copy_on_s0(site).await, site.world.node("s0"));
            let (disk, missing) = (s0.snapshot(), ["s0:1".to_owned()]);
            harm(site);
            if symptom == "damaged-N" {
                engine::Engine::set_aside(&s0.boot(), FOLDER.as_ref()).await.unwrap();
                s0.kill();
            }
            site.start_knowing("s0", "m0 s1").await;
            site.start("m0").await;
            sleep(seconds(60)).await;

            let outage = link.inspect_voters().await.outage().expect("no leader is elected");
            assert_eq!(outage.voters[0].1 == VoterState::Empty, nth == 2, "{outage:?}");
            let advice = outage.advice().join("; ");
            assert!(advice.contains(symptom) && advice.contains("give-up --force s0:1"), "{advice}");
            assert!(matches!(link.give_up_voters(&missing, false).await, Err(GiveUpError::CopyMayExist(..))));
            assert!(timeout(seconds(60), count(&link)).await.is_err());
            if site.world.dice().chance(0.3) {
                link.give_up_voters(&missing, true).await.unwrap();
                timeout(seconds(30), link.call(GetStatus)).await.expect("a leader is elected").unwrap();
                // That was a restore, after which three servers of four are too few.
                sleep(seconds(30)).await;
                for server in link.call(GetStatus).await.unwrap().servers.iter().filter(|it| it.awaited) {
                    assert_eq!(server.address, missing[0]);
                    link.call(Retire { server: server.id, how: Retirement::ForceTrustingClocks })
                        .await
                        .unwrap()
                        .unwrap();
                }
                assert_eq!(timeout(seconds(30), count(&link)).await, Ok(10));
                return;
            }
            s0.fail_writes(0.0);
            s0.restore(disk);
            site.start("s0").await;
            assert_eq!(timeout(seconds(30), count(&link)).await, Ok(20));
        });
    }
}

#[test]
fn a_voter_that_is_silent_or_on_a_bare_mount_point_is_not_given_up_without_force() {
    for is_silent in [false, true] {
        scenario(async |site| {
            let link = leave_the_only_copy_on_s0(site).await;
            let disk = site.world.node("s0").snapshot();
            if !is_silent {
                site.wipe("s0");
                site.start_knowing("s0", "m0 s1").await;
            }
            site.start("m0").await;
            sleep(seconds(60)).await;
            let answer = link.give_up_voters(&["s0:1".into()], false).await;
            sleep(seconds(60)).await;

            if !is_silent {
                site.power_off("s0");
                site.world.node("s0").restore(disk);
            }
            site.start("s0").await;
            assert_eq!(timeout(seconds(120), count(&link)).await, Ok(20));
            assert!(matches!(answer, Err(GiveUpError::MayLoseChanges)), "{answer:?}");
        });
    }
}

#[test]
fn a_voter_that_answers_after_it_was_given_up_is_waited_for_again() {
    scenario(async |site| {
        let link = leave_the_only_copy_on_s0(site).await;
        sleep(seconds(60)).await;
        let [s0, others @ ..] = ["s0", "s1", "s2", "s3"].map(|name| site.world.node(name));
        let pairs = || others.iter().flat_map(|from| others.iter().map(move |to| (from, to)));
        pairs().for_each(|(from, to)| site.world.cut(from, to));
        link.give_up_voters(&["s0:1".into()], true).await.unwrap();
        // It answers each of the others in turn, so it never has the votes to win.
        let world = site.world.clone();
        let path = |other, change: fn(&World, &Node, &Node)| {
            change(&world, &s0, other);
            change(&world, other, &s0);
        };
        others.iter().for_each(|other| path(other, World::cut));
        site.start("s0").await;
        for other in &others {
            path(other, World::mend);
            sleep(seconds(12)).await;
            path(other, World::cut);
        }
        pairs().for_each(|(from, to)| site.world.mend(from, to));
        assert!(timeout(seconds(60), count(&link)).await.is_err());
        others.iter().for_each(|other| path(other, World::mend));
        assert_eq!(timeout(seconds(60), count(&link)).await, Ok(20));
    });
}

#[test]
fn the_service_outlives_as_many_voting_servers_as_the_code_does() {
    for (code, servers, parity) in [("4+3", 10, 3), ("4+4", 13, 4)] {
        scenario(async |site| {
            site.start("m0").await;
            site.start(&Vec::from_iter((0..servers).map(|number| format!("s{number}"))).join(" ")).await;
            let link = site.link("m0");
            link.format(servers, Some(code.parse().unwrap()), |_| {}).await.unwrap();
            make_all(&link, 0..5).await;
            site.power_off(&voters(&link).await[1..=parity].join(" "));
            assert_eq!(timeout(seconds(10), count(&link)).await, Ok(5));
        });
    }
}

/// Five of six voters are restored while the sixth is down. Its term is above theirs, below it, or much the same.
#[test]
fn a_voter_that_missed_a_restore_is_made_anew_whatever_its_term() {
    for (elections_before, elections_after) in [(true, false), (false, true), (false, false)] {
        scenario(async |site| {
            let link = site.cluster(5).await;
            make(&link, 0).await;
            let (all, rest) = (everyone(site), without(&everyone(site), &["s4"]));
            let copies = cold_copies(site, &rest);
            site.start(&all.join(" ")).await;
            if elections_before {
                hold_elections(site, &link, &all).await;
            }
            make_all(&link, 100..110).await;
            sleep(seconds(2)).await;

            restore(site, &copies).await;
            make_all(&link, 1..5).await;
            if elections_after {
                hold_elections(site, &link, &rest).await;
            }
            // It returns to an election, which it would win if its log counted.
            site.power_off("m0");
            site.start("s4 m0").await;
            timeout(seconds(120), await_health(&link)).await.expect("the voters are whole again");
            assert!(site.world.node("s4").files().iter().any(|(path, _)| path.contains("voter/damaged")));
            site.power_off("m0 s0");
            assert_eq!(timeout(seconds(20), names(&link)).await, Ok(Vec::from_iter(0..5)));
        });
    }
}

/// Has a server that is no voter in the copies take a seat and see some names made, and then restores the copies.
/// Returns that server, which is down, and the one whose seat it took.
async fn leave_a_former_voter_behind(site: &mut Site, link: &MetaLink, raise_term: bool) -> (String, String) {
    make(link, 0).await;
    let (all, seated) = (everyone(site), voters(link).await);
    let spare = all.iter().find(|name| !seated.contains(name)).unwrap().clone();
    let (leaver, copies) = (seated[1].clone(), cold_copies(site, &seated));
    let stayers = without(&all, &[&leaver]);
    site.start(&stayers.join(" ")).await;
    await_voters(link, |voters| voters.contains(&spare)).await;
    if raise_term {
        hold_elections(site, link, &stayers).await;
    }
    make_all(link, 100..105).await;
    sleep(seconds(2)).await;
    restore(site, &copies).await;
    await_leader(link, "m0").await;
    (spare, leaver)
}

#[test]
fn a_former_voter_that_is_seated_again_does_not_depose_the_leader_with_its_old_vote() {
    scenario(async |site| {
        let link = site.cluster(6).await;
        let (spare, leaver) = leave_a_former_voter_behind(site, &link, true).await;
        // A restored service changes nothing until the caches that it has forgotten have run out. That is no election.
        sleep(protocol::namespace::CACHE_TERM_AT_LEADER).await;
        site.start(&spare).await;
        site.power_off(&leaver);
        for name in 200..400 {
            timeout(seconds(1) / 2, make(&link, name)).await.expect("there is no election");
            sleep(seconds(1) / 10).await;
        }
        assert!(voters(&link).await.contains(&spare));
    });
}

#[test]
fn a_former_voter_that_is_seated_again_keeps_nothing_that_a_restore_undid() {
    scenario(async |site| {
        let link = site.cluster(6).await;
        let (spare, leaver) = leave_a_former_voter_behind(site, &link, false).await;
        make_all(&link, 1..8).await;
        site.start(&spare).await;
        site.power_off(&leaver);
        timeout(seconds(25), await_voters(&link, |voters| voters.contains(&spare))).await.unwrap();
        site.start(&leaver).await;
        await_health(&link).await;
        // The others cannot reach one another, so only the former voter can win.
        let others = Vec::from_iter(without(&everyone(site), &[&spare]).iter().map(|it| site.world.node(it)));
        others.iter().for_each(|from| others.iter().for_each(|to| site.world.cut(from, to)));
        site.power_off("m0");
        await_leader(&link, &spare).await;
        assert_eq!(names(&link).await, Vec::from_iter(0..8));
    });
}
