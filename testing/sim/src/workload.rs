//! The clients, the calls that they make, and the history of what they were told.
//!
//! Calls come in bursts, all workers at once and on a few hot ranges, so that they meet each other and
//! the faults. Every call that the checker can judge is recorded before it is made.

mod buffered;
mod inputs;
mod kills;
mod streams;
mod turns;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use checker::{Call, Caller, Contents, History, LockedFile, Outcome, Stamp};
use client::namespace::{
    Access, Lock, LockFamily, LockMode, LockOwner, OpenOptions, Permissions, ROOT, Refusal, RenameMode,
    Striping,
};
use client::{Client, Error, Handle};
use futures::future::{OptionFuture, join, join_all};
use parking_lot::Mutex;
use simhost::{Dice, Node, World};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use self::inputs::INPUT;
pub(crate) use self::kills::Kill;
use self::kills::Process;
pub(crate) use self::turns::{Edit, LOCKED};
use crate::cluster::Cluster;
use crate::excuses::{Excuses, FailedCall, Openers, ReadOnly};
use crate::{Plan, lasting};

/// Well short of how long a gentle run's faults last, so that no call can simply wait one out.
const LONGEST_GENTLE_CALL: Duration = Duration::from_secs(20);

/// Something that a worker does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deed {
    Write,
    Read,
    ReadAll,
    /// Short reads in sequence, with pauses, which invite read-ahead.
    Scan,
    Stat,
    /// Many short writes, end to end, which invite compaction.
    Scribble,
    /// A write under an exclusive lock on the whole file, or a turn at the file that is only used under a lock.
    LockedWrite,
    Truncate,
    Allocate,
    Reopen,
    Lookup,
    Rename,
    Unlink,
}

impl Deed {
    pub(crate) const USUAL: [(u32, Self); 4] =
        [(20, Self::Write), (12, Self::Read), (8, Self::ReadAll), (4, Self::Stat)];
    pub(crate) const OCCASIONAL: [(u32, Self); 9] = [
        (6, Self::Scan),
        (3, Self::LockedWrite),
        (1, Self::Scribble),
        (2, Self::Truncate),
        (1, Self::Allocate),
        (2, Self::Reopen),
        (1, Self::Lookup),
        (1, Self::Rename),
        (1, Self::Unlink),
    ];
}

#[derive(Clone)]
pub(crate) struct Workload(Arc<Shared>);

struct Shared {
    world: World,
    plan: Plan,
    dice: Dice,
    /// Most calls start near one of these offsets.
    hot: [u64; 2],
    ledger: Mutex<Ledger>,
    excuses: Excuses,
    /// Changes at each burst. `false` ends the workers, each of which holds a receiver.
    storm: watch::Sender<bool>,
    acknowledged: Notify,
}

#[derive(Default)]
struct Ledger {
    history: History,
    /// One for each event in the history.
    callers: Vec<Caller>,
    descriptors: u64,
    /// The machine of each client that there has been, by its number in the history.
    clients: Vec<Arc<str>>,
    /// When each client that has died was replaced.
    deaths: BTreeMap<u32, u64>,
    /// Which event of the history opened each descriptor.
    opens: BTreeMap<u64, usize>,
    /// See [`Openers::closes`].
    closes: BTreeMap<u64, u64>,
    streams: streams::Streams,
    stamps: u64,
    /// Each call that is under way holds a receiver.
    under_way: watch::Sender<()>,
    /// Who was last granted each file's lock.
    lock_holders: BTreeMap<u64, LockOwner>,
    /// The file named [`LOCKED`], once anyone has locked it.
    locked: Option<LockedFile>,
    /// The first wrong thing that the checker would not see: an error or a delay that no fault excuses.
    complaint: Option<String>,
}

impl Ledger {
    fn death_of(&self, client: u32) -> Option<u64> {
        self.deaths.get(&client).copied()
    }

    fn complain(&mut self, complaint: String) {
        tracing::debug!(complaint);
        self.complaint.get_or_insert(complaint);
    }
}

impl Workload {
    pub(crate) fn new(world: &World, plan: &Plan, excuses: Excuses) -> Self {
        let dice = world.dice().fork();
        let hot = [0; 2].map(|_| dice.range(0..plan.span));
        let (ledger, storm) = (Mutex::default(), watch::Sender::new(true));
        Self(Arc::new(Shared {
            world: world.clone(),
            plan: plan.clone(),
            dice,
            hot,
            ledger,
            excuses,
            storm,
            acknowledged: Notify::new(),
        }))
    }

    pub(crate) fn machines(&self) -> Vec<Node> {
        (0..self.0.plan.clients).map(|number| self.0.world.node(&format!("client{number}"))).collect()
    }

    /// Starts a client and its workers. Any that was on the machine has died.
    pub(crate) fn start_client(&self, cluster: &Cluster, machine: &Node) {
        let (host, number) = (machine.boot(), self.enrol(machine.name()));
        let skew = self.0.plan.clock_skew;
        machine.set_clock_error(self.0.dice.range(-skew..=skew));
        machine.set_clock_rate(self.0.dice.range(92..=108));
        let connecting = connect(cluster, &host);
        let bells: Vec<_> = (0..self.0.plan.workers).map(|_| self.0.storm.subscribe()).collect();
        let input_bell = self.0.plan.read_cache.map(|_| self.0.storm.subscribe());
        let workload = self.clone();
        host.detach(async move {
            let client = connecting.await;
            client.name_cache().enable(Box::new(|_| None));
            let worker = || Worker::new(&workload, client.clone(), number);
            let input = OptionFuture::from(input_bell.map(|bell| Box::pin(worker().use_input(bell))));
            join(join_all(bells.into_iter().map(|bell| worker().work(bell))), input).await;
            // A mount outlives its applications, and so do its lease and its unsent marks.
            std::future::pending::<()>().await;
        });
    }

    /// A worker on a new client, for the caller to direct.
    pub(crate) async fn worker(&self, cluster: &Cluster) -> Worker {
        let client = connect(cluster, &cluster.console).await;
        Worker::new(self, client, self.enrol(&"admin".into()))
    }

    /// The same on a machine of its own, whose paths can be cut.
    pub(crate) async fn worker_on(&self, cluster: &Cluster, machine: &Node) -> Worker {
        Worker::new(self, connect(cluster, &machine.boot_for_scenario()).await, self.enrol(machine.name()))
    }

    pub(crate) fn burst(&self) {
        self.0.storm.send_replace(true);
    }

    /// Returns when every worker has finished the calls that it began.
    pub(crate) async fn finish(&self) {
        self.0.storm.send_replace(false);
        self.0.storm.closed().await;
    }

    /// Returns when the calls that are under way now have.
    pub(crate) async fn await_calls(&self) {
        let under_way = std::mem::take(&mut self.0.ledger.lock().under_way);
        under_way.closed().await;
    }

    /// Resolves as the next write returns.
    pub(crate) async fn next_acknowledgement(&self) {
        self.0.acknowledged.notified().await;
    }

    pub(crate) fn names(&self) -> Vec<String> {
        ('a'..).take(self.0.plan.names).map(String::from).collect()
    }

    /// Every name that a worker may have made.
    pub(crate) fn names_in_use(&self) -> Vec<String> {
        let ledger = self.0.ledger.lock();
        let is_made = |wanted: &&str| {
            ledger
                .history
                .events()
                .iter()
                .any(|event| matches!(&event.call, Call::Create { name, .. } if name == wanted))
        };
        self.names()
            .into_iter()
            .chain([LOCKED, INPUT].into_iter().filter(is_made).map(String::from))
            .collect()
    }

    #[cfg(test)]
    pub(crate) fn history(&self) -> History {
        self.0.ledger.lock().history.clone()
    }

    pub(crate) fn complaint(&self) -> Option<String> {
        self.0.ledger.lock().complaint.clone()
    }

    fn enrol(&self, machine: &Arc<str>) -> u32 {
        let mut ledger = self.0.ledger.lock();
        if let Some(dead) = ledger.clients.iter().rposition(|other| other == machine) {
            ledger.history.abandon(dead as u32, self.now());
            ledger.deaths.insert(dead as u32, self.now());
        }
        ledger.clients.push(machine.clone());
        ledger.clients.len() as u32 - 1
    }

    fn now(&self) -> u64 {
        self.0.world.elapsed().as_nanos() as u64
    }

    pub(crate) fn excuses(&self) -> &Excuses {
        &self.0.excuses
    }

    /// An offset and a length, often on a hot spot or a boundary.
    fn range(&self) -> (u64, u64) {
        let Shared { plan, dice, hot, .. } = &*self.0;
        let grain = u64::from(dice.pick(&[1, 1, plan.unit, plan.chunk]));
        let near = if dice.chance(0.7) {
            dice.pick(hot).saturating_sub(dice.spread(0..=plan.span))
        } else {
            dice.range(0..plan.span)
        };
        let offset = near / grain * grain;
        let longest = plan.span - offset;
        let len = if dice.chance(0.5) { dice.spread(1..=longest) } else { dice.range(1..=longest) };
        (offset, len.next_multiple_of(grain))
    }
}

/// Tries until it succeeds, as a mount does.
fn connect(cluster: &Cluster, host: &host::Host) -> impl Future<Output = Client> + Send + use<> {
    let Plan { deadline, trailing_budget, proxy_above, .. } = cluster.plan;
    let options = client::Options {
        deadline,
        trailing_budget,
        proxy_above,
        trusts_clocks: cluster.plan.trusts_clocks,
        write_behind: cluster.plan.writes_behind.then_some(64 << 20),
        read_cache: cluster.plan.read_cache,
        read_ahead_after: if cluster.plan.shrunken {
            Some(0)
        } else {
            client::Options::default().read_ahead_after
        },
        ..Default::default()
    };
    let (host, contacts, key) = (host.clone(), cluster.contacts(), cluster.key.clone());
    async move {
        loop {
            match Client::connect(&host, &contacts, key.clone(), options.clone()).await {
                Ok(client) => return client,
                Err(error) => tracing::debug!(%error, "cannot connect"),
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// One thread of an application, with one open file. Its calls give `None` if they do not succeed.
pub(crate) struct Worker {
    workload: Workload,
    pub(crate) client: Client,
    number: u32,
    pub(crate) open: Option<Handle>,
    /// When the call that opened it began.
    opened: Duration,
    /// What it is opened for. Only buffered files are ever opened just to write.
    pub(crate) access: Access,
    /// Whether the files that it creates are never confined to one group.
    pub(crate) stripes_widely: bool,
    /// Tells this open from all others.
    descriptor: u64,
    /// Whether it is killed at random, as the plan says.
    is_mortal: bool,
    /// For a staged scenario: how it is killed in each of its changes, other than a create.
    pub(crate) kill: Option<Kill>,
}

impl Worker {
    /// Another process on the same mount.
    pub(crate) fn on_same_client(&self) -> Self {
        Self::new(&self.workload, self.client.clone(), self.number)
    }

    fn new(workload: &Workload, client: Client, number: u32) -> Self {
        Self {
            workload: workload.clone(),
            client,
            number,
            open: None,
            opened: Duration::ZERO,
            access: Access::READ_WRITE,
            stripes_widely: false,
            descriptor: 0,
            is_mortal: false,
            kill: None,
        }
    }

    async fn work(mut self, mut bell: watch::Receiver<bool>) {
        let dice = self.workload.0.dice.clone();
        self.is_mortal = true;
        while *bell.borrow() && bell.changed().await.is_ok() {
            for _ in 0..dice.range(0..=self.workload.0.plan.burst_calls) {
                sleep(dice.millis(0..=20)).await;
                let deed = if self.open.is_some() {
                    dice.weighted(&self.workload.0.plan.deeds)
                } else {
                    Deed::Reopen
                };
                let outcome = match &self.workload.0.plan {
                    Plan { buffered: true, .. } => self.perform_buffered(deed, &dice).await,
                    Plan { writes_behind: true, .. } => self.perform_behind(deed, &dice).await,
                    _ => self.perform(deed, &dice).await,
                };
                // So that a cached name is often there to go stale.
                if outcome.is_some() && self.workload.0.plan.deeds.iter().any(|it| it.1 == Deed::Lookup) {
                    self.lookup("a").await;
                }
                if outcome.is_none() && dice.chance(0.3) {
                    self.close();
                }
            }
        }
        self.sync().await;
    }

    fn close(&mut self) {
        if self.open.take().is_some() {
            let ledger = &mut *self.workload.0.ledger.lock();
            let open = ledger.opens.get(&self.descriptor).map(|&nth| ledger.history.events()[nth].start);
            ledger.closes.extend(open.map(|open| (open, self.workload.now())));
        }
    }

    async fn perform(&mut self, deed: Deed, dice: &Dice) -> Option<()> {
        let (offset, len) = self.workload.range();
        let name = dice.pick(&self.workload.names());
        match deed {
            Deed::Write => self.write(offset, len).await,
            Deed::Read => self.read(offset, len).await,
            Deed::ReadAll => self.read(0, self.workload.0.plan.span).await,
            Deed::Scan => {
                let (step, start) = (len.div_ceil(20), dice.pick(&[0, offset]));
                for nth in 0..dice.range(4..20) {
                    self.read(start + nth * step, step).await?;
                    sleep(dice.millis(0..=if dice.chance(0.1) { 700 } else { 30 })).await;
                }
                Some(())
            }
            Deed::Stat => self.stat().await.map(drop),
            Deed::Scribble => {
                let step = len.div_ceil(40).min(dice.spread(1..=200));
                join_all((0..dice.range(8..40)).map(|n| self.write(offset + n * step, step)))
                    .await
                    .into_iter()
                    .collect()
            }
            Deed::LockedWrite if dice.chance(0.7) => self.take_turn(dice).await,
            Deed::LockedWrite => self.locked_write(offset, len, dice.millis(0..=3000)).await,
            Deed::Truncate => self.truncate(dice.pick(&[0, offset, offset + len])).await,
            Deed::Allocate => self.allocate(offset + len).await,
            Deed::Reopen => self.create(&name, dice.chance(0.2)).await,
            Deed::Lookup => self.lookup(&name).await,
            Deed::Rename => self.rename(&name, &dice.pick(&self.workload.names())).await,
            Deed::Unlink => self.unlink(&name).await,
        }
    }

    pub(crate) async fn write(&self, offset: u64, len: u64) -> Option<()> {
        self.write_stamped(offset, len).await.map(drop)
    }

    async fn write_stamped(&self, offset: u64, len: u64) -> Option<Stamp> {
        let (handle, file) = self.file()?;
        let stamp = {
            let stamps = &mut self.workload.0.ledger.lock().stamps;
            *stamps += 1;
            Stamp(*stamps)
        };
        let bytes = stamp.bytes(offset, len as usize);
        let write = async {
            match self.workload.0.plan.writes_behind {
                true => self.write_behind(handle, (offset, &bytes), stamp.0).await,
                false => handle.write(offset, &bytes).await,
            }
        };
        self.record(Call::Write { file, offset, len, stamp }, write, done).await?;
        self.workload.0.acknowledged.notify_waiters();
        Some(stamp)
    }

    /// Once a lock has been granted to another, no write that its old holder begins may succeed.
    async fn locked_write(&mut self, offset: u64, len: u64, pause: Duration) -> Option<()> {
        let (handle, file) = self.file()?;
        let (family, owner) = (LockFamily::Range, LockOwner(self.workload.0.dice.word()));
        let ledger = &self.workload.0.ledger;
        let lock = Lock { family, owner, mode: LockMode::Exclusive, range: Lock::EVERYTHING, pid: 0, uid: 0 };
        let _holding = self.note_lock_holder();
        if self.judged("a lock", handle.lock(lock)).await.is_some() {
            tracing::debug!("has the lock on file {file}");
            ledger.lock().lock_holders.insert(file, owner);
            sleep(pause).await;
            let superseded = ledger.lock().lock_holders[&file] != owner;
            if self.write(offset, len).await.is_some() && superseded {
                ledger
                    .lock()
                    .complain(format!("two clients held the lock on file {file}, and both could write"));
            }
            self.sync().await;
        }
        // Closing the descriptor releases the lock.
        self.close();
        Some(())
    }

    pub(crate) async fn read(&self, offset: u64, len: u64) -> Option<()> {
        self.read_bytes(offset, len).await.map(drop)
    }

    /// Writes again the bytes that failed writes have left unreadable. Each such error needs its excuse, as any does.
    pub(crate) async fn redo_unfinished_writes(&self) -> Option<()> {
        let size = self.stat().await?;
        while let Err(Error::Unwritten(range)) = self.file()?.0.read(0, size as usize).await {
            self.read(range.start, 1).await;
            self.write(range.start, range.end - range.start).await?;
        }
        Some(())
    }

    async fn read_bytes(&self, offset: u64, len: u64) -> Option<bytes::Bytes> {
        let (handle, file) = self.file()?;
        let data = |bytes: &bytes::Bytes| Outcome::Data(Contents::new(offset, bytes));
        self.record(Call::Read { file, offset, len }, handle.read(offset, len as usize), data).await
    }

    pub(crate) async fn stat(&self) -> Option<u64> {
        let (handle, file) = self.file()?;
        let measure = self
            .record(Call::Stat { file }, handle.measure_by_proxy(), |measure| Outcome::Size(measure.size));
        Some(measure.await?.size)
    }

    pub(crate) async fn truncate(&self, size: u64) -> Option<()> {
        let (handle, file) = self.file()?;
        self.record(Call::Truncate { file, size }, self.client.truncate(handle.id(), size), done).await
    }

    pub(crate) async fn allocate(&self, size: u64) -> Option<()> {
        let (handle, file) = self.file()?;
        self.record(Call::Allocate { file, size }, handle.extend(size), done).await
    }

    pub(crate) async fn create(&mut self, name: &str, exclusive: bool) -> Option<()> {
        let buffered = Some(self.workload.0.plan.buffered && name != LOCKED)
            .filter(|_| !self.workload.0.plan.writes_behind);
        if name == LOCKED {
            self.access = Access::READ_WRITE;
        }
        let (plan, dice) = (&self.workload.0.plan, &self.workload.0.dice);
        let code = plan.other_codes.first().copied().filter(|_| dice.chance(0.15));
        let count = dice.pick(&[None, None, Some(1)]).filter(|_| !self.stripes_widely);
        let striping = Striping { unit: None, count, code, buffered, disjoint: None };
        let options = OpenOptions { exclusive, striping, access: self.access, ..OpenOptions::default() };
        let create = self.client.create(ROOT, name.as_bytes(), Permissions::default(), options);
        let call = Call::Create { name: name.into(), exclusive };
        let (began, nth) = (self.workload.0.world.elapsed(), self.workload.0.ledger.lock().callers.len());
        let created = self.record(call, create, |created| Outcome::File(created.handle.id().0)).await?;
        self.close();
        (self.open, self.opened) = (Some(created.handle), began);
        let ledger = &mut *self.workload.0.ledger.lock();
        ledger.descriptors += 1;
        self.descriptor = ledger.descriptors;
        ledger.opens.insert(self.descriptor, nth);
        Some(())
    }

    pub(crate) async fn lookup(&self, name: &str) -> Option<()> {
        self.lookup_id(name).await.map(drop)
    }

    async fn lookup_id(&self, name: &str) -> Option<protocol::FileId> {
        let find = self.client.find(ROOT, name.as_bytes());
        let found =
            self.record(Call::Lookup { name: name.into() }, find, |found| Outcome::File(found.id.0)).await?;
        // Buffered bytes are promised only to those who open the file.
        if !self.workload.0.plan.buffered {
            self.stat_if_closed(found.id).await;
        }
        Some(found.id)
    }

    /// Has the checker judge the size in the inode. An error needs no excuse, because nothing keeps the file from being deleted.
    async fn stat_if_closed(&self, id: protocol::FileId) {
        let (workload, call) = (&self.workload, Call::Stat { file: id.0 });
        let ticket = {
            let ledger = &mut *workload.0.ledger.lock();
            ledger.callers.push(self.caller());
            ledger.history.begin(self.number, workload.now(), call)
        };
        let outcome = match self.client.contents(id).await.map(|contents| contents?.closed) {
            Ok(Some(written)) => Outcome::Size(written.reach.end),
            Ok(None) => Outcome::Failed("the inode has no size".into()),
            Err(error) => Outcome::Failed(error.to_string()),
        };
        workload.0.ledger.lock().history.finish(ticket, workload.now(), outcome);
    }

    pub(crate) async fn rename(&self, from: &str, to: &str) -> Option<()> {
        let rename = self.client.rename(ROOT, from.as_bytes(), ROOT, to.as_bytes(), RenameMode::Replace);
        self.record(Call::Rename { from: from.into(), to: to.into() }, rename, done).await
    }

    pub(crate) async fn unlink(&self, name: &str) -> Option<()> {
        self.record(Call::Unlink { name: name.into() }, self.client.unlink(ROOT, name.as_bytes()), done).await
    }

    fn file(&self) -> Option<(&Handle, u64)> {
        self.open.as_ref().map(|handle| (handle, handle.id().0))
    }

    /// Makes a call that the history has no place for. Its error needs an excuse all the same.
    async fn judged<T>(&self, what: &str, work: impl Future<Output = client::Result<T>>) -> Option<T> {
        let began = self.workload.0.world.elapsed();
        let result = work.await;
        let judge = |error: &Error| self.judge(&mut self.workload.0.ledger.lock(), what, None, began, error);
        result.inspect_err(judge).ok()
    }

    fn judge(&self, ledger: &mut Ledger, what: &str, call: Option<&Call>, began: Duration, error: &Error) {
        if let (Some(Call::Rename { from, to }), Error::Refused(Refusal::MayLackWrites)) = (call, error)
            && self.workload.0.excuses.cover_refused_rename(
                &ledger.history,
                (from, to, began),
                &Openers { machines: &ledger.clients, deaths: &ledger.deaths, closes: &ledger.closes },
                &self.workload.0.plan,
            )
        {
            return;
        }
        if self.workload.0.plan.writes_behind && self.is_excused_by_a_stream(ledger, call, began, error) {
            return;
        }
        let needs_space = match call {
            Some(Call::Truncate { size, .. }) => {
                *size > 0 && matches!(error, Error::Refused(Refusal::ServersFull))
            }
            Some(Call::Read { .. } | Call::Stat { .. } | Call::Lookup { .. } | Call::Unlink { .. }) => false,
            _ => true,
        };
        let only_looks = matches!(call, Some(Call::Read { .. } | Call::Stat { .. }));
        let machine = &ledger.clients[self.number as usize];
        let open = self.file().map(|(_, file)| (file, self.opened.min(began)));
        let read_only = match call {
            Some(&Call::Read { offset, len, .. }) if self.access == Access::READ => Some(ReadOnly {
                range: offset..offset + len,
                callers: &ledger.callers,
                machines: &ledger.clients,
            }),
            _ => None,
        };
        let client = self.number;
        let call = FailedCall { error, needs_space, only_looks, machine, client, began, open, read_only };
        if !self.workload.0.excuses.cover(&call, &self.workload.0.plan, &ledger.history) {
            ledger.complain(format!("{what} failed on {machine} without excuse: {error}"));
        }
    }

    async fn record<T>(
        &self,
        call: Call,
        work: impl Future<Output = client::Result<T>>,
        describe: impl FnOnce(&T) -> Outcome,
    ) -> Option<T> {
        let workload = &self.workload;
        tracing::debug!("{call} ...");
        let ticket = {
            let ledger = &mut *workload.0.ledger.lock();
            ledger.callers.push(self.caller());
            ledger.history.begin(self.number, workload.now(), call.clone())
        };
        let (began, _under_way) =
            (workload.0.world.elapsed(), workload.0.ledger.lock().under_way.subscribe());
        let Some(result) = Process::new(workload, ticket).run(self.fate_of(&call), work).await else {
            tracing::debug!("{call}: killed");
            return None;
        };
        let mut ledger = workload.0.ledger.lock();
        let took = workload.0.world.elapsed() - began;
        let delayed = |_| lasting::longest_delayed_call(&ledger.history, &call, began.as_nanos() as u64);
        let plan = &workload.0.plan;
        let limit = if plan.gentle { Some(LONGEST_GENTLE_CALL) } else { plan.lasting_fault.map(delayed) };
        if let Some(limit) = limit.filter(|&limit| took > limit) {
            ledger.complain(format!("{call} took {took:?} with only one fault, and may take {limit:?}"));
        }
        let outcome = match (&result, &call) {
            (Ok(value), _) => describe(value),
            (Err(Error::Refused(Refusal::Exists)), Call::Create { exclusive: true, .. }) => Outcome::Exists,
            (
                Err(Error::Refused(Refusal::NotFound)),
                Call::Lookup { .. } | Call::Rename { .. } | Call::Unlink { .. },
            ) => Outcome::NotFound,
            (Err(error), _) => {
                let began = self.first_buffered_write(&ledger, &call).map_or(began, |first| first.min(began));
                self.judge(&mut ledger, &call.to_string(), Some(&call), began, error);
                Outcome::Failed(error.to_string())
            }
        };
        tracing::debug!("{call}: {outcome}");
        ledger.history.finish(ticket, workload.now(), outcome);
        result.ok()
    }
}

fn done((): &()) -> Outcome {
    Outcome::Done
}
