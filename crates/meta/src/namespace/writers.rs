//! Who may be writing each file, and its fencing token: see [`protocol::namespace::BeginWriting`].
//!
//! A live writer is one of its lease's holds, and ends with that hold. A lapsed one stays until it is resumed or fenced.

use std::collections::BTreeSet;

use engine::{Error, Table, Tables};
use protocol::allocation::{Footprint, WriterReport};
use protocol::history::Era;
use protocol::namespace::{
    Attributes, BeginWriting, EndWriting, ExcludeWriters, FencedWriters, Headrooms, Hold, HoldId, Intent,
    LeaseId, Refusal, ResumeWriting, SET_ID_BITS,
};
use protocol::size::Written;
use protocol::{FencingToken, FileId, Sabotage, sabotaged};
use serde::{Deserialize, Serialize};

use super::schema::{Detail, INODES, Node};
use super::{Stop, allocation, holds, openers, require, sizes};
use crate::rollback::history;

/// By file, whether it has lapsed, lease and hold.
const WRITERS: Table<(u64, bool, u64, u64), ()> = Table::new(70);
/// By file, if it has ever been fenced.
const TOKENS: Table<u64, Token> = Table::new(71);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Token {
    value: FencingToken,
    /// Whether some group of the file may still lack it.
    is_pending: bool,
    /// Whether it is from [`exclude`], and the file has got no writer since.
    is_exclusive: bool,
}

/// The present position in the service's history.
pub fn position(tables: &Tables) -> Result<FencingToken, Error> {
    let stamp = history::stamp(tables)?;
    Ok(FencingToken(stamp.era.base() + stamp.position))
}

/// Registers the writer of an open, and returns the file's token. It does neither if a fence may be due or under way.
pub fn open(
    tables: &mut Tables,
    file: &Node,
    hold: Hold,
    intent: Intent,
) -> Result<Option<FencingToken>, Error> {
    if !intent.is_writer || needs_fence(tables, file)? {
        return Ok(None);
    }
    register(tables, file.attributes.id, hold)?;
    Ok(Some(token(tables, file.attributes.id)?.value))
}

/// Returns the file's token, which may be pending. An opener that `joins` its own job's ranks spares those that have lapsed.
pub fn begin(
    tables: &mut Tables,
    BeginWriting { file, writer }: BeginWriting,
    now: protocol::Timestamp,
    joins: bool,
) -> Result<(FencingToken, Attributes, Headrooms), Stop> {
    holds::check(tables, writer)?;
    let node = Node::load(tables, file)?;
    node.layout()?;
    node.attributes.require_mutable()?;
    super::programs::check_change(tables, file)?;
    let spares =
        joins && !may_be_forgotten(tables, &node)? || has_other_live_writer(tables, file, writer.lease)?;
    if !spares || sabotaged(Sabotage::FenceBesideLiveWriter) {
        fence(tables, file)?;
    }
    register(tables, file, writer)?;
    Ok((token(tables, file)?.value, node.attributes, super::quota::headrooms(tables, &[file], now)?))
}

/// Returns the file's new token, which is pending.
pub fn exclude(
    tables: &mut Tables,
    ExcludeWriters { file, except }: ExcludeWriters,
) -> Result<FencingToken, Stop> {
    Node::load(tables, file)?.layout()?;
    for writer in writers(tables, file, false) {
        require(Some(writer?) == except, Refusal::TextBusy)?;
    }
    Ok(renew_token(tables, file, true)?)
}

/// Checks the token of a change that adds a set-id bit.
pub fn check_excluded(tables: &Tables, file: FileId, named: Option<FencingToken>) -> Result<(), Stop> {
    let (named, token) = (named.ok_or(Refusal::Unfenced)?, token(tables, file)?);
    Ok(require(token.value == named && token.is_exclusive && !token.is_pending, Refusal::TextBusy)?)
}

pub fn end(
    tables: &mut Tables,
    EndWriting { file, writer, written }: EndWriting,
    footprint: Option<Footprint>,
) -> Result<(), Stop> {
    take(tables, file, writer, written.map(|written| (written, footprint)))?;
    Ok(super::runs::tidy(tables, file)?)
}

pub fn resume(tables: &mut Tables, call: ResumeWriting) -> Result<FencedWriters, Stop> {
    require(holds::exists(tables, call.lease)?, Refusal::Lapsed)?;
    let mut fenced = Vec::new();
    for (earlier, file) in call.writers {
        let opener = openers::get(tables, file, earlier.lease)?;
        // The earlier lease may not have been revoked yet.
        take_live(tables, file, earlier, None)?;
        tables.delete(WRITERS, &key(file, true, earlier));
        openers::remove(tables, file, earlier.lease)?;
        let node = tables.get(INODES, &file.0)?;
        if node.is_some() {
            super::claims::note_unreported_writer(tables, file)?;
        }
        // A restore can bring back a set-id bit or an immutable flag that the writer believes to be cleared.
        let has_unknown_bits = !history::era(tables)?.contains(earlier.lease.0)
            && node.as_ref().is_some_and(|node| {
                node.attributes.mode & SET_ID_BITS != 0 || node.attributes.require_mutable().is_err()
            });
        let is_overtaken =
            token(tables, file)?.value > call.stood_at && !sabotaged(Sabotage::ResumeFencedWriter);
        // An inode that a migration has replaced, or a restore forgotten, has no token left that would stop the writer.
        if is_overtaken || has_unknown_bits || node.is_none() {
            fenced.push(earlier.id);
        } else {
            sizes::note_end(tables, file, None)?;
            allocation::note_end(tables, file, None)?;
            register(tables, file, Hold { lease: call.lease, ..earlier })?;
            opener.map_or(Ok(()), |opener| openers::replace(tables, file, call.lease, opener))?;
        }
    }
    Ok(fenced)
}

/// Has a hold cease to be a live writer. Returns whether it was one.
pub fn take(
    tables: &mut Tables,
    file: FileId,
    hold: Hold,
    report: Option<(Written, Option<Footprint>)>,
) -> Result<bool, Error> {
    let was_writer = take_live(tables, file, hold, report)?;
    if was_writer && !is_written_under(tables, file, hold.lease)? {
        openers::remove(tables, file, hold.lease)?;
    }
    Ok(was_writer)
}

/// The same, but its opener is remembered.
fn take_live(
    tables: &mut Tables,
    file: FileId,
    hold: Hold,
    report: Option<(Written, Option<Footprint>)>,
) -> Result<bool, Error> {
    let is_writer = tables.get(WRITERS, &key(file, false, hold))?.is_some();
    if is_writer {
        tables.delete(WRITERS, &key(file, false, hold));
        if report.is_none() && tables.get(INODES, &file.0)?.is_some() {
            super::claims::note_unreported_writer(tables, file)?;
        }
        sizes::note_end(tables, file, report.as_ref().map(|&(written, _)| written))?;
        let whole =
            report.and_then(|(written, footprint)| Some(WriterReport { written, footprint: footprint? }));
        allocation::note_end(tables, file, whole)?;
    }
    Ok(is_writer)
}

/// Whether a lease has a live writer of the file.
pub fn is_written_under(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, Error> {
    let mut rows = tables.range(WRITERS, (file.0, false, lease.0, 0)..=(file.0, false, lease.0, u64::MAX));
    Ok(rows.next().transpose()?.is_some())
}

/// Marks a hold as a lapsed writer, if it is a writer.
pub fn lapse(tables: &mut Tables, file: FileId, hold: Hold) -> Result<(), Error> {
    if take_live(tables, file, hold, None)? {
        tables.put(WRITERS, &key(file, true, hold), &());
    }
    Ok(())
}

/// Gives the file a new token, if it may have a lapsed writer.
pub fn fence(tables: &mut Tables, file: FileId) -> Result<(), Stop> {
    if may_have_lapsed_writer(tables, &Node::load(tables, file)?)? {
        renew_token(tables, file, false)?;
    }
    Ok(())
}

/// Gives the file a new token, which is pending.
pub fn renew_token(tables: &mut Tables, file: FileId, is_exclusive: bool) -> Result<FencingToken, Error> {
    drop_lapsed(tables, file)?;
    let value = position(tables)?;
    tables.put(TOKENS, &file.0, &Token { value, is_pending: true, is_exclusive });
    Ok(value)
}

/// The position at which the file was last fenced.
pub fn fenced_at(tables: &Tables, file: FileId) -> Result<FencingToken, Error> {
    Ok(token(tables, file)?.value)
}

/// The file's token, unless it is complete.
pub fn pending_token(tables: &Tables, file: FileId) -> Result<Option<FencingToken>, Error> {
    Ok(tables.get(TOKENS, &file.0)?.filter(|token| token.is_pending).map(|token| token.value))
}

/// Notes that a token is complete in all the file's groups.
pub fn complete(tables: &mut Tables, file: FileId, value: FencingToken) -> Result<(), Stop> {
    if pending_token(tables, file)? == Some(value) {
        let token = Token { is_pending: false, ..token(tables, file)? };
        tables.put(TOKENS, &file.0, &token);
    }
    Ok(())
}

/// Whether a lapsed writer may still be able to change the file, or the original that it has replaced may still be read.
pub fn needs_fence(tables: &Tables, file: &Node) -> Result<bool, Error> {
    Ok(super::replaced::is_held_back(tables, file.attributes.id)?
        || may_have_lapsed_writer(tables, file)?
        || pending_token(tables, file.attributes.id)?.is_some())
}

/// Whether only other clients' writers keep an open by this client from fencing the file.
pub fn is_spared_by_others(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, Error> {
    let Some(node) = tables.get(INODES, &file.0)? else { return Ok(false) };
    Ok(may_have_lapsed_writer(tables, &node)? && has_other_live_writer(tables, file, lease)?)
}

/// Drops the rows of a file that is being buried.
pub fn forget(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    if tables.get(TOKENS, &file.0)?.is_some() {
        tables.delete(TOKENS, &file.0);
    }
    drop_lapsed(tables, file)
}

/// A restore may have forgotten a writer of any file that is older, until that file is fenced.
pub fn may_be_forgotten(tables: &Tables, file: &Node) -> Result<bool, Error> {
    let era = history::era(tables)?;
    let made_in = if let Detail::File { made_in, .. } = file.detail { made_in } else { Era::MAX };
    Ok(made_in < era && token(tables, file.attributes.id)?.value.0 < era.base())
}

/// A forgotten writer counts as lapsed with the leases of its era. So does one that has lost claims, because only a writer with a
/// higher token may release those.
fn may_have_lapsed_writer(tables: &Tables, file: &Node) -> Result<bool, Error> {
    Ok(has_lapsed_writer(tables, file.attributes.id)?
        || super::claims::has_abandoned(tables, file.attributes.id)?
        || may_be_forgotten(tables, file)? && !holds::has_lease_below(tables, history::era(tables)?.base())?)
}

/// Whether the file has a writer that is live, or has lapsed and is not yet shut out.
pub fn has_any(tables: &Tables, file: FileId) -> Result<bool, Error> {
    let mut rows = tables.range(WRITERS, (file.0, false, 0, 0)..=(file.0, true, u64::MAX, u64::MAX));
    Ok(rows.next().transpose()?.is_some() || pending_token(tables, file)?.is_some())
}

/// A page of the files that have a writer, live or lapsed.
pub fn files(tables: &Tables, from: FileId, limit: usize) -> Result<Vec<FileId>, Error> {
    let (mut files, mut next) = (Vec::new(), from.0);
    while files.len() < limit
        && let Some(((file, ..), ())) = tables.range(WRITERS, (next, false, 0, 0)..).next().transpose()?
    {
        files.push(FileId(file));
        next = file + 1;
    }
    Ok(files)
}

/// The file's writer, if it has just one, and none that has lapsed and is not yet shut out.
pub fn only(tables: &Tables, file: FileId) -> Result<Option<Hold>, Error> {
    let live = writers(tables, file, false).take(2).collect::<Result<Vec<_>, _>>()?;
    let [writer] = live[..] else { return Ok(None) };
    Ok((!has_lapsed_writer(tables, file)? && pending_token(tables, file)?.is_none()).then_some(writer))
}

/// The leases that have a live writer of the file.
pub fn live_leases(tables: &Tables, file: FileId) -> Result<BTreeSet<LeaseId>, Error> {
    writers(tables, file, false).map(|writer| Ok(writer?.lease)).collect()
}

pub fn lapsed_leases(tables: &Tables, file: FileId) -> Result<BTreeSet<LeaseId>, Error> {
    writers(tables, file, true).map(|writer| Ok(writer?.lease)).collect()
}

pub fn has_lapsed_writer(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(writers(tables, file, true).next().transpose()?.is_some())
}

pub fn has_live_writer(tables: &Tables, file: FileId) -> Result<bool, Error> {
    Ok(writers(tables, file, false).next().transpose()?.is_some())
}

/// A client sends no new open while it has a writer. So any writer of its own has been closed, or is just being opened.
pub fn has_other_live_writer(tables: &Tables, file: FileId, lease: LeaseId) -> Result<bool, Error> {
    let mut others = writers(tables, file, false).filter(|it| !matches!(it, Ok(it) if it.lease == lease));
    Ok(others.next().transpose()?.is_some())
}

fn writers<'a>(
    tables: &'a Tables,
    file: FileId,
    lapsed: bool,
) -> impl Iterator<Item = Result<Hold, Error>> + 'a {
    let rows = tables.range(WRITERS, (file.0, lapsed, 0, 0)..=(file.0, lapsed, u64::MAX, u64::MAX));
    rows.map(|row| row.map(|((.., lease, id), ())| Hold { lease: LeaseId(lease), id: HoldId(id) }))
}

fn drop_lapsed(tables: &mut Tables, file: FileId) -> Result<(), Error> {
    super::claims::forget_abandoned(tables, file)?;
    let lapsed = writers(tables, file, true).collect::<Result<Vec<_>, _>>()?;
    for writer in lapsed {
        tables.delete(WRITERS, &key(file, true, writer));
        openers::remove(tables, file, writer.lease)?;
    }
    sizes::note_end(tables, file, None)
}

fn token(tables: &Tables, file: FileId) -> Result<Token, Error> {
    Ok(tables.get(TOKENS, &file.0)?.unwrap_or_default())
}

/// A hold that is only a writer counts as write-only, so that it ends nobody's permit to buffer.
fn register(tables: &mut Tables, file: FileId, writer: Hold) -> Result<(), Error> {
    if holds::is_unused(tables, writer)? {
        holds::take(tables, writer, file, true)?;
    }
    tables.put(WRITERS, &key(file, false, writer), &());
    let token = token(tables, file)?;
    if token.is_exclusive {
        tables.put(TOKENS, &file.0, &Token { is_exclusive: false, ..token });
    }
    Ok(())
}

fn key(file: FileId, lapsed: bool, writer: Hold) -> (u64, bool, u64, u64) {
    (file.0, lapsed, writer.lease.0, writer.id.0)
}
