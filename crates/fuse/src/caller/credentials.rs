//! Who a caller is, for the metadata service to judge its request.
//!
//! The kernel sends a uid and a gid with each request. The supplementary groups come from `/proc/TID/status`, which
//! the kernel fills in without taking any lock that the caller could hold, so reading it cannot block.

use client::namespace::Credentials;

use crate::caller::last_request::Caller;
use crate::caller::thread::field;
use crate::confinement::squashed;

impl Caller {
    /// For a request that the service counts toward the caller's share, and does not judge.
    pub(crate) fn without_groups(&self) -> Credentials {
        Credentials::new(self.uid, self.gid, [])
    }

    /// A caller outside the mount's process namespace has no supplementary groups.
    pub(crate) fn credentials(&self) -> Credentials {
        let groups = self.thread.filter(|_| self.uid != 0).and_then(|thread| {
            let unread = |error: &_| tracing::debug!("cannot read a caller's groups: {error}");
            groups(&thread.status().inspect_err(unread).ok()?, self.uid)
        });
        Credentials::new(self.uid, self.gid, groups.into_iter().flatten().map(squashed))
    }
}

/// None if the thread is not `uid` just now, as when overlayfs acts on its behalf with other credentials.
fn groups(status: &str, uid: u32) -> Option<Vec<u32>> {
    const FILE_SYSTEM_UID: usize = 3;
    let numbers = |name| {
        field(status, name)?
            .split_whitespace()
            .map(|number| number.parse().ok())
            .collect::<Option<Vec<u32>>>()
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
