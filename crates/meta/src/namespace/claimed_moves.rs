//! Keeps a file with a lost [claim](protocol::claim) from getting a new name, or a checkpoint that lacks writes would replace a sound one.
//!
//! A rename or a link of a file that may have open claims is refused with `Refusal::Claimed`. The client has the claims closed,
//! which fails if one is lost, and asks again. That holds for every client, whether or not it writes behind itself.
//!
//! A writer reports its size only once its claims are closed. So a file has none open if all its writers have reported,
//! except for the mover's own, which the mover has flushed. The usual "write, close, rename" therefore costs no second request.

use engine::{Error, Tables};
use protocol::namespace::{LeaseId, Rename, RenameMode};
use protocol::{FileId, Sabotage, sabotaged};

use super::claims::{are_taken, is_in_use, was_cut_with_claims};
use super::schema::INODES;
use super::{entries, sizes, writers};

/// A file that the rename would move, that may have open claims, and that is not among those whose claims the mover has `closed`.
pub fn first_in_rename(
    tables: &Tables,
    Rename { from, to, mode }: &Rename,
    own: Option<LeaseId>,
    closed: &[FileId],
) -> Result<Option<FileId>, Error> {
    if !is_in_use(tables)? {
        return Ok(None);
    }
    for place in [from].into_iter().chain((*mode == RenameMode::Exchange).then_some(to)) {
        if let Some(file) = entries::id_at(tables, place)?.filter(|file| !closed.contains(file))
            && may_be_open(tables, file, own)?
        {
            return Ok(Some(file));
        }
    }
    Ok(None)
}

/// Whether the file may have open claims that are not those of a live writer under `own` lease.
pub fn may_be_open(tables: &Tables, file: FileId, own: Option<LeaseId>) -> Result<bool, Error> {
    let is_regular =
        || Ok::<_, Error>(tables.get(INODES, &file.0)?.is_some_and(|node| node.layout().is_ok()));
    if !are_taken(tables, file)? || sabotaged(Sabotage::RenameOverClaims) || !is_regular()? {
        return Ok(false);
    }
    Ok(sizes::reported(tables, file)?.is_none()
        || was_cut_with_claims(tables, file)?
        || writers::has_lapsed_writer(tables, file)?
        || writers::live_leases(tables, file)?.into_iter().any(|lease| Some(lease) != own))
}
