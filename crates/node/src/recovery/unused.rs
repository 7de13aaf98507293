//! Checks a recovery once more when its node first starts, before it would supersede every other voter.
//!
//! `stripeline recover` saw no quorum, but the service may have come back since: by its old voters, or by a recovery on another
//! node. To take over would then undo every later change to names. So the node asks the others, and tells nobody of its recovery
//! until it has decided:
//!
//! | It finds | It |
//! |---|---|
//! | A leader | Gives its recovery up, and joins. |
//! | A server that has had a leader since the recovery | Waits for an election, and then refuses to start. |
//! | Too few servers to include one of those, if there is one | Waits for more, unless the operator has said that they are gone. |
//! | A quorum of voters, though no backup was named | Gives them time to elect a leader. This needs no clock. |
//!
//! For example, four of six voters have served again, and are all stopped. Any two of the other five include one of those four. So
//! the node decides once two answer, which is before they can elect a leader and spoil a return to an older backup.

use std::future::ready;
use std::io;
use std::pin::pin;
use std::time::Duration;

use client::{Inspection, MetaLink};
use futures::{StreamExt, stream};
use host::{Disk, Host};
use protocol::Timestamp;
use protocol::backup::CopyInfo;
use protocol::history::RecoveryId;
use protocol::meta::{Directory, Edition, NodeReport, Voter};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Recovery;
use crate::identity::{self, Home, RECOVERED};
use crate::{Config, Error};

const FILE: &str = "recovery.unused";
pub(super) const KEPT_VOTER: &str = "voter.unused-recovery";
/// How long after `stripeline recover` its node may be started.
const SHELF_LIFE: Duration = Duration::from_secs(15 * 60);
/// How long a node waits for a service that has outlived its recovery to elect a leader. Then it refuses to start.
const ELECTION_WAIT: Duration = Duration::from_secs(120);
/// How long a mere doubt holds a node back, once some server answers.
const DOUBT_WAIT: Duration = Duration::from_secs(30);
const POLL_PERIOD: Duration = Duration::from_millis(200);
const POLLS_AT_ONCE: usize = 32;
/// A time from further in the future shows only that a clock was wrong, and must not forbid every recovery until then.
const SKEW_MAX: Duration = Duration::from_secs(60);
/// Enough to meet one that knows the leader.
const ADDRESSES_MAX: usize = 128;

#[derive(Serialize, Deserialize)]
struct UnusedRecovery {
    edition: Edition,
    /// By this machine's clock.
    made_nanos: u64,
    /// Whether the operator asked for this very backup, and so to undo what the voters have.
    is_named: bool,
    /// Whether the operator has said that half of the servers, or more, will not answer at their addresses.
    is_without_servers: bool,
    /// Where the cluster's nodes were, since the directory may have had no identity.
    voters: Vec<Voter>,
    servers: Vec<String>,
    /// What it was made from.
    origin: Option<CopyInfo>,
    /// Whether the voter that it replaces is that of another recovery that was never used.
    replaces_unused: bool,
}

pub(super) fn note(recovery: &Recovery) -> io::Result<()> {
    let Recovery { host, disk, id, is_named, is_without_servers, replaces_unused, copy, .. } = recovery;
    let note = UnusedRecovery {
        edition: super::edition(copy, *id),
        made_nanos: host.wall_nanos(),
        is_named: *is_named,
        is_without_servers: *is_without_servers,
        voters: copy.voters.iter().map(|(_, voter)| voter.clone()).collect(),
        servers: copy.servers.iter().take(ADDRESSES_MAX).cloned().collect(),
        origin: Some(copy.clone()),
        replaces_unused: *replaces_unused,
    };
    identity::write_note(&**disk, FILE, &note)
}

/// The recovery that [`note`] has noted, and whether it replaces one that was never used.
pub(super) fn edition(disk: &dyn Disk) -> Option<(Edition, bool)> {
    identity::read_note::<UnusedRecovery>(disk, FILE).map(|note| (note.edition, note.replaces_unused))
}

/// If the directory's voter is from a recovery after `latest`, the last that anyone has heard of: the copy that it was made from.
pub(super) fn origin(disk: &dyn Disk, latest: RecoveryId) -> Option<CopyInfo> {
    identity::read_note::<UnusedRecovery>(disk, FILE).filter(|note| note.edition.recovery > latest)?.origin
}

/// Lets a node start, if need be without its recovered voter.
pub(crate) async fn check_first_start(host: &Host, config: &Config, home: &mut Home) -> Result<(), Error> {
    let disk = home.disk();
    let Some(recovery) = identity::read_note::<UnusedRecovery>(&*disk, FILE) else { return Ok(()) };
    let trouble = |error| Error::Disk { dir: config.dir.clone(), error };
    super::swap_voters(&config.dir, &*disk).map_err(trouble)?;
    // The note outlasts the first start, which may fail before anyone has heard of the recovery.
    let is_settled = |directory: &Option<Directory>| {
        directory.as_ref().is_some_and(|it| it.recovery >= recovery.edition.recovery)
    };
    if !is_settled(&home.identity().directory) {
        let link = MetaLink::new(host, config.meta.clone(), config.key.clone());
        home.identity().directory.iter().for_each(|directory| link.adopt(directory.clone()));
        let addresses =
            Vec::from_iter(recovery.voters.iter().map(|it| &it.address).chain(&recovery.servers).cloned());
        let age = || Duration::from_nanos(host.wall_nanos().saturating_sub(recovery.made_nanos));
        let is_fresh = age() <= SHELF_LIFE;
        let (mut outlived, mut first_answer, mut warned) = (None::<Instant>, None, None);
        // Polls overlap, because one silent machine holds each up for longer than the old voters need to elect a leader.
        let pauses = stream::once(ready(())).chain(stream::repeat(POLL_PERIOD).then(sleep));
        let poll =
            async |()| (age(), link.inspect_all(Some(recovery.edition.cluster), addresses.clone()).await);
        let mut polls = pin!(pauses.map(poll).buffered(POLLS_AT_ONCE));
        let leader = loop {
            let (age, others) = polls.next().await.expect("the polls never end");
            let is_answered = others.reports.values().any(|report| report.directory.is_some());
            first_answer = is_answered.then(|| first_answer.unwrap_or_else(Instant::now));
            if outlived.is_none() && recovery.is_outlived(&others, age) {
                tracing::warn!(
                    "the metadata service has run since `stripeline recover`, so this node waits for an election"
                );
                outlived = Some(Instant::now());
            }
            let could_be_hidden = recovery.could_be_hidden(&others, &config.advertise);
            let has_waited = first_answer.is_some_and(|since| since.elapsed() >= DOUBT_WAIT);
            match others.leader() {
                _ if is_settled(&others.directory) => return Ok(()),
                Some(leader) => break leader.to_owned(),
                None if outlived.is_some_and(|since| since.elapsed() < ELECTION_WAIT) => {}
                None if outlived.is_some() || !is_fresh => {
                    return Err(Error::StaleRecovery(config.dir.clone()));
                }
                None if !could_be_hidden && !recovery.may_elect(&others) => return Ok(()),
                None if has_waited && (!could_be_hidden || recovery.is_without_servers) => return Ok(()),
                None if warned.replace(has_waited) == Some(has_waited) => {}
                None if has_waited => tracing::warn!(
                    "this recovered node goes on waiting, because too few storage servers answer; start them, or if half of them \
                     are gone or have moved, stop this node and repeat `stripeline recover` with --without-servers"
                ),
                None => tracing::warn!(
                    "this recovered node waits for the storage servers to show that the metadata service has not run since \
                     `stripeline recover`; start them, or name one with --meta if they have all moved"
                ),
            }
        };
        let kept = super::put_voter_aside(&config.dir, KEPT_VOTER).map_err(trouble)?;
        tracing::error!(
            ?kept,
            "the metadata service has come back since `stripeline recover` was run here, and {leader} leads it; this node \
             gives its recovery up, and joins that service"
        );
        if home.recovered.take().is_some() {
            disk.remove(RECOVERED).map_err(trouble)?;
        }
        disk.sync().map_err(trouble)?;
    }
    disk.remove(FILE).map_err(trouble)
}

impl UnusedRecovery {
    /// Whether a leader has taken a server on, or added to a backup, since the recovery was made, `age` ago.
    fn is_outlived(&self, others: &Inspection, age: Duration) -> bool {
        let mut backups =
            others.backups().into_iter().filter(|(_, it)| it.progress.recovery < self.edition.recovery);
        let is_later = |time: Timestamp, then: u64| {
            time.0.checked_sub(then).is_some_and(|later_by| Duration::from_nanos(later_by) <= age + SKEW_MAX)
        };
        // Each server's time is compared with its own clock, which may be behind or ahead.
        let by_own_clock = |it: &NodeReport| it.now.0.saturating_sub(age.as_nanos() as u64);
        backups.any(|(_, it)| is_later(it.taken, self.made_nanos))
            || others
                .reports
                .values()
                .any(|it| it.led_since.0 > 0 && is_later(it.led_since, by_own_clock(it)))
    }

    /// Whether the old voters can elect a leader, and the operator has not chosen to undo what they have.
    fn may_elect(&self, others: &Inspection) -> bool {
        !self.is_named && super::check_no_quorum(others, Some(self.edition.cluster), &[]).is_err()
    }

    /// Whether the service may have run, although no answer shows that. This node, at `own`, had no part in it.
    fn could_be_hidden(&self, others: &Inspection, own: &str) -> bool {
        let is_heard = |address: &String| {
            address == own || others.reports.get(address).is_some_and(|report| report.directory.is_some())
        };
        // Only a storage server remembers its leaders, and a node without a voter's files cannot have voted.
        let may_have_voted_unnoticed = |voter: &&Voter| {
            let report = others.reports.get(&voter.address);
            voter.address != own && report.is_none_or(|it| voter.server.is_none() && it.voter.is_some())
        };
        // To change a name takes most voters, and half of the servers.
        self.voters.iter().filter(may_have_voted_unnoticed).count() * 2 > self.voters.len()
            && self.servers.iter().filter(|it| !is_heard(it)).count() * 2 >= self.servers.len()
    }
}

#[cfg(test)]
mod tests {
    use protocol::history::Era;
    use protocol::meta::ClusterId;

    use super::*;
    use crate::Role;

    fn made_at(made_nanos: u64) -> UnusedRecovery {
        UnusedRecovery {
            edition: Edition { cluster: ClusterId(1), recovery: RecoveryId(1), era: Era(0), version: 0 },
            made_nanos,
            is_named: false,
            is_without_servers: false,
            voters: Vec::new(),
            servers: Vec::new(),
            origin: None,
            replaces_unused: false,
        }
    }

    #[test]
    fn a_servers_last_leader_is_dated_by_its_own_clock() {
        const MINUTE: u64 = 60_000_000_000;
        let (recovery, age) = (made_at(1000 * MINUTE), Duration::from_nanos(10 * MINUTE));
        for now in [500, 1010, 2000] {
            for (led_for, is_outlived) in [(9, true), (11, false)] {
                let report = NodeReport {
                    directory: None,
                    leads: false,
                    voter: None,
                    backup: None,
                    peers: Vec::new(),
                    awaits_voters: false,
                    leftovers: None,
                    led_since: Timestamp((now - led_for) * MINUTE),
                    now: Timestamp(now * MINUTE),
                };
                let others = Inspection { reports: [("oss".into(), report)].into(), ..Inspection::default() };
                assert_eq!(recovery.is_outlived(&others, age), is_outlived, "{now}, {led_for}");
            }
        }
    }

    #[tokio::test]
    async fn a_recovery_that_has_lain_unused_is_refused_while_no_leader_answers() {
        let (dir, host) = (tempfile::tempdir().unwrap(), Host::real());
        let (anchors, listen, advertise, meta, build, tuning) = Default::default();
        let key = transport::ClusterKey::from_bytes([1; 32]);
        let config = Config { dir: dir.path().into(), anchors, listen, advertise, meta, key, build, tuning };
        let mut home = Home::open(&host, dir.path(), Role::Metadata).await.unwrap();
        for (made_nanos, may_start) in [(host.wall_nanos(), true), (0, false)] {
            identity::write_note(&*home.disk(), FILE, &made_at(made_nanos)).unwrap();
            assert_eq!(check_first_start(&host, &config, &mut home).await.is_ok(), may_start);
        }
    }
}
