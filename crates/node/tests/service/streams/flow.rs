//! Flow control of flushes, on simulated links with byte rates. Times are simulated, and so the same in every run.

use client::Client;
use cue::Cue;
use futures::future::join_all;
use protocol::cluster::{GetStatus, Traffic};
use tokio::time::{Instant, sleep};

use super::{MIB, assert_same, open, pattern, write, write_behind};
use crate::site::{Site, scenario, seconds};
use crate::voters::await_health;

const SERVERS: usize = 15;
/// A healthy server's link, in bytes a second.
const RATE: u64 = 4 * MIB;
const RANKS: u64 = 4;
const SLAB: u64 = 32 * MIB;

struct Checkpoint {
    /// Its time, over the time that its fragments would take at the sum of the links' speeds.
    slowdown: f64,
    traffic: Traffic,
}

/// Ranks on two nodes write a file, with so many of the servers at a tenth of the speed. Every byte is read back.
async fn checkpoint(site: &mut Site, code: &str, slow: usize) -> Checkpoint {
    let code: layout::Code = code.parse().unwrap();
    let names = Vec::from_iter((0..SERVERS).map(|nth| format!("s{nth}")));
    site.engine = engine::Options { segment_bytes: 4 << 20, batch_bytes: 2 << 20, ..engine::Options::tiny() };
    site.start(&format!("m0 {}", names.join(" "))).await;
    let link = site.link("m0");
    link.format(SERVERS as u32, Some(code), |_| {}).await.unwrap();
    await_health(&link).await;
    let nodes = [site.client_with("a", write_behind()).await, site.client_with("b", write_behind()).await];
    let files = [open(&nodes[0]).await, open(&nodes[1]).await];
    let files = join_all((0..RANKS).map(|rank| nodes[rank as usize % 2].open(files[0].id()))).await;
    let rate = |nth| if nth >= SERVERS - slow { RATE / 10 } else { RATE };
    (0..SERVERS).for_each(|nth| site.world.node(&names[nth]).set_link_rate(Some(rate(nth))));

    let began = Instant::now();
    let rank = async |(rank, file): (u64, &client::Result<client::Handle>)| {
        write(file.as_ref().unwrap(), 0, rank * SLAB..(rank + 1) * SLAB, MIB).await;
    };
    join_all((0..).zip(&files).map(rank)).await;
    join_all(files.iter().flatten().map(|file| async { file.sync().await.unwrap() })).await;
    let sent = (RANKS * SLAB) as f64 * code.filled() as f64 / code.k() as f64;
    let slowdown = began.elapsed().as_secs_f64() / (sent / (0..SERVERS).map(rate).sum::<u64>() as f64);

    sleep(seconds(10)).await;
    let traffic = traffic(&nodes[0]).await;
    names.iter().for_each(|name| site.world.node(name).set_link_rate(None));
    let reader = site.client("reader").await.open_path("f").await.unwrap();
    for start in (0..RANKS * SLAB).step_by(8 * MIB as usize) {
        assert_same(
            &reader.read(start, 8 * MIB as usize).await.unwrap(),
            &pattern(0, start..start + 8 * MIB),
        );
    }
    println!("{slowdown:.2} times the limit; {traffic:?}");
    Checkpoint { slowdown, traffic }
}

async fn traffic(client: &Client) -> Traffic {
    let mut total = Traffic::default();
    client.meta().call(GetStatus).await.unwrap().servers.iter().for_each(|it| total += it.traffic);
    total
}

#[test]
fn on_even_links_each_flush_takes_one_round_and_nothing_is_sent_twice_or_healed() {
    scenario(async |site| {
        let Checkpoint { slowdown, traffic } = checkpoint(site, "8+3+4", 0).await;
        assert!(slowdown < 1.3, "{slowdown}");
        assert_eq!(traffic.healed, 0);
        for cue in [Cue::OfferConfirmedAsAHedge, Cue::OfferConfirmedAtOnce, Cue::HedgedToASpareSeat] {
            assert_eq!(site.world.count_rare(cue), 0, "{cue:?}");
        }
    });
}

#[test]
fn beside_three_slow_servers_a_checkpoint_goes_at_the_sum_of_the_speeds_and_nothing_is_healed() {
    scenario(async |site| {
        let Checkpoint { slowdown, traffic } = checkpoint(site, "8+3+4", 3).await;
        assert!(slowdown < 1.4, "{slowdown}");
        assert_eq!(traffic.healed, 0);
    });
}
