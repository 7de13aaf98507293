//! The state machine, driven by commands as the log would deliver them.

mod usage;

use engine::Engine;
use host::Host;
use layout::Code;
use protocol::cluster::{Register, Space};
use protocol::namespace::*;
use protocol::{Boot, FileId, ServerId, Timestamp, wire};
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::{Change, Command, answer, apply, find, xattr};
use crate::cluster;

struct Tree {
    engine: Engine,
    clock: u64,
    caller: Credentials,
    _directory: TempDir,
}

fn at(parent: FileId, name: &str) -> Place {
    Place::new(parent, name.as_bytes())
}

impl Tree {
    async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let engine = Engine::open(&Host::real(), directory.path(), engine::Options::default()).await.unwrap();
        let servers: Vec<_> = (1..=3).map(ServerId).collect();
        for &server in &servers {
            let address = server.to_string();
            let request = Register {
                trusts_clock: true,
                is_blank: false,
                server,
                boot: Boot(1),
                process: Default::default(),
                build: String::new(),
                address,
                domain: server.to_string(),
                space: Space::default(),
                seen: None,
                shards: Vec::new(),
            };
            cluster::apply(&mut engine.lock(), cluster::Command::Register { request, settlers: Vec::new() })
                .unwrap();
        }
        let found = cluster::Command::Found {
            code: Code::COPIES,
            first_code: None,
            unit: 4096,
            chunk: None,
            groups: vec![(Code::COPIES, servers)],
        };
        cluster::apply(&mut engine.lock(), found).unwrap();
        let mut tree = Self { engine, clock: 0, caller: Credentials::ROOT, _directory: directory };
        tree.change::<()>(Change::MakeRoot).unwrap();
        tree.take_block();
        tree
    }

    /// Always with the same draw.
    fn take_block(&mut self) {
        let first = self.change(Change::ReserveIds(u64::MAX / 3)).unwrap();
        self.change::<()>(Change::UseIds(first)).unwrap();
    }

    /// Also checks that a refusal changes nothing.
    fn change<T: DeserializeOwned>(&mut self, change: Change) -> Answer<T> {
        let before = self.engine.lock().lsn();
        self.clock += 1;
        let outcome = apply(
            &mut self.engine.lock(),
            Command {
                now: Timestamp(self.clock),
                caller: self.caller.clone(),
                may_grow: true,
                may_permit: true,
                orders_times: true,
                keeps_sizes: true,
                grows_chunks: true,
                guards_set_id: true,
                recalled: None,
                limits_inheritance: true,
                change,
            },
        );
        let reply: Answer<T> = wire::decode(&outcome.unwrap()).unwrap();
        assert!(reply.is_ok() || self.engine.lock().lsn() == before);
        reply
    }

    fn make(&mut self, place: Place, blueprint: Blueprint) -> Answer<FileId> {
        let make = Make { place, permissions: Permissions::default(), blueprint };
        self.change(Change::Make(make)).map(|inode: Inode| inode.attributes.id)
    }

    fn file(&mut self, parent: FileId, name: &str) -> FileId {
        self.make(at(parent, name), Blueprint::File(Striping::default())).unwrap()
    }

    fn directory(&mut self, parent: FileId, name: &str) -> FileId {
        self.make(at(parent, name), Blueprint::Directory).unwrap()
    }

    fn rename(&mut self, from: Place, to: Place, mode: RenameMode) -> Answer<()> {
        self.change(Change::Rename(Rename { from, to, mode }))
    }

    /// Also ends the file's stay in limbo.
    fn unlink(&mut self, place: Place) -> Answer<()> {
        let id = self.find(place.clone())?;
        self.change::<()>(Change::Unlink(Unlink(place)))?;
        self.change(Change::LeaveLimbo(vec![id]))
    }

    fn set(&mut self, id: FileId, changes: Changes, written: u64) -> Answer<Inode> {
        let bar = changes.size.and_then(|size| self.bar(id, size));
        self.change(Change::SetAttributes(SetAttributes {
            token: None,
            id,
            changes,
            written: Timestamp(written),
            open_for_writing: false,
            lease: None,
            bar,
        }))
    }

    /// Completes the file's last cut, and gives a bar for the next.
    fn bar(&mut self, file: FileId, size: u64) -> Option<WriteBarrier> {
        cluster::tests::next_bar(&mut self.engine.lock(), file, size)
    }

    fn lease(&mut self) -> LeaseId {
        self.change(Change::BeginLease(BeginLease { holds: Vec::new() })).unwrap()
    }

    fn open(&mut self, id: FileId, lease: LeaseId, hold: u64) -> Answer<Opened> {
        self.change(Change::Open(Open {
            intent: Default::default(),
            bar: None,
            id,
            access: Access::READ,
            truncate: false,
            hold: Hold { lease, id: HoldId(hold) },
        }))
    }

    fn close(&mut self, lease: LeaseId, hold: u64) {
        self.change(Change::Close(Close { lease, holds: vec![HoldId(hold)], written: Default::default() }))
            .unwrap()
    }

    fn inode(&self, id: FileId) -> Answer<Inode> {
        answer(find::describe(&self.engine.lock(), id, true)).unwrap()
    }

    fn links(&self, id: FileId) -> Answer<u32> {
        self.inode(id).map(|inode| inode.attributes.links)
    }

    fn find(&self, place: Place) -> Answer<FileId> {
        answer(find::find(&self.engine.lock(), &place, true)).unwrap().map(|inode| inode.attributes.id)
    }

    fn list(&self, directory: FileId, after: Cookie, limit: u32) -> Vec<Entry> {
        find::list(&self.engine.lock(), &List { directory, after, limit }).unwrap()
    }
}

#[tokio::test]
async fn bad_names_and_places_are_refused() {
    let mut tree = Tree::new().await;
    let file = tree.file(ROOT, &"n".repeat(MAX_NAME));
    let cases = [
        (at(ROOT, &"n".repeat(MAX_NAME)), Refusal::Exists),
        (at(ROOT, &"n".repeat(MAX_NAME + 1)), Refusal::NameTooLong),
        (at(ROOT, ""), Refusal::Invalid),
        (at(ROOT, ".."), Refusal::Invalid),
        (at(ROOT, "a/b"), Refusal::Invalid),
        (at(file, "a"), Refusal::NotDirectory),
        (at(FileId(u64::MAX), "a"), Refusal::NotFound),
    ];
    for (place, refusal) in cases {
        assert_eq!(tree.make(place, Blueprint::Directory), Err(refusal));
    }
}

#[tokio::test]
async fn a_file_lives_until_its_last_name_goes() {
    let mut tree = Tree::new().await;
    let id = tree.file(ROOT, "a");
    tree.change::<Inode>(Change::Link(Link { id, place: at(ROOT, "b") })).unwrap();
    assert_eq!(tree.links(id), Ok(2));
    tree.rename(at(ROOT, "a"), at(ROOT, "b"), RenameMode::Replace).unwrap();
    assert_eq!(tree.find(at(ROOT, "a")), Ok(id), "renaming a file onto itself does nothing");
    tree.unlink(at(ROOT, "a")).unwrap();
    assert_eq!(tree.links(id), Ok(1));
    tree.unlink(at(ROOT, "b")).unwrap();
    assert_eq!(tree.links(id), Err(Refusal::NotFound));
    assert!(tree.file(ROOT, "a") > id, "ids are not reused");
}

#[tokio::test]
async fn a_rename_that_would_lose_or_loop_a_tree_is_refused() {
    use RenameMode::{Exchange, NoReplace, Replace};
    let mut tree = Tree::new().await;
    let outer = tree.directory(ROOT, "outer");
    let inner = tree.directory(outer, "inner");
    tree.directory(ROOT, "empty");
    tree.file(ROOT, "file");
    let cases = [
        (at(ROOT, "outer"), at(inner, "x"), Replace, Refusal::IntoItself),
        (at(outer, "inner"), at(ROOT, "outer"), Exchange, Refusal::IntoItself),
        (at(ROOT, "empty"), at(ROOT, "outer"), Replace, Refusal::NotEmpty),
        (at(ROOT, "empty"), at(ROOT, "file"), Replace, Refusal::NotDirectory),
        (at(ROOT, "file"), at(ROOT, "empty"), Replace, Refusal::IsDirectory),
        (at(ROOT, "outer"), at(ROOT, "empty"), NoReplace, Refusal::Exists),
        (at(ROOT, "file"), at(ROOT, "none"), Exchange, Refusal::NotFound),
    ];
    for (from, to, mode, refusal) in cases {
        assert_eq!(tree.rename(from, to, mode), Err(refusal));
    }
    let remove = Change::RemoveDirectory(RemoveDirectory(at(ROOT, "outer")));
    assert_eq!(tree.change::<()>(remove), Err(Refusal::NotEmpty));
}

#[tokio::test]
async fn no_directory_is_made_or_moved_below_the_greatest_depth() {
    let mut tree = Tree::new().await;
    let mut chain = |name, levels| (0..levels).fold(ROOT, |parent, _| tree.directory(parent, name));
    let (upper, lower) = (chain("upper", MAX_DEPTH - 10), chain("lower", 10));
    let (tall, _) = (chain("tall", 11), chain("other", 1));
    assert_eq!(tree.rename(at(ROOT, "tall"), at(upper, "a"), RenameMode::Replace), Err(Refusal::TooDeep));
    tree.rename(at(ROOT, "lower"), at(upper, "a"), RenameMode::Replace).unwrap();
    assert_eq!(tree.make(at(lower, "a"), Blueprint::Directory), Err(Refusal::TooDeep));
    assert_eq!(tree.rename(at(upper, "a"), at(ROOT, "tall"), RenameMode::Exchange), Err(Refusal::TooDeep));
    assert_eq!(tree.rename(at(ROOT, "upper"), at(tall, "a"), RenameMode::Replace), Err(Refusal::TooDeep));

    let top = tree.find(at(ROOT, "tall")).unwrap();
    tree.rename(at(top, "tall"), at(ROOT, "other"), RenameMode::Replace).unwrap();
    tree.rename(at(ROOT, "tall"), at(upper, "emptied"), RenameMode::Replace).unwrap();
}

#[tokio::test]
async fn every_change_is_judged_by_its_callers_credentials() {
    use Refusal::{Denied, NotPermitted};
    let mut tree = Tree::new().await;
    let (id, sticky, lease) = (tree.file(ROOT, "file"), tree.directory(ROOT, "sticky"), tree.lease());
    tree.set(sticky, Changes { mode: Some(0o1777), ..Changes::default() }, 0).unwrap();
    tree.file(sticky, "theirs");
    tree.directory(sticky, "their directory");
    tree.caller = Credentials::new(7, 7, []);
    let own = tree.file(sticky, "own");

    let rename = |from, to, mode| Change::Rename(Rename { from, to, mode });
    let (hold, name) = (Hold { lease, id: HoldId(1) }, || b"user.x".to_vec());
    let (permissions, options) = Default::default();
    let cases = [
        (Change::Make(Make { place: at(ROOT, "a"), permissions, blueprint: Blueprint::Directory }), Denied),
        (
            Change::Create(Create {
                place: at(ROOT, "a"),
                permissions,
                options,
                hold,
                intent: Default::default(),
            }),
            Denied,
        ),
        (
            Change::Create(Create {
                place: at(sticky, "theirs"),
                permissions,
                options,
                hold,
                intent: Default::default(),
            }),
            Denied,
        ),
        (
            Change::Open(Open {
                id,
                access: Access::WRITE,
                truncate: false,
                hold,
                intent: Default::default(),
                bar: None,
            }),
            Denied,
        ),
        (
            Change::Open(Open {
                id,
                access: Access::READ,
                truncate: true,
                hold,
                intent: Default::default(),
                bar: None,
            }),
            Denied,
        ),
        (Change::Link(Link { id: own, place: at(ROOT, "a") }), Denied),
        (Change::Link(Link { id, place: at(sticky, "a") }), NotPermitted),
        (Change::Unlink(Unlink(at(ROOT, "file"))), Denied),
        (Change::Unlink(Unlink(at(sticky, "theirs"))), NotPermitted),
        (Change::RemoveDirectory(RemoveDirectory(at(sticky, "their directory"))), NotPermitted),
        (rename(at(sticky, "own"), at(ROOT, "a"), RenameMode::Replace), Denied),
        (rename(at(sticky, "theirs"), at(sticky, "a"), RenameMode::Replace), NotPermitted),
        (rename(at(sticky, "own"), at(sticky, "theirs"), RenameMode::Replace), NotPermitted),
        (rename(at(sticky, "own"), at(sticky, "theirs"), RenameMode::Exchange), NotPermitted),
        (Change::SetStriping(SetStriping { directory: sticky, striping: Striping::default() }), NotPermitted),
        (Change::SetXattr(SetXattr { id, name: name(), value: Vec::new(), mode: XattrMode::Any }), Denied),
        (Change::RemoveXattr(RemoveXattr { id: sticky, name: name() }), NotPermitted),
    ];
    for (change, refusal) in cases {
        assert_eq!(tree.change::<()>(change.clone()), Err(refusal), "{change:?}");
    }
    assert_eq!(tree.set(id, Changes { size: Some(0), ..Changes::default() }, 0), Err(Denied));
}

#[tokio::test]
async fn a_moved_directory_takes_its_parent_and_link_count_along() {
    let mut tree = Tree::new().await;
    let (left, right) = (tree.directory(ROOT, "left"), tree.directory(ROOT, "right"));
    let (moved, file) = (tree.directory(left, "a"), tree.file(right, "b"));
    tree.rename(at(left, "a"), at(right, "b"), RenameMode::Exchange).unwrap();
    assert_eq!((tree.find(at(left, "a")), tree.find(at(moved, ".."))), (Ok(file), Ok(right)));
    assert_eq!((tree.links(left), tree.links(right)), (Ok(2), Ok(3)));

    let replaced = tree.directory(left, "c");
    tree.rename(at(right, "b"), at(left, "c"), RenameMode::Replace).unwrap();
    assert_eq!(
        (tree.links(left), tree.links(right), tree.links(replaced)),
        (Ok(3), Ok(2), Err(Refusal::NotFound))
    );
}

#[tokio::test]
async fn a_listing_shows_each_entry_once_while_they_are_renamed_and_removed() {
    let mut tree = Tree::new().await;
    let made: Vec<_> = (0..50).map(|index| tree.file(ROOT, &format!("{index}"))).collect();
    let (mut seen, mut after) = (Vec::new(), Cookie::DOT_DOT);
    while let page @ [.., last] = tree.list(ROOT, after, 7).as_slice() {
        for entry in page {
            let place = Place::new(ROOT, &entry.name);
            match entry.id.0 % 2 {
                0 => tree.unlink(place).unwrap(),
                _ => tree.rename(place, at(ROOT, &format!("z{}", entry.id)), RenameMode::NoReplace).unwrap(),
            }
            seen.push(entry.id);
        }
        after = last.cookie;
    }
    assert_eq!(seen, made);
    assert_eq!(tree.list(ROOT, Cookie::START, 100).len(), 2 + 25);
}

#[tokio::test]
async fn a_directory_hands_down_its_group_and_striping() {
    let mut tree = Tree::new().await;
    let directory = tree.directory(ROOT, "shared");
    tree.set(directory, Changes { mode: Some(0o2775), gid: Some(50), ..Changes::default() }, 0).unwrap();
    let unit = |unit| {
        Change::SetStriping(SetStriping {
            directory,
            striping: Striping { unit: Some(unit), count: None, ..Striping::default() },
        })
    };
    assert!(matches!(tree.change::<()>(unit(0)), Err(Refusal::BadStriping(_))));
    tree.change::<()>(unit(65536)).unwrap();

    let below = tree.directory(directory, "below");
    let file = tree.file(below, "file");
    let Inode { attributes, body: Body::File(contents), .. } = tree.inode(file).unwrap() else { panic!() };
    assert_eq!((attributes.gid, attributes.mode, contents.layout.unit), (50, 0o644, 65536));
}

#[tokio::test]
async fn only_a_file_that_existed_is_truncated_after_its_create() {
    let mut tree = Tree::new().await;
    let lease = tree.lease();
    let create = |hold, exclusive| {
        let options = OpenOptions { exclusive, truncate: true, ..OpenOptions::default() };
        let hold = Hold { lease, id: HoldId(hold) };
        Change::Create(Create {
            place: at(ROOT, "a"),
            permissions: Permissions::default(),
            options,
            hold,
            intent: Default::default(),
        })
    };
    let generation = |opened: Answer<Opened>| {
        opened.map(|opened| match opened.inode.body {
            Body::File(contents) => contents.generation.0,
            body => panic!("{body:?}"),
        })
    };
    assert_eq!(generation(tree.change(create(1, true))), Ok(0));
    assert_eq!(generation(tree.change(create(2, true))), Err(Refusal::Exists));
    let id = tree.find(at(ROOT, "a")).unwrap();
    assert_eq!(generation(tree.change(create(3, false))), Err(Refusal::Unbarred(id)));
    let bar = tree.bar(id, 0);
    let (hold, access) = (Hold { lease, id: HoldId(3) }, Default::default());
    let open = Open { id, access, truncate: true, hold, intent: Default::default(), bar };
    assert_eq!(generation(tree.change(Change::Open(open))), Ok(1));
}

#[tokio::test]
async fn a_set_mtime_stands_until_a_later_write() {
    let mut tree = Tree::new().await;
    let id = tree.file(ROOT, "a");
    let old = Time { seconds: -5, nanos: 0 };
    let inode = tree.set(id, Changes { mtime: Some(SetTime::At(old)), ..Changes::default() }, 1000).unwrap();
    let Body::File(contents) = &inode.body else { panic!() };
    let mtime = |written| contents.measured(inode.attributes, 1, Timestamp(written)).mtime;
    assert_eq!((mtime(1000), mtime(1001)), (old, Timestamp(1001).into()));
}

#[tokio::test]
async fn an_unlinked_file_lives_until_every_hold_is_closed_or_lapses() {
    let mut tree = Tree::new().await;
    let (id, first, second) = (tree.file(ROOT, "a"), tree.lease(), tree.lease());
    tree.open(id, first, 1).unwrap();
    tree.open(id, second, 1).unwrap();
    tree.unlink(at(ROOT, "a")).unwrap();
    tree.close(first, 1);
    assert_eq!(tree.links(id), Ok(0));
    assert_eq!(tree.change::<Inode>(Change::Link(Link { id, place: at(ROOT, "b") })), Err(Refusal::NotFound));

    tree.change::<()>(Change::EndLease(EndLease(second))).unwrap();
    assert_eq!(tree.links(id), Err(Refusal::NotFound));
    let other = tree.file(ROOT, "c");
    assert_eq!(tree.open(other, second, 2).map(drop), Err(Refusal::Lapsed));
}

#[tokio::test]
async fn a_file_that_is_replaced_after_its_lookup_can_still_be_opened() {
    let mut tree = Tree::new().await;
    let (old, lease) = (tree.file(ROOT, "latest"), tree.lease());
    tree.file(ROOT, "next");
    tree.rename(at(ROOT, "next"), at(ROOT, "latest"), RenameMode::Replace).unwrap();
    tree.open(old, lease, 1).unwrap();
    tree.change::<()>(Change::LeaveLimbo(vec![old])).unwrap();
    assert_eq!(tree.links(old), Ok(0));
    tree.close(lease, 1);
    assert_eq!(tree.links(old), Err(Refusal::NotFound));
}

#[tokio::test]
async fn an_open_that_its_close_overtook_holds_nothing() {
    let mut tree = Tree::new().await;
    let (id, lease) = (tree.file(ROOT, "a"), tree.lease());
    tree.close(lease, 1);
    assert!(tree.open(id, lease, 1).is_err());
    tree.unlink(at(ROOT, "a")).unwrap();
    assert_eq!(tree.links(id), Err(Refusal::NotFound));
}

#[tokio::test]
async fn extended_attributes_obey_their_modes_and_die_with_the_inode() {
    let mut tree = Tree::new().await;
    let id = tree.file(ROOT, "a");
    let set =
        |size, mode| Change::SetXattr(SetXattr { id, name: b"user.x".to_vec(), value: vec![7; size], mode });
    assert_eq!(tree.change::<()>(set(1, XattrMode::Replace)), Err(Refusal::NoXattr));
    assert_eq!(tree.change(set(1, XattrMode::Create)), Ok(()));
    assert_eq!(tree.change::<()>(set(2, XattrMode::Create)), Err(Refusal::Exists));
    assert_eq!(tree.change::<()>(set(MAX_XATTR + 1, XattrMode::Any)), Err(Refusal::XattrTooLong));
    assert_eq!(tree.change(set(3, XattrMode::Replace)), Ok(()));
    assert_eq!(
        xattr::get(&tree.engine.lock(), &tree.caller, GetXattr { id, name: b"user.x".to_vec() }).unwrap(),
        [7; 3]
    );
    assert_eq!(xattr::list(&tree.engine.lock(), id).unwrap(), [b"user.x"]);

    tree.unlink(at(ROOT, "a")).unwrap();
    assert_eq!(tree.engine.lock().range(super::schema::XATTRS, ..).count(), 0);
}

#[tokio::test]
async fn a_truncate_under_a_lock_is_refused_once_it_is_cancelled_or_its_lease_has_ended() {
    let mut tree = Tree::new().await;
    let (id, lease) = (tree.file(ROOT, "file"), tree.lease());
    let truncate = |tree: &mut Tree, hold| {
        let changes = Changes { size: Some(0), ..Changes::default() };
        let (written, bar) = (Timestamp::default(), tree.bar(id, 0));
        let change =
            SetAttributes { id, changes, written, open_for_writing: true, lease: None, bar, token: None };
        let call = SetUnderLock { hold: Hold { lease, id: HoldId(hold) }, change };
        tree.change::<Inode>(Change::SetUnderLock(call)).map(drop)
    };
    tree.change::<()>(Change::Close(Close { lease, holds: vec![HoldId(1)], written: Default::default() }))
        .unwrap();
    assert_eq!(truncate(&mut tree, 1), Err(Refusal::Invalid));
    assert_eq!(truncate(&mut tree, 2), Ok(()));
    tree.change::<()>(Change::EndLease(EndLease(lease))).unwrap();
    assert_eq!(truncate(&mut tree, 3), Err(Refusal::Lapsed));
}

#[tokio::test]
async fn a_restored_leader_repeats_no_file_id_even_if_it_draws_the_same_number() {
    use protocol::history::Era;
    let mut firsts = Vec::new();
    for (era, leaderships) in [(0, 3), (1, 1), (16, 1), (Era::MAX.0 - 1, 1)] {
        // Each era begins from the same copy. Within one, a leader's copy has the last leader's reservation.
        let mut tree = Tree::new().await;
        for leadership in 1..=leaderships {
            let (recovery, stamps) = Default::default();
            let command = crate::rollback::history::Command::TakeOver {
                leadership,
                recovery,
                stamps,
                announced: Era(era),
            };
            crate::rollback::history::apply(&mut tree.engine.lock(), command).unwrap();
            assert_eq!(tree.make(at(ROOT, "early"), Blueprint::Directory), Err(Refusal::Invalid));
            tree.take_block();
            firsts.push(super::ids::next_file(&tree.engine.lock()).ok().unwrap().0);
        }
    }
    firsts.sort();
    assert!(firsts.windows(2).all(|pair| pair[1] - pair[0] >= super::ids::BLOCK), "{firsts:?}");
    assert!(firsts.iter().all(|first| first >> FileId::BITS == 0));
}

#[tokio::test]
async fn buffering_is_inherited_only_from_a_directory_of_the_same_owner_or_of_root() {
    let mut tree = Tree::new().await;
    let striping = Striping { unit: Some(8192), buffered: Some(true), ..Striping::default() };
    for (chooser, maker, is_inherited) in [(10, 10, true), (0, 11, true), (10, 11, false), (10, 0, false)] {
        tree.caller = Credentials::ROOT;
        let directory = tree.directory(ROOT, &format!("{chooser}-{maker}"));
        tree.set(directory, Changes { mode: Some(0o777), uid: Some(chooser), ..Changes::default() }, 0)
            .unwrap();
        tree.change::<()>(Change::SetStriping(SetStriping { directory, striping })).unwrap();
        tree.caller = Credentials::new(maker, maker, []);
        let own = Permissions { mode: 0o755, ..Permissions::default() };
        let below = Make { place: at(directory, "below"), permissions: own, blueprint: Blueprint::Directory };
        let below = tree.change::<Inode>(Change::Make(below)).unwrap().attributes.id;
        for parent in [directory, below] {
            let file = tree.file(parent, "file");
            let inode = find::describe(&tree.engine.lock(), file, true).unwrap();
            let Body::File(contents) = inode.body else { panic!("not a file") };
            assert_eq!(contents.buffered, is_inherited, "{chooser}, {maker}");
            assert_eq!(contents.layout.unit, 8192);
        }
    }
}

#[tokio::test]
async fn only_an_owner_sets_an_acl_and_only_a_valid_one() {
    let mut tree = Tree::new().await;
    let id = tree.file(ROOT, "file");
    let set = |kind, users| {
        let acl = Acl { mode: 0o660, extended: Some(ExtendedEntries { users, ..Default::default() }) };
        Change::SetAcl(SetAcl { id, kind, acl: Some(acl), token: None })
    };
    for (change, refusal) in [
        (set(AclKind::Default, vec![(7, 6)]), Refusal::Denied),
        (set(AclKind::Access, vec![(7, 8)]), Refusal::Invalid),
        (set(AclKind::Access, vec![(7, 6); MAX_ACL_NAMES + 1]), Refusal::AclTooLong),
    ] {
        assert_eq!(tree.change::<Inode>(change), Err(refusal));
    }
    let inode: Inode = tree.change(set(AclKind::Access, vec![(7, 6)])).unwrap();
    tree.caller = Credentials::new(7, 7, []);
    assert_eq!(tree.change::<Inode>(set(AclKind::Access, vec![(7, 7)])), Err(Refusal::NotPermitted));

    tree.caller = Credentials::ROOT;
    tree.unlink(at(ROOT, "file")).unwrap();
    assert_eq!(super::acl::load(&tree.engine.lock(), &inode.attributes).unwrap(), Acls::default());
}

#[tokio::test]
async fn only_a_takeover_of_this_release_spares_deleted_files() {
    use protocol::history::{Era, RecoveryId};

    use crate::rollback::history::{self, Command};
    let (leadership, recovery, announced) = (7, RecoveryId(1), Era(1));
    for (takeover, is_spared) in [
        (Command::TakeOver { leadership, recovery, stamps: Vec::new(), announced }, false),
        (Command::TakeOverAndSpare { leadership, recovery, stamps: Vec::new(), announced }, true),
    ] {
        let mut tree = Tree::new().await;
        let file = tree.file(ROOT, "deleted");
        tree.change::<()>(Change::Unlink(Unlink(at(ROOT, "deleted")))).unwrap();
        let buried = tree.directory(ROOT, "buried");
        tree.change::<()>(Change::RemoveDirectory(RemoveDirectory(at(ROOT, "buried")))).unwrap();
        history::apply(&mut tree.engine.lock(), takeover).unwrap();
        assert_eq!(cluster::is_buried(&tree.engine.lock(), buried).unwrap(), !is_spared);
        assert_eq!(super::limbo::contains(&tree.engine.lock(), file).unwrap(), !is_spared);
    }
}
