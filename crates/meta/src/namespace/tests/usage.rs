//! The usage counters and back pointers, against a walk of the tree.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::allocation::{Footprint, WriterReport};
use protocol::namespace::trash::{RestoreTrash, SetTrash, TrashId};
use protocol::size::{Reach, Written};
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::namespace::paths::{self, NAMES};
use crate::namespace::schema::{Detail, INODES, Node};
use crate::namespace::trash;
use crate::namespace::usage::tables::{CHARGES, Charge, PROGRESS, SUBDIRECTORIES, TOTALS, Tally};
use crate::namespace::usage::{self, Step, audit::Audit};

/// What a walk finds.
#[derive(Default)]
struct Walked {
    inodes: BTreeMap<FileId, Attributes>,
    /// Each name with its inode and its path.
    names: Vec<(Place, FileId, Vec<u8>)>,
}

impl Tree {
    fn count(&mut self, step: Step) {
        self.change(Change::Count(step)).unwrap()
    }

    fn finish_count(&mut self) {
        while !usage::is_complete(&self.engine.lock()).unwrap() {
            self.count(Step::Advance(100));
        }
    }

    /// Opens a new file, and closes it with a report of so many bytes.
    fn fill(&mut self, id: FileId, hold: Hold, bytes: u64) {
        let intent = Intent { is_writer: true, ..Intent::default() };
        let open = Open { id, access: Access::WRITE, truncate: false, hold, intent, bar: None };
        self.change::<Opened>(Change::Open(open)).unwrap();
        let written = Written { reach: Reach { end: bytes, ..Reach::default() }, ..Written::default() };
        let report = WriterReport { written, footprint: Footprint { bytes, run: 0..bytes } };
        self.change(Change::CloseAndReport(CloseAndReport::new(hold.lease, [(hold.id, Some(report))])))
            .unwrap()
    }

    fn usage(&self, kind: AccountKind, directory: FileId) -> Answer<BTreeMap<Account, Amount>> {
        let (mut rows, mut next) = (BTreeMap::new(), Some(0));
        while let Some(from) = next {
            let page = usage::get(&self.engine.lock(), &self.caller, &GetUsage { kind, directory, from });
            let page = answer(page).unwrap()?;
            page.rows.iter().for_each(|row| assert_eq!(rows.insert(row.account, row.used), None));
            next = page.next;
        }
        Ok(rows)
    }

    fn below(&self, directory: FileId) -> (u64, u64) {
        let Amount { bytes, files } =
            usage::used(&self.engine.lock(), Account::Directory(directory)).unwrap();
        (bytes, files)
    }

    fn paths(&self, id: FileId, directory: FileId) -> BTreeSet<Vec<u8>> {
        let (mut found, mut next) = (BTreeSet::new(), Some(Default::default()));
        while let Some(from) = next {
            let page =
                paths::get(&self.engine.lock(), &self.caller, &GetPaths { id, directory, from }).unwrap();
            page.paths.into_iter().for_each(|path| assert!(found.insert(path)));
            next = page.next;
        }
        found
    }

    fn audit(&self) -> Vec<String> {
        let mut audit = Audit::new(self.engine.lock().freeze());
        std::iter::repeat_with(|| audit.advance(7).unwrap()).flatten().next().unwrap().examples
    }

    fn walk(&self) -> Walked {
        let (mut walked, mut left) = (Walked::default(), vec![(ROOT, Vec::new())]);
        while let Some((id, prefix)) = left.pop() {
            let attributes = self.inode(id).unwrap().attributes;
            walked.inodes.insert(id, attributes);
            if attributes.kind == Kind::Directory {
                for entry in self.list(id, Cookie::DOT_DOT, MAX_PAGE) {
                    let path = [&prefix[..], &entry.name].concat();
                    left.push((entry.id, [&path[..], b"/"].concat()));
                    walked.names.push((Place::new(id, &entry.name), entry.id, path));
                }
            }
        }
        walked
    }
}

/// Makes random changes, and remembers what a walk cannot show.
struct Churn {
    tree: Tree,
    dice: u64,
    lease: LeaseId,
    last_hold: u64,
    /// By hold.
    open: BTreeMap<u64, FileId>,
    bytes: BTreeMap<FileId, u64>,
}

impl Churn {
    fn roll(&mut self, sides: usize) -> usize {
        self.dice = xxh3_64(&self.dice.to_le_bytes());
        self.dice as usize % sides
    }

    fn pick<T: Clone>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let choices = Vec::from_iter(choices);
        choices.get(self.roll(choices.len().max(1))).cloned()
    }

    fn hold(&mut self) -> Hold {
        self.last_hold += 1;
        Hold { lease: self.lease, id: HoldId(self.last_hold) }
    }

    fn fill(&mut self, id: FileId, bytes: u64) {
        let hold = self.hold();
        self.tree.fill(id, hold, bytes);
        self.bytes.insert(id, bytes);
    }

    /// Names the change, unless it was refused.
    fn change(&mut self) -> Option<&'static str> {
        let Walked { inodes, names } = self.tree.walk();
        let parent = self.pick(inodes.values().filter(|inode| inode.kind == Kind::Directory))?.id;
        let new = at(parent, &self.roll(4).to_string());
        let file = self.pick(Vec::from_iter(self.bytes.keys().copied()));
        let (old, id) = self.pick(&names).map(|(place, id, _)| (place.clone(), *id)).unzip();
        // Only the servers know what was written before the first count, and there are none here.
        let has_begun = usage::has_begun(&self.tree.engine.lock()).unwrap();
        let number = self.roll(1 << 20);
        let (tree, bytes) = (&mut self.tree, if has_begun { number as u64 } else { 0 });
        match number % 19 {
            0..=2 => tree
                .make(new, Blueprint::File(Striping::default()))
                .map(|id| self.fill(id, bytes))
                .and(Ok("create")),
            3 | 4 => tree.make(new, Blueprint::Directory).and(Ok("mkdir")),
            5 | 6 => tree.change::<Inode>(Change::Link(Link { id: id?, place: new })).and(Ok("link")),
            7 => tree.change::<()>(Change::Unlink(Unlink(old?))).and(Ok("unlink")),
            8 => tree.change::<()>(Change::RemoveDirectory(RemoveDirectory(old?))).and(Ok("rmdir")),
            9 | 10 => tree.rename(old?, new, RenameMode::Replace).and(Ok("rename")),
            11 => tree.rename(old?, new, RenameMode::Exchange).and(Ok("exchange")),
            12 => {
                let [uid, gid] = [number % 4, number % 5].map(|id| (id < 3).then_some(id as u32));
                tree.set(id?, Changes { uid, gid, ..Changes::default() }, 0).and(Ok("chown"))
            }
            13 => {
                tree.set(file?, Changes { size: Some(bytes), ..Changes::default() }, 0).ok()?;
                self.bytes.entry(file?).and_modify(|old| *old = bytes.min(*old));
                Ok("truncate")
            }
            14 if self.open.len() < 4 => {
                let hold = self.hold().id.0;
                self.tree.open(file?, self.lease, hold).ok()?;
                self.open.insert(hold, file?);
                Ok("open")
            }
            14 => {
                tree.close(self.lease, self.open.pop_first()?.0);
                Ok("close")
            }
            15 => tree.change::<()>(Change::LeaveLimbo(vec![file?])).and(Ok("bury")),
            16 => {
                let call =
                    SetTrash { top: parent, keep: (parent != ROOT).then_some(Duration::from_secs(60)) };
                tree.change::<()>(Change::Trash(trash::Change::Set(call))).and(Ok("set trash"))
            }
            17 => {
                let span = trash::span(&tree.engine.lock()).unwrap();
                let id = TrashId(self.pick(span.start.0..span.end.0)?);
                if number.is_multiple_of(3) {
                    self.tree.change::<()>(Change::Trash(trash::Change::Evict(id))).and(Ok("evict"))
                } else {
                    let call = RestoreTrash { top: ROOT, into: parent, entries: vec![(id, new.name)] };
                    let restore = Change::Trash(trash::Change::Restore(call));
                    self.tree.change::<Vec<Answer<FileId>>>(restore).unwrap().remove(0).and(Ok("restore"))
                }
            }
            _ => self.recode(id?, names.into_iter().filter(|it| Some(it.1) == id).map(|it| it.0).collect()),
        }
        .ok()
    }

    /// The cluster has only one code, so the file is first given another.
    fn recode(&mut self, id: FileId, names: Vec<Place>) -> Answer<&'static str> {
        let mut node = Node::load(&self.tree.engine.lock(), id).unwrap();
        let Detail::File { layout, .. } = &mut node.detail else { return Err(Refusal::IsDirectory) };
        layout.code = "2+2".parse().unwrap();
        node.save(&mut self.tree.engine.lock());
        let begin = Change::BeginRecode(Recode { id, names: names.clone(), code: Code::COPIES });
        let copy = self.tree.change::<Option<Recoding>>(begin)?.unwrap().copy;
        self.fill(copy, self.bytes[&id]);
        self.tree.change::<()>(Change::FinishRecode(FinishRecode { copy, names })).and(Ok("recode"))
    }

    fn compare_trash(&self) {
        let tables = self.tree.engine.lock();
        let mut expected = BTreeMap::<_, Amount>::new();
        for inode in tables.range(INODES, ..).map(|row| row.unwrap().1.attributes) {
            if inode.is_trashed() && !self.open.values().any(|&open| open == inode.id) {
                self.add(inode.id, expected.entry(Account::User(inode.uid)).or_default());
            }
        }
        let call = GetUsage { kind: AccountKind::User, directory: ROOT, from: 0 };
        let rows = usage::get(&tables, &Credentials::ROOT, &call).unwrap().rows;
        let counted = rows.iter().filter(|row| row.trashed.files > 0).map(|row| (row.account, row.trashed));
        assert_eq!(BTreeMap::from_iter(counted), expected);
    }

    fn add(&self, id: FileId, amount: &mut Amount) {
        amount.bytes += self.bytes.get(&id).unwrap_or(&0);
        amount.files += 1;
    }

    /// In the middle of a count, the counters may be too low.
    fn compare(&self) {
        let (tree, Walked { mut inodes, names }) = (&self.tree, self.tree.walk());
        let is_complete = usage::is_complete(&tree.engine.lock()).unwrap();
        inodes.extend(self.open.values().map(|&id| (id, tree.inode(id).unwrap().attributes)));
        let mut expected = BTreeMap::<_, Amount>::new();
        let mut counted = tree.usage(AccountKind::User, ROOT).unwrap();
        // A user who has files only in the trash has a row too.
        counted.retain(|_, amount| *amount != Amount::default());
        counted.extend(tree.usage(AccountKind::Group, ROOT).unwrap());
        for (&id, inode) in &inodes {
            // Of a file's several directories, the counters may have chosen any.
            let parent_of = |&id: &FileId| {
                let chosen =
                    tree.engine.lock().get(CHARGES, &id.0).unwrap().and_then(|charge| charge.directory);
                let parents = names.iter().filter(|name| name.1 == id).map(|name| name.0.parent);
                parents.max_by_key(|&parent| Some(parent) == chosen)
            };
            let above = std::iter::successors(parent_of(&id), parent_of).map(Account::Directory);
            for account in above.chain([Account::User(inode.uid), Account::Group(inode.gid)]) {
                self.add(id, expected.entry(account).or_default());
            }
            if inode.kind == Kind::Directory {
                expected.entry(Account::Directory(id)).or_default();
                counted.extend(tree.usage(AccountKind::Directory, id).unwrap());
            }
            let paths =
                BTreeSet::from_iter(names.iter().filter(|name| name.1 == id).map(|name| name.2.clone()));
            let found = tree.paths(id, ROOT);
            assert!(id == ROOT || found == paths || !is_complete && found.is_subset(&paths));
        }
        if is_complete {
            assert_eq!(counted, expected);
            self.compare_trash();
            assert_eq!(tree.audit(), [""; 0]);
        }
        for (account, amount) in counted {
            assert!(amount.bytes <= expected.get(&account).map_or(0, |it| it.bytes), "{account:?}");
            assert!(amount.files <= expected.get(&account).map_or(0, |it| it.files), "{account:?}");
        }
    }
}

#[tokio::test]
async fn counters_equal_a_walk_after_any_changes_even_those_that_race_a_count() {
    let mut seen = BTreeSet::new();
    for dice in 0..8 {
        let mut tree = Tree::new().await;
        let (lease, (open, bytes)) = (tree.lease(), Default::default());
        let mut churn = Churn { tree, dice, lease, last_hold: 0, open, bytes };
        (0..80).for_each(|_| _ = churn.change());
        for _first_count_and_recount in 0..2 {
            let mut after_the_count = 0..80;
            while !usage::is_complete(&churn.tree.engine.lock()).unwrap() || after_the_count.next().is_some()
            {
                let rows = churn.roll(5) as u16;
                churn.tree.count(Step::Advance(rows + 1));
                seen.extend(churn.change().map(|change| (change, after_the_count.start > 0)));
                churn.compare();
            }
            churn.tree.count(Step::Restart);
        }
    }
    assert_eq!(seen.len(), 2 * 16, "each change is made both during a count and after it: {seen:?}");
}

#[tokio::test]
async fn no_command_touches_the_counters_before_the_first_count() {
    let mut tree = Tree::new().await;
    let (lease, (open, bytes)) = (tree.lease(), Default::default());
    let mut churn = Churn { tree, dice: 0, lease, last_hold: 0, open, bytes };
    (0..300).for_each(|_| _ = churn.change());
    let tables = churn.tree.engine.lock();
    for table in
        [PROGRESS.number(), NAMES.number(), CHARGES.number(), TOTALS.number(), SUBDIRECTORIES.number()]
    {
        assert_eq!(tables.raw_range(table, None).count(), 0, "table {table}");
    }
}

#[tokio::test]
async fn the_first_count_is_not_over_until_a_file_with_a_writer_has_been_measured() {
    for is_writer in [false, true] {
        let mut tree = Tree::new().await;
        let (id, hold) = (tree.file(ROOT, "open"), Hold { lease: tree.lease(), id: HoldId(1) });
        let intent = Intent { is_writer, ..Intent::default() };
        let open = Open { id, access: Access::WRITE, truncate: false, hold, intent, bar: None };
        tree.change::<Opened>(Change::Open(open)).unwrap();
        tree.finish_count();
        let call = GetUsage { kind: AccountKind::User, directory: ROOT, from: 0 };
        assert_eq!(usage::get(&tree.engine.lock(), &tree.caller, &call).unwrap().is_counting, is_writer);
    }
}

#[tokio::test]
async fn a_file_counts_once_and_stays_with_its_directory_while_it_has_a_name_there() {
    let mut tree = Tree::new().await;
    tree.finish_count();
    let (older, home, lease) = (tree.directory(ROOT, "older"), tree.directory(ROOT, "home"), tree.lease());
    let id = tree.file(home, "a");
    tree.fill(id, Hold { lease, id: HoldId(1) }, 100);
    for name in 0..100 {
        tree.change::<Inode>(Change::Link(Link { id, place: at(older, &name.to_string()) })).unwrap();
    }
    tree.rename(at(home, "a"), at(home, "b"), RenameMode::Replace).unwrap();
    assert_eq!([ROOT, older, home].map(|id| tree.below(id)), [(100, 3), (0, 0), (100, 1)]);
    assert_eq!((tree.paths(id, ROOT).len(), tree.paths(id, home)), (101, [b"b".to_vec()].into()));

    tree.unlink(at(home, "b")).unwrap();
    assert_eq!([ROOT, older, home].map(|id| tree.below(id)), [(100, 3), (100, 1), (0, 0)]);
}

#[tokio::test]
async fn huge_files_cannot_wrap_a_counter() {
    let mut tree = Tree::new().await;
    tree.finish_count();
    let (lease, huge) = (tree.lease(), u64::MAX / 2);
    for name in 0..3 {
        let id = tree.file(ROOT, &name.to_string());
        tree.fill(id, Hold { lease, id: HoldId(name) }, huge);
    }
    assert_eq!(tree.below(ROOT), (u64::MAX, 3));
    ["0", "1"].into_iter().for_each(|name| tree.unlink(at(ROOT, name)).unwrap());
    assert_eq!(tree.below(ROOT), (huge, 1));
}

#[tokio::test]
async fn a_user_sees_only_their_own_accounts_and_what_they_may_list() {
    let mut tree = Tree::new().await;
    tree.finish_count();
    let (public, private) = (tree.directory(ROOT, "public"), tree.directory(ROOT, "private"));
    for (id, mode) in [(public, 0o755), (private, 0o711)] {
        tree.set(id, Changes { mode: Some(mode), ..Changes::default() }, 0).unwrap();
    }
    let id = tree.file(private, "secret");
    tree.change::<Inode>(Change::Link(Link { id, place: at(public, "known") })).unwrap();

    tree.caller = Credentials::new(7, 70, [71]);
    let accounts = |kind, directory| tree.usage(kind, directory).map(|rows| Vec::from_iter(rows.into_keys()));
    assert_eq!(accounts(AccountKind::User, ROOT), Ok(vec![Account::User(7)]));
    assert_eq!(accounts(AccountKind::Group, ROOT), Ok([70, 71].map(Account::Group).into()));
    assert_eq!(accounts(AccountKind::Directory, ROOT), Ok([ROOT, public].map(Account::Directory).into()));
    assert_eq!(accounts(AccountKind::Directory, private), Err(Refusal::Denied));
    assert_eq!(tree.paths(id, ROOT), [b"public/known".to_vec()].into());
    assert_eq!(tree.change::<()>(Change::Count(Step::Restart)), Err(Refusal::NotPermitted));
}

#[tokio::test]
async fn pages_list_each_of_many_accounts_once() {
    let mut tree = Tree::new().await;
    tree.finish_count();
    for number in 1..=MAX_PAGE + 1 {
        let id = tree.directory(ROOT, &number.to_string());
        tree.set(id, Changes { uid: Some(number), gid: Some(number), ..Changes::default() }, 0).unwrap();
    }
    for kind in [AccountKind::User, AccountKind::Group, AccountKind::Directory] {
        assert_eq!(tree.usage(kind, ROOT).unwrap().len(), MAX_PAGE as usize + 2);
    }
}

#[tokio::test]
async fn an_audit_finds_any_damaged_row_and_a_recount_repairs_it() {
    let mut tree = Tree::new().await;
    tree.finish_count();
    let (directory, empty) = (tree.directory(ROOT, "directory").0, tree.directory(ROOT, "empty").0);
    let file = tree.file(FileId(directory), "file").0;
    let (cookie, wrong) = (Cookie::DOT_DOT.0 + 1, Tally { bytes: 5, files: 1 });
    let alter = |tables: &mut engine::Tables, id, change: &dyn Fn(&mut Charge)| {
        let mut charge = tables.get(CHARGES, &id).unwrap().unwrap_or_default();
        change(&mut charge);
        tables.put(CHARGES, &id, &charge);
    };
    let damages: [&dyn Fn(&mut engine::Tables); 12] = [
        &|tables| tables.put(TOTALS, &(0, 0), &wrong),
        &|tables| tables.put(TOTALS, &(1, 9), &wrong),
        &|tables| tables.delete(TOTALS, &(1, 0)),
        &|tables| tables.delete(CHARGES, &file),
        &|tables| alter(tables, directory, &|charge| charge.below = wrong),
        &|tables| alter(tables, empty, &|charge| charge.below = wrong),
        &|tables| alter(tables, directory, &|charge| charge.directory = Some(FileId(directory))),
        &|tables| alter(tables, 99, &|charge| charge.own = wrong),
        &|tables| tables.delete(NAMES, &(file, directory, cookie)),
        &|tables| tables.put(NAMES, &(file, empty, cookie), &()),
        &|tables| tables.delete(SUBDIRECTORIES, &(ROOT.0, empty)),
        &|tables| tables.put(SUBDIRECTORIES, &(directory, file), &()),
    ];
    for (nth, damage) in damages.into_iter().enumerate() {
        damage(&mut tree.engine.lock());
        assert_ne!(tree.audit(), [""; 0], "damage {nth}");
        tree.count(Step::Restart);
        tree.finish_count();
        assert_eq!((tree.audit(), tree.below(ROOT)), (Vec::new(), (0, 3)), "damage {nth}");
    }
}
