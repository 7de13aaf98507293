//! A silent writer is waited for and fenced by its own run and step, and an append fences nobody.

use client::namespace::{JobRun, LEASE_TIME, Process};
use client::{Client, Error, Handle};
use cue::Cue;
use futures::FutureExt;
use tokio::time::sleep;

use crate::site::{Site, scenario, seconds};
use crate::takeovers::{Job, begin, in_gap};

/// A new process of a Slurm job's first run.
fn start(site: &Site, client: &Client, step: Option<u64>) -> Job {
    let job = Job::start(site, client, Some(0));
    Job { run: job.run.map(|run| JobRun { step, ..run }), ..job }
}

async fn open_to_append(job: &Job) -> Handle {
    job.scope(client::opening(true, job.client.open_path("run/ckpt"))).await.unwrap()
}

/// Opens the checkpoint through a new process in the script's session, as `mpirun` starts rank 0.
async fn open_in_child(script: &Job) -> Handle {
    let (session_age, age) = (script.began.elapsed(), seconds(1) / 100);
    let job = script.run.map(|run| JobRun { age: session_age, ..run });
    let child = Process { session: script.session, session_age, age, job };
    let open = script.client.open_path("run/ckpt");
    client::on_behalf_of(move || std::future::ready(child).boxed(), open).await.unwrap()
}

/// A launch by `mpirun`. Rank 0 is a child of the script, and has opened the checkpoint first. Returns the script, and the descriptor
/// of a rank in step 0 on the machine `old`.
async fn launch(site: &mut Site) -> (Job, Handle) {
    let (old, other) = begin(site, None).await;
    sleep(seconds(10)).await;
    let (script, rank) = (start(site, &other, None), start(site, &old.client, Some(0)));
    let first = open_in_child(&script).await;
    let file = rank.open("ckpt").await.unwrap();
    drop(first);
    sleep(seconds(1)).await;
    (script, file)
}

async fn assert_fenced(file: &Handle) {
    let outcome = file.write(0, b"stale").await;
    assert!(matches!(outcome, Err(Error::Fenced)), "{outcome:?}");
}

/// PC3.
#[test]
fn the_next_launchs_rank_0_fences_a_hung_rank() {
    for (wait, empties) in [(0, false), (20, false), (0, true)] {
        scenario(async |site| {
            let (script, hung) = launch(site).await;
            let relaunch = async {
                sleep(seconds(wait)).await;
                match empties {
                    true => script.spawn("empty ckpt").await.unwrap(),
                    false => drop(open_in_child(&script).await),
                }
            };
            in_gap(site, relaunch).await;
            assert_fenced(&hung).await;
        });
    }
}

/// PC3. The step's node may write the file already, for the earlier step.
#[test]
fn a_later_step_fences_an_earlier_one_even_beside_live_writers() {
    for on_live_writers_node in [false, true] {
        scenario(async |site| {
            let (script, hung) = launch(site).await;
            let live = start(site, &script.client, Some(0)).open("ckpt").await.unwrap();
            let node = if on_live_writers_node { script.client.clone() } else { site.client("third").await };
            in_gap(site, async { start(site, &node, Some(1)).act("save ckpt").await }).await.unwrap();
            assert_fenced(&hung).await;
            live.write(9, b"live").await.unwrap();
        });
    }
}

/// PC4. The second gap shows that the writer keeps its step under a new lease.
#[test]
fn a_rank_neither_waits_for_its_own_step_nor_fences_it_whoever_opened_the_file_first() {
    scenario(async |site| {
        let (script, paused) = launch(site).await;
        let late = Job { began: script.began, ..start(site, &script.client, Some(0)) };
        for lapses in 0..2 {
            let others = async {
                late.act("save ckpt").await.unwrap();
                assert_eq!(site.world.count_rare(Cue::LeaseLapsed), lapses);
                sleep(LEASE_TIME * 2).await;
                late.act("save ckpt").await.unwrap();
            };
            in_gap(site, others).await;
            paused.write(0, b"slab").await.unwrap();
            sleep(LEASE_TIME).await;
            drop(open_in_child(&script).await);
        }
    });
}

#[test]
fn rank_0_spares_a_paused_rank_of_its_own_launch() {
    scenario(async |site| {
        let (rank_0, paused) = launch(site).await;
        let reopen = async {
            sleep(LEASE_TIME * 2).await;
            rank_0.act("save ckpt").await.unwrap();
        };
        in_gap(site, reopen).await;
        paused.write(0, b"slab").await.unwrap();
    });
}

/// PC5.
#[test]
fn an_append_neither_waits_for_a_silent_writer_nor_fences_it() {
    scenario(async |site| {
        let (old, other) = begin(site, None).await;
        let log = open_to_append(&old).await;
        let notes = async {
            drop(open_to_append(&Job::start(site, &other, None)).await);
            assert_eq!(site.world.count_rare(Cue::LeaseLapsed), 0);
            sleep(LEASE_TIME * 2).await;
            open_to_append(&Job::start(site, &other, None)).await.append(b"waiting").await.unwrap();
        };
        in_gap(site, notes).await;
        log.append(b"line").await.unwrap();
    });
}

#[test]
fn an_append_keeps_no_successor_from_fencing() {
    for (on_same_node, keeps_log, restarts) in
        [(false, true, None), (true, true, None), (true, true, Some(0)), (true, false, Some(0))]
    {
        scenario(async |site| {
            let (old, other) = begin(site, None).await;
            let (stale, third) = (old.open("ckpt").await.unwrap(), site.client("third").await);
            let succeed = async {
                sleep(LEASE_TIME * 2).await;
                let script = Job::start(site, &other, restarts);
                let _log = keeps_log.then_some(open_to_append(&script).await);
                sleep(seconds(1)).await;
                Job::start(site, if on_same_node { &other } else { &third }, restarts)
                    .open("ckpt")
                    .await
                    .unwrap();
            };
            in_gap(site, succeed).await;
            assert_fenced(&stale).await;
        });
    }
}

/// PC2.
#[test]
fn a_caller_that_could_not_be_looked_at_changes_nothing() {
    scenario(async |site| {
        let (job, _) = begin(site, None).await;
        let _writer = job.open("ckpt").await.unwrap();
        let failed_look = || std::future::ready(None).boxed();
        let rename = crate::late_names::act(&job.client, "run", "rename tmp ckpt");
        assert!(matches!(client::on_behalf_of(failed_look, rename).await, Err(Error::UnknownCaller)));
        let open = job.client.open_path("run/ckpt");
        assert!(matches!(client::on_behalf_of(failed_look, open).await, Err(Error::UnknownCaller)));
    });
}
