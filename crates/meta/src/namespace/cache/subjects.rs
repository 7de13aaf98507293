//! Which inodes a change touches, in a way that a cache could show.

use engine::{Error, Tables};
use protocol::FileId;
use protocol::namespace::{Place, ROOT};

use crate::namespace::{Change, answer, entries, salvage};

/// The inodes whose leases must be recalled before a change is applied to these tables.
///
/// Closes, lapses and burials need none, because a file has no lease while another client writes it, or it has no name.
pub fn subjects(tables: &Tables, change: &Change) -> Result<Vec<FileId>, Error> {
    let child = |place: &Place| entries::id_at(tables, place);
    let with_child =
        |place: &Place| Ok::<_, Error>(child(place)?.map_or(Vec::new(), |child| vec![place.parent, child]));
    let if_free =
        |place: &Place| Ok::<_, Error>(Vec::from_iter(child(place)?.is_none().then_some(place.parent)));
    Ok(match change {
        Change::Make(call) => if_free(&call.place)?,
        Change::Create(call) => match child(&call.place)? {
            None => vec![call.place.parent],
            Some(file) => Vec::from_iter(call.intent.is_writer.then_some(file)),
        },
        Change::Link(call) => vec![call.place.parent, call.id],
        Change::Unlink(call) => with_child(&call.0)?,
        Change::RemoveDirectory(call) => with_child(&call.0)?,
        Change::UnlinkDeleted(call) => with_child(&call.0)?,
        Change::UnlinkBuried(call) => {
            let heir = entries::id_at(tables, &call.0)?
                .map(|id| crate::namespace::empty_copies::heir_of(tables, id));
            let heir = heir.transpose()?.flatten().map(|(copy, _)| copy);
            with_child(&call.0)?.into_iter().chain(heir).collect()
        }
        Change::Rename(call) | Change::Move(call, _) => {
            [with_child(&call.from)?, with_child(&call.to)?, vec![call.to.parent]].concat()
        }
        Change::SetAttributes(call) => vec![call.id],
        Change::SetUnderLock(call) => vec![call.change.id],
        Change::SetStriping(call) => vec![call.directory],
        Change::SetImmutable(call) => vec![call.id],
        Change::Trash(change) => Vec::from_iter(change.subject()),
        Change::SetXattr(call) => vec![call.id],
        Change::RemoveXattr(call) => vec![call.id],
        Change::SetAcl(call) => vec![call.id],
        Change::Open(call) => Vec::from_iter((call.truncate || call.intent.is_writer).then_some(call.id)),
        Change::BeginWriting(call) | Change::JoinWriting(call) => vec![call.file],
        Change::Measured(findings) => crate::namespace::allocation::visibly_changed(tables, findings)?,
        Change::BeginRecode(call) => vec![call.id],
        Change::FinishRecode(call) | Change::ReplaceWithCopy(call) => {
            call.names.iter().map(with_child).collect::<Result<Vec<_>, _>>()?.concat()
        }
        Change::LinkOrphan(_) => {
            let directory = answer(salvage::find_lost_and_found(tables))?.ok().and_then(|(found, _)| found);
            [ROOT].into_iter().chain(directory).collect()
        }
        Change::MakeRoot
        | Change::Close(_)
        | Change::CloseAndReport(_)
        | Change::EndAndReport(_)
        | Change::SweepAllocations
        | Change::BeginLease(_)
        | Change::EndLease(_)
        | Change::LapseLease(_)
        | Change::LapseInPart { .. }
        | Change::LeaveLimbo(_)
        | Change::Count(_)
        | Change::BuryAbandoned(..)
        | Change::NoSpace
        | Change::Recalling
        | Change::Claimed(_)
        | Change::AnnounceWriteBehind
        | Change::ReportLostClaims(_)
        | Change::Raced
        | Change::Retake(_)
        | Change::Exchange(_)
        | Change::ReserveIds(_)
        | Change::UseIds(_)
        | Change::DisownOldIds
        | Change::DeclareEmpty(_)
        | Change::OriginalsGone(_)
        | Change::LearnNotes(_)
        | Change::Rescue(_)
        | Change::Checked(_)
        | Change::ReleaseTrash
        | Change::ResumeWriting(_)
        | Change::ResumeRuns(_)
        | Change::EndRuns(_)
        | Change::FenceEndedRuns(..)
        | Change::EndWriting(_)
        | Change::FenceWriters(_)
        | Change::ExcludeWriters(_)
        | Change::TokenComplete(..)
        | Change::OpenLockFile(_)
        | Change::Promise(_)
        | Change::PromiseOnce(_)
        | Change::RevisePromises(_)
        | Change::Revoke(_)
        | Change::AdoptRules
        | Change::FenceEarlierRuns(..)
        | Change::TakenOver
        | Change::BeginLapse(_)
        | Change::ReportLosses(_)
        | Change::ReportReuse(_)
        | Change::LocksUnwanted(..)
        | Change::LockPassedOn(_)
        | Change::SetQuota(_)
        | Change::NoteReads(_)
        | Change::StartProgram(_)
        | Change::Run(_) => Vec::new(),
    })
}
