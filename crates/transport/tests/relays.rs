//! A route that passes small packets and drops large ones, as with a wrong MTU, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use host::{Host, Stream};
use simhost::Tracing;
use stripeline_transport::{
    Caller, ClusterKey, Endpoint, Link, Message, Relays, Responder, Service, TunnelPermit, serve,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::time::{Instant, sleep};

/// Answers every call, and relays to any address.
struct Obliging;

impl Endpoint for Obliging {
    fn receive(self: Arc<Self>, _: Message, responder: Responder) {
        responder.send(Message::default());
    }

    fn permit_tunnel(&self, _: &Caller, _: &str) -> Option<Arc<dyn TunnelPermit>> {
        Some(Arc::new(Self))
    }
}

impl TunnelPermit for Obliging {
    fn note_answered(&self) {}
}

/// Stands in front of the server. A connection from the client stops for good at its first large packet.
async fn run_router(host: Host) {
    let mut port = host.listen("router:1").await.expect("the port is free");
    while let Ok(Stream { peer, mut reader, mut writer, .. }) = port.accept().await {
        let mut far = host.connect("server:1").await.expect("the server is up");
        host.detach(async move {
            let requests = async {
                let mut packet = vec![0; 9000];
                while let Ok(length @ 1..) = reader.read(&mut packet).await
                    && (length <= 1500 || peer != "client")
                {
                    drop(far.writer.write_all(&packet[..length]).await);
                }
            };
            drop(futures::join!(requests, copy(&mut far.reader, &mut writer)));
        });
    }
}

#[test]
fn a_link_stays_on_its_relay_if_the_direct_route_passes_only_handshakes() {
    let run = simhost::run(0, Tracing::Off, async |world| {
        let (key, mut ports) = (ClusterKey::from_bytes([1; 32]), Vec::new());
        for name in ["server", "relay"] {
            let services: Vec<(_, Arc<dyn Endpoint>)> = vec![(Service::Store, Arc::new(Obliging))];
            ports.push(
                serve(&world.node(name).boot(), &format!("{name}:1"), key.clone(), services).await.unwrap(),
            );
        }
        let router = world.node("router").boot();
        router.detach(run_router(router.clone()));
        sleep(Duration::from_secs(1)).await;

        let relays: Relays = Arc::new(|| vec!["relay:1".into()]);
        let link = Link::with_relays(
            &world.node("client").boot(),
            "router:1",
            Service::Store,
            key.into(),
            Some(relays),
        );
        let (began, mut failures) = (Instant::now(), Vec::new());
        while began.elapsed() < Duration::from_secs(60) {
            if link.call(Message::new(vec![0; 9000])).await.is_err() {
                failures.push(began.elapsed());
            }
            sleep(Duration::from_millis(100)).await;
        }
        assert!(matches!(failures[..], [_, last] if last < Duration::from_secs(10)), "{failures:?}");
    });
    run.outcome.unwrap();
}

/// Takes a long time over every call.
struct Backlogged;

impl Endpoint for Backlogged {
    fn receive(self: Arc<Self>, _: Message, responder: Responder) {
        responder.later(async |responder| {
            sleep(Duration::from_secs(30)).await;
            responder.send(Message::default());
        });
    }
}

#[test]
fn a_link_keeps_its_connection_and_its_calls_when_a_server_is_only_held_up() {
    let run = simhost::run(0, Tracing::Off, async |world| {
        let (key, mut ports) = (ClusterKey::from_bytes([1; 32]), Vec::new());
        let endpoints: [(_, Arc<dyn Endpoint>); 2] =
            [("server", Arc::new(Backlogged)), ("relay", Arc::new(Obliging))];
        for (name, endpoint) in endpoints {
            let (host, services) = (world.node(name).boot(), vec![(Service::Store, endpoint)]);
            ports.push(serve(&host, &format!("{name}:1"), key.clone(), services).await.unwrap());
        }
        let (client, relays): (_, Relays) =
            (world.node("client").boot(), Arc::new(|| vec!["relay:1".into()]));
        let link = Link::with_relays(&client, "server:1", Service::Store, key.into(), Some(relays));
        let call = link.call(Message::default());
        for _ in 0..2 {
            sleep(Duration::from_millis(2500)).await;
            world.node("server").pause();
            sleep(Duration::from_secs(5)).await;
            world.node("server").resume();
        }
        assert!(call.await.is_ok() && !link.is_relayed());
    });
    run.outcome.unwrap();
}
