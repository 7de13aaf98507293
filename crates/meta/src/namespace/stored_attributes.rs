//! How an inode's row holds its [`Attributes`]. The type that clients see can gain fields, and the rows stay as they are.

use protocol::FileId;
use protocol::namespace::{Attributes, InodeFlags, Kind, Time};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
struct StoredAttributes {
    id: FileId,
    kind: Kind,
    /// The flags are the upper half. Integers are stored as varints, so a row from format 10 reads as one with no flags.
    mode: u32,
    links: u32,
    uid: u32,
    gid: u32,
    device: u32,
    size: u64,
    atime: Time,
    mtime: Time,
    ctime: Time,
}

pub fn serialize<S: Serializer>(attributes: &Attributes, out: S) -> Result<S::Ok, S::Error> {
    let Attributes { id, kind, mode, links, uid, gid, device, size, atime, mtime, ctime, flags, .. } =
        *attributes;
    let mode = u32::from(flags.bits()) << u16::BITS | u32::from(mode);
    StoredAttributes { id, kind, mode, links, uid, gid, device, size, atime, mtime, ctime }.serialize(out)
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Attributes, D::Error> {
    let StoredAttributes { id, kind, mode, links, uid, gid, device, size, atime, mtime, ctime } =
        StoredAttributes::deserialize(input)?;
    let (flags, mode) = (InodeFlags::from_bits_retain((mode >> u16::BITS) as u16), mode as u16);
    Ok(Attributes {
        id,
        kind,
        mode,
        links,
        uid,
        gid,
        device,
        size,
        atime,
        mtime,
        ctime,
        flags,
        allocated: None,
    })
}
