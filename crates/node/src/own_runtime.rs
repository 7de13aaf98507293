//! Keeps a storage server's share of the metadata service off the thread that serves fragments.
//!
//! A voter applies every command, and a storage server that leads also answers every question. On one runtime, a busy
//! namespace would slow down the reads and writes of all the files that have a fragment on a voter.

use std::sync::Arc;

use futures::future::BoxFuture;
use host::Host;
use transport::{Caller, Handler, Message, Progress};

/// Has `handler` answer on the runtime of `host`, instead of on the port's.
pub(crate) fn handle_on(host: &Host, handler: Arc<dyn Handler>) -> Arc<dyn Handler> {
    Arc::new(Forwarder { host: host.clone(), handler })
}

struct Forwarder {
    host: Host,
    handler: Arc<dyn Handler>,
}

impl Handler for Forwarder {
    fn handle(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Message> {
        Box::pin(self.host.spawn(self.handler.clone().handle(caller, request)))
    }

    fn start(self: Arc<Self>, caller: &Arc<Caller>, request: Message) -> BoxFuture<'static, Progress> {
        let started = self.host.spawn(self.handler.clone().start(caller, request));
        Box::pin(async move {
            match started.await {
                Progress::Parked(reply) => Progress::Parked(Box::pin(self.host.spawn(reply))),
                replied => replied,
            }
        })
    }
}
