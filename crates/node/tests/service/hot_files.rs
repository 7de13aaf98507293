//! All of a node's ranks read one input file, over a link so slow that a block's lease can run out on its way.

use client::namespace::OpenOptions;
use futures::future::join_all;

use crate::site::{Site, scenario};

const CALL: usize = 256 << 10;
const SIZE: usize = 6 * CALL;
const RANKS: usize = 16;

/// How many times the file's size the readers' node receives, if one call's bytes take this long to reach it.
async fn copies_fetched(site: &mut Site, seconds_per_call: f64) -> f64 {
    site.cluster(6).await;
    let (writer, reader, node) = (site.client("a").await, site.client("b").await, site.world.node("b"));
    let input = Vec::from_iter((0..SIZE).map(|offset| (offset % 251) as u8));
    writer.create_path("input", OpenOptions::default()).await.unwrap().write_all(0, &input).await.unwrap();
    writer.shutdown().await;
    let files = join_all((0..RANKS).map(|_| reader.open_path("input"))).await;

    node.set_link_rate(Some((CALL as f64 / seconds_per_call) as u64));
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
    println!("{copies:.2} copies at {seconds_per_call} s a call");
    copies
}

#[test]
fn a_node_fetches_a_hot_file_once_though_each_block_outlasts_its_lease() {
    for seconds_per_call in [0.1, 1.2, 3.0] {
        scenario(async |site| assert!(copies_fetched(site, seconds_per_call).await < 1.6));
    }
}

#[test]
fn ranks_whose_block_has_timed_out_share_one_read() {
    scenario(async |site| assert!(copies_fetched(site, 8.0).await < 3.0));
}
