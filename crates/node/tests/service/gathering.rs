//! Neighbouring writes of one client share records, and keep every promise of a write that goes alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use client::namespace::OpenOptions;
use client::{Client, Error, Handle, Liveness};
use futures::future::{join, join_all, join3};
use tokio::time::{sleep, timeout};

use crate::site::{Site, await_leader, scenario, seconds};

const RECORD: usize = 100;
/// A step has room for this many ranks, of which most are elsewhere.
const STRIDE: usize = 20 * RECORD;

async fn open(client: &Client) -> Handle {
    client.create_path("f", OpenOptions::default()).await.unwrap()
}

/// A descriptor for each rank on one node, and one on another node.
async fn job<const RANKS: usize>(site: &mut Site) -> (Vec<Handle>, Handle) {
    await_leader(&site.cluster(5).await, "m0").await;
    let (here, there) = (site.client("here").await, site.client("there").await);
    let other = open(&there).await;
    (join_all([(); RANKS].map(|()| open(&here))).await, other)
}

async fn write(ranks: &[Handle], step: usize, rank: usize) -> client::Result<()> {
    ranks[rank].write((step * STRIDE + rank * RECORD) as u64, &[(step + rank) as u8; RECORD]).await
}

/// Two ranks that are in step, and whose next writes will not reach the servers until [`set_paths`] lets them.
async fn cut_off_pair(site: &mut Site) -> (Vec<Handle>, Handle) {
    let (ranks, other) = job::<2>(site).await;
    for step in 0..5 {
        join_all([0, 1].map(|rank| write(&ranks, step, rank))).await.into_iter().for_each(Result::unwrap);
    }
    set_paths(site, false);
    (ranks, other)
}

fn set_paths(site: &Site, open: bool) {
    for server in ["s0", "s1", "s2", "s3", "s4"].map(|name| site.world.node(name)) {
        let here = site.world.node("here");
        if open { site.world.mend(&here, &server) } else { site.world.cut(&here, &server) }
    }
}

#[test]
fn ranks_that_start_apart_fall_into_step_and_share_records() {
    scenario(async |site| {
        let (ranks, other) = job::<8>(site).await;
        let run = async |rank| {
            sleep(Duration::from_millis(5) * rank as u32).await;
            let mut returns = Vec::new();
            for step in 0..100 {
                write(&ranks, step, rank).await.unwrap();
                returns.push(tokio::time::Instant::now());
            }
            returns
        };
        // Simulated time stands still between the returns of calls that have shared a record.
        let returns = join_all((0..8).map(run)).await;
        let shared =
            (0..100).filter(|&step| returns.iter().all(|rank| rank[step] == returns[0][step])).count();
        assert!(shared > 50, "{shared} steps of 100 were one record");
        let bytes = other.read(0, 100 * STRIDE).await.unwrap();
        assert_eq!(bytes.len(), 99 * STRIDE + 8 * RECORD);
        for (place, &byte) in bytes.iter().enumerate() {
            let (step, rank) = (place / STRIDE, place % STRIDE / RECORD);
            assert_eq!(usize::from(byte), if rank < 8 { step + rank } else { 0 });
        }
    });
}

/// Either rank may be the one that sends, and the client may learn of its death or just lose its call.
#[test]
fn a_dead_ranks_share_of_a_record_does_not_land_late_and_its_neighbours_does() {
    for (dead, is_dropped) in [(0, false), (0, true), (1, false), (1, true)] {
        scenario(async move |site| {
            let ((ranks, other), is_alive) = (cut_off_pair(site).await, Arc::new(AtomicBool::new(true)));
            let run = async |rank| {
                let (call, is_alive) = (write(&ranks, 5, rank), is_alive.clone());
                if rank != dead {
                    call.await.unwrap();
                } else if is_dropped {
                    timeout(seconds(1), call).await.unwrap_err();
                } else {
                    let outcome = Liveness::new(move || is_alive.load(SeqCst)).scope(call).await;
                    assert!(matches!(outcome, Err(Error::CallerGone)), "{outcome:?}");
                }
            };
            let succeed = async {
                sleep(seconds(2)).await;
                is_alive.store(false, SeqCst);
                other.write((5 * STRIDE + dead * RECORD) as u64, &[b'N'; RECORD]).await.unwrap();
                set_paths(site, true);
            };
            join3(run(0), run(1), succeed).await;
            sleep(seconds(30)).await;
            let expected = [0, 1].map(|rank| [if rank == dead { b'N' } else { 5 + rank as u8 }; RECORD]);
            assert_eq!(other.read(5 * STRIDE as u64, STRIDE).await.unwrap(), expected.concat());
        });
    }
}

#[test]
fn all_calls_of_a_record_that_is_not_stored_fail_at_one_deadline() {
    scenario(async |site| {
        let (ranks, _other) = cut_off_pair(site).await;
        let limit = client::Options::default().deadline * 3 / 2;
        let outcomes = timeout(limit, join(write(&ranks, 5, 0), write(&ranks, 5, 1))).await.unwrap();
        assert!(matches!(outcomes, (Err(Error::Unavailable), Err(Error::Unavailable))), "{outcomes:?}");
    });
}
