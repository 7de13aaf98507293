//! Runs one process's ranks through one phase, a thread for each, and tallies their times.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use client::namespace::Access;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::latency::Latencies;
use crate::{Door, Error, Job, Observer, Phase, Result, failed_to};

/// What some ranks did in a phase.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// From the first open to the last close, by the ranks' own wall clocks.
    pub span: Option<Range<SystemTime>>,
    /// The longest that any one process took, by its steady clock.
    pub longest_process: Duration,
    /// The longest that any rank took, and which it was.
    pub slowest_rank: (Duration, usize),
    pub slowest_open: Duration,
    pub latencies: Latencies,
}

impl Tally {
    pub fn merge(mut self, other: Tally) -> Tally {
        let spans = self.span.into_iter().chain(other.span);
        self.latencies.merge(other.latencies);
        Tally {
            span: spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)),
            longest_process: self.longest_process.max(other.longest_process),
            slowest_rank: self.slowest_rank.max(other.slowest_rank),
            slowest_open: self.slowest_open.max(other.slowest_open),
            latencies: self.latencies,
        }
    }
}

/// What the ranks of one process share.
pub(crate) struct Crew<'a> {
    pub job: &'a Job,
    pub door: &'a dyn Door,
    pub observer: &'a dyn Observer,
    pub content: Content,
    /// Set when a rank has failed, so that the others need not finish.
    pub abandoned: AtomicBool,
}

impl Crew<'_> {
    pub fn run(&self, phase: Phase, ranks: Range<usize>) -> Result<Tally> {
        let gate = RwLock::new(());
        thread::scope(|scope| {
            // Held shut until every thread exists, so that starting them is not part of the time.
            let shut = gate.write();
            let spawn = |rank| {
                let gate = &gate;
                let thread = thread::Builder::new().spawn_scoped(scope, move || {
                    drop(gate.read());
                    self.run_rank(phase, rank).inspect_err(|_| self.abandon())
                });
                thread
                    .map_err(failed_to("start a thread for", &self.job.path))
                    .inspect_err(|_| self.abandon())
            };
            let threads = ranks.map(spawn).collect::<Result<Vec<_>>>()?;
            let start = Instant::now();
            drop(shut);
            let mut tally = Tally::default();
            for thread in threads {
                tally = tally.merge(thread.join().expect("a rank does not panic")?);
            }
            Ok(Tally { longest_process: start.elapsed(), ..tally })
        })
    }

    fn run_rank(&self, phase: Phase, rank: usize) -> Result<Tally> {
        let (began, start) = (SystemTime::now(), Instant::now());
        let mut tally = Tally::default();
        match phase {
            Phase::Checkpoint => self.write(rank, &mut tally)?,
            Phase::Restart => self.read(rank, &mut tally)?,
        }
        let took = start.elapsed();
        Ok(Tally { span: Some(began..began + took), slowest_rank: (took, rank), ..tally })
    }

    fn write(&self, rank: usize, tally: &mut Tally) -> Result<()> {
        let path = &self.job.path;
        let start = Instant::now();
        // Several nodes may buffer their writes to a file only while nobody has it open for reading.
        let file = self.door.create(rank, path, Access::WRITE).map_err(failed_to("create", path))?;
        tally.slowest_open = start.elapsed();
        if self.job.presize {
            file.set_size(self.job.bytes()).map_err(failed_to("set the size of", path))?;
        }
        self.each_call(self.job.writes(rank), |offset, buffer| {
            self.content.fill(offset, buffer);
            let start = Instant::now();
            file.write(offset, buffer).map_err(failed_to("write", path))?;
            tally.latencies.record(start.elapsed());
            Ok(())
        })?;
        file.sync().map_err(failed_to("fsync", path))
    }

    fn read(&self, rank: usize, tally: &mut Tally) -> Result<()> {
        let path = &self.job.path;
        let start = Instant::now();
        let file = self.door.open(rank, path).map_err(failed_to("open", path))?;
        tally.slowest_open = start.elapsed();
        self.each_call(self.job.reads(rank), |offset, buffer| {
            let start = Instant::now();
            let count = file.read(offset, buffer).map_err(failed_to("read", path))?;
            tally.latencies.record(start.elapsed());
            self.verify(offset, buffer, count)
        })
    }

    fn each_call(
        &self,
        calls: impl Iterator<Item = Range<u64>>,
        mut call: impl FnMut(u64, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let mut buffer = PageAligned::default();
        for range in calls.take_while(|_| !self.abandoned.load(Ordering::Relaxed)) {
            let len = range.end - range.start;
            call(range.start, buffer.of_len(len as usize))?;
            self.observer.moved(len);
        }
        Ok(())
    }

    fn verify(&self, offset: u64, buffer: &[u8], count: usize) -> Result<()> {
        let path = || self.job.path.clone();
        if count < buffer.len() {
            return Err(Error::WrongSize {
                path: path(),
                found: offset + count as u64,
                expected: self.job.bytes(),
            });
        }
        let Some((index, expected)) = self.content.first_difference(offset, buffer) else { return Ok(()) };
        Err(Error::WrongByte { path: path(), offset: offset + index as u64, found: buffer[index], expected })
    }

    fn abandon(&self) {
        self.abandoned.store(true, Ordering::Relaxed);
    }
}

/// A buffer that starts on a page. One that does not spans a page more, and the kernel would cut a
/// call of 1 MiB into two FUSE requests.
#[derive(Default)]
struct PageAligned(Vec<u8>);

impl PageAligned {
    fn of_len(&mut self, len: usize) -> &mut [u8] {
        const PAGE: usize = 4096;
        if self.0.len() < len + PAGE {
            self.0 = vec![0; len + PAGE];
        }
        let skip = self.0.as_ptr().addr().wrapping_neg() % PAGE;
        &mut self.0[skip..][..len]
    }
}
