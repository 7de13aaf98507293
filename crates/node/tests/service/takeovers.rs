//! A session that slept through a takeover cannot undo it, and a paused rank of a live job carries on.

use client::namespace::{JobRun, LEASE_TIME, Place, Process, ROOT, Refusal, RenameMode};
use client::{Client, Error, Result};
use futures::FutureExt;
use tokio::time::{Instant, sleep};

use crate::late_names::act;
use crate::site::{Site, await_leader, scenario, seconds};

/// A process that leads a session of its own.
struct Job {
    client: Client,
    session: u64,
    began: Instant,
    run: Option<JobRun>,
}

impl Job {
    fn start(site: &Site, client: &Client, restarts: Option<u64>) -> Self {
        let run = restarts.map(|restarts| JobRun { id: 7, restarts, step: Some(0) });
        Self {
            client: client.clone(),
            session: site.world.elapsed().as_nanos() as u64,
            began: Instant::now(),
            run,
        }
    }

    fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> {
        let &Self { session, began, run: job, .. } = self;
        let process = move || Process { session, session_age: began.elapsed(), age: began.elapsed(), job };
        client::on_behalf_of(move || std::future::ready(process()).boxed(), work)
    }

    async fn act(&self, script: &str) -> Result<()> {
        self.scope(act(&self.client, "run", script)).await
    }

    async fn assert_refused(&self, calls: &str) {
        for call in calls.split("; ") {
            let outcome = self.act(call).await;
            assert!(matches!(outcome, Err(Error::Refused(Refusal::TakenOver))), "{call}: {outcome:?}");
        }
    }
}

/// Starts a job on the machine `old`, and a client on another.
async fn begin(site: &mut Site, restarts: Option<u64>) -> (Job, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    let (old, other) = (Job::start(site, &site.client("old").await, restarts), site.client("other").await);
    other.mkdir_path("run").await.unwrap();
    old.act("save ckpt; save tmp").await.unwrap();
    sleep(seconds(1)).await;
    (old, other)
}

/// Suspends the machine `old` past its lease. `meanwhile` runs five seconds into that.
async fn in_gap<T>(site: &Site, meanwhile: impl Future<Output = T>) -> T {
    let gap = async {
        sleep(seconds(5)).await;
        let outcome = meanwhile.await;
        sleep(LEASE_TIME * 2).await;
        outcome
    };
    site.world.node("old").suspend(gap).await
}

const UNDOING: &str = "rename tmp ckpt; empty ckpt; unlink ckpt; chmod ckpt 1; date ckpt 1; xattr ckpt 1";

#[test]
fn an_old_job_can_change_nothing_that_its_successor_took_but_a_new_session_on_its_node_can() {
    for takeover in ["save ckpt", "empty ckpt", "save new; rename new ckpt", "unlink ckpt; save ckpt"] {
        scenario(async |site| {
            let (old, other) = begin(site, None).await;
            in_gap(site, async { Job::start(site, &other, None).act(takeover).await }).await.unwrap();
            for _later_checkpoint in 0..10 {
                old.assert_refused(&format!("{UNDOING}; save ckpt; rename ckpt old; link ckpt old")).await;
                sleep(seconds(10)).await;
                Job::start(site, &other, None).act("save new; rename new ckpt").await.unwrap();
            }
            Job::start(site, &other, None).act("save unrelated").await.unwrap();
            old.act("save tmp; rename tmp own; unlink own; unlink unrelated").await.unwrap();

            let new = Job::start(site, &old.client, None);
            let _writer = new.scope(new.client.open_path("run/ckpt")).await.unwrap();
            old.assert_refused("save ckpt").await;
            assert!(old.scope(old.client.open_path("run/ckpt")).await.is_err());
            new.act("save ckpt; unlink ckpt").await.unwrap();
        });
    }
}

#[test]
fn a_paused_rank_joins_and_publishes_a_checkpoint_that_its_job_began_meanwhile() {
    scenario(async |site| {
        let (paused, other) = begin(site, None).await;
        sleep(seconds(5)).await;
        let rank = Job::start(site, &other, None);
        in_gap(site, rank.act("save next")).await.unwrap();
        paused.assert_refused("unlink next; rename tmp next").await;
        paused.act("save next; chmod next 256; rename next ckpt; unlink ckpt").await.unwrap();
    });
}

#[test]
fn the_ranks_of_one_slurm_step_neither_wait_for_a_paused_one_nor_fence_it() {
    scenario(async |site| {
        let (paused, other) = begin(site, Some(0)).await;
        let rank = Job::start(site, &other, Some(0));
        let file = paused.scope(paused.client.open_path("run/ckpt")).await.unwrap();
        let others = async {
            rank.act("save ckpt; save own").await.unwrap();
            assert_eq!(site.world.count_rare("lease lapsed"), 0);
            sleep(LEASE_TIME * 2).await;
            rank.act("save ckpt").await.unwrap();
        };
        in_gap(site, others).await;
        paused.act("unlink own").await.unwrap();
        file.write(0, b"slab").await.unwrap();
    });
}

#[test]
fn ranks_that_began_together_do_not_wait_for_a_paused_one_and_it_may_delete_their_files() {
    scenario(async |site| {
        let (paused, other) = begin(site, None).await;
        let rank = Job::start(site, &other, None);
        let file = paused.scope(paused.client.open_path("run/ckpt")).await.unwrap();
        in_gap(site, rank.act("save ckpt; empty ckpt; save own")).await.unwrap();
        paused.act("unlink own").await.unwrap();
        file.write(0, b"slab").await.unwrap();
    });
}

#[test]
fn a_later_run_of_a_slurm_job_shuts_out_an_earlier_one_with_no_lapse() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        Job::start(site, &other, Some(1)).act("save ckpt").await.unwrap();
        old.assert_refused(&format!("{UNDOING}; save ckpt")).await;
    });
}

#[test]
fn a_directory_is_not_removed_in_place_of_the_one_that_the_caller_looked_up() {
    scenario(async |site| {
        let (_, client) = begin(site, None).await;
        let (full, empty) = (client.resolve("run").await.unwrap(), client.mkdir_path("empty").await.unwrap());
        client.rename(ROOT, b"run", ROOT, b"empty", RenameMode::Exchange).await.unwrap();
        let expecting = |id| client.clone().dooming(Some((Place::new(ROOT, b"run"), id)));
        assert!(matches!(expecting(full).rmdir(ROOT, b"run").await, Err(Error::Refused(Refusal::Displaced))));
        expecting(empty).rmdir(ROOT, b"run").await.unwrap();
    });
}

#[test]
#[should_panic(expected = "EX17: the old job wrote over its successor")]
fn known_bug_ex17_a_node_that_returns_before_its_lapse_does_not_overwrite_its_successor() {
    scenario(async |site| {
        let (old, other) = begin(site, None).await;
        let file = old.scope(old.client.open_path("run/ckpt")).await.unwrap();
        let requeue = async {
            sleep(seconds(5)).await;
            Job::start(site, &other, None).act("save ckpt").await.unwrap();
        };
        let machine = site.world.node("old");
        futures::join!(machine.suspend(sleep(seconds(8))), requeue);
        file.write(0, b"stale").await.expect_err("EX17: the old job wrote over its successor");
    });
}

#[test]
#[should_panic(expected = "EX17: the old job wrote over its successor")]
fn known_bug_ex17_an_old_job_cannot_reopen_what_a_standby_has_taken() {
    scenario(async |site| {
        let (old, other) = begin(site, None).await;
        let standby = Job::start(site, &other, None);
        in_gap(site, standby.act("save ckpt")).await.unwrap();
        old.act("save ckpt").await.expect_err("EX17: the old job wrote over its successor");
    });
}
