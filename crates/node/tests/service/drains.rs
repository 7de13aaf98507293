//! Drains onto disks that have little room.

use client::MetaLink;
use client::namespace::OpenOptions;
use protocol::cluster::{DrainError, GetStatus, Retire, Retirement};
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
        let groups = link.call(protocol::cluster::ListGroups).await.unwrap().ids;
        let groups = link.call(protocol::cluster::FetchGroups(groups)).await.unwrap();
        assert!(groups.iter().flat_map(|group| &group.members).all(|member| member.formers.is_empty()));
        assert_eq!(link.call(GetStatus).await.unwrap().health, Health::Ok);
    });
}
