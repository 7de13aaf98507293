//! Marks the groups that go on though they may have lost acknowledged writes. See [`protocol::suspicion`].
//!
//! The mark is in the group's descriptor. So no reader can be in the new epoch without it, and a restored service
//! learns it from the storage servers.

use std::ops::Range;

use engine::{Error, Table, Tables};
use protocol::quorum::Tally;
use protocol::suspicion::{ADVICE, Suspicion};
use protocol::{Generation, Group, GroupId, Sabotage, ServerId, sabotaged};

use super::rollback::restore;
use super::snapshot::ClusterSnapshot;
use super::tables;
use super::truncate::cuts;
use crate::namespace;
use crate::rollback::history;

/// The last [`Suspicion::first_generation`]. No bar gets a lower number, whatever its file.
const FIRST_GENERATION: Table<(), Generation> = Table::new(81);

/// Whether a group may lose a write unnoticed if it goes on without this server. It cannot if the other members are a
/// witness set: one of them then knows of each acknowledged write, and a reader fails on one that cannot be decoded.
pub fn may_hide_a_loss(survey: &ClusterSnapshot, group: &Group, leaver: ServerId) -> bool {
    let others = group.code.seats().filter(|&seat| group.member(seat).server != leaver);
    let tally: Tally = others.filter_map(|seat| Some((seat, survey.standing(group, seat)?))).collect();
    // After a restore, fewer than a read quorum might all have been replaced.
    let is_vouched_for = match restore::is_confirmed(group, survey.roster.era) {
        true => tally.has_witness_set(group.code),
        false => tally.serves_read(group.code),
    };
    !is_vouched_for && !sabotaged(Sabotage::SuspectNothing)
}

/// Makes all that these groups hold now suspect, in a new epoch.
pub fn declare(tables: &mut Tables, groups: &[GroupId]) -> Result<(), Error> {
    let first_generation = cuts::highest_bar(tables)?.max(least_generation(tables)?).next();
    tables.put(FIRST_GENERATION, &(), &first_generation);
    let (era, unused_ids) = (history::era(tables)?, namespace::unused_file_ids(tables)?);
    for mut group in tables::groups(tables, groups)? {
        group.epoch = group.epoch.next();
        // A restored service adopts only a descriptor whose lineage is later than its own.
        if restore::is_confirmed(&group, era) {
            group.lineage.record(era, group.epoch);
        }
        let new_files = vec![unused_ids.clone()];
        group.suspicion = Some(Suspicion { since: group.epoch, first_generation, new_files });
        tables::put_group(tables, group);
    }
    tables::touch(tables)
}

/// The lowest number that a new bar may get.
pub fn least_generation(tables: &Tables) -> Result<Generation, Error> {
    Ok(tables
        .get(FIRST_GENERATION, &())?
        .unwrap_or_default()
        .max(history::era(tables)?.base_generation().next()))
}

/// Whether some group may have lost facts since a file entered this generation. A restore may have forgotten such a loss.
pub fn predates_suspicion(tables: &Tables, generation: Generation) -> Result<bool, Error> {
    Ok(generation.next() < least_generation(tables)? || tables.get(FIRST_GENERATION, &())? > Some(generation))
}

/// Notes that new files will take their ids from this block.
pub fn note_new_files(tables: &mut Tables, ids: Range<u64>) -> Result<(), Error> {
    amend_each(tables, |suspicion| suspicion.iter_mut().for_each(|it| it.new_files.push(ids.clone())))
}

/// Lets every group serve what it has.
pub fn accept(tables: &mut Tables) -> Result<(), Error> {
    amend_each(tables, |suspicion| *suspicion = None)
}

fn amend_each(tables: &mut Tables, amend: impl Fn(&mut Option<Suspicion>)) -> Result<(), Error> {
    for mut group in tables::all_groups(tables)?.into_iter().filter(|group| group.suspicion.is_some()) {
        amend(&mut group.suspicion);
        tables::put_group(tables, Group { epoch: group.epoch.next(), ..group });
        tables::touch(tables)?;
    }
    Ok(())
}

/// What `status` says while there are such groups.
pub fn finding(survey: &ClusterSnapshot) -> Option<String> {
    let count = survey.roster.groups.iter().filter(|group| group.suspicion.is_some()).count();
    (count > 0).then(|| format!("{count} groups may have lost acknowledged writes, so {ADVICE}"))
}
