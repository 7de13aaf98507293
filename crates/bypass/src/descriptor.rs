//! Recognizes a descriptor on a mount, and puts questions to the mount through it.

use std::ffi::CStr;
use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use layout::Layout;
use protocol::ServerId;
use protocol::guest::{
    self, AfterAppend, LARGE_BUFFER, Obstacle, Question, Right, SMALL_BUFFER, Shift, Told, Transfer,
};
use protocol::position::SignedPosition;
use protocol::{Group, GroupId, wire};
use rustix::fs::{AtFlags, CWD, FileType, SeekFrom, StatxFlags, fdatasync, makedev, seek, statfs, statx};
use rustix::io::{Errno, ReadWriteFlags};
use transport::Credential;

use crate::Extent;
use crate::tally::Tally;

pub(crate) type Pass = protocol::guest::Pass<Credential>;

/// How many groups are asked for at a time. Fewer may fit in the answer.
const GROUPS: usize = 256;

/// A mount has a nameless device, or a loop device.
const MAJORS: [u32; 2] = [0, 7];

/// The last device that proved to be some other file system.
static FOREIGN: AtomicU64 = AtomicU64::new(u64::MAX);

/// The longest path of the form `../../`, with its NUL.
static WAY_UP: [u8; libc::PATH_MAX as usize] = {
    let (mut path, mut at) = ([0; libc::PATH_MAX as usize], 0);
    while at < path.len() - 1 {
        path[at] = b"../"[at % 3];
        at += 1;
    }
    path
};

/// An open file that may be on a mount.
pub(crate) struct Descriptor<'a> {
    pub(crate) fd: BorrowedFd<'a>,
    device: u64,
    cached_size: u64,
}

/// The layout of a file on a mount.
pub fn layout_of(fd: BorrowedFd) -> Option<Layout> {
    Descriptor::recognize(fd)?.layout()
}

/// Whether a descriptor is on a mount that would read far ahead of it.
pub(crate) fn mount_reads_ahead(fd: BorrowedFd) -> bool {
    Descriptor::recognize(fd).is_some_and(|descriptor| descriptor.ask(&Question::ReadsAhead).is_some())
}

/// Waits for all buffered writes of the mount that a file or directory is on, if it is on one.
pub fn sync_mount(fd: BorrowedFd) -> io::Result<()> {
    let descriptor = Descriptor::recognize(fd).or_else(|| Descriptor::of_kind(fd, FileType::Directory));
    descriptor
        .filter(Descriptor::is_of_mount)
        .map_or(Ok(()), |it| Ok(it.try_ask(&Question::SyncAll).map(drop)?))
}

/// Waits for a file's buffered writes, if it is on a mount. If it fails, the next `fsync` still does.
pub fn sync_file(fd: BorrowedFd) -> io::Result<()> {
    let Some(descriptor) = Descriptor::recognize(fd).filter(Descriptor::is_of_mount) else { return Ok(()) };
    descriptor.try_ask(&Question::Drain)?;
    Ok(fdatasync(fd)?)
}

/// Corrects the position after an append, if the file is on a mount. It is safe in a signal handler, but may change `errno`.
///
/// # Errors
/// If the mount has died, so that the position may be wrong.
pub fn seek_past_append(fd: BorrowedFd) -> io::Result<()> {
    let Some(descriptor) = Descriptor::recognize(fd) else { return Ok(()) };
    // SAFETY: no memory is involved.
    let failure = match unsafe { libc::ioctl(fd.as_raw_fd(), AfterAppend::IOCTL as _, 0usize) } {
        0 => seek(fd, SeekFrom::Data(AfterAppend::CUE)).err(),
        _ => Errno::from_io_error(&io::Error::last_os_error()),
    };
    match failure {
        Some(dead @ (Errno::NOTCONN | Errno::CONNABORTED)) => return Err(dead.into()),
        Some(Errno::NOTTY) => FOREIGN.store(descriptor.device, Relaxed),
        // The position was right, or another has moved it since.
        _ => {}
    }
    Ok(())
}

/// Has a mount correct the kernel's path for the working directory, in case it has missed the recall for a move. Fails
/// if another node has removed the directory, for which there is no recall.
///
/// The mount does that for each directory that a path passes through. So this walks up to the top of the mount, or to
/// the first directory that the caller may not search.
pub fn follow_moves() -> io::Result<()> {
    // It walks by ever longer paths, because any descriptor that it opened would be one of the program's.
    let kept = |path: &CStr| {
        let kept = statx(CWD, path, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        Ok::<_, Errno>(((kept.stx_dev_major, kept.stx_dev_minor), kept.stx_ino))
    };
    let Ok((device, mut below)) = kept(c"") else { return Ok(()) };
    let mut walk = || {
        if !MAJORS.contains(&device.0) || statfs(c".")?.f_type != libc::FUSE_SUPER_MAGIC {
            return Ok(());
        }
        for start in (0..WAY_UP.len() - 1).step_by(3).rev() {
            let (its_device, inode) =
                kept(CStr::from_bytes_with_nul(&WAY_UP[start..]).map_err(|_| Errno::INVAL)?)?;
            if its_device != device || std::mem::replace(&mut below, inode) == inode {
                break;
            }
        }
        Ok(())
    };
    match walk() {
        Err(Errno::ACCESS) => Ok(()),
        // The directory has been removed.
        Err(Errno::STALE) => Err(Errno::NOENT.into()),
        outcome => Ok(outcome?),
    }
}

/// Writes an extent through the kernel, and past any buffer, so that it is on disk as after a direct write.
///
/// # Safety
/// The extent's memory must be there to be read.
pub unsafe fn write_durably(fd: BorrowedFd, extent: Extent) -> io::Result<()> {
    let mut done = 0;
    while done < extent.len {
        // SAFETY: the caller's promise.
        let rest = unsafe { std::slice::from_raw_parts(extent.base.add(done), extent.len - done) };
        // The kernel would take the highest offset for the file position.
        let offset = extent.offset.saturating_add(done as u64).min(u64::MAX - 1);
        match rustix::io::pwritev2(fd, &[IoSlice::new(rest)], offset, ReadWriteFlags::DSYNC) {
            Ok(0) => return Err(Errno::IO.into()),
            Err(Errno::INTR) => {}
            written => done += written?,
        }
    }
    Ok(())
}

impl<'a> Descriptor<'a> {
    /// Rules out nearly everything but a mount's regular files with one system call, which no file system is asked about.
    pub(crate) fn recognize(fd: BorrowedFd<'a>) -> Option<Self> {
        Self::of_kind(fd, FileType::RegularFile)
    }

    fn of_kind(fd: BorrowedFd<'a>, kind: FileType) -> Option<Self> {
        let (flags, wanted) =
            (AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE | StatxFlags::SIZE);
        let cached = statx(fd, c"", flags, wanted).ok()?;
        let device = makedev(cached.stx_dev_major, cached.stx_dev_minor);
        let may_be_fuse = MAJORS.contains(&cached.stx_dev_major) && device != FOREIGN.load(Relaxed);
        let is_wanted = FileType::from_raw_mode(cached.stx_mode.into()) == kind && may_be_fuse;
        is_wanted.then_some(Self { fd, device, cached_size: cached.stx_size })
    }

    /// One whose process has died or that has been evicted counts, so that a sync fails there.
    pub(crate) fn is_of_mount(&self) -> bool {
        matches!(
            self.try_ask(&Question::Hello),
            Ok(_) | Err(Errno::NOTCONN | Errno::CONNABORTED | Errno::SHUTDOWN)
        )
    }

    /// The size that the kernel believed in when the call began.
    pub(crate) fn cached_size(&self) -> u64 {
        self.cached_size
    }

    pub(crate) fn pass(&self, right: Right) -> Option<Pass> {
        self.try_pass(right).ok()
    }

    /// The same, with the reason why there is none.
    pub(crate) fn try_pass(&self, right: Right) -> Result<Pass, Errno> {
        let Told::Pass(pass) = self.try_ask(&Question::Pass(right))? else { return Err(Errno::NOTTY) };
        Ok(pass)
    }

    pub(crate) fn begin(&self, call: Transfer) -> Option<Pass> {
        let Told::Pass(pass) = self.ask(&Question::Begin(call))? else { return None };
        Some(pass)
    }

    /// Moves the file position to `to` if it is at `from`, in one step for all who share it. Returns whether it did.
    pub(crate) fn shift(&self, proposal: fn(Shift) -> Question, from: u64, to: u64) -> bool {
        let descriptor = self.fd.as_raw_fd();
        // SAFETY: no memory is involved.
        let cue = || unsafe { libc::lseek(descriptor, Shift::CUE, libc::SEEK_DATA) };
        self.ask(&proposal(Shift { descriptor, from, to })).is_some() && cue() >= 0
    }

    pub(crate) fn layout(&self) -> Option<Layout> {
        let mut groups = Vec::new();
        loop {
            let Told::Layout(page) = self.ask(&Question::Layout(groups.len() as u32))? else { return None };
            if page.groups.is_empty() {
                return Some(Layout { groups, ..page }).filter(|layout| layout.check().is_ok());
            }
            groups.extend(page.groups);
        }
    }

    pub(crate) fn groups(&self, wanted: &[GroupId]) -> Option<Vec<Group>> {
        let mut groups = Vec::new();
        while groups.len() < wanted.len() {
            let next = wanted[groups.len()..].iter().copied().take(GROUPS).collect();
            match self.ask(&Question::Groups(next))? {
                Told::Groups(more) if !more.is_empty() => groups.extend(more),
                _ => return None,
            }
        }
        Some(groups)
    }

    /// A group of which no member answers, as the mount knows it.
    pub(crate) fn deserted(&self, group: GroupId) -> Option<Group> {
        let Told::Groups(mut groups) = self.ask(&Question::Deserted(group))? else { return None };
        groups.pop()
    }

    /// Has the mount note that the file may reach as far as `end`.
    pub(crate) fn widen(&self, end: u64) -> io::Result<()> {
        Ok(self.try_ask(&Question::Widen(end)).map(drop)?)
    }

    /// Returns where the file ends, if that cut any extent short.
    ///
    /// # Safety
    /// Each extent's memory must be there to be written.
    pub(crate) unsafe fn read_through_kernel(&self, extents: &[Extent]) -> io::Result<Option<u64>> {
        let mut end = None;
        for extent in extents.iter().filter(|extent| extent.len > 0) {
            if end.is_some_and(|end| end <= extent.offset) {
                continue;
            }
            // SAFETY: the caller's promise.
            let mut rest = unsafe { std::slice::from_raw_parts_mut(extent.base, extent.len) };
            while !rest.is_empty() {
                let offset = extent.end() - rest.len() as u64;
                if !crate::catch_up_size(self.fd, Some(offset)) {
                    return Err(Errno::IO.into());
                }
                match rustix::io::pread(self.fd, &mut *rest, offset)? {
                    0 => {
                        end = Some(offset.min(end.unwrap_or(u64::MAX)));
                        break;
                    }
                    read => rest = &mut rest[read..],
                }
            }
        }
        Ok(end)
    }

    /// Mappings, `copy_file_range` and asynchronous reads stop at the size that the kernel believes in.
    pub(crate) fn note_growth(&self, last: u64) {
        self.ask(&Question::Grown { last });
    }

    /// Has the mount log the first obstacle that this process meets. It allocates nothing.
    pub(crate) fn report_obstacle(&self, obstacle: Obstacle) {
        static REPORTER: AtomicU32 = AtomicU32::new(0);
        let process = std::process::id();
        if REPORTER.swap(process, Relaxed) != process && self.ask(&Question::Hindered(obstacle)).is_none() {
            REPORTER.store(0, Relaxed);
        }
    }

    /// Tells the mount of the tally, if that is due.
    pub(crate) fn report(&self, tally: &Tally) {
        if let Some(transfers) = tally.take_due() {
            self.ask(&Question::Transferred(transfers));
        }
    }

    /// Leaves the positions with the mount for the next `fsync`, which comes at once on a descriptor with `O_DSYNC`.
    pub(crate) fn note_exposed(&self, positions: &[(ServerId, SignedPosition)]) -> io::Result<()> {
        const PER_QUESTION: usize = LARGE_BUFFER / 64;
        positions.chunks(PER_QUESTION).for_each(|some| self.tell(&Question::Exposed(some.to_vec())));
        if !positions.is_empty() && rustix::fs::fcntl_getfl(self.fd)?.bits() & libc::O_DSYNC as u32 != 0 {
            rustix::fs::fdatasync(self.fd)?;
        }
        Ok(())
    }

    /// Has the open file's `fsync` fail too, as after a write through the kernel.
    pub(crate) fn note_failure(&self, extent: &Extent, error: &io::Error, is_at_position: bool) {
        let errno = error.raw_os_error().unwrap_or(libc::EIO);
        self.tell(&Question::Failed { range: extent.offset..extent.end(), errno, is_at_position });
    }

    /// Only a mount that has died or been evicted does not listen, and then every later call on the file fails.
    pub(crate) fn tell(&self, news: &Question) {
        self.ask(news);
    }

    pub(crate) fn ask(&self, question: &Question) -> Option<Told<Credential>> {
        self.try_ask(question).ok()
    }

    /// A short question with a plain answer allocates nothing, so it is safe in a signal handler.
    fn try_ask(&self, question: &Question) -> Result<Told<Credential>, Errno> {
        let told = match self.ioctl(question, &mut [0; SMALL_BUFFER]) {
            Err(Errno::RANGE) => self.ioctl(question, &mut vec![0; LARGE_BUFFER]),
            told => told,
        };
        if matches!(told, Err(Errno::NOTTY)) {
            FOREIGN.store(self.device, Relaxed);
        }
        told?.ok_or(Errno::NOTTY)
    }

    /// `None` if the answer makes no sense.
    fn ioctl(&self, question: &Question, buffer: &mut [u8]) -> Result<Option<Told<Credential>>, Errno> {
        let room = buffer.len();
        postcard::to_slice(question, buffer).map_err(|_| Errno::RANGE)?;
        // SAFETY: the buffer has the size that the command declares.
        let length =
            unsafe { libc::ioctl(self.fd.as_raw_fd(), guest::ioctl(room) as _, buffer.as_mut_ptr()) };
        let failure = |_| Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO);
        let told = buffer.get(..length.try_into().map_err(failure)?);
        Ok(told.and_then(|told| wire::decode(told).ok()))
    }
}
