//! The simulated machines do the harm that they promise, and no more.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use host::{Access, Host};
use stripeline_simhost::{Abort, Stop, Tracing, World, run};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

/// What a scenario gives, over many seeds.
fn outcomes<T: Ord>(scenario: impl AsyncFn(World) -> T) -> BTreeSet<T> {
    (0..200).map(|seed| run(seed, Tracing::Off, &scenario).outcome.expect("no abort")).collect()
}

/// Syncs a file of ones, then overwrites it with twos and syncs again.
fn overwrite(host: &Host) -> std::io::Result<()> {
    let disk = host.open_disk(Path::new("d"))?;
    let file = disk.open_unsynced("f", Access::Cached)?;
    file.write_at(0, &[1; 1024])?;
    file.sync()?;
    disk.sync()?;
    file.write_at(0, &[2; 1024])?;
    file.sync()
}

fn first_and_last(host: &Host) -> std::io::Result<(u8, u8)> {
    let mut bytes = [0; 1024];
    host.open_disk(Path::new("d"))?.open("f", Access::Cached)?.read_at(0, &mut bytes)?;
    Ok((bytes[0], bytes[1023]))
}

fn left_by_stopping(changes: u32, how: Stop) -> BTreeSet<(u8, u8)> {
    outcomes(async |world| {
        let node = world.node("a");
        let host = node.boot();
        node.stop_after_disk_changes(changes, how);
        drop(overwrite(&host));
        node.stop(how);
        first_and_last(&node.boot()).expect("a sound disk")
    })
}

#[test]
fn power_loss_keeps_loses_or_tears_what_was_not_synced() {
    assert_eq!(left_by_stopping(5, Stop::PowerOff), [(1, 1), (1, 2), (2, 1), (2, 2)].into());
    assert_eq!(left_by_stopping(6, Stop::PowerOff), [(2, 2)].into());
}

#[test]
fn power_loss_can_lose_a_synced_file_whose_name_was_not() {
    assert_eq!(left_by_stopping(3, Stop::PowerOff), [(0, 0), (1, 1)].into());
}

#[test]
fn power_loss_can_lose_an_empty_file_whose_name_alone_was_synced() {
    for (is_synced, possible) in [(false, BTreeSet::from([0, 1])), (true, [1].into())] {
        let files_left = outcomes(async |world| {
            let node = world.node("a");
            let disk = node.boot().open_disk(Path::new("d")).unwrap();
            disk.open_unsynced("f", Access::Cached).unwrap();
            if is_synced {
                disk.open("f", Access::Cached).unwrap();
            }
            disk.sync().unwrap();
            node.power_off();
            node.boot().open_disk(Path::new("d")).unwrap().list().unwrap().len()
        });
        assert_eq!(files_left, possible);
    }
}

#[test]
fn a_kill_loses_nothing_that_was_written() {
    assert_eq!(left_by_stopping(5, Stop::Kill), [(2, 2)].into());
}

#[test]
fn a_bad_sector_gives_errors_until_its_block_is_rewritten() {
    outcomes(async |world| {
        let node = world.node("a");
        overwrite(&node.boot()).unwrap();
        assert!(node.make_unreadable("d/f", 600));
        node.power_off();
        let file = node.boot().open_disk(Path::new("d")).unwrap().open("f", Access::Cached).unwrap();
        file.write_at(4096, &[3; 4096]).unwrap();
        assert_eq!(file.read_at(0, &mut [0; 8192]).unwrap_err().raw_os_error(), Some(libc::EIO));
        assert_eq!(file.read_at(4096, &mut [0; 4096]).unwrap(), 4096);
        assert!(file.write_at(0, &[4; 100]).is_err());
        assert_eq!(node.unreadable_blocks(), [("d/f".to_owned(), 0)]);
        file.write_at(0, &[4; 4096]).unwrap();
        assert_eq!(file.read_at(0, &mut [0; 8192]).unwrap(), 8192);
    });
}

#[test]
fn a_cut_holds_bytes_one_way_until_it_is_mended() {
    outcomes(async |world| {
        let (a, b) = (world.node("a"), world.node("b"));
        let mut listener = b.boot().listen("b:1").await.unwrap();
        let mut near = a.boot().connect("b:1").await.unwrap();
        let mut far = listener.accept().await.unwrap();
        world.cut(&a, &b);
        near.writer.write_u8(1).await.unwrap();
        far.writer.write_u8(2).await.unwrap();
        assert_eq!(near.reader.read_u8().await.unwrap(), 2);
        assert!(timeout(Duration::from_secs(60), far.reader.read_u8()).await.is_err());
        world.mend(&a, &b);
        assert_eq!(far.reader.read_u8().await.unwrap(), 1);
    });
}

#[test]
fn a_paused_process_does_nothing_until_it_resumes() {
    outcomes(async |world| {
        let node = world.node("a");
        let mut task = node.boot().spawn(sleep(Duration::from_secs(1)));
        node.pause();
        assert!(timeout(Duration::from_secs(60), &mut task).await.is_err());
        node.resume();
        task.await;
    });
}

#[test]
fn a_panic_or_a_busy_loop_ends_the_run() {
    let panics =
        run(0, Tracing::Off, async |world| world.node("a").boot().spawn(async { panic!("oh") }).await);
    assert!(matches!(panics.outcome, Err(Abort::Panic(message)) if message.contains("oh")));
    let spin = async {
        loop {
            tokio::task::yield_now().await;
        }
    };
    let spins = run(0, Tracing::Off, async |world| world.node("a").boot().spawn(spin).await);
    assert!(matches!(spins.outcome, Err(Abort::Spin(_))));
}

#[test]
fn a_suspend_stops_a_machines_timers_and_a_freeze_its_uptime_too() {
    use runtime::time::{Duration, Instant, sleep};
    let second = Duration::from_secs(1);
    for (is_frozen, expected_uptime) in [(false, 70), (true, 10)] {
        let seen = outcomes(async |world| {
            let node = world.node("a");
            let host = node.boot();
            let timer = host.clone().spawn(async move {
                let (began, uptime) = (Instant::now(), host.uptime());
                sleep(second * 10).await;
                (began.elapsed().as_secs(), (host.uptime() - uptime).as_secs())
            });
            sleep(second).await;
            match is_frozen {
                true => node.freeze(sleep(second * 60)).await,
                false => node.suspend(sleep(second * 60)).await,
            }
            (timer.await, world.elapsed().as_secs())
        });
        assert_eq!(seen, [((10, expected_uptime), 70)].into());
    }
}

/// Seconds until each of these messages has arrived, if each has its own sender and all go to a link of 1 MB/s.
#[allow(clippy::unwrap_used, reason = "a test fails by panicking")]
async fn arrivals(world: &World, lengths: [usize; 3]) -> [f64; 3] {
    let server = world.node("server");
    server.set_link_rate(Some(1_000_000));
    let mut listener = server.boot().listen("server:1").await.unwrap();
    let mut transfers = Vec::new();
    for (nth, length) in lengths.into_iter().enumerate() {
        let mut near = world.node(&format!("client{nth}")).boot().connect("server:1").await.unwrap();
        let mut far = listener.accept().await.unwrap();
        transfers.push(async move {
            let (began, sent, mut received) = (world.elapsed(), vec![7; length], vec![0; length]);
            tokio::try_join!(near.writer.write_all(&sent), far.reader.read_exact(&mut received)).unwrap();
            assert_eq!(sent, received);
            (world.elapsed() - began).as_secs_f64()
        });
    }
    futures::future::join_all(transfers).await.try_into().unwrap()
}

#[test]
fn connections_share_a_links_byte_rate_and_a_short_message_overtakes_bulk() {
    let [short, half, whole] =
        run(0, Tracing::Off, async |world| arrivals(&world, [100, 1_000_000, 2_000_000]).await)
            .outcome
            .unwrap();
    assert!(short < 0.02, "{short}");
    assert!((1.95..2.05).contains(&half), "{half}");
    assert!((2.99..3.05).contains(&whole), "{whole}");
}
