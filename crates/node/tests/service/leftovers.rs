//! The staged fragments of writes that have failed do not pile up while their group is degraded.

use client::Error;
use client::namespace::OpenOptions;
use tokio::time::sleep;

use crate::site::{scenario, seconds};

const PILE_LIMIT: usize = 64;

/// Two of seven members are full, and a third is down. Only the other four stage each overwrite.
#[test]
fn writes_that_met_full_disks_do_not_keep_their_user_at_the_limit_while_a_member_is_down() {
    scenario(async |site| {
        site.pile_limit = PILE_LIMIT;
        site.start("m0 s0 s1 s2 s3 s4 s5 s6").await;
        site.link("m0").format(7, "5+2".parse().ok(), |_| {}).await.unwrap();
        let file = site.client("a").await.create_path("f", OpenOptions::default()).await.unwrap();
        file.write(0, &[1; 5000]).await.unwrap();
        sleep(seconds(30)).await;
        site.power_off("s6");
        let full = ["s4", "s5"].map(|name| site.world.node(name));
        let fill = || full.iter().for_each(|node| node.set_capacity(node.used()));
        // A full node frees some room of its own, as when it loses its vote. That is taken too.
        for _ in 0..30 {
            fill();
            sleep(seconds(1)).await;
        }
        for _ in 0..=PILE_LIMIT {
            fill();
            assert!(matches!(file.write(0, &[2; 5000]).await, Err(Error::Full)));
        }
        full.iter().for_each(|node| node.set_capacity(1 << 30));
        sleep(seconds(120)).await;
        file.write(0, &[3; 5000]).await.unwrap();
        assert_eq!(file.read(0, 6000).await.unwrap(), [3; 5000][..]);
    });
}
