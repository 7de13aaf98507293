//! How many threads the watchdog can start and still leave some for the daemon and for programs.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, getrlimit};

/// The most threads that it should have, given that it has `own` already.
pub(super) fn threads_allowed(own: usize) -> usize {
    let free = free_on_machine().into_iter().chain(free_in_cgroups()).min();
    let share = free.map_or(usize::MAX, |free| free.saturating_add(own) / 8 * 7);
    // Nothing tells how much of this limit the user's programs have taken.
    let of_user = getrlimit(Resource::Nproc).current.map_or(usize::MAX, |limit| limit as usize / 4 * 3);
    share.min(of_user)
}

fn free_on_machine() -> Option<usize> {
    // For example, "0.20 0.18 0.12 1/80 11206" on a machine with 80 threads.
    let load = fs::read_to_string("/proc/loadavg").ok()?;
    let used: usize = load.split(['/', ' ']).nth(4)?.parse().ok()?;
    let limits = ["pid_max", "threads-max"].map(|name| number_in(&Path::new("/proc/sys/kernel").join(name)));
    Some(limits.into_iter().flatten().min()?.saturating_sub(used))
}

/// A unit of systemd's has such a limit by default.
fn free_in_cgroups() -> Option<usize> {
    let memberships = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own =
        Path::new("/sys/fs/cgroup").join(memberships.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let free = |group: &Path| {
        Some(number_in(&group.join("pids.max"))?.saturating_sub(number_in(&group.join("pids.current"))?))
    };
    own.ancestors().filter_map(free).min()
}

fn number_in(file: &Path) -> Option<usize> {
    fs::read_to_string(file).ok()?.trim().parse().ok()
}

#[test]
fn some_of_the_machines_threads_are_left_free() {
    let limit = number_in(Path::new("/proc/sys/kernel/pid_max")).unwrap();
    assert!(free_on_machine().unwrap() < limit);
    assert!((1..=limit / 8 * 7).contains(&threads_allowed(0)));
}
