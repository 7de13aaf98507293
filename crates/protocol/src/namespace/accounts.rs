//! Who uses how much, and where an inode is. The service answers both from tables that it keeps for the purpose.

use serde::{Deserialize, Serialize};

use crate::FileId;

/// Something that files are charged to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Account {
    /// All that this uid owns.
    User(u32),
    /// All that has this gid.
    Group(u32),
    /// All that lies below this directory, at any depth, without the directory itself.
    Directory(FileId),
}

/// What an account holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    /// The bytes of regular files, without holes and parity.
    pub bytes: u64,
    /// Inodes of every kind. One that has several names counts once.
    pub files: u64,
}

/// A kind of [`Account`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountKind {
    /// See [`Account::User`].
    User,
    /// See [`Account::Group`].
    Group,
    /// See [`Account::Directory`].
    Directory,
}

/// Reads a page of the accounts of one kind. Anyone but root gets only their own, their groups', and those of the
/// directories that they may read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetUsage {
    /// Which accounts.
    pub kind: AccountKind,
    /// The directory that is listed, before its subdirectories. Users and groups count over the whole file system.
    pub directory: FileId,
    /// Zero, or the last page's [`UsagePage::next`].
    pub from: u64,
}

/// The reply to [`GetUsage`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsagePage {
    /// The accounts.
    pub rows: Vec<UsageRow>,
    /// Where the next page begins, if there is one.
    pub next: Option<u64>,
    /// Whether the service is still counting the files that it had before, so that the amounts are too low.
    pub is_counting: bool,
}

/// One account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsageRow {
    /// Which one.
    pub account: Account,
    /// A subdirectory's name. Otherwise it is empty.
    pub name: Vec<u8>,
    /// What it holds.
    pub used: Amount,
    /// What a user has in the trash, which is part of no account.
    pub trashed: Amount,
}

/// Drops the counters, and has the service count again in the background. Only root may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recount;

/// For `fsck`: takes the check of the counters that has this random ticket a step further. Only root may ask.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckUsage(pub u64);

/// The reply to [`CheckUsage`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UsageCheck {
    /// Ask again.
    Running,
    /// Nothing can be checked until the count that is under way has ended.
    Counting,
    /// Nothing can be checked while the leader's disk is full.
    NoRoom,
    /// Every row has been checked.
    Done(Miscounts),
}

/// The rows of the counters that are wrong.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Miscounts {
    /// How many there are.
    pub count: u64,
    /// What is wrong with the first few.
    pub examples: Vec<String>,
}

/// Asks for the paths of an inode. Anyone but root gets only those that they could find by listing directories.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetPaths {
    /// The inode.
    pub id: FileId,
    /// The directory at which the paths begin. Names that are not below it are left out.
    pub directory: FileId,
    /// The default, or the last page's [`PathsPage::next`].
    pub from: (FileId, super::Cookie),
}

/// The reply to [`GetPaths`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathsPage {
    /// Relative paths. That of the directory itself is empty.
    pub paths: Vec<Vec<u8>>,
    /// Where the next page begins, if there is one.
    pub next: Option<(FileId, super::Cookie)>,
    /// The inode's link count, if it exists. One that is deleted may still be open, or in the trash.
    pub links: Option<u32>,
    /// See [`UsagePage::is_counting`]. Paths may be missing until then.
    pub is_counting: bool,
}
