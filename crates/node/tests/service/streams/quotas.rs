//! Claimed bytes count against no quota until they are written, because a stream claims far more than it may ever write.
//! Near a limit, nothing is written behind.

use std::ops::Range;

use client::namespace::{Account, Refusal, SetQuota};
use client::{Client, Error, Handle};
use tokio::time::sleep;

use super::{CALL, MIB, buffer, open, pattern, with_two_clients};
use crate::site::seconds;

/// It leaves enough room for streams.
const LIMIT: u64 = 512 * MIB;

async fn limit(client: &Client, bytes: u64) {
    client.ask(SetQuota { account: Account::User(0), bytes: Some(bytes), files: None }).await.unwrap();
}

/// Whether the quota has room for a write of this range. Nothing is written.
async fn fits(file: &Handle, range: Range<u64>) -> bool {
    match file.admit(Some(range.start), range.end - range.start).await {
        Err(Error::Refused(Refusal::OverQuota { .. })) => false,
        admitted => admitted.map(|_| true).unwrap(),
    }
}

/// Writes as a mount does. Returns whether the write was buffered.
async fn write(file: &Handle, offset: u64, length: u64) -> bool {
    let _admitted = file.admit(Some(offset), length).await.unwrap();
    let bytes = pattern(0, offset..offset + length);
    let is_buffered = file.stream(offset, &bytes).await.unwrap();
    if !is_buffered {
        file.write_through(offset, &bytes).await.unwrap();
    }
    is_buffered
}

#[test]
fn a_stream_is_charged_exactly_its_writes_though_a_member_misses_its_releases() {
    for (call, gap) in [(1_500_000, 0), (100_000, 1_000_000)] {
        with_two_clients(async |site, holder, _| {
            limit(&holder, LIMIT).await;
            let file = open(&holder).await;
            // This teaches the descriptor to skip.
            for offset in [0, 2 * CALL, CALL] {
                write(&file, offset, CALL).await;
            }
            let (mut end, mut written) = (3 * CALL, 3 * CALL);
            for deaf in ["s0", "s1", "s2"].map(|server| site.world.node(server)) {
                // Streams with gaps save little, so each needs a longer run of writes than the last.
                for _ in (0..16).take_while(|&nth| nth < 4 || !file.has_streams()) {
                    write(&file, end + gap, call).await;
                    (end, written) = (end + gap + call, written + call);
                }
                assert!(file.has_streams());
                sleep(seconds(1) / 10).await;
                site.world.cut(&site.world.node("holder"), &deaf);
                // The ledger has less room than this, so it ends the stream and asks for an exact figure.
                assert!(!fits(&file, end..end + LIMIT - written + 1).await);
                assert!(fits(&file, 2 * LIMIT..3 * LIMIT - written).await);
                site.world.mend(&site.world.node("holder"), &deaf);
                sleep(seconds(10)).await;
            }
        });
    }
}

#[test]
fn another_nodes_claims_take_none_of_a_quota() {
    with_two_clients(async |_, holder, other| {
        limit(&holder, LIMIT).await;
        let (file, rival) = (open(&holder).await, open(&other).await);
        // It claims a whole chunk, and writes less than a MiB.
        let trickle = async {
            for nth in 0..100 {
                write(&file, nth * CALL, CALL).await;
                sleep(seconds(1) / 10).await;
            }
        };
        let beside = async {
            sleep(seconds(7)).await;
            assert!(file.has_streams());
            assert!(fits(&rival, LIMIT..2 * LIMIT - MIB).await);
        };
        futures::join!(trickle, beside);
    });
}

#[test]
fn a_full_account_can_overwrite_what_another_node_has_buffered_but_not_write_what_it_has_only_claimed() {
    with_two_clients(async |_, holder, other| {
        let file = open(&holder).await;
        buffer(&file, 0..MIB).await;
        limit(&other, 1).await;
        let rival = open(&other).await;
        assert!(file.has_streams());
        assert!(!fits(&rival, MIB / 2..MIB + 1).await);
        assert!(fits(&rival, MIB / 2..MIB).await);
    });
}

#[test]
fn near_a_limit_no_write_is_buffered_where_other_nodes_could_not_count_it() {
    with_two_clients(async |_, holder, _| {
        limit(&holder, 100 * MIB).await;
        let file = open(&holder).await;
        for nth in 0..32 {
            assert!(!write(&file, nth * CALL, CALL).await);
        }
    });
}
