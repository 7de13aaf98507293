//! What a restore has brought back, and what it has not.

use std::fmt;
use std::path::PathBuf;

use protocol::namespace::Refusal;
use protocol::namespace::trash::{TrashGap, TrashId};

#[derive(Default)]
pub struct Outcome {
    pub path: PathBuf,
    pub restored: usize,
    /// With any of these, the command fails.
    pub omissions: Vec<(PathBuf, Omission)>,
}

/// Why something at or in a path has not come back.
pub enum Omission {
    Refused(Refusal),
    NameInUse,
    /// This version is the newest that the caller can have, but it is not what the name last held.
    Superseded(TrashId),
    /// It lies in a removed directory that the caller may not restore.
    InOthersDirectory,
    /// The directory has so many entries that the caller may not restore.
    Withheld(usize),
    Gone(TrashGap),
}

impl From<Refusal> for Omission {
    fn from(refusal: Refusal) -> Self {
        if refusal == Refusal::Exists { Self::NameInUse } else { Self::Refused(refusal) }
    }
}

impl fmt::Display for Omission {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Refused(refusal) => refusal.fmt(out),
            Self::NameInUse => {
                write!(out, "it exists, and a restore overwrites nothing; give another name with --to")
            }
            Self::Superseded(TrashId(number)) => write!(
                out,
                "a newer version was deleted too, which the trash does not have for you; the older one is --version {number}"
            ),
            Self::InOthersDirectory => {
                write!(
                    out,
                    "it is in another user's removed directory; restore it with --to, or ask that user"
                )
            }
            Self::Withheld(count) => {
                write!(out, "it lacks {} that you cannot restore; their owners or root may", entries(*count))
            }
            Self::Gone(TrashGap { count, name, is_early, .. }) => {
                let cause = if *is_early { ", for lack of room" } else { "" };
                write!(out, "it lacks {}, gone for good{cause}", entries(*count as usize))?;
                name.iter().try_for_each(|name| write!(out, "; the last was {}", fsck::escape(name)))
            }
        }
    }
}

pub fn entries(count: usize) -> String {
    format!("{count} {}", if count == 1 { "entry" } else { "entries" })
}
