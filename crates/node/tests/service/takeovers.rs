//! A session that slept through a takeover cannot undo it, and a paused rank of a live job carries on.

use client::namespace::{Access, JobRun, LEASE_TIME, Place, Process, ROOT, Recode, Refusal, RenameMode};
use client::{Client, Error, Result};
use cue::Cue;
use futures::FutureExt;
use futures::future::try_join_all;
use protocol::guest::Right;
use tokio::time::{Instant, sleep};

use crate::forgotten::{add_second_code, second_code};
use crate::late_names::act;
use crate::site::{Site, await_leader, scenario, seconds};

/// A process that leads a session of its own.
pub struct Job {
    pub client: Client,
    pub session: u64,
    pub began: Instant,
    pub run: Option<JobRun>,
}

impl Job {
    pub fn start(site: &Site, client: &Client, restarts: Option<u64>) -> Self {
        let run = restarts.map(|restarts| JobRun {
            user: 0,
            id: 7,
            restarts,
            started: None,
            step: Some(0),
            age: seconds(0),
        });
        Self {
            client: client.clone(),
            session: site.world.elapsed().as_nanos() as u64,
            began: Instant::now(),
            run,
        }
    }

    pub fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> {
        let &Self { session, began, run, .. } = self;
        let process = move || {
            let age = began.elapsed();
            Process { session, session_age: age, age, job: run.map(|run| JobRun { age, ..run }) }
        };
        client::on_behalf_of(move || std::future::ready(process()).boxed(), work)
    }

    pub async fn act(&self, script: &str) -> Result<()> {
        self.scope(act(&self.client, "run", script)).await
    }

    pub async fn open(&self, name: &str) -> Result<client::Handle> {
        self.scope(self.client.open_path(&format!("run/{name}"))).await
    }

    /// Acts through a new process, as a shell does.
    pub async fn spawn(&self, script: &str) -> Result<()> {
        let (session, session_age, age) = (self.session, self.began.elapsed(), seconds(1) / 100);
        let child = Process {
            session,
            session_age,
            age,
            job: self.run.map(|run| JobRun { age: session_age, ..run }),
        };
        act_as(child, &self.client, script).await
    }

    pub async fn assert_refused(&self, calls: &str) {
        for call in calls.split("; ") {
            let outcome = self.act(call).await;
            assert!(matches!(outcome, Err(Error::Refused(Refusal::TakenOver))), "{call}: {outcome:?}");
        }
    }
}

async fn act_as(process: Process, client: &Client, script: &str) -> Result<()> {
    client::on_behalf_of(move || std::future::ready(process).boxed(), act(client, "run", script)).await
}

/// Starts a job on the machine `old`, and a client on another.
pub async fn begin(site: &mut Site, restarts: Option<u64>) -> (Job, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    let (old, other) = (Job::start(site, &site.client("old").await, restarts), site.client("other").await);
    other.mkdir_path("run").await.unwrap();
    old.act("save ckpt; save tmp").await.unwrap();
    sleep(seconds(1)).await;
    (old, other)
}

/// Suspends the machine `old` past its lease. `meanwhile` runs five seconds into that.
pub async fn in_gap<T>(site: &Site, meanwhile: impl Future<Output = T>) -> T {
    let gap = async {
        sleep(seconds(5)).await;
        let outcome = meanwhile.await;
        sleep(LEASE_TIME * 2).await;
        outcome
    };
    site.world.node("old").suspend(gap).await
}

pub const UNDOING: &str = "rename tmp ckpt; empty ckpt; unlink ckpt; chmod ckpt 1; date ckpt 1; xattr ckpt 1";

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

/// RC4.
#[test]
fn a_paused_script_goes_on_rotating_the_checkpoints_that_its_ranks_write() {
    for rotation in [
        "rename next ckpt",
        "rename ckpt tmp; rename next ckpt",
        "rename next ckpt; unlink tmp; link ckpt tmp",
    ] {
        scenario(async |site| {
            let (script, other) = begin(site, None).await;
            let rank = Job::start(site, &other, None);
            in_gap(site, rank.act("save next")).await.unwrap();
            for _checkpoint in 0..4 {
                script.spawn(rotation).await.unwrap();
                sleep(seconds(10)).await;
                rank.act("save next").await.unwrap();
            }
        });
    }
}

/// RC4.
#[test]
fn a_paused_script_may_delete_a_checkpoint_once_a_rank_that_slept_with_it_has_written_that() {
    scenario(async |site| {
        let (script, other) = begin(site, None).await;
        let [paused, rank] = [&script.client, &other].map(|client| Job::start(site, client, None));
        in_gap(site, rank.act("save next")).await.unwrap();
        script.spawn("unlink next").await.unwrap_err();
        paused.act("save next").await.unwrap();
        script.spawn("unlink next").await.unwrap();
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
            assert_eq!(site.world.count_rare(Cue::LeaseLapsed), 0);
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
fn a_later_run_fences_an_earlier_ones_descriptors_with_no_lapse_and_nobody_elses() {
    for (takeover, on_same_node) in
        [("save ckpt", false), ("save ckpt", true), ("empty ckpt", false), ("empty ckpt", true)]
    {
        scenario(async |site| {
            let (old, other) = begin(site, Some(0)).await;
            let run = old.run.map(|run| JobRun { id: 8, ..run });
            let neighbour = Job { run, ..Job::start(site, &old.client, None) };
            let outsider = old.client.open_path("run/ckpt").await.unwrap();
            let (shared, stale) = (neighbour.open("ckpt").await.unwrap(), old.open("ckpt").await.unwrap());
            stale.write(0, b"early").await.unwrap();
            let new = Job::start(site, if on_same_node { &old.client } else { &other }, Some(1));
            new.act(takeover).await.unwrap();
            for file in [&outsider, &shared] {
                file.write(5, b"live").await.unwrap();
            }
            assert!(stale.pass(0, Right::Write).is_none() && shared.pass(0, Right::Write).is_some());
            assert!(
                matches!(stale.write(0, b"stale").await, Err(Error::Fenced)),
                "{takeover} {on_same_node}"
            );
            assert!(stale.append(b"stale").await.is_err() && old.open("ckpt").await.is_err());
            assert_ne!(shared.read(0, 5).await.unwrap(), "stale");
            new.act("save ckpt").await.unwrap();
        });
    }
}

#[test]
fn an_earlier_runs_descriptor_cannot_append_either() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        let stale = old.open("ckpt").await.unwrap();
        Job::start(site, &other, Some(1)).act("save ckpt").await.unwrap();
        assert!(matches!(stale.append(b"stale").await, Err(Error::Fenced)));
    });
}

#[test]
fn an_earlier_run_can_change_nothing_through_any_mount_once_a_later_one_has_begun() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        let run = old.run.map(|run| JobRun { user: 1000, restarts: 1, ..run });
        Job { run, ..Job::start(site, &other, None) }.act("save forged").await.unwrap();
        old.act("save ckpt").await.expect("another user's job is another job");
        Job::start(site, &other, Some(1)).act("save next").await.unwrap();
        let old = Job { client: site.client("remounted").await, ..old };
        old.assert_refused(&format!("{UNDOING}; save ckpt; save done; mkdir step")).await;
        old.scope(old.client.rename(ROOT, b"run", ROOT, b"previous", RenameMode::Replace)).await.unwrap_err();
        // A login to the job's node has its id, but no restart count.
        sleep(seconds(1)).await;
        Job::start(site, &other, Some(0)).act("save ckpt").await.unwrap();
    });
}

/// CT1 and RQ11.
#[test]
fn slurms_start_time_decides_the_run_of_a_process_that_has_no_restart_count() {
    for on_same_node in [false, true] {
        scenario(async |site| {
            let (old, other) = begin(site, Some(0)).await;
            let start = |client, restarts, started| Job {
                run: old.run.map(|run| JobRun { restarts, started: Some(started), ..run }),
                ..Job::start(site, client, None)
            };
            let stale = start(&old.client, 0, 100).open("ckpt").await.unwrap();
            let step = start(&old.client, 0, 200);
            let file = step.open("ckpt").await.unwrap();
            sleep(seconds(5)).await;
            start(if on_same_node { &old.client } else { &other }, 1, 200).act("save ckpt").await.unwrap();
            file.write(0, b"live").await.unwrap();
            step.act("save tmp").await.unwrap();
            assert!(matches!(stale.write(0, b"stale").await, Err(Error::Fenced)));
            sleep(seconds(5)).await;
            let daemon = start(&old.client, 0, 100);
            daemon.assert_refused(UNDOING).await;
            assert!(daemon.open("ckpt").await.is_err());
        });
    }
}

/// Two runs of one job, which have these restart counts and different start times. The first has `ckpt` open.
async fn dated_runs(site: &mut Site, counts: [u64; 2], on_same_node: bool) -> (client::Handle, Job) {
    let (first, other) = begin(site, Some(0)).await;
    let start = |client, restarts, started| Job {
        run: first.run.map(|run| JobRun { restarts, started: Some(started), ..run }),
        ..Job::start(site, client, None)
    };
    let stale = start(&first.client, counts[0], 100).open("ckpt").await.unwrap();
    (stale, start(if on_same_node { &first.client } else { &other }, counts[1], 200))
}

/// RN3 and RN4.
#[test]
fn start_times_order_two_runs_whose_restart_counts_do_not() {
    for (counts, on_same_node) in
        [([1, 1], false), ([2, 1], false), ([1, 0], false), ([2, 1], true), ([0, 0], true)]
    {
        scenario(async |site| {
            let (stale, new) = dated_runs(site, counts, on_same_node).await;
            new.act("save ckpt; empty ckpt; save ckpt").await.unwrap();
            assert!(matches!(stale.write(0, b"stale").await, Err(Error::Fenced)), "{counts:?}");
        });
    }
}

/// RN2. The larger job array pushes the job's row out, before and after the later run's first change.
#[test]
fn a_later_run_with_no_restart_count_ends_the_first_however_many_other_jobs_run() {
    for others in [0, 1100] {
        scenario(async |site| {
            let (stale, new) = dated_runs(site, [0, 0], false).await;
            let like_new = |id, started| Job {
                run: new.run.map(|run| JobRun { id, started: Some(started), ..run }),
                ..Job::start(site, &new.client, None)
            };
            let run_array = async |first_id| {
                let tasks = Vec::from_iter((first_id..first_id + others).map(|id| like_new(id, 150)));
                try_join_all(tasks.iter().map(|task| task.act("date tmp 1"))).await.unwrap();
            };
            sleep(seconds(1)).await;
            run_array(1000).await;
            new.act("save ckpt").await.unwrap();
            like_new(7, 100).assert_refused(UNDOING).await;
            run_array(3000).await;
            assert!(matches!(stale.write(0, b"stale").await, Err(Error::Fenced)));
            new.act("save ckpt; empty ckpt").await.unwrap();
            like_new(7, 100).assert_refused(UNDOING).await;
        });
    }
}

#[test]
#[should_panic(expected = "RQ11: the first run wrote over its successor")]
fn known_bug_rq11_a_first_runs_daemon_is_refused_without_start_times_too() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        Job::start(site, &other, Some(1)).act("save ckpt").await.unwrap();
        sleep(seconds(5)).await;
        let daemon = Job::start(site, &old.client, Some(0));
        daemon.act("rename tmp ckpt").await.expect_err("RQ11: the first run wrote over its successor");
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
        let locker = client.clone().dooming(Some((Place::new(ROOT, b"empty"), empty)));
        let lock = locker.rename(ROOT, b"run", ROOT, b"empty", RenameMode::Replace).await;
        assert!(matches!(lock, Err(Error::Refused(Refusal::NotEmpty))));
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

#[test]
fn ranks_that_slept_through_one_outage_neither_fence_nor_shut_out_one_another() {
    scenario(async |site| {
        let (last, other) = begin(site, None).await;
        let first = Job::start(site, &other, None);
        let file = last.scope(last.client.open_path("run/ckpt")).await.unwrap();
        let _kept = first.scope(other.open_path("run/ckpt")).await.unwrap();
        let outage = async {
            site.world.node("other").suspend(sleep(LEASE_TIME * 2)).await;
            first.spawn("save a; rename a latest").await.unwrap();
            first.scope(other.open_path("run/ckpt")).await.unwrap();
            sleep(seconds(1)).await;
        };
        site.world.node("old").suspend(outage).await;
        for _round in 0..40 {
            last.spawn("save b; rename b latest; save ckpt").await.unwrap();
            file.write(0, b"slab").await.unwrap();
            first.spawn("save a; rename a latest; save ckpt").await.unwrap();
            sleep(seconds(3)).await;
        }
    });
}

#[test]
fn a_file_that_nobody_touched_in_a_gap_is_never_refused() {
    for turn in ["save ckpt", "save new; rename new ckpt"] {
        scenario(async |site| {
            let (paused, other) = begin(site, None).await;
            let peer = Job::start(site, &other, None);
            in_gap(site, async {}).await;
            for _round in 0..200 {
                paused.act(turn).await.unwrap();
                sleep(seconds(3)).await;
                peer.spawn(turn).await.unwrap();
            }
        });
    }
}

#[test]
fn a_mere_open_by_the_child_of_an_old_session_shuts_nobody_out_but_one_that_fences_does() {
    scenario(async |site| {
        let (paused, other) = begin(site, None).await;
        let peer = Job::start(site, &other, None);
        let _file = paused.scope(paused.client.open_path("run/ckpt")).await.unwrap();
        in_gap(site, peer.spawn("save tmp; save ckpt")).await.unwrap();
        paused.act("save tmp; unlink tmp").await.unwrap();
        paused.assert_refused("save ckpt").await;
    });
}

#[test]
fn a_sleeper_may_append_to_what_a_new_session_took_and_do_no_more() {
    scenario(async |site| {
        let old = replaced_job(site).await;
        let log = old.scope(client::opening(true, old.client.open_path("run/ckpt"))).await.unwrap();
        log.append(b"line").await.unwrap();
        old.assert_refused(&format!("{UNDOING}; save ckpt")).await;
    });
}

/// A job whose successor has rewritten `ckpt` and made `out` during its gap.
async fn replaced_job(site: &mut Site) -> Job {
    let (old, other) = begin(site, None).await;
    act_as(Process::UNSEEN, &old.client, "save ckpt").await.unwrap();
    in_gap(site, async { Job::start(site, &other, None).act("save ckpt; save out").await }).await.unwrap();
    old
}

#[test]
fn a_batch_script_may_delete_what_its_step_made_but_an_earlier_step_may_not() {
    scenario(async |site| {
        let (earlier, other) = begin(site, Some(0)).await;
        let start = |client, step| Job {
            run: earlier.run.map(|run| JobRun { step, ..run }),
            ..Job::start(site, client, None)
        };
        let script = start(&earlier.client, None);
        in_gap(site, async { start(&other, Some(1)).act("save result").await }).await.unwrap();
        earlier.assert_refused("unlink result").await;
        script.spawn("unlink result").await.unwrap();
    });
}

#[test]
fn an_unseen_caller_is_refused_only_what_its_mount_had_written() {
    scenario(async |site| {
        let old = replaced_job(site).await;
        act_as(Process::UNSEEN, &old.client, "empty out; save out; unlink out").await.unwrap();
        act_as(Process::UNSEEN, &old.client, "empty ckpt").await.unwrap_err();
    });
}

#[test]
fn a_later_run_shuts_out_an_earlier_one_however_many_checkpoints_that_had_saved() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        for _checkpoint in 0..12 {
            sleep(seconds(5)).await;
            old.spawn("save new; rename new ckpt").await.unwrap();
        }
        sleep(seconds(2)).await;
        Job::start(site, &other, Some(1)).act("save new; rename new ckpt").await.unwrap();
        old.assert_refused(UNDOING).await;
    });
}

#[test]
#[should_panic(expected = "RQ1: a live job was refused")]
fn known_bug_rq1_a_live_job_claims_a_task_that_was_queued_in_its_gap() {
    scenario(async |site| {
        let (worker, other) = begin(site, None).await;
        in_gap(site, Job::start(site, &other, None).spawn("save task")).await.unwrap();
        worker.act("rename task mine").await.expect("RQ1: a live job was refused");
    });
}

#[test]
#[should_panic(expected = "RQ3: a new caller was refused")]
fn known_bug_rq3_a_new_unseen_caller_deletes_what_was_taken_from_its_mount() {
    scenario(async |site| {
        let old = replaced_job(site).await;
        sleep(LEASE_TIME).await;
        act_as(Process::UNSEEN, &old.client, "unlink ckpt").await.expect("RQ3: a new caller was refused");
    });
}

#[test]
fn an_old_job_cannot_swap_the_directory_of_its_successors_checkpoint() {
    scenario(async |site| {
        let old = replaced_job(site).await;
        let swap = old.scope(old.client.rename(ROOT, b"run", ROOT, b"previous", RenameMode::Replace));
        assert!(matches!(swap.await, Err(Error::Refused(Refusal::TakenOver))));
    });
}

#[test]
fn it_can_move_only_the_trees_in_which_its_successor_took_nothing() {
    scenario(async |site| {
        let (old, other) = begin(site, None).await;
        old.act("mkdir own; save own/f; mkdir top; mkdir top/sub").await.unwrap();
        for entry in 0..300 {
            old.act(&format!("mkdir top/sub/{entry}")).await.unwrap();
        }
        old.act("save top/sub/299/state").await.unwrap();
        let rewrite = async { Job::start(site, &other, None).act("empty top/sub/299/state").await };
        in_gap(site, rewrite).await.unwrap();
        old.assert_refused("rename top previous").await;
        old.act("rename own previous").await.unwrap();
        Job::start(site, &old.client, None).act("rename top kept").await.unwrap();
    });
}

#[test]
fn an_old_job_is_refused_through_a_new_mount_too() {
    scenario(async |site| {
        let old = replaced_job(site).await;
        let old = Job { client: remount(site, &old.client).await, ..old };
        old.assert_refused("empty ckpt").await;
        let old = Job { client: remount(site, &old.client).await, ..old };
        old.assert_refused(&format!("{UNDOING}; unlink out")).await;
        old.act("save tmp; unlink tmp").await.unwrap();
        act_as(Process::UNSEEN, &old.client, "empty ckpt").await.unwrap();
        Job::start(site, &old.client, None).act("unlink ckpt").await.unwrap();
    });
}

#[test]
fn the_time_after_an_unmount_is_no_gap() {
    scenario(async |site| {
        let (shell, other) = begin(site, None).await;
        shell.client.shutdown().await;
        in_gap(site, async { Job::start(site, &other, None).act("empty ckpt").await }).await.unwrap();
        Job { client: remount(site, &shell.client).await, ..shell }.act("unlink ckpt").await.unwrap();
    });
}

/// A new client on the machine `old`, which begins as a mount does.
async fn remount(site: &Site, earlier: &Client) -> Client {
    let (gaps, client) = (earlier.gaps(), site.client("old").await);
    client.inherit_gaps(gaps);
    client
}

#[test]
fn an_earlier_runs_buffered_write_does_not_land_over_a_later_runs() {
    for on_same_node in [false, true] {
        scenario(async |site| {
            let (old, _) = begin(site, Some(0)).await;
            let options = client::Options { buffered: true, ..Default::default() };
            let old = Job { client: site.client_with("a", options.clone()).await, ..old };
            let other = if on_same_node { old.client.clone() } else { site.client_with("b", options).await };
            let stale = old.open("ckpt").await.unwrap();
            stale.write(9, b"early").await.unwrap();
            let new = Job::start(site, &other, Some(1));
            new.act("save ckpt").await.unwrap();
            sleep(seconds(10)).await;
            assert!(stale.write(0, b"stale").await.and(stale.sync().await).is_err());
            drop(stale);
            sleep(seconds(1)).await;
            new.act("rename ckpt tmp").await.unwrap();
            assert_eq!(new.open("tmp").await.unwrap().read(0, 5).await.unwrap(), "saved");
        });
    }
}

#[test]
fn a_successor_is_not_forgotten_however_many_sessions_take_the_file_before_the_old_job_tries() {
    for (earlier, delay) in [(0, 0), (10, 12)] {
        scenario(async |site| {
            let (old, other) = begin(site, None).await;
            let publish = async |pause| {
                sleep(seconds(pause)).await;
                Job::start(site, &other, None).act("save new; rename new ckpt").await.unwrap();
            };
            for _checkpoint in 0..earlier {
                publish(5).await;
            }
            in_gap(site, publish(delay)).await;
            for _checkpoint in 0..30 {
                publish(90).await;
            }
            old.assert_refused(UNDOING).await;
        });
    }
}

/// CT11 and RN1.
#[test]
fn an_earlier_runs_buffered_write_fails_only_its_own_descriptors() {
    for neighbours_id in [Some(8), None] {
        scenario(async |site| {
            let (old, _) = begin(site, Some(0)).await;
            let options = client::Options { buffered: true, ..Default::default() };
            let old = Job { client: site.client_with("a", options.clone()).await, ..old };
            let run = old.run.zip(neighbours_id).map(|(run, id)| JobRun { id, ..run });
            let neighbour = Job { run, ..Job::start(site, &old.client, None) };
            let open = async |job: &Job| {
                let id = job.client.resolve("run/ckpt").await.unwrap();
                job.scope(job.client.open_for(id, Access::WRITE)).await.unwrap()
            };
            let (stale, live) = (open(&old).await, open(&neighbour).await);
            let new = Job::start(site, &site.client_with("b", options).await, Some(1));
            open(&new).await.write_through(0, b"newer").await.unwrap();
            sleep(seconds(10)).await;
            assert!(stale.write(0, b"stale").await.is_err(), "a read could see a write that is never stored");
            live.write(5, b"live").await.unwrap();
            live.sync().await.unwrap();
            neighbour.act("rename ckpt tmp").await.unwrap();
            new.act("rename tmp ckpt").await.unwrap();
            assert_eq!(new.open("ckpt").await.unwrap().read(0, 9).await.unwrap(), "newerlive");
        });
    }
}

#[test]
fn a_migration_is_no_takeover_and_lifts_none() {
    scenario(async |site| {
        let (old, other) = begin(site, None).await;
        add_second_code(&site.link("m0").with_deadline(None)).await;
        let migrate = async {
            Job::start(site, &other, None).act("save ckpt").await.unwrap();
            sleep(LEASE_TIME * 2).await;
            let run = other.resolve("run").await.unwrap();
            for name in ["ckpt", "tmp"] {
                let id = other.resolve(&format!("run/{name}")).await.unwrap();
                let order = Recode { id, names: vec![Place::new(run, name.as_bytes())], code: second_code() };
                assert!(other.recode(order, |_| {}).await.unwrap());
            }
        };
        in_gap(site, migrate).await;
        old.assert_refused(UNDOING).await;
        old.act("save tmp; unlink tmp").await.unwrap();
    });
}
