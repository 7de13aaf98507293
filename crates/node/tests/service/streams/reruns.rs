//! What other nodes, and a job that is run again, can do with a file whose holder has lost its claims.

use client::Error;
use client::namespace::{LEASE_TIME, Lock, LockFamily, LockMode, LockOwner};
use futures::future::join;

use super::faults::{cut_off, die_while_buffering, with_full_disks};
use super::*;
use crate::takeovers::Job;

fn lock(mode: LockMode, bytes: Range<u64>) -> Lock {
    Lock {
        family: LockFamily::Range,
        owner: LockOwner(1),
        mode,
        range: bytes.start..=bytes.end - 1,
        pid: 0,
        uid: 0,
    }
}

#[test]
fn a_node_that_does_not_write_behind_cannot_publish_a_file_with_a_lost_claim() {
    with_two_clients(async |site, holder, _| {
        let (file, plain) = (die_while_buffering(site, &holder, 0).await, site.client("plain").await);
        for _before_and_after_its_lease in 0..2 {
            let rename = |mode| plain.rename(ROOT, b"f", ROOT, b"checkpoint", mode);
            assert!(matches!(rename(RenameMode::NoReplace).await, Err(Error::ClaimLost(_))));
            assert!(matches!(plain.link(file.id(), ROOT, b"checkpoint").await, Err(Error::ClaimLost(_))));
            for access in [Access::READ, Access::READ_WRITE] {
                let publisher = plain.open_for(file.id(), access).await.unwrap();
                assert!(matches!(publisher.sync().await, Err(Error::ClaimLost(_))));
            }
            sleep(2 * LEASE_TIME).await;
        }
        let rerun = open(&plain).await;
        write(&rerun, 2, 0..MIB / 2, MIB).await;
        rerun.sync().await.unwrap();
        plain.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap();
        assert_same(&read_all(&rerun).await, &pattern(2, 0..MIB / 2));
    });
}

#[test]
fn a_directory_with_a_lost_claim_below_it_cannot_be_renamed_and_others_can() {
    // The service searches a small tree itself, and a large one by way of the files that have writers.
    for bystanders in [0, 300] {
        scenario(async |site| {
            start(site, "2+2").await;
            let holder = site.client_with("holder", write_behind()).await;
            let (other, third) = (site.client("other").await, site.client("third").await);
            let create = async |client: &Client, path: &str| {
                client.create_path(path, OpenOptions::default()).await.unwrap()
            };
            let rename = async |from: &str, to: &str| {
                other.rename(ROOT, from.as_bytes(), ROOT, to.as_bytes(), RenameMode::Replace).await
            };
            let mut idle = Vec::new();
            for directory in ["sound", "new", "new/rank"] {
                other.mkdir_path(directory).await.unwrap();
            }
            for nth in 0..bystanders {
                idle.push(create(&third, &format!("sound/{nth}")).await);
                create(&other, &format!("new/{nth}")).await;
            }
            let (saved, lost) = (create(&holder, "sound/f").await, create(&holder, "new/rank/f").await);
            buffer(&saved, 0..MIB / 2).await;
            rename("sound", "published").await.unwrap();
            buffer(&lost, 0..MIB / 2).await;
            site.world.node("holder").kill();

            for _before_and_after_its_lease in 0..2 {
                assert!(matches!(rename("new", "checkpoint").await, Err(Error::ClaimLost(WARM_UP))));
                sleep(2 * LEASE_TIME).await;
            }
            other.truncate(lost.id(), MIB).await.unwrap();
            assert!(matches!(rename("new", "checkpoint").await, Err(Error::ClaimLost(WARM_UP))));
            rename("published", "old").await.unwrap();
            assert_same(&read_all(&other.open(saved.id()).await.unwrap()).await, &pattern(0, 0..MIB / 2));
            other.truncate(lost.id(), WARM_UP).await.unwrap();
            rename("new", "checkpoint").await.unwrap();
        });
    }
}

#[test]
fn an_allocation_within_a_silent_holders_claim_outlasts_that_claim() {
    with_two_clients(async |site, holder, other| {
        let (file, elsewhere) = (open(&holder).await, open(&other).await);
        buffer(&file, 0..MIB / 2).await;
        site.world.node("holder").pause();
        elsewhere.extend(MIB).await.unwrap();
        site.world.node("holder").resume();
        file.sync().await.unwrap();
        assert_same(
            &read_all(&elsewhere).await,
            &[pattern(0, 0..MIB / 2), vec![0; MIB as usize / 2]].concat(),
        );
    });
}

#[test]
fn a_fenced_holder_that_opens_again_and_syncs_does_not_turn_its_lost_bytes_into_zeros() {
    with_two_clients(async |site, holder, other| {
        let fenced = open(&holder).await;
        buffer(&fenced, 0..MIB / 2).await;
        let successor = cut_off(site, "holder", async {
            sleep(2 * LEASE_TIME).await;
            open(&other).await
        })
        .await;
        sleep(2 * LEASE_TIME).await;
        assert!(fenced.sync().await.is_err());
        let _may_report_the_loss = open(&holder).await.sync().await;
        assert!(matches!(successor.read(WARM_UP, CALL as usize).await, Err(Error::ClaimLost(_))));
    });
}

#[test]
fn a_successor_knows_whether_it_writes_over_a_dead_writers_claims() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        let rerun = open(&other).await;
        assert!(rerun.is_rerun_over_claims().await.unwrap());
        write(&rerun, 2, 0..MIB / 2, MIB).await;
        rerun.sync().await.unwrap();
        drop(rerun);
        sleep(seconds(5)).await;
        assert!(!open(&other).await.is_rerun_over_claims().await.unwrap());
    });
}

#[test]
fn a_truncate_that_leaves_lost_bytes_does_not_let_the_file_be_published() {
    with_two_clients(async |site, holder, other| {
        let file = die_while_buffering(site, &holder, 0).await;
        let publish = async |size| {
            other.truncate(file.id(), size).await.unwrap();
            other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await
        };
        for size in [64 * MIB, MIB / 2, WARM_UP + 1] {
            assert!(matches!(publish(size).await, Err(Error::ClaimLost(WARM_UP))));
        }
        publish(WARM_UP).await.unwrap();
    });
}

#[test]
fn lost_bytes_fail_to_read_under_a_write_lock_too() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        let rerun = open(&other).await;
        rerun.lock(lock(LockMode::Exclusive, 0..MIB / 4)).await.unwrap();
        assert!(matches!(rerun.read(0, MIB as usize / 4).await, Err(Error::ClaimLost(WARM_UP))));
    });
}

#[test]
fn writes_under_a_lock_on_a_range_outlive_their_node_and_those_under_a_whole_file_lock_are_buffered() {
    with_two_clients(async |site, holder, other| {
        let (sieved, whole) =
            (open(&holder).await, holder.create_path("g", Default::default()).await.unwrap());
        sieved.lock(lock(LockMode::Exclusive, 0..MIB)).await.unwrap();
        assert_eq!(write(&sieved, 0, 0..MIB / 2, CALL).await, 0);
        whole.lock(Lock { range: Lock::EVERYTHING, ..lock(LockMode::Exclusive, 0..1) }).await.unwrap();
        buffer(&whole, 0..MIB / 2).await;
        site.world.node("holder").kill();
        assert_same(&read_all(&open(&other).await).await, &pattern(0, 0..MIB / 2));
    });
}

async fn is_lost(file: &Handle, byte: u64) -> bool {
    matches!(file.read(byte, 1).await, Err(Error::ClaimLost(_)))
}

const FLUSHED: u64 = 2 * WARM_UP;

/// The holder's record ends at [`FLUSHED`], and one more call is lost.
async fn die_after_a_flush(site: &Site, holder: &Client, other: &Client) {
    let file = open(holder).await;
    write(&file, 0, 0..FLUSHED, CALL).await;
    // Another descriptor's sync stores a stream's writes, and the stream goes on if it has one waiting.
    let go_on = open(holder).await;
    join(go_on.drain_for_close(), async {
        sleep(Duration::from_micros(1)).await;
        write(&file, 0, FLUSHED..FLUSHED + CALL, CALL).await
    })
    .await
    .0
    .unwrap();
    site.world.node("holder").kill();
    let reader = other.open_for(file.id(), Access::READ).await.unwrap();
    assert_eq!([is_lost(&reader, FLUSHED - 1).await, is_lost(&reader, FLUSHED).await], [false, true]);
}

#[test]
fn a_patch_leaves_a_dead_streams_writes_lost() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        for patch in [0..WARM_UP, WARM_UP - 4..WARM_UP, MIB / 4..MIB / 4 + 4] {
            let patcher = open(&other).await;
            write(&patcher, 2, patch.clone(), MIB).await;
            patcher.sync().await.unwrap();
            assert!(is_lost(&patcher, patch.end).await, "{patch:?}");
        }
    });
}

#[test]
fn a_patch_that_ends_where_a_dead_streams_records_end_leaves_its_writes_lost() {
    with_two_clients(async |site, holder, other| {
        die_after_a_flush(site, &holder, &other).await;
        let patcher = open(&other).await;
        write(&patcher, 2, FLUSHED - 4..FLUSHED, MIB).await;
        patcher.sync().await.unwrap();
        assert!(is_lost(&patcher, FLUSHED).await);
    });
}

#[test]
fn only_a_descriptor_that_has_written_to_a_dead_stream_ends_it() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        let (rerun, bystander) = (open(&other).await, open(&other).await);
        write(&rerun, 2, 0..MIB / 4, MIB).await;
        bystander.write(0, b"header").await.unwrap();
        bystander.sync().await.unwrap();
        assert!(is_lost(&bystander, MIB / 4).await);
    });
}

#[test]
fn a_rerun_that_stops_short_of_what_the_dead_stream_is_known_to_have_written_leaves_the_rest_lost() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        // A descriptor that has read keeps its bytes. Half way through the first chunk, it has claimed the second.
        write(&file, 0, 0..CALL, CALL).await;
        file.read(0, 1).await.unwrap();
        write(&file, 0, CALL..file.layout().chunk_at(0).end / 2, CALL).await;
        sleep(seconds(1)).await;
        site.world.node("holder").kill();
        let rerun = open(&other).await;
        write(&rerun, 2, 0..WARM_UP + CALL, MIB).await;
        rerun.sync().await.unwrap();
        assert!(is_lost(&rerun, WARM_UP + CALL).await);
    });
}

#[test]
fn a_rerun_with_more_ranks_ends_with_a_sound_file_whichever_rank_syncs_last() {
    // The last rank may have a single byte, and the data may end where the dead stream's records do.
    for (split, end) in
        [(WARM_UP + CALL, FLUSHED + CALL), (FLUSHED + 1, FLUSHED + CALL), (FLUSHED - 1, FLUSHED)]
    {
        for order in [[0, 1], [1, 0]] {
            with_two_clients(async |site, holder, other| {
                die_after_a_flush(site, &holder, &other).await;
                let third = site.client_with("third", write_behind()).await;
                let ranks = [(open(&other).await, 0..split), (open(&third).await, split..end)];
                for (rank, slab) in order.map(|nth| &ranks[nth]) {
                    write(rank, 2, slab.clone(), 50_000).await;
                    rank.sync().await.unwrap();
                }
                assert_same(&read_all(&ranks[0].0).await, &pattern(2, 0..end));
                other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap();
            });
        }
    }
}

#[test]
fn a_rerun_waits_for_the_dead_holder_once_and_not_for_each_of_its_claims() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        file.write(64 * MIB, b"end").await.unwrap();
        write(&file, 0, 0..16 * MIB, MIB).await;
        sleep(seconds(1)).await;
        site.world.node("holder").kill();
        let (rerun, began) = (open(&other).await, site.world.elapsed());
        for start in (16..32).map(|nth| nth * MIB) {
            assert!(is_lost(&rerun, start).await);
        }
        assert!(site.world.elapsed() - began < seconds(6), "in simulated time");
    });
}

#[test]
fn a_rerun_ends_the_claims_that_a_live_node_could_not_close() {
    with_two_clients(async |site, _, other| {
        let hasty = site.client_with("hasty", Options { deadline: seconds(2), ..write_behind() }).await;
        let file = open(&hasty).await;
        buffer(&file, 0..3 * MIB / 2).await;
        with_full_disks(site, "hasty", sleep(seconds(30))).await;
        file.sync().await.unwrap_err();
        hasty.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.unwrap_err();
        hasty.sync_all().await.unwrap_err();
        drop(file);
        sleep(seconds(1)).await;

        let rerun = open(&other).await;
        write(&rerun, 2, 0..3 * MIB / 2, MIB).await;
        rerun.sync().await.unwrap();
        assert_same(&read_all(&rerun).await, &pattern(2, 0..3 * MIB / 2));
        hasty.sync_all().await.unwrap();
    });
}

#[test]
fn a_node_that_comes_back_after_a_rerun_reads_and_publishes_the_new_file() {
    with_two_clients(async |site, holder, other| {
        let old = open(&holder).await;
        buffer(&old, 0..MIB / 2).await;
        cut_off(site, "holder", async {
            let rerun = open(&other).await;
            write(&rerun, 2, 0..MIB, MIB).await;
            rerun.sync().await.unwrap();
        })
        .await;
        assert!(matches!(old.sync().await, Err(Error::Fenced)));
        let restart = holder.open_for(old.id(), Access::READ).await.unwrap();
        assert_same(&read_all(&restart).await, &pattern(2, 0..MIB));
        restart.sync().await.unwrap();
        holder.link(old.id(), ROOT, b"checkpoint").await.unwrap();
    });
}

#[test]
#[should_panic(expected = "LC1: ")]
fn known_bug_lc1_a_rerun_that_stops_short_leaves_the_other_writes_lost() {
    with_two_clients(async |site, holder, other| {
        die_while_buffering(site, &holder, 0).await;
        let rerun = open(&other).await;
        rerun.write(8 * MIB, b"end").await.unwrap();
        write(&rerun, 2, 0..MIB / 4, MIB).await;
        assert!(is_lost(&rerun, MIB / 4).await);
        rerun.sync().await.unwrap();
        let read = rerun.read(MIB / 4, 1).await;
        assert!(!read.is_ok_and(|byte| byte[..] == [0]), "LC1: a write that had returned reads as zeros");
        assert!(is_lost(&rerun, MIB / 4).await);
    });
}

/// A job's node dies. After `pause` another job starts, and writes the same bytes. Returns the outcome of the file's rename.
async fn rerun_and_publish(
    site: &Site,
    holder: &Client,
    other: &Client,
    pause: Duration,
) -> client::Result<()> {
    Job::start(site, holder, None).scope(die_while_buffering(site, holder, 0)).await;
    sleep(pause).await;
    let rerun = Job::start(site, other, None).scope(open(other)).await;
    write(&rerun, 2, 0..MIB / 2, MIB).await;
    rerun.sync().await.unwrap();
    assert_same(&rerun.read(0, MIB as usize / 2).await.unwrap(), &pattern(2, 0..MIB / 2));
    other.rename(ROOT, b"f", ROOT, b"checkpoint", RenameMode::Replace).await.map(drop)
}

#[test]
fn a_rerun_that_starts_seconds_after_the_dead_run_ends_with_a_sound_file() {
    with_two_clients(async |site, holder, other| {
        rerun_and_publish(site, &holder, &other, seconds(5)).await.unwrap();
    });
}

#[test]
#[should_panic(expected = "LC3: ")]
fn known_bug_lc3_a_rerun_that_starts_together_with_the_dead_run_ends_with_a_sound_file() {
    with_two_clients(async |site, holder, other| {
        let renamed = rerun_and_publish(site, &holder, &other, seconds(1)).await;
        assert!(!matches!(renamed, Err(Error::ClaimLost(_))), "LC3: the dead stream's tail is still lost");
        renamed.unwrap();
    });
}
