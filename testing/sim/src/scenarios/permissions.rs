//! A staged race between two users on two clients.

use client::namespace::{Credentials, OpenOptions, Permissions, ROOT, RenameMode};
use futures::future::join;
use simhost::Dice;

use crate::cluster::Cluster;
use crate::workload::Workload;
use crate::{Failure, Plan};

pub(crate) fn small(dice: &Dice) -> Plan {
    Plan::quiet(dice, "1+2", 4)
}

/// One user renames a file onto a name in a sticky directory while another creates that name. Each may have seen it
/// free, but only one of them may succeed.
pub(crate) async fn race_in_a_sticky_directory(
    cluster: &Cluster,
    workload: &Workload,
) -> Result<(), Failure> {
    let (here, there) = (workload.worker(cluster).await.client, workload.worker(cluster).await.client);
    let (ann, bob) = (here.as_user(Credentials::new(1, 1, [])), there.as_user(Credentials::new(2, 2, [])));
    let (plain, exclusive) =
        (Permissions::default(), OpenOptions { exclusive: true, ..OpenOptions::default() });
    let sticky =
        here.mkdir(ROOT, b"sticky", Permissions { mode: 0o1777, ..plain }).await.expect("all is well").id;
    for name in [b"a", b"b", b"c", b"d"] {
        ann.create(sticky, b"bait", plain, OpenOptions::default()).await.expect("all is well");
        let create = bob.create(sticky, name, plain, exclusive);
        let (created, renamed) =
            join(create, ann.rename(sticky, b"bait", sticky, name, RenameMode::Replace)).await;
        if created.is_ok() == renamed.is_ok() {
            return Err(Failure::Error(format!(
                "a create and a rename in a sticky directory both gave {renamed:?}"
            )));
        }
        here.unlink(sticky, name).await.expect("root may remove it");
    }
    here.create(sticky, b"bait", plain, OpenOptions::default()).await.expect("all is well");
    here.unlink(sticky, b"bait").await.expect("root may remove it");
    here.rmdir(ROOT, b"sticky").await.expect("it is empty");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::regressions::passes;

    #[test]
    fn no_user_replaces_anothers_new_file_in_a_sticky_directory() {
        passes(4, small, race_in_a_sticky_directory);
    }
}
