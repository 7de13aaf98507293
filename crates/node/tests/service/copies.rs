//! Two processes run on copies of one directory.

use protocol::cluster::GetStatus;
use protocol::meta::AddressError;
use protocol::status::Health;
use stripeline_node::Error;
use tokio::time::sleep;

use crate::site::{scenario, seconds};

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
        assert_eq!(site.world.count_rare("registration"), 8);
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
