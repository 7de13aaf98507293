//! Users and groups by name, as this machine knows them.

use nix::unistd::{Group, User};

/// A user's name, escaped, or else the number.
pub fn user_name(uid: u32) -> String {
    name_or_number(User::from_uid(uid.into()).ok().flatten().map(|user| user.name), uid)
}

/// A group's name, escaped, or else the number.
pub fn group_name(gid: u32) -> String {
    name_or_number(Group::from_gid(gid.into()).ok().flatten().map(|group| group.name), gid)
}

fn name_or_number(name: Option<String>, number: u32) -> String {
    name.map_or_else(|| number.to_string(), |name| fsck::escape(name.as_bytes()))
}
