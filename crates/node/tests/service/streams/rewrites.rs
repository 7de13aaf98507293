//! Streams whose programs come back to their bytes: they read them, rewrite them, or fill what they have skipped.

use client::Error;
use client::namespace::LEASE_TIME;

use super::*;

/// Returns whether the read needed no waiting.
async fn expect(file: &Handle, offset: u64, expected: &[u8]) -> bool {
    let mut read = Box::pin(file.read(offset, CALL as usize));
    let early = (&mut read).now_or_never();
    let is_at_once = early.is_some();
    assert_same(&if let Some(found) = early { found } else { read.await }.unwrap(), expected);
    is_at_once
}

/// Writes as classic netCDF does, which first reads the block after the next. Returns how many reads needed no waiting.
async fn write_as_netcdf(file: &Handle, range: Range<u64>) -> u64 {
    let mut at_once = 0;
    for offset in range.step_by(CALL as usize) {
        at_once += u64::from(expect(file, offset + CALL, &[]).await);
        write(file, 0, offset..offset + CALL, CALL).await;
    }
    at_once
}

/// Teaches a new descriptor that it fills what it skips. Its next write belongs at the offset that this returns.
async fn learn_to_skip(file: &Handle) -> u64 {
    for range in [0..WARM_UP, 2 * WARM_UP..3 * WARM_UP, WARM_UP..2 * WARM_UP] {
        file.write_all(range.start, &pattern(0, range)).await.unwrap();
        file.sync().await.unwrap();
    }
    3 * WARM_UP
}

/// Every second row of 512 bytes in a range, as one of two tiles has.
fn rows(range: Range<u64>, tile: u64) -> impl Iterator<Item = Range<u64>> {
    range.step_by(1024).map(move |row| row + 512 * tile..row + 512 * (tile + 1))
}

async fn write_tile(file: &Handle, range: Range<u64>, tile: u64) {
    for row in rows(range, tile) {
        write(file, 0, row, CALL).await;
    }
}

#[test]
fn reads_past_the_end_and_rewrites_do_not_end_a_stream_whether_or_not_clocks_are_trusted() {
    for trusts_clocks in [true, false] {
        with_two_clients(async |site, _, other| {
            let holder = site.client_with("third", Options { trusts_clocks, ..write_behind() }).await;
            let (file, end) = (open(&holder).await, if trusts_clocks { 5 * MIB } else { MIB });
            let at_once = write_as_netcdf(&file, 0..end).await;
            assert!(
                if trusts_clocks { at_once > end / CALL - 64 } else { at_once == 0 },
                "{at_once} at once"
            );
            for offset in (WARM_UP..end).step_by(CALL as usize).collect::<Vec<_>>().into_iter().rev() {
                assert_eq!(expect(&file, offset, &pattern(0, offset..offset + CALL)).await, trusts_clocks);
                assert_eq!(write(&file, 2, offset..offset + CALL, CALL).await, 1);
            }
            file.sync().await.unwrap();
            site.world.node("third").kill();
            let reader = other.open_for(file.id(), Access::READ).await.unwrap();
            assert_same(
                &read_all(&reader).await,
                &[pattern(0, 0..WARM_UP), pattern(2, WARM_UP..end)].concat(),
            );
            let report = check(site).await;
            assert_eq!(report.problems, []);
            assert!(report.records <= WARM_UP / CALL + 6, "{} records", report.records);
        });
    }
}

#[test]
fn calls_that_run_from_stored_bytes_into_kept_ones_begin_a_stream_and_do_not_end_it() {
    with_two_clients(async |site, holder, other| {
        let (file, step, end) = (open(&holder).await, CALL - 100, 200 * (CALL - 100));
        for tag in [0, 2] {
            for offset in (0..end).step_by(step as usize) {
                let found = file.read(offset, CALL as usize).await.unwrap();
                assert_eq!(found.len() as u64, if tag > 0 { CALL } else { offset.min(100) });
                write(&file, tag, offset..offset + CALL, CALL).await;
            }
        }
        file.sync().await.unwrap();
        assert_same(&read_all(&open(&other).await).await, &pattern(2, 0..end + 100));
        let report = check(site).await;
        assert!(report.problems.is_empty() && report.records < 30, "{} records", report.records);
    });
}

#[test]
fn a_holder_sees_each_change_that_a_rival_makes_to_its_kept_bytes_or_to_the_end() {
    with_two_clients(async |_, holder, other| {
        let (file, rival, far) = (open(&holder).await, open(&other).await, 200 * MIB);
        assert!(write_as_netcdf(&file, 0..MIB).await > 0);
        rival.write(MIB - CALL, &pattern(2, MIB - CALL..MIB)).await.unwrap();
        expect(&file, MIB - CALL, &pattern(2, MIB - CALL..MIB)).await;

        assert!(write_as_netcdf(&file, MIB..2 * MIB).await > 0);
        other.truncate(file.id(), 2 * MIB - 5).await.unwrap();
        expect(&file, 2 * MIB - CALL, &pattern(0, 2 * MIB - CALL..2 * MIB - 5)).await;

        // Each of these makes the file longer far beyond the claims, and in groups that have had none of it.
        for nth in 0..4 {
            let end = (3 + nth) * MIB;
            assert!(write_as_netcdf(&file, end - MIB..end).await > 0);
            match nth {
                0 => rival.write(far, b"far").await.unwrap(),
                1 => rival.extend(far).await.unwrap(),
                2 => file.write(far, b"own").await.unwrap(),
                _ => other.truncate(file.id(), far).await.unwrap(),
            }
            expect(&file, end, &[0; CALL as usize]).await;
            other.truncate(file.id(), end).await.unwrap();
        }
    });
}

#[test]
fn a_kept_stream_that_outgrows_its_memory_flushes_its_oldest_bytes_and_goes_on() {
    with_two_clients(async |site, _, other| {
        let holder =
            site.client_with("third", Options { write_behind: Some(80 << 20), ..write_behind() }).await;
        let (file, end) = (open(&holder).await, 48 * MIB);
        write_as_netcdf(&file, 0..MIB).await;
        write(&file, 0, MIB..end, MIB / 4).await;
        assert_eq!(write(&file, 2, end - CALL..end, CALL).await, 1);
        assert_eq!(write(&file, 2, MIB..MIB + CALL, CALL).await, 0);
        let mut expected = pattern(0, 0..end);
        for start in [MIB, end - CALL] {
            expected[start as usize..][..CALL as usize].copy_from_slice(&pattern(2, start..start + CALL));
        }
        assert_same(&read_all(&open(&other).await).await, &expected);
    });
}

#[test]
fn one_writers_tiles_are_joined_in_memory_and_what_it_never_fills_stays_a_hole() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        let (start, end) = (learn_to_skip(&file).await, 2 * MIB);
        write_tile(&file, start..end, 1).await;
        write_tile(&file, start..end, 0).await;
        write(&file, 0, end + 3 * MIB..end + 4 * MIB, MIB).await;
        expect(&file, end, &[0; CALL as usize]).await;
        file.sync().await.unwrap();
        site.world.node("holder").kill();

        let reader = other.open_for(file.id(), Access::READ).await.unwrap();
        let expected =
            [pattern(0, 0..end), vec![0; 3 * MIB as usize], pattern(0, end + 3 * MIB..end + 4 * MIB)];
        assert_same(&read_all(&reader).await, &expected.concat());
        assert_eq!(reader.file().allocated_in(0..64 * MIB).await.unwrap(), end + MIB);
        let report = check(site).await;
        assert_eq!(report.problems, []);
        assert!(report.records < 10, "{} records", report.records);
    });
}

#[test]
fn a_rerun_ends_a_lost_stream_that_had_more_gaps_than_a_client_remembers_runs() {
    with_two_clients(async |site, holder, other| {
        let file = open(&holder).await;
        let start = learn_to_skip(&file).await;
        let tiles = start..start + 200 * 1024;
        write_tile(&file, tiles.clone(), 1).await;
        site.world.node("holder").kill();
        sleep(2 * LEASE_TIME).await;

        let rerun = open(&other).await;
        assert!(matches!(rerun.read(tiles.end - 1, 1).await, Err(Error::ClaimLost(_))));
        let mut expected = [pattern(0, 0..start), vec![0; 200 * 1024]].concat();
        for row in rows(tiles.clone(), 1) {
            expected[row.start as usize..row.end as usize].copy_from_slice(&pattern(0, row.clone()));
        }
        write_tile(&rerun, tiles, 1).await;
        rerun.sync().await.unwrap();
        assert_same(&read_all(&rerun).await, &expected);
    });
}
