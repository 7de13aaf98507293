//! Contests: every mount takes turns at one thing, all at once, and the turns must add up.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::sleep;
use std::time::{Duration, Instant};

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
        Box::new(Heirs(Counter::new(site, "heirs")?)),
        Box::new(Relay::default()),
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

    fn raise(&self, file: &File) -> Result<()> {
        let turns = self.turns.fetch_add(1, SeqCst);
        Counter::expect(file, turns)?;
        Ok(file.write_all_at(&(turns + 1).to_le_bytes(), 0)?)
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
        self.raise(file)
            .and(if is_flock { file.unlock() } else { lock_range(file, libc::F_UNLCK) }.context("unlocking"))
    }

    fn judge(&self, _: &Site, mount: usize) -> Result<()> {
        Counter::expect(&self.files[mount], self.turns.load(SeqCst))
    }
}

/// A process takes a lock, and is killed while it truncates the file. What later holders write must stay.
struct Heirs(Counter);

impl Heirs {
    const MOMENT: Duration = Duration::from_millis(20);

    /// Its truncates spare the counter.
    fn kill_a_holder(&self, site: &Site, mount: usize) -> Result<()> {
        let (path, mut command) = (site.path(mount, self.0.kind), Command::new("flock"));
        command.arg("--no-fork").arg(&path).args(["sh", "-c", "echo; exec truncate -s 8 $0 $0 $0 $0"]);
        let mut holder = command.arg(&path).stdout(Stdio::piped()).spawn()?;
        let locked = holder.stdout.take().expect("a pipe").read_exact(&mut [0]);
        sleep(Heirs::MOMENT.mul_f64(rand::random()));
        holder.kill().and(holder.wait())?;
        locked.context("the holder got no lock")
    }

    fn inherit(&self, file: &File) -> Result<()> {
        let legacy = noise(rand::random(), 0, 100);
        file.write_all_at(&legacy, 8)?;
        self.0.raise(file)?;
        sleep(Heirs::MOMENT);
        let seen = read_once(file, 8, 200)?;
        ensure!(seen == legacy, "it wrote 100 bytes under the lock, and read {} others", seen.len());
        Ok(())
    }
}

impl Contest for Heirs {
    fn title(&self) -> String {
        self.0.title()
    }

    fn take_turn(&self, site: &Site, mount: usize) -> Result<()> {
        self.kill_a_holder(site, mount)?;
        let file = &self.0.files[mount];
        file.lock().context("locking")?;
        self.inherit(file).and(file.unlock().context("unlocking"))
    }

    fn judge(&self, site: &Site, mount: usize) -> Result<()> {
        self.0.judge(site, mount)
    }
}

/// Processes under `stripeline run` share one file position to write blocks, and others, on the next
/// mount, to read them. Each block must come through once.
#[derive(Default)]
struct Relay {
    turns: AtomicU64,
}

impl Relay {
    /// Large enough to go around the kernel.
    const BLOCK: usize = 40_009;
    const RUNNERS: usize = 3;
    const BLOCKS_EACH: usize = 3;

    /// Runs a copy for each pair of an input and an output, all at once.
    fn run(site: &Site, pairs: Vec<(&File, &File)>) -> Result<()> {
        let start = |(input, output): (&File, &File)| -> Result<_> {
            let mut dd = site.preloaded_dd()?;
            Ok(dd
                .arg(format!("bs={}", Relay::BLOCK))
                .stdin(input.try_clone()?)
                .stdout(output.try_clone()?)
                .spawn()?)
        };
        let runners = pairs.into_iter().map(start).collect::<Result<Vec<_>>>()?;
        for mut runner in runners {
            ensure!(runner.wait()?.success(), "a copy failed");
        }
        Ok(())
    }

    fn sorted_blocks(files: &[File]) -> Result<Vec<Vec<u8>>> {
        let whole = |file: &File| read_once(file, 0, file.metadata()?.len() as usize);
        let contents = files.iter().map(whole).collect::<Result<Vec<_>, _>>()?;
        let mut blocks =
            Vec::from_iter(contents.iter().flat_map(|it| it.chunks(Relay::BLOCK)).map(Vec::from));
        blocks.sort();
        Ok(blocks)
    }
}

impl Contest for Relay {
    fn title(&self) -> String {
        "relay".into()
    }

    fn take_turn(&self, site: &Site, mount: usize) -> Result<()> {
        let (turn, name) = (self.turns.fetch_add(1, SeqCst), format!("relay-{mount}"));
        let scratch = || (0..Relay::RUNNERS).map(|_| tempfile::tempfile()).collect::<Result<Vec<_>, _>>();
        let (sources, sinks) = (scratch()?, scratch()?);
        for (mut source, runner) in sources.iter().zip(0..) {
            source.write_all(&noise(turn, runner, Relay::BLOCKS_EACH * Relay::BLOCK))?;
            source.rewind()?;
        }
        let written = File::create(site.path(mount, &name))?;
        let read = File::open(site.path(mount + 1, &name))?;
        Relay::run(site, sources.iter().map(|source| (source, &written)).collect())?;
        Relay::run(site, sinks.iter().map(|sink| (&read, sink)).collect())?;
        let (sent, seen) = (Relay::sorted_blocks(&sources)?, Relay::sorted_blocks(&sinks)?);
        ensure!(sent == seen, "{} blocks went in, and {} came out, not the same", sent.len(), seen.len());
        Ok(())
    }

    /// Each turn has judged itself.
    fn judge(&self, _: &Site, _: usize) -> Result<()> {
        Ok(())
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
