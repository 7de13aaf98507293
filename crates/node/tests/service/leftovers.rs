//! The staged fragments of writes that have failed do not pile up while their group is degraded.

use std::pin::pin;

use client::Error;
use client::namespace::{Credentials, Kind, Permissions, ROOT};
use futures::future::select;
use tokio::time::sleep;

use crate::site::{scenario, seconds};

const PILE_LIMIT: usize = 64;

#[test]
fn writes_that_met_full_disks_do_not_keep_their_user_at_the_limit_while_a_member_is_down() {
    meet_full_disks(1, 1024);
}

/// No page has enough leftovers of any one user to be a pile.
#[test]
fn writes_of_several_users_that_met_full_disks_in_turn_keep_none_of_them_at_the_limit() {
    meet_full_disks(3, PILE_LIMIT / 2);
}

/// Two of seven members are full, and a third is down. Only the other four stage each overwrite.
fn meet_full_disks(users: u32, page_limit: usize) {
    scenario(async |site| {
        (site.pile_limit, site.page_limit) = (PILE_LIMIT, page_limit);
        site.start("m0 s0 s1 s2 s3 s4 s5 s6").await;
        site.link("m0").format(7, "5+2".parse().ok(), |_| {}).await.unwrap();
        let (client, mut files) = (site.client("a").await, Vec::new());
        let anyones = Permissions::new(0o666, 0, 0);
        let id = client.mknod(ROOT, b"f", Kind::File, anyones, 0).await.unwrap().id;
        for uid in 0..users {
            files.push(client.as_user(Credentials::new(uid, uid, [])).open(id).await.unwrap());
        }
        let file = &files[0];
        file.write(0, &[1; 5000]).await.unwrap();
        sleep(seconds(30)).await;
        site.power_off("s6");
        let full = ["s4", "s5"].map(|name| site.world.node(name));
        // Three quarters of the reserve stay free, which no fragment may have. With nothing free a store can stop (E4),
        // and then finds room for a fragment as it opens again.
        let left = |used: u64| site.engine.reserve_bytes.min(used / 8) / 4 * 3;
        // A full node frees some room of its own, as when it loses its vote or rewrites its log. That is taken at once.
        let keep_full = async {
            loop {
                full.iter().for_each(|node| node.set_capacity(node.used() + left(node.used())));
                sleep(seconds(1) / 1000).await;
            }
        };
        let keep_writing = async {
            sleep(seconds(30)).await;
            for _ in 0..=PILE_LIMIT {
                for file in &files {
                    assert!(matches!(file.write(0, &[2; 5000]).await, Err(Error::Full)));
                }
            }
        };
        select(pin!(keep_full), pin!(keep_writing)).await;
        full.iter().for_each(|node| node.set_capacity(1 << 30));
        sleep(seconds(120)).await;
        for file in &files {
            file.write(0, &[3; 5000]).await.unwrap();
        }
        assert_eq!(file.read(0, 6000).await.unwrap(), [3; 5000][..]);
    });
}
