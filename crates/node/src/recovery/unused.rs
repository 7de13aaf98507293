//! Checks a recovery once more when its node first starts, before it would supersede every other voter.
//!
//! `stripeline recover` saw no quorum, but the service may have come back since: by its old voters, or by a recovery on another
//! node. To take over would then undo every later change to names. So the node gives its recovery up if a leader answers. If none
//! does, but a server has a backup from after the recovery, the node waits for an election. The service may also have run and been
//! stopped again, with nobody left to tell of it. So a recovery is good only for a short time.

use std::io;
use std::time::Duration;

use client::{Inspection, MetaLink};
use host::{Disk, Host};
use protocol::backup::CopyInfo;
use protocol::history::RecoveryId;
use protocol::meta::{ClusterId, Directory};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::identity::{self, Home, RECOVERED};
use crate::{Config, Error};

const FILE: &str = "recovery.unused";
const KEPT_VOTER: &str = "voter.unused-recovery";
/// How long after `stripeline recover` its node may be started.
const SHELF_LIFE: Duration = Duration::from_secs(15 * 60);
/// How long a node waits for a service that has outlived its recovery to elect a leader. Then it refuses to start.
const ELECTION_WAIT: Duration = Duration::from_secs(120);
const ELECTION_POLL: Duration = Duration::from_secs(1);
/// A backup from further in the future shows only that a clock was wrong, and must not forbid every recovery until then.
const SKEW_MAX: Duration = Duration::from_secs(60);
/// Enough to meet one that knows the leader.
const ADDRESSES_MAX: usize = 128;

#[derive(Serialize, Deserialize)]
struct UnusedRecovery {
    cluster: ClusterId,
    id: RecoveryId,
    /// By this machine's clock.
    made_nanos: u64,
    /// Where the cluster's nodes were, since the directory may have had no identity.
    addresses: Vec<String>,
}

pub(super) fn note(host: &Host, disk: &dyn Disk, id: RecoveryId, copy: &CopyInfo) -> io::Result<()> {
    let addresses = copy.voters.iter().map(|(_, voter)| &voter.address).chain(&copy.servers);
    let addresses = addresses.take(ADDRESSES_MAX).cloned().collect();
    identity::write_note(
        disk,
        FILE,
        &UnusedRecovery { cluster: copy.cluster, id, made_nanos: host.wall_nanos(), addresses },
    )
}

/// Lets a node start, if need be without its recovered voter.
pub(crate) async fn check_first_start(host: &Host, config: &Config, home: &mut Home) -> Result<(), Error> {
    let disk = home.disk();
    let Some(UnusedRecovery { cluster, id, made_nanos, addresses }) = identity::read_note(&*disk, FILE)
    else {
        return Ok(());
    };
    let trouble = |error| Error::Disk { dir: config.dir.clone(), error };
    // The note outlasts the first start, which may fail before anyone has heard of the recovery.
    let is_settled = |directory: &Option<Directory>| directory.as_ref().is_some_and(|it| it.recovery >= id);
    if !is_settled(&home.identity().directory) {
        let link = MetaLink::new(host, config.meta.clone(), config.key.clone());
        home.identity().directory.iter().for_each(|directory| link.adopt(directory.clone()));
        let (began, mut is_outlived) = (Instant::now(), false);
        let leader = loop {
            let others = link.inspect_all(Some(cluster), addresses.clone()).await;
            let age = Duration::from_nanos(host.wall_nanos().saturating_sub(made_nanos));
            if !is_outlived && has_later_backup(&others, id, made_nanos, age) {
                tracing::warn!(
                    "the metadata service has run since `stripeline recover`, so this node waits for an election"
                );
                is_outlived = true;
            }
            match others.leader() {
                _ if is_settled(&others.directory) => return Ok(()),
                Some(leader) => break leader.to_owned(),
                None if is_outlived && began.elapsed() < ELECTION_WAIT => sleep(ELECTION_POLL).await,
                None if !is_outlived && age <= SHELF_LIFE => return Ok(()),
                None => return Err(Error::StaleRecovery(config.dir.clone())),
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

/// Whether a leader that knew nothing of the recovery has added to a backup since the recovery was made, `age` ago.
fn has_later_backup(others: &Inspection, id: RecoveryId, made_nanos: u64, age: Duration) -> bool {
    others.backups().iter().any(|(_, backup)| {
        let later_by = backup.taken.0.checked_sub(made_nanos).map(Duration::from_nanos);
        backup.progress.recovery < id && later_by.is_some_and(|time| time <= age + SKEW_MAX)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[tokio::test]
    async fn a_recovery_that_has_lain_unused_is_refused_while_no_leader_answers() {
        let (dir, host) = (tempfile::tempdir().unwrap(), Host::real());
        let (anchors, listen, advertise, meta, build, tuning) = Default::default();
        let key = transport::ClusterKey::from_bytes([1; 32]);
        let config = Config { dir: dir.path().into(), anchors, listen, advertise, meta, key, build, tuning };
        let mut home = Home::open(&host, dir.path(), Role::Metadata).await.unwrap();
        for (made_nanos, may_start) in [(host.wall_nanos(), true), (0, false)] {
            let note = UnusedRecovery {
                cluster: ClusterId(1),
                id: RecoveryId(1),
                made_nanos,
                addresses: Vec::new(),
            };
            identity::write_note(&*home.disk(), FILE, &note).unwrap();
            assert_eq!(check_first_start(&host, &config, &mut home).await.is_ok(), may_start);
        }
    }
}
