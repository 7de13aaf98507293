//! Attacks on a daemon's port: by someone on the path, by a user with a guest's credential, and by a stranger.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use harness::{Cluster, Node, PATIENCE, Plan, wait_until};
use host::{Host, Task};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use transport::{Credential, Error, Link, Message, Pending, Service};

use crate::fixture::{bench, key, launch};

const ATTACKER: u32 = 61_001;
const VICTIM: u32 = 61_002;
const SERVER: Node = Node::Store(0);

fn cluster() -> Cluster {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    launch(Plan::servers(5))
}

/// What a mount gives to any process of that user.
fn guest(cluster: &Cluster, user: u32) -> Credential {
    key(cluster).delegate(user, b"a mount")
}

fn link(address: &str, credential: Credential) -> Link {
    Link::new(&Host::real(), address, Service::Store, credential)
}

/// A request that the port must take in whole before the server can answer that it makes no sense.
fn request(bytes: usize) -> Message {
    static ZEROS: [u8; 4 << 20] = [0; 4 << 20];
    Message { head: Bytes::new(), bulk: vec![Bytes::from_static(&ZEROS[..bytes])] }
}

/// A real link, whose first call is under way, and the two sockets of someone between it and the server.
struct Intercepted {
    link: Link,
    call: Pending,
    caller: TcpStream,
    server: TcpStream,
}

async fn intercept(address: &str, credential: Credential, first: Message) -> Intercepted {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = link(&listener.local_addr().unwrap().to_string(), credential);
    let call = link.call(first);
    let caller = listener.accept().await.unwrap().0;
    Intercepted { link, call, caller, server: TcpStream::connect(address).await.unwrap() }
}

/// What one end has just sent, in one write.
async fn receive(from: &mut TcpStream) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(1 << 16);
    let _end_or_reset = timeout(PATIENCE, from.read_buf(&mut bytes)).await.unwrap();
    bytes
}

async fn pass_on(from: &mut TcpStream, to: &mut TcpStream) -> Vec<u8> {
    let bytes = receive(from).await;
    to.write_all(&bytes).await.unwrap();
    bytes
}

/// Relays until the call has ended.
async fn finish(call: Pending, caller: &mut TcpStream, server: &mut TcpStream) -> Result<Message, Error> {
    tokio::select! {
        reply = call => reply,
        _ = copy_bidirectional(caller, server) => panic!("the server hung up"),
    }
}

#[tokio::test]
async fn whoever_relays_a_handshake_cannot_make_a_request_on_that_connection() {
    let cluster = cluster();
    let attacks: [fn(Vec<u8>) -> Vec<u8>; 3] = [
        |frame| frame.repeat(2),
        |frame| {
            [&frame[..frame.len() - 50], &[!frame[frame.len() - 50]], &frame[frame.len() - 49..]].concat()
        },
        |frame| vec![0; frame.len()],
    ];
    for (attack, genuine_frames) in attacks.into_iter().zip([1, 0, 0]) {
        let Intercepted { link, call, mut caller, mut server } =
            intercept(&cluster.address(SERVER), key(&cluster).into(), request(100)).await;
        finish(call, &mut caller, &mut server).await.unwrap();

        let _call = link.call(request(100));
        let frame = receive(&mut caller).await;
        let forged = attack(frame.clone());
        let (genuine, forged) = forged.split_at(genuine_frames * frame.len());
        if !genuine.is_empty() {
            server.write_all(genuine).await.unwrap();
            assert_ne!(receive(&mut server).await, b"", "a frame that is passed on unchanged is answered");
        }
        server.write_all(forged).await.unwrap();
        assert_eq!(
            receive(&mut server).await,
            b"",
            "the server answered a frame that its caller did not send"
        );
    }
    // The server closes a connection first, and then logs why.
    let logged = || cluster.log(SERVER).matches("damaged or forged").count();
    wait_until("the log to name each attack", || Ok(logged() >= attacks.len())).unwrap();
    assert_eq!(logged(), attacks.len());
}

#[tokio::test]
async fn a_recorded_connection_cannot_be_played_again() {
    let cluster = cluster();
    let address = cluster.address(SERVER);
    let Intercepted { call: _call, mut caller, mut server, .. } =
        intercept(&address, key(&cluster).into(), request(100)).await;
    let hello = pass_on(&mut caller, &mut server).await;
    pass_on(&mut server, &mut caller).await;
    let rest = receive(&mut caller).await;

    let mut again = TcpStream::connect(&address).await.unwrap();
    again.write_all(&hello).await.unwrap();
    assert_ne!(receive(&mut again).await, b"");
    again.write_all(&rest).await.unwrap();
    assert_eq!(receive(&mut again).await, b"");
}

/// Begins a large request as the attacker, and then sends this many bytes of it every tenth of a second.
async fn drip(cluster: &Cluster, node: Node, bytes: u64) -> Task<()> {
    let Intercepted { call, mut caller, mut server, .. } =
        intercept(&cluster.address(node), guest(cluster, ATTACKER), request(4 << 20)).await;
    pass_on(&mut caller, &mut server).await;
    pass_on(&mut server, &mut caller).await;
    copy(&mut (&mut caller).take(1000), &mut server).await.unwrap();
    Host::real().spawn(async move {
        let ((mut from_caller, mut to_caller), (mut from_server, mut to_server)) = (caller.split(), server.split());
        let requests = async {
            while let Ok(1..) = copy(&mut (&mut from_caller).take(bytes), &mut to_server).await {
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! { _ = call => {}, () = requests => {}, _ = copy(&mut from_server, &mut to_caller) => {} }
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_who_sends_slowly_holds_up_nobody_else() {
    let cluster = cluster();
    // Fast enough not to be dropped. Each request would take a quarter of an hour.
    let servers = || (0..5).map(Node::Store);
    let _drips = join_all(servers().flat_map(|node| [node; 36]).map(|node| drip(&cluster, node, 400))).await;

    for node in servers() {
        let call = link(&cluster.address(node), guest(&cluster, VICTIM)).call(request(4 << 20));
        timeout(PATIENCE, call).await.expect("another user's request is let in").unwrap();
    }
    bench(&cluster, "--ranks 4 --slab 8MiB");
    assert!(!cluster.log(SERVER).contains("dropped a connection"), "the attack ended too soon");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_connection_that_drips_is_dropped_and_its_user_is_named() {
    let cluster = cluster();
    timeout(PATIENCE, drip(&cluster, SERVER, 2).await).await.expect("the server hangs up");
    let names_user = |line: &str| line.contains("middle of a request") && line.contains("user=61001");
    wait_until("the log to name the user", || Ok(cluster.log(SERVER).lines().any(names_user))).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_with_too_many_connections_is_told_so_and_others_still_connect() {
    let cluster = cluster();
    let address = cluster.address(SERVER);
    let connect = async |credential| {
        let link = link(&address, credential);
        link.call(request(0)).await.map(|_| link)
    };
    let mut held = Vec::new();
    let refusal = loop {
        // Credentials from many mounts count as one user's.
        let credential = key(&cluster).delegate(ATTACKER, &held.len().to_le_bytes());
        let batch = join_all((0..32).map(|_| connect(credential.clone()))).await;
        if let Some(refusal) = batch.iter().find_map(|outcome| outcome.as_ref().err()).cloned() {
            held.extend(batch);
            break refusal;
        }
        held.extend(batch);
        assert!(held.len() <= 8192, "there is no limit");
    };
    assert_eq!(refusal, Error::TooManyConnections { address: address.clone() });
    assert!(held.len() > 2 * 512, "a job of 512 ranks fits, with two links each");
    assert!(cluster.log(SERVER).contains("user=61001"));

    connect(guest(&cluster, VICTIM)).await.unwrap();
    connect(key(&cluster).into()).await.unwrap();
    drop(held);
    let given_back = async { while connect(guest(&cluster, ATTACKER)).await.is_err() {} };
    timeout(PATIENCE, given_back).await.expect("closed connections no longer count");
}

/// Opens more silent connections from this address than a port keeps, and waits until it has closed the first.
async fn flood(from: &str, address: &str) -> Vec<TcpStream> {
    let (from, to): (SocketAddr, SocketAddr) = (from.parse().unwrap(), address.parse().unwrap());
    let connect = async || {
        let socket = TcpSocket::new_v4()?;
        socket.bind(from)?;
        socket.connect(to).await
    };
    let mut first = connect().await.unwrap();
    let strangers = try_join_all((0..1500).map(|_| connect())).await.unwrap();
    assert_eq!(receive(&mut first).await, b"");
    strangers
}

#[tokio::test]
async fn a_flood_of_strangers_does_not_push_out_a_handshake_under_way() {
    let cluster = cluster();
    let address = cluster.address(SERVER);

    // From another machine, even before the hello has come.
    let Intercepted { call, mut caller, mut server, .. } =
        intercept(&address, key(&cluster).into(), request(0)).await;
    let strangers = flood("127.0.0.77:0", &address).await;
    finish(call, &mut caller, &mut server).await.unwrap();
    drop(strangers);

    // From the caller's own machine, once the hello has come.
    let Intercepted { call, mut caller, mut server, .. } =
        intercept(&address, key(&cluster).into(), request(0)).await;
    pass_on(&mut caller, &mut server).await;
    pass_on(&mut server, &mut caller).await;
    let _strangers = flood(&format!("{}:0", server.local_addr().unwrap().ip()), &address).await;
    finish(call, &mut caller, &mut server).await.unwrap();
}

#[tokio::test]
async fn a_stranger_cannot_fill_the_log_or_hide_other_lines() {
    const ATTEMPTS: usize = 3000;
    let cluster = cluster();
    let address = cluster.address(SERVER);
    for _ in 0..ATTEMPTS {
        let mut stranger = TcpStream::connect(&address).await.unwrap();
        stranger.write_all(b"0123456789").await.unwrap();
        assert_eq!(receive(&mut stranger).await, b"");
    }
    let logged = || cluster.log(SERVER).matches("does not speak our protocol").count();
    assert!(logged() < ATTEMPTS / 5, "{} lines", logged());

    let dropped = || -> usize {
        let count = |line: &str| line.split_once("dropped=")?.1.split(' ').next()?.parse::<usize>().ok();
        cluster.log(SERVER).lines().filter(|line| line.contains("transport")).filter_map(count).sum()
    };
    wait_until("the log to count what it dropped", || Ok(logged() + dropped() == ATTEMPTS)).unwrap();
    cluster.stop(SERVER).unwrap();
    assert!(cluster.log(SERVER).contains("stopping on SIGTERM"));
}
