//! What the scenarios of removals share: one written file, and an operator's commands.

use std::rc::Rc;

use protocol::ServerId;
use protocol::cluster::{AcceptLosses, DrainError, Retire, Retirement};
use protocol::status::{ServerStatus, Status};
use simhost::{Dice, Node};
use tokio::time::sleep;

use crate::cluster::{Cluster, Daemon};
use crate::excuses::Target;
use crate::traps::{SECOND, members_then_spares};
use crate::workload::{Worker, Workload};
use crate::{Plan, inspection};

/// The file lies in one group, and a call that cannot be served fails within half a minute.
pub(crate) fn plan(code: &str, servers: usize) -> impl Fn(&Dice) -> Plan {
    move |dice| Plan { span: 256, deadline: SECOND * 30, buffered: false, ..Plan::quiet(dice, code, servers) }
}

/// A client with a file that is written and healed, and the servers with the members of its group first.
pub(crate) async fn write_a_file(cluster: &Cluster, workload: &Workload) -> (Worker, Vec<Node>) {
    let mut worker = workload.worker(cluster).await;
    worker.create("a", false).await.expect("all is well");
    worker.write(0, cluster.plan.span).await.expect("all is well");
    sleep(SECOND * 30).await;
    let all = members_then_spares(cluster, &worker);
    (worker, all)
}

pub(crate) fn daemon(cluster: &Cluster, node: &Node) -> Rc<Daemon> {
    cluster.daemons().into_iter().find(|daemon| daemon.node == *node).expect("it is a server")
}

pub(crate) async fn status(cluster: &Cluster) -> Status {
    inspection::status(cluster).await.expect("the service is up")
}

pub(crate) async fn row(cluster: &Cluster, node: &Node) -> ServerStatus {
    let address = format!("{}:1", node.name());
    status(cluster).await.servers.into_iter().find(|it| it.address == address).expect("it has registered")
}

pub(crate) async fn retire(cluster: &Cluster, server: ServerId, how: Retirement) -> Result<(), DrainError> {
    let is_forced = matches!(how, Retirement::Force | Retirement::ForceTrustingClocks);
    let _forcing = is_forced.then(|| cluster.excuses.disturb(Target::Force));
    cluster.service().call(Retire { server, how }).await.expect("the service is up")
}

/// The checker still demands every acknowledged write of whatever is read afterwards.
pub(crate) async fn accept_losses(cluster: &Cluster) {
    cluster.service().call(AcceptLosses).await.expect("the service is up");
    // By then every server has entered the new epochs.
    status(cluster).await;
}

/// Starts a copy of a server's directory on a new machine.
pub(crate) fn start_a_copy(cluster: &Cluster, original: &Node) -> Node {
    cluster.add(crate::cluster::Role::Store);
    let copy = cluster.daemons().pop().expect("it was just added").node.clone();
    copy.restore(original.snapshot());
    copy
}
