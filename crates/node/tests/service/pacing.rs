//! Background work: a trickle of reads does not hold a rebuild back, and a scrub hardly writes.
//!
//! The bytes that a trickle reads are a measure of time, so they can be weighed against a rebuild only on a simulated clock.

use std::time::Duration;

use client::Client;
use client::namespace::OpenOptions;
use protocol::cluster::GetStatus;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};
use crate::voters::await_health;

const SERVERS: &str = "s0 s1 s2 s3 s4 s5 s6";
const MIB: u64 = 1 << 20;
const LENGTH: u64 = 128 * MIB;

/// Reads here and there, 1.4 MiB/s from each of six servers: just more than counts as quiet.
async fn trickle(client: &Client) {
    const READ: u64 = 128 << 10;
    let file = client.open_path("checkpoint").await.unwrap();
    let mut offset = 0;
    loop {
        offset = (offset + 37 * READ) % (LENGTH - READ);
        let (bytes, ()) = tokio::join!(file.read(offset, READ as usize), sleep(Duration::from_millis(15)));
        assert!(bytes.unwrap() == vec![7; READ as usize]);
    }
}

async fn lose_and_rebuild(site: &Site, client: &Client) {
    site.power_off("s6");
    let is_seated = async || {
        let servers = client.meta().call(GetStatus).await.unwrap().servers;
        servers.iter().any(|server| server.address == "s6:1" && server.seats > 0)
    };
    while is_seated().await {
        sleep(seconds(1) / 4).await;
    }
    await_health(client.meta()).await;
}

#[test]
fn a_trickle_of_reads_does_not_hold_back_a_rebuild() {
    scenario(async |site| {
        site.grace = seconds(3);
        site.start(&format!("m0 {SERVERS}")).await;
        site.link("m0").format(7, "4+2".parse().ok(), |_| {}).await.unwrap();
        let client = site.client("a").await;
        let file = client.create_path("checkpoint", OpenOptions::default()).await.unwrap();
        for offset in (0..LENGTH).step_by(MIB as usize) {
            file.write_all(offset, &vec![7; MIB as usize]).await.unwrap();
        }
        drop(file);
        // Servers that have seen no checkpoint have nothing to compare a trickle with.
        for name in SERVERS.split_whitespace() {
            await_health(client.meta()).await;
            site.power_off(name);
            site.start(name).await;
            sleep(seconds(2)).await;
        }
        await_health(client.meta()).await;

        tokio::select! { biased; () = lose_and_rebuild(site, &client) => {}, () = trickle(&client) => {} }
        let servers = client.meta().call(GetStatus).await.unwrap().servers;
        let read: u64 = servers.iter().map(|server| server.traffic.read_bytes).sum();
        let healed: u64 = servers.iter().map(|server| server.traffic.healed_bytes).sum();
        println!("{} MiB were read while {} were rebuilt", read / MIB, healed / MIB);
        assert!(read < 8 * healed, "{read} bytes were read while {healed} were rebuilt");
    });
}

#[test]
fn a_short_scrub_of_an_idle_server_writes_nothing_to_its_log() {
    scenario(async |site| {
        site.cluster(4).await;
        let client = site.client("a").await;
        let file = client.create_path("checkpoint", OpenOptions::default()).await.unwrap();
        file.write_all(0, &vec![7; MIB as usize]).await.unwrap();
        drop((file, client));
        sleep(seconds(120)).await;

        let node = site.world.node("s0");
        let log = || {
            let files = node.files().into_iter().map(|(path, _)| path);
            let segments = files.filter(|path| path.contains("/records/") && path.ends_with(".log"));
            Vec::from_iter(segments.map(|path| node.contents(&path)))
        };
        let (before, read) = (log(), node.bytes_read());
        sleep(seconds(70)).await;
        assert!(node.bytes_read() >= read + MIB, "it has scrubbed twice");
        assert!(!before.is_empty() && log() == before, "the log has grown");
    });
}
