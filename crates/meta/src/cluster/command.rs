//! The changes to servers and groups that go through Raft.
//!
//! The leader decides from reports that may be stale, so each command checks again what must never break:
//! a group's members are distinct servers, none of them is also its former, and a change of member never
//! makes the loss of one failure domain cost the group more than it did, nor seats a stand-in too many.

use engine::{Error, Tables};
use layout::{Code, GroupId, Seat};
use protocol::cluster::{DrainError, Register, WantSpareSeats};
use protocol::history::{Era, Lineage};
use protocol::position::RaiseFloor;
use protocol::{At, Epoch, FileId, FormerMember, Generation, Group, Member, Seats, ServerId};
use serde::{Deserialize, Serialize};

use super::placement::most_in_one_domain;
use super::tables::{self, AdminState, CHARTER, Charter, SERVERS, STAND_INS_MAX, Server};
use super::{maintenance, old_disks, positions, returns, settlements};
use crate::cluster::rollback::{restarts, restore};
use crate::cluster::truncate::{cuts, witnesses};
use crate::rollback::history;

/// The address of a server whose place another server has taken, until it registers again. It has no port, so
/// a call to it fails at once.
pub(super) const UNKNOWN_ADDRESS: &str = "(unknown)";

/// A change to the cluster's tables.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// A server has started. `settlers` are healthy members of its groups.
    Register { request: Register, settlers: Vec<(GroupId, Seat)> },
    /// Makes the first groups, unless there are some.
    Found { code: Code, first_code: Option<Code>, unit: u32, chunk: Option<u32>, groups: Vec<NewGroup> },
    /// Makes more groups, if `first` is still the next id.
    Grow { first: GroupId, groups: Vec<NewGroup> },
    /// Gives new files these codes, if both have groups.
    SetCode { code: Code, first_code: Option<Code> },
    /// Gives groups new epochs.
    Amend(Vec<GroupChange>),
    /// Changes what is expected of a server.
    Assign(ServerId, AdminState),
    /// Deletes servers that are gone, unless a group still names them.
    Forget(Vec<ServerId>),
    /// Like [`Self::Complete`], but it expects no witnesses. Only logs from before disk format 12 have it.
    Delivered(Vec<(FileId, Generation)>),
    /// Changes nothing. It refuses an administrator's request, unless that has had an answer already.
    Object(DrainError),
    /// After a restore, these groups have the latest members, if that is still their last change.
    Confirm(Vec<(GroupId, (Era, Epoch))>),
    /// See [`protocol::cluster::SwitchCapabilities`].
    SwitchCapabilities { off: bool },
    /// Bars a file's writes for a truncate to this length, unless it has a bar, a cut or a lift under way.
    RaiseBar { file: FileId, groups: Vec<GroupId>, size: u64, patience: std::time::Duration },
    /// Gives up those of these bars that no truncate has used.
    LiftBars(Vec<(FileId, Generation)>),
    /// The servers know a bar that the service does not, so no other may get its number.
    SkipBar(FileId, Generation),
    /// Removes a server, and has these groups go on without what only it knew.
    Force(ServerId, Vec<GroupId>),
    /// The leader has ruled out that a server's restart hides a restore.
    ClearRestarts(restarts::Doubt),
    /// Raises one server's floor. Only logs from disk format 9 have it.
    RaiseFloor(RaiseFloor),
    /// Begins an attempt to remove a code. See [`super::code_removal`].
    NominateCode(Code, u64),
    /// Removes it, unless it has come into use since that attempt began.
    DissolveCode(Code, u64),
    /// Makes these runs, with their addresses, the next [`protocol::serving::PeerList`].
    ListPeers(std::collections::BTreeMap<ServerId, (protocol::Boot, String)>),
    /// No server can find a majority in a peer list from before the one with this number.
    ForgetPeerLists(u64),
    /// These bars' files are wider than was known, and have these groups.
    WidenBars(Vec<(FileId, Generation, Vec<GroupId>)>),
    /// These groups may have lost acknowledged writes: see [`protocol::suspicion`].
    Suspect(Vec<GroupId>),
    /// See [`protocol::cluster::AcceptLosses`].
    AcceptLosses,
    /// See [`protocol::cluster::Salvage`].
    Salvage(protocol::cluster::Salvage),
    /// Stores how far these servers' disks have got.
    RaiseFloors(Vec<RaiseFloor>),
    /// Lets these groups go on from their old disks, if they are still in these epochs.
    AcceptDisks(Vec<At>),
    /// Keeps these servers from being replaced until this time, or no longer.
    PlanStop(std::collections::BTreeSet<ServerId>, Option<protocol::Timestamp>),
    /// Stops waiting, in this era, for the groups that no server has reported since the restore.
    GiveUpUnreported,
    /// Notes that these files are [settled](super::settlements) up to these epochs, unless their groups have moved on.
    NoteSettled(Vec<(At, FileId, Epoch)>),
    /// Their groups have been told.
    ForgetSettled(Vec<(GroupId, FileId, Epoch)>),
    /// These cuts and lifts are complete in all their files' groups.
    Complete(Vec<(FileId, Generation)>),
    /// See [`protocol::namespace::WitnessCut`].
    WitnessCut(FileId, Generation),
    /// Notes which groups are [deserted](super::deserted) now.
    NoteDeserted,
    /// See [`WantSpareSeats`].
    WantSpareSeats(WantSpareSeats),
    /// Gives new files this code, if it differs from theirs only by having more spare seats, and those are wanted.
    AddSpareSeats(Code),
    /// Notes that these groups are [short of members](super::short_groups).
    NoteShort(std::collections::BTreeSet<GroupId>),
}

/// A group's code, and its members by seat.
pub type NewGroup = (Code, Vec<ServerId>);

/// Only [`Command::Object`] tells anything. Whoever proposes another reads the tables afterwards.
impl crate::Proposal for Command {
    type Outcome = Option<DrainError>;
}

/// A group's next epoch. It has no effect unless the group is still in the epoch that it was decided in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupChange {
    pub at: At,
    pub settler: Seat,
    /// Seats whose formers are no longer needed.
    pub released: Seats,
    /// Seats that change hands. The outgoing member becomes a former.
    pub successors: Vec<(Seat, ServerId)>,
    /// Those of them whose members are down or being drained, and may [have them back](super::returns). `None` in a log from disk format 9.
    #[serde(default)]
    pub down: Option<Seats>,
}

/// Applies a committed command.
pub fn apply(tables: &mut Tables, command: Command) -> Result<Option<DrainError>, Error> {
    match command {
        Command::Object(objection) => return Ok(Some(objection)),
        Command::Delivered(delivered) => return cuts::complete(tables, &delivered).map(|()| None),
        Command::Complete(delivered) => {
            witnesses::expect(tables, &delivered)?;
            return cuts::complete(tables, &delivered).map(|()| None);
        }
        Command::WitnessCut(file, cut) => return witnesses::note(tables, file, cut).map(|()| None),
        Command::RaiseBar { file, groups, size, patience } => {
            return cuts::raise(tables, file, groups, size, patience).map(|()| None);
        }
        Command::LiftBars(bars) => return cuts::lift(tables, &bars).map(|()| None),
        Command::SkipBar(file, generation) => return cuts::skip(tables, file, generation).map(|()| None),
        Command::ClearRestarts(doubt) => {
            tables.delete(tables::RESTARTS, &(doubt as u8));
            return Ok(None);
        }
        Command::RaiseFloor(request) => return positions::raise_floor(tables, request).map(|()| None),
        Command::NoteSettled(sealed) => return settlements::note(tables, &sealed).map(|()| None),
        Command::ForgetSettled(items) => return settlements::forget(tables, &items).map(|()| None),
        Command::ListPeers(runs) => return super::serving::list_peers(tables, runs).map(|()| None),
        Command::ForgetPeerLists(number) => {
            return super::serving::forget_lists(tables, number).map(|()| None);
        }
        Command::WidenBars(bars) => cuts::widen(tables, bars)?,
        Command::Suspect(groups) => super::suspicion::declare(tables, &groups)?,
        Command::GiveUpUnreported => super::rollback::restore::give_up_unreported(tables)?,
        Command::AcceptLosses => super::suspicion::accept(tables)?,
        Command::NoteDeserted => super::deserted::note(tables)?,
        Command::WantSpareSeats(wish) => tables.put(tables::WANTS_SPARE_SEATS, &(), &wish.0),
        Command::AddSpareSeats(code) => add_spare_seats(tables, code)?,
        Command::NoteShort(groups) => tables.put(tables::SHORT_GROUPS, &(), &groups),
        Command::Salvage(request) => super::salvage::begin(tables, request)?,
        Command::RaiseFloors(raises) => {
            return raises.into_iter().try_for_each(|it| positions::raise_floor(tables, it)).map(|()| None);
        }
        Command::AcceptDisks(groups) => old_disks::accept(tables, &groups)?,
        Command::PlanStop(servers, end) => {
            servers.into_iter().for_each(|id| maintenance::set(tables, id, end))
        }
        Command::Register { request, settlers } => register(tables, request, &settlers)?,
        Command::Found { code, first_code, unit, chunk, groups } => {
            let charter = Charter { code, first_code, unit, chunk, groups: 0, newest: GroupId(0) };
            if tables.get(CHARTER, &())?.is_none() {
                add_groups(tables, charter, &groups)?;
            }
        }
        Command::Grow { first, groups } => {
            if let Some(charter) = tables.get(CHARTER, &())?.filter(|charter| charter.groups == first.0) {
                add_groups(tables, charter, &groups)?;
            }
        }
        Command::SetCode { code, first_code } => {
            let known = tables::group_ids(tables)?;
            let charter = tables.get(CHARTER, &())?.map(|charter| Charter { code, first_code, ..charter });
            if let Some(charter) = charter.filter(|it| it.codes().iter().all(|code| known.contains_key(code)))
            {
                tables.put(CHARTER, &(), &charter);
            }
        }
        Command::Amend(amendments) => amendments.iter().try_for_each(|amendment| amend(tables, amendment))?,
        Command::Assign(id, duty) => assign(tables, id, duty, &[])?,
        Command::Force(id, groups) => {
            crate::namespace::cancel_recodes(tables)?;
            assign(tables, id, AdminState::Gone, &groups)?;
        }
        Command::SwitchCapabilities { off: true } => tables.put(tables::CAPABILITIES_OFF, &(), &()),
        Command::SwitchCapabilities { off: false } => tables.delete(tables::CAPABILITIES_OFF, &()),
        Command::NominateCode(code, attempt) => super::code_removal::nominate(tables, code, attempt),
        Command::DissolveCode(code, attempt) => super::code_removal::dissolve(tables, code, attempt)?,
        Command::Forget(ids) => forget(tables, &ids)?,
        Command::Confirm(groups) => restore::confirm(tables, &groups)?,
    }
    tables::touch(tables)?;
    Ok(None)
}

fn add_spare_seats(tables: &mut Tables, code: Code) -> Result<(), Error> {
    let is_possible = tables::wants_spare_seats(tables)? && tables::group_ids(tables)?.contains_key(&code);
    let lacks_them = |it: &Charter| it.code.with_spares(code.spares()) == Ok(code) && it.code.n() < code.n();
    if let Some(charter) = tables.get(CHARTER, &())?.filter(|it| is_possible && lacks_them(it)) {
        tables.put(CHARTER, &(), &Charter { code, ..charter });
    }
    Ok(())
}

fn register(tables: &mut Tables, request: Register, settlers: &[(GroupId, Seat)]) -> Result<(), Error> {
    let groups = tables::all_groups(tables)?;
    let last_boot = tables.get(SERVERS, &request.server.0)?.map(|known| known.boot);
    if last_boot != Some(request.boot) {
        restarts::note(tables, &groups)?;
    }
    super::freezes::note(tables, request.server, request.trusts_clock)?;
    let is_new = last_boot.is_none();
    let mut server = admit(tables, request)?;
    positions::count_run(tables, server.id)?;

    // The server that had the address is silent from now on, and no more than that: an empty directory proves no loss.
    // Two known servers have only moved, unless one of them is the other's stand-in.
    for mut other in tables::all_servers(tables)?.into_iter().filter(|other| other.id != server.id) {
        if other.address == server.address {
            let is_same_place = is_new
                || server.stands_in_for.contains(&other.id)
                || other.stands_in_for.contains(&server.id);
            other.displaced_from = is_same_place.then(|| server.address.clone());
            other.address = UNKNOWN_ADDRESS.into();
            tables.put(SERVERS, &other.id.0, &other);
        }
        if is_new && other.displaced_from.as_ref() == Some(&server.address) {
            server.stands_in_for.push(other.id);
        }
    }
    tables.put(SERVERS, &server.id.0, &server);

    for before in groups {
        let mut group = before.clone();
        readdress(&mut group, &server);
        if let Some(seat) = group.seat_of(server.id).filter(|&seat| !group.member(seat).forced) {
            let member = &mut group.members[seat.index()];
            (member.boot, member.joined) = (server.boot, before.epoch.next());
        }
        if group != before {
            let healthy = settlers.iter().find(|(id, _)| *id == group.id);
            group.settler = healthy.map_or(group.settler, |&(_, seat)| seat);
            group.epoch = group.epoch.next();
            tables::put_group(tables, group);
        }
    }
    Ok(())
}

/// The server's new row. Its domain is the one that it reports, even if that puts two members of a group in one
/// domain: the reconciler then moves one of them.
fn admit(tables: &Tables, request: Register) -> Result<Server, Error> {
    let Register { server: id, boot, build, address, domain, space, .. } = request;
    let known = tables.get(SERVERS, &id.0)?;
    let draining = known.as_ref().is_some_and(|known| known.duty == AdminState::Drain);
    let duty = if draining { AdminState::Drain } else { AdminState::Serve };
    Ok(Server {
        id,
        boot,
        era: crate::rollback::history::era(tables)?,
        build,
        address,
        domain,
        capacity: space.total,
        duty,
        displaced_from: None,
        stands_in_for: known.map(|known| known.stands_in_for).unwrap_or_default(),
    })
}

/// Leaves `server` as the only one at its address. Requests name no server, so one process that was listed
/// twice would be counted as two members.
fn readdress(group: &mut Group, server: &Server) {
    let update = |id: ServerId, address: &mut String| {
        if id == server.id {
            address.clone_from(&server.address);
        } else if *address == server.address {
            *address = UNKNOWN_ADDRESS.into();
        }
    };
    for member in &mut group.members {
        update(member.server, &mut member.address);
        member.formers.iter_mut().for_each(|former| update(former.server, &mut former.address));
    }
}

fn assign(tables: &mut Tables, id: ServerId, duty: AdminState, forced: &[GroupId]) -> Result<(), Error> {
    let Some(server) = tables.get(SERVERS, &id.0)? else { return Ok(()) };
    tables.put(SERVERS, &id.0, &Server { duty, ..server });
    if duty == AdminState::Gone { declare_lost(tables, id, forced) } else { Ok(()) }
}

/// Tells a server's groups that it is gone for good, so that its successors stop waiting for it.
fn declare_lost(tables: &mut Tables, id: ServerId, forced: &[GroupId]) -> Result<(), Error> {
    returns::forget(tables, id)?;
    maintenance::set(tables, id, None);
    for before in tables::all_groups(tables)? {
        let mut group = before.clone();
        let lose = |server: ServerId, address: &mut String, is_forced: &mut bool| {
            if server == id {
                address.clear();
                *is_forced |= forced.contains(&before.id);
            }
        };
        for member in &mut group.members {
            lose(member.server, &mut member.address, &mut member.forced);
            member.formers.iter_mut().for_each(|it| lose(it.server, &mut it.address, &mut it.forced));
        }
        if group != before {
            tables::put_group(tables, Group { epoch: group.epoch.next(), ..group });
        }
    }
    Ok(())
}

fn add_groups(tables: &mut Tables, charter: Charter, lists: &[NewGroup]) -> Result<(), Error> {
    let mut lineage = Lineage::default();
    lineage.record(history::era(tables)?, Epoch::FIRST);
    let mut groups = Vec::new();
    for (&(code, ref list), id) in lists.iter().zip(charter.groups..) {
        let mut members = Vec::new();
        for id in list {
            let Some(server) = serving(tables, *id)? else { return Ok(()) };
            members.push(seated(&server, Epoch::FIRST, Vec::new()));
        }
        groups.push(Group {
            id: GroupId(id),
            epoch: Epoch::FIRST,
            code,
            members,
            settler: Seat(0),
            founded: code.seats().collect(),
            lineage: lineage.clone(),
            unconfirmed: false,
            suspicion: None,
        });
    }
    tables::list_groups(tables, &groups)?;
    groups.into_iter().for_each(|group| tables::put_group(tables, group));
    let (newest, groups) = (GroupId(charter.groups), charter.groups + lists.len() as u32);
    tables.put(CHARTER, &(), &Charter { groups, newest, ..charter });
    Ok(())
}

fn amend(tables: &mut Tables, amendment: &GroupChange) -> Result<(), Error> {
    let current = tables::groups(tables, &[amendment.at.group])?.pop();
    let Some(mut group) = current.filter(|group| group.at() == amendment.at) else { return Ok(()) };
    group.epoch = group.epoch.next();
    group.settler = amendment.settler;
    if !amendment.released.is_empty() || !amendment.successors.is_empty() {
        let era = history::era(tables)?;
        if !restore::is_confirmed(&group, era) {
            return Ok(());
        }
        group.lineage.record(era, group.epoch);
    }
    // A move out of a crowded domain may have to be undone, if its taker has no room to finish.
    let undoes_a_move =
        |&(seat, id): &(Seat, ServerId)| group.member(seat).formers.iter().any(|it| it.server == id);
    let undone: Seats = amendment.successors.iter().filter(|it| undoes_a_move(it)).map(|it| it.0).collect();
    for seat in amendment.released.iter() {
        group.members[seat.index()].formers.clear();
        group.founded.remove(seat);
    }

    for &(seat, id) in &amendment.successors {
        let Some(server) = serving(tables, id)? else { return Ok(()) };
        if group.seat_of(id).is_some()
            || group.has_former(id)
            || !undone.contains(seat) && !keeps_domains_apart(tables, &group, seat, &server)?
        {
            return Ok(());
        }
        let Member { server: leaver, address, mut formers, forced, since, .. } = group.member(seat).clone();
        let since = if amendment.down.is_some() { since } else { Epoch::default() };
        formers.push(FormerMember { server: leaver, address, forced, since });
        group.members[seat.index()] = seated(&server, group.epoch, formers);
        if seats_a_stand_in_too_many(tables, &group, &server)? {
            return Ok(());
        }
    }
    for &(seat, _) in &amendment.successors {
        returns::note_succession(
            tables,
            &group,
            seat,
            amendment.down.is_some_and(|down| down.contains(seat)),
        )?;
    }
    tables::put_group(tables, group);
    Ok(())
}

fn forget(tables: &mut Tables, ids: &[ServerId]) -> Result<(), Error> {
    let groups = tables::all_groups(tables)?;
    for &id in ids {
        let named = groups.iter().any(|group| group.seat_of(id).is_some() || group.has_former(id));
        if !named && tables.get(SERVERS, &id.0)?.is_some_and(|server| server.duty == AdminState::Gone) {
            tables.delete(SERVERS, &id.0);
        }
    }
    Ok(())
}

/// Whether `server` can take `seat` without raising the most members that the group has in any one domain.
/// That number is 1, unless an administrator has corrected some domains since the group was formed.
fn keeps_domains_apart(tables: &Tables, group: &Group, seat: Seat, server: &Server) -> Result<bool, Error> {
    let mut domains = Vec::new();
    for member in &group.members {
        domains.push(tables.get(SERVERS, &member.server.0)?.map(|member| member.domain));
    }
    let before = most_in_one_domain(domains.iter().flatten());
    domains[seat.index()] = Some(server.domain.clone());
    Ok(most_in_one_domain(domains.iter().flatten()) <= before)
}

fn seats_a_stand_in_too_many(tables: &Tables, group: &Group, newcomer: &Server) -> Result<bool, Error> {
    if newcomer.stands_in_for.is_empty() {
        return Ok(false);
    }
    let servers = tables::all_servers(tables)?;
    let is_displaced = |id| servers.iter().any(|server| server.id == id && server.is_displaced());
    let seated = servers.iter().filter(|it| group.seat_of(it.id).is_some() && it.is_stand_in(is_displaced));
    Ok(newcomer.is_stand_in(is_displaced) && seated.count() > STAND_INS_MAX)
}

fn serving(tables: &Tables, id: ServerId) -> Result<Option<Server>, Error> {
    Ok(tables.get(SERVERS, &id.0)?.filter(|server| server.duty == AdminState::Serve))
}

fn seated(server: &Server, since: Epoch, formers: Vec<FormerMember>) -> Member {
    Member {
        server: server.id,
        address: server.address.clone(),
        boot: server.boot,
        since,
        joined: since,
        formers,
        forced: false,
    }
}
