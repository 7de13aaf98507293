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

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cue::Cue;
use engine::Tables;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use protocol::meta::RequestId;
use protocol::namespace::{
    Answer, Attributes, BeginWriting, EndRuns, ExcludeWriters, Headrooms, LeaseId, Refusal,
};
use protocol::{FencingToken, FileId, Sabotage, sabotaged, wire};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};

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

/// Has live writers renew their leases early, which shows that they live and takes them past a new token.
#[derive(Default)]
pub struct Announcements {
    listeners: Entries<LeaseId, watch::Sender<Listener>>,
    /// All the ranks that wait for one token share its announcement.
    tokens: Entries<(FileId, FencingToken), OnceCell<()>>,
}

#[derive(Default)]
struct Listener {
    /// The highest token that the client should hear of.
    wanted: FencingToken,
    /// The highest position that it has said it knows.
    stood_at: FencingToken,
    /// How many of its renewals have arrived.
    renewals: u64,
    /// Whether a roll call waits for the next.
    is_called: bool,
}

impl Announcements {
    /// Takes note of a renewal. The future is ready once that should be answered early.
    pub fn listen(&self, lease: LeaseId, stood_at: FencingToken) -> impl Future<Output = ()> {
        let listener = Shared::get(&self.listeners, lease);
        listener.value.send_modify(|it| {
            (it.stood_at, it.renewals, it.is_called) = (it.stood_at.max(stood_at), it.renewals + 1, false);
        });
        async move { listener.until(|it| it.wanted > stood_at || it.is_called).await }
    }

    /// Waits for the client's next renewal, and asks for one if none has come after `delay`.
    async fn hear(&self, lease: LeaseId, delay: Duration) {
        let listener = Shared::get(&self.listeners, lease);
        let before = listener.value.borrow().renewals;
        if timeout(delay, listener.until(|it| it.renewals > before)).await.is_err() {
            listener.value.send_modify(|it| it.is_called |= it.renewals == before);
            listener.until(|it| it.renewals > before).await;
        }
    }

    async fn tell(&self, lease: LeaseId, token: FencingToken) {
        let listener = Shared::get(&self.listeners, lease);
        listener.value.send_modify(|it| it.wanted = it.wanted.max(token));
        listener.until(|it| it.stood_at >= token).await;
    }
}

/// Each value with the number of its users.
type Entries<K, V> = Mutex<BTreeMap<K, (usize, Arc<V>)>>;

/// An entry of a map that stays there only while somebody has it.
struct Shared<'a, K: Ord, V> {
    map: &'a Entries<K, V>,
    key: K,
    value: Arc<V>,
}

impl<'a, K: Ord + Copy, V: Default> Shared<'a, K, V> {
    fn get(map: &'a Entries<K, V>, key: K) -> Self {
        let mut entries = map.lock();
        let (users, value) = entries.entry(key).or_default();
        *users += 1;
        Self { map, key, value: value.clone() }
    }
}

impl<K: Ord, V> Drop for Shared<'_, K, V> {
    fn drop(&mut self) {
        let mut entries = self.map.lock();
        let (users, _) = entries.get_mut(&self.key).expect("it has a user");
        *users -= 1;
        if *users == 0 {
            entries.remove(&self.key);
        }
    }
}

impl Shared<'_, LeaseId, watch::Sender<Listener>> {
    async fn until(&self, is_met: impl FnMut(&Listener) -> bool) {
        self.value.subscribe().wait_for(is_met).await.map(drop).expect("this keeps the sender");
    }
}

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
        let hear = |lease, writers| self.announcements.hear(lease, ROLL_CALL_DELAY_PER_WRITER * writers);
        self.with_each_writer(file, leases, caller, hear).await
    }

    /// Runs `wait` for each of these leases that write the file, until it ends or the lease no longer does. `wait` also gets their number.
    async fn with_each_writer<F: Future<Output = ()>>(
        &self,
        file: FileId,
        mut leases: BTreeSet<LeaseId>,
        except: Option<LeaseId>,
        wait: impl Fn(LeaseId, u32) -> F,
    ) -> Result<(), NotLeader> {
        leases.retain(|&lease| Some(lease) != except);
        let waits = Vec::from_iter(leases.iter().map(|&lease| {
            let mut wait = Box::pin(wait(lease, leases.len() as u32));
            async move {
                while timeout(WRITER_POLL, &mut wait).await.is_err()
                    && self.leader.peek(|tables| writers::is_written_under(tables, file, lease))?
                {
                }
                Ok(())
            }
        }));
        try_join_all(waits).await.map(drop)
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
        if let Some(actor) = actor
            && self.leader.peek(|tables| runs::must_fence(tables, file, &actor))?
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
        let announce = || async {
            let leases = self.leader.peek(|tables| writers::live_leases(tables, file))?;
            self.with_each_writer(file, leases, opener, |lease, _| self.announcements.tell(lease, token))
                .await
        };
        let once = Shared::get(&self.announcements.tokens, (file, token));
        once.value.get_or_try_init(announce).await.copied()
    }

    async fn propose(&self, id: Option<RequestId>, change: Change) -> Result<Bytes, NotLeader> {
        self.leader.propose(id, Command::new(self.leader, change)).await
    }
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
