//! Contests: every mount takes turns at one thing, all at once, and the turns must add up.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::doors::{Site, lock_range, read_once};
use crate::stories::noise;

pub trait Contest: Send + Sync {
    fn title(&self) -> String;

    fn take_turn(&self, site: &Site, mount: usize) -> Result<()>;

    /// With no turn under way, judges what one mount shows against the record of the turns.
    fn judge(&self, site: &Site, mount: usize) -> Result<()>;
}

pub fn begin_all(site: &Site) -> Result<Vec<Box<dyn Contest>>> {
    site.mounts().try_for_each(|mount| fs::create_dir_all(site.path(mount, "claims")))?;
    let append = |mount| File::options().append(true).create(true).open(site.path(mount, "log"));
    let files = site.mounts().map(append).collect::<Result<_, _>>()?;
    Ok(vec![
        Box::new(Log { files, begun: AtomicU64::new(0), calls: Mutex::default() }),
        Box::new(Counter::new(site, "fcntl")?),
        Box::new(Counter::new(site, "flock")?),
        Box::new(Claims::default()),
    ])
}

/// `O_APPEND`: each entry is there once and whole, after all that had returned before it began.
struct Log {
    files: Vec<File>,
    begun: AtomicU64,
    calls: Mutex<BTreeMap<u64, (Instant, Instant)>>,
}

impl Log {
    fn entry(number: u64) -> Vec<u8> {
        [number.to_le_bytes().into(), noise(number, 0, (number * 997 % 5000) as usize)].concat()
    }
}

impl Contest for Log {
    fn title(&self) -> String {
        "appends".into()
    }

    fn take_turn(&self, _: &Site, mount: usize) -> Result<()> {
        let (number, start) = (self.begun.fetch_add(1, SeqCst), Instant::now());
        (&self.files[mount]).write_all(&Log::entry(number))?;
        self.calls.lock().unwrap().insert(number, (start, Instant::now()));
        Ok(())
    }

    fn judge(&self, site: &Site, mount: usize) -> Result<()> {
        let (log, mut unseen) = (fs::read(site.path(mount, "log"))?, self.calls.lock().unwrap().clone());
        let (mut rest, mut latest_start) = (&log[..], None);
        while !rest.is_empty() {
            let at = log.len() - rest.len();
            let number = u64::from_le_bytes(*rest.first_chunk().context("a torn end")?);
            let (start, end) = unseen.remove(&number).with_context(|| format!("a stray entry at {at}"))?;
            rest = rest.strip_prefix(&Log::entry(number)[..]).with_context(|| format!("torn at {at}"))?;
            ensure!(latest_start <= Some(end), "the entry at {at} follows one that began after it");
            latest_start = latest_start.max(Some(start));
        }
        ensure!(unseen.is_empty(), "{} entries are lost", unseen.len());
        Ok(())
    }
}

/// A number that is read and raised under a lock. Two holders at once, or a stale read, lose a turn.
struct Counter {
    kind: &'static str,
    files: Vec<File>,
    turns: AtomicU64,
}

impl Counter {
    fn new(site: &Site, kind: &'static str) -> Result<Counter> {
        Ok(Counter { kind, files: site.open_everywhere(kind)?, turns: AtomicU64::new(0) })
    }

    fn expect(file: &File, turns: u64) -> Result<()> {
        let seen = read_once(file, 0, 8)?.try_into().map_or(0, u64::from_le_bytes);
        ensure!(seen == turns, "it shows {seen} after {turns} turns");
        Ok(())
    }
}

impl Contest for Counter {
    fn title(&self) -> String {
        self.kind.into()
    }

    fn take_turn(&self, _: &Site, mount: usize) -> Result<()> {
        let (file, is_flock) = (&self.files[mount], self.kind == "flock");
        if is_flock { file.lock() } else { lock_range(file, libc::F_WRLCK) }.context("locking")?;
        let turns = self.turns.fetch_add(1, SeqCst);
        let raised =
            Counter::expect(file, turns).and_then(|()| Ok(file.write_all_at(&(turns + 1).to_le_bytes(), 0)?));
        raised
            .and(if is_flock { file.unlock() } else { lock_range(file, libc::F_UNLCK) }.context("unlocking"))
    }

    fn judge(&self, _: &Site, mount: usize) -> Result<()> {
        Counter::expect(&self.files[mount], self.turns.load(SeqCst))
    }
}

/// All try to make the next name, by `O_EXCL` or by `mkdir`. Exactly one must be told that it did.
#[derive(Default)]
struct Claims {
    next: AtomicU64,
    won: AtomicU64,
}

impl Contest for Claims {
    fn title(&self) -> String {
        "claims".into()
    }

    fn take_turn(&self, site: &Site, mount: usize) -> Result<()> {
        let number = self.next.load(SeqCst);
        let path = site.path(mount, &format!("claims/{number}"));
        match if rand::random() { fs::create_dir(path) } else { File::create_new(path).map(drop) } {
            Ok(()) => _ = self.won.fetch_add(1, SeqCst),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error.into()),
        }
        self.next.fetch_max(number + 1, SeqCst);
        Ok(())
    }

    fn judge(&self, site: &Site, mount: usize) -> Result<()> {
        let listed = fs::read_dir(site.path(mount, "claims"))?.collect::<Result<Vec<_>, _>>()?.len() as u64;
        let (tried, won) = (self.next.load(SeqCst), self.won.load(SeqCst));
        ensure!(won == tried && listed == tried, "of {tried} names, {won} were won and {listed} are listed");
        Ok(())
    }
}
