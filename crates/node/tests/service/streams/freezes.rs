//! A holder that is frozen with its clock, and so accepts a write after its claim has been taken.

use client::Error;
use client::namespace::{Credentials, RaiseBar};
use tokio::time::timeout;

use super::*;

/// A virtual machine buffers half a MiB, and is frozen while `meanwhile` runs on its file. It then accepts one more write.
/// Returns the outcome of its sync.
async fn sync_after_a_freeze(
    site: &Site,
    other: &Client,
    meanwhile: impl AsyncFnOnce(&Handle),
) -> client::Result<()> {
    // Its calls run on its own machine, whose timers stop with it.
    let (machine, key) = (site.world.node("virtual"), site.key.clone());
    let (host, (has_buffered, buffered)) = (machine.boot(), tokio::sync::oneshot::channel());
    let holder = host.clone().spawn(async move {
        let options = Options { trusts_clocks: false, ..write_behind() };
        let client = Client::connect(&host, &["m0:1".into()], key, options).await.unwrap();
        let file = open(&client).await;
        buffer(&file, 0..MIB / 2).await;
        sleep(seconds(1)).await;
        has_buffered.send(()).unwrap();
        sleep(seconds(1) / 1000).await;
        assert_eq!(write(&file, 0, MIB / 2..MIB / 2 + CALL, CALL).await, 1);
        file.sync().await
    });
    let rival = open(other).await;
    buffered.await.unwrap();
    // Otherwise the rival's notice would be waiting for it at the thaw.
    let daemons = site.nodes.keys().map(|name| site.world.node(name));
    daemons.clone().for_each(|daemon| site.world.cut(&daemon, &machine));
    machine.freeze(meanwhile(&rival)).await;
    sleep(seconds(1) / 10).await;
    daemons.for_each(|daemon| site.world.mend(&daemon, &machine));
    holder.await
}

#[test]
fn a_frozen_holder_that_accepts_a_write_beneath_a_rivals_fails_its_sync() {
    for (rival_at, is_synced) in [(MIB / 2, false), (MIB / 4, true)] {
        with_two_clients(async |site, _, other| {
            let write = async |rival: &Handle| rival.write(rival_at, b"earlier").await.unwrap();
            let outcome = sync_after_a_freeze(site, &other, write).await;
            assert!(matches!(outcome, Ok(()) | Err(Error::ClaimOvertaken(_))), "{outcome:?}");
            assert_eq!(outcome.is_ok(), is_synced);
        });
    }
}

/// The bar is raised by hand, as for a caller that dies while its commit is on the way.
#[test]
fn a_frozen_holder_that_accepts_a_write_beneath_a_bar_fails_its_sync() {
    with_two_clients(async |site, _, other| {
        let raise = async |rival: &Handle| {
            let raise = RaiseBar {
                id: rival.id(),
                size: 0,
                caller: Credentials::ROOT,
                open_for_writing: true,
                lease: None,
                missed: 0,
                has_fenced: true,
                shortens_by: None,
            };
            while other.meta().call(raise.clone()).await.unwrap().unwrap().is_none() {}
        };
        let outcome = sync_after_a_freeze(site, &other, raise).await;
        assert!(matches!(outcome, Err(Error::ClaimOvertaken(_))), "{outcome:?}");
    });
}

#[test]
fn a_frozen_holder_that_accepts_a_write_beneath_a_dead_writers_intent_fails_its_sync() {
    with_two_clients(async |site, _, other| {
        let (machine, daemons) = (site.world.node("other"), site.nodes.keys().map(|it| site.world.node(it)));
        let write = async |rival: &Handle| {
            // The members acknowledge its first round once the holder's sessions have lapsed. Its record is then held up.
            let hold_up_record = async {
                sleep(seconds(1) / 2).await;
                daemons.for_each(|daemon| site.world.cut(&machine, &daemon));
            };
            let write = client::without_offers(timeout(seconds(4), rival.write(MIB / 2, b"earlier")));
            assert!(futures::join!(write, hold_up_record).0.is_err());
        };
        let outcome = sync_after_a_freeze(site, &other, write).await;
        assert!(matches!(outcome, Err(Error::ClaimOvertaken(_))), "{outcome:?}");
    });
}
