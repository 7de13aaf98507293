//! Which system call a request comes from.
//!
//! The kernel does not say, but the caller sleeps until it is answered, and `/proc` shows where. That takes the
//! right to trace the caller: root has it, and so has its own user unless Yama forbids it.

use std::os::fd::RawFd;
use std::time::Duration;

use crate::trails::Thread;

/// A caller may not have gone to sleep yet. It is looked at this often, and this many times.
const GLANCE: Duration = Duration::from_millis(1);
const MAX_GLANCES: usize = 1000;

/// A system call that a thread is asleep in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub number: libc::c_long,
    arguments: [u64; 6],
}

impl Call {
    /// None if the thread is in no call, as in a page fault, or if the mount may not look.
    pub(crate) async fn of(thread: Thread) -> Option<Self> {
        for _ in 0..MAX_GLANCES {
            match shown(thread)?.as_str() {
                "running\n" => tokio::time::sleep(GLANCE).await,
                line => return Self::parse(line),
            }
        }
        None
    }

    /// Like [`Call::of`], but gives None rather than wait for the thread to go to sleep.
    pub(crate) fn at_a_glance(thread: Thread) -> Option<Self> {
        Self::parse(&shown(thread)?)
    }

    /// The argument at this place, as a file descriptor.
    pub(crate) fn descriptor(&self, place: usize) -> RawFd {
        self.arguments[place] as RawFd
    }

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.split_whitespace();
        let mut call = Self { number: words.next()?.parse().ok()?, arguments: [0; 6] };
        for argument in &mut call.arguments {
            *argument = u64::from_str_radix(words.next()?.strip_prefix("0x")?, 16).ok()?;
        }
        Some(call)
    }
}

fn shown(thread: Thread) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{}/syscall", thread.0)).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_sleeps_in_a_system_call_has_one() {
        let call = Call::parse("40 0x4 0x1f 0x0 0x8000 0x0 0x0 0x7ffcb7c90f18 0x7f768389f2ad\n").unwrap();
        assert_eq!((call.number, call.descriptor(1)), (40, 31));
        assert_eq!(Call::parse("-1 0x7ffcb7c90f18 0x7f768389f2ad\n"), None);
        assert_eq!(Call::parse("running\n"), None);
    }
}
