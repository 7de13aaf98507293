//! Truncates meet the write-backs of another node's mapping.

use std::sync::Arc;

use client::Handle;
use futures::future::{join, join_all, try_join_all};
use protocol::watch::{DROP_TIME_MAX, Kind::ToldAfterwards};
use tokio::time::{sleep, timeout};

use crate::site::{scenario, seconds};
use crate::write_backs::{OLD, Stuck, open, start, stored};

#[test]
fn live_truncates_that_race_with_write_backs_fail_no_sync() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let id = file.id();
        for delay in (0..40).map(|step| seconds(1) / 4000 * step * step) {
            file.write(0, &OLD).await.unwrap();
            let cuts = try_join_all([10, 20, 10].map(|size| other.truncate(id, size)));
            let sync = async {
                sleep(delay).await;
                file.write_back(0, &stored(50), Some(&OLD)).await.unwrap();
                file.check_cut_stores().await.unwrap();
            };
            join(cuts, sync).await.0.unwrap();
        }
    });
}

#[test]
fn a_truncate_that_is_killed_at_any_moment_drops_no_later_store_in_silence() {
    scenario(async |site| {
        let (mapper, _file, other) = start(site).await;
        let mut failures = 0;
        for life in (0..40).map(|step| seconds(1) / 4000 * step * step) {
            let (file, twin) = (open(&mapper).await, open(&mapper).await);
            file.write(0, &OLD).await.unwrap();
            file.sync().await.unwrap();
            let has_returned = timeout(life, other.truncate(file.id(), 10)).await.is_ok();
            // After a truncate that has returned, these can only be stores from before it.
            file.write_back_beside(std::slice::from_ref(&twin), 0, &stored(50), Some(&OLD)).await.unwrap();
            let outcomes = [&file, &twin, &file].map(Handle::check_cut_stores);
            let failed = join_all(outcomes).await.iter().filter(|outcome| outcome.is_err()).count();
            sleep(seconds(5)).await;
            let bytes = file.read(0, 100).await.unwrap();
            assert_eq!(file.check_cut_stores().await.is_err(), failed > 0);
            assert!(failed == 0 || failed == 3 && !has_returned && bytes.len() == 10, "{life:?}: {failed}");
            failures += failed;
            open(&mapper).await.check_cut_stores().await.unwrap();
        }
        assert!(failures > 0);
    });
}

#[test]
fn a_bar_that_widens_a_file_waits_for_no_watcher_and_its_cut_does() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let watch = Arc::new(client::Watcher::default().watch(file.id(), ToldAfterwards, Arc::new(Stuck)));
        watch.follow_end(file.file(), |_, _| async { client::Result::Ok(()) }).await.unwrap();
        let write_back = async {
            sleep(seconds(1)).await;
            timeout(DROP_TIME_MAX / 4, file.write_back(0, &stored(50), Some(&OLD))).await.unwrap().unwrap();
        };
        let truncate = timeout(DROP_TIME_MAX / 2, other.truncate(file.id(), 1 << 30));
        assert!(join(truncate, write_back).await.0.is_err());
    });
}
