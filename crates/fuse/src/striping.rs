//! Reading and choosing layouts through a path inside a mount, with no cluster key.
//!
//! Both go through one virtual extended attribute, and the service checks what it sets as it checks any change.
//! [`get`] and [`set`] run in the asking process, and `ops/control.rs` answers them.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use layout::{Code, GroupId};
use protocol::ServerId;
use rustix::fs::{Mode, XattrFlags};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::pinned::Pinned;

pub use client::namespace::Striping;

pub(crate) const LAYOUT: &str = "stripeline.layout";

/// One byte, which is 1 if the mount buffers writes where that has been chosen.
pub(crate) const MAY_BUFFER: &str = "stripeline.may_buffer";

/// The kernel's limit on an extended attribute.
const MAX_VALUE: usize = 64 << 10;

/// How a path is striped.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stripes {
    /// A file's layout.
    File(FileStripes),
    /// What a directory gives to new files.
    Directory(Striping),
}

/// A file's layout, down to its servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileStripes {
    /// The erasure code.
    pub code: Code,
    /// That of the first chunk, if it differs.
    pub first_code: Option<Code>,
    /// The stripe unit, in bytes.
    pub unit: u32,
    /// The chunk size, in bytes.
    pub chunk: u32,
    /// That of the chunks after the first few, if it differs.
    pub large_chunk: Option<u32>,
    /// Whether every mount buffers writes to it.
    pub buffered: bool,
    /// Whether it may be written behind.
    pub takes_claims: bool,
    /// Each group's members, by seat, as positions in `servers`. With their ids, 300 groups of 16+4 would not fit in an
    /// extended attribute.
    pub groups: BTreeMap<GroupId, Vec<usize>>,
    /// Where each server listens. There are as many as the stripe count.
    pub servers: BTreeMap<ServerId, String>,
}

/// What a mount does with the writes to a file that has no setting of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MountWrites {
    /// It stores every file's at once, because `syncfs` does not reach it.
    UnreachedBySync,
    /// It writes streams behind.
    Behind,
    /// It stores them at once.
    Synchronous,
    /// It buffers every file's under permits.
    Buffered,
}

/// What is written to a directory's attribute.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Sets what it gives to new files.
    Default(Striping),
    /// Creates an empty file in it.
    Create {
        /// The file's name.
        name: Vec<u8>,
        /// Its permission bits, unless the directory has a default ACL.
        mode: u16,
        /// Its layout.
        striping: Striping,
    },
    /// Starts the job with this number: see [`crate::recoding`].
    Recode(u64, client::namespace::Recode),
}

/// Asks the mount how a file or directory is striped.
pub fn get(path: &Path) -> Result<Stripes, Error> {
    read_attribute(path, LAYOUT)
}

/// Reads one of the mount's virtual attributes.
pub(crate) fn read_attribute<T: DeserializeOwned>(path: &Path, name: &str) -> Result<T, Error> {
    let (pinned, mut value) = (Pinned::open(path)?, vec![0; MAX_VALUE]);
    let length =
        rustix::fs::getxattr(pinned.path(), name, &mut value[..]).map_err(|errno| explain(path, errno))?;
    postcard::from_bytes(&value[..length]).map_err(|_| Error::Foreign(path.to_owned()))
}

/// Asks the mount how it treats writes.
pub fn mount_writes(path: &Path) -> Result<MountWrites, Error> {
    read_attribute(path, MAY_BUFFER)
}

/// Sets a directory's default, or creates an empty file with this layout.
pub fn set(path: &Path, striping: Striping) -> Result<(), Error> {
    let (directory, order) = match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) if !path.is_dir() => {
            let (name, mode) = (name.as_bytes().to_vec(), 0o666 & !umask());
            (parent.join("."), Order::Create { name, mode, striping })
        }
        _ => (path.to_owned(), Order::Default(striping)),
    };
    send(&Pinned::open(&directory)?, &order).map_err(|errno| explain(path, errno))
}

pub(crate) fn send(directory: &Pinned, order: &Order) -> Result<(), Errno> {
    rustix::fs::setxattr(directory.path(), LAYOUT, &encode(order), XattrFlags::empty())
}

fn umask() -> u16 {
    let mask = rustix::process::umask(Mode::from_bits_retain(0o077));
    rustix::process::umask(mask);
    mask.bits() as u16
}

pub(crate) fn explain(path: &Path, errno: Errno) -> Error {
    let path = path.to_owned();
    match errno {
        Errno::OPNOTSUPP | Errno::NODATA => Error::Foreign(path),
        Errno::EXIST => Error::Exists(path),
        Errno::INVAL => Error::Impossible(path),
        _ => Error::Path(path, errno.into()),
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}
