//! `fsck` passes only files that can be read whole, and `status` calls an outage what it is.

use client::namespace::Striping;
use client::{Client, Handle, MetaLink};
use protocol::GroupId;
use protocol::cluster::{AcceptLosses, AddCode, GetStatus, ListGroups, RemoveCode, Retire, Retirement};
use protocol::status::Health;
use tokio::time::sleep;

use crate::forgotten::{cluster, go_back, load, save, save_striped};
use crate::restores::{download_backup, members, recover_on_m0};
use crate::site::{Site, scenario, seconds};
use crate::voters::{await_health, everyone, without};

/// Checks the whole file system.
pub async fn check(site: &Site) -> fsck::Report {
    fsck::check(&site.client("checker").await, "/", |_| {}).await.unwrap()
}

/// Has a write return that only three members of its group hold, and then loses those. Returns their names.
async fn lose_a_write(site: &mut Site, link: &MetaLink, file: Handle, offset: u64) -> Vec<String> {
    let mut lost = members(link, group_at(&file, offset)).await;
    let survivor = lost.pop().unwrap();
    site.power_off(&survivor);
    file.write_all(offset, b"lost").await.unwrap();
    site.power_off(&format!("writer {}", lost.join(" ")));
    site.start(&survivor).await;
    lost
}

fn group_at(file: &Handle, offset: u64) -> GroupId {
    file.layout().piece_at(offset).group
}

async fn recover_without(site: &mut Site, backup: &[u8], lost: &[String]) {
    recover_on_m0(site, backup).await;
    site.start(&without(&everyone(site), &Vec::from_iter(lost.iter().map(String::as_str))).join(" ")).await;
}

async fn force_out(site: &Site, link: &MetaLink, names: &[String]) {
    sleep(seconds(20)).await;
    for name in names {
        let force = Retire { server: site.nodes[name].id(), how: Retirement::ForceTrustingClocks };
        link.call(force).await.unwrap().unwrap();
    }
    sleep(seconds(60)).await;
}

async fn in_one_group(client: &Client, bytes: &[u8]) -> Handle {
    save_striped(client, "state", Striping { count: Some(1), ..Default::default() }, bytes).await
}

#[test]
fn a_file_that_has_lost_a_whole_chunk_is_named_until_a_truncate_cuts_that_off() {
    scenario(async |site| {
        let link = cluster(site, 8).await;
        let file = in_one_group(&site.client("writer").await, b"").await;
        let (id, lost) = (file.id(), lose_a_write(site, &link, file, 0).await);
        force_out(site, &link, &lost).await;
        let client = site.client("user").await;
        for (size, is_readable) in [(4, false), (0, true), (1 << 50, true)] {
            client.truncate(id, size).await.unwrap();
            assert_eq!(load(&client, "state").await.is_ok(), is_readable);
            assert_eq!(check(site).await.problems.is_empty(), is_readable, "at {size} bytes");
        }
    });
}

#[test]
fn new_files_are_kept_out_of_a_group_that_has_lost_every_member() {
    scenario(async |site| {
        let link = cluster(site, 12).await;
        let group = group_at(&in_one_group(&site.client("writer").await, b"lost").await, 0);
        let lost = members(&link, group).await;
        for name in &lost {
            site.power_off(name);
            sleep(seconds(2)).await;
        }
        force_out(site, &link, &lost).await;
        link.call(AcceptLosses).await.unwrap();
        sleep(seconds(30)).await;

        let client = site.client("user").await;
        for (nth, count) in [None, Some(1), Some(6)].into_iter().cycle().take(30).enumerate() {
            let file =
                save_striped(&client, &format!("new{nth}"), Striping { count, ..Default::default() }, b"new")
                    .await;
            assert!(!file.layout().groups.contains(&group));
            for chunk in 1..=12 {
                file.write_all(chunk * u64::from(file.layout().chunk), b"more").await.unwrap();
            }
        }
        assert!(load(&client, "state").await.is_err());
        let findings = link.call(GetStatus).await.unwrap().findings.join("\n");
        assert!(
            findings.contains("have lost every member") && !findings.contains("too few members"),
            "{findings}"
        );
    });
}

/// FG1.
#[test]
fn forgotten_files_that_have_lost_nothing_are_linked_beside_a_group_that_has_lost_every_member() {
    scenario(async |site| {
        let link = cluster(site, 12).await;
        let writer = site.client("writer").await;
        let group = group_at(&in_one_group(&writer, b"lost").await, 0);
        let (backup, lost) = (download_backup(&link).await, members(&link, group).await);
        for nth in 0..12 {
            let file = save_striped(&writer, &format!("new{nth}"), Striping::default(), b"new").await;
            for chunk in 1..3 {
                file.write_all(chunk * u64::from(file.layout().chunk), b"more").await.unwrap();
            }
            file.sync().await.unwrap();
        }
        site.power_off(&format!("writer {}", lost.join(" ")));
        recover_without(site, &backup, &lost).await;
        force_out(site, &link, &lost).await;
        link.call(AcceptLosses).await.unwrap();
        sleep(seconds(30)).await;

        // It waits in vain for the size of each file that reaches that group.
        let impatient = client::Options { deadline: seconds(5), ..Default::default() };
        let report = fsck::check(&site.client_with("checker", impatient).await, "/", |_| {}).await.unwrap();
        let problems = Vec::from_iter(report.problems.iter().map(ToString::to_string));
        let misfits = problems.iter().filter(|it| it.contains("no layout fits")).count();
        assert!(misfits == 0 && !report.linked.is_empty(), "{:?}, {problems:?}", report.linked);
    });
}

/// The file has a stripe count, and loses all that it has in its second group. Nothing then shows that it ever had one.
#[test]
fn a_forgotten_file_that_may_have_lost_a_write_is_named_and_gives_no_zeros_until_losses_are_accepted() {
    for has_lease_first in [true, false] {
        scenario(async |site| {
            let link = cluster(site, 8).await;
            let (backup, writer) = (download_backup(&link).await, site.client("writer").await);
            let striping = Striping { count: Some(5), ..Default::default() };
            let file = save_striped(&writer, "state", striping, b"kept").await;
            let (id, offset) = (file.id(), u64::from(file.layout().chunk));
            assert_ne!(group_at(&file, 0), group_at(&file, offset));
            let lost = lose_a_write(site, &link, file, offset).await;
            recover_without(site, &backup, &lost).await;
            force_out(site, &link, &lost[..1]).await;
            if has_lease_first {
                site.client("early").await.mkdir_path("new").await.unwrap();
            }
            force_out(site, &link, &lost[1..]).await;

            let (client, path) = (site.client("user").await, format!("/lost+found/{id}"));
            for _ in 0..2 {
                let problems = check(site).await.problems;
                assert!(problems.iter().any(|it| it.to_string().contains(&id.to_string())), "{problems:?}");
                assert!(load(&client, &path).await.is_err());
            }
            link.call(AcceptLosses).await.unwrap();
            sleep(seconds(5)).await;
            assert_eq!(check(site).await.linked, [path]);
        });
    }
}

/// The backup has a block of file ids in use, from which the forgotten file then takes its own.
#[test]
fn a_loss_after_a_restore_exempts_no_file_id_that_the_backup_had_yet_to_use() {
    scenario(async |site| {
        let link = cluster(site, 8).await;
        let writer = site.client("writer").await;
        writer.mkdir_path("older").await.unwrap();
        let (backup, file) = (download_backup(&link).await, in_one_group(&writer, b"kept").await);
        let (id, group) = (file.id(), group_at(&file, 0));
        let lost = lose_a_write(site, &link, file, 0).await;
        recover_without(site, &backup, &lost).await;
        force_out(site, &link, &lost).await;
        let group = link.call(protocol::cluster::FetchGroups(vec![group])).await.unwrap().remove(0);
        assert!(group.suspicion.unwrap().covers_size(id, Default::default()));
    });
}

#[test]
fn groups_that_serve_nothing_after_a_restore_are_unavailable_and_fail_the_check() {
    scenario(async |site| {
        let link = cluster(site, 5).await;
        let client = site.client("user").await;
        drop(save(&client, "state", b"saved").await);
        recover_without(site, &download_backup(&link).await, &["s4".into()]).await;
        sleep(seconds(30)).await;
        assert!(load(&client, "state").await.is_err());
        let status = link.call(GetStatus).await.unwrap();
        assert!(status.health == Health::Unavailable && status.unavailable_groups > 0, "{:?}", status.health);
        assert_ne!(check(site).await.problems, []);
    });
}

#[test]
fn a_check_links_every_forgotten_file_beside_another_check_and_a_drain() {
    scenario(async |site| {
        let link = cluster(site, 6).await;
        let (backup, client) = (download_backup(&link).await, site.client("user").await);
        for name in 0..30 {
            save(&client, &name.to_string(), b"saved").await;
        }
        go_back(site, &link, &backup).await;
        let drain = async {
            while client.resolve("lost+found").await.is_err() {}
            link.call(Retire { server: site.nodes["s0"].id(), how: Retirement::Drain })
                .await
                .unwrap()
                .unwrap();
        };
        let other = site.client("other").await;
        let (one, two, ()) = tokio::join!(biased; check(site), fsck::check(&other, "/", |_| {}), drain);
        let reports = [one, two.unwrap()];
        for report in &reports {
            assert_eq!((&report.problems[..], report.unfreed_files), (&[][..], 0));
        }
        assert_eq!(reports.iter().map(|report| report.linked.len()).sum::<usize>(), 30);
    });
}

/// A removed code has a group whose servers have all been retired since. The restored service knows nothing of the removal.
async fn link_beside_a_group_with_no_server(site: &mut Site, is_group_in_backup: bool) {
    let link = cluster(site, 11).await;
    let (earlier, client) = (download_backup(&link).await, site.client("user").await);
    let code = "2+1".parse().unwrap();
    link.call(AddCode(code)).await.unwrap().unwrap();
    await_health(&link).await;
    let backup = if is_group_in_backup { download_backup(&link).await } else { earlier };
    let retired = members(&link, link.call(ListGroups).await.unwrap().ids.pop().unwrap()).await;
    link.call(RemoveCode(code)).await.unwrap().unwrap();
    save(&client, "state", b"saved").await.write_all(1 << 26, b"end").await.unwrap();
    for name in &retired {
        link.call(Retire { server: site.nodes[name].id(), how: Retirement::Drain }).await.unwrap().unwrap();
    }
    sleep(seconds(300)).await;
    recover_without(site, &backup, &retired).await;
    sleep(seconds(30)).await;
    link.call(AcceptLosses).await.unwrap();
    assert!(check(site).await.linked.is_empty(), "its servers are only silent");

    force_out(site, &link, &retired).await;
    link.call(AcceptLosses).await.unwrap();
    sleep(seconds(5)).await;
    let report = check(site).await;
    assert_eq!((report.problems, report.linked.len()), (Vec::new(), 1));
}

#[test]
fn a_group_with_no_server_left_keeps_no_file_from_being_linked_once_losses_are_accepted() {
    scenario(async |site| link_beside_a_group_with_no_server(site, true).await);
}

#[test]
fn a_group_that_no_server_reports_keeps_no_file_from_being_linked_once_losses_are_accepted() {
    scenario(async |site| link_beside_a_group_with_no_server(site, false).await);
}
