//! A hostile guest, who speaks the protocol itself, with whatever its mount will give it.

mod limits;

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use host::Host;
use layout::{Layout, Stripe};
use protocol::guest::{self, Capability, LARGE_BUFFER, Pass, Question, Receipt, Right, Terms, Told, Visit};
use protocol::store::*;
use protocol::wire::{self, Call};
use protocol::{
    Epoch, FileEvent, FileId, Generation, Group, Header, Mark, Seat, Timestamp, Truncation, Version,
};
use transport::{Credential, Link, Message, Service};

use super::super::odd_mounts::OddMount;
use super::super::{noise, open, succeed};
use super::Site;
use crate::fixture::{connect, key};

const DENIED: Option<Refusal> = Some(Refusal::Denied);

fn ask(file: &File, question: Question) -> Result<Told<Credential>, i32> {
    let mut buffer = Vec::from(wire::encode(&question));
    buffer.resize(LARGE_BUFFER, 0);
    #[allow(unsafe_code)]
    // SAFETY: the buffer has the size that the command declares.
    let length =
        unsafe { libc::ioctl(file.as_raw_fd(), guest::ioctl(LARGE_BUFFER) as _, buffer.as_mut_ptr()) };
    let length =
        usize::try_from(length).map_err(|_| std::io::Error::last_os_error().raw_os_error().unwrap())?;
    Ok(wire::decode(&buffer[..length]).unwrap())
}

/// Has one right to the file `own`, and none to `other`.
struct Guest {
    site: Site,
    pass: Pass<Credential>,
    layout: Layout,
    /// That of its file's first chunk.
    group: Group,
    other: FileId,
    bytes: Vec<u8>,
    _own: File,
}

impl Guest {
    fn new(right: Right) -> Guest {
        let (site, bytes) = (Site::synchronous(), noise(100_000));
        for name in ["own", "other"] {
            fs::write(site.mount(0).join(name), &bytes).unwrap();
        }
        let own = open(&site.mount(0).join("own"));
        let Ok(Told::Pass(pass)) = ask(&own, Question::Pass(right)) else { panic!("no pass") };
        let Ok(Told::Layout(layout)) = ask(&own, Question::Layout(0)) else { panic!("no layout") };
        let other = FileId(fs::metadata(site.mount(0).join("other")).unwrap().ino());
        Guest { group: Self::first_group(&own, &layout), site, pass, layout, other, bytes, _own: own }
    }

    fn first_group(own: &File, layout: &Layout) -> Group {
        let Ok(Told::Groups(groups)) = ask(own, Question::Groups(vec![layout.first_group()])) else {
            panic!()
        };
        groups[0].clone()
    }

    fn file(&self) -> FileId {
        self.pass.capability.terms.file
    }

    async fn call<C: Call<Request = Request>>(&self, seat: Seat, call: C, bulk: Bytes) -> Answer<C::Reply> {
        let address = &self.group.member(seat).address;
        let link = Link::new(&Host::real(), address, Service::Store, self.pass.credential.clone());
        let body = Visit { capability: Some(self.pass.capability.clone()), request: call.into() };
        let head = wire::encode(&protocol::store::Envelope {
            to: self.group.member(seat).server,
            user: 0,
            mount: None,
            body,
        });
        wire::decode(&link.call(Message { head, bulk: vec![bulk] }).await.unwrap().head).unwrap()
    }

    async fn refusal(&self, call: impl Call<Request = Request>) -> Option<Refusal> {
        self.call(Seat(0), call, Bytes::new()).await.err()
    }

    fn lookup(&self, file: FileId) -> Lookup {
        Lookup {
            at: self.group.at(),
            file,
            chunk: 0,
            range: 0..100,
            columns: self.group.code.seats().collect(),
            floor: None,
        }
    }

    /// A record of the first bytes of its file, as an honest guest would make it but for `twist`.
    fn header(&self, twist: impl FnOnce(&mut Header)) -> Header {
        let now = Host::real().wall_nanos();
        let mut header = Header {
            file: self.file(),
            user: self.pass.capability.terms.user,
            version: Version {
                generation: self.pass.capability.terms.generation,
                epoch: self.group.epoch,
                counter: now,
                ..Version::default()
            },
            epoch: self.group.epoch,
            time: Timestamp(now),
            kind: protocol::RecordKind::Write,
            stripe: Stripe {
                code: self.layout.code,
                chunk: self.layout.piece_at(0).chunk,
                range: 0..100,
                salt: 7,
            },
        };
        twist(&mut header);
        header.version.writer = header.guest_writer();
        header
    }

    /// Sends a member its fragment of a record of zeros.
    async fn write(&self, seat: Seat, header: &Header) -> Answer<Ack> {
        self.send(seat, header, WriteMode::Unconditional).await
    }

    async fn send(&self, seat: Seat, header: &Header, mode: WriteMode) -> Answer<Ack> {
        let write = Write {
            group: self.group.id,
            header: header.clone(),
            priority: Priority::Client,
            marks: vec![],
            mode,
            token: Some(Default::default()),
            cut: None,
            is_write_back: false,
        };
        self.call(seat, write, header.stripe.encode(&[0; 100]).swap_remove(seat.index())).await
    }

    fn assert_harmless(&self) {
        self.site.cluster.check_alive().unwrap();
        self.site.cluster.wait_healthy().unwrap();
        for name in ["own", "other"] {
            assert!(fs::read(self.site.mount(1).join(name)).unwrap() == self.bytes);
        }
    }
}

/// The guest stands for a writer that dies between its two rounds, with its record on the way.
#[tokio::test]
async fn as_root_a_staged_record_cannot_land_after_an_unseen_callers_truncate_to_the_same_size() {
    let guest = Guest::new(Right::Write);
    let mount = OddMount::blind(&guest.site.cluster);
    let header = guest.header(|header| header.stripe.range = 100_000..100_100);
    for seat in guest.group.code.seats() {
        guest.send(seat, &header, WriteMode::Stage).await.unwrap();
    }
    open(&mount.join("own")).set_len(100_000).unwrap();
    for seat in guest.group.code.seats() {
        let _may_be_refused = guest.write(seat, &header).await;
    }
    guest.assert_harmless();
}

#[test]
fn a_mount_gives_only_the_rights_with_which_the_descriptor_was_opened() {
    let site = Site::synchronous();
    let path = site.mount(0).join("file");
    let write_only = File::create(&path).unwrap();
    let read_only = File::open(&path).unwrap();
    assert!(ask(&write_only, Question::Pass(Right::Write)).is_ok());
    assert!(ask(&read_only, Question::Pass(Right::Read)).is_ok());
    assert_eq!(ask(&write_only, Question::Pass(Right::Read)).err(), Some(libc::EBADF));
    assert_eq!(ask(&read_only, Question::Pass(Right::Write)).err(), Some(libc::EBADF));
    assert_eq!(ask(&read_only, Question::Grown { last: 9 }).err(), Some(libc::EBADF));
    // A directory's handle has the number of the first file that was opened.
    assert_eq!(
        ask(&File::open(site.mount(0)).unwrap(), Question::Pass(Right::Write)).err(),
        Some(libc::ENOTTY)
    );
}

#[tokio::test]
async fn a_guest_cannot_read_anothers_file() {
    let mut guest = Guest::new(Right::Read);
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, None);
    assert_eq!(guest.refusal(guest.lookup(guest.other)).await, DENIED);
    assert_eq!(guest.refusal(Measure::size(guest.other, vec![guest.group.at()])).await, DENIED);
    let header = guest.header(|header| header.file = guest.other);
    let fetch =
        Fetch { group: guest.group.id, header, seat: Seat(0), blocks: 0..1, priority: Priority::Client };
    assert_eq!(guest.refusal(fetch).await, DENIED);

    guest.pass.capability.terms.file = guest.other;
    assert_eq!(guest.refusal(guest.lookup(guest.other)).await, DENIED);
}

#[tokio::test]
async fn a_capability_is_no_good_to_another_guest_or_once_it_has_expired() {
    let mut guest = Guest::new(Right::Read);
    let (key, own) = (key(&guest.site.cluster), guest.pass.credential.clone());
    guest.pass.credential = key.delegate(0, b"someone else");
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, DENIED);

    let terms =
        Terms { expires: Timestamp(Host::real().wall_nanos()), ..guest.pass.capability.terms.clone() };
    let signature = key.mac(Terms::CONTEXT, &terms.for_guest(own.claim().unwrap()));
    (guest.pass.credential, guest.pass.capability) = (own, Capability { terms, signature });
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, Some(Refusal::Expired));
}

#[tokio::test]
async fn a_capability_ends_with_its_descriptor_and_a_restart_does_not_revive_it() {
    let mut guest = Guest::new(Right::Read);
    let other = open(&guest.site.mount(0).join("own"));
    let Ok(Told::Pass(mut pass)) = ask(&other, Question::Pass(Right::Read)) else { panic!("no pass") };
    std::mem::swap(&mut guest.pass, &mut pass);
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, None);
    drop(other);
    let refusal_after = async |guest: &Guest, meanwhile: Option<Refusal>| {
        let began = std::time::Instant::now();
        loop {
            let refusal = guest.refusal(guest.lookup(guest.file())).await;
            if refusal != meanwhile || began.elapsed().as_secs() > 60 {
                return refusal;
            }
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    assert_eq!(refusal_after(&guest, None).await, Some(Refusal::Expired));
    std::mem::swap(&mut guest.pass, &mut pass);
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, None, "its descriptor is still open");

    guest.pass = pass;
    let (cluster, address) = (&guest.site.cluster, &guest.group.member(Seat(0)).address);
    let server = (0..5).map(harness::Node::Store).find(|&node| cluster.address(node) == *address).unwrap();
    cluster.kill(server).and_then(|()| cluster.start(server)).unwrap();
    guest.assert_harmless();
    assert_eq!(refusal_after(&guest, Some(Refusal::NotReady)).await, Some(Refusal::Expired));
}

#[tokio::test]
async fn an_administrator_can_switch_capabilities_off_for_the_cluster_and_a_restart_does_not_undo_that() {
    let guest = Guest::new(Right::Read);
    let cluster = &guest.site.cluster;
    cluster.run(&["capabilities", "off"]).unwrap();
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, DENIED);
    assert!(cluster.run(&["status"]).unwrap().contains("capabilities are switched off"));

    let address = &guest.group.member(Seat(0)).address;
    let server = (0..5).map(harness::Node::Store).find(|&node| cluster.address(node) == *address).unwrap();
    cluster.kill(server).and_then(|()| cluster.start(server)).unwrap();
    guest.assert_harmless();
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, DENIED);

    cluster.run(&["capabilities", "on"]).unwrap();
    assert!(matches!(guest.refusal(guest.lookup(guest.file())).await, Some(Refusal::Ahead(_))));
}

#[test]
fn switching_capabilities_off_names_a_server_that_has_not_heard() {
    let site = Site::synchronous();
    let (cluster, server) = (&site.cluster, harness::Node::Store(4));
    cluster.pause(server).unwrap();
    let complaint = cluster.run(&["capabilities", "off"]).unwrap_err().to_string();
    cluster.resume(server);
    assert!(
        complaint.contains("until they do") && complaint.contains(&cluster.address(server)),
        "{complaint}"
    );
}

#[tokio::test]
async fn a_reader_can_change_nothing() {
    let mut guest = Guest::new(Right::Read);
    let header = guest.header(|_| {});
    assert_eq!(guest.write(Seat(0), &header).await.err(), DENIED);
    assert_eq!(
        guest.refusal(Lookup { floor: Some(header.version), ..guest.lookup(guest.file()) }).await,
        DENIED
    );
    assert_eq!(
        guest
            .refusal(Announce(
                vec![(guest.group.at(), guest.file(), FileEvent::Widened(layout::Width::All))],
                false
            ))
            .await,
        DENIED
    );
    guest.pass.capability.terms.right = Right::Write;
    assert_eq!(guest.write(Seat(0), &header).await.err(), DENIED);
    guest.assert_harmless();
}

#[tokio::test]
async fn no_record_of_a_guest_stops_the_writes_of_the_preload_library() {
    const DAY: u64 = 24 * 3600 * 1_000_000_000;
    let guest = Guest::new(Right::Write);
    let overwrite = || {
        let mut dd = guest.site.run("dd");
        succeed(dd.args(["if=/dev/zero", "of=own", "bs=100000", "count=1", "conv=notrunc", "status=none"]));
    };
    let wild = guest.header(|header| header.version.counter = i64::MAX as u64);
    assert_eq!(guest.write(Seat(0), &wild).await.err(), DENIED);
    let ahead = Host::real().wall_nanos() + 364 * DAY;
    let header = guest.header(|header| (header.version.counter, header.time) = (ahead, Timestamp(ahead)));
    for seat in guest.group.code.seats() {
        guest.write(seat, &header).await.unwrap();
    }
    assert!(guest.site.through_mounts(overwrite) < 100_000, "there is room above a guest's record");

    // A mount is trusted, and its clock may be wild. The library then writes through the kernel.
    let (group, header) = (guest.group.id, guest.header(|header| header.version.counter = i64::MAX as u64));
    let servers = client::Servers::new(&Host::real(), key(&guest.site.cluster).into(), Default::default());
    for (seat, fragment) in guest.group.code.seats().zip(header.stripe.encode(&[1; 100])) {
        let (priority, mode) = (Priority::Client, WriteMode::Unconditional);
        let write = Write {
            group,
            header: header.clone(),
            priority,
            marks: vec![],
            mode,
            token: None,
            cut: None,
            is_write_back: false,
        };
        servers.ask(&guest.group, seat, write, fragment).await.unwrap();
    }
    overwrite();
    assert!(fs::read(guest.site.mount(1).join("own")).unwrap() == [0; 100_000]);
}

#[tokio::test]
async fn there_is_soon_room_above_the_highest_counter_and_time_that_a_server_takes_from_a_guest() {
    let guest = Guest::new(Right::Write);
    let setters: [fn(&mut Header, u64); 2] =
        [|header, counter| header.version.counter = counter, |header, time| header.time = Timestamp(time)];
    for set in setters {
        let is_taken =
            async |value| guest.write(Seat(0), &guest.header(|it| set(it, value))).await.err() != DENIED;
        let (mut taken, mut denied) = (Host::real().wall_nanos(), u64::MAX);
        while denied - taken > 1 {
            let middle = taken.midpoint(denied);
            *(if is_taken(middle).await { &mut taken } else { &mut denied }) = middle;
        }
        let until_taken = async { while !is_taken(denied).await {} };
        let waited = tokio::time::timeout(std::time::Duration::from_secs(60), until_taken).await;
        assert!(waited.is_ok(), "the limit stands still at {denied}");
    }
}

#[tokio::test]
async fn a_writer_cannot_reach_another_file_or_make_records_that_nobody_could_outrank() {
    let guest = Guest::new(Right::Write);
    let twists: [&dyn Fn(&mut Header); 8] = [
        &|header| header.kind = protocol::RecordKind::Flush,
        &|header| header.kind = protocol::RecordKind::Release { end: 4096 },
        &|header| {
            let terms = protocol::ClaimTerms { end: 4096, token: Default::default(), forecast: None };
            header.kind = protocol::RecordKind::Claim(terms)
        },
        &|header| header.file = guest.other,
        &|header| header.version.counter = u64::MAX,
        &|header| header.time = Timestamp(u64::MAX),
        &|header| header.stripe.chunk.unit = 1,
        &|header| header.kind = protocol::RecordKind::Compaction,
    ];
    for twist in twists {
        assert_eq!(guest.write(Seat(0), &guest.header(twist)).await.err(), DENIED);
    }
    let unborn = guest.header(|header| header.version.generation = Generation(99));
    assert_eq!(guest.write(Seat(0), &unborn).await.err(), Some(Refusal::NotReady));
    let twin = Header { time: Timestamp(1), ..guest.header(|_| {}) };
    assert_eq!(guest.write(Seat(0), &twin).await.err(), DENIED);
    assert_eq!(guest.refusal(guest.lookup(guest.file())).await, DENIED);
    guest.assert_harmless();
}

#[tokio::test]
async fn a_guest_cannot_disturb_a_group() {
    let guest = Guest::new(Right::Write);
    let (at, group, header) = (guest.group.at(), guest.group.id, guest.header(|_| {}));
    let mut usurped = Group { epoch: Epoch(1000), ..guest.group.clone() };
    usurped.members.rotate_left(1);
    assert_eq!(guest.refusal(Learn(usurped)).await, Some(Refusal::Behind));

    let cut = FileEvent::Truncation(Truncation { generation: Generation(99), from: 0, size: 0 });
    let headers = || vec![header.clone()];
    let refusals = [
        guest.refusal(Announce(vec![(at, guest.file(), cut)], false)).await,
        guest
            .refusal(Write {
                group,
                header: header.clone(),
                priority: Priority::Background,
                marks: vec![],
                mode: WriteMode::Unconditional,
                token: Some(Default::default()),
                cut: None,
                is_write_back: false,
            })
            .await,
        guest.refusal(Measure::size(guest.file(), vec![at; 2])).await,
        guest
            .refusal(Decide {
                group,
                header: guest.header(|header| header.file = guest.other),
                is_for_size: false,
            })
            .await,
        guest.refusal(Follow { at, seat: Seat(1), from: Start::Log(Cursor::default()) }).await,
        guest.refusal(Poll { at, headers: headers(), first: 0, adopts: false }).await,
        guest
            .refusal(protocol::store::RebuildRun(vec![Rebuild {
                group,
                header: header.clone(),
                seat: Seat(1),
                passed_over: Default::default(),
                priority: Priority::Client,
            }]))
            .await,
        guest.refusal(Settle { at, headers: headers() }).await,
        guest
            .refusal(Fill {
                at,
                header: header.clone(),
                floor: header.version,
                step: protocol::store::FillStep::Store,
            })
            .await,
        guest.refusal(Discard { at, headers: headers() }).await,
    ];
    assert_eq!(refusals, [DENIED; 10]);

    let meta = Link::new(
        &Host::real(),
        &guest.site.cluster.meta_addresses()[0],
        Service::Meta,
        guest.pass.credential.clone(),
    );
    assert!(meta.call(Message::default()).await.is_err());
    assert_eq!(guest.refusal(Learn(guest.group.clone())).await, None, "the group is in another epoch");
    guest.assert_harmless();
}

#[tokio::test]
async fn a_guests_mark_counts_only_with_the_receipts_of_enough_members() {
    let guest = Guest::new(Right::Write);
    let (header, code) = (guest.header(|_| {}), guest.layout.code);
    let mut mark = Mark {
        group: guest.group.id,
        header,
        holders: Default::default(),
        tentative: Default::default(),
        receipts: Receipt::default(),
    };
    for seat in code.seats().take(code.k() + 1) {
        assert_eq!(guest.refusal(Marks(vec![mark.clone()])).await, DENIED);
        let boast = Mark { holders: code.seats().collect(), ..mark.clone() };
        assert_eq!(guest.refusal(Marks(vec![boast])).await, DENIED);
        mark.receipts = mark.receipts ^ guest.write(seat, &mark.header).await.unwrap().receipt;
        mark.holders.insert(seat);
    }
    let moved = Mark { header: guest.header(|header| header.file = guest.other), ..mark.clone() };
    assert_eq!(guest.refusal(Marks(vec![moved])).await, DENIED);
    assert_eq!(guest.refusal(Marks(vec![mark])).await, None);
}

#[tokio::test]
async fn a_member_gives_no_receipt_for_a_record_that_it_did_not_keep() {
    let guest = Guest::new(Right::Write);
    let header = guest.header(|_| {});
    let floor = Some(Version { counter: header.version.counter + 1, ..header.version });
    let client = connect(&guest.site.cluster, &Host::real()).await;
    let compaction = Lookup { floor, ..guest.lookup(guest.file()) };
    client.servers().ask(&guest.group, Seat(0), compaction, Bytes::new()).await.unwrap();
    assert_eq!(guest.write(Seat(0), &header).await.unwrap().receipt, Receipt::default());
}

#[test]
fn a_guest_cannot_make_a_sound_disk_count_as_old() {
    let guest = Guest::new(Right::Write);
    guest._own.sync_all().unwrap();
    let before = guest.site.floors_raised();
    let invented = protocol::position::Position { run: u64::MAX, count: 0 };
    let positions = guest.group.members.iter().map(|member| (member.server, invented.into())).collect();
    ask(&guest._own, Question::Exposed(positions)).unwrap();
    guest._own.sync_all().unwrap();
    assert_eq!(guest.site.floors_raised(), before);
}
