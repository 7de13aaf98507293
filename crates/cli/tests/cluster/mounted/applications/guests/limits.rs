//! A hostile user tries to take more than a share of the servers, or to hide space, beside an honest one.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};
use harness::Node;
use protocol::WriterId;
use protocol::users::Limit;
use rustix::fs::CWD;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::*;
use crate::fixture::json;
use crate::mounted::syscalls::this_thread;

const ATTACKER: u32 = 61_001;
const VICTIM: u32 = 61_002;
/// The servers' shipped `pile_limit`.
const PILE_LIMIT: usize = 16_384;

/// Does `work` with this thread's file system calls made as `user`.
fn as_user<T>(user: u32, work: impl FnOnce() -> T) -> T {
    #[allow(unsafe_code)]
    // SAFETY: no memory is involved.
    let become_user = |user| unsafe { libc::setfsuid(user) } as u32;
    let before = become_user(user);
    let result = work();
    become_user(before);
    result
}

/// A user's file, with a capability for it and connections to the members of one group.
struct User {
    file: File,
    pass: Pass<Credential>,
    layout: Layout,
    group: Group,
    links: Vec<Link>,
}

impl User {
    /// Opens a file that anyone may write, and takes aim at its first group.
    fn new(site: &Site, uid: u32, name: &str, right: Right) -> User {
        let path = site.mount(0).join(name);
        if right == Right::Read {
            // Only the user who made it gets such a capability.
            fs::set_permissions(site.mount(0), std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
            as_user(uid, || open(&path));
        }
        open(&path).set_permissions(std::os::unix::fs::PermissionsExt::from_mode(0o666)).unwrap();
        let file = as_user(uid, || File::options().read(true).write(true).open(&path).unwrap());
        let Ok(Told::Pass(pass)) = as_user(uid, || ask(&file, Question::Pass(right))) else {
            panic!("no pass")
        };
        let Ok(Told::Layout(layout)) = ask(&file, Question::Layout(0)) else { panic!("no layout") };
        let group = Guest::first_group(&file, &layout);
        let mut user = User { file, pass, layout, group: group.clone(), links: Vec::new() };
        user.aim_at(group.id);
        user
    }

    fn aim_at(&mut self, group: layout::GroupId) {
        let Ok(Told::Groups(mut groups)) = ask(&self.file, Question::Groups(vec![group])) else { panic!() };
        self.group = groups.remove(0);
        self.links = self.group.code.seats().map(|seat| self.connect(seat)).collect();
    }

    fn connect(&self, seat: Seat) -> Link {
        Link::new(
            &Host::real(),
            &self.group.member(seat).address,
            Service::Store,
            self.pass.credential.clone(),
        )
    }

    /// Gets a capability that is good beyond the first group.
    fn spill(&mut self) {
        ask(&self.file, Question::Widen(layout::MAX_FILE_SIZE)).unwrap();
        let Terms { user, right, .. } = self.pass.capability.terms;
        let Ok(Told::Pass(pass)) = as_user(user, || ask(&self.file, Question::Pass(right))) else { panic!() };
        self.pass = pass;
    }

    /// Follows the group into its present epoch.
    async fn refresh(&mut self) {
        for seat in self.group.code.seats() {
            if let Err(Refusal::Ahead(group)) = self.call(seat, Learn(self.group.clone()), Bytes::new()).await
            {
                self.group = *group;
                self.links = self.group.code.seats().map(|seat| self.connect(seat)).collect();
            }
        }
    }

    fn id(&self) -> FileId {
        self.pass.capability.terms.file
    }

    /// The offsets of the file's chunks that lie in the group.
    fn chunks(&self) -> impl Iterator<Item = u64> {
        let offsets = (0..).step_by(self.layout.chunk as usize);
        offsets.filter(|&offset| self.layout.piece_at(offset).group == self.group.id)
    }

    /// A record of ten bytes, as an honest guest would make it but for `twist`.
    fn header(&self, offset: u64, twist: impl FnOnce(&mut Header)) -> Header {
        let (terms, piece) = (&self.pass.capability.terms, self.layout.piece_at(offset));
        let (now, start) = (Host::real().wall_nanos(), piece.range.start);
        let mut header = Header {
            file: terms.file,
            user: terms.user,
            version: Version {
                generation: terms.generation,
                epoch: self.group.epoch,
                counter: now,
                ..Version::default()
            },
            epoch: self.group.epoch,
            time: Timestamp(now),
            kind: protocol::RecordKind::Write,
            stripe: Stripe { code: self.layout.code, chunk: piece.chunk, range: start..start + 10, salt: 7 },
        };
        twist(&mut header);
        header.version.writer = header.guest_writer();
        header
    }

    async fn call<C: Call<Request = Request>>(&self, seat: Seat, call: C, bulk: Bytes) -> Answer<C::Reply> {
        self.call_on(&self.links[seat.index()], seat, call, bulk).await
    }

    async fn call_on<C>(&self, link: &Link, seat: Seat, call: C, bulk: Bytes) -> Answer<C::Reply>
    where
        C: Call<Request = Request>,
    {
        let body = Visit { capability: Some(self.pass.capability.clone()), request: call.into() };
        let head = wire::encode(&Envelope { to: self.group.member(seat).server, user: 0, mount: None, body });
        let reply = link.call(Message { head, bulk: vec![bulk] }).await.map_err(|_| Refusal::NotReady)?;
        wire::decode(&reply.head).unwrap()
    }

    /// Sends one member its fragment of a record in which every byte is `byte`.
    async fn write(&self, seat: Seat, header: &Header, byte: u8) -> Answer<Ack> {
        let write = Write {
            group: self.group.id,
            header: header.clone(),
            priority: Priority::Client,
            marks: vec![],
            mode: WriteMode::Unconditional,
            token: Some(Default::default()),
            cut: None,
            is_write_back: false,
        };
        let fragment = header.stripe.encode(&vec![byte; header.range().len()]).swap_remove(seat.index());
        self.call(seat, write, fragment).await
    }

    /// Writes a record to these members, and then tells every member that it is complete.
    async fn complete(&self, header: Header, holders: protocol::Seats) {
        let acks = join_all(holders.iter().map(|seat| self.write(seat, &header, 7))).await;
        if acks.iter().all(Result::is_ok) {
            let receipts = acks.iter().flatten().fold(Receipt::default(), |all, ack| all ^ ack.receipt);
            let marks = Marks(vec![Mark {
                group: self.group.id,
                header,
                holders,
                tentative: Default::default(),
                receipts,
            }]);
            join_all(self.group.code.seats().map(|seat| self.call(seat, marks.clone(), Bytes::new()))).await;
        }
    }

    /// Leaves an unfinished record at each offset, on one member. Returns how many it took, and how many met the limit.
    async fn pile(&self, seat: Seat, offsets: impl Iterator<Item = u64>) -> (usize, usize) {
        let write = async |offset| self.write(seat, &self.header(offset, |_| {}), 7).await;
        let answers: Vec<_> = stream::iter(offsets).map(write).buffer_unordered(1000).collect().await;
        let refused = answers.iter().filter(|it| matches!(it, Err(Refusal::OverLimit(Limit::Unfinished))));
        (answers.iter().flatten().count(), refused.count())
    }
}

/// Waits until `status` says that the attacker has run into this limit in this file, in its findings and its table.
fn await_blame(site: &Site, limit: &str, file: FileId) {
    let names = |user: &Value| {
        user["uid"] == ATTACKER && user["hit"]["limit"] == limit && user["hit"]["file"] == file.0
    };
    let is_named = || Ok(site.cluster.status()?["users"].as_array().unwrap().iter().any(names));
    harness::wait_until("status to name the user and the file", is_named).unwrap();
    for command in ["status", "top"] {
        let text = site.cluster.run(&[command]).unwrap();
        let lines = text
            .lines()
            .filter(|line| line.contains(&ATTACKER.to_string()) && line.contains(&file.to_string()));
        assert_eq!(lines.count(), 2, "{text}");
    }
}

/// Runs `work` while the victim keeps writing to every group, through a mount.
fn beside_a_victim<T>(site: &Site, work: impl FnOnce() -> T) -> T {
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let (victim, done) = (User::new(site, VICTIM, "checkpoint", Right::Write), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for chunk in (0..victim.layout.groups.len() as u64).cycle().take_while(|_| !done.load(Relaxed)) {
                victim.file.write_all_at(b"slab", chunk * u64::from(victim.layout.chunk)).unwrap();
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        let _stop = Stop(&done);
        work()
    })
}

fn runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

#[tokio::test]
async fn a_users_unfinished_records_in_a_group_are_bounded_and_named_and_hold_back_nobody_else() {
    let site = Site::synchronous();
    let mut attacker = User::new(&site, ATTACKER, "pile", Right::Write);
    attacker.spill();
    let (taken, refused) = attacker.pile(Seat(0), attacker.chunks().take(PILE_LIMIT + 500)).await;
    assert_eq!((taken, refused), (PILE_LIMIT + 1, 499));

    let neighbour = User::new(&site, VICTIM, "pile", Right::Write);
    assert_eq!(neighbour.pile(Seat(0), [100].into_iter()).await, (1, 0));
    await_blame(&site, "unfinished", attacker.id());
}

#[tokio::test]
async fn a_pile_on_one_byte_is_bounded_whoever_adds_to_it_and_goes_after_a_restart() {
    let site = Site::synchronous();
    let [one, other] = [ATTACKER, ATTACKER + 2].map(|uid| User::new(&site, uid, "pile", Right::Write));
    assert_eq!(other.pile(Seat(0), std::iter::repeat_n(0, 1000)).await, (1000, 0));
    assert_eq!(one.pile(Seat(0), std::iter::repeat_n(0, PILE_LIMIT)).await, (PILE_LIMIT - 999, 999));

    let address = &one.group.member(Seat(0)).address;
    let server = (0..5).map(Node::Store).find(|&node| site.cluster.address(node) == *address).unwrap();
    site.cluster.kill(server).and_then(|()| site.cluster.start(server)).unwrap();
    let (path, bytes) = (site.mount(1).join("checkpoint"), noise(24 << 20));
    fs::write(&path, &bytes).unwrap();
    assert!(fs::read(&path).unwrap() == bytes);
    one.file.write_all_at(b"honest bytes", 0).unwrap();
    site.cluster.wait_healthy().unwrap();
    assert_eq!(fs::read(site.mount(1).join("pile")).unwrap(), b"honest bytes");
}

#[tokio::test]
async fn a_write_through_a_mount_waits_at_its_users_limit_and_then_succeeds() {
    let site = Site::synchronous();
    let mut user = User::new(&site, ATTACKER, "pile", Right::Write);
    user.spill();
    // With two members refusing, no write can complete. Two of four cannot make a record complete either.
    let piles = [0, 1].map(|seat| user.pile(Seat(seat), user.chunks().take(PILE_LIMIT + 1)));
    assert_eq!(join_all(piles).await, [(PILE_LIMIT + 1, 0); 2]);

    user.file.write_all_at(b"honest", 100).unwrap();
    let epoch = user.group.epoch;
    user.refresh().await;
    assert!(user.group.epoch > epoch, "the write did not wait for the pile to be settled");
}

/// Whether `status` comes to say that a server has held the attacker back.
async fn is_named_at_a_limit(site: &Site) -> bool {
    let is_named = |user: &Value| user["uid"] == ATTACKER && !user["hit"].is_null();
    for _ in 0..40 {
        if site.cluster.status().unwrap()["users"].as_array().unwrap().iter().any(is_named) {
            return true;
        }
        sleep(Duration::from_millis(250)).await;
    }
    false
}

/// A pile is settled within seconds. So once the attacker has met the limit, two servers are stopped, which holds writes
/// back in the same way: a size still gets its answers.
#[tokio::test]
async fn a_user_at_a_limit_holds_up_no_other_users_rename() {
    let plan = harness::Plan { code: Some("4+2".into()), ..harness::Plan::servers(6).mounts(1) };
    let site = Site { cluster: crate::fixture::launch(plan), workshop: tempfile::TempDir::new().unwrap() };
    let mut attacker = User::new(&site, ATTACKER, "pile", Right::Write);
    attacker.spill();
    let place = |name: &str| site.mount(0).join(name);
    for name in ["buffered", "plain", "to", "here", "here/own", "there"] {
        fs::create_dir(place(name)).unwrap();
        fs::set_permissions(place(name), std::os::unix::fs::PermissionsExt::from_mode(0o777)).unwrap();
    }
    succeed(
        std::process::Command::new(crate::fixture::BINARY)
            .args(["setstripe", "--buffered"])
            .arg(place("buffered")),
    );
    let [buffered, plain] =
        ["buffered/file", "plain/file"].map(|name| as_user(ATTACKER, || open(&place(name))));
    for attempt in 0.. {
        assert!(attempt < 10, "the pile was always settled before a write met it");
        attacker.refresh().await;
        let piles = [0, 1].map(|seat| attacker.pile(Seat(seat), attacker.chunks().take(PILE_LIMIT + 1)));
        join_all(piles).await;
        let epoch = attacker.group.epoch;
        attacker.refresh().await;
        if attacker.group.epoch == epoch {
            attacker.file.write_all_at(b"held back", 100).unwrap();
            if is_named_at_a_limit(&site).await {
                break;
            }
        }
    }

    let stopped = [Node::Store(0), Node::Store(1)];
    stopped.iter().for_each(|&server| site.cluster.pause(server).unwrap());
    let outcome = std::thread::scope(|scope| {
        let start = |call, work: Box<dyn FnOnce() -> std::io::Result<()> + Send>| {
            let (started, thread) = std::sync::mpsc::channel();
            let running = scope.spawn(move || {
                started.send(this_thread()).unwrap();
                as_user(ATTACKER, work).unwrap()
            });
            let doing = format!("/proc/{}/syscall", thread.recv().unwrap());
            let is_in_call =
                || fs::read_to_string(&doing).is_ok_and(|it| it.starts_with(&format!("{call} ")));
            harness::wait_until("a call to begin", || Ok(running.is_finished() || is_in_call())).unwrap();
        };
        let rename = |from, to| {
            let (from, to, flags) = (place(from), place(to), rustix::fs::RenameFlags::NOREPLACE);
            Box::new(move || Ok(rustix::fs::renameat_with(CWD, from, CWD, to, flags)?))
        };
        buffered.write_all_at(b"stuck", 0).unwrap();
        start(libc::SYS_pwrite64, Box::new(move || plain.write_all_at(b"stuck", 0)));
        start(libc::SYS_renameat2, rename("buffered/file", "to/buffered"));
        start(libc::SYS_renameat2, rename("plain/file", "to/plain"));
        let victim = scope.spawn(|| {
            for (from, to) in [("here/own", "there/own"), ("there/own", "here/own")].repeat(20) {
                as_user(VICTIM, || fs::rename(place(from), place(to))).unwrap();
            }
        });
        let outcome = harness::wait_until("the victim's renames to end", || Ok(victim.is_finished()));
        stopped.iter().for_each(|&server| site.cluster.resume(server));
        outcome
    });
    outcome.unwrap();
}

/// A reader of a file of its own that has a pile of records, in a group with the given server, and that server's seat.
async fn reader_of_pile(site: &Site, uid: u32, server: Option<protocol::ServerId>) -> (User, Seat) {
    for nth in 0.. {
        let name = format!("pile-{uid}-{nth}");
        let reader = User::new(site, uid, &name, Right::Read);
        let is_wanted = |seat: &Seat| server.is_none_or(|server| reader.group.member(*seat).server == server);
        if let Some(seat) = reader.group.code.seats().find(is_wanted) {
            User::new(site, uid, &name, Right::Write).pile(seat, std::iter::repeat_n(0, 1000)).await;
            return (reader, seat);
        }
    }
    unreachable!("some group has that server")
}

fn lookup(user: &User, range: std::ops::Range<u32>) -> Lookup {
    let (at, columns) = (user.group.at(), Default::default());
    Lookup { at, file: user.id(), chunk: 0, range, columns, floor: None }
}

/// One count lasts about as long as the rest that a single stalled step can earn its user. So the median of five is judged.
#[tokio::test]
async fn a_user_with_many_connections_gets_no_more_of_a_server_than_a_user_with_one() {
    let (mut fair, mut unfair) = (0, Vec::new());
    while fair < 3 {
        match calls_served_on_many_connections_and_on_one().await {
            [many, one] if one * 3 > many => fair += 1,
            served => unfair.push(served),
        }
        assert!(unfair.len() < 3, "{unfair:?}");
    }
}

async fn calls_served_on_many_connections_and_on_one() -> [usize; 2] {
    const COUNTED: usize = 4000;
    let site = Site::synchronous();
    let many = reader_of_pile(&site, ATTACKER, None).await;
    let one = reader_of_pile(&site, VICTIM, Some(many.0.group.member(many.1).server)).await;

    // Each user sends at once more than is counted, so the server has a queue of both however slow this client is.
    let call = |nth: usize, link| {
        let (user, seat) = [&many, &one][nth];
        // This reads the whole pile and returns none of it, so the server is the bottleneck.
        user.call_on(link, *seat, lookup(user, 20..21), Bytes::new()).map(move |found| found.map(|_| nth))
    };
    let links = Vec::from_iter((0..32).map(|_| many.0.connect(many.1)));
    let of_many = links.iter().cycle().take(4 * COUNTED).map(|link| call(0, link));
    let of_one = (0..COUNTED).map(|_| call(1, &one.0.links[one.1.index()]));
    let mut calls = stream::FuturesUnordered::from_iter(of_one.chain(of_many));
    let mut served = [0, 0];
    for _ in 0..COUNTED {
        served[calls.next().await.unwrap().unwrap()] += 1;
    }
    served
}

#[test]
fn a_user_who_keeps_abandoning_records_cannot_keep_fencing_a_group_nor_block_a_drain() {
    let (site, runtime) = (Site::synchronous(), runtime());
    let _entered = runtime.enter();
    let mut attacker = User::new(&site, ATTACKER, "bait", Right::Write);
    let (file, drained) = (attacker.id(), attacker.group.member(Seat(3)).server);
    let epoch = std::sync::Mutex::new(attacker.group.epoch);
    let abandon = async {
        loop {
            attacker.refresh().await;
            *epoch.lock().unwrap() = attacker.group.epoch;
            let header = attacker.header(0, |_| {});
            if attacker.write(Seat(0), &header, 7).await.is_ok() {
                _ = attacker
                    .call(
                        Seat(0),
                        Decide { group: attacker.group.id, header, is_for_size: true },
                        Bytes::new(),
                    )
                    .await;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let observe = || {
        await_blame(&site, "abandoned", file);
        site.cluster.wait_healthy().unwrap();
        // A reader's demand used to end an epoch after three seconds.
        let before = *epoch.lock().unwrap();
        std::thread::sleep(Duration::from_secs(7));
        assert!(*epoch.lock().unwrap() <= before.next());
        site.cluster.run(&["server", "drain", &drained.to_string()]).unwrap();
    };
    beside_a_victim(&site, || {
        std::thread::scope(|scope| {
            let observer = scope.spawn(observe);
            let mut abandon = std::pin::pin!(abandon);
            while !observer.is_finished() {
                _ = runtime.block_on(timeout(Duration::from_millis(100), &mut abandon));
            }
        })
    });
}

/// Runs `observe` while the attacker repeats `step`, whose argument counts the steps.
fn during<F>(
    runtime: &tokio::runtime::Runtime,
    attacker: &mut User,
    observe: impl FnOnce() + Send,
    mut step: F,
) where
    F: AsyncFnMut(&User, usize),
{
    std::thread::scope(|scope| {
        let observer = scope.spawn(observe);
        for nth in (0..).take_while(|_| !observer.is_finished()) {
            runtime.block_on(async {
                attacker.refresh().await;
                step(attacker, nth).await;
            });
        }
    });
}

#[test]
fn a_guest_who_keeps_withholding_a_members_fragments_is_named_and_cannot_block_a_drain() {
    let (site, runtime) = (Site::synchronous(), runtime());
    let _entered = runtime.enter();
    let mut attacker = User::new(&site, ATTACKER, "bait", Right::Write);
    let (path, bytes) = (site.mount(1).join("checkpoint"), noise(24 << 20));
    fs::write(&path, &bytes).unwrap();
    let (file, drained) = (attacker.id(), attacker.group.member(Seat(0)).server);
    let observe = || {
        await_blame(&site, "withheld", file);
        site.cluster.run(&["server", "drain", &drained.to_string()]).unwrap();
    };
    // Both the drained seat's successor and a member that stays are left out, in turn.
    during(&runtime, &mut attacker, observe, async |attacker, nth| {
        for skipped in [0, 3] {
            let header = attacker.header(((nth * 4 + skipped) * 10) as u64, |_| {});
            let seats = attacker.group.code.seats().filter(|seat| seat.index() != skipped);
            attacker.complete(header, seats.collect()).await;
        }
        sleep(Duration::from_millis(5)).await;
    });
    site.cluster.wait_healthy().unwrap();
    assert!(fs::read(&path).unwrap() == bytes);
}

#[test]
fn a_guest_who_covers_each_abandoned_record_in_time_cannot_block_a_drain() {
    let (site, runtime) = (Site::synchronous(), runtime());
    let _entered = runtime.enter();
    let mut attacker = User::new(&site, ATTACKER, "bait", Right::Write);
    let (drained, (started, has_started)) =
        (attacker.group.member(Seat(0)).server, std::sync::mpsc::channel());
    let site = &site;
    let observe = move || {
        has_started.recv().unwrap();
        site.cluster.run(&["server", "drain", &drained.to_string()]).unwrap();
    };
    // A record counts as undecided after two seconds, and is held against its writer after six.
    let mut abandoned = std::collections::VecDeque::new();
    during(&runtime, &mut attacker, observe, async |attacker, nth| {
        _ = attacker.write(Seat(3), &attacker.header(nth as u64 * 10, |_| {}), 7).await;
        abandoned.push_back((nth as u64 * 10, std::time::Instant::now()));
        while let Some(&(offset, _)) = abandoned.front().filter(|(_, when)| when.elapsed().as_secs() >= 5) {
            attacker.complete(attacker.header(offset, |_| {}), attacker.group.code.seats().collect()).await;
            abandoned.pop_front();
            _ = started.send(());
        }
        sleep(Duration::from_millis(100)).await;
    });
}

#[tokio::test]
async fn a_guest_can_store_nothing_that_its_files_size_would_not_show() {
    let site = Site::synchronous();
    let mut guest = User::new(&site, ATTACKER, "stray", Right::Write);
    let chunk = guest.layout.chunk;
    let twists: [&dyn Fn(&mut Header); 5] = [
        &|header| header.stripe.chunk.start = 1,
        &|header| header.stripe.chunk.rotation = (header.stripe.chunk.rotation + 1) % 4,
        &|header| header.stripe.range = chunk..chunk + 10,
        &|header| header.stripe.range = 5..5,
        &|header| header.user = VICTIM,
    ];
    for twist in twists {
        assert_eq!(guest.write(Seat(0), &guest.header(0, twist), 7).await.err(), DENIED);
    }

    guest.aim_at(guest.layout.piece_at(chunk.into()).group);
    let second = guest.header(chunk.into(), |_| {});
    assert_eq!(guest.write(Seat(0), &second, 7).await.err(), DENIED, "the first group knows of no spill");
    guest.spill();
    assert_eq!(
        guest.write(Seat(0), &guest.header(0, |_| {}), 7).await.err(),
        DENIED,
        "another group's chunk"
    );
    for seat in guest.group.code.seats() {
        guest.write(seat, &second, 7).await.unwrap();
    }
    assert_eq!(fs::metadata(site.mount(1).join("stray")).unwrap().len(), u64::from(chunk) + 10);
    await_blame(&site, "denied", guest.id());
}

#[tokio::test]
async fn records_that_disagree_spoil_only_their_own_file_and_fsck_names_it() {
    let site = Site::synchronous();
    let guest = User::new(&site, ATTACKER, "twins", Right::Write);
    let header = guest.header(0, |_| {});
    // A birthday search finds two headers whose digests share 64 bits. That must not be enough.
    let mut half = header.clone();
    half.version.writer = WriterId((header.version.writer.0 as u64).into());
    assert_eq!(guest.write(Seat(0), &half, 7).await.err(), DENIED);

    // One header, and each member's fragment from different bytes. The fourth member must heal from those.
    let wide = guest.header(0, |header| header.stripe.range = 0..100_000);
    for seat in 0..3 {
        guest.write(Seat(seat), &wide, 11 + 50 * seat).await.unwrap();
    }
    let healed = |server: &Value| server["traffic"]["healed"] != 0;
    let is_healed = || Ok(site.cluster.status()?["servers"].as_array().unwrap().iter().any(healed));
    harness::wait_until("the fourth fragment to be healed", is_healed).unwrap();
    site.cluster.wait_healthy().unwrap();
    let report = site.cluster.command().arg("fsck").output().unwrap();
    assert!(String::from_utf8_lossy(&report.stdout).contains("/twins"), "{report:?}");
    site.cluster.run(&["server", "drain", &guest.group.member(Seat(0)).server.to_string()]).unwrap();
}

#[test]
fn top_names_the_user_and_the_file_behind_calls_through_a_mount() {
    let (site, runtime) = (Site::synchronous(), runtime());
    let _entered = runtime.enter();
    let reader = User::new(&site, ATTACKER, "input", Right::Read);
    reader.file.write_all_at(b"data", 0).unwrap();
    beside_a_victim(&site, || {
        let written = fs::metadata(site.mount(0).join("checkpoint")).unwrap().ino();
        let is_listed = || {
            reader.file.read_exact_at(&mut [0; 4], 0).unwrap();
            as_user(ATTACKER, || {
                fs::metadata(site.mount(0).join("input"))
                    .and_then(|_| File::open(site.mount(1).join("input")))
            })
            .unwrap();
            let top = json(&site.cluster, "top");
            let has = |uid: u32, file: u64, count: &str| {
                let is_it = |user: &&Value| user["uid"] == uid && user["file"] == file;
                top["users"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .find(is_it)
                    .is_some_and(|user| user.pointer(count).unwrap() != 0)
            };
            let read = reader.id().0;
            Ok(has(VICTIM, written, "/rates/writes")
                && has(ATTACKER, read, "/rates/reads")
                && has(ATTACKER, read, "/metadata_requests"))
        };
        harness::wait_until("top to list both users", is_listed).unwrap();
    });
}

/// S4.
#[test]
fn only_root_and_a_files_only_owner_may_fetch_its_records() {
    let (site, runtime) = (Site::synchronous(), runtime());
    let _entered = runtime.enter();
    // It stays open, so that later opens on this mount share its hold.
    let _owner = User::new(&site, VICTIM, "report", Right::Read);
    let may_fetch = |uid| {
        [0, 1].map(|mount| {
            as_user(uid, || {
                let file = open(&site.mount(mount).join("report"));
                file.read_at(&mut [0], 0).unwrap();
                ask(&file, Question::Pass(Right::Read)).is_ok()
            })
        })
    };
    assert_eq!([0, VICTIM, ATTACKER].map(may_fetch), [[true; 2], [true; 2], [false; 2]]);
    for owner in [ATTACKER, VICTIM] {
        std::os::unix::fs::chown(site.mount(1).join("report"), Some(owner), None).unwrap();
        assert_eq!([0, VICTIM, ATTACKER].map(may_fetch), [[true; 2], [false; 2], [false; 2]]);
    }
}

/// S5.
#[tokio::test]
async fn lookups_that_wait_for_room_take_a_bounded_part_of_a_servers_memory() {
    let site = Site::synchronous();
    let user = User::new(&site, ATTACKER, "pile", Right::Read);
    // On the other seats the fragments are empty, and the answers have no blocks.
    let stripe = user.header(0, |_| {}).stripe;
    let seat = stripe.code.seats().find(|&seat| stripe.sealed_len(seat) > 0).unwrap();
    User::new(&site, ATTACKER, "pile", Right::Write).pile(seat, std::iter::repeat_n(0, 1000)).await;
    assert_lookups_take_bounded_memory(&site, &user, seat).await;
}

#[tokio::test]
async fn so_do_lookups_that_list_unwritten_ranges() {
    let site = Site::synchronous();
    let user = User::new(&site, ATTACKER, "pile", Right::Read);
    // An answer with blocks in it waits for room.
    let stripe = user.header(0, |_| {}).stripe;
    let seat = stripe.code.seats().find(|&seat| stripe.sealed_len(seat) > 0).unwrap();
    User::new(&site, ATTACKER, "pile", Right::Write).pile(seat, std::iter::repeat_n(0, 100)).await;
    let generation = user.pass.capability.terms.generation;
    let unwritten = |end| FileEvent::Unwritten(protocol::Unwritten { generation, start: 0, end });
    let facts = Vec::from_iter((100..16_100).map(|end| (user.group.at(), user.id(), unwritten(end))));
    let client = connect(&site.cluster, &Host::real()).await;
    for facts in facts.chunks(MAX_ITEMS) {
        client.servers().ask(&user.group, seat, Announce(facts.to_vec(), false), Bytes::new()).await.unwrap();
    }
    assert_eq!(user.call(seat, lookup(&user, 0..10), Bytes::new()).await.unwrap().unwritten.len(), 16_000);
    assert_lookups_take_bounded_memory(&site, &user, seat).await;
}

async fn assert_lookups_take_bounded_memory(site: &Site, user: &User, seat: Seat) {
    let address = &user.group.member(seat).address;
    let server = (0..5).map(Node::Store).find(|&node| site.cluster.address(node) == *address).unwrap();
    let peak_mebibytes = || {
        let status =
            fs::read_to_string(format!("/proc/{}/status", site.cluster.pid(server).unwrap())).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    };
    let before = peak_mebibytes();
    let everything = Lookup { columns: user.group.code.seats().collect(), ..lookup(user, 0..10) };
    let calls = (0..14_000).map(|_| user.call(seat, everything.clone(), Bytes::new()));
    // Without a bound, nearly all the lists are built before these few are answered.
    stream::FuturesUnordered::from_iter(calls).take(1000).count().await;
    assert!(peak_mebibytes() < before + 200, "it went from {before} to {} MiB", peak_mebibytes());
}
