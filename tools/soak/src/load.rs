//! The random load. Its clients share a directory, and need no other way to meet.
//!
//! - `hot-*`: overlapping writes, reads and truncates in a few small zones, so that calls race.
//! - `wide-*`: large calls anywhere in a large file, so that data lives long enough to be lost.
//! - `own-*`: each client's small files, which it renames, also over the shared names.
//! - `slot-*`: names that every client creates, looks up and unlinks.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::{Clock, Opened, Recorder};

/// The zones of a hot file straddle multiples of this, and so the edges of chunks of the default size.
const ZONE_SPACING: u64 = 8 << 20;
const ZONE: u64 = 128 << 10;
const WIDE_FILE: u64 = 32 << 20;
const OWN_FILES: u32 = 8;
const CALLS_PER_OPEN: usize = 8;

/// What one process contributes to the load.
#[derive(Clone, Debug)]
pub struct Load {
    /// The shared directory, in a mount. It must be empty when the first client starts.
    pub dir: PathBuf,
    /// Where the journals go: anywhere but the file system on trial.
    pub journals: PathBuf,
    /// The numbers of its clients, each a thread. They also seed the clients' choices.
    pub clients: std::ops::Range<u32>,
    /// How long a client rests between calls, at most.
    pub rest: Duration,
    /// What times the calls.
    pub clock: Clock,
    /// Whether the files are buffered. Then clients sync them before closing, and some open them only to write.
    pub buffered: bool,
}

impl Load {
    /// Runs until `stop` is set and the calls in flight have returned.
    pub fn run(&self, stop: &AtomicBool) -> Result<()> {
        let run_client = |number| {
            let recorder = Recorder::new(&self.dir, &self.journals, number, self.clock)?;
            let random = SmallRng::seed_from_u64(number.into());
            let mut client = Client {
                number,
                recorder,
                random,
                rest: self.rest,
                buffered: self.buffered,
                spoilt: Vec::new(),
            };
            while !stop.load(Ordering::Relaxed) {
                client.visit()?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let clients: Vec<_> =
                self.clients.clone().map(|number| scope.spawn(move || run_client(number))).collect();
            clients.into_iter().try_for_each(|client| client.join().expect("a client panicked"))
        })
    }
}

struct Client {
    number: u32,
    recorder: Recorder,
    random: SmallRng,
    rest: Duration,
    buffered: bool,
    /// Names of files that may have lost buffered writes. The mount refuses to rename such a file, so they are unlinked.
    spoilt: Vec<String>,
}

impl Client {
    fn visit(&mut self) -> Result<()> {
        let failures = self.recorder.failures();
        match self.random.random_range(0..10) {
            0..3 => self.use_file("hot", Client::hot_call)?,
            3..5 => self.use_file("wide", Client::wide_call)?,
            _ => self.change_names()?,
        }
        self.rest();
        if self.recorder.failures() > failures {
            thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }

    fn use_file(&mut self, kind: &str, call: fn(&mut Client, &Opened) -> Result<()>) -> Result<()> {
        let (name, failures) = (self.shared_name(kind), self.recorder.failures());
        let file = if self.is_write_only() {
            self.recorder.create_write_only(&name)
        } else {
            self.recorder.create(&name, false)
        };
        let Some(file) = file? else { return Ok(()) };
        for _ in 0..CALLS_PER_OPEN {
            if self.recorder.failures() == failures {
                call(self, &file)?;
                self.rest();
            }
        }
        self.close(file)
    }

    /// In a buffered load, two clients in three open the shared files only to write.
    fn is_write_only(&self) -> bool {
        self.buffered && !self.number.is_multiple_of(3)
    }

    fn close(&mut self, file: Opened) -> Result<()> {
        if self.buffered { self.recorder.sync(&file).map(drop) } else { Ok(()) }
    }

    fn hot_call(&mut self, file: &Opened) -> Result<()> {
        let zone = (self.random.random_range(0..3) * ZONE_SPACING).saturating_sub(ZONE / 2);
        let (offset, len) = (zone + self.random.random_range(0..ZONE), self.length(17));
        match self.random.random_range(0..32) {
            0..13 => self.recorder.write(file, offset, len),
            13..24 if self.is_write_only() => self.recorder.write(file, offset, len),
            13..24 => self.recorder.read(file, zone, 2 * ZONE),
            24..28 => self.recorder.stat(file),
            28 => self.recorder.sync(file),
            29 => self.recorder.allocate(file, offset + 1),
            _ => self.recorder.truncate(file, offset),
        }
        .map(drop)
    }

    fn wide_call(&mut self, file: &Opened) -> Result<()> {
        let (offset, len) = (self.random.random_range(0..WIDE_FILE), self.random.random_range(1..1_200_000));
        match self.random.random_range(0..8) {
            0..3 => self.recorder.write(file, offset, len),
            3..7 if self.is_write_only() => self.recorder.write(file, offset, len.div_ceil(100)),
            3..7 => self.recorder.read(file, offset, len),
            _ => self.recorder.stat(file),
        }
        .map(drop)
    }

    /// Only a client's own names are renamed away: the kernel makes a rename of two calls or more, and
    /// reports success unasked if a racing rename lets it see one file under both names.
    fn change_names(&mut self) -> Result<()> {
        if let Some(name) = self.spoilt.pop() {
            return self.spoiling(&name, |client| client.recorder.unlink(&name).map(drop));
        }
        let (own, other) = (self.own_name(), self.own_name());
        let (slot, hot) = (self.shared_name("slot"), self.shared_name("hot"));
        match self.random.random_range(0..32) {
            0..10 => self.spoiling(&own, |client| client.create_small(&own)),
            10..14 => self.create_small(&slot),
            14..19 => self.recorder.read_whole(&slot).map(drop),
            19..22 => self.recorder.unlink(&slot).map(drop),
            22..24 => self.recorder.unlink(&own).map(drop),
            24..27 => self.recorder.rename(&own, &other).map(drop),
            27..31 => self.recorder.rename(&own, &slot).map(drop),
            _ => self.recorder.rename(&own, &hot).map(drop),
        }
    }

    /// Notes `name` as spoilt if any call in `work` fails.
    fn spoiling(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let failures = self.recorder.failures();
        work(self)?;
        self.spoilt.extend((self.buffered && self.recorder.failures() > failures).then(|| name.into()));
        Ok(())
    }

    fn create_small(&mut self, name: &str) -> Result<()> {
        let Some(file) = self.recorder.create(name, true)? else { return Ok(()) };
        let len = self.length(16);
        self.recorder.write(&file, 0, len)?;
        self.close(file)
    }

    /// Up to `2^bits`, with every order of magnitude as likely as another.
    fn length(&mut self, bits: u32) -> u64 {
        let most = 1 << self.random.random_range(0..=bits);
        self.random.random_range(1..=most)
    }

    fn shared_name(&mut self, kind: &str) -> String {
        format!("{kind}-{}", self.random.random_range(0..2))
    }

    fn own_name(&mut self) -> String {
        format!("own-{}-{}", self.number, self.random.random_range(0..OWN_FILES))
    }

    fn rest(&mut self) {
        thread::sleep(self.rest.mul_f64(self.random.random()));
    }
}
