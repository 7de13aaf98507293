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

/// Reads a user's name or number. As in `chown`, a name comes first.
pub fn uid(text: &str) -> Result<u32, String> {
    id("user", text, User::from_name(text.trim()).ok().flatten().map(|user| user.uid.as_raw()))
}

/// The same for a group.
pub fn gid(text: &str) -> Result<u32, String> {
    id("group", text, Group::from_name(text.trim()).ok().flatten().map(|group| group.gid.as_raw()))
}

fn id(kind: &str, text: &str, by_name: Option<u32>) -> Result<u32, String> {
    let id = by_name.or_else(|| text.trim().parse().ok());
    id.ok_or_else(|| format!("this machine knows no such {kind}; give a name or a number"))
}

fn name_or_number(name: Option<String>, number: u32) -> String {
    name.map_or_else(|| number.to_string(), |name| fsck::escape(name.as_bytes()))
}
