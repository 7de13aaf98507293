//! What any user can make a mount decode: ioctls on an open file, requests on the control channel, and orders for layouts.

use std::time::Duration;

use fuse::Unmounted;
use fuse::striping::Order;
use protocol::guest::{self, LARGE_BUFFER, Question, Right, SMALL_BUFFER, Told};
use protocol::namespace::{Changes, ROOT};
use protocol::wire;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;
use transport::Credential;

use crate::site::show;
use crate::{Site, Tape, simulate};

/// The cluster is whole, so nothing has to be waited for.
const PATIENCE: Duration = Duration::from_secs(10);

pub(crate) fn ask(tape: &mut Tape) {
    simulate(async |world| {
        let site = Site::new(world).await;
        site.describe(tape);
        tape.hint("name", [b'a', b'b', b'.', b'/'].map(u64::from));
        let flags = tape.pick(&[libc::O_RDONLY, libc::O_WRONLY, libc::O_RDWR, libc::O_ACCMODE]);
        for id in [ROOT, site.scratch.id()] {
            let chown = Changes { uid: Some(Unmounted::UID), ..Changes::default() };
            site.client.set_attributes(id, chown).await.expect("root may give it to the user");
        }
        let mount = Unmounted::open(site.client.clone(), site.scratch.id(), flags).await.expect("it opens");
        while !tape.is_spent() {
            if tape.below(8) == 0 {
                let (inode, order) = (tape.pick(&[ROOT, ROOT, site.scratch.id()]), forged::<Order>(tape));
                timeout(PATIENCE, mount.order_stripes(inode, &order)).await.expect("an order is answered");
            } else if tape.below(4) == 0 {
                let input =
                    [&wire::encode(&transport::WIRE_VERSION)[..], &forged::<fuse::control::Message>(tape)]
                        .concat();
                timeout(PATIENCE, mount.control(ROOT, &input)).await.expect("a request is answered");
            } else if let Some(Told::Pass(pass)) = question(&mount, tape).await {
                let terms = pass.capability.terms;
                let only = if terms.right == Right::Read { libc::O_RDONLY } else { libc::O_WRONLY };
                assert!(
                    [only, libc::O_RDWR].contains(&flags) && terms.file == site.scratch.id(),
                    "{terms:?}"
                );
                assert!(pass.credential.key().is_none(), "a guest was given the cluster key");
            }
        }
        site.check_bystander().await;
    });
}

async fn question(mount: &Unmounted, tape: &mut Tape) -> Option<Told<Credential>> {
    let mut input = forged::<Question>(tape);
    input.resize(tape.pick(&[input.len(), 1, SMALL_BUFFER, LARGE_BUFFER]), tape.pick(&[0, 0, 1, 0xff]));
    let command = guest::ioctl(input.len()) ^ u32::from(tape.byte() > 250);
    let told = timeout(PATIENCE, mount.ioctl(command, &input)).await.expect("an ioctl is answered")?;
    assert!(told.len() <= input.len(), "the answer overruns the caller's buffer");
    Some(wire::decode(&told).expect("an answer decodes"))
}

fn forged<T: Serialize + DeserializeOwned>(tape: &mut Tape) -> Vec<u8> {
    let mut bytes = tape.forge::<T>().map_or(Vec::new(), |value| wire::encode(&value).into());
    if tape.below(4) == 0 {
        tape.garble(&mut bytes);
    }
    show(&bytes);
    bytes
}
