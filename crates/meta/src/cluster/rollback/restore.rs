//! How a service that has gone back learns its groups, servers and tombstones from the storage servers.
//!
//! Each server keeps the latest descriptor of every group that it is in or has left, and sends them all before it may
//! register in a new era. The service adopts a descriptor whose members changed later than those of its own.
//!
//! The latest descriptor may be known only to servers that are down. So a group's members stay as they are, and serve
//! nothing, until the group is *confirmed*: until two more than a read quorum of them have registered. A change of members
//! takes effect only once a fence quorum has it on disk, and those two sets share three members. So by then the service has
//! heard of every change that took effect, even if two disks are old.
//! This is the first phase of Paxos, with the era as the ballot.
//!
//! A narrow group has too few members for that. So one member fewer will do if most of the cluster has registered too.
//! A change that has lifted a fence or taken a write is on the disks of k + 1 servers, wherever they are, and two old disks
//! hide it only if k - 1 servers are silent.
//!
//! For example, at 2+2 the backup lists A, B, C and D. Later C and D died, and K and L replaced them. After the
//! restore only C and D come up at first. If they were allowed to rebuild A and B, the group would lose every write
//! since they died. So the service waits for both A and B, either of which tells it of K and L. Both may have old disks,
//! so it waits for K and L too, as for every other server.

use std::collections::BTreeSet;

use cue::Cue;
use engine::{Error, Table, Tables};
use layout::GroupId;
use protocol::cluster::{GroupList, Register, Remind, Tombstone};
use protocol::history::{Era, Stamp};
use protocol::quorum::{MemberState, read_quorum};
use protocol::{Boot, Epoch, FileId, Group, ServerId};

use crate::cluster::snapshot::ClusterSnapshot;
use crate::cluster::tables;
use crate::cluster::tables::{AdminState, CHARTER, Charter, SERVERS, Server};
use crate::cluster::{Command, Service, tombstones};
use crate::rollback::history;
use crate::{NotLeader, namespace};

/// The last era in which an operator has accepted the loss of the groups that no server had reported.
const UNREPORTED_GIVEN_UP: Table<(), Era> = Table::new(128);

/// How many servers may come back with old disks beside a restore.
const OLD_DISKS: usize = 2;

impl Service {
    /// Takes in a stamp that the tables may lack.
    pub async fn show_stamp(&self, seen: Stamp) -> Result<(), NotLeader> {
        let (groups, tombstones, server_list) = Default::default();
        self.remind(Remind { seen: Some(seen), groups, tombstones, server_list }).await.map(drop)
    }

    /// Takes in what a server remembers. If that begins an era, this leadership ends and the server asks the next.
    pub(in crate::cluster) async fn remind(
        &self,
        mut request: Remind,
    ) -> Result<Result<Stamp, FileId>, NotLeader> {
        let recovery = self.leader.peek(history::present)?.recovery;
        if self.leader.is_alone()
            && request.server_list.as_ref().is_some_and(|it| it.outgrown == Some(recovery))
        {
            return Err(self.leader.stand_down());
        }
        // Every server sends much the same tombstones, and the log need not hold them all.
        request.tombstones = self.leader.peek(|tables| tombstones::unknown(tables, &request.tombstones))?;
        let (seen, tombstones) = (request.seen, request.tombstones.clone());
        let in_use_again = || self.leader.peek(|tables| in_use_again(tables, seen, &tombstones));
        if let Some(file) = in_use_again()? {
            return Ok(Err(file));
        }
        let leader = self.leader.clone();
        // Not dropped with the caller, because the leadership must end if the command begins an era.
        let (reply, replied) = tokio::sync::oneshot::channel();
        self.leader.host().detach(async move {
            let stamp = leader.propose(None, history::Command::Remind(request)).await;
            if stamp.is_ok_and(|stamp| stamp.era != leader.era()) {
                leader.tenure.resign();
            }
            let _caller_is_gone = reply.send(stamp);
        });
        let stamp = replied.await.map_err(|_| NotLeader)??;
        self.summons.send_replace(());
        // A file may have been opened while the command was on its way.
        Ok(in_use_again()?.map_or(Ok(stamp), Err))
    }
}

/// A file that one of a server's tombstones covers, but that may have been written since the restore.
///
/// Such a server is kept out, because it would refuse the file and keep no fragment of it. An open alone is not enough:
/// until one of the file's groups can take a write, most servers may have the tombstone and just be slow to say so.
pub fn in_use_again(
    tables: &Tables,
    seen: Option<Stamp>,
    tombstones: &[Tombstone],
) -> Result<Option<FileId>, Error> {
    for &tombstone in tombstones {
        for (file, groups) in namespace::reopened_after(tables, tombstone, seen.unwrap_or_default().era)? {
            if may_be_written(tables, &groups)? && !tombstones::is_buried(tables, file)? {
                return Ok(Some(file));
            }
        }
    }
    Ok(None)
}

/// Whether one of these groups can have completed a write in this era.
pub(in crate::cluster) fn may_be_written(tables: &Tables, groups: &[GroupId]) -> Result<bool, Error> {
    let era = history::era(tables)?;
    Ok(tables::groups(tables, groups)?.iter().any(|group| is_confirmed(group, era)))
}

/// Whether a server may know something that the tables lack.
pub fn must_remind(tables: &Tables, request: &Register) -> Result<bool, Error> {
    if protocol::sabotaged(protocol::Sabotage::IgnoreRestore) {
        return Ok(false);
    }
    for at in &request.shards {
        if tables::groups(tables, &[at.group])?.pop().is_none_or(|own| own.epoch < at.epoch) {
            return Ok(true);
        }
    }
    request.seen.map_or(Ok(false), |seen| Ok(!history::covers(tables, seen)?))
}

/// The latest era in which one of these descriptors was handed out and then forgotten.
pub fn forgotten_era(tables: &Tables, reported: &[Group]) -> Result<Option<Era>, Error> {
    let mut latest = None;
    for group in reported {
        if tables::groups(tables, &[group.id])?.pop().is_none_or(|own| own.epoch < group.epoch) {
            latest = latest.max(Some(Era::of_epoch(group.epoch).max(group.lineage.last().0)));
        }
    }
    Ok(latest)
}

/// Moves every group's epoch, and the id of the next group, above all that earlier eras can have handed out.
pub fn begin_era(tables: &mut Tables, era: Era) -> Result<(), Error> {
    crate::cluster::truncate::cuts::begin_era(tables)?;
    for group in tables::all_groups(tables)? {
        let epoch = group.epoch.next().max(era.first_epoch());
        tables::put_group(tables, Group { epoch, unconfirmed: !is_confirmed(&group, era), ..group });
    }
    if let Some(charter) = tables.get(CHARTER, &())? {
        tables.put(CHARTER, &(), &Charter { groups: charter.groups.max(era.first_group().0), ..charter });
    }
    tables::touch(tables)
}

/// Takes in a server's descriptors and tombstones.
pub fn learn(tables: &mut Tables, reported: Vec<Group>, buried: &[Tombstone]) -> Result<(), Error> {
    buried.iter().try_for_each(|&tombstone| tombstones::bury_run(tables, tombstone))?;
    let Some(charter) = tables.get(CHARTER, &())? else { return Ok(()) };
    // A group may have a code that the cluster took on after the backup.
    let is_possible = |group: &Group| group.is_well_formed() && group.id.0 < charter.groups;
    for group in reported.into_iter().filter(is_possible) {
        let own = tables::groups(tables, &[group.id])?.pop();
        if own.as_ref().is_none_or(|own| own.code == group.code && own.lineage.last() < group.lineage.last())
        {
            if own.as_ref().is_some_and(|own| own.lineage.last().0 < group.lineage.last().0) {
                crate::cluster::code_removal::revive(tables, group.id)?;
            }
            adopt(tables, group, own.map(|own| own.epoch).unwrap_or_default())?;
        }
    }
    tables::touch(tables)
}

/// Whether a silent server may still follow the old voters, or know a group's latest members.
fn is_learning(tables: &Tables) -> Result<bool, Error> {
    let era = history::era(tables)?;
    Ok(!history::is_established(tables)?
        || list_groups(tables)?.unreported > 0
        || tables::all_groups(tables)?.iter().any(|group| !is_confirmed(group, era)))
}

/// Lists the servers that joined after the copy was made, so that they count as silent until they register or are removed.
pub fn hear_of(tables: &mut Tables, servers: &[(ServerId, String)]) -> Result<(), Error> {
    if !is_learning(tables)? {
        return Ok(());
    }
    let known = tables::all_servers(tables)?;
    for (id, address) in servers {
        if !known.iter().any(|it| super::witnesses::place(it) == Some(address)) {
            known_or_added(tables, *id, address)?;
        }
    }
    tables::touch(tables)
}

/// Deletes the servers that have never registered and that no group names, once there is nothing to learn from them.
pub fn forget_hearsay(tables: &mut Tables) -> Result<(), Error> {
    if is_learning(tables)? {
        return tables::touch(tables);
    }
    let roster = crate::cluster::map::ClusterMap::load(tables)?;
    for server in roster.servers.values().filter(|it| it.boot == Boot::default() && !roster.needs(it.id)) {
        tables.delete(SERVERS, &server.id.0);
    }
    tables::touch(tables)
}

/// Makes a server's descriptor the group's own, in an epoch after both that descriptor's and `own`.
fn adopt(tables: &mut Tables, mut group: Group, own: Epoch) -> Result<(), Error> {
    tracing::info!(rare = Cue::GroupLearnt.text(), group = %group.id, "learnt a group's members from a storage server");
    group.epoch = group.epoch.max(own).next().max(history::era(tables)?.first_epoch());
    group.unconfirmed = !is_confirmed(&group, history::era(tables)?);
    let address =
        |server: Server| if server.duty == AdminState::Gone { String::new() } else { server.address };
    for member in &mut group.members {
        let server = known_or_added(tables, member.server, &member.address)?;
        (member.boot, member.joined, member.address) = (server.boot, group.epoch, address(server));
        for former in &mut member.formers {
            former.address = address(known_or_added(tables, former.server, &former.address)?);
        }
    }
    tables::list_groups(tables, std::slice::from_ref(&group))?;
    tables::put_group(tables, group);
    Ok(())
}

/// A server's row. One that the service never knew gets a row to stand until it registers.
fn known_or_added(tables: &mut Tables, id: ServerId, address: &str) -> Result<Server, Error> {
    if let Some(known) = tables.get(SERVERS, &id.0)? {
        return Ok(known);
    }
    let capacity = tables.range(SERVERS, ..).next().transpose()?.map_or(1, |(_, other)| other.capacity);
    let server = Server {
        id,
        boot: Boot::default(),
        era: Era::default(),
        build: String::new(),
        address: address.into(),
        domain: id.to_string(),
        capacity,
        duty: AdminState::Serve,
        displaced_from: None,
        stands_in_for: Vec::new(),
    };
    tables.put(SERVERS, &id.0, &server);
    Ok(server)
}

/// Whether the service knows that a group's members are the latest, so that they may change.
pub fn is_confirmed(group: &Group, era: Era) -> bool {
    group.lineage.last().0 >= era
}

/// Whether enough servers have said what they remember. A member that an administrator has given up on counts.
/// A member that has lost its disk remembers nothing, but one such may be the one that the others outvote.
pub fn can_confirm(survey: &ClusterSnapshot, group: &Group) -> bool {
    let has_spoken = |&seat: &_| {
        let member = group.member(seat);
        let remembers = |standing| standing >= MemberState::Joining || !member.formers.is_empty();
        let is_given_up = member.forced || survey.is_gone(member.server);
        is_given_up || survey.report(group, seat).is_some_and(|it| remembers(it.standing))
    };
    let is_empty = |seat: &_| {
        !has_spoken(seat)
            && (survey.report(group, *seat).is_some() || survey.is_displaced(group.member(*seat).server))
    };
    let (spoken, empty) =
        (group.code.seats().filter(has_spoken).count(), group.code.seats().filter(is_empty).count());
    // With several empty members, only the rest of the servers could know more.
    let everyone = spoken + empty == group.code.n() && survey.silent().next().is_none();
    // Likewise one server that has come back empty is one of the two disks that may have forgotten.
    let silent = survey.silent().count() - usize::from(survey.silent().any(Server::is_displaced));
    let could_hide_a_change = silent > 0 && silent + OLD_DISKS > group.code.k();
    let outvoted = if could_hide_a_change { OLD_DISKS } else { 1 };
    everyone || spoken + empty.min(1) >= read_quorum(group.code) + outvoted
}

/// The silent servers that a group waits for: its members, unless it has too few for their word to suffice.
fn awaited_by<'a>(survey: &'a ClusterSnapshot, group: &Group) -> Vec<&'a Server> {
    let members = Vec::from_iter(survey.silent().filter(|it| group.seat_of(it.id).is_some()));
    let is_narrow = group.code.n() < read_quorum(group.code) + OLD_DISKS;
    if members.is_empty() || is_narrow { survey.silent().collect() } else { members }
}

/// The servers that must return or be removed before every group can be confirmed. Some of them may be enough.
pub fn awaited(survey: &ClusterSnapshot) -> BTreeSet<ServerId> {
    survey.waiting_groups().flat_map(|group| awaited_by(survey, group)).map(|it| it.id).collect()
}

/// The command that confirms every group that can be.
pub fn confirmations(survey: &ClusterSnapshot) -> Option<Command> {
    let ready = survey.unconfirmed_groups().filter(|group| can_confirm(survey, group));
    let ready: Vec<_> = ready.map(|group| (group.id, group.lineage.last())).collect();
    (!ready.is_empty()).then_some(Command::Confirm(ready))
}

/// Confirms groups, unless the service has adopted other members for them since it decided to.
pub fn confirm(tables: &mut Tables, decided: &[(GroupId, (Era, Epoch))]) -> Result<(), Error> {
    let era = history::era(tables)?;
    for &(id, last_change) in decided {
        let group = tables::groups(tables, &[id])?.pop();
        let Some(mut group) = group.filter(|group| group.lineage.last() == last_change) else { continue };
        group.epoch = group.epoch.next();
        group.lineage.record(era, group.epoch);
        group.unconfirmed = false;
        tables::put_group(tables, group);
    }
    forget_hearsay(tables)
}

pub fn list_groups(tables: &Tables) -> Result<GroupList, Error> {
    let mut ids = Vec::from_iter(tables::group_ids(tables)?.into_values().flatten());
    ids.sort();
    let known = ids.len() + crate::cluster::code_removal::dissolved(tables)?.len();
    let stamp = history::stamp(tables)?;
    let is_given_up = tables.get(UNREPORTED_GIVEN_UP, &())? == Some(stamp.era);
    let unreported = if is_given_up { 0 } else { stamp.groups.saturating_sub(known as u32) };
    Ok(GroupList {
        ids,
        unreported,
        unchecked_era: namespace::unchecked_era(tables)?,
        checked_era: namespace::checked_era(tables)?,
        is_trash_held: namespace::is_old_trash_held(tables)?,
    })
}

pub fn give_up_unreported(tables: &mut Tables) -> Result<(), Error> {
    let era = history::era(tables)?;
    tables.put(UNREPORTED_GIVEN_UP, &(), &era);
    tables::touch(tables)
}

/// Where the storage servers were last seen.
pub fn addresses(tables: &Tables) -> Result<Vec<String>, Error> {
    let present = tables::all_servers(tables)?.into_iter().filter(|server| server.duty != AdminState::Gone);
    Ok(present.map(|server| server.address).filter(|address| !address.is_empty()).collect())
}

/// What `status` says while the service is still learning.
pub fn findings(survey: &ClusterSnapshot) -> Vec<String> {
    let describe = |group: &Group| {
        let (silent, advice) = (awaited_by(survey, group), survey.force_advice());
        let outlook = match group.members.iter().filter(|member| survey.is_up(member.server)).count() {
            left if left < group.code.k() => "the group's data is out of reach without them",
            _ => "writes that only they had are then lost",
        };
        let silent: Vec<_> = silent.iter().map(|it| format!("{} at {}", it.id, it.address)).collect();
        format!(
            "group {} serves nothing and is not rebuilt, because the metadata was restored and only {} may know \
             its latest members; start them, or {advice}: {outlook}",
            group.id,
            silent.join(", ")
        )
    };
    let unreported = (survey.roster.unreported > 0).then(|| {
        format!(
            "{} groups are newer than the restored metadata, and none of their servers has reported; start every \
             storage server, or remove those that are gone for good and then run `stripeline accept-losses`",
            survey.roster.unreported
        )
    });
    unreported.into_iter().chain(survey.waiting_groups().take(3).map(describe)).collect()
}

impl ClusterSnapshot {
    pub(in crate::cluster) fn unconfirmed_groups(&self) -> impl Iterator<Item = &Group> {
        self.roster.groups.iter().filter(|group| !is_confirmed(group, self.roster.era))
    }

    fn waiting_groups(&self) -> impl Iterator<Item = &Group> {
        self.unconfirmed_groups().filter(|group| !can_confirm(self, group))
    }

    /// The servers that are neither up nor removed.
    pub(in crate::cluster) fn silent(&self) -> impl Iterator<Item = &Server> {
        self.roster.servers.values().filter(|it| !self.is_up(it.id) && !self.is_gone(it.id))
    }
}
