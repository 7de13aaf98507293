//! Peers that are slow, frozen, dead or hostile, on simulated machines and in simulated time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use host::{Host, Stream, Task};
use simhost::{Dice, Latency, Tracing, World};
use stripeline_transport::{Caller, ClusterKey, Error, Handler, Link, Message, Progress, Service, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);
/// The caller's hello and confirmation.
const HANDSHAKE: usize = 79 + 16;

/// Counts its requests, and the most bytes that it has held at once.
#[derive(Default)]
struct Meter {
    requests: AtomicUsize,
    held: AtomicUsize,
    peak: AtomicUsize,
}

struct Held(Vec<u8>, Arc<Meter>);

impl Meter {
    fn hold(self: Arc<Self>, bytes: usize) -> Held {
        self.peak.fetch_max(self.held.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        Held(vec![0; bytes], self)
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.1.held.fetch_sub(self.0.len(), Relaxed);
    }
}

impl Handler for Meter {
    fn start(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Progress> {
        match &request.head[..] {
            b"poll" => {
                std::future::ready(Progress::LongPoll(self.handle(caller, Message::new("wait")))).boxed()
            }
            _ => self.handle(caller, request).map(Progress::Replied).boxed(),
        }
    }

    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        self.requests.fetch_add(1, Relaxed);
        let caller = caller.clone();
        Box::pin(async move {
            let mut reply = Message::default();
            match &request.head[..] {
                b"read" => {
                    reply.bulk.push(caller.reserve(MIB).await.attach(Bytes::from_owner(self.hold(MIB))))
                }
                b"write" => drop((self.hold(request.bulk_len()), sleep(SECOND).await)),
                b"list" => reply.head = Bytes::from_owner(self.hold(MIB)),
                b"wait" => sleep(SECOND * 600).await,
                _ => {}
            }
            reply
        })
    }
}

fn simulate(scenario: impl AsyncFn(World, Arc<Meter>)) {
    for seed in 0..3 {
        let run = simhost::run(seed, Tracing::Off, async |world| {
            let meter = Arc::<Meter>::default();
            let _server = start(&world, &meter).await;
            scenario(world, meter).await;
        });
        run.outcome.expect("the scenario holds");
    }
}

async fn start(world: &World, meter: &Arc<Meter>) -> Task {
    let services: Vec<(_, Arc<dyn stripeline_transport::Endpoint>)> = vec![(Service::Store, meter.clone())];
    serve(&world.node("server").boot(), "server:1", ClusterKey::from_bytes([1; 32]), services)
        .await
        .expect("a port")
}

fn link_to(host: &Host, address: &str) -> Link {
    Link::new(host, address, Service::Store, ClusterKey::from_bytes([1; 32]).into())
}

fn link(world: &World, name: &str) -> Link {
    link_to(&world.node(name).boot(), "server:1")
}

fn write(bytes: usize) -> Message {
    Message { head: "write".into(), bulk: vec![vec![0; bytes].into()] }
}

/// A link that passes through a relay, which may change each piece that goes to the server, given its
/// offset, and then waits as long as `meddle` says.
async fn relayed(
    world: &World,
    mut meddle: impl FnMut(usize, &mut [u8]) -> Duration + Send + 'static,
) -> Link {
    let host = world.node("relay").boot();
    let mut listener = host.listen("relay:1").await.expect("a port");
    let mut far = host.connect("server:1").await.expect("a server");
    host.detach(async move {
        let Ok(Stream { mut reader, mut writer, .. }) = listener.accept().await else { return };
        let up = async {
            let (mut offset, mut piece) = (0, [0; 4096]);
            while let Ok(length @ 1..) = reader.read(&mut piece).await {
                let pause = meddle(offset, &mut piece[..length]);
                offset += length;
                drop(far.writer.write_all(&piece[..length]).await);
                sleep(pause).await;
            }
        };
        tokio::select! { biased; () = up => {}, _ = tokio::io::copy(&mut far.reader, &mut writer) => {} }
    });
    link_to(&world.node("client").boot(), "relay:1")
}

#[test]
fn a_flood_of_requests_stays_within_the_budget_and_all_are_served() {
    simulate(async |world, meter| {
        let links: Vec<_> = (0..40).map(|n| link(&world, &format!("c{n}"))).collect();
        let request = write(MIB);
        try_join_all(links.iter().cycle().take(400).map(|link| link.call(request.clone()))).await.unwrap();
        assert!((32 * MIB..=64 * MIB).contains(&meter.peak.load(Relaxed)));
    });
}

#[test]
fn callers_frozen_in_the_middle_of_a_request_starve_nobody() {
    simulate(async |world, meter| {
        let _calls: Vec<_> = (0..4).map(|n| link(&world, &format!("c{n}")).call(write(30 * MIB))).collect();
        sleep(SECOND / 50).await;
        (0..4).for_each(|n| world.node(&format!("c{n}")).pause());
        assert_eq!(meter.requests.load(Relaxed), 0);
        let (other, began) = (link(&world, "other"), Instant::now());
        other.call(Message::default()).await.unwrap();
        assert!(began.elapsed() < SECOND, "a small request needs no budget");
        other.call(write(MIB)).await.unwrap();
        assert!(began.elapsed() < SECOND * 10);
    });
}

#[test]
fn replies_that_are_not_read_are_bounded_and_then_freed() {
    simulate(async |world, meter| {
        let link = link(&world, "client");
        link.call(Message::default()).await.unwrap();
        world.cut(&world.node("server"), &world.node("client"));
        let _calls: Vec<_> = (0..1000).map(|_| link.call(Message::new("read"))).collect();
        sleep(SECOND).await;
        world.node("client").pause();
        sleep(SECOND * 15).await;
        assert_eq!((meter.peak.load(Relaxed), meter.held.load(Relaxed)), (4 * MIB, 0));
    });
}

fn guest_link(world: &World, user: u32) -> Link {
    let credential = ClusterKey::from_bytes([1; 32]).delegate(user, b"a mount");
    Link::new(&world.node(&format!("user{user}")).boot(), "server:1", Service::Store, credential)
}

/// Many connections of one user, on which the server's replies no longer arrive.
async fn deaf_links(world: &World, user: u32) -> Vec<Link> {
    let host = world.node(&format!("user{user}")).boot();
    let credential = ClusterKey::from_bytes([1; 32]).delegate(user, b"a mount");
    let links =
        Vec::from_iter((0..100).map(|_| Link::new(&host, "server:1", Service::Store, credential.clone())));
    try_join_all(links.iter().map(|link| link.call(Message::default()))).await.expect("they connect");
    world.cut(&world.node("server"), &world.node(&format!("user{user}")));
    links
}

#[test]
fn users_who_do_not_read_their_replies_hold_only_their_own_shares() {
    simulate(async |world, meter| {
        let links = join_all((1..=3).map(|user| deaf_links(&world, user))).await.concat();
        let _calls = Vec::from_iter(links.iter().map(|link| link.call(Message::new("read"))));
        sleep(SECOND).await;
        assert_eq!(meter.held.load(Relaxed), 3 * 16 * MIB);
        let began = Instant::now();
        for other in [guest_link(&world, 4), link(&world, "mount")] {
            try_join_all((0..20).map(|_| other.call(Message::new("read")))).await.unwrap();
        }
        assert!(began.elapsed() < SECOND * 2);
    });
}

#[test]
fn unread_replies_that_nobody_reserved_room_for_are_bounded_by_user() {
    simulate(async |world, meter| {
        let links = deaf_links(&world, 1).await;
        let _calls =
            Vec::from_iter(links.iter().flat_map(|link| [0; 3].map(|_| link.call(Message::new("list")))));
        sleep(SECOND).await;
        assert!(meter.requests.load(Relaxed) > 200);
        assert!(meter.peak.load(Relaxed) < 100 * MIB, "{} MiB", meter.peak.load(Relaxed) / MIB);
        guest_link(&world, 2).call(Message::new("list")).await.unwrap();
    });
}

#[test]
fn a_slow_handler_or_link_is_not_taken_for_a_dead_server() {
    simulate(async |world, _| {
        world.set_latency(Latency { usual: 2500, ..Latency::QUICK });
        link(&world, "far").call(Message::new("wait")).await.unwrap();
        world.set_latency(Latency::QUICK);
        let trickle = relayed(&world, |_, _| SECOND).await;
        trickle.call(write(MIB)).await.unwrap();
    });
}

#[test]
fn a_long_poll_wakes_both_ends_less_often_than_another_call_that_waits() {
    simulate(async |world, _| {
        let wakes = || ["client", "server"].map(|name| world.count_wakes(&world.node(name)));
        let link = link(&world, "client");
        link.call(Message::new("poll")).await.unwrap();
        let polling = wakes();
        link.call(Message::new("wait")).await.unwrap();
        for (polling, both) in polling.into_iter().zip(wakes()) {
            assert!(3 * polling < both - polling, "{polling} of {both}");
        }
    });
}

#[test]
fn a_frozen_server_fails_a_long_poll_and_is_noticed_no_later_by_a_call_beside_one() {
    simulate(async |world, _| {
        let (link, server) = (link(&world, "client"), world.node("server"));
        world.set_latency(Latency { usual: 200, ..Latency::QUICK });
        for (tenths, has_call) in (10..140).flat_map(|tenths| [(tenths, false), (tenths, true)]) {
            link.call(Message::default()).await.unwrap();
            let poll = link.call(Message::new("poll"));
            sleep(SECOND * tenths / 10).await;
            server.pause();
            let (began, _call) = (Instant::now(), has_call.then(|| link.call(Message::default())));
            assert!(matches!(poll.await, Err(Error::Lost { .. })));
            assert!(began.elapsed() < SECOND * if has_call { 13 } else { 21 }, "{:?}", began.elapsed());
            server.resume();
        }
    });
}

#[test]
fn a_frozen_server_fails_its_calls_and_never_sees_those_withdrawn() {
    simulate(async |world, meter| {
        let link = link(&world, "client");
        link.call(Message::default()).await.unwrap();
        world.node("server").pause();
        let stuck = link.call(write(MIB));
        let withdrawn = link.call(Message::default());
        sleep(SECOND).await;
        drop(withdrawn);
        world.node("server").resume();
        join_all([stuck, link.call(Message::default())]).await;
        assert_eq!(meter.requests.load(Relaxed), 3);
        world.node("server").pause();
        assert!(matches!(link.call(Message::default()).await, Err(Error::Lost { .. })));
    });
}

#[test]
fn calls_work_within_a_second_of_the_power_coming_back() {
    simulate(async |world, meter| {
        let link = link(&world, "client");
        link.call(Message::default()).await.unwrap();
        world.node("server").power_off();
        let retries = world.node("app").boot().spawn(async move {
            while link.call(Message::default()).await.is_err() {
                sleep(SECOND / 100).await;
            }
        });
        sleep(Duration::from_millis(world.dice().range(12_000..60_000))).await;
        let (_server, began) = (start(&world, &meter).await, Instant::now());
        retries.await;
        assert!(began.elapsed() < SECOND * 11 / 10);
    });
}

#[test]
fn a_flipped_bit_in_any_byte_of_a_frame_closes_only_that_connection() {
    simulate(async |world, meter| {
        let bystander = link(&world, "bystander");
        for target in HANDSHAKE..HANDSHAKE + 32 + 5 + 3 + 2 * 16 {
            let bit = 1 << world.dice().range(0..8);
            let flip = move |offset, piece: &mut [u8]| {
                piece.get_mut(target.wrapping_sub(offset)).into_iter().for_each(|byte| *byte ^= bit);
                Duration::ZERO
            };
            assert!(matches!(relayed(&world, flip).await.call(write(3)).await, Err(Error::Lost { .. })));
            assert_eq!(meter.requests.swap(0, Relaxed), 0);
            bystander.call(Message::default()).await.unwrap();
            meter.requests.store(0, Relaxed);
        }
    });
}

#[test]
fn noise_anywhere_in_a_conversation_harms_no_one_else() {
    simulate(async |world, _| {
        for _ in 0..300 {
            let (dice, from): (Dice, usize) = (world.dice().fork(), world.dice().range(0..300));
            let garble = move |offset, piece: &mut [u8]| {
                let noisy = piece.iter_mut().skip(from.saturating_sub(offset)).filter(|_| dice.chance(0.2));
                noisy.for_each(|byte| *byte = dice.word() as u8);
                Duration::ZERO
            };
            let link = relayed(&world, garble).await;
            join_all((0..8).map(|n| link.call(write(n * 10)))).await;
        }
        link(&world, "bystander").call(write(MIB)).await.unwrap();
    });
}

#[test]
fn strangers_who_linger_lock_nobody_out() {
    simulate(async |world, _| {
        let host = world.node("stranger").boot();
        let mut strangers = try_join_all((0..3000).map(|_| host.connect("server:1"))).await.unwrap();
        link(&world, "client").call(Message::default()).await.unwrap();
        sleep(SECOND).await;
        let open = strangers.iter_mut().filter_map(|it| {
            tokio::task::unconstrained(it.reader.read_u8()).now_or_never().is_none().then_some(())
        });
        assert!(open.count() <= 1024);
    });
}

#[test]
fn a_listener_on_the_network_sees_bulk_only_if_it_is_file_data_and_neither_end_asks_for_encryption() {
    let cases = [
        (Service::Store, false, false, true),
        (Service::Store, true, false, false),
        (Service::Store, false, true, false),
        (Service::Raft, false, false, false),
    ];
    simulate(async |world, meter| {
        let [server, tap, client] = ["tapped", "tap", "client"].map(|name| world.node(name).boot());
        let key = |asks| ClusterKey::from_bytes([1; 32]).with_data_encryption(asks);
        let mut listener = tap.listen("tap:1").await.unwrap();
        for (port, (service, caller_asks, server_asks, is_seen)) in cases.into_iter().enumerate() {
            let address = format!("tapped:{}", port + 1);
            let _port =
                serve(&server, &address, key(server_asks), vec![(service, meter.clone())]).await.unwrap();
            let link = Link::new(&client, "tap:1", service, key(caller_asks).into());
            let mut call = link.call(Message { head: "write".into(), bulk: vec![vec![b'x'; 5000].into()] });
            let (mut near, mut far) =
                (listener.accept().await.unwrap(), tap.connect(&address).await.unwrap());
            let mut heard = Vec::new();
            loop {
                let (mut up, mut down) = (Vec::new(), Vec::new());
                tokio::select! {
                    biased;
                    reply = &mut call => break drop(reply.unwrap()),
                    _ = near.reader.read_buf(&mut up) => far.writer.write_all(&up).await.unwrap(),
                    _ = far.reader.read_buf(&mut down) => near.writer.write_all(&down).await.unwrap(),
                }
                heard.extend([up, down].concat());
            }
            assert!(!heard.windows(5).any(|bytes| bytes == b"write"));
            assert_eq!(heard.windows(16).any(|bytes| bytes == [b'x'; 16]), is_seen);
        }
    });
}
