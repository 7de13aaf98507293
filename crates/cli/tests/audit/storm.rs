//! Faults that overlap at random. A round has one upheaval, and blows fall while it is being mended.
//!
//! It stays within the promises: no round loses more than one storage server's disk, and each ends in health.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::Result;
use harness::Node;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use soak::Partition;

use crate::hearing::Hearing;
use crate::mounted::{cancel_drain, drain, leader};

#[derive(Clone, Copy, Debug)]
enum Upheaval {
    Nothing,
    Wipe,
    WipeWithMetadata,
    OldDisk,
    Drain,
    DrainAndOldDisk,
    PowerLoss,
}

#[derive(Clone, Copy, Debug)]
enum Blow {
    Kill,
    Freeze,
    Partition(Partition),
}

pub struct Storm<'a> {
    hearing: &'a Hearing,
    random: SmallRng,
}

impl Storm<'_> {
    pub fn new(hearing: &Hearing, seed: u64) -> Storm<'_> {
        Storm { hearing, random: SmallRng::seed_from_u64(seed) }
    }

    pub fn round(&mut self) -> Result<()> {
        use Upheaval::*;
        let (hearing, trial) = (self.hearing, &self.hearing.trial);
        let (cluster, servers) = (&trial.cluster, trial.cluster.plan().servers);
        let [victim, leaver] = [(); 2].map(|()| Node::Store(self.random.random_range(0..servers)));
        let kinds = [Nothing, Wipe, WipeWithMetadata, OldDisk, PowerLoss, Drain, DrainAndOldDisk];
        let upheaval = *kinds[..if servers > 4 { 7 } else { 5 }].choose(&mut self.random).unwrap();
        hearing.note(format!("{upheaval:?}: {victim}, with {leaver} to drain"));
        if let OldDisk | DrainAndOldDisk = upheaval {
            trial.copy_disk(victim)?;
            hearing.await_recovery()?;
        }
        let draining =
            matches!(upheaval, Drain | DrainAndOldDisk).then(|| drain(cluster, leaver)).transpose()?;
        match upheaval {
            Nothing | Drain => {}
            Wipe => trial.wipe(victim)?,
            WipeWithMetadata => [victim, Node::Meta(0)].into_iter().try_for_each(|node| trial.wipe(node))?,
            OldDisk | DrainAndOldDisk => trial.restore_disk(victim)?,
            PowerLoss => trial.cut_power(&Vec::from_iter(cluster.plan().daemons()))?,
        }
        cluster.plan().daemons().try_for_each(|node| cluster.start(node))?;
        if let Wipe | WipeWithMetadata = upheaval {
            // Beside the restarts that follow, the loss may have to be vouched for.
            let is_displaced = |server: &serde_json::Value| server["displaced_from"].is_string();
            let is_listed = |status: serde_json::Value| {
                status["servers"].as_array().is_some_and(|it| it.iter().any(is_displaced))
            };
            harness::wait_until("the new directory to register", || {
                Ok(cluster.status().is_ok_and(is_listed))
            })?;
            cluster.remove_displaced(&["--force", "--trust-clocks"])?;
            // Every story must hold all the same.
            cluster.run(&["accept-losses"])?;
        }
        (0..2).try_for_each(|_| self.volley())?;
        if let Some(draining) = draining {
            cancel_drain(cluster, leaver, draining)?;
        }
        hearing.await_recovery()
    }

    /// Up to three blows at once, of which the first often falls on the metadata leader.
    fn volley(&mut self) -> Result<()> {
        let (hearing, random) = (self.hearing, &mut self.random);
        let daemons = Vec::from_iter(hearing.trial.cluster.plan().daemons());
        let count = random.random_range(1..=3);
        let mut victims = Vec::from_iter(daemons.choose_multiple(random, count).copied());
        if random.random()
            && let Ok(leader) = leader(&hearing.trial.cluster)
            && !victims.contains(&leader)
        {
            victims[0] = leader;
        }
        thread::scope(|scope| {
            let blows = victims.into_iter().map(|node| {
                let cut = Blow::Partition(*Partition::ALL.choose(random).unwrap());
                let blow = *[Blow::Kill, Blow::Freeze, cut].choose(random).unwrap();
                let [delay, length] =
                    [2.0, 7.0].map(|most| Duration::from_secs_f64(random.random_range(0.0..most)));
                scope.spawn(move || blow.strike(hearing, node, delay, length))
            });
            Vec::from_iter(blows).into_iter().try_for_each(|blow| blow.join().unwrap())
        })?;
        hearing.await_progress()
    }
}

impl Blow {
    fn strike(self, hearing: &Hearing, node: Node, delay: Duration, length: Duration) -> Result<()> {
        let (cluster, wiring) = (&hearing.trial.cluster, hearing.trial.wiring());
        sleep(delay);
        hearing.note(format!("  {self:?} {node} for {length:.1?}"));
        match self {
            Blow::Kill => cluster.kill(node)?,
            Blow::Freeze => cluster.pause(node)?,
            Blow::Partition(cut) => wiring.cut(node, cut)?,
        }
        sleep(length);
        match self {
            Blow::Kill => cluster.start(node)?,
            Blow::Freeze => cluster.resume(node),
            Blow::Partition(_) => wiring.mend()?,
        }
        Ok(())
    }
}
