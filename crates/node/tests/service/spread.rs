//! While no server is slow, a checkpoint's writers send each an even share, and leave none of that to healing.

use client::namespace::OpenOptions;
use futures::future::join_all;
use protocol::cluster::GetStatus;

use crate::site::scenario;
use crate::voters::await_health;

const RANKS: u64 = 16;
const CALL: u64 = 1 << 20;
const SLAB: u64 = 32 * CALL + 13;

fn each_gets_within_a_tenth_of_an_even_share(servers: u32) {
    scenario(async |site| {
        await_health(&site.cluster(servers).await).await;
        let client = site.client("a").await;
        let file = client.create_path("checkpoint", OpenOptions::default()).await.unwrap();
        let bytes = vec![7; CALL as usize];
        let write_slab = async |rank: u64| {
            for offset in (0..SLAB).step_by(CALL as usize) {
                file.write_all(rank * SLAB + offset, &bytes[..CALL.min(SLAB - offset) as usize])
                    .await
                    .unwrap();
            }
        };
        join_all((0..RANKS).map(write_slab)).await;

        let even = (RANKS * SLAB) as f64 * 1.25 / f64::from(servers);
        let status = client.meta().call(GetStatus).await.unwrap();
        let shares = Vec::from_iter(status.servers.iter().map(|it| it.traffic.written_bytes as f64 / even));
        assert_eq!(shares.len(), servers as usize);
        assert!(shares.iter().all(|share| (0.9..=1.1).contains(share)), "{shares:?}");
    });
}

#[test]
fn each_of_12_servers_gets_within_a_tenth_of_an_even_share() {
    each_gets_within_a_tenth_of_an_even_share(12);
}

#[test]
fn each_of_17_servers_gets_within_a_tenth_of_an_even_share() {
    each_gets_within_a_tenth_of_an_even_share(17);
}
