//! A node's place in the replicated service, whether or not it has a voter at the moment.
//!
//! One task owns the engine. It opens it again, after a pause, when the disk fails, and wipes it when the voter
//! is dismissed. The voter's id goes with it. A vacant replica holds nothing open.
//!
//! An engine that is damaged beyond repair stays as it is, and its voter stays silent, because the operator may yet
//! put a file back. Only when a leader asks for a new voter here are its files set aside. They are never deleted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cue::Cue;
use engine::{Engine, OldCopy, Tables};
use futures::future::BoxFuture;
use host::{Host, Task};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use protocol::meta::{Directory, Leftovers, Voter, VoterAddress};
use protocol::wire;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use transport::{Caller, Handler, Message};

use crate::addresses::AddressBook;
use crate::disk_watchdog::DiskWatchdog;
use crate::instance::Seat;
use crate::leadership::Failure;
use crate::messages::RaftMessage;
use crate::network::Reply;
use crate::recovery::{self, Stage};
use crate::summary::Summary;
use crate::tables::VOTE;
use crate::types::Silence;
use crate::{Config, Leadership, VoterId, may_be_seated};

/// The least and the greatest pause before a failed engine is opened again.
const BACK_OFF: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(15));
/// How long a leader's word that it has a quorum without this node is believed.
const REPLACEMENT_PERMIT_LIFE: Duration = Duration::from_secs(3);
/// How long a leader that is stopping waits for another to take over.
const HAND_OVER: Duration = Duration::from_millis(500);
/// How often the whole engine is read and checked.
const SCRUB_EVERY: Duration = Duration::from_secs(3600);

/// A node's voter, or the place for one. Dropping it is a crash, and [`Replica::stop`] is a clean stop.
pub struct Replica {
    shared: Arc<Shared>,
    keeper: tokio::sync::Mutex<Option<Task>>,
}

struct Shared {
    host: Host,
    config: Config,
    wish: watch::Sender<Wish>,
    seat: watch::Sender<Option<Arc<Seat>>>,
    tenure: watch::Sender<Option<Leadership>>,
    /// Until when a damaged voter may be set aside.
    replaceable_until: watch::Sender<Instant>,
    pulse: DiskWatchdog,
    addresses: AddressBook,
    /// Why the voter failed, until its engine is open again.
    fault: watch::Sender<Option<String>>,
    /// Whether the engine last failed to open because it lies behind its anchor.
    is_old_copy: AtomicBool,
    /// The latest recovery that this node has heard of, and whether its group has grown.
    recovery: watch::Sender<Stage>,
    /// The engine, while it is open. Its voter may be superseded, and so not running.
    engine: Mutex<Option<Engine>>,
    /// What the folder held when it was last listed.
    contents: Mutex<Contents>,
}

#[derive(Clone, Copy)]
struct Contents {
    has_engine: bool,
    has_set_aside: bool,
}

/// What the keeper of the engine has been asked to do.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Wish {
    /// Run the voter if there is one.
    Resume,
    /// Make one if there is none.
    Enlist,
    Dismiss,
    /// Dismiss the voter, but keep its files.
    SetAside,
    Stop,
}

impl Replica {
    /// Resumes the voter that the directory holds, if it holds one.
    pub fn start(host: &Host, config: Config) -> Self {
        let shared = Arc::new(Shared {
            host: host.clone(),
            config,
            wish: watch::Sender::new(Wish::Resume),
            seat: watch::Sender::new(None),
            tenure: watch::Sender::new(None),
            replaceable_until: watch::Sender::new(Instant::now()),
            pulse: DiskWatchdog::default(),
            addresses: AddressBook::default(),
            fault: watch::Sender::new(None),
            is_old_copy: AtomicBool::new(false),
            recovery: watch::Sender::default(),
            engine: Mutex::default(),
            contents: Mutex::new(Contents { has_engine: true, has_set_aside: false }),
        });
        let keeper = host.spawn(shared.clone().keep());
        Self { shared, keeper: tokio::sync::Mutex::new(Some(keeper)) }
    }

    /// Answers the other voters.
    pub fn handler(&self) -> Arc<dyn Handler> {
        self.shared.clone()
    }

    /// The id of this node's voter, which is made if there is none. It waits while the disk is failing.
    pub async fn enlist(&self) -> VoterId {
        self.shared.occupied().await.id
    }

    /// Lets [`Self::enlist`] set a damaged voter aside, for a few seconds. The caller must know that the service has a quorum
    /// without this node, because the damage may be a passing error, and a voter that was set aside never returns.
    pub fn permit_replacement(&self) {
        self.shared.replaceable_until.send_replace(Instant::now() + REPLACEMENT_PERMIT_LIFE);
    }

    /// Whether this node's voter has ever voted or followed a leader.
    pub fn has_a_past(&self) -> bool {
        self.peek(|tables| tables.get(VOTE, &())).is_none_or(|vote| vote.is_some())
    }

    /// Whether this node's voter has seen its group seat several voters. Unlike the node's directory, it cannot lag behind
    /// what the voter has acknowledged.
    pub fn has_seen_growth(&self) -> bool {
        self.peek(recovery::has_grown).unwrap_or_default()
    }

    /// Gets rid of this node's voter if it is `unwanted`, and then enlists. With `keep`, the files are set aside.
    pub async fn renew(&self, unwanted: VoterId, keep: bool) -> VoterId {
        let mut seats = self.shared.seat.subscribe();
        while seats.borrow_and_update().as_ref().is_some_and(|seat| seat.id == unwanted) {
            self.shared.ask_for(if keep { Wish::SetAside } else { Wish::Dismiss });
            // Another request may have changed the wish before it was seen.
            drop(timeout(BACK_OFF.0, seats.changed()).await);
        }
        self.enlist().await
    }

    /// Whether a majority of the voters answers this one, but too many of them have restarted to go on without the rest.
    pub fn awaits_voters(&self) -> bool {
        self.shared.seat.borrow().as_ref().is_some_and(|seat| seat.proof().awaits_voters())
    }

    /// Takes an operator's word that these voters are lost, so that no election in the next minute waits for them.
    pub fn give_up(&self, voters: impl IntoIterator<Item = VoterId>) {
        if let Some(seat) = &*self.shared.seat.borrow() {
            seat.proof().give_up(voters);
        }
    }

    /// Begins the log of a new service with its first voters, which include this node's. It does nothing if the
    /// log has begun already.
    pub async fn found(&self, voters: BTreeMap<VoterId, Voter>) {
        assert!(may_be_seated(voters.len()), "a service is founded with an even number of voters");
        if let Err(error) = self.shared.occupied().await.raft.initialize(voters).await {
            tracing::debug!(%error, "the log was not begun");
        }
    }

    /// The index of the entry that last changed the members, if this node has a voter whose log has begun.
    pub fn membership_version(&self) -> Option<u64> {
        let metrics = self.shared.seat.borrow().as_ref()?.raft.server_metrics();
        metrics.borrow_watched().membership_config.log_id().map(|id| id.index)
    }

    /// This node's tenure, if it leads.
    pub fn tenure(&self) -> Option<Leadership> {
        self.shared.tenure.borrow().clone().filter(|tenure| !tenure.is_over())
    }

    /// Waits until this node leads.
    pub async fn next_tenure(&self) -> Leadership {
        let mut tenures = self.shared.tenure.subscribe();
        loop {
            if let Some(tenure) = self.tenure() {
                return tenure;
            }
            drop(tenures.changed().await);
        }
    }

    /// Why this node's voter cannot run, for as long as it cannot.
    pub fn fault(&self) -> watch::Receiver<Option<String>> {
        self.shared.fault.subscribe()
    }

    /// The files here that no voter runs on. A folder counts as empty only once it has been listed and found so.
    pub fn leftovers(&self) -> Option<Leftovers> {
        let contents = *self.shared.contents.lock();
        if contents.has_engine && self.peek(|tables| tables.get(VOTE, &())).is_none() {
            let fault = self.shared.fault.borrow().clone();
            return Some(Leftovers::Unreadable(fault.unwrap_or_else(|| "it is still being opened".into())));
        }
        contents.has_set_aside.then_some(Leftovers::SetAside)
    }

    /// Stops the voter for good if its Raft group is older than this directory's, or if it is an old copy of the lone
    /// voter that founded that group. Its engine stays as it is, until a leader asks for a new voter here.
    pub fn supersede(&self, directory: &Directory) {
        let recovery = Stage::of_directory(directory);
        self.shared
            .recovery
            .send_if_modified(|latest| std::mem::replace(latest, recovery.max(*latest)) < recovery);
    }

    /// As [`Self::supersede`], on the word of another voter that [has seen the group grow](Self::has_seen_growth).
    pub fn note_growth(&self) {
        self.shared.recovery.send_modify(|latest| latest.has_grown = true);
    }

    /// Reads the voter's tables, if its engine is open.
    pub fn peek<T>(&self, read: impl FnOnce(&Tables) -> Result<T, engine::Error>) -> Option<T> {
        self.shared.peek(read)
    }

    /// Whether its disk has kept up of late.
    pub fn is_fit_to_lead(&self) -> bool {
        self.shared.pulse.is_sound()
    }

    /// The address of the leader that this voter follows.
    pub fn leader(&self) -> Option<String> {
        let metrics = self.shared.seat.borrow().as_ref()?.raft.server_metrics();
        let metrics = metrics.borrow_watched();
        let leader = metrics.current_leader?;
        Some(self.shared.addresses.resolve(leader, &metrics.membership_config.get_node(&leader)?.address))
    }

    /// Where voters have lately been heard from, this node's included.
    pub fn addresses(&self) -> Vec<VoterAddress> {
        if let Some(seat) = &*self.shared.seat.borrow() {
            self.shared.addresses.heard_from(seat.id, self.shared.config.address.clone());
        }
        self.shared.addresses.list()
    }

    /// Takes in another node's [`Self::addresses`].
    pub fn learn_addresses(&self, addresses: Vec<VoterAddress>) {
        addresses.into_iter().for_each(|address| self.shared.addresses.learn(address));
    }

    /// Wipes the voter if it has been left behind: the committed voters as of `version` do not include this
    /// node, as a leader in office has just told the caller, this voter knows of no later ones, and no leader has
    /// called it for `quiet`.
    pub fn retire(&self, version: u64, quiet: Duration) {
        let Some(seat) = self.shared.seat.borrow().clone() else { return };
        let outdated = |own: Summary| own.membership.log_id().is_none_or(|id| id.index <= version);
        if seat.last_contact().elapsed() > quiet
            && self.tenure().is_none()
            && seat.summary().is_ok_and(outdated)
        {
            tracing::info!(voter = %seat.id, "no longer a voter");
            self.shared.ask_for(Wish::Dismiss);
        }
    }

    /// Hands over the lead if it has it, stops the voter, and closes its engine.
    pub async fn stop(&self) {
        if let Some(tenure) = self.tenure()
            && let Some(heir) = tenure.heir()
        {
            tenure.hand_over(heir.id).await;
            drop(timeout(HAND_OVER, tenure.ended()).await);
        }
        self.shared.ask_for(Wish::Stop);
        if let Some(keeper) = self.keeper.lock().await.take() {
            keeper.await;
        }
    }
}

impl Shared {
    fn peek<T>(&self, read: impl FnOnce(&Tables) -> Result<T, engine::Error>) -> Option<T> {
        let engine = self.engine.lock().clone()?;
        read(&engine.lock())
            .inspect_err(|error| tracing::warn!(%error, "cannot read the voter's tables"))
            .ok()
    }

    fn ask_for(&self, new: Wish) {
        self.wish.send_if_modified(|wish| {
            let granted = *wish != Wish::Stop && *wish != new;
            if granted {
                *wish = new;
            }
            granted
        });
    }

    async fn wished(&self, wanted: impl Fn(Wish) -> bool) -> Wish {
        self.wish.subscribe().wait_for(|wish| wanted(*wish)).await.map_or(Wish::Stop, |wish| *wish)
    }

    fn is_superseded(&self) -> bool {
        let latest = *self.recovery.borrow();
        self.peek(Stage::of_voter).is_some_and(|own| own < latest)
    }

    async fn superseded(&self) {
        let mut recoveries = self.recovery.subscribe();
        while !self.is_superseded() {
            recoveries.changed().await.expect("the replica holds the sender");
        }
    }

    async fn occupied(&self) -> Arc<Seat> {
        let mut seats = self.seat.subscribe();
        loop {
            self.ask_for(Wish::Enlist);
            if let Some(seat) = seats.borrow_and_update().clone().filter(|_| !self.is_superseded()) {
                return seat;
            }
            drop(seats.changed().await);
        }
    }

    async fn keep(self: Arc<Self>) {
        let mut pause = BACK_OFF.0;
        while *self.wish.borrow() != Wish::Stop {
            let began = Instant::now();
            let Err(failure) = self.open_and_run().await else { continue };
            tracing::error!(dir = %self.config.dir.display(), "the voter failed, and will start again: {failure}");
            self.fault.send_replace(Some(failure.to_string()));
            let is_damaged = matches!(
                failure,
                Failure::Engine(
                    engine::Error::Corrupt(_) | engine::Error::Unreadable(_) | engine::Error::OldCopy(_)
                )
            );
            // A metadata node that has stumbled does not ask to vote, so no leader would replace its damaged voter.
            if !is_damaged {
                self.pulse.stumble();
            }
            pause = if began.elapsed() > BACK_OFF.1 { BACK_OFF.0 } else { BACK_OFF.1.min(pause * 2) };
            let mut permits = self.replaceable_until.subscribe();
            let is_replaced = tokio::select! {
                biased;
                _ = timeout(pause, self.wished(|wish| wish == Wish::Stop)) => false,
                _ = permits.wait_for(|&until| Instant::now() < until), if is_damaged => true,
            };
            if is_replaced {
                self.set_aside("damaged").await;
                tracing::debug!(rare = Cue::DamagedVoterSetAside.text());
            }
        }
    }

    /// Makes room for a new voter, and keeps the files of the damaged or superseded one.
    async fn set_aside(&self, why: &str) {
        let dir = &self.config.dir;
        match Engine::set_aside(&self.host, dir).await {
            Ok(prefix) => tracing::warn!(
                "the leader wants a new voter here; the {why} one's files are kept as {}*",
                dir.join(prefix).display()
            ),
            Err(error) => {
                tracing::error!(dir = %dir.display(), "cannot set the {why} voter aside: {error}");
                self.pulse.stumble();
                sleep(BACK_OFF.0).await;
            }
        }
    }

    async fn open_and_run(&self) -> Result<(), Failure> {
        if !self.list().await.has_engine && *self.wish.borrow() != Wish::Enlist {
            self.fault.send_replace(None);
            self.is_old_copy.store(false, Ordering::Relaxed);
            self.wished(|wish| matches!(wish, Wish::Enlist | Wish::Stop)).await;
            return Ok(());
        }
        self.contents.lock().has_engine = true;
        let opened = Engine::open(&self.host, &self.config.dir, self.config.tuning.engine.clone()).await;
        let is_old_copy = matches!(opened, Err(engine::Error::OldCopy(OldCopy::Behind(_))));
        self.is_old_copy.store(is_old_copy, Ordering::Relaxed);
        let engine = opened?;
        self.fault.send_replace(None);
        *self.engine.lock() = Some(engine.clone());
        let outcome = self.occupy(&engine).await.map_err(|failure| match failure {
            Failure::Engine(error) if engine.has_index_failed() => Failure::Index(error),
            failure => failure,
        });
        *self.engine.lock() = None;
        drop(engine.close().await);
        match outcome? {
            Wish::Stop | Wish::Resume => {}
            Wish::Enlist => self.set_aside("superseded").await,
            Wish::SetAside => {
                self.set_aside("forgotten").await;
                self.list().await;
                self.wished(|wish| matches!(wish, Wish::Enlist | Wish::Stop)).await;
            }
            Wish::Dismiss => {
                Engine::wipe(&self.host, &self.config.dir).await?;
                self.list().await;
                self.wished(|wish| matches!(wish, Wish::Enlist | Wish::Stop)).await;
            }
        }
        Ok(())
    }

    /// Looks into the folder, which on most nodes is always empty. One that cannot be listed may hold anything.
    async fn list(&self) -> Contents {
        let (host, dir) = (self.host.clone(), self.config.dir.clone());
        let names = self.host.unblock(move || host.open_disk(&dir)?.list()).await;
        let contents = Contents {
            has_engine: !names.as_ref().is_ok_and(|names| names.iter().all(|it| Engine::is_set_aside(it))),
            has_set_aside: names.is_ok_and(|names| names.iter().any(|it| Engine::is_set_aside(it))),
        };
        *self.contents.lock() = contents;
        contents
    }

    /// Runs the engine's voter until it fails, or until a wish ends it.
    async fn occupy(&self, engine: &Engine) -> Result<Wish, Failure> {
        let latest = self.recovery.borrow().recovery;
        let node = Voter { address: self.config.address.clone(), server: self.config.server };
        recovery::prepare(&mut engine.lock(), latest, &node, || VoterId(self.host.random()))?;
        if self.is_superseded() {
            tracing::warn!(
                "`stripeline recover` has superseded this node's voter, which stays stopped; its files are kept"
            );
            return Ok(self.wished(|wish| matches!(wish, Wish::Enlist | Wish::Stop)).await);
        }
        let seat = match Seat::resume(&self.host, &self.config, &self.addresses, engine).await? {
            Some(seat) => Arc::new(seat),
            None if *self.wish.borrow() != Wish::Enlist => return Ok(Wish::Dismiss),
            None => Arc::new(Seat::create(&self.host, &self.config, &self.addresses, engine).await?),
        };
        tracing::debug!(voter = %seat.id, "a voter starts");
        self.seat.send_replace(Some(seat.clone()));
        let outcome = tokio::select! {
            biased;
            error = engine.failed() => Err(error.into()),
            wish = self.wished(|wish| matches!(wish, Wish::Dismiss | Wish::SetAside | Wish::Stop)) => Ok(wish),
            () = self.superseded() => Ok(Wish::Resume),
            error = scrub(engine) => Err(error.into()),
            never = self.pulse.watch(engine, &self.tenure) => match never {},
            failure = seat.run(&self.tenure) => Err(failure),
        };
        // A request for a voter that this one has answered is no request to replace it.
        if *self.wish.borrow() == Wish::Enlist {
            self.ask_for(Wish::Resume);
        }
        self.seat.send_replace(None);
        seat.shut_down().await;
        if outcome.is_err() {
            seat.abdicate().await;
        }
        outcome
    }

    async fn answer(&self, request: Message) -> Reply {
        let letter: RaftMessage = wire::decode(&request.head).map_err(Silence::failed)?;
        self.addresses.heard_from(letter.from, letter.address.clone());
        if self.is_old_copy.load(Ordering::Relaxed) {
            return Err(Silence::OldCopy);
        }
        let seat = self.seat.borrow().clone().ok_or(Silence::Stranger)?;
        seat.proof().hear_from(letter.from);
        seat.answer(letter).await
    }
}

/// A follower reads little of its tables, so rot there would otherwise be found only when it came to lead.
async fn scrub(engine: &Engine) -> engine::Error {
    loop {
        sleep(SCRUB_EVERY).await;
        if let Err(error) = engine.scrub().await {
            return error;
        }
    }
}

impl Handler for Shared {
    fn handle(self: Arc<Self>, _: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        Box::pin(async move { Message::new(wire::encode(&self.answer(request).await)) })
    }
}
