//! Once a scheduler has ended a run, nothing of that run lands.

use client::namespace::{Credentials, EndRuns, JobRun, Refusal, RunRank};
use client::{Error, Handle};
use cue::Cue;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::site::{scenario, seconds};
use crate::takeovers::{Job, UNDOING, begin, in_gap};

/// For the job that [`Job::start`] gives.
fn end_before(restarts: u64, started: Option<u64>) -> EndRuns {
    EndRuns { user: 0, id: 7, before: RunRank { restarts, started } }
}

async fn assert_fenced(file: &Handle) {
    let outcome = file.write(0, b"stale").await;
    assert!(matches!(outcome, Err(Error::Fenced)), "{outcome:?}");
}

/// EX17: the node is back before its lapse, and the successor is a standby that has the file open already.
#[test]
fn an_ended_job_can_change_nothing_whoever_succeeds_it_and_its_neighbours_go_on() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        let in_job = |id, client| Job {
            run: old.run.map(|run| JobRun { id, ..run }),
            ..Job::start(site, client, None)
        };
        let (neighbour, standby) = (in_job(8, &old.client), in_job(9, &other));
        let [stale, shared, new] =
            [old.open("ckpt").await, neighbour.open("ckpt").await, standby.open("ckpt").await]
                .map(Result::unwrap);
        stale.write(0, b"early").await.unwrap();
        let succeed = async {
            sleep(seconds(1)).await;
            assert_eq!(other.ask(end_before(u64::MAX, None)).await.unwrap(), 1);
            new.write(0, b"newer").await.unwrap();
        };
        let machine = site.world.node("old");
        futures::join!(machine.suspend(sleep(seconds(8))), succeed);
        assert_eq!(site.world.count_rare(Cue::LeaseLapsed), 0);
        assert_fenced(&stale).await;
        old.assert_refused(&format!("{UNDOING}; save tmp; mkdir more")).await;
        shared.write(5, b"live").await.unwrap();
        assert_eq!(new.read(0, 9).await.unwrap(), "newerlive");
    });
}

/// RQ11.
#[test]
fn a_first_runs_daemon_is_stopped_without_start_times() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        let new = Job::start(site, &other, Some(1));
        let live = new.open("ckpt").await.unwrap();
        sleep(seconds(5)).await;
        let daemon = Job::start(site, &old.client, Some(0));
        let stale = daemon.open("ckpt").await.unwrap();
        other.ask(end_before(1, None)).await.unwrap();
        assert_fenced(&stale).await;
        daemon.assert_refused(UNDOING).await;
        live.write(0, b"live").await.unwrap();
        new.act("rename tmp ckpt").await.unwrap();
    });
}

#[test]
fn every_file_of_a_silent_node_is_fenced_and_each_only_once() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        // More than the service searches at a time.
        let names = Vec::from_iter((0..1100).map(|rank| format!("run/{rank}")));
        let create = |name| old.scope(old.client.create_path(name, Default::default()));
        let files = try_join_all(names.iter().map(String::as_str).map(create)).await.unwrap();
        assert_eq!(in_gap(site, other.ask(end_before(1, None))).await.unwrap(), 1100);
        let fences = site.world.count_rare(Cue::WritersFenced);
        other.ask(end_before(1, None)).await.unwrap();
        assert_eq!(site.world.count_rare(Cue::WritersFenced), fences);
        for file in &files {
            assert_fenced(file).await;
        }
    });
}

#[test]
fn a_late_call_revives_no_run_and_an_ended_run_cannot_end_its_successor() {
    scenario(async |site| {
        let (first, other) = begin(site, Some(0)).await;
        let run = |restarts, started| Job {
            run: first.run.map(|run| JobRun { restarts, started: Some(started), ..run }),
            ..Job::start(site, &other, None)
        };
        other.ask(end_before(2, Some(300))).await.unwrap();
        other.ask(end_before(1, Some(200))).await.unwrap();
        run(1, 200).assert_refused(UNDOING).await;
        let revenge = run(1, 200).scope(other.ask(end_before(u64::MAX, None))).await;
        assert!(matches!(revenge, Err(Error::Refused(Refusal::TakenOver))));
        run(2, 300).act("save ckpt").await.unwrap();
    });
}

#[test]
fn only_its_user_and_root_may_end_a_run() {
    scenario(async |site| {
        let (old, other) = begin(site, Some(0)).await;
        let user = other.as_user(Credentials { uid: 1000, ..Credentials::ROOT });
        let roots_job = end_before(u64::MAX, None);
        assert!(matches!(user.ask(roots_job).await, Err(Error::Refused(Refusal::NotPermitted))));
        user.ask(EndRuns { user: 1000, ..roots_job }).await.unwrap();
        old.act("save ckpt").await.unwrap();
        let users = Job { run: old.run.map(|run| JobRun { user: 1000, ..run }), ..old };
        users.assert_refused("save ckpt").await;
    });
}
