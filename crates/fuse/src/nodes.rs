//! How the kernel's node ids stand for files.

use client::namespace::Attributes;
use fuser::INodeNo;
use protocol::FileId;

use crate::confinement::top;

/// What a name leads to.
pub(crate) struct Found {
    pub node: INodeNo,
    pub attributes: Attributes,
}

/// The file that a kernel inode stands for. Only the mount's hidden nodes have higher bits.
pub(crate) fn file_of(node: INodeNo) -> FileId {
    match INodeNo(node.0 & ((1 << FileId::BITS) - 1)) {
        INodeNo::ROOT => top(),
        INodeNo(id) => FileId(id),
    }
}

pub(crate) fn node_of(file: FileId) -> INodeNo {
    if file == top() { INodeNo::ROOT } else { INodeNo(file.0) }
}
