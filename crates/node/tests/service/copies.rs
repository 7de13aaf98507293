//! Two processes run on copies of one directory.

use client::{Contact, MetaLink};
use cue::Cue;
use protocol::cluster::{FetchGroups, GetStatus, ListGroups};
use protocol::meta::AddressError;
use protocol::status::Health;
use protocol::store::{Follow, Measure, Start};
use protocol::{FileId, Seat};
use simhost::World;
use stripeline_node::Error;
use tokio::time::sleep;

use crate::restores::partition;
use crate::site::{Site, scenario, seconds, voters};
use crate::voters::{await_health, everyone};

fn contact(site: &Site, name: &str) -> Contact {
    let host = site.world.node(&format!("probe-{name}")).boot();
    let servers = client::Servers::new(&host, site.key.clone().into(), Default::default());
    servers.contact(site.nodes[name].id(), &format!("{name}:1"))
}

/// What `twin` tells a peer in one of its groups.
async fn twin_counts_toward_a_fence(site: &Site, link: &MetaLink) -> bool {
    let groups = link.call(FetchGroups(link.call(ListGroups).await.unwrap().ids)).await.unwrap();
    let twin = site.nodes["twin"].id();
    let (at, own) = groups.iter().find_map(|group| Some((group.at(), group.seat_of(twin)?))).unwrap();
    let follow = Follow { at, seat: Seat((own == Seat(0)).into()), from: Start::Unmarked(None) };
    contact(site, "twin").ask(follow).await.unwrap().formers_left
}

/// Eleven of eighteen servers are cut off from the service, and renew one another's leases.
#[test]
fn a_copy_counts_toward_no_fence_while_peers_may_renew_its_originals_lease() {
    scenario(async |site| {
        let link = site.cluster(18).await;
        await_health(&link).await;
        let seated = voters(&link).await;
        let island = Vec::from_iter(everyone(site).into_iter().filter(|name| !seated.contains(name)));
        let (original, twin) = (site.world.node(&island[0]), site.world.node("twin"));
        twin.restore(original.snapshot());
        site.world.cut(&twin, &original);
        site.start("twin").await;
        partition(site, &island, World::cut);
        sleep(seconds(30)).await;
        assert!(!twin_counts_toward_a_fence(site, &link).await);

        original.power_off();
        partition(site, &island, World::mend);
        sleep(seconds(60)).await;
        await_health(&link).await;
        assert!(twin_counts_toward_a_fence(site, &link).await);
    });
}

#[test]
fn a_copy_of_a_servers_files_serves_only_once_its_original_has_stopped() {
    scenario(async |site| {
        await_health(&site.cluster(7).await).await;
        let (original, twin) = (site.world.node("s3"), site.world.node("twin"));
        twin.restore_directory(&original.snapshot(), "/node");
        twin.copy_files();
        site.world.cut(&twin, &original);
        // Its peers keep its lease fresh until the copy has registered.
        site.world.cut(&site.world.node("m0"), &original);
        site.start("twin").await;
        let contacts = ["twin", "s3"].map(|name| contact(site, name));
        let serves = async |it: &Contact| it.ask(Measure::size(FileId(1), Vec::new())).await.is_ok();
        while !serves(&contacts[0]).await {
            sleep(seconds(1) / 10).await;
        }
        assert!(!serves(&contacts[1]).await, "both have a lease");
    });
}

#[test]
fn an_original_that_was_frozen_while_its_copy_started_stops_instead_of_taking_turns() {
    scenario(async |site| {
        let link = site.cluster(7).await;
        let original = site.world.node("s3");
        site.world.node("twin").restore(original.snapshot());
        original.pause();
        site.start("twin").await;
        sleep(seconds(10)).await;
        original.resume();
        let error = site.stopped("s3").await;
        assert!(
            matches!(&error, Error::Address(AddressError::Copy { address, .. }) if address == "twin:1"),
            "{error}"
        );
        site.power_off("s3");
        while link.call(GetStatus).await.unwrap().health != Health::Ok {
            sleep(seconds(1)).await;
        }
        assert_eq!(site.world.count_rare(Cue::Registration), 8);
    });
}

#[test]
fn a_server_that_its_peers_cannot_reach_is_not_shown_as_up() {
    scenario(async |site| {
        let link = site.cluster(7).await;
        let hidden = site.world.node("s3");
        for peer in [0, 1, 2, 4, 5, 6] {
            site.world.cut(&site.world.node(&format!("s{peer}")), &hidden);
        }
        sleep(seconds(50)).await;
        let status = link.call(GetStatus).await.unwrap();
        assert_eq!(status.health, Health::Degraded);
        let names_it =
            |finding: &String| finding.contains("s3:1") && finding.contains("no other server can reach");
        assert!(status.findings.iter().any(names_it), "{:?}", status.findings);
    });
}
