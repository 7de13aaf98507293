//! One machine's disk: directories of files, a capacity, and what a power loss does to names.
//!
//! Changes to a directory's names reach the disk in order, but only its own sync says how many have:
//! syncing a file does not make its name durable. Nor does syncing a name save a file that was never synced itself.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Weak;

use libc::{EIO, ENOSPC};

use crate::disk::Lock;
use crate::file::File;
use crate::{Dice, Node};

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Inode(u64);

type Names = BTreeMap<String, Inode>;

/// The contents of a disk.
#[derive(Clone, Default)]
pub struct Image {
    directories: BTreeMap<PathBuf, Directory>,
    files: BTreeMap<Inode, File>,
    last: Inode,
}

#[derive(Clone, Default)]
struct Directory {
    names: Names,
    /// What the names have been since the last sync.
    former: Vec<Names>,
}

impl Image {
    fn lose_power(&mut self, dice: &Dice) {
        for Directory { names, former } in self.directories.values_mut() {
            former.push(names.clone());
            *names = dice.pick(&std::mem::take(former));
            names.retain(|_, inode| self.files[inode].has_been_synced || dice.chance(0.5));
        }
        self.forget_nameless(&BTreeMap::new());
        self.files.values_mut().for_each(|file| file.tear(dice));
    }

    fn forget_nameless(&mut self, open: &BTreeMap<Inode, u32>) {
        let all_names = self.directories.values().flat_map(|it| it.former.iter().chain([&it.names]));
        let named: BTreeSet<_> = all_names.flat_map(Names::values).collect();
        self.files.retain(|inode, _| named.contains(inode) || open.contains_key(inode));
    }

    fn paths(&self) -> impl Iterator<Item = (String, Inode)> {
        self.directories.iter().flat_map(|(path, directory)| {
            directory.names.iter().map(|(name, &inode)| (path.join(name).display().to_string(), inode))
        })
    }
}

pub(crate) struct Drive {
    dice: Dice,
    image: Image,
    /// How many handles each open file has.
    open: BTreeMap<Inode, u32>,
    /// Who has each open directory.
    pub(crate) locks: BTreeMap<PathBuf, Weak<Lock>>,
    pub(crate) capacity: u64,
    /// What other programs keep on it.
    pub(crate) foreign_bytes: u64,
    /// The share of writes and syncs that fail.
    pub(crate) failing: f64,
    /// The files that one of those has struck since they were last written.
    struck: BTreeSet<Inode>,
    /// The error with which opening any file fails.
    pub(crate) open_error: Option<i32>,
    pub(crate) bytes_read: u64,
    pub(crate) syncs: u64,
    /// See [`Node::set_ordered`].
    pub(crate) is_ordered: bool,
}

impl Drive {
    pub(crate) fn new(dice: Dice) -> Self {
        let (open, locks) = Default::default();
        Self {
            is_ordered: dice.chance(0.5),
            syncs: 0,
            dice,
            image: Image::default(),
            open,
            locks,
            capacity: Node::DEFAULT_CAPACITY,
            foreign_bytes: 0,
            failing: 0.0,
            struck: BTreeSet::new(),
            open_error: None,
            bytes_read: 0,
        }
    }

    pub(crate) fn list(&mut self, directory: &Path) -> Vec<String> {
        self.directory(directory).names.keys().cloned().collect()
    }

    pub(crate) fn open(&mut self, directory: &Path, name: &str) -> Inode {
        let inode = self.directory(directory).names.get(name).copied().unwrap_or_else(|| {
            self.image.last.0 += 1;
            let inode = self.image.last;
            self.change_names(directory).insert(name.to_owned(), inode);
            inode
        });
        self.file(inode);
        *self.open.entry(inode).or_default() += 1;
        inode
    }

    pub(crate) fn close(&mut self, inode: Inode) {
        if let Some(handles @ 2..) = self.open.remove(&inode) {
            self.open.insert(inode, handles - 1);
        }
    }

    /// With no new name, removes the file.
    pub(crate) fn rename(&mut self, directory: &Path, from: &str, to: Option<&str>) -> io::Result<()> {
        let names = self.change_names(directory);
        let inode = names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        names.extend(to.map(|name| (name.to_owned(), inode)));
        Ok(())
    }

    pub(crate) fn sync_names(&mut self, directory: &Path) -> io::Result<()> {
        self.survive()?;
        self.directory(directory).former.clear();
        self.image.forget_nameless(&self.open);
        Ok(())
    }

    pub(crate) fn file(&mut self, inode: Inode) -> &mut File {
        self.image.files.entry(inode).or_default()
    }

    pub(crate) fn read(&mut self, inode: Inode, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let file = self.file(inode);
        if !file.is_readable(offset..offset.saturating_add(buffer.len() as u64).min(file.length())) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let length = file.read(offset, buffer);
        self.bytes_read += length as u64;
        Ok(length)
    }

    /// A write that fails may have been made in part.
    pub(crate) fn write(&mut self, inode: Inode, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let growth = self.file(inode).growth(offset..offset + bytes.len() as u64);
        if growth > 0 && self.capacity != Node::DEFAULT_CAPACITY && self.used() + growth > self.capacity {
            return Err(io::Error::from_raw_os_error(ENOSPC));
        }
        if !self.file(inode).is_writable(offset..offset + bytes.len() as u64) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let outcome = self.survive();
        let written = if outcome.is_ok() { bytes.len() } else { self.dice.range(0..=bytes.len()) };
        self.file(inode).write(offset, &bytes[..written]);
        match outcome {
            Ok(()) => self.struck.remove(&inode),
            Err(_) => self.struck.insert(inode),
        };
        outcome
    }

    /// A sync that fails loses what it likes, and a second one would not say so.
    pub(crate) fn sync(&mut self, inode: Inode) -> io::Result<()> {
        self.syncs += 1;
        let (outcome, dice) = (self.survive(), self.dice.clone());
        match outcome {
            Ok(()) => self.file(inode).sync(),
            Err(_) => {
                self.struck.insert(inode);
                self.file(inode).tear(&dice);
            }
        }
        outcome
    }

    pub(crate) fn used(&self) -> u64 {
        let named = self.image.directories.values().flat_map(|directory| directory.names.values());
        let kept: BTreeSet<_> = named.chain(self.open.keys()).collect();
        let files = kept.into_iter().filter_map(|inode| self.image.files.get(inode));
        self.foreign_bytes + files.map(File::allocated).sum::<u64>()
    }

    pub(crate) fn files(&self) -> Vec<(String, u64)> {
        self.image.paths().map(|(path, inode)| (path, self.image.files[&inode].allocated())).collect()
    }

    pub(crate) fn rot(&mut self, eligible: impl Fn(&str) -> bool) -> Option<(String, u64)> {
        let (path, inode) = self.pick_file(eligible)?;
        Some((path, self.image.files.get_mut(&inode)?.rot(&self.dice)?))
    }

    pub(crate) fn make_random_block_unreadable(
        &mut self,
        eligible: impl Fn(&str) -> bool,
    ) -> Option<(String, u64)> {
        let (path, inode) = self.pick_file(eligible)?;
        let file = self.image.files.get_mut(&inode)?;
        let offset = file.pick_block(&self.dice)?;
        file.make_unreadable(offset).then_some((path, offset))
    }

    pub(crate) fn make_unreadable(&mut self, path: &str, offset: u64) -> bool {
        let found = self.image.paths().find(|(candidate, _)| candidate == path);
        found.is_some_and(|(_, inode)| self.file(inode).make_unreadable(offset))
    }

    pub(crate) fn overwrite_block(&mut self, path: &str, offset: u64, bytes: &[u8; host::BLOCK]) {
        let found = self.image.paths().find(|(candidate, _)| candidate == path);
        self.file(found.expect("there is such a file").1).overwrite_block(offset, bytes);
    }

    pub(crate) fn is_struck(&self, path: &str) -> bool {
        self.image.paths().any(|(candidate, inode)| candidate == path && self.struck.contains(&inode))
    }

    pub(crate) fn unreadable_blocks(&self) -> Vec<(String, u64)> {
        let of_file = |(path, inode): (String, Inode)| {
            self.image.files[&inode].unreadable_offsets().map(move |offset| (path.clone(), offset))
        };
        self.image.paths().flat_map(of_file).collect()
    }

    pub(crate) fn contents(&self, path: &str) -> Option<Vec<u8>> {
        let (_, inode) = self.image.paths().find(|(candidate, _)| candidate == path)?;
        let file = &self.image.files[&inode];
        let mut bytes = vec![0; file.length() as usize];
        file.read(0, &mut bytes);
        Some(bytes)
    }

    fn pick_file(&self, eligible: impl Fn(&str) -> bool) -> Option<(String, Inode)> {
        let holds_data = |inode: &Inode| self.image.files[inode].allocated() > 0;
        let files: Vec<_> =
            self.image.paths().filter(|(path, inode)| eligible(path) && holds_data(inode)).collect();
        (!files.is_empty()).then(|| self.dice.pick(&files))
    }

    pub(crate) fn lose_power(&mut self) {
        self.image.lose_power(&self.dice);
    }

    pub(crate) fn snapshot(&self) -> Image {
        let mut image = self.image.clone();
        image.lose_power(&self.dice);
        image
    }

    pub(crate) fn restore(&mut self, image: Image) {
        // Inodes are never used twice, for the dead process may not yet have closed its files.
        self.image = Image { last: self.image.last.max(image.last), ..image };
    }

    pub(crate) fn copy_in_place(&mut self) {
        self.image.files.values_mut().for_each(|file| file.born += 1);
    }

    /// Swaps one directory, and those below it, for their state in a copy.
    pub(crate) fn restore_directory(&mut self, image: &Image, path: &Path) {
        let mut live = self.image.clone();
        live.directories.retain(|other, _| !other.starts_with(path));
        for (other, directory) in image.directories.iter().filter(|(other, _)| other.starts_with(path)) {
            live.files.extend(directory.names.values().map(|inode| (*inode, image.files[inode].clone())));
            live.directories.insert(other.clone(), directory.clone());
        }
        live.lose_power(&self.dice);
        self.restore(live);
    }

    fn survive(&self) -> io::Result<()> {
        if self.dice.chance(self.failing) { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }

    fn directory(&mut self, path: &Path) -> &mut Directory {
        self.image.directories.entry(path.to_owned()).or_default()
    }

    fn change_names(&mut self, path: &Path) -> &mut Names {
        let directory = self.directory(path);
        directory.former.push(directory.names.clone());
        &mut directory.names
    }
}
