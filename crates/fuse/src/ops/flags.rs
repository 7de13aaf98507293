//! The ioctls behind `chattr` and `lsattr`. The only flag is the immutable one.

use fuser::{Errno, INodeNo};
use linux_raw_sys::general::{FS_IMMUTABLE_FL, FS_XFLAG_IMMUTABLE, fsxattr};
use linux_raw_sys::ioctl::{FS_IOC_FSGETXATTR, FS_IOC_FSSETXATTR, FS_IOC_GETFLAGS, FS_IOC_SETFLAGS};

use crate::caller::last_request::Caller;
use crate::failure::{Failure, Result};
use crate::nodes::file_of;
use crate::volume::Volume;

/// An ioctl on an inode's flags. Its argument is an integer or a `struct fsxattr`. Both begin with 32 bits of flags.
pub(crate) enum FlagsIoctl {
    Get {
        immutable_bit: u32,
        length: usize,
    },
    Set {
        is_immutable: bool,
    },
    /// It would set another flag, a project or an extent size.
    Unsupported,
}

impl FlagsIoctl {
    /// `room` is the length that the kernel wants back, which depends on its version.
    pub(crate) fn parse(command: u32, input: &[u8], room: u32) -> Option<Self> {
        let length = size_of::<fsxattr>().min(room as usize);
        let set = |immutable_bit| {
            let is_input = |&wish: &bool| input == argument(wish, immutable_bit, input.len());
            let wish = [false, true].into_iter().find(is_input);
            wish.map_or(Self::Unsupported, |is_immutable| Self::Set { is_immutable })
        };
        match command {
            FS_IOC_GETFLAGS => Some(Self::Get { immutable_bit: FS_IMMUTABLE_FL, length }),
            FS_IOC_FSGETXATTR => Some(Self::Get { immutable_bit: FS_XFLAG_IMMUTABLE, length }),
            FS_IOC_SETFLAGS => Some(set(FS_IMMUTABLE_FL)),
            FS_IOC_FSSETXATTR => Some(set(FS_XFLAG_IMMUTABLE)),
            _ => None,
        }
    }
}

fn argument(is_immutable: bool, immutable_bit: u32, length: usize) -> Vec<u8> {
    let mut bytes = if is_immutable { immutable_bit.to_ne_bytes().to_vec() } else { Vec::new() };
    bytes.resize(length, 0);
    bytes
}

impl Volume {
    pub(crate) async fn answer_flags(
        &self,
        caller: &Caller,
        node: INodeNo,
        ioctl: FlagsIoctl,
    ) -> Result<Vec<u8>> {
        match ioctl {
            FlagsIoctl::Get { immutable_bit, length } => {
                let inode =
                    self.reader_for(caller).describe(file_of(node)).await.map_err(Failure::of_inode)?;
                Ok(argument(inode.is_immutable(), immutable_bit, length))
            }
            FlagsIoctl::Set { is_immutable } => {
                self.client_for(caller)
                    .set_immutable(file_of(node), is_immutable)
                    .await
                    .map_err(Failure::of_inode)?;
                Ok(Vec::new())
            }
            FlagsIoctl::Unsupported => Err(Errno::EOPNOTSUPP.into()),
        }
    }
}
