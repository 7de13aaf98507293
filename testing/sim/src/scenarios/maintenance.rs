//! Servers that are away for longer than the grace, for a known reason.

use std::time::Duration;

use cue::Cue;
use futures::future::join_all;
use protocol::ServerId;
use protocol::cluster::{Maintain, MaintenanceError};
use simhost::{Latency, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::inspection::await_health;
use crate::scenarios::props::{daemon, plan, row, write_a_file};
use crate::scenarios::regressions::passes;
use crate::traps::SECOND;

async fn maintain(
    cluster: &Cluster,
    servers: Option<&[ServerId]>,
    length: Duration,
) -> Result<(), MaintenanceError> {
    cluster
        .service()
        .call(Maintain { servers: servers.map(Vec::from), length })
        .await
        .expect("the service is up")
}

async fn ids(cluster: &Cluster, nodes: &[Node]) -> Vec<ServerId> {
    join_all(nodes.iter().map(async |node| row(cluster, node).await.id)).await
}

#[test]
fn a_server_in_maintenance_is_replaced_only_when_its_time_is_up_even_by_a_new_leader() {
    passes(2, plan("2+2", 6), async |cluster, workload| {
        let (worker, servers) = write_a_file(cluster, workload).await;
        maintain(cluster, Some(&ids(cluster, &servers[..1]).await), SECOND * 100)
            .await
            .expect("one may stop");
        servers[0].kill();
        cluster.with_role(Role::Meta)[0].node.kill();
        let absence = async {
            sleep(SECOND * 90).await;
            worker.write(0, cluster.plan.span).await.expect("writes go on");
            assert_eq!(cluster.world.count_rare(Cue::Replace), 0);
            assert!(row(cluster, &servers[0]).await.maintenance_seconds.is_some_and(|left| left <= 10));
            sleep(SECOND * 15).await;
            assert_eq!(row(cluster, &servers[0]).await.seats, 0);
        };
        cluster.hold_down_while(&daemon(cluster, &servers[0]), absence).await;
        Ok(())
    });
}

#[test]
fn maintenance_that_would_stop_writes_is_refused_and_a_failure_beside_it_is_repaired() {
    passes(2, plan("2+2", 7), async |cluster, workload| {
        let (worker, servers) = write_a_file(cluster, workload).await;
        let (members, hour) = (ids(cluster, &servers[..2]).await, SECOND * 3600);
        let is_refused = async |servers| {
            matches!(
                maintain(cluster, Some(servers), hour).await,
                Err(MaintenanceError::WouldStopWrites { .. })
            )
        };
        assert!(is_refused(&members).await);
        assert!(!is_refused(&members[1..]).await);
        assert!(is_refused(&members[..1]).await, "the other may stop at any moment");
        maintain(cluster, Some(&members[1..]), Duration::ZERO).await.expect("an end is never refused");
        assert!(!is_refused(&members[..1]).await);

        servers[..2].iter().for_each(Node::kill);
        let absence = async {
            worker.write(0, cluster.plan.span).await.expect("the one that has failed is replaced");
            assert!(
                row(cluster, &servers[0]).await.former_seats == 0
                    && cluster.world.count_rare(Cue::Replace) > 0
            );
        };
        let (planned, failed) = (daemon(cluster, &servers[0]), daemon(cluster, &servers[1]));
        cluster.hold_down_while(&planned, cluster.hold_down_while(&failed, absence)).await;
        Ok(())
    });
}

#[test]
fn a_whole_cluster_in_maintenance_stops_and_starts_in_turn_with_no_rebuild() {
    passes(2, plan("2+2", 7), async |cluster, workload| {
        let _written = write_a_file(cluster, workload).await;
        maintain(cluster, None, SECOND * 600).await.expect("it is never refused");
        let turns = cluster.daemons().into_iter().rev().zip(0..).map(async |(daemon, nth)| {
            sleep(SECOND * 8 * nth).await;
            daemon.terminate.notify_one();
            cluster.hold_down(&daemon, SECOND * 100).await;
        });
        join_all(turns).await;
        await_health(cluster).await?;
        assert_eq!(cluster.world.count_rare(Cue::Replace) + cluster.world.count_rare(Cue::Move), 0);
        Ok(())
    });
}

#[test]
fn a_server_whose_start_outlasts_the_grace_is_waited_for() {
    passes(2, plan("2+2", 6), async |cluster, workload| {
        let (_worker, servers) = write_a_file(cluster, workload).await;
        servers[0].set_disk_latency(Latency { usual: 200, ..Latency::QUICK });
        servers[0].kill();
        cluster.hold_down(&daemon(cluster, &servers[0]), SECOND * 6).await;
        while !row(cluster, &servers[0]).await.starting {
            assert_eq!(cluster.world.count_rare(Cue::Replace), 0);
        }
        servers[0].set_disk_hung(true);
        sleep(cluster.plan.grace * 3).await;
        assert!(row(cluster, &servers[0]).await.starting);
        servers[0].set_disk_hung(false);
        servers[0].set_disk_latency(Latency::QUICK);
        await_health(cluster).await?;
        assert_eq!(cluster.world.count_rare(Cue::Replace), 0);
        Ok(())
    });
}
