//! Which silent servers are waited for beyond the grace, and for how long.

use protocol::ProcessId;
use protocol::cluster::{MaintenanceError, Starting};

use super::*;
use crate::cluster::maintenance::{check, note_start};

impl Cluster {
    /// Server 0 says each second that it is starting, in the process that `process` gives for that second.
    fn keep_starting(&mut self, seconds: u64, process: impl Fn(u64) -> u64) {
        for second in 0..seconds {
            let request = Starting { server: ServerId(0), process: ProcessId(process(second)) };
            note_start(&mut self.attendance.starts, request, self.now);
            self.pass(1);
        }
    }
}

#[tokio::test]
async fn a_starting_server_is_waited_for_but_not_for_ever() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([0]);
    cluster.pass(50);
    cluster.keep_starting(590, |_| 1);
    assert_eq!(cluster.seats(0), 10);
    cluster.keep_starting(20, |_| 1);
    assert_eq!(cluster.seats(0), 0);
}

#[tokio::test]
async fn a_server_that_crashes_at_each_start_gets_only_the_grace() {
    let mut cluster = Cluster::formatted(12).await;
    cluster.stop([0]);
    cluster.keep_starting(65, |second| second / 2);
    assert_eq!(cluster.seats(0), 0);
}

#[tokio::test]
async fn a_starting_server_is_not_waited_for_while_writes_wait() {
    let mut cluster = Cluster::formatted(13).await;
    cluster.stop([0, 1]);
    cluster.keep_starting(20, |_| 1);
    assert_eq!(cluster.status().unavailable_groups, 0);
}

#[tokio::test]
async fn a_planned_stop_must_leave_a_majority_of_the_voters() {
    let cluster = Cluster::with_code(24, "16+4".parse().unwrap()).await;
    let voters = [None, Some(0), Some(1), Some(2)].map(|voter| voter.map(ServerId));
    assert_eq!(check(&cluster.survey(), &[0, 5].map(ServerId).into(), &voters), Ok(()));
    let refusal = check(&cluster.survey(), &[0, 1].map(ServerId).into(), &voters);
    assert_eq!(refusal, Err(MaintenanceError::WouldStopVoters { left: 2, all: 4 }));
}

/// One host's eleven disks are stopped already. Neither a group nor the voters would miss one more server.
#[tokio::test]
async fn a_planned_stop_must_leave_half_of_the_servers() {
    let cluster = Cluster::formatted(12).await;
    let (mut survey, stopping) = (cluster.survey(), [ServerId(0)].into());
    let mut roster = Arc::into_inner(cluster.roster()).unwrap();
    Arc::make_mut(&mut roster.witness_addresses).extend((0..11).map(|disk| format!("stopped:{disk}")));
    survey.roster = Arc::new(roster);
    assert_eq!(
        check(&survey, &stopping, &[None; 4]),
        Err(MaintenanceError::WouldStopLeases { left: 11, all: 23 })
    );
}

#[tokio::test]
async fn a_rebuild_pauses_only_for_an_owner_that_can_have_its_seat_back_at_once() {
    let mut cluster = Cluster::formatted(14).await;
    cluster.lagging.extend(0..14);
    cluster.stop([0]);
    cluster.pass(65);
    let group = cluster.roster().former_groups_of(ServerId(0)).next().unwrap().clone();
    let seat = group.code.seats().find(|&seat| !group.member(seat).formers.is_empty()).unwrap();
    cluster.keep_starting(1, |_| 1);
    assert!(cluster.reconciler.paused_rebuilds.contains(&(group.id, seat)));

    cluster.stop([group.member(seat).server.0]);
    cluster.keep_starting(70, |_| 1);
    assert_eq!(cluster.roster().group(group.id).unwrap().member(seat).formers.len(), 2);
    assert!(!cluster.reconciler.paused_rebuilds.contains(&(group.id, seat)), "each would wait for the other");
}
