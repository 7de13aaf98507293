//! What a client still holds for a process that has gone must not land over the writes of its successor.

use client::namespace::{Access, OpenOptions, ROOT, Striping};
use client::{Buffering, Client, Handle};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, seconds};

const SERVERS: [&str; 5] = ["s0", "s1", "s2", "s3", "s4"];

async fn two_clients(site: &mut Site) -> [Client; 2] {
    await_leader(&site.cluster(5).await, "m0").await;
    [site.client("dead").await, site.client("next").await]
}

async fn open(client: &Client, access: Access) -> Handle {
    client.create_path("f", OpenOptions { access, ..OpenOptions::default() }).await.unwrap()
}

/// Cuts or mends the paths from the first client to the servers.
fn set_paths(site: &Site, open: bool) {
    for server in SERVERS.map(|name| site.world.node(name)) {
        let dead = site.world.node("dead");
        if open { site.world.mend(&dead, &server) } else { site.world.cut(&dead, &server) }
    }
}

/// A process leaves `DEAD` in a stalled buffer, while another node has the file open. That node then writes at `offset`.
async fn leave_a_buffer_and_write_at(site: &mut Site, offset: u64) -> (client::Result<()>, Vec<u8>) {
    let clients = two_clients(site).await;
    let striping = Striping { buffered: Some(true), disjoint: Some(true), ..Striping::default() };
    clients[0].set_default_striping(ROOT, striping).await.unwrap();
    let (dead, next) = (open(&clients[0], Access::WRITE).await, open(&clients[1], Access::WRITE).await);
    while dead.buffering() != Buffering::WriteOnly {
        sleep(seconds(1)).await;
    }
    set_paths(site, false);
    dead.write(0, b"DEAD").await.unwrap();
    dead.leave_buffered_writes(seconds(5)).await;

    next.write(offset, b"next").await.unwrap();
    next.sync().await.unwrap();
    set_paths(site, true);
    let stored = dead.sync().await;
    (stored, open(&clients[1], Access::READ).await.read(0, 100).await.unwrap().into())
}

#[test]
fn a_buffer_that_its_process_left_behind_is_lost_rather_than_land_over_the_next_job() {
    scenario(async |site| {
        let (stored, bytes) = leave_a_buffer_and_write_at(site, 0).await;
        assert_eq!(bytes, b"next");
        assert!(stored.is_err(), "the loss is reported");
    });
}

#[test]
fn a_buffer_that_its_process_left_behind_is_stored_if_it_overwrites_nothing() {
    scenario(async |site| {
        let (stored, bytes) = leave_a_buffer_and_write_at(site, 4).await;
        assert_eq!(bytes, b"DEADnext");
        stored.unwrap();
    });
}

#[test]
fn an_append_whose_caller_has_gone_does_not_land_over_a_later_write() {
    scenario(async |site| {
        let clients = two_clients(site).await;
        let (dead, next) =
            (open(&clients[0], Access::READ_WRITE).await, open(&clients[1], Access::READ_WRITE).await);
        dead.append(b"old ").await.unwrap();
        // The servers tell it the old size, but their answers are held up.
        let (machine, servers) = (site.world.node("dead"), SERVERS.map(|name| site.world.node(name)));
        servers.iter().for_each(|server| site.world.cut(server, &machine));
        assert!(timeout(seconds(1), dead.append(b"DEAD")).await.is_err());

        next.write(4, b"next").await.unwrap();
        servers.iter().for_each(|server| site.world.mend(server, &machine));
        sleep(seconds(30)).await;
        assert_eq!(next.read(0, 100).await.unwrap(), "old next");
    });
}
