//! When a caller and its session began, and which batch job it belongs to: see [`Process`].

use std::io;

use client::namespace::{JobRun, Process, RunRank};
use futures::future::BoxFuture;

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::environment::unless_hidden;
use crate::caller::last_request::Caller;
use crate::caller::process_stat::{ProcessStat, age};
use crate::caller::run_bindings::{Run, run_of};
use crate::caller::thread::Thread;

impl Caller {
    /// Runs `work` so that the changes which it sends name this caller's process.
    pub(crate) fn sign<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        client::on_behalf_of(move || -> BoxFuture<'static, _> { Box::pin(self.process()) }, work)
    }

    /// `None` if the look has failed. The caller may be part of a run that is over, so its change must fail too.
    async fn process(self) -> Option<Process> {
        let Some(thread) = self.thread else { return Some(Process::UNSEEN) };
        if thread.is_ours() {
            return Some(Process::default());
        }
        let look = blocking_pool::require(self.uid, JOB_TIMEOUT, move || describe(self.uid, thread)).await;
        let warn = |error: &io::Error| tracing::warn!(%error, "could not find out a caller's batch job");
        look.ok()?.inspect_err(warn).ok()
    }
}

fn describe(user: u32, thread: Thread) -> io::Result<Process> {
    let id = unless_hidden(thread.process())?.map(|id| Thread(id.as_raw_pid().unsigned_abs()));
    let Some(process) = id.map(ProcessStat::of).transpose()?.flatten() else { return Ok(Process::UNSEEN) };
    let run = run_of(process, thread)?;
    // If the session's leader has gone, as after `nohup`, the caller's oldest ancestor in the session stands for it.
    let leader = match ProcessStat::of(process.session)?.filter(|it| it.session == process.session) {
        Some(leader) => leader,
        None => process.ancestors_in_session()?.pop().unwrap_or(process),
    };
    let own_age = age(process.start);
    let job = run.map(|Run { id, rank: RunRank { restarts, started }, step, start }| JobRun {
        user,
        id,
        restarts,
        started,
        step,
        age: age(start),
    });
    let session = leader.start << 24 ^ u64::from(process.session.0);
    Ok(Process { session, session_age: age(leader.start), age: own_age, job })
}

#[test]
fn a_child_is_younger_than_its_parent_and_shares_its_session() {
    let mut child = std::process::Command::new("sleep").arg("1000").spawn().unwrap();
    let [young, old] = [Thread(child.id()), Thread::current()].map(|thread| describe(0, thread));
    child.kill().and(child.wait()).unwrap();
    let (young, old) = (young.unwrap(), old.unwrap());
    assert!(young.session == old.session && young.age <= old.age && old.age <= old.session_age);
}
