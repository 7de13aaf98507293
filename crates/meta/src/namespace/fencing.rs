//! The leader's half of fencing lapsed writers: it takes a file's new token to the storage servers.
//!
//! No background job does that. Every open for writing and every truncate waits for a pending token, and whoever waits
//! delivers it. So a new leader needs to remember nothing.
//!
//! Nobody takes a file over from a writer that is merely silent, because that would then never be fenced. An open for writing or a
//! truncate first *calls the roll*: it waits until each of the file's writers has sent a renewal, or has lapsed. The leader brings
//! that about by answering the last renewal early. One renewal serves all the calls that wait for that client.
//!
//! The file's live writers hear first that they have outlasted the token. One that met it on a storage server would have to
//! ask the service, which may be down by then.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use engine::Tables;
use futures::{StreamExt, TryStreamExt};
use protocol::meta::RequestId;
use protocol::namespace::{
    Answer, Attributes, BeginWriting, EndRuns, ExcludeWriters, Headrooms, LeaseId, Refusal,
};
use protocol::{FencingToken, FileId, Sabotage, sabotaged, wire};
use tokio::time::{sleep, timeout};

use super::announcements::{Announcements, Awaited};
use super::ended_runs::Ending;
use super::openers::{self, Relation};
use super::takeovers::{self, Actor};
use super::{Change, Command, layout_of, runs, sizes, writers};
use crate::{Leader, NotLeader, cluster};

/// A client reports its closes after 100 ms. So the ranks of a job that has just been killed still look live for that long,
/// and an open that they would keep from fencing the file waits until they have been heard.
const CLOSE_ALLOWANCE: Duration = Duration::from_millis(500);

/// An open waits this long for a roll call. The rest of the wait is left to a [`BeginWriting`], which uses up no user's share.
const ROLL_CALL_WAIT_IN_OPEN: Duration = Duration::from_millis(500);
/// A roll call starts after this long for each writer, so that ranks which open a file together share their renewals. However
/// many they are, they cause about 4,000 renewals a second at most.
const ROLL_CALL_DELAY_PER_WRITER: Duration = Duration::from_micros(250);
/// How often a wait for a silent writer looks whether that has ended.
const WRITER_POLL: Duration = Duration::from_millis(250);
/// An [`EndRuns`] has no more commits in the log at once than one user's other requests can have.
const FILES_FENCED_AT_ONCE: usize = protocol::namespace::MAX_REQUESTS_PER_USER;

pub struct Fencing<'a> {
    pub announcements: &'a Announcements,
    pub leader: &'a Leader,
    pub cluster: &'a cluster::Service,
    /// See [`protocol::namespace::Author::appends`].
    pub appends: bool,
}

impl Fencing<'_> {
    /// Whether an open can make its hold a writer, because all of the file's other writers have answered promptly.
    pub async fn may_write_at_once(
        &self,
        file: FileId,
        opener: LeaseId,
        actor: Option<Actor>,
    ) -> Result<bool, NotLeader> {
        let called = timeout(ROLL_CALL_WAIT_IN_OPEN, self.call_roll(file, Some(opener), actor)).await;
        Ok(called.ok().transpose()?.is_some())
    }

    /// Whether a truncate needs no [`Self::fence_writers`] for the file's live writers, because all have answered promptly and none
    /// is of an earlier run. The caller must go on to confirm the lead, and to look for lapsed writers.
    pub async fn may_truncate_at_once(
        &self,
        file: FileId,
        truncater: LeaseId,
        actor: Option<Actor>,
    ) -> Result<bool, NotLeader> {
        Ok(self.may_write_at_once(file, truncater, actor).await? && !self.has_earlier_run(file, actor)?)
    }

    fn has_earlier_run(&self, file: FileId, actor: Option<Actor>) -> Result<bool, NotLeader> {
        actor.map_or(Ok(false), |actor| self.leader.peek(|tables| runs::must_fence(tables, file, &actor)))
    }

    /// A rank that joins the others of its job takes nothing over, and so does not wait for them: see [`openers`].
    async fn call_roll(
        &self,
        file: FileId,
        caller: Option<LeaseId>,
        actor: Option<Actor>,
    ) -> Result<(), NotLeader> {
        if self.appends {
            return Ok(());
        }
        let leases = self.leader.peek(|tables| roll(tables, file, actor))?;
        let mut silent = self.announcements.await_renewals(others(leases, caller));
        if timeout(ROLL_CALL_DELAY_PER_WRITER * silent.len() as u32, silent.all_heard()).await.is_err() {
            silent.call();
        }
        self.await_writers(file, silent).await
    }

    /// Waits until each of these clients has been heard, or no longer writes the file.
    async fn await_writers(&self, file: FileId, mut silent: Awaited<'_>) -> Result<(), NotLeader> {
        while timeout(WRITER_POLL, silent.all_heard()).await.is_err() {
            // One live writer is reason enough to go on waiting. A look at all would cost most when the leader is behind.
            while let Some(lease) = silent.next_silent()
                && !self.leader.peek(|tables| writers::is_written_under(tables, file, lease))?
            {
                silent.excuse_next();
            }
        }
        Ok(())
    }

    pub async fn begin_writing(
        &self,
        commit: impl Future<Output = Result<Bytes, NotLeader>>,
        BeginWriting { file, writer }: BeginWriting,
        actor: Option<Actor>,
    ) -> Result<Bytes, NotLeader> {
        self.call_roll(file, Some(writer.lease), actor).await?;
        if !self.appends
            && self.leader.peek(|tables| writers::is_spared_by_others(tables, file, writer.lease))?
        {
            sleep(CLOSE_ALLOWANCE).await;
        }
        let outcome = commit.await?;
        if let Ok(Answer::<(FencingToken, Attributes, Headrooms)>::Ok(_)) = wire::decode(&outcome) {
            self.deliver(file, Some(writer.lease)).await?;
        }
        Ok(outcome)
    }

    pub async fn fence_writers(
        &self,
        id: RequestId,
        file: FileId,
        actor: Option<Actor>,
    ) -> Result<Bytes, NotLeader> {
        self.call_roll(file, None, actor).await?;
        if self.has_earlier_run(file, actor)?
            && let Some(actor) = actor
        {
            self.propose(None, Change::FenceEarlierRuns(file, actor)).await?;
        }
        let outcome = self.propose(Some(id), Change::FenceWriters(file)).await?;
        self.deliver(file, None).await.map(|()| outcome)
    }

    /// Commits an [`EndRuns`], and then fences the job's files.
    pub async fn end_runs(
        &self,
        commit: impl Future<Output = Result<Bytes, NotLeader>>,
        call: EndRuns,
    ) -> Result<Bytes, NotLeader> {
        let ending = match wire::decode(&commit.await?).unwrap_or(Err(Refusal::Invalid)) {
            Answer::<Ending>::Ok(ending) => ending,
            Err(refusal) => return Ok(wire::encode(&Answer::<u64>::Err(refusal))),
        };
        let call = EndRuns { before: ending.before, ..call };
        let (mut files, mut next) = (Vec::new(), Some(runs::Cursor::default()));
        while let Some(from) = next {
            next = self.leader.peek(|tables| runs::list_files(tables, call, from, &mut files))?;
            tokio::task::yield_now().await;
        }
        let count = files.len() as u64;
        let fence = |(file, token)| async move {
            // The prologs of a job's nodes all make the same call, and the first one's token serves the others.
            if token < ending.position {
                self.propose(None, Change::FenceEndedRuns(file, call)).await?;
            }
            self.deliver(file, None).await
        };
        futures::stream::iter(files).map(Ok).try_for_each_concurrent(FILES_FENCED_AT_ONCE, fence).await?;
        Ok(wire::encode(&Answer::Ok(count)))
    }

    /// Fences a file's lapsed writers, unless a live one will keep the program from starting anyway.
    pub async fn fence_for_program(&self, file: FileId) -> Result<(), NotLeader> {
        if self
            .leader
            .peek(|tables| Ok(writers::has_any(tables, file)? && !writers::has_live_writer(tables, file)?))?
        {
            self.propose(None, Change::FenceWriters(file)).await?;
            self.deliver(file, None).await?;
        }
        Ok(())
    }

    pub async fn exclude_writers(&self, id: RequestId, call: ExcludeWriters) -> Result<Bytes, NotLeader> {
        let file = call.file;
        let outcome = self.propose(Some(id), Change::ExcludeWriters(call)).await?;
        self.deliver(file, None).await.map(|()| outcome)
    }

    /// Returns once the file's token is complete, or the file is buried. The `opener` gets the token in its reply.
    async fn deliver(&self, file: FileId, opener: Option<LeaseId>) -> Result<(), NotLeader> {
        super::replaced::await_release(self.leader, self.cluster, file).await?;
        while let Some(token) = self.leader.peek(|tables| writers::pending_token(tables, file))? {
            self.announce(file, token, opener).await?;
            let Some(layout) = self.leader.peek(|tables| layout_of(tables, file))? else { break };
            let width = self.leader.peek(|tables| sizes::least_width(tables, file, &layout))?;
            if sabotaged(Sabotage::FenceNoWriters)
                || self.cluster.deliver_token(file, &layout, width, token).await?
            {
                tracing::info!(rare = Cue::WritersFenced.text(), %file, %token, "fenced the writers whose leases have lapsed");
                self.propose(None, Change::TokenComplete(file, token)).await?;
            }
        }
        Ok(())
    }

    async fn announce(
        &self,
        file: FileId,
        token: FencingToken,
        opener: Option<LeaseId>,
    ) -> Result<(), NotLeader> {
        let announce = async {
            let leases = self.leader.peek(|tables| writers::live_leases(tables, file))?;
            self.await_writers(file, self.announcements.tell(others(leases, opener), token)).await
        };
        self.announcements.once(file, token, announce).await
    }

    async fn propose(&self, id: Option<RequestId>, change: Change) -> Result<Bytes, NotLeader> {
        self.leader.propose(id, Command::new(self.leader, change)).await
    }
}

fn others(leases: BTreeSet<LeaseId>, except: Option<LeaseId>) -> impl Iterator<Item = LeaseId> {
    leases.into_iter().filter(move |&lease| Some(lease) != except)
}

/// The leases that a caller must hear from, or see lapse, before it opens the file for writing or truncates it.
fn roll(tables: &Tables, file: FileId, caller: Option<Actor>) -> Result<BTreeSet<LeaseId>, engine::Error> {
    let Some(mut caller) = caller else { return writers::live_leases(tables, file) };
    let is_owned = takeovers::is_owned_by_job(tables, file, &caller)?;
    let mut roll = if is_owned { BTreeSet::new() } else { writers::live_leases(tables, file)? };
    if caller.is_in_job() {
        runs::identify(tables, &mut caller)?;
        for (lease, relation) in openers::relations(tables, file, &caller, is_owned)? {
            match relation {
                Relation::SameLaunch => _ = roll.remove(&lease),
                Relation::LaterStep | Relation::SameRun
                    if writers::is_written_under(tables, file, lease)? =>
                {
                    roll.insert(lease);
                }
                _ => {}
            }
        }
    }
    Ok(roll)
}
