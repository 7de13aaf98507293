//! All of a node's ranks read one input file, over a slow link.
//!
//! The code is 2+2, and a slow read hedges by fetching parity too. So one fetch can bring up to two copies. Ranks that
//! have no block make up to three fetches: the first rank's own, and two joint reads.

use std::time::Duration;

use client::namespace::OpenOptions;
use futures::future::join_all;
use simhost::Node;

use crate::site::{Site, scenario};

const CALL: usize = 256 << 10;
const SIZE: usize = 6 * CALL;
const RANKS: usize = 16;

/// How many times the file's size the readers' node receives, once its link has been slowed.
async fn copies_fetched(site: &mut Site, slow_down: impl Fn(&Node)) -> f64 {
    site.cluster(6).await;
    let (writer, reader, node) = (site.client("a").await, site.client("b").await, site.world.node("b"));
    let input = Vec::from_iter((0..SIZE).map(|offset| (offset % 251) as u8));
    writer.create_path("input", OpenOptions::default()).await.unwrap().write_all(0, &input).await.unwrap();
    writer.shutdown().await;
    let files = join_all((0..RANKS).map(|_| reader.open_path("input"))).await;

    slow_down(&node);
    let before = site.world.count_bytes_received(&node);
    let input = &input;
    let read_whole = async |file: client::Result<client::Handle>| {
        let file = file.unwrap();
        for offset in (0..SIZE).step_by(CALL) {
            assert!(file.read(offset as u64, CALL).await.unwrap() == input[offset..][..CALL]);
        }
    };
    join_all(files.into_iter().map(read_whole)).await;
    let copies = (site.world.count_bytes_received(&node) - before) as f64 / SIZE as f64;
    println!("{copies:.2} copies");
    copies
}

#[test]
fn a_node_fetches_a_hot_file_once_however_slowly_its_blocks_arrive() {
    for (seconds_per_call, copies_max) in [(0.1, 1.1), (1.2, 4.0)] {
        let slow_down = |node: &Node| node.set_link_rate(Some((CALL as f64 / seconds_per_call) as u64));
        scenario(async |site| assert!(copies_fetched(site, slow_down).await < copies_max));
    }
}

#[test]
fn ranks_whose_blocks_cannot_be_timed_share_one_read() {
    let slow_down = |node: &Node| node.set_link_delay(Duration::from_millis(300));
    scenario(async |site| assert!(copies_fetched(site, slow_down).await < 6.0));
}
