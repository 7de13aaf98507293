//! Staged troubles for the permits to buffer writes.

use simhost::Dice;
use tokio::time::sleep;

use crate::cluster::{Cluster, Role};
use crate::traps::{SECOND, servers};
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn plan(dice: &Dice) -> Plan {
    Plan { buffered: true, ..crate::scenarios::late_calls::plan(dice) }
}

/// A node is cut off with a buffered write, until another node's open has outwaited its lease. When the node is back,
/// its sync must fail, and the write must not turn up under the reader.
pub(crate) async fn flush_after_lapse(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    flush_late(cluster, workload, false).await
}

/// The same, but the other node opens only to read. That fences no writer, so only the lapse's own fence stops the write.
pub(crate) async fn flush_under_a_reader(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    flush_late(cluster, workload, true).await
}

async fn flush_late(cluster: &Cluster, workload: &Workload, only_reads: bool) -> Result<(), Failure> {
    let machine = cluster.world.node("holder");
    let (mut holder, mut next) =
        (workload.worker_on(cluster, &machine).await, workload.worker(cluster).await);
    if only_reads {
        next.access = client::namespace::Access::READ;
    }
    // By then the metadata node leads.
    sleep(SECOND * 30).await;
    holder.create("a", false).await.expect("all is well");
    holder.write(0, 100).await.expect("all is well");
    holder.sync().await.expect("all is well");

    let daemons = [servers(cluster), vec![cluster.with_role(Role::Meta)[0].node.clone()]].concat();
    daemons.iter().for_each(|daemon| cluster.world.cut(&machine, daemon));
    holder.write(0, 100).await.expect("it is buffered");
    next.create("a", false).await.expect("it waits for the lapse");
    let read =
        async || next.open.as_ref().expect("it is open").read(0, 100).await.expect("the servers are up");
    let before = read().await;
    daemons.iter().for_each(|daemon| cluster.world.mend(&machine, daemon));
    sleep(SECOND * 60).await;
    if read().await != before {
        return Err(Failure::Error("a buffered write landed after its permit had ended".into()));
    }
    holder
        .sync()
        .await
        .map_or(Ok(()), |()| Err(Failure::Error("a lost write was synced without an error".into())))
}

/// A node that does not have the file open truncates it, while another has a write in its buffer.
pub(crate) async fn truncate_by_name(cluster: &Cluster, workload: &Workload) -> Result<(), Failure> {
    let options = client::Options { buffered: true, ..client::Options::default() };
    let connect = async |name| {
        let (host, key) = (cluster.world.node(name).boot(), cluster.key.clone());
        let meta = [format!("{}:1", cluster.with_role(Role::Meta)[0].node.name())];
        client::Client::connect(&host, &meta, key, options.clone()).await.expect("all is well")
    };
    let (holder, other) = (connect("holder").await, workload.worker(cluster).await);
    let file = holder.create_path("log", Default::default()).await.expect("all is well");
    file.write(0, b"buffered").await.expect("all is well");
    other.client.truncate(file.id(), 0).await.expect("all is well");
    file.sync().await.expect("all is well");
    let left = file.read(0, 100).await.expect("all is well");
    holder.unlink(client::namespace::ROOT, b"log").await.expect("all is well");
    holder.shutdown().await;
    if left.is_empty() {
        Ok(())
    } else {
        Err(Failure::Error("a buffered write outlived a later truncate".into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;

    #[test]
    fn a_write_that_was_buffered_under_a_lapsed_lease_is_reported_lost_and_never_lands() {
        passes(4, plan, flush_after_lapse);
        passes(4, plan, flush_under_a_reader);
    }
}
