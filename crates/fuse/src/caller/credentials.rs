//! Who a caller is, for the metadata service to judge its request.
//!
//! The kernel sends a uid and a gid with each request. The supplementary groups come from `/proc/TID/status`, which
//! the kernel fills in without taking any lock that the caller could hold, so reading it cannot block.

use client::Client;
use client::namespace::Credentials;

use crate::caller::last_request::Caller;
use crate::confinement::squashed;
use crate::volume::Volume;

impl Volume {
    /// The client for a request that the service judges: an open, a change, or a read of an extended attribute.
    pub(crate) fn client_for(&self, caller: &Caller) -> Client {
        self.client.as_user(caller.credentials())
    }

    /// The client for any other request. It counts toward the caller's share of the service, and needs no groups.
    pub(crate) fn reader_for(&self, caller: &Caller) -> Client {
        self.client.as_user(Credentials::new(caller.uid, caller.gid, []))
    }
}

impl Caller {
    /// A caller outside the mount's process namespace has no supplementary groups.
    pub(crate) fn credentials(&self) -> Credentials {
        let groups = self.thread.filter(|_| self.uid != 0).and_then(|thread| {
            let status = std::fs::read(format!("/proc/{}/status", thread.0));
            let status =
                status.inspect_err(|error| tracing::debug!("cannot read a caller's groups: {error}"));
            // A thread's name is in there too, and may be any bytes.
            groups(&String::from_utf8_lossy(&status.ok()?), self.uid)
        });
        Credentials::new(self.uid, self.gid, groups.into_iter().flatten().map(squashed))
    }
}

/// None if the thread is not `uid` just now, as when overlayfs acts on its behalf with other credentials.
fn groups(status: &str, uid: u32) -> Option<Vec<u32>> {
    const FILE_SYSTEM_UID: usize = 3;
    let numbers = |field: &str| {
        let line = status.lines().find_map(|line| line.strip_prefix(field))?;
        line.split_whitespace().map(|number| number.parse().ok()).collect::<Option<Vec<u32>>>()
    };
    numbers("Groups:").filter(|_| numbers("Uid:").is_some_and(|uids| uids.get(FILE_SYSTEM_UID) == Some(&uid)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_count_only_for_the_user_who_sent_the_request() {
        let status = "Name:\tGroups: 0\nUid:\t1\t2\t3\t4\nGid:\t5\t5\t5\t5\nGroups:\t10 20 \n";
        assert_eq!(groups(status, 4), Some(vec![10, 20]));
        assert_eq!(groups(status, 1), None);
    }
}
