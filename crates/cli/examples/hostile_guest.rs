//! A user without the key who speaks the storage protocol by hand, for `bench/hostile.py`. Run it only against a
//! throwaway cluster.
//!
//! Usage: `hostile_guest ATTACK FILE`. It attacks through its own `FILE` until it is killed.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use host::Host;
use layout::{Layout, Stripe};
use protocol::guest::{self, LARGE_BUFFER, Pass, Question, Receipt, Right, Told, Visit};
use protocol::store::{Answer, Envelope, Learn, Lookup, Marks, Priority, Refusal, Request, Write, WriteMode};
use protocol::wire::{self, Call};
use protocol::{Group, GroupId, Header, Mark, Seat, Timestamp, Version};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;
use transport::{Credential, Link, Message, Service};

const CONNECTIONS: usize = 16;
const MIB: u32 = 1 << 20;
static BYTES: [u8; 4 << 20] = [7; 4 << 20];

fn ask(file: &File, question: Question) -> Told<Credential> {
    let mut buffer = Vec::from(wire::encode(&question));
    buffer.resize(LARGE_BUFFER, 0);
    #[allow(unsafe_code)]
    // SAFETY: the buffer has the size that the command declares.
    let length =
        unsafe { libc::ioctl(file.as_raw_fd(), guest::ioctl(LARGE_BUFFER) as _, buffer.as_mut_ptr()) };
    wire::decode(&buffer[..usize::try_from(length).expect("the mount answers")]).expect("its answer decodes")
}

struct Guest {
    host: Host,
    /// To read, and to write.
    passes: [Pass<Credential>; 2],
    layout: Layout,
    groups: std::sync::Mutex<BTreeMap<GroupId, Group>>,
    links: BTreeMap<String, Vec<Link>>,
}

impl Guest {
    fn new(file: &File) -> Self {
        ask(file, Question::Widen(layout::MAX_FILE_SIZE));
        let passes = [Right::Read, Right::Write].map(|right| match ask(file, Question::Pass(right)) {
            Told::Pass(pass) => pass,
            _ => panic!("no pass"),
        });
        let Told::Layout(layout) = ask(file, Question::Layout(0)) else { panic!("no layout") };
        let Told::Groups(groups) = ask(file, Question::Groups(layout.groups.clone())) else { panic!() };
        let (host, mut links) = (Host::real(), BTreeMap::new());
        for member in groups.iter().flat_map(|group| &group.members) {
            let link = |_| Link::new(&host, &member.address, Service::Store, passes[0].credential.clone());
            links.insert(member.address.clone(), (0..CONNECTIONS).map(link).collect());
        }
        let groups = BTreeMap::from_iter(groups.into_iter().map(|group| (group.id, group))).into();
        Self { host, passes, layout, groups, links }
    }

    /// The group of the file's `nth` chunk.
    fn group(&self, nth: u64) -> Group {
        let id = self.layout.piece_at(nth * u64::from(self.layout.chunk)).group;
        self.groups.lock().expect("no thread panics")[&id].clone()
    }

    async fn call<C>(&self, group: &Group, seat: Seat, right: Right, call: C, bulk: Bytes) -> Answer<C::Reply>
    where
        C: Call<Request = Request>,
    {
        let (member, pass) = (group.member(seat), &self.passes[right as usize]);
        let body = Visit { capability: Some(pass.capability.clone()), request: call.into() };
        let head = wire::encode(&Envelope { to: member.server, user: 0, mount: None, body });
        let link = &self.links[&member.address][self.host.random() as usize % CONNECTIONS];
        let reply = link.call(Message { head, bulk: vec![bulk] }).await.map_err(|_| Refusal::NotReady)?;
        let answer = wire::decode(&reply.head).expect("a server's answer decodes");
        if let Err(Refusal::Ahead(later)) = &answer {
            self.groups.lock().expect("no thread panics").insert(later.id, (**later).clone());
        }
        answer
    }

    /// Sends these seats their fragments of a record in the `nth` chunk, and marks it if that made it complete.
    async fn write(&self, group: &Group, nth: u64, range: Range<u32>, seats: Range<usize>) {
        let (terms, now) = (&self.passes[1].capability.terms, self.host.wall_nanos());
        let chunk = self.layout.piece_at(nth * u64::from(self.layout.chunk)).chunk;
        let mut header = Header {
            file: terms.file,
            user: terms.user,
            version: Version {
                generation: terms.generation,
                epoch: group.epoch,
                counter: now,
                ..Version::default()
            },
            epoch: group.epoch,
            time: Timestamp(now),
            kind: protocol::RecordKind::Write,
            stripe: Stripe { code: group.code, chunk, range, salt: 7 },
        };
        header.version.writer = header.guest_writer();
        let fragments = header.stripe.encode(&BYTES[..header.range().len()]);
        let send = async |seat: usize| {
            let write = Write {
                group: group.id,
                header: header.clone(),
                priority: Priority::Client,
                marks: vec![],
                mode: WriteMode::Unconditional,
                token: Some(Default::default()),
                cut: None,
                is_write_back: false,
            };
            let ack = self.call(group, Seat(seat as u8), Right::Write, write, fragments[seat].clone()).await;
            Some((Seat(seat as u8), ack.ok()?.receipt))
        };
        let acks: Vec<_> = join_all(seats.map(send)).await.into_iter().flatten().collect();
        if acks.len() > group.code.k() {
            let receipts = acks.iter().fold(Receipt::default(), |all, (_, one)| all ^ *one);
            let holders = acks.iter().map(|(seat, _)| *seat).collect();
            let mark = Mark { group: group.id, header, holders, tentative: Default::default(), receipts };
            let send = |seat| self.call(group, seat, Right::Write, Marks(vec![mark.clone()]), Bytes::new());
            join_all(group.code.seats().map(send)).await;
        }
    }

    async fn look_up(&self) {
        let (group, file) = (self.group(0), self.passes[0].capability.terms.file);
        let lookup =
            Lookup { at: group.at(), file, chunk: 0, range: 0..1, columns: Default::default(), floor: None };
        let send = |seat| self.call(&group, Seat(seat), Right::Read, lookup.clone(), Bytes::new());
        join_all((0..4).map(send)).await;
    }

    /// Begins a large request, and sends it just fast enough not to be dropped. It relays its own connection to do so.
    async fn drip(&self, address: &str) -> std::io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let credential = self.passes[0].credential.clone();
        let link = Link::new(&self.host, &listener.local_addr()?.to_string(), Service::Store, credential);
        let call = link.call(Message { head: Bytes::new(), bulk: vec![Bytes::from_static(&BYTES)] });
        let (mut from_link, mut to_link) = listener.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = TcpStream::connect(address).await?.into_split();
        let requests = async {
            let mut bytes = [0; 400];
            while let Ok(length @ 1..) = from_link.read(&mut bytes).await {
                copy(&mut &bytes[..length], &mut to_server).await?;
                sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        tokio::select! {
            _ = call => Ok(()),
            sent = requests => sent,
            answered = copy(&mut from_server, &mut to_link) => answered.map(drop),
        }
    }
}

/// Keeps `at_once` steps under way, until `count` have been made.
async fn repeat(count: u64, at_once: usize, step: impl AsyncFn(u64)) {
    stream::iter(0..count).for_each_concurrent(at_once, |nth| step(nth)).await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    const FOR_EVER: u64 = u64::MAX;
    let [_, attack, path] = &Vec::from_iter(std::env::args())[..] else { panic!("usage: ATTACK FILE") };
    let file = File::options().read(true).write(true).open(path).expect("the file is the user's own");
    let guest = &Guest::new(&file);
    let (groups, k, n) = (guest.layout.groups.len() as u64, guest.layout.code.k(), guest.layout.code.n());
    for group in (0..groups).map(|nth| guest.group(nth)) {
        _ = guest.call(&group, Seat(0), Right::Read, Learn(group.clone()), Bytes::new()).await;
    }
    let write = async |nth, range, seats| guest.write(&guest.group(nth), nth, range, seats).await;
    if attack == "lookups" {
        repeat(16_000, 1000, async |_| write(0, 0..1, 0..4).await).await;
    }
    println!("attacking");
    match attack.as_str() {
        // Unfinished records on one byte, in one group or in all.
        "pile" => repeat(FOR_EVER, 4000, async |_| write(0, 0..1, 0..4).await).await,
        "piles" => repeat(FOR_EVER, 4000, async |nth| write(nth % groups, 0..1, 0..4).await).await,
        "lookups" => repeat(FOR_EVER, 256, async |_| guest.look_up().await).await,
        // Complete records: with every fragment, or never with the last seat's.
        "flood" => repeat(FOR_EVER, 64, async |nth| write(nth % 256, 0..MIB, 0..n).await).await,
        "withhold" => repeat(FOR_EVER, 64, async |nth| write(nth, 0..40_000, 0..k + 1).await).await,
        // Records in a group that the layout does not give them.
        "stray" => {
            repeat(FOR_EVER, 64, async |nth| guest.write(&guest.group(1), 0, 0..MIB >> (nth % 8), 0..n).await)
                .await
        }
        "drip" => {
            let drip = async |address: &String| loop {
                _ = guest.drip(address).await;
            };
            join_all(guest.links.keys().flat_map(|address| [address; 36]).map(drip)).await;
        }
        _ => panic!("no such attack"),
    }
}
