//! `migrate` beside a node that is out of touch, and beside a restore. `upgrade/recoding.rs` has its ordinary cases.

use client::namespace::{LEASE_TIME, Place, ROOT, Recode};
use client::{Client, MetaLink};
use tokio::time::sleep;

use crate::forgotten::{add_second_code, cluster, load, save, second_code};
use crate::site::{Site, scenario};

async fn begin(site: &mut Site) -> (MetaLink, Client) {
    let link = cluster(site, 5).await;
    add_second_code(&link).await;
    (link, site.client("operator").await)
}

async fn order(client: &Client) -> Recode {
    let names = vec![Place::new(ROOT, b"state")];
    Recode { id: client.resolve("state").await.unwrap(), names, code: second_code() }
}

async fn migrate(client: &Client) -> client::Result<bool> {
    client.recode(order(client).await, |_| {}).await
}

#[test]
fn a_writer_that_slept_through_the_swap_fails() {
    scenario(async |site| {
        let (_, operator) = begin(site).await;
        let file = save(&site.client("sleeper").await, "state", b"first").await;
        let meanwhile = async {
            sleep(LEASE_TIME * 2).await;
            assert!(migrate(&operator).await.unwrap());
        };
        site.world.node("sleeper").freeze(meanwhile).await;
        assert!(file.write_all(0, b"later").await.is_err(), "it has written to a file that has no name");
        assert_eq!(load(&operator, "state").await.unwrap(), b"first");
    });
}
