//! One client: makes system calls in one directory of a mount, and notes each in its journal.
//!
//! A call that fails is an outcome, not an error; only trouble with the journal is an error. Names are
//! resolved from a descriptor of the directory, so that a mount that is gone never looks like an empty one.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use checker::{Call, Contents, History, Outcome, Stamp};
use rustix::fs::{AtFlags, FallocateFlags, Mode, OFlags, StatxFlags};

use crate::journal::{Clock, Journal};

/// A stamp is a client's number and a count of this many bits.
const COUNT_BITS: u32 = 28;
const SWEEP_CALL: u64 = 4 << 20;

/// A file that a recorder has open.
pub struct Opened {
    id: u64,
    file: File,
}

/// Makes calls one at a time, and records them.
pub struct Recorder {
    dir: PathBuf,
    journal: Journal,
    stamp: Stamp,
    failures: u64,
}

impl Recorder {
    /// `client` must be unique among all whose journals will be judged together.
    pub fn new(dir: &Path, journals: &Path, client: u32, clock: Clock) -> Result<Recorder> {
        let stamp = Stamp(u64::from(client) << COUNT_BITS);
        ensure!(stamp.0 < Stamp::LIMIT, "client number {client} is too large");
        Ok(Recorder {
            dir: dir.into(),
            journal: Journal::create(journals, client, clock)?,
            stamp,
            failures: 0,
        })
    }

    /// How many of its calls have failed.
    pub fn failures(&self) -> u64 {
        self.failures
    }

    /// Opens a file, creating it if need be; or, if `exclusive`, only by creating it.
    pub fn create(&mut self, name: &str, exclusive: bool) -> Result<Option<Opened>> {
        let flags = if exclusive { OFlags::CREATE | OFlags::EXCL } else { OFlags::CREATE };
        self.open_with(Call::Create { name: name.into(), exclusive }, name, flags | OFlags::RDWR)
    }

    /// Opens a file only to write, creating it if need be.
    pub fn create_write_only(&mut self, name: &str) -> Result<Option<Opened>> {
        let call = Call::Create { name: name.into(), exclusive: false };
        self.open_with(call, name, OFlags::CREATE | OFlags::WRONLY)
    }

    /// Opens a file that exists.
    pub fn open(&mut self, name: &str) -> Result<Option<Opened>> {
        self.open_with(Call::Lookup { name: name.into() }, name, OFlags::RDWR)
    }

    fn open_with(&mut self, call: Call, name: &str, flags: OFlags) -> Result<Option<Opened>> {
        let mut opened = None;
        self.on_names(call, |dir| {
            let file = File::from(rustix::fs::openat(
                dir,
                name,
                flags | OFlags::CLOEXEC | OFlags::NOFOLLOW,
                Mode::RUSR | Mode::WUSR,
            )?);
            let quickly = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
            let id = rustix::fs::statx(&file, "", quickly, StatxFlags::INO)?.stx_ino;
            opened = Some(Opened { id, file });
            Ok(Outcome::File(id))
        })?;
        Ok(opened)
    }

    /// Renames, replacing `to`.
    pub fn rename(&mut self, from: &str, to: &str) -> Result<Outcome> {
        let call = Call::Rename { from: from.into(), to: to.into() };
        self.on_names(call, |dir| Ok(rustix::fs::renameat(dir, from, dir, to).map(done)?))
    }

    /// Removes a name.
    pub fn unlink(&mut self, name: &str) -> Result<Outcome> {
        let call = Call::Unlink { name: name.into() };
        self.on_names(call, |dir| Ok(rustix::fs::unlinkat(dir, name, AtFlags::empty()).map(done)?))
    }

    /// Writes bytes that no other write has.
    pub fn write(&mut self, to: &Opened, offset: u64, len: u64) -> Result<Outcome> {
        self.stamp.0 += 1;
        let bytes = self.stamp.bytes(offset, len as usize);
        let call = Call::Write { file: to.id, offset, len, stamp: self.stamp };
        self.record(call, || to.file.write_all_at(&bytes, offset).map(done))
    }

    /// Reads until it has `len` bytes or meets the end of the file.
    pub fn read(&mut self, from: &Opened, offset: u64, len: u64) -> Result<Outcome> {
        let mut bytes = vec![0; len as usize];
        self.record(Call::Read { file: from.id, offset, len }, || {
            let mut filled = 0;
            while filled < bytes.len() {
                match from.file.read_at(&mut bytes[filled..], offset + filled as u64)? {
                    0 => break,
                    more => filled += more,
                }
            }
            Ok(Outcome::Data(Contents::new(offset, &bytes[..filled])))
        })
    }

    /// `fsync`.
    pub fn sync(&mut self, of: &Opened) -> Result<Outcome> {
        self.record(Call::Sync { file: of.id }, || of.file.sync_all().map(done))
    }

    /// `fstat`.
    pub fn stat(&mut self, of: &Opened) -> Result<Outcome> {
        self.record(Call::Stat { file: of.id }, || Ok(Outcome::Size(of.file.metadata()?.len())))
    }

    /// `ftruncate`.
    pub fn truncate(&mut self, of: &Opened, size: u64) -> Result<Outcome> {
        self.record(Call::Truncate { file: of.id, size }, || of.file.set_len(size).map(done))
    }

    /// `fallocate`, from the start of the file.
    pub fn allocate(&mut self, of: &Opened, size: u64) -> Result<Outcome> {
        let allocate = || Ok(rustix::fs::fallocate(&of.file, FallocateFlags::empty(), 0, size).map(done)?);
        self.record(Call::Allocate { file: of.id, size }, allocate)
    }

    /// Opens a file, if it is there, and reads its size and all its bytes. Returns what it was told.
    pub fn read_whole(&mut self, name: &str) -> Result<Vec<Outcome>> {
        let Some(file) = self.open(name)? else { return Ok(Vec::new()) };
        let mut seen = vec![self.stat(&file)?];
        if let Outcome::Size(size) = seen[0] {
            for offset in (0..=size).step_by(SWEEP_CALL as usize) {
                seen.push(self.read(&file, offset, SWEEP_CALL.min(size + 1 - offset))?);
            }
        }
        Ok(seen)
    }

    /// Reads back every name that `history` speaks of, so that nothing lost goes unnoticed.
    pub fn sweep(&mut self, history: &History) -> Result<Vec<(String, Vec<Outcome>)>> {
        let names = history.events().iter().filter_map(|event| match &event.call {
            Call::Create { name, .. } | Call::Rename { to: name, .. } => Some(name),
            _ => None,
        });
        BTreeSet::from_iter(names)
            .into_iter()
            .map(|name| Ok((name.clone(), self.read_whole(name)?)))
            .collect()
    }

    fn on_names(
        &mut self,
        call: Call,
        perform: impl FnOnce(&File) -> io::Result<Outcome>,
    ) -> Result<Outcome> {
        let dir = match File::open(&self.dir) {
            Ok(dir) => dir,
            // The call was never made. Noted as a lookup, it is a failure that can have no effect.
            Err(error) => return self.record(Call::Lookup { name: ".".into() }, || Err(error)),
        };
        let creates = matches!(call, Call::Create { .. });
        let exclusive = matches!(call, Call::Create { exclusive: true, .. });
        self.record(call, || match perform(&dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound && !creates => Ok(Outcome::NotFound),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists && exclusive => Ok(Outcome::Exists),
            other => other,
        })
    }

    fn record(&mut self, call: Call, perform: impl FnOnce() -> io::Result<Outcome>) -> Result<Outcome> {
        let outcome = self
            .journal
            .record(call, || perform().unwrap_or_else(|error| Outcome::Failed(error.to_string())))?;
        self.failures += u64::from(matches!(outcome, Outcome::Failed(_)));
        Ok(outcome)
    }
}

fn done((): ()) -> Outcome {
    Outcome::Done
}
