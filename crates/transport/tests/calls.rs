//! Calls over real sockets.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use host::{Host, Task};
use stripeline_transport::{
    Caller, ClusterKey, Credential, Endpoint, Error, Handler, Link, MAX_BULK, Message, ReplySink, Responder,
    Service, serve,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

/// Sends a request back, or a guest its claim.
struct Echo;

impl Handler for Echo {
    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        std::future::ready(caller.claim.clone().map_or(request, Message::new)).boxed()
    }
}

fn key() -> ClusterKey {
    ClusterKey::from_bytes([7; 32])
}

async fn free_port() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a free port");
    let address = listener.local_addr().expect("a bound port").to_string();
    (listener, address)
}

async fn serve_at(address: &str, key: ClusterKey) -> Task {
    let services: Vec<(_, Arc<dyn Endpoint>)> =
        vec![(Service::Store, Arc::new(Echo)), (Service::Raft, Arc::new(Echo))];
    serve(&Host::real(), address, key, services).await.expect("the port is free")
}

async fn server() -> (Task, String) {
    let (_, address) = free_port().await;
    (serve_at(&address, key()).await, address)
}

async fn call(address: &str, service: Service, credential: impl Into<Credential>) -> Result<Message, Error> {
    Link::new(&Host::real(), address, service, credential.into()).call(Message::new("hello")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_calls_of_every_size_get_their_own_replies() {
    echo_every_size(key()).await;
    echo_every_size(key().with_data_encryption(true)).await;
}

async fn echo_every_size(callers_key: ClusterKey) {
    let (_server, address) = server().await;
    let link = Link::new(&Host::real(), &address, Service::Store, callers_key.into());
    let noise: Bytes = (0..MAX_BULK as u32).map(|at| (at.wrapping_mul(2_654_435_761) >> 24) as u8).collect();
    let sizes = (0..2000).map(|n| n * n % 70_001).chain([0, 1, MAX_BULK, 0, 1 << 20, 5]);
    let calls = sizes.enumerate().map(|(n, size)| {
        let (head, bulk) = (noise.slice(n..n + n % 1500), noise.slice(MAX_BULK - size..));
        let reply = link
            .call(Message { head: head.clone(), bulk: vec![bulk.slice(..size / 3), bulk.slice(size / 3..)] });
        reply.map(move |reply| reply.is_ok_and(|reply| reply.head == head && reply.into_bulk() == bulk))
    });
    assert!(join_all(calls).await.into_iter().all(|right| right));
}

#[tokio::test]
async fn a_wrong_key_is_named() {
    let (_server, address) = server().await;
    let outcome = call(&address, Service::Store, ClusterKey::from_bytes([8; 32])).await;
    assert_eq!(outcome, Err(Error::WrongKey { address }));
}

#[tokio::test]
async fn whoever_takes_a_port_and_relays_its_callers_reads_no_bulk() {
    let is_seen = async |service, caller_asks, server_asks| {
        let ((listener, relay), (_, address)) = (free_port().await, free_port().await);
        let _server = serve_at(&address, key().with_data_encryption(server_asks)).await;
        let link = Link::new(&Host::real(), &relay, service, key().with_data_encryption(caller_asks).into());
        let mut call = link.call(Message { head: "head".into(), bulk: vec![vec![b'x'; 5000].into()] });
        let mut ends = [listener.accept().await.unwrap().0, TcpStream::connect(address).await.unwrap()];
        let mut heard = Vec::new();
        loop {
            let ([caller, server], mut up, mut down) = (&mut ends, Vec::new(), Vec::new());
            tokio::select! {
                reply = &mut call => break drop(reply.unwrap()),
                _ = caller.read_buf(&mut up) => server.write_all(&up).await.unwrap(),
                _ = server.read_buf(&mut down) => caller.write_all(&down).await.unwrap(),
            }
            heard.extend([up, down].concat());
        }
        assert!(!heard.windows(4).any(|bytes| bytes == b"head"));
        heard.windows(16).any(|bytes| bytes == [b'x'; 16])
    };
    assert!(!is_seen(Service::Store, false, false).await);
    assert!(!is_seen(Service::Store, true, false).await);
    assert!(!is_seen(Service::Store, false, true).await);
    assert!(!is_seen(Service::Raft, false, false).await);
}

/// Otherwise all file data would be encrypted, at a cost that nobody chose.
#[tokio::test]
async fn the_ends_of_a_direct_connection_see_the_same_route() {
    let (host, (_, address)) = (Host::real(), free_port().await);
    let mut listener = host.listen(&address).await.unwrap();
    assert_eq!(host.connect(&address).await.unwrap().route, listener.accept().await.unwrap().route);
}

#[tokio::test]
async fn a_missing_service_is_named() {
    let (_server, address) = server().await;
    assert_eq!(
        call(&address, Service::Meta, key()).await,
        Err(Error::NoService { address, service: Service::Meta })
    );
}

#[tokio::test]
async fn a_guest_shows_its_claim_and_reaches_only_the_store() {
    let (_server, address) = server().await;
    let guest = key().delegate(9, b"mount");
    assert_eq!(
        call(&address, Service::Store, guest.clone()).await,
        Ok(Message::new(&b"\x09\0\0\0mount"[..]))
    );
    assert!(matches!(call(&address, Service::Raft, guest).await, Err(Error::NoService { .. })));
}

#[tokio::test]
async fn a_caller_names_a_server_of_another_version() {
    let (listener, address) = free_port().await;
    let _server = Host::real().spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(b"STRPLINE\x63\0").await.unwrap();
        socket.read_to_end(&mut Vec::new()).await
    });
    assert!(matches!(call(&address, Service::Store, key()).await, Err(Error::Version { theirs: 99, .. })));
}

#[tokio::test]
async fn a_server_tells_its_version_to_a_caller_of_another() {
    let (_server, address) = server().await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"STRPLINE\x63\0 and a hello of the future").await.unwrap();
    let mut answer = [0; 10];
    socket.read_exact(&mut answer).await.unwrap();
    assert_eq!(answer[..], [&b"STRPLINE"[..], &stripeline_transport::WIRE_VERSION.to_le_bytes()].concat());
}

#[tokio::test]
async fn a_caller_with_a_false_proof_is_not_served() {
    let (_server, address) = server().await;
    let (listener, relay) = free_port().await;
    let _call = Link::new(&Host::real(), &relay, Service::Store, key().into()).call(Message::default());
    let mut hello = [0; 79];
    listener.accept().await.unwrap().0.read_exact(&mut hello).await.unwrap();

    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&hello).await.unwrap();
    let mut answer = [0; 60];
    socket.read_exact(&mut answer).await.unwrap();
    let reflected = &answer[60 - 16..];
    socket.write_all(reflected).await.unwrap();
    assert_eq!(socket.read(&mut answer).await.unwrap(), 0);
}

#[tokio::test]
async fn an_oversized_request_is_refused_before_it_is_sent() {
    let link = Link::new(&Host::real(), "127.0.0.1:1", Service::Store, key().into());
    let request = Message { head: Bytes::new(), bulk: vec![vec![0; MAX_BULK + 1].into()] };
    assert!(matches!(link.call(request).await, Err(Error::TooLarge { .. })));
}

#[tokio::test]
async fn a_link_works_again_after_its_server_restarts() {
    let (server, address) = server().await;
    let link = Link::new(&Host::real(), &address, Service::Store, key().into());
    link.call(Message::default()).await.unwrap();
    drop(server);
    while !matches!(link.call(Message::default()).await, Err(Error::Unreachable { .. })) {}
    let _server = serve_at(&address, key()).await;
    while link.call(Message::default()).await.is_err() {
        tokio::task::yield_now().await;
    }
}

#[test]
fn a_key_survives_its_text_form() {
    let text = format!("{}\n", key().to_hex());
    assert_eq!(ClusterKey::from_hex(&text).unwrap().mac("a", b"b"), key().mac("a", b"b"));
    assert_eq!(ClusterKey::from_hex(&text).unwrap().to_hex(), text.trim(), "an old key stays as it is");
    assert!(ClusterKey::from_hex("0123").is_err());
    let with_option = format!("{text}encrypt-data");
    assert_eq!(ClusterKey::from_hex(&with_option).unwrap().to_hex(), with_option);
    assert!(ClusterKey::from_hex(&format!("{text}more\n")).is_err());
    assert_ne!(key().mac("a", b"b"), key().mac("ab", b""));
}

#[tokio::test]
async fn a_new_key_asks_for_encryption_and_so_do_its_guests() {
    let new = ClusterKey::generate(&Host::real());
    let guest = |key: ClusterKey| key.delegate(1000, b"a mount");
    assert_eq!(guest(new.clone()), guest(new.clone().with_data_encryption(true)));
    assert_ne!(guest(new.clone()), guest(new.with_data_encryption(false)));
}

/// Hands each request, or each reply, to the test.
struct Relay<T>(UnboundedSender<T>);

impl Endpoint for Relay<(Message, Responder)> {
    fn receive(self: Arc<Self>, request: Message, responder: Responder) {
        drop(self.0.send((request, responder)));
    }
}

impl ReplySink for Relay<(u32, Result<Message, Error>)> {
    fn reply(self: Arc<Self>, tag: u32, reply: Result<Message, Error>) {
        drop(self.0.send((tag, reply)));
    }
}

#[tokio::test]
async fn a_direct_call_is_withdrawn_or_answered_from_any_thread_or_ends_with_its_connection() {
    let ((requests, mut received), (replies, mut answered)) = (unbounded_channel(), unbounded_channel());
    let address = free_port().await.1;
    let _port =
        serve(&Host::real(), &address, key(), vec![(Service::Store, Arc::new(Relay(requests)))]).await;
    let (link, sink) =
        (Link::new(&Host::real(), &address, Service::Store, key().into()), Arc::new(Relay(replies)));
    let mut tickets =
        [0, 1, 2].map(|tag| link.send(Message::new(vec![tag]), sink.clone(), tag.into()).unwrap());
    assert!(tickets[0].withdraw());

    let [(_, first), (request, second)] = [received.recv().await.unwrap(), received.recv().await.unwrap()];
    assert!(!tickets[1].withdraw());
    std::thread::spawn(|| second.send(request));
    assert_eq!(answered.recv().await, Some((2, Ok(Message::new(vec![2])))));
    drop(first);
    assert!(matches!(answered.recv().await, Some((1, Err(Error::Lost { .. })))));
}
