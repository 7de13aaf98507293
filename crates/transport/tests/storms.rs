//! Handshakes with a server that has stopped for a while, in simulated time.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use host::Task;
use simhost::{Tracing, World};
use stripeline_transport::{ClusterKey, Endpoint, Link, Message, Responder, Service, serve};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

struct Obliging;

impl Endpoint for Obliging {
    fn receive(self: Arc<Self>, _: Message, responder: Responder) {
        responder.send(Message::default());
    }
}

fn key() -> ClusterKey {
    ClusterKey::from_bytes([1; 32])
}

async fn start_server(world: &World) -> Task {
    let services: Vec<(_, Arc<dyn Endpoint>)> = vec![(Service::Store, Arc::new(Obliging))];
    serve(&world.node("server").boot(), "server:1", key(), services).await.expect("the port is free")
}

#[test]
fn a_server_does_not_answer_the_hello_of_a_caller_that_has_left() {
    let run = simhost::run(0, Tracing::Off, async |world| {
        let (_port, client) = (start_server(&world).await, world.node("client").boot());
        let mut recorder = client.listen("client:1").await.unwrap();
        let call = Link::new(&client, "client:1", Service::Store, key().into()).call(Message::default());
        let (mut recorded, mut hello) = (recorder.accept().await.unwrap(), Vec::new());
        sleep(SECOND).await;
        drop(call);
        recorded.reader.read_to_end(&mut hello).await.unwrap();

        for has_left in [false, true] {
            world.node("server").pause();
            let mut stream = client.connect("server:1").await.unwrap();
            stream.writer.write_all(&hello).await.unwrap();
            if has_left {
                stream.writer.shutdown().await.unwrap();
            }
            sleep(SECOND).await;
            world.node("server").resume();
            assert_eq!(stream.reader.read_u8().await.is_ok(), !has_left);
        }
    });
    run.outcome.unwrap();
}

#[test]
fn many_slow_handshakes_are_kept_and_not_begun_again() {
    let run = simhost::run(0, Tracing::Off, async |world| {
        let (_port, client) = (start_server(&world).await, world.node("client").boot());
        let links =
            Vec::from_iter((0..100).map(|_| Link::new(&client, "server:1", Service::Store, key().into())));
        let insist = async |link: &Link| {
            while link.call(Message::default()).await.is_err() {
                sleep(SECOND / 10).await;
            }
        };
        let mut calls = std::pin::pin!(join_all(links.iter().map(insist)));
        world.node("server").pause();
        assert!(timeout(25 * SECOND, &mut calls).await.is_err());
        world.node("server").resume();
        calls.await;
        let dials = world.count_dials(&world.node("client"));
        assert!(dials <= 100 + 12 + 25, "{dials} dials");
    });
    run.outcome.unwrap();
}
