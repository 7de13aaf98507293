//! What other nodes, and a job that is run again, can do with a file whose holder has lost its claims.

use client::Error;
use client::namespace::{LEASE_TIME, Lock, LockFamily, LockMode, LockOwner};

use super::faults::{cut_off, die_while_buffering, with_full_disks};
use super::*;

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
fn lost_bytes_are_zeros_only_to_a_successors_rank_that_has_write_locked_a_range_and_must_write_them_back() {
    with_two_clients(async |site, holder, other| {
        let survivor = open(&other).await;
        die_while_buffering(site, &holder, 0).await;
        sleep(2 * LEASE_TIME).await;
        let is_refused =
            async |file: &Handle| matches!(file.read(0, MIB as usize / 4).await, Err(Error::ClaimLost(_)));
        survivor.set_may_sieve(true);
        survivor.lock(lock(LockMode::Exclusive, 0..MIB / 4)).await.unwrap();
        assert!(is_refused(&survivor).await);
        drop(survivor);
        sleep(seconds(1)).await;

        let third = site.client("third").await;
        let (database, rerun) = (open(&third).await, open(&third).await);
        database.lock(lock(LockMode::Exclusive, 0..MIB / 4)).await.unwrap();
        assert!(is_refused(&database).await);
        database.unlock(LockFamily::Range, LockOwner(1), Lock::EVERYTHING).await.unwrap();

        rerun.set_may_sieve(true);
        rerun.write(MIB / 8, &pattern(2, MIB / 8..MIB / 8 + CALL)).await.unwrap();
        assert!(is_refused(&rerun).await);
        rerun.lock(lock(LockMode::Shared, 0..MIB / 4)).await.unwrap();
        assert!(is_refused(&rerun).await);
        for end in [MIB / 4 - 1, 1 << 63] {
            rerun.lock(lock(LockMode::Exclusive, 0..end)).await.unwrap();
            assert!(is_refused(&rerun).await);
            rerun.unlock(LockFamily::Range, LockOwner(1), Lock::EVERYTHING).await.unwrap();
        }
        rerun.lock(lock(LockMode::Exclusive, 0..MIB / 4)).await.unwrap();
        let mut expected = pattern(0, 0..WARM_UP);
        expected.resize(MIB as usize / 8, 0);
        expected.extend(pattern(2, MIB / 8..MIB / 8 + CALL));
        expected.resize(MIB as usize / 4, 0);
        assert_same(&rerun.read(0, MIB as usize / 4).await.unwrap(), &expected);
        assert!(is_refused(&open(&other).await).await, "the bytes stay lost for others");
        assert!(matches!(rerun.sync().await, Err(Error::ClaimLost(WARM_UP))));
        let unlock = rerun.unlock(LockFamily::Range, LockOwner(1), Lock::EVERYTHING);
        assert!(matches!(unlock.await, Err(Error::ClaimLost(WARM_UP))));
        rerun.write(0, &expected).await.unwrap();
        rerun.sync().await.unwrap();
    });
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
        rerun.set_may_sieve(true);
        for start in (16..32).map(|nth| nth * MIB) {
            rerun.lock(lock(LockMode::Exclusive, start..start + 1)).await.unwrap();
            assert_eq!(rerun.read(start, 1).await.unwrap(), [0].as_slice());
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
