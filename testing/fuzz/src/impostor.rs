//! Forged replies to voters. Some nodes give way to impostors, whom the rest ask for votes and send entries and
//! snapshots. One of the rest may restart, and ask what it has forgotten.

use std::sync::Arc;

use futures::future::{BoxFuture, pending};
use parking_lot::Mutex;
use transport::{Caller, Handler, Message, Service};

use crate::site::{self, NAMES, address, key, show};
use crate::{Site, Tape, simulate};

pub(crate) fn answer(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        site.describe_voters(tape).await;
        let (replaced, restarted) = (tape.pick(&[1, 2, 4, 3, 6, 15, 30]), tape.below(2 * NAMES.len()));
        let (impostor, mut ports) = (Arc::new(Impostor(Mutex::new(std::mem::take(tape)))), Vec::new());
        for (nth, name) in NAMES.into_iter().enumerate() {
            let node = site.world.node(name);
            if replaced >> nth & 1 == 1 {
                node.kill();
                let services = vec![(Service::Raft, impostor.clone() as Arc<dyn transport::Endpoint>)];
                ports.push(transport::serve(&node.boot(), &address(name), key(), services).await);
            } else if nth == restarted {
                node.kill();
                site::start(&site.world, name).await.expect("its disk is sound");
            }
        }
        site.linger().await;
    });
}

struct Impostor(Mutex<Tape>);

impl Handler for Impostor {
    fn handle(self: Arc<Self>, _: &Arc<Caller>, letter: Message) -> BoxFuture<'static, Message> {
        let tape = &mut *self.0.lock();
        if tape.is_spent() {
            return Box::pin(pending());
        }
        let reply = consensus::forge_reply(&letter.head, tape.forger()).unwrap_or_default();
        show(&reply);
        Box::pin(async { Message::new(reply) })
    }
}
