//! An address may come to lead to another server, by a stale name or a reused port. Its answers must not count.

use stripeline_fuzz::{Site, connect, simulate};
use tokio::io::copy;

/// Takes over the machine at one address, and passes every connection on to another.
async fn alias(site: &Site, address: &str, target: String) {
    let host = site.world.node(machine(address)).boot();
    let mut port = host.listen(address).await.expect("the port is free");
    host.clone().detach(async move {
        while let Ok(mut near) = port.accept().await {
            let Ok(mut far) = host.connect(&target).await else { continue };
            host.detach(async move {
                let (up, down) =
                    (copy(&mut near.reader, &mut far.writer), copy(&mut far.reader, &mut near.writer));
                drop(tokio::try_join!(biased; up, down));
            });
        }
    });
}

fn machine(address: &str) -> &str {
    address.trim_end_matches(":1")
}

#[test]
fn a_server_behind_two_addresses_counts_once() {
    simulate(async |world| {
        let site = Site::new(world).await;
        let (file, group) = (site.bystander.file(), site.group());
        // The first two that a reader of the first byte asks.
        let rotation = usize::from(file.layout().piece_at(0).chunk.rotation);
        let [first, second] = [0, 1].map(|column| group.members[(column + rotation) % 4].address.clone());
        let reader = connect(&site.world.node("reader").boot()).await.expect("it connects");
        let reader = reader.open(file.id()).await.expect("it opens");

        // One member misses the write, and the writer dies before it marks it.
        let straggler = site.world.node(machine(&first));
        site.world.cut(&site.world.node("client"), &straggler);
        file.write(0, b"N").await.expect("three members take it");
        site.world.node("client").power_off();
        alias(&site, &second, first).await;
        assert_eq!(reader.file().read(0, 1).await.expect("three members are left"), b"N"[..]);
    });
}
