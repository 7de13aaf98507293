//! Requests that cost their sender a few bytes, and could cost a server far more.

use bytes::Bytes;
use layout::Stripe;
use protocol::store::{
    Announce, Answer, Envelope, Lookup, Measure, Priority, Refusal, Request, Write, WriteMode,
};
use protocol::wire::{self, Call};
use protocol::{FileEvent, Header, Version};
use stripeline_fuzz::{PILE_LIMIT, Site, contents, key, simulate};
use transport::{Link, Message, Service};

#[test]
fn a_request_with_too_many_items_is_refused_as_a_whole() {
    simulate(async |world| {
        let site = Site::new(world).await;
        let (group, file) = (site.group(), site.scratch.id());
        let link = Link::new(&site.host, &group.members[0].address, Service::Store, key().into());
        let measure = Measure::size(file, vec![group.at(); 1_000_000]);
        let announce =
            Announce(vec![(group.at(), file, FileEvent::Widened(layout::Width::All)); 200_000], false);
        for body in [Request::from(measure), announce.into()] {
            let request = Envelope { to: group.members[0].server, user: 0, mount: None, body };
            let reply = link.call(Message::new(wire::encode(&request))).await.expect("it answers");
            assert!(matches!(wire::decode::<Answer<()>>(&reply.head), Ok(Err(Refusal::Invalid(_)))));
        }
        site.check_bystander().await;
    });
}

#[test]
fn a_pile_of_unfinished_writes_is_settled_and_never_sent() {
    simulate(async |world| {
        let site = Site::new(world).await;
        let (group, file, size) = (site.group(), site.scratch.id(), contents().len() as u64);
        let piece = site.scratch.file().layout().pieces(size..size + 1).next().expect("a byte is a piece");
        let stripe = Stripe { code: group.code, chunk: piece.chunk, range: piece.range.clone(), salt: 0 };
        for counter in 1..=PILE_LIMIT as u64 + 1 {
            let (version, epoch, time) =
                (Version { counter, ..Version::default() }, group.epoch, Default::default());
            let header = Header {
                file,
                user: 0,
                version,
                epoch,
                time,
                stripe: stripe.clone(),
                kind: protocol::RecordKind::Write,
            };
            let write = Write {
                group: group.id,
                header,
                priority: Priority::Client,
                marks: Vec::new(),
                mode: WriteMode::Unconditional,
                token: Some(Default::default()),
                cut: None,
                is_write_back: false,
            };
            ask_one(&site, write, vec![stripe.encode(&[7])[0].clone()]).await.expect("it is stored");
        }

        let (at, columns) = (group.at(), Default::default());
        let lookup = Lookup { at, file, chunk: 0, range: piece.range, columns, floor: None };
        assert!(matches!(ask_one(&site, lookup, Vec::new()).await, Err(Refusal::NotReady)));
        let extents = ask_one(&site, Measure::size(file, vec![at]), Vec::new()).await;
        assert!(matches!(extents.as_deref(), Ok([Err(Refusal::NotReady)])), "{extents:?}");

        site.check_bystander().await;
        site.linger().await;
        assert!(site.scratch.file().read(0, 1 << 16).await.expect("it reads") == contents());
        let extents = ask_one(&site, Measure::size(file, vec![site.group().at()]), Vec::new()).await;
        assert!(matches!(extents.as_deref(), Ok([Ok(extent)]) if extent.beyond.is_empty()), "{extents:?}");
    });
}

/// Asks the group's first member alone.
async fn ask_one<C: Call<Request = Request>>(site: &Site, call: C, bulk: Vec<Bytes>) -> Answer<C::Reply> {
    let member = &site.group().members[0];
    let link = Link::new(&site.host, &member.address, Service::Store, key().into());
    let head = wire::encode(&Envelope { to: member.server, user: 0, mount: None, body: call.into() });
    wire::decode(&link.call(Message { head, bulk }).await.expect("it answers").head).expect("it decodes")
}
