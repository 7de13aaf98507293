//! Whenever the machine stops, the engine comes back with a prefix of its guards, and all durable ones.

use std::path::Path;

use rand::Rng;
use simhost::{Node, Stop};
use stripeline_engine::{Engine, Error, Options};

use crate::machine::{DIRECTORY, commit, open, settle, simulate, while_running};
use crate::model::{Contents, Model, ROWS};

/// Checks the engine and runs the workload in a new process. Returns whether that reached its end.
async fn live(node: &Node, model: &mut Model, guards: usize, fuse: Option<(u32, Stop)>) -> bool {
    let host = node.boot();
    fuse.inspect(|&(changes, how)| node.stop_after_disk_changes(changes, how));
    let life = async {
        let engine = Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await?;
        model.resume(&engine).await?;
        model.run(&engine, guards).await?;
        engine.scrub().await?;
        engine.close().await?;
        model.durable = model.latest().guards;
        Ok::<_, Error>(())
    };
    while_running(node, life).await.transpose().unwrap().is_some()
}

#[test]
fn tables_and_blobs_match_the_model_across_clean_restarts() {
    for seed in 0..4 {
        simulate(seed, async |node| {
            let mut model = Model::new(seed);
            for _ in 0..4 {
                assert!(live(&node, &mut model, 300, None).await);
            }
        });
    }
}

/// Stops one and the same run at each of its disk operations in turn.
fn stop_at_every_operation(seed: u64, how: Stop, afterwards: impl AsyncFn(&Node, &mut Model)) {
    let reaches_the_end = |changes: &u32| {
        simulate(seed, async |node| {
            let mut model = Model::new(seed);
            let finished = live(&node, &mut model, 80, Some((*changes, how))).await;
            afterwards(&node, &mut model).await;
            assert!(live(&node, &mut model, 3, None).await);
            finished
        })
    };
    assert!((0..).find(reaches_the_end) > Some(500), "the workload is too small");
}

#[test]
fn power_may_be_lost_at_any_disk_operation() {
    stop_at_every_operation(1, Stop::PowerOff, async |_, _| ());
}

#[test]
fn what_was_seen_after_a_kill_survives_a_loss_of_power() {
    stop_at_every_operation(2, Stop::Kill, async |node, model| {
        let engine = open(node).await.unwrap();
        let image = node.snapshot();
        model.resume(&engine).await.unwrap();
        node.restore(image);
    });
}

#[test]
fn crashes_may_follow_one_another_and_interrupt_recovery() {
    for seed in 0..16 {
        simulate(seed, async |node| {
            let mut model = Model::new(seed);
            for _ in 0..60 {
                let most = if model.random.random() { 20 } else { 300 };
                let how = if model.random.random() { Stop::Kill } else { Stop::PowerOff };
                let fuse = (model.random.random_range(0..most), how);
                live(&node, &mut model, 100, Some(fuse)).await;
            }
            assert!(model.durable > 50, "the workload made no progress");
        });
    }
}

#[test]
fn an_interrupted_wipe_leaves_everything_or_nothing() {
    simulate(3, async |node| {
        let mut model = Model::new(3);
        live(&node, &mut model, 30, None).await;
        let full = node.snapshot();
        for changes in (0..30).flat_map(|changes| [changes; 4]) {
            node.restore(full.clone());
            let host = node.boot();
            node.stop_after_disk_changes(changes, Stop::PowerOff);
            let wiped = while_running(&node, Engine::wipe(&host, Path::new(DIRECTORY))).await.is_some();
            node.power_off();
            let found = Contents::of(&open(&node).await.unwrap()).await.unwrap();
            assert!(found == Contents::default() || !wiped && found == *model.latest());
        }
    });
}

#[test]
fn a_failed_write_or_sync_is_final_and_loses_nothing_durable() {
    for seed in 0..40 {
        simulate(seed, async |node| {
            let (engine, mut model) = (open(&node).await.unwrap(), Model::new(seed));
            node.fail_writes(0.02);
            assert!(matches!(model.run(&engine, 1000).await, Err(Error::Io(_))));
            node.fail_writes(0.0);
            assert!(matches!(engine.failed().await, Error::Io(_)));
            engine.lock().put(ROWS, &0, &vec![1]);
            assert!(commit(&engine).await.is_err() && engine.close().await.is_err());
            assert!(live(&node, &mut model, 3, None).await);
        });
    }
}

#[test]
fn a_change_that_nobody_waits_for_is_soon_durable() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        engine.lock().put(ROWS, &1, &vec![1]);
        tokio::time::sleep(2 * Options::tiny().commit_delay).await;
        node.power_off();
        assert_eq!(open(&node).await.unwrap().lock().get(ROWS, &1).unwrap(), Some(vec![1]));
    });
}

#[test]
fn an_engine_that_has_stopped_reads_no_page_that_the_next_has_reused() {
    simulate(0, async |node| {
        let host = node.boot();
        let open = async || Engine::open(&host, Path::new(DIRECTORY), Options::tiny()).await.unwrap();
        let fill = async |byte| {
            let engine = open().await;
            (0..1000).for_each(|key| engine.lock().put(ROWS, &key, &vec![byte; 300]));
            settle().await;
            engine.close().await.unwrap();
        };
        fill(1).await;
        let stopped = open().await;
        stopped.close().await.unwrap();
        for byte in 2..5 {
            fill(byte).await;
        }
        for key in 0..1000 {
            let row = stopped.lock().get(ROWS, &key);
            assert!(row.is_err() || row.is_ok_and(|row| row == Some(vec![1; 300])), "row {key}");
        }
    });
}
