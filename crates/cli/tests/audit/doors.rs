//! The ways in which a program can reach a file's bytes.

#![allow(unsafe_code, reason = "mappings, rings and locks are bare system calls")]

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, ptr};

use anyhow::{Context, Result, ensure};
use io_uring::{IoUring, opcode, types::Fd};
use rustix::io::Errno;

/// One directory, as each mount shows it.
#[derive(Clone)]
pub struct Site {
    pub roots: Vec<PathBuf>,
    /// The command line that starts `stripeline` where it can reach the servers.
    launcher: Vec<OsString>,
}

#[derive(Clone, Copy, Debug)]
pub enum Door {
    Plain,
    Ring,
    /// `dd` under `stripeline run`.
    Preload,
    Sendfile,
    Mapping,
}

impl Site {
    pub fn new(roots: Vec<PathBuf>, stripeline: &Command) -> Site {
        let words = [stripeline.get_program()].into_iter().chain(stripeline.get_args());
        Site { roots, launcher: words.map(Into::into).collect() }
    }

    pub fn mounts(&self) -> Range<usize> {
        0..self.roots.len()
    }

    /// Mounts count round and round.
    pub fn path(&self, mount: usize, name: &str) -> PathBuf {
        self.roots[mount % self.roots.len()].join(name)
    }

    pub fn open(&self, mount: usize, name: &str) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).open(self.path(mount, name))
    }

    pub fn open_everywhere(&self, name: &str) -> io::Result<Vec<File>> {
        self.mounts().map(|mount| self.open(mount, name)).collect()
    }

    /// `held` has been open for long. The doors that go through the page cache open `path` afresh.
    pub fn read(&self, door: Door, path: &Path, held: &File, range: Range<u64>) -> Result<Vec<u8>> {
        let (start, length) = (range.start, (range.end - range.start) as usize);
        Ok(match door {
            Door::Plain => read_once(held, start, length)?,
            Door::Ring => read_by_ring(held, start, length)?,
            Door::Sendfile => read_by_sendfile(&File::open(path)?, start, length)?,
            Door::Mapping => read_by_mapping(File::open(path)?, start, length)?,
            Door::Preload => {
                let operands = format!("iflag=skip_bytes,count_bytes skip={start} count={length}");
                self.dd(&format!("if={}", path.display()), &operands, &[])?
            }
        })
    }

    pub fn write_by_preload(&self, path: &Path, offset: u64, bytes: &[u8]) -> Result<()> {
        let operands = format!("iflag=fullblock oflag=seek_bytes conv=notrunc seek={offset}");
        self.dd(&format!("of={}", path.display()), &operands, bytes).map(drop)
    }

    /// A `dd` under `stripeline run`, that has no operands yet.
    pub fn preloaded_dd(&self) -> Result<Command> {
        let mut command = Command::new(&self.launcher[0]);
        command.env("STRIPELINE_PRELOAD", env::current_exe()?.with_file_name("libstripeline_preload.so"));
        command.args(&self.launcher[1..]).args(["run", "--direct-reads", "--", "dd", "status=none"]);
        Ok(command)
    }

    fn dd(&self, file: &str, operands: &str, input: &[u8]) -> Result<Vec<u8>> {
        let mut command = self.preloaded_dd()?;
        command.args(["bs=256K", file]);
        command.args(operands.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn()?;
        let fed = child.stdin.take().expect("a pipe").write_all(input);
        let output = child.wait_with_output()?;
        ensure!(
            output.status.success(),
            "dd: {}: {}",
            output.status,
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(fed.map(|()| output.stdout)?)
    }
}

/// One call, so that a short read shows.
pub fn read_once(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0xEE; length];
    let length = file.read_at(&mut bytes, offset)?;
    bytes.truncate(length);
    Ok(bytes)
}

fn read_by_ring(file: &File, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let (mut ring, mut bytes) = (IoUring::new(1)?, vec![0xEE; length]);
    let read = opcode::Read::new(Fd(file.as_raw_fd()), bytes.as_mut_ptr(), length as u32).offset(offset);
    // SAFETY: the buffer outlives the read.
    unsafe { ring.submission().push(&read.build()) }.unwrap();
    while ring.completion().is_empty() {
        let _interrupted = ring.submit_and_wait(1);
    }
    let result = ring.completion().next().unwrap().result();
    bytes.truncate(usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result))?);
    Ok(bytes)
}

fn read_by_sendfile(file: &File, mut offset: u64, length: usize) -> io::Result<Vec<u8>> {
    let (mut copy, end) = (tempfile::tempfile()?, offset + length as u64);
    while let left @ 1.. = (end - offset) as usize
        && rustix::fs::sendfile(&copy, file, Some(&mut offset), left)? > 0
    {}
    let mut bytes = Vec::new();
    copy.rewind()?;
    copy.read_to_end(&mut bytes).map(|_| bytes)
}

/// The file must reach the end of the range. A child maps it, for a mapping that waits for the servers can lock its
/// process's address space, and this one must be able to start them.
fn read_by_mapping(file: File, offset: u64, length: usize) -> Result<Vec<u8>> {
    let (copy, mut command) = (tempfile::tempfile()?, Command::new("false"));
    command.stdin(file).stdout(copy.try_clone()?);
    // SAFETY: the child makes only system calls, and uses no descriptor once it has closed it.
    unsafe {
        command.pre_exec(move || {
            // Others wait for the ends of these pipes.
            libc::close_range(3, u32::MAX, 0);
            libc::_exit(copy_mapped_input(offset as usize, length).map_or_else(Errno::raw_os_error, |()| 0))
        })
    };
    let errno = command.status()?.code().context("the reader of a mapping was killed")?;
    ensure!(errno == 0, io::Error::from_raw_os_error(errno));
    Ok(read_once(&copy, 0, length)?)
}

/// Maps standard input, and copies a range of it to standard output.
fn copy_mapped_input(mut offset: usize, length: usize) -> Result<(), Errno> {
    let (end, errno) = (offset + length, || Errno::from_io_error(&io::Error::last_os_error()).unwrap());
    // SAFETY: the mapping is new.
    let start = unsafe { libc::mmap(ptr::null_mut(), end, libc::PROT_READ, libc::MAP_PRIVATE, 0, 0) };
    if start == libc::MAP_FAILED {
        return Err(errno());
    }
    while offset < end {
        // SAFETY: the range is mapped. The kernel does the touching, so a failed fault is an error and not a signal.
        let written = unsafe { libc::write(1, start.add(offset), end - offset) };
        offset += usize::try_from(written).map_err(|_| errno())?;
    }
    Ok(())
}

/// Takes or drops a lock of the open file description on the first bytes, and waits for it.
pub fn lock_range(file: &File, kind: i32) -> io::Result<()> {
    let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 8, l_pid: 0 };
    // SAFETY: the command takes a pointer to one `flock`.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLKW, &raw const lock) };
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
