//! Keeps a sleeper from moving a directory in which its successor has [taken something over](super::takeovers).
//!
//! A checkpoint is often a directory, which a job replaces with `mv ckpt ckpt.prev; mv ckpt.tmp ckpt`. A tree can have any size, so
//! the leader searches it a page at a time before it proposes the rename. Changes below it wait meanwhile, in [`super::order`].
//! Only a session that has slept through a gap pays for that.

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::{Kind, Rename};

use super::authored::Signature;
use super::schema::LISTINGS;
use super::takeovers::{self, Use};
use super::{answer, rename};
use crate::{Leader, NotLeader};

/// How many entries are read before other work gets the tables.
const PAGE: usize = 256;

/// Whether the rename would move, below a directory, an inode that its author may not move.
pub async fn would_move_any(leader: &Leader, call: &Rename, author: &Signature) -> Result<bool, NotLeader> {
    if author.gaps.is_empty() {
        return Ok(false);
    }
    let tops = leader.peek(|tables| answer(rename::directories(tables, call)))?.unwrap_or_default();
    let mut cursors = Vec::from_iter(tops.into_iter().map(|(directory, _)| (directory, 0)));
    while !cursors.is_empty() {
        if leader.peek(|tables| search_page(tables, &mut cursors, author))? {
            return Ok(true);
        }
        tokio::task::yield_now().await;
    }
    Ok(false)
}

/// Goes on with a depth-first search. Each cursor is a directory and the next cookie in it.
fn search_page(tables: &Tables, cursors: &mut Vec<(FileId, u64)>, author: &Signature) -> Result<bool, Error> {
    for _ in 0..PAGE {
        let Some((directory, cookie)) = cursors.pop() else { break };
        let mut rest = tables.range(LISTINGS, (directory.0, cookie)..=(directory.0, u64::MAX));
        let Some(((_, cookie), entry)) = rest.next().transpose()? else { continue };
        if takeovers::forbid(tables, entry.id, Use::Move, &author.actor, &author.gaps)? {
            return Ok(true);
        }
        cursors.extend(cookie.checked_add(1).map(|next| (directory, next)));
        cursors.extend((entry.kind == Kind::Directory).then_some((entry.id, 0)));
    }
    Ok(false)
}
