//! Turns the client's results into the kernel's replies.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::time::{Duration, SystemTime};

use client::namespace::{Attributes, Capacity, Entry, Kind, Lock, LockMode, MAX_NAME};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, LockType, PollEvents, ReplyAttr,
    ReplyCopyFileRange, ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyIoctl,
    ReplyLock, ReplyLseek, ReplyOpen, ReplyPoll, ReplyStatfs, ReplyWrite, ReplyXattr,
};

use crate::kernel::aliases::HIDDEN_DIRECTORY;
use crate::kernel::release_barrier::OpenDirectory;
use crate::nodes::Found;
use crate::ops::io::Loaned;

/// How long the kernel may trust a name or attributes.
const NEVER: &Duration = &Duration::ZERO;
const A_YEAR: &Duration = &Duration::from_secs(365 * 24 * 3600);

/// File ids are never reused.
const GENERATION: Generation = Generation(0);

/// No page cache, and writes inside the file need not take turns.
const OPEN_FLAGS: FopenFlags = FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES);

/// The size of call that `cp` and language runtimes are advised to make.
const GOOD_CALL: u32 = 1 << 20;

/// The way back to the kernel for a request that yields a `T`.
pub(crate) trait Reply<T>: Send + 'static {
    fn send(self, outcome: Result<T, Errno>);
}

/// Implements [`Reply`] from what to do on success.
macro_rules! reply {
    ($kind:ty, $yields:ty, |$reply:pat_param, $value:pat_param| $send:expr) => {
        impl Reply<$yields> for $kind {
            fn send(self, outcome: Result<$yields, Errno>) {
                match (self, outcome) {
                    ($reply, Ok($value)) => $send,
                    (reply, Err(errno)) => reply.error(errno),
                }
            }
        }
    };
}

reply!(ReplyEmpty, (), |reply, ()| reply.ok());
reply!(ReplyData, Vec<u8>, |reply, bytes| reply.data(&bytes));
reply!(ReplyData, Loaned, |reply, read| reply.data_vectored(&read.slices()));
reply!(ReplyIoctl, Vec<u8>, |reply, bytes| reply.ioctl(bytes.len() as i32, &bytes));
reply!(ReplyWrite, u32, |reply, length| reply.written(length));
reply!(ReplyCopyFileRange, u64, |reply, length| reply.copied(length));
reply!(ReplyLseek, u64, |reply, position| reply.offset(position));
reply!(ReplyPoll, PollEvents, |reply, ready| reply.poll(ready));
reply!(ReplyOpen, (FileHandle, FopenFlags), |reply, (file, flags)| reply.opened(file, OPEN_FLAGS | flags));
reply!(ReplyOpen, OpenDirectory, |reply, OpenDirectory(handle)| reply.opened(handle, FopenFlags::empty()));
reply!(ReplyAttr, Attributes, |reply, attributes| reply.attr(NEVER, &kernel_attributes(&attributes)));

reply!(ReplyEntry, Found, |reply, found| {
    let name_holds = if found.node == HIDDEN_DIRECTORY { A_YEAR } else { NEVER };
    reply.entry_with_ttls(NEVER, name_holds, &entry(&found), GENERATION)
});

reply!(ReplyAttr, (Duration, Attributes), |reply, (lifetime, attributes)| reply
    .attr(&lifetime, &kernel_attributes(&attributes)));
reply!(ReplyEntry, (Duration, Found), |reply, (lifetime, found)| reply.entry_with_ttls(
    &lifetime,
    NEVER,
    &entry(&found),
    GENERATION
));

reply!(ReplyCreate, (Found, FileHandle), |reply, (found, file)| {
    reply.created(NEVER, &entry(&found), GENERATION, file, OPEN_FLAGS)
});

reply!(ReplyDirectory, Vec<Entry>, |mut reply, entries| {
    for Entry { name, id, kind, cookie } in entries {
        let is_full = reply.add(INodeNo(id.0), cookie.0, file_type(kind), OsStr::from_bytes(&name));
        if is_full {
            break;
        }
    }
    reply.ok()
});

reply!(ReplyLock, Option<Lock>, |reply, obstacle| match obstacle {
    None => reply.locked(0, 0, LockType::Unlock, 0),
    Some(Lock { mode, range, pid, .. }) => {
        let kind = if mode == LockMode::Shared { LockType::Read } else { LockType::Write };
        reply.locked(*range.start(), (*range.end()).min(i64::MAX as u64), kind, pid)
    }
});

reply!(ReplyStatfs, Capacity, |reply, Capacity { total, unused, free, files }| {
    // A file needs no inode set aside, so as many can be made as there are free blocks.
    let (blocks, free) = (total / 4096, free / 4096);
    reply.statfs(blocks, unused / 4096, free, files + free, free, GOOD_CALL, MAX_NAME as u32, 4096)
});

/// A value, and the room that the caller has for it. A caller with none wants to know its size.
pub(crate) struct Xattr(pub Vec<u8>, pub u32);

reply!(ReplyXattr, Xattr, |reply, Xattr(value, room)| match room as usize {
    0 => reply.size(value.len() as u32),
    room if room < value.len() => reply.error(Errno::ERANGE),
    _ => reply.data(&value),
});

/// `fuser` takes an entry's node id from its inode number. Applications never see that one, for the kernel
/// asks again before each `stat`.
fn entry(found: &Found) -> FileAttr {
    FileAttr { ino: found.node, ..kernel_attributes(&found.attributes) }
}

fn kernel_attributes(attributes: &Attributes) -> FileAttr {
    FileAttr {
        ino: INodeNo(attributes.id.0),
        size: attributes.size,
        blocks: attributes.allocated.unwrap_or(u64::MAX).min(attributes.size).div_ceil(512),
        atime: attributes.atime.into(),
        mtime: attributes.mtime.into(),
        ctime: attributes.ctime.into(),
        crtime: SystemTime::UNIX_EPOCH,
        kind: file_type(attributes.kind),
        perm: attributes.mode,
        nlink: attributes.links,
        uid: attributes.uid,
        gid: attributes.gid,
        rdev: attributes.device,
        blksize: if attributes.kind == Kind::File { GOOD_CALL } else { 4096 },
        flags: 0,
    }
}

fn file_type(kind: Kind) -> FileType {
    match kind {
        Kind::File => FileType::RegularFile,
        Kind::Directory => FileType::Directory,
        Kind::Symlink => FileType::Symlink,
        Kind::Fifo => FileType::NamedPipe,
        Kind::Socket => FileType::Socket,
        Kind::CharDevice => FileType::CharDevice,
        Kind::BlockDevice => FileType::BlockDevice,
    }
}
