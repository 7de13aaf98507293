//! A volume with no kernel, so that a fuzzer can ask it what any user of a mount can: by ioctl, and through the
//! layout attribute. The kernel passes those bytes on unread.

use std::sync::Arc;

use client::Client;
use fuser::{FileHandle, INodeNo, IoctlFlags, OpenFlags};
use protocol::FileId;

use crate::Options;
use crate::caller::last_request::Caller;
use crate::ops::ioctl::Ioctl;
use crate::volume::Volume;

const USER: Caller = Caller { thread: None, uid: Unmounted::UID, gid: 1000, previous: None };

/// One open file of an ordinary user. A call that would fail gives `None`.
pub struct Unmounted {
    volume: Arc<Volume>,
    node: INodeNo,
    file: FileHandle,
}

impl Unmounted {
    /// The user.
    pub const UID: u32 = 1000;

    /// Opens a file, with the flags of `open(2)`.
    pub async fn open(client: Client, file: FileId, flags: i32) -> Option<Self> {
        let volume = Arc::new(Volume::new(client, Default::default(), Options::default()));
        let node = INodeNo(file.0);
        let file = volume.open(&USER, node, OpenFlags(flags)).await.ok()?;
        Some(Self { volume, node, file })
    }

    /// Answers an ioctl on the file.
    pub async fn ioctl(&self, command: u32, input: &[u8]) -> Option<Vec<u8>> {
        let ioctl = Ioctl::new(self.node, self.file, IoctlFlags::empty(), command, input);
        self.volume.answer_guest(&USER, ioctl).await.ok()
    }

    /// Answers the control channel's ioctl on a directory.
    pub async fn control(&self, directory: FileId, input: &[u8]) -> Option<Vec<u8>> {
        self.volume.answer_control(&USER, INodeNo(directory.0), input).await.ok()
    }

    /// Writes an inode's layout attribute, and reads it back.
    pub async fn order_stripes(&self, inode: FileId, order: &[u8]) -> Option<Vec<u8>> {
        self.volume.order_stripes(&USER, inode, order).await.ok()?;
        self.volume.describe_stripes(&self.volume.client, inode).await.ok()
    }
}
