//! What a restored service may serve, while some of those who remember are out of its reach.

use client::namespace::{OpenOptions, Striping};
use client::{Client, MetaLink};
use protocol::GroupId;
use protocol::cluster::{FetchGroups, GetStatus, Retire, Retirement};
use simhost::World;
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_voters, count, make, scenario, seconds, voters};
use crate::voters::{await_health, cold_copies, everyone, names, restore};

fn partition(site: &Site, these: &[String], change: fn(&World, &simhost::Node, &simhost::Node)) {
    for (inside, outside) in
        these.iter().flat_map(|it| everyone(site).into_iter().map(move |other| (it, other)))
    {
        if !these.contains(&outside) {
            change(&site.world, &site.world.node(inside), &site.world.node(&outside));
            change(&site.world, &site.world.node(&outside), &site.world.node(inside));
        }
    }
}

/// The copies are from when four servers were all the voters. The cluster has grown since, and the leader and four other
/// servers are a majority of the present voters. They are cut off while the copies are put back.
#[test]
fn an_old_majority_answers_nothing_once_a_restored_service_has() {
    for old_side_restarts in [false, true] {
        scenario(async |site| {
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

            let old_voters = old_side.join(" ");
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
            make(&new_link, 1).await;
            if old_side_restarts {
                for name in old_voters.split(' ') {
                    site.power_off(name);
                    site.start(name).await;
                    sleep(seconds(5)).await;
                }
            }

            let old_link = old_link.with_deadline(None);
            assert!(timeout(seconds(30), count(&old_link)).await.is_err(), "the old side answered");
            assert!(timeout(seconds(30), make(&old_link, 2)).await.is_err(), "the old side made a name");
            let finding = old_link.call(GetStatus).await.unwrap().findings.remove(0);
            assert!(finding.starts_with("names wait until 6 of the 12 storage servers"), "{finding}");
            assert_eq!(names(&new_link).await, [0, 1]);
        });
    }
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
        assert!(finding.starts_with("names wait until 8 of the 14 storage servers"), "{finding}");
        let lost = all.iter().find(|name| !seated.contains(name)).unwrap();
        link.call(Retire { server: site.nodes[lost].id(), how: Retirement::Force }).await.unwrap().unwrap();
        assert_eq!(timeout(seconds(10), count(&link)).await, Ok(1));
    });
}

async fn members(link: &MetaLink, group: GroupId) -> Vec<String> {
    let group = link.call(FetchGroups(vec![group])).await.unwrap().remove(0);
    group.members.iter().map(|member| member.address.replace(":1", "")).collect()
}

async fn read(client: &Client, path: &str) -> Option<Vec<u8>> {
    Some(client.open_path(path).await.ok()?.read(0, 3).await.ok()?.into())
}

/// A group is A, B, C and D in the copies. Two others then replace C and D, and take an overwrite. After the restore C and
/// D are back, A has forgotten, and all who know better are late.
#[test]
fn one_old_or_empty_disk_does_not_bring_back_a_groups_stale_members() {
    for is_empty in [false, true] {
        scenario(async |site| {
            site.start("m0 s0 s1 s2 s3 s4 s5 s6 s7 s8 s9 s10 s11").await;
            let link = site.link("m0");
            link.format(12, Some("2+2".parse().unwrap()), |_| {}).await.unwrap();
            let (all, seated, writer) = (everyone(site), voters(&link).await, site.client("writer").await);
            let options = OpenOptions {
                striping: Striping { count: Some(1), ..Default::default() },
                ..Default::default()
            };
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
            let [a, _, c, d] = &original[..] else { panic!("{original:?}") };
            file.write(0, b"old").await.unwrap();
            sleep(seconds(5)).await;
            let (copies, old_disk) = (cold_copies(site, &seated), site.world.node(a).snapshot());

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
            site.world.node(a).restore(if is_empty { Default::default() } else { old_disk });
            for name in all.iter().filter(|name| *name != a) {
                let copy = copies.iter().find(|(copied, _)| copied == name).map(|(_, image)| image.clone());
                site.world.node(name).restore_directory(&copy.unwrap_or_default(), "/node/voter");
            }
            let (late, early): (Vec<_>, Vec<_>) =
                all.iter().cloned().partition(|it| informed.contains(it) && it != a);
            site.start(&early.join(" ")).await;
            sleep(seconds(200)).await;
            let reader = site.client("reader").await;
            assert_eq!(read(&reader, &path).await, None);
            site.start(&late.join(" ")).await;
            assert_eq!(read(&reader, &path).await.unwrap(), b"new");
        });
    }
}
