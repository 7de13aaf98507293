//! The harm that is done. Each fault is an episode that begins, lasts a while, and is undone.
//!
//! Faults that destroy nothing overlap freely, far beyond what the code can ride out: then calls must wait
//! or fail, but never lie. A *loss* destroys data, and the design promises nothing of a second one before
//! the first has healed, so each waits for the cluster to say that it is whole.

mod kinds;
mod sectors;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cue::Cue;
use futures::future::{join, join_all, select_all};
use layout::Code;
use protocol::cluster::{DrainError, Retire, Retirement, SetCode};
use protocol::meta::MIN_DOMAINS;
use simhost::{Dice, Image, Latency, Node, Stop};
use tokio::time::{sleep, timeout};

pub(crate) use self::kinds::Fault;
use crate::cluster::{Cluster, DIR, Daemon, Role};
use crate::excuses::{Disturbance, Target};
use crate::scenarios::{restores, voters};
use crate::workload::Workload;
use crate::{Failure, bent, inspection, operator};

/// The rare paths at which faults like to strike.
const CUES: [Cue; 19] = [
    Cue::RecordOffered,
    Cue::OfferConfirmedAtOnce,
    Cue::OfferDeclined,
    Cue::StagedForAFill,
    Cue::SecondRound,
    Cue::SkippedAMember,
    Cue::FloorSet,
    Cue::CompactionSent,
    Cue::InheritedAHeader,
    Cue::MarkedByCounting,
    Cue::NewEpochToSettle,
    Cue::SettledByFillingIn,
    Cue::SettledByDropping,
    Cue::HealedAFragment,
    Cue::Move,
    Cue::Replace,
    Cue::FenceLifted,
    Cue::FormersReleased,
    Cue::SnapshotInstalled,
];
/// How long a fault lies in wait for its cue.
const AMBUSH: Duration = Duration::from_secs(8);
/// By this time after a loss, the cluster's word on its health is no longer about what went before.
const NOTICE: Duration = Duration::from_secs(2);
pub(crate) const HOUR_MILLIS: i64 = 3_600_000;

pub(crate) struct Faults<'a> {
    cluster: &'a Cluster,
    workload: &'a Workload,
    dice: Dice,
    loss_unhealed: Cell<bool>,
    rotting: OnceCell<Rc<Daemon>>,
    /// An earlier copy of one daemon's disk.
    backup: RefCell<Option<(Rc<Daemon>, Image)>>,
    /// Earlier copies of all of them, taken at one instant.
    copies: RefCell<Vec<(Rc<Daemon>, Image)>>,
    /// The last backup of the metadata that was taken for `recover`.
    metadata: RefCell<Option<Rc<[u8]>>>,
}

impl<'a> Faults<'a> {
    pub(crate) fn new(cluster: &'a Cluster, workload: &'a Workload) -> Self {
        let (loss_unhealed, rotting, backup, copies, metadata) = Default::default();
        let dice = cluster.world.dice().fork();
        Self { cluster, workload, dice, loss_unhealed, rotting, backup, copies, metadata }
    }

    /// One episode, from beginning to end.
    pub(crate) async fn strike(&self, fault: Fault) -> Result<(), Failure> {
        let culprit = self.await_cue(fault).await;
        let alone = fault.is_loss() || self.cluster.plan.gentle;
        if alone && self.loss_unhealed.replace(true) {
            return Ok(());
        }
        let _until_healed = fault.is_loss().then(|| self.workload.excuses().disturb(Target::Daemons));
        let _until_noticed =
            (fault == Fault::Restore).then(|| self.workload.excuses().disturb(Target::History));
        if fault.is_loss() && !matches!(fault, Fault::OldDisk | Fault::Restore) {
            // They may belong to a node that is no more.
            self.copies.take();
        }
        Box::pin(self.inflict(fault, culprit)).await;
        // Rot goes unnoticed until something reads it, so the cluster's word does not end that loss.
        if alone && fault != Fault::Rot {
            sleep(NOTICE).await;
            inspection::await_health(self.cluster).await?;
            tracing::debug!("the loss has healed");
            if fault.is_loss() {
                Box::pin(operator::remove_wiped(self.cluster)).await;
                inspection::await_health(self.cluster).await?;
            }
            self.loss_unhealed.set(false);
        }
        Ok(())
    }

    /// Perhaps copies disks, for a later [`Fault::OldDisk`] or [`Fault::Restore`].
    pub(crate) fn back_up(&self) {
        if self.cluster.plan.has(Fault::Restore) && !self.loss_unhealed.get() && self.dice.chance(0.3) {
            self.copy_all();
        }
        if self.cluster.plan.has(Fault::OldDisk) && (self.backup.borrow().is_none() || self.dice.chance(0.2))
        {
            let daemon = self.daemon();
            tracing::debug!("copies the disk of {}", daemon.node.name());
            self.backup.replace(Some((daemon.clone(), daemon.node.snapshot())));
        }
    }

    /// Waits for a moment at which a fault is likely to hurt. May name the machine to aim at.
    async fn await_cue(&self, fault: Fault) -> Option<Node> {
        if fault == Fault::HolderLoss {
            return timeout(AMBUSH, self.cluster.world.next_rare(Cue::WriteBufferedUnderAClaim))
                .await
                .ok()?;
        }
        if self.cluster.plan.bent && (fault.is_loss() || self.dice.chance(0.5)) {
            let culprit = self.ambush(&bent::CUES).await;
            if self.dice.chance(0.5) {
                self.workload.burst();
                sleep(self.dice.millis(0..=40)).await;
            }
            return culprit;
        }
        match self.dice.range(0..3) {
            0 => sleep(self.dice.millis(0..=100)).await,
            1 => drop(timeout(AMBUSH, self.workload.next_acknowledgement()).await),
            _ => return self.ambush(&CUES).await,
        }
        None
    }

    async fn ambush(&self, cues: &[Cue]) -> Option<Node> {
        let cues = [0; 4].map(|_| Box::pin(self.cluster.world.next_rare(self.dice.pick(cues))));
        let (culprit, ..) = timeout(AMBUSH, select_all(cues)).await.ok()?;
        sleep(self.dice.millis(0..=10)).await;
        culprit.filter(|_| self.dice.chance(0.5))
    }

    async fn inflict(&self, fault: Fault, culprit: Option<Node>) {
        let aimed_at =
            self.cluster.daemons().into_iter().find(|daemon| Some(&daemon.node) == culprit.as_ref());
        let (daemon, time) = (aimed_at.unwrap_or_else(|| self.daemon()), self.time());
        let machine = if self.cluster.plan.gentle || self.dice.chance(0.8) {
            daemon.node.clone()
        } else {
            self.client()
        };
        let _disturbances = match fault {
            // A cut notes its own paths, and no clock may make a call fail.
            Fault::Isolation
            | Fault::Partition
            | Fault::BlindSpot
            | Fault::ClientDeath
            | Fault::HolderLoss
            | Fault::ClockJump => vec![],
            Fault::Pause | Fault::Resets | Fault::SlowLink => self.disturb([self.target(&machine)]),
            Fault::FullDisk => self.disturb([Target::Daemons, Target::Space]),
            _ => self.disturb([Target::Daemons]),
        };
        match fault {
            Fault::Crash => self.stop(&daemon, Stop::Kill).await,
            Fault::CleanStop => {
                announce(fault, &daemon.node);
                daemon.terminate.notify_waiters();
                self.cluster.hold_down(&daemon, time).await;
            }
            Fault::PowerLoss => self.stop(&daemon, Stop::PowerOff).await,
            Fault::Blackout => self.black_out().await,
            Fault::BadSectors => {
                self.cluster
                    .daemons()
                    .iter()
                    .for_each(|daemon| sectors::cut_power_and_spoil(daemon, &self.dice));
                self.black_out().await;
            }
            Fault::Pause => self.halt(&machine, time).await,
            Fault::Silence => self.silence(time).await,
            Fault::Isolation => self.isolate(&machine).await,
            Fault::Partition => self.partition().await,
            Fault::BlindSpot => {
                let blind: Vec<_> =
                    self.workload.machines().into_iter().filter(|_| self.dice.chance(0.6)).collect();
                self.cut(time * 2, |from, to| blind.contains(from) && *to == daemon.node).await;
            }
            Fault::Resets => announce(fault, &machine).reset_connections(self.dice.pick(&[0.3, 1.0])),
            Fault::SlowLink => {
                let slow = |node: &Node| node.set_link_latency(Some(self.slowness()));
                during(fault, &machine, time, slow, |node| node.set_link_latency(None)).await;
            }
            Fault::SlowDisk => {
                let restore = |node: &Node| node.set_disk_latency(self.cluster.plan.disk_latency);
                during(fault, &daemon.node, time, |node| node.set_disk_latency(self.slowness()), restore)
                    .await;
            }
            Fault::HungDisk => {
                let all = !self.cluster.plan.gentle && self.dice.chance(0.2);
                let victims = if all { self.cluster.daemons() } else { vec![daemon] };
                let (hang, thaw) =
                    (|node: &Node| node.set_disk_hung(true), |node: &Node| node.set_disk_hung(false));
                join_all(victims.iter().map(|victim| during(fault, &victim.node, time * 2, hang, thaw)))
                    .await;
            }
            Fault::ClockJump => {
                let machine = if self.dice.chance(0.7) { self.client() } else { machine };
                announce(fault, &machine).set_clock_error(self.dice.range(-HOUR_MILLIS..HOUR_MILLIS));
            }
            Fault::ClientDeath => self.kill_client(self.client()).await,
            Fault::HolderLoss => self.strike_holder(culprit.unwrap_or_else(|| self.client()), time).await,
            Fault::FullDisk => {
                let fill = |node: &Node| node.set_capacity(node.used() + self.dice.spread(0..=1 << 20));
                during(fault, &daemon.node, time, fill, |node| node.set_capacity(Node::DEFAULT_CAPACITY))
                    .await;
            }
            Fault::FailingDisk => {
                let fail = |node: &Node| node.fail_writes(self.dice.pick(&[0.02, 0.2, 1.0]));
                during(fault, &daemon.node, time, fail, |node| node.fail_writes(0.0)).await;
            }
            Fault::Growth => self.grow(),
            Fault::NewCode => set_code(self.cluster, &self.dice).await,
            Fault::Drain => self.drain(time).await,
            Fault::Wipe => self.wipe(&daemon).await,
            Fault::OldDisk if self.cluster.plan.gentle => self.restore_backup().await,
            Fault::OldDisk => match self.dice.range(0..3) {
                0 => self.betray(&daemon).await,
                1 => {
                    let old_disks = self.dice.range(1..=2);
                    voters::roll_back(self.cluster, &self.dice, old_disks, async || self.workload.burst())
                        .await;
                }
                _ => self.restore_backup().await,
            },
            Fault::Destruction => self.destroy(time).await,
            Fault::Decapitation => {
                let victims = [self.cluster.with_role(Role::Meta), vec![self.server()]].concat();
                join_all(victims.iter().map(|victim| self.wipe(victim))).await;
            }
            Fault::Rot => self.rot(),
            Fault::Restore if self.dice.chance(0.5) => self.recover().await,
            Fault::Restore => self.put_voters_back().await,
            Fault::Unmounted => self.cluster.unmount_while(&self.server(), sleep(time + NOTICE * 2)).await,
        }
    }

    fn target(&self, machine: &Node) -> Target {
        let is_client = self.workload.machines().contains(machine);
        if is_client { Target::Client(machine.name().clone()) } else { Target::Daemons }
    }

    fn disturb(&self, targets: impl IntoIterator<Item = Target>) -> Vec<Disturbance> {
        let targets = BTreeSet::from_iter(targets);
        targets.into_iter().map(|target| self.workload.excuses().disturb(target)).collect()
    }

    async fn stop(&self, daemon: &Daemon, how: Stop) {
        let time = self.time();
        tracing::debug!(?how, ?time, "stops {}", daemon.node.name());
        if self.dice.chance(0.5) {
            daemon.node.stop_after_disk_changes(self.dice.spread(0..=30) as u32, how);
        } else {
            daemon.node.stop(how);
        }
        self.cluster.hold_down(daemon, time).await;
        sleep(NOTICE).await;
        daemon.node.reprieve();
    }

    async fn halt(&self, machine: &Node, time: Duration) {
        match self.dice.range(0..3) {
            0 => during(Fault::Pause, machine, time, Node::pause, Node::resume).await,
            // To trust the clocks is to rule out a freeze.
            1 if !self.cluster.plan.trusts_clocks => {
                tracing::debug!(rare = Cue::MachineFrozen.text(), ?time, "freezes {machine:?}");
                let _frozen = self.disturb([Target::Frozen(machine.name().clone())]);
                machine.freeze(sleep(time)).await;
            }
            _ => {
                tracing::debug!(rare = Cue::MachineSuspended.text(), ?time, "suspends {machine:?}");
                machine.suspend(sleep(time)).await;
            }
        }
    }

    async fn silence(&self, time: Duration) {
        let mut servers = self.cluster.with_role(Role::Store);
        servers.sort_by_cached_key(|_| self.dice.word());
        let voters = inspection::status(self.cluster).await.map(|status| status.voters).unwrap_or_default();
        let parity = self.cluster.plan.codes().into_iter().map(Code::losses).min().expect("there is a code");
        let victims = sparing_a_majority(servers, &voters, parity - 1);
        tracing::debug!(rare = Cue::SeveralServersSilent.text());
        let silence = async |victim: &Rc<Daemon>| match self.dice.range(0..3) {
            0 => self.halt(&victim.node, time).await,
            1 => self.cut_off(std::slice::from_ref(&victim.node), time).await,
            _ => {
                announce(Fault::Silence, &victim.node).power_off();
                self.cluster.hold_down(victim, time).await;
            }
        };
        join_all(victims.iter().map(silence)).await;
    }

    async fn black_out(&self) {
        tracing::debug!("blackout");
        if self.dice.chance(0.7) {
            self.cluster.daemons().iter().for_each(|daemon| daemon.node.power_off());
        }
        join_all(self.cluster.daemons().iter().map(|daemon| self.stop(daemon, Stop::PowerOff))).await;
    }

    async fn isolate(&self, victim: &Node) {
        let (mute, deaf) = self.dice.pick(&[(true, true), (true, true), (true, false), (false, true)]);
        self.cut(self.time(), |from, to| mute && from == victim || deaf && to == victim).await;
    }

    async fn partition(&self) {
        if self.dice.chance(0.5) {
            let share = self.dice.pick(&[0.05, 0.2]);
            return self.cut(self.time(), |_, _| self.dice.chance(share)).await;
        }
        let side: Vec<_> = self.machines().into_iter().filter(|_| self.dice.chance(0.4)).collect();
        self.cut(self.time(), |from, to| side.contains(from) != side.contains(to)).await;
    }

    async fn cut(&self, time: Duration, is_cut: impl Fn(&Node, &Node) -> bool) {
        let (world, machines) = (&self.cluster.world, self.machines());
        let pairs = machines.iter().flat_map(|from| machines.iter().map(move |to| (from, to)));
        let paths: Vec<_> = pairs.filter(|(from, to)| from != to && is_cut(from, to)).collect();
        tracing::debug!(?time, "cuts {paths:?}");
        let targets = paths.iter().filter_map(|(from, to)| match (self.target(from), self.target(to)) {
            (Target::Daemons, other) | (other, Target::Daemons) => Some(other),
            _ => None,
        });
        let _disturbances = self.disturb(targets);
        paths.iter().for_each(|(from, to)| world.cut(from, to));
        sleep(time).await;
        paths.iter().for_each(|(from, to)| world.mend(from, to));
    }

    async fn strike_holder(&self, holder: Node, time: Duration) {
        match self.dice.range(0..3) {
            0 => self.kill_client(holder).await,
            1 => self.isolate(&holder).await,
            _ => {
                let _paused = self.disturb([self.target(&holder)]);
                self.halt(&holder, time).await
            }
        }
    }

    async fn kill_client(&self, victim: Node) {
        let unreached: Vec<_> = self.machines().into_iter().filter(|_| self.dice.chance(0.3)).collect();
        self.cut(self.dice.millis(0..=100), |from, to| *from == victim && unreached.contains(to)).await;
        announce(Fault::ClientDeath, &victim).stop(self.dice.pick(&[Stop::Kill, Stop::PowerOff]));
        if self.dice.chance(0.8) {
            victim.reset_connections(1.0);
        }
        self.workload.start_client(self.cluster, &victim);
        if self.cluster.plan.gentle && self.cluster.plan.needs_syncs() {
            // Opens wait for the dead client's permits and writers until its lease lapses, so the fault is not over before then.
            sleep(client::namespace::LEASE_TIME).await;
        }
    }

    fn grow(&self) {
        if self.cluster.with_role(Role::Store).len() < self.cluster.plan.servers + 2 {
            tracing::debug!("adds a server");
            self.cluster.add(Role::Store);
        }
    }

    async fn drain(&self, time: Duration) {
        let service = self.cluster.service().with_deadline(None);
        let Ok(status) = service.call(protocol::cluster::GetStatus).await else { return };
        let server = self.dice.pick(&status.servers);
        let answer = service.call(Retire { server: server.id, how: Retirement::Drain }).await;
        tracing::debug!(?answer, ?time, "drains {}", server.address);
        sleep(time).await;
        // One that was listed as displaced has come back since, if its drain was accepted.
        let address = server.displaced_from.filter(|_| answer == Ok(Ok(()))).unwrap_or(server.address);
        let exists = || self.cluster.daemons().iter().any(|daemon| daemon.address() == address);
        let cancel = Retire { server: server.id, how: Retirement::Cancel };
        while service.call(cancel.clone()).await == Ok(Err(DrainError::Down)) && exists() {
            sleep(NOTICE).await;
        }
    }

    async fn wipe(&self, daemon: &Daemon) {
        announce(Fault::Wipe, &daemon.node).stop(self.dice.pick(&[Stop::Kill, Stop::PowerOff]));
        daemon.node.wipe();
        self.cluster.hold_down(daemon, self.time()).await;
    }

    async fn restore_backup(&self) {
        if let Some((daemon, image)) = self.backup.take() {
            self.restore(&daemon, image, self.time()).await;
        }
    }

    fn copy_all(&self) {
        tracing::debug!("copies every disk");
        let copy = |daemon: Rc<Daemon>| (daemon.clone(), daemon.node.snapshot());
        self.copies.replace(self.cluster.daemons().into_iter().map(copy).collect());
    }

    async fn await_truncate(&self) {
        self.workload.burst();
        let _or_none_came = timeout(AMBUSH, self.cluster.world.next_rare(Cue::BarComplete)).await;
        sleep(self.dice.millis(0..=self.dice.pick(&[10, 50, 200]))).await;
    }

    /// As [`Self::put_voters_back`], from a backup that may be as old as the first recovery. The old voters lose their
    /// folders, or keep them and may be the first to start.
    async fn recover(&self) {
        self.await_truncate().await;
        let old_disk = self.dice.chance(0.3).then(|| self.server()).map(|it| (it.node.snapshot(), it));
        if (self.metadata.borrow().is_none() || self.dice.chance(0.4))
            && let Some(backup) = restores::take_backup(self.cluster).await
        {
            self.metadata.replace(Some(backup.into()));
        }
        let Some(backup) = self.metadata.borrow().clone() else { return };
        for _ in 0..self.dice.range(0..=2) {
            self.await_truncate().await;
        }
        // No voter of an earlier recovery runs again.
        self.copies.take();
        let (daemons, lost) = (self.cluster.daemons(), self.dice.pick(&[0.0, 0.5, 1.0]));
        if let Some((image, server)) = old_disk {
            announce(Fault::OldDisk, &server.node).restore(image);
        }
        for daemon in &daemons {
            match self.dice.chance(lost) {
                true => daemon.node.restore_directory(&Image::default(), &format!("{DIR}/voter")),
                false => daemon.node.power_off(),
            }
        }
        let late = daemons.iter().filter(|_| self.dice.chance(0.25));
        let delays = join_all(late.map(|daemon| self.cluster.hold_down(daemon, self.time())));
        join(delays, restores::recover(self.cluster, &self.daemon(), &backup)).await;
    }

    /// Both the copy and the restore lie in wait for a truncate. Some servers come back late.
    async fn put_voters_back(&self) {
        self.await_truncate().await;
        if self.copies.borrow().is_empty() || self.dice.chance(0.4) {
            self.copy_all();
            match self.dice.chance(0.5) {
                true => self.await_truncate().await,
                false => sleep(self.dice.millis(0..=50)).await,
            }
        }
        let old_disk = self.dice.chance(0.3).then(|| self.server());
        tracing::debug!(old_disk = ?old_disk.as_ref().map(|it| it.node.name()), "puts every voter back");
        let (daemons, empty) = (self.cluster.daemons(), Image::default());
        for daemon in &daemons {
            let copies = self.copies.borrow();
            match copies.iter().find(|(copied, _)| Rc::ptr_eq(copied, daemon)).map(|(_, image)| image) {
                Some(image) if old_disk.as_ref().is_some_and(|old| Rc::ptr_eq(old, daemon)) => {
                    daemon.node.restore(image.clone())
                }
                image => daemon.node.restore_directory(image.unwrap_or(&empty), &format!("{DIR}/voter")),
            }
        }
        let late = daemons.iter().filter(|_| self.dice.chance(0.25));
        join_all(late.map(|daemon| self.cluster.hold_down(daemon, self.time()))).await;
    }

    /// An old disk at its worst. Some machines miss a burst of calls, one that took part forgets it, and then
    /// some or all of those who remember are cut off.
    async fn betray(&self, traitor: &Daemon) {
        let others =
            self.cluster.daemons().into_iter().map(|it| it.node.clone()).filter(|it| *it != traitor.node);
        let (mut others, mut absent): (Vec<_>, _) = (others.collect(), Vec::new());
        for _ in 0..self.dice.range(1..=2) {
            absent.push(others.swap_remove(self.dice.range(0..others.len())));
        }
        let image = traitor.node.snapshot();
        self.workload.burst();
        self.cut_off(&absent, self.dice.millis(100..=3000)).await;
        absent.iter().for_each(|node| node.stop(Stop::Kill));
        let share = self.dice.pick(&[0.4, 1.0]);
        others.retain(|_| self.dice.chance(share));
        let aftermath = async {
            self.restore(traitor, image, Duration::ZERO).await;
            for _ in 0..3 {
                sleep(NOTICE).await;
                self.workload.burst();
            }
        };
        join(self.cut_off(&others, NOTICE * 4), aftermath).await;
    }

    async fn cut_off(&self, victims: &[Node], time: Duration) {
        self.cut(time, |from, to| victims.contains(from) || victims.contains(to)).await;
    }

    async fn restore(&self, daemon: &Daemon, image: Image, time: Duration) {
        let (node, keeps_anchors) = (announce(Fault::OldDisk, &daemon.node), self.dice.chance(0.3));
        self.cluster.may_be_old_copies.update(|before| before || keeps_anchors);
        if keeps_anchors {
            node.restore_directory_alone(&image, DIR)
        } else {
            node.restore(image)
        }
        self.cluster.hold_down(daemon, time).await;
    }

    async fn destroy(&self, time: Duration) {
        let victim = self.server();
        announce(Fault::Destruction, &victim.node);
        self.cluster.scrap(&victim);
        sleep(time).await;
        if self.cluster.with_role(Role::Store).len() < self.cluster.plan.code.n().max(MIN_DOMAINS)
            || self.dice.chance(0.5)
        {
            self.cluster.add(Role::Store);
        }
    }

    /// Always on the same disk, so that however often it strikes, it is one loss.
    pub(crate) fn rot(&self) {
        let daemon = self.rotting.get_or_init(|| self.daemon());
        daemon.rots.set(true);
        // Most of a log is dead, so it takes many flips to hit a fragment.
        let (flips, suffix) = self.dice.pick(&[(8, ""), (8, "index"), (300, ".log")]);
        let (is_eligible, unreadable) = (|path: &str| path.ends_with(suffix), self.dice.chance(0.5));
        for _ in 0..self.dice.range(1..=flips) {
            let node = &daemon.node;
            let place = if unreadable {
                node.make_random_block_unreadable(is_eligible)
            } else {
                node.rot(is_eligible)
            };
            tracing::debug!(?place, unreadable, "damages the disk of {}", node.name());
        }
    }

    fn time(&self) -> Duration {
        let (shortest, longest) = self.cluster.plan.fault_millis;
        let least = if self.cluster.plan.gentle { longest } else { self.dice.pick(shortest) };
        self.dice.millis(least..=longest)
    }

    fn slowness(&self) -> Latency {
        Latency { usual: self.dice.pick(&[30, 300]), slow_share: 0.05, slow: 3000 }
    }

    fn daemon(&self) -> Rc<Daemon> {
        self.dice.pick(&self.cluster.daemons())
    }

    fn server(&self) -> Rc<Daemon> {
        self.dice.pick(&self.cluster.with_role(Role::Store))
    }

    fn client(&self) -> Node {
        self.dice.pick(&self.workload.machines())
    }

    fn machines(&self) -> Vec<Node> {
        self.cluster
            .daemons()
            .iter()
            .map(|daemon| daemon.node.clone())
            .chain(self.workload.machines())
            .collect()
    }
}

/// The service may refuse, or be out of reach.
pub(crate) async fn set_code(cluster: &Cluster, dice: &Dice) {
    let codes = cluster.plan.codes();
    let (code, first_code) = (dice.pick(&codes), dice.chance(0.7).then(|| dice.pick(&codes)));
    let answer = cluster.service().call(SetCode { code, first_code }).await;
    tracing::debug!(?answer, ?first_code, "sets the code to {code}");
}

/// The first `count` of these servers, but with no more voters among them than the metadata service can do without.
pub(crate) fn sparing_a_majority(
    servers: Vec<Rc<Daemon>>,
    voters: &[String],
    count: usize,
) -> Vec<Rc<Daemon>> {
    let mut dispensable = 0..voters.len().saturating_sub(1) / 2;
    let may_go = |server: &Rc<Daemon>| !voters.contains(&server.address()) || dispensable.next().is_some();
    servers.into_iter().filter(may_go).take(count).collect()
}

/// With no client writing and all healed, m servers may be lost together, given six voters of which at most two are among
/// them. The survivors must be a witness set, so no more than k may be lost either. If it can, this strikes in the
/// middle of a compaction.
pub(crate) async fn lose_several(cluster: &Cluster) -> Result<(), Failure> {
    let (plan, dice, mut servers) = (&cluster.plan, cluster.world.dice(), cluster.with_role(Role::Store));
    let count =
        plan.codes().into_iter().map(|code| code.losses().min(code.k())).min().expect("there is a code");
    if count < 2 || plan.has(Fault::Rot) {
        return Ok(());
    }
    // Members take a record for abandoned, and see to it, only after a while.
    sleep(NOTICE * 2).await;
    inspection::await_health(cluster).await?;
    let voters = inspection::status(cluster).await.map_err(Failure::Error)?.voters;
    if voters.len() < 6 {
        return Ok(());
    }
    let compactor = timeout(NOTICE * 3, cluster.world.next_rare(Cue::CompactionSent)).await.ok().flatten();
    servers.sort_by_cached_key(|server| (Some(&server.node) != compactor.as_ref(), dice.word()));
    sleep(dice.millis(0..=2)).await;
    let victims = sparing_a_majority(servers, &voters, count);
    match victims.len() {
        2 => tracing::debug!(rare = Cue::TwoServersLost.text()),
        _ => tracing::debug!(rare = Cue::MoreThanTwoServersLost.text()),
    }
    for server in victims {
        announce(Fault::Wipe, &server.node).power_off();
        server.node.wipe();
    }
    sleep(NOTICE).await;
    // A group takes only one stand-in on trust.
    cluster.has_operator.set(true);
    cluster.forbids_force.set(false);
    inspection::await_health(cluster).await
}

fn announce(fault: Fault, node: &Node) -> &Node {
    tracing::debug!("{fault:?} strikes {node:?}");
    node
}

async fn during(fault: Fault, node: &Node, time: Duration, begin: impl Fn(&Node), end: impl Fn(&Node)) {
    tracing::debug!(?time, "{fault:?} strikes {node:?}");
    begin(node);
    sleep(time).await;
    end(node);
}
