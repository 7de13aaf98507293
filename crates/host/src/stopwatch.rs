//! Times one step of work, without the time for which other processes had the thread's processor.

use std::time::Duration;

use tokio::time::Instant;

/// It must be read on the thread that started it. On a simulated machine no time passes within a step.
pub struct Stopwatch {
    began: Instant,
    usage: libc::rusage,
}

impl Stopwatch {
    /// Starts it.
    pub fn start() -> Self {
        Self { began: Instant::now(), usage: thread_usage() }
    }

    /// The time since the start. If that is more than `notable`, and the thread was preempted but never waited of its own
    /// accord, as for a disk, it is only the thread's processor time.
    pub fn own_time(&self, notable: Duration) -> Duration {
        let elapsed = self.began.elapsed();
        if elapsed <= notable {
            return elapsed;
        }
        let (before, now) = (&self.usage, &thread_usage());
        match now.ru_nvcsw == before.ru_nvcsw && now.ru_nivcsw > before.ru_nivcsw {
            true => processor_time(now).saturating_sub(processor_time(before)).min(elapsed),
            false => elapsed,
        }
    }
}

fn processor_time(usage: &libc::rusage) -> Duration {
    let span = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    span(usage.ru_utime) + span(usage.ru_stime)
}

#[allow(unsafe_code, reason = "no library of ours wraps this call")]
fn thread_usage() -> libc::rusage {
    // SAFETY: it is all integers, and the call only fills it in.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_of_the_threads_own_counts_in_full() {
        let (stopwatch, wait) = (Stopwatch::start(), Duration::from_millis(20));
        std::thread::sleep(wait);
        assert!(stopwatch.own_time(Duration::ZERO) >= wait);
    }
}
