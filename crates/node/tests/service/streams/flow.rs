//! Flow control of flushes, on simulated links with byte rates. Times are simulated, and so the same in every run.

use client::{Client, Stripes};
use cue::Cue;
use futures::future::join_all;
use protocol::cluster::{GetStatus, Traffic};
use tokio::time::{Instant, sleep};

use super::{CALL, MIB, assert_same, open, pattern, read_all, write, write_behind};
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

async fn start(site: &mut Site, code: layout::Code) -> Vec<String> {
    let names = Vec::from_iter((0..SERVERS).map(|nth| format!("s{nth}")));
    site.engine = engine::Options { segment_bytes: 4 << 20, batch_bytes: 2 << 20, ..engine::Options::tiny() };
    site.start(&format!("m0 {}", names.join(" "))).await;
    let link = site.link("m0");
    link.format(SERVERS as u32, Some(code), |_| {}).await.unwrap();
    await_health(&link).await;
    names
}

/// Ranks on two nodes write a file, with so many of the servers at a tenth of the speed. Every byte is read back.
async fn checkpoint(site: &mut Site, code: &str, slow: usize) -> Checkpoint {
    let code: layout::Code = code.parse().unwrap();
    let names = start(site, code).await;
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

/// Three of a core of seven leave no quorum for a narrow claim.
#[test]
fn a_stream_goes_on_under_wide_claims_while_too_much_of_a_core_is_down() {
    for is_silent in [false, true] {
        scenario(async |site| {
            site.grace = seconds(3600);
            start(site, "8+3+4".parse().unwrap()).await;
            let holder = site.client_with("holder", write_behind()).await;
            let (file, end) = (open(&holder).await, 10 * MIB + 99);
            let Stripes::File { layout, groups, .. } = holder.get_stripes(file.id()).await.unwrap() else {
                panic!("it is a file");
            };
            let group = groups.iter().find(|it| it.id == layout.first_group()).unwrap();
            let dead = Vec::from_iter(group.members[..3].iter().map(|it| it.address.trim_end_matches(":1")));
            for node in dead.iter().map(|name| site.world.node(name)) {
                if is_silent { node.power_off() } else { node.kill() }
            }
            let buffered = write(&file, 0, 0..end, CALL).await;
            assert!(end / CALL - buffered < 20, "only {buffered} calls were buffered");
            let reader = site.client("reader").await.open_path("f").await.unwrap();
            assert_same(&reader.read(end - 9, 9).await.unwrap(), &pattern(0, end - 9..end));
            file.sync().await.unwrap();
            site.world.node("holder").kill();
            assert_same(&read_all(&reader).await, &pattern(0, 0..end));
            site.start(&dead.join(" ")).await;
            await_health(&site.link("m0")).await;
            assert_eq!(crate::checks::check(site).await.problems, []);
        });
    }
}
