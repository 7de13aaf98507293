//! The leader's routine for the trash: it advances the clock, has entries expire, and looks whether space is short.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::lifetime::{self, STEP_MAX};
use super::tables::{self, Bin, POLICIES, millis};
use super::{Change, Evictor, propose};
use crate::{Leader, NotLeader, cluster, namespace};

const POLL_PERIOD: Duration = Duration::from_secs(1);
/// The clock is advanced at least this often. A new leader loses what the last one had not committed.
const TICK_PERIOD: Duration = Duration::from_secs(STEP_MAX.as_secs() / 2);
/// How many policies are read at a time.
const PAGE: usize = 256;

pub struct Keeper {
    pub leader: Leader,
    pub cluster: Arc<cluster::Service>,
    pub evictor: Arc<Evictor>,
}

impl Keeper {
    /// Runs for as long as this node leads.
    pub async fn run(self) -> Result<(), NotLeader> {
        let (mut ticked, mut first_policy, mut short_since) = (None, 0, None);
        loop {
            sleep_until(self.leader.next_second()).await;
            first_policy = self.expire(&mut ticked, first_policy).await?;
            self.evictor.keep_room(&mut short_since).await?;
        }
    }

    /// Sees to one page of policies, and returns where the next begins.
    async fn expire(&self, ticked: &mut Option<Instant>, first: Bin) -> Result<Bin, NotLeader> {
        let page: Vec<_> = self.leader.peek(|tables| tables.range(POLICIES, first..).take(PAGE).collect())?;
        if page.is_empty() {
            ticked.take_if(|_| first == 0);
            return Ok(0);
        }
        let has_work = |policy, ahead: Duration| {
            self.leader.peek(|tables| {
                let clock = tables::state(tables)?.clock + millis(ahead);
                let has_work = lifetime::due(tables, policy, clock)?.next().is_some()
                    || lifetime::is_spent(tables, policy)?;
                Ok(has_work && namespace::unchecked_era(tables)?.is_none())
            })
        };
        let began = Instant::now();
        for &policy in &page {
            let step = ticked.map(|ticked| ticked.elapsed()).unwrap_or_default();
            if ticked.is_none() || step >= TICK_PERIOD || has_work(policy, step)? {
                *ticked = Some(Instant::now());
                propose(&self.leader, &self.cluster, Change::Tick(step)).await?;
            }
            while has_work(policy, Duration::ZERO)? {
                propose(&self.leader, &self.cluster, Change::Expire(policy.0)).await?;
                if began.elapsed() > POLL_PERIOD {
                    break;
                }
            }
        }
        Ok(page.get(PAGE - 1).map_or(0, |(last, _)| last + 1))
    }
}
