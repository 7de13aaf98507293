//! A mapping's pages are written back while other nodes change the file.

use client::namespace::{Changes, LEASE_TIME, OpenOptions};
use client::{Client, Handle};
use futures::future::join;
use tokio::time::sleep;

use crate::site::{Site, await_leader, scenario, seconds};

const OLD: [u8; 100] = [b'.'; 100];

async fn open(client: &Client) -> Handle {
    client.create_path("mapped", OpenOptions::default()).await.unwrap()
}

/// The mapper's client with its file, and another client.
async fn start(site: &mut Site) -> (Client, Handle, Client) {
    await_leader(&site.cluster(5).await, "m0").await;
    let options = client::Options { deadline: seconds(300), ..client::Options::default() };
    let mapper = site.client_with("mapper", options).await;
    let file = open(&mapper).await;
    file.write(0, &OLD).await.unwrap();
    file.sync().await.unwrap();
    (mapper, file, site.client("other").await)
}

/// The page with a store to every so many bytes.
fn stored(stride: usize) -> [u8; 100] {
    std::array::from_fn(|at| if at % stride == 0 { b's' } else { OLD[at] })
}

#[test]
fn a_write_back_never_makes_a_truncated_file_longer() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        for delay in (0..40).map(|step| seconds(1) / 4000 * step * step) {
            file.write(0, &OLD).await.unwrap();
            let cut = other.set_attributes(file.id(), Changes { size: Some(10), ..Changes::default() });
            let write_back = async {
                sleep(delay).await;
                file.write_back(0, &stored(50), Some(&OLD)).await.unwrap();
            };
            join(cut, write_back).await.0.unwrap();
            assert_eq!(file.read(0, 100).await.unwrap(), stored(50)[..10]);
        }
    });
}

/// The mapper reaches the metadata service again before it reaches the storage servers.
#[test]
fn a_merge_that_outlives_its_lease_undoes_no_later_write() {
    scenario(async |site| {
        let (_mapper, file, other) = start(site).await;
        let (mapper, servers) =
            (site.world.node("mapper"), (0..5).map(|nth| site.world.node(&format!("s{nth}"))));
        let meanwhile = async {
            site.world.next_rare("fragments sent to be staged").await;
            servers.clone().for_each(|server| site.world.cut(&mapper, &server));
            site.world.cut(&mapper, &site.world.node("m0"));
            sleep(LEASE_TIME * 2).await;
            site.world.mend(&mapper, &site.world.node("m0"));
            sleep(LEASE_TIME).await;
            let writer = open(&other).await;
            writer.write(1, b"w").await.unwrap();
            writer.sync().await.unwrap();
            servers.clone().for_each(|server| site.world.mend(&mapper, &server));
        };
        let mut page = stored(2);
        join(meanwhile, client::without_offers(file.write_back(0, &page, Some(&OLD)))).await.1.unwrap();
        page[1] = b'w';
        assert_eq!(file.read(0, 100).await.unwrap(), page[..]);
    });
}
