//! A request's items are a few bytes each, and what a server spends on each is far more.

use protocol::store::{Announce, Answer, Envelope, Measure, Refusal, Request};
use protocol::{Fact, wire};
use stripeline_fuzz::{Site, key, simulate};
use transport::{Link, Message, Service};

#[test]
fn a_request_with_too_many_items_is_refused_as_a_whole() {
    simulate(async |world| {
        let site = Site::new(world).await;
        let (group, file) = (site.group(), site.scratch.id());
        let link = Link::new(&site.host, &group.members[0].address, Service::Store, key().into());
        let measure = Measure { file, groups: vec![group.at(); 1_000_000] };
        let announce = Announce(vec![(group.at(), file, Fact::Spilled); 500_000]);
        for body in [Request::from(measure), announce.into()] {
            let request = Envelope { to: group.members[0].server, body };
            let reply = link.call(Message::new(wire::encode(&request))).await.expect("it answers");
            assert!(matches!(wire::decode::<Answer<()>>(&reply.head), Ok(Err(Refusal::Invalid(_)))));
        }
        site.check_bystander().await;
    });
}
