//! Drains and growth onto disks that have little room.

use client::MetaLink;
use client::namespace::OpenOptions;
use protocol::Group;
use protocol::cluster::{DrainError, FetchGroups, GetStatus, ListGroups, Retire, Retirement};
use protocol::status::Health;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};

const DISK_BYTES: u64 = 16 << 20;

/// Five servers at 2+2, of which `s4` has a large disk, with so many files of 256 KiB.
async fn begin(site: &mut Site, files: u32) -> MetaLink {
    let link = site.cluster(5).await;
    let client = site.client("a").await;
    for name in 0..files {
        let file = client.create_path(&name.to_string(), OpenOptions::default()).await.unwrap();
        file.write_all(0, &vec![7; 256 << 10]).await.unwrap();
    }
    (0..4).for_each(|nth| site.world.node(&format!("s{nth}")).set_capacity(DISK_BYTES));
    sleep(seconds(120)).await;
    link
}

async fn retire(site: &Site, link: &MetaLink, how: Retirement) -> Result<(), DrainError> {
    link.call(Retire { server: site.nodes["s0"].id(), how }).await.unwrap()
}

async fn groups(link: &MetaLink) -> Vec<Group> {
    link.call(FetchGroups(link.call(ListGroups).await.unwrap().ids)).await.unwrap()
}

fn is_moving(groups: &[Group]) -> bool {
    groups.iter().flat_map(|group| &group.members).any(|member| !member.formers.is_empty())
}

#[test]
fn a_drain_is_refused_if_the_room_is_on_a_server_that_cannot_take_the_seats() {
    scenario(async |site| {
        let link = begin(site, 112).await;
        let outcome = retire(site, &link, Retirement::Drain).await;
        assert!(matches!(outcome, Err(DrainError::NoRoom { .. })), "{outcome:?}");
    });
}

#[test]
fn a_drain_that_has_run_out_of_room_can_be_cancelled() {
    scenario(async |site| {
        let link = begin(site, 60).await;
        retire(site, &link, Retirement::Drain).await.unwrap();
        for node in (1..4).map(|nth| site.world.node(&format!("s{nth}"))) {
            node.set_foreign_bytes(DISK_BYTES - node.used() - site.engine.reserve_bytes);
        }
        sleep(seconds(120)).await;
        retire(site, &link, Retirement::Cancel).await.unwrap();
        sleep(seconds(300)).await;
        assert!(!is_moving(&groups(&link).await));
        assert_eq!(link.call(GetStatus).await.unwrap().health, Health::Ok);
    });
}

#[test]
fn a_new_server_gives_back_the_seats_that_it_cannot_hold_and_is_not_sent_them_again() {
    scenario(async |site| {
        let link = site.cluster(4).await;
        let client = site.client("a").await;
        let file = client.create_path("f", OpenOptions::default()).await.unwrap();
        let bytes = vec![7; 32 << 20];
        file.write_all(0, &bytes).await.unwrap();
        let new = site.world.node("s4");
        new.set_capacity(4 * DISK_BYTES);
        site.start("s4").await;
        while !is_moving(&groups(&link).await) {
            sleep(seconds(1) / 100).await;
        }
        new.set_foreign_bytes(4 * DISK_BYTES - new.used() - site.engine.reserve_bytes - (1 << 20));
        sleep(seconds(300)).await;
        let settled = groups(&link).await;
        assert!(!is_moving(&settled));
        assert_eq!(link.call(GetStatus).await.unwrap().health, Health::Ok);

        // So the plan takes it for roomy, as it does a server whose seats it has misjudged.
        new.set_foreign_bytes(0);
        sleep(seconds(300)).await;
        assert_eq!(groups(&link).await, settled);
        site.power_off("s0");
        assert!(file.read(0, bytes.len()).await.unwrap() == bytes);
    });
}

/// Two servers of a group turn out to share a rack, so one of their seats moves. Then all disks fill, until a rebuild
/// may use only so many more bytes of each.
fn move_out_of_a_rack(room: u64) {
    scenario(async |site| {
        let link = begin(site, 40).await;
        site.world.node("s4").set_capacity(DISK_BYTES);
        site.domain = Some("rack".into());
        for name in ["s0", "s1"] {
            site.stop(name).await;
            site.start(name).await;
        }
        while !is_moving(&groups(&link).await) {
            sleep(seconds(1) / 100).await;
        }
        for server in link.call(GetStatus).await.unwrap().servers {
            let (node, space) = (site.world.node(server.address.trim_end_matches(":1")), server.space);
            node.set_foreign_bytes(space.free.saturating_sub(space.used / 19 + room));
        }
        sleep(seconds(300)).await;
        assert!(!is_moving(&groups(&link).await));
        assert_eq!(link.call(GetStatus).await.unwrap().health, Health::Ok);
        assert_eq!(crate::checks::check(site).await.problems, []);
    });
}

#[test]
fn a_move_out_of_a_crowded_rack_is_undone_if_its_taker_is_full() {
    move_out_of_a_rack(0);
}

#[test]
fn a_move_out_of_a_crowded_rack_is_undone_if_its_taker_has_room_for_only_some_fragments() {
    move_out_of_a_rack(300 << 10);
}
