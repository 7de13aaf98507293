//! Waiting until a file's records from earlier epochs are decided for good, as a lock must before it passes on.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use protocol::cluster::SettleFiles;
use protocol::position::Position;
use protocol::quorum::{Doubt, MemberState, are_settled};
use protocol::store::{
    CheckSettled, IfSettled, ListMarks, MAX_ITEMS, MarkPage, RecordCursor, Settlement, StoreMarks,
};
use protocol::{
    At, Boot, Epoch, FileEvent, FileId, Group, GroupId, Header, Sabotage, Seat, ServerId, Version, sabotaged,
};

use crate::fan_out::{Question, complete_a_write};
use crate::{Error, Servers};

/// A file in one of its groups, and the last of the epochs that are to be settled.
type Item = (GroupId, FileId, Epoch);

/// The runs of the servers whose word a settlement rests on, and how far each one's disk had got when it gave that word.
type Positions = BTreeMap<(ServerId, Boot), Position>;

struct AreSettled<'a> {
    items: &'a [Item],
    then: IfSettled,
    /// Where a settled member has a staged fragment that a settler might still use, with the group's epoch then.
    staged: Mutex<BTreeMap<(GroupId, FileId), At>>,
}

impl<'a> AreSettled<'a> {
    fn new(items: &'a [Item], then: IfSettled) -> Self {
        Self { items, then, staged: Mutex::default() }
    }
}

impl Question for AreSettled<'_> {
    type Call = CheckSettled;
    type Answer = Settlement;

    fn call(&self, items: &[(usize, At)]) -> CheckSettled {
        let items = items.iter().map(|&(item, at)| (at, self.items[item].1, self.items[item].2)).collect();
        CheckSettled { items, then: self.then }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Settlement)]) -> Result<(), Doubt> {
        enough_are_settled(group, settled_members(answers))?;
        let staged = answers.iter().find(|(_, it)| it.is_settled && it.has_staged && !it.has_fact);
        self.staged.lock().extend(staged.map(|(_, it)| ((group.id, it.file), group.at())));
        Ok(())
    }
}

fn settled_members(answers: &[(Seat, &Settlement)]) -> impl Iterator<Item = (Seat, MemberState)> {
    answers.iter().filter(|(_, it)| it.is_settled).map(|(seat, it)| (*seat, it.standing))
}

fn groups_of(items: &[Item]) -> Vec<GroupId> {
    items.iter().map(|&(group, ..)| group).collect()
}

fn enough_are_settled(
    group: &Group,
    settled: impl Iterator<Item = (Seat, MemberState)>,
) -> Result<(), Doubt> {
    if are_settled(group, &Vec::from_iter(settled)) { Ok(()) } else { Err(Doubt::TooFew) }
}

/// The last check, which also hears enough members that have the fact.
struct KnowSettled<'a>(AreSettled<'a>, &'a Mutex<Positions>);

impl Question for KnowSettled<'_> {
    type Call = CheckSettled;
    type Answer = Settlement;

    fn call(&self, items: &[(usize, At)]) -> CheckSettled {
        self.0.call(items)
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Settlement)]) -> Result<(), Doubt> {
        self.0.judge(group, answers)?;
        complete_a_write(
            group,
            answers.iter().filter(|(_, it)| it.has_fact).map(|&(seat, it)| (seat, it.standing)),
        )?;
        let mut positions = self.1.lock();
        for (member, answer) in answers.iter().map(|(seat, answer)| (group.member(*seat), answer)) {
            let known = positions.entry((member.server, member.boot)).or_default();
            *known = answer.position.max(*known);
        }
        Ok(())
    }
}

/// What the settled members of one group have listed of one file's marks.
#[derive(Default)]
struct Listed {
    marks: BTreeMap<Version, Header>,
    /// The earliest place at which one of their pages ended.
    next: Option<RecordCursor>,
}

/// One page of each item's marks.
struct NextMarks<'a> {
    items: &'a [(Item, RecordCursor)],
    listed: Mutex<BTreeMap<(GroupId, FileId), Listed>>,
}

impl Question for NextMarks<'_> {
    type Call = ListMarks;
    type Answer = MarkPage;

    fn call(&self, items: &[(usize, At)]) -> ListMarks {
        let item = |&(item, at): &(usize, At)| {
            let ((_, file, epoch), from) = self.items[item];
            (at, file, epoch, from)
        };
        ListMarks(items.iter().map(item).collect())
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &MarkPage)]) -> Result<(), Doubt> {
        let settled = || answers.iter().filter(|(_, page)| page.is_settled);
        enough_are_settled(group, settled().map(|(seat, page)| (*seat, page.standing)))?;
        let mut all = self.listed.lock();
        for (_, page) in settled() {
            let listed = all.entry((group.id, page.file)).or_default();
            listed.marks.extend(page.marks.iter().map(|header| (header.version, header.clone())));
            listed.next = listed.next.into_iter().chain(page.next).min();
        }
        Ok(())
    }
}

struct KeepMarks(Vec<(Item, Vec<Header>)>);

impl Question for KeepMarks {
    type Call = StoreMarks;
    type Answer = Settlement;

    fn call(&self, items: &[(usize, At)]) -> StoreMarks {
        let item = |&(item, at): &(usize, At)| {
            let ((_, file, epoch), marks) = &self.0[item];
            ((at, *file, *epoch), marks.clone())
        };
        StoreMarks(items.iter().map(item).collect())
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Settlement)]) -> Result<(), Doubt> {
        enough_are_settled(group, settled_members(answers))?;
        complete_a_write(group, answers.iter().map(|&(seat, it)| (seat, it.standing)))
    }
}

impl Servers {
    /// Returns once every record that a file has in a group, from that epoch or an earlier one, is either complete or
    /// never will be. The groups must have later epochs, in which their members settle such records by themselves.
    pub(crate) async fn await_settled(&self, items: &[Item]) -> Result<(), Error> {
        if self.seal(items).await?.is_empty() {
            return self.announce_settled(items).await.map(drop);
        }
        let is_settled =
            self.directory().ok_or(Error::Unavailable)?.call(SettleFiles(items.to_vec())).await?;
        is_settled.then_some(()).ok_or(Error::Unavailable)
    }

    /// The first half of settling. It frees nothing, so it can be given up at any point.
    ///
    /// 1. m + 1 members are found to have no unmarked record. Any record that they lack then has fewer than k holders.
    /// 2. If they have staged fragments, a settler could still decode it. So they seal the file.
    /// 3. The marks are handed on. A record of a settled epoch is dropped for want of a mark, so the marks must be as
    ///    safe from old disks as that fact will be.
    ///
    /// Returns the items that were sealed, each with its group's epoch. A seal ends with that epoch, so those are settled only
    /// if the metadata service notes it before then. The others are settled now.
    pub async fn seal(&self, items: &[Item]) -> Result<Vec<(At, FileId, Epoch)>, Error> {
        let mut sealed = Vec::new();
        for batch in items.chunks(MAX_ITEMS) {
            let staged = self.find_staged(batch, IfSettled::Report).await?;
            let staged = Vec::from_iter(staged.into_iter().map(|(at, file, epoch)| (at.group, file, epoch)));
            sealed.extend(self.find_staged(&staged, IfSettled::Seal).await?);
            if !sabotaged(Sabotage::SettleWithoutMarks) {
                self.hand_on_marks(batch).await?;
            }
        }
        Ok(sealed)
    }

    /// The second half: announces [`FileEvent::Settled`], and then has the staged fragments freed. That step also checks for
    /// a disk that went back in time before the fact was complete, when a settler could still decide to fill its record in.
    ///
    /// The result holds beside one old disk. It holds beside any number once the returned positions are
    /// [floors](protocol::position), if those runs of the servers have not ended by then.
    pub async fn announce_settled(&self, items: &[Item]) -> Result<Positions, Error> {
        let positions = Mutex::default();
        for batch in items.chunks(MAX_ITEMS) {
            let facts = batch.iter().map(|&(group, file, epoch)| (group, file, FileEvent::Settled(epoch)));
            self.announce(facts.collect()).await?;
            let question = KnowSettled(AreSettled::new(batch, IfSettled::FreeStaged), &positions);
            self.in_time(self.canvass(&question, &groups_of(batch))).await?;
        }
        Ok(positions.into_inner())
    }

    /// Waits until enough members are settled. Returns the items of which those have staged fragments.
    async fn find_staged(&self, items: &[Item], then: IfSettled) -> Result<Vec<(At, FileId, Epoch)>, Error> {
        let question = AreSettled::new(items, then);
        self.in_time(self.canvass(&question, &groups_of(items))).await?;
        let staged = question.staged.into_inner();
        Ok(items
            .iter()
            .filter_map(|&(group, file, epoch)| Some((*staged.get(&(group, file))?, file, epoch)))
            .collect())
    }

    /// Has k + 1 members store each mark that a settled member has, unless every peer has read that from its log.
    ///
    /// The log spares a holder the mark, but a holder that is settled has it. So m + 1 of those members must be settled.
    async fn hand_on_marks(&self, items: &[Item]) -> Result<(), Error> {
        let mut items = Vec::from_iter(items.iter().map(|&item| (item, RecordCursor::default())));
        while !items.is_empty() {
            let question = NextMarks { items: &items, listed: Mutex::default() };
            self.in_time(
                self.canvass(&question, &Vec::from_iter(items.iter().map(|((group, ..), _)| *group))),
            )
            .await?;
            let listed = question.listed.into_inner();

            let unread = |&(item @ (group, file, _), _): &(Item, _)| {
                let marks = &listed.get(&(group, file))?.marks;
                (!marks.is_empty()).then(|| (group, (item, Vec::from_iter(marks.values().cloned()))))
            };
            let (groups, marks): (Vec<_>, _) = items.iter().filter_map(unread).unzip();
            self.in_time(self.canvass(&KeepMarks(marks), &groups)).await?;

            let resume =
                |(item @ (group, file, _), _): (Item, _)| Some((item, listed.get(&(group, file))?.next?));
            items = items.into_iter().filter_map(resume).collect();
        }
        Ok(())
    }

    /// The files for which [`Self::await_settled`] would have to wait now. This is only a hint, and changes nothing.
    pub async fn unsettled_files(&self, items: &[Item]) -> BTreeSet<FileId> {
        let mut files = BTreeSet::new();
        for batch in items.chunks(MAX_ITEMS) {
            let open =
                match batch.iter().map(|(group, ..)| self.roster(*group)).collect::<Result<Vec<_>, _>>() {
                    Ok(rosters) => self.sweep(&AreSettled::new(batch, IfSettled::Report), &rosters).await,
                    Err(_) => (0..batch.len()).collect(),
                };
            files.extend(open.into_iter().map(|item| batch[item].1));
        }
        files
    }
}
