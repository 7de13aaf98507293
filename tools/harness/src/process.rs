//! A process that may be our child, or may have been started by an earlier command.
//!
//! Invariant: no signal reaches a stranger. Ids are reused, so a process is known by its start time too.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitOptions};
use serde::{Deserialize, Serialize};

use crate::{Result, wait_until};

/// How long a process may take to stop cleanly, before it is killed.
const GRACE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Process {
    pub id: u32,
    started: u64,
}

/// The fields of `/proc/PID/stat` that matter here.
struct Stat {
    state: char,
    threads: u32,
    started: u64,
}

impl Stat {
    fn of(id: u32) -> Option<Stat> {
        let text = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        Some(Stat {
            state: fields.first()?.parse().ok()?,
            threads: fields.get(17)?.parse().ok()?,
            started: fields.get(19)?.parse().ok()?,
        })
    }
}

impl Process {
    pub fn with_id(id: u32) -> Option<Process> {
        Some(Process { id, started: Stat::of(id)?.started })
    }

    /// Whether it may still hold files and ports. Reaps it if it is a child that has ended.
    pub fn is_running(self) -> bool {
        let Some(stat) = self.stat() else { return false };
        // The first thread shows as a zombie while the others are still on their way out.
        let ended = stat.state == 'Z' && stat.threads <= 1;
        if ended && let Some(pid) = self.pid() {
            let _ = rustix::process::waitpid(Some(pid), WaitOptions::NOHANG);
        }
        !ended
    }

    /// Whether it runs, and has neither been killed nor begun to exit. A killed process holds its files and ports
    /// until its last thread has gone, which takes seconds if that thread is in a sync.
    pub fn is_alive(self) -> bool {
        !self.has_been_killed() && self.stat().is_some_and(|stat| stat.state != 'Z')
    }

    fn has_been_killed(self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.id)).unwrap_or_default();
        let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask & 1 << (Signal::KILL.as_raw() - 1) != 0)
    }

    pub fn is_paused(self) -> bool {
        self.stat().is_some_and(|stat| stat.state == 'T')
    }

    pub fn signal(self, signal: Signal) {
        if let Some(pid) = self.stat().and(self.pid()) {
            // It can only fail if the process has just ended.
            let _ = rustix::process::kill_process(pid, signal);
        }
    }

    fn stat(self) -> Option<Stat> {
        Stat::of(self.id).filter(|stat| stat.started == self.started)
    }

    fn pid(self) -> Option<Pid> {
        Pid::from_raw(self.id.try_into().ok()?)
    }
}

/// Signals all the processes at once, and waits until they are gone. Any that linger are killed.
pub(crate) fn end_all(processes: &[Process], signal: Signal) -> Result<()> {
    let send = |signal| processes.iter().for_each(|process| process.signal(signal));
    send(signal);
    send(Signal::CONT);
    let start = Instant::now();
    wait_until("processes to end", || {
        if start.elapsed() > GRACE {
            send(Signal::KILL);
        }
        Ok(!processes.iter().any(|process| process.is_running()))
    })
}
