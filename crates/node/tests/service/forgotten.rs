//! What happens to the files that were made, deleted or changed after the backup from which the metadata is restored.

use client::namespace::{Access, OpenOptions, Striping};
use client::{Client, Error, Handle, MetaLink};
use protocol::cluster::AddCode;
use tokio::time::sleep;

use crate::checks::check;
use crate::restores::{download_backup, recover_on_m0};
use crate::site::{Site, scenario, seconds};
use crate::voters::{await_health, everyone};

/// A cluster whose default code is 2+2.
pub async fn cluster(site: &mut Site, servers: u32) -> MetaLink {
    site.start(&format!("m0 {}", Vec::from_iter((0..servers).map(|it| format!("s{it}"))).join(" "))).await;
    let link = site.link("m0").with_deadline(None);
    link.format(servers, "2+2".parse().ok(), |_| {}).await.unwrap();
    await_health(&link).await;
    link
}

pub async fn add_second_code(link: &MetaLink) {
    link.call(AddCode(second_code())).await.unwrap().unwrap();
    await_health(link).await;
}

pub fn second_code() -> layout::Code {
    "3+2".parse().unwrap()
}

/// Restores a backup, and waits until the leases from before have lapsed.
pub async fn go_back(site: &mut Site, link: &MetaLink, backup: &[u8]) {
    recover_on_m0(site, backup).await;
    site.start(&everyone(site).join(" ")).await;
    await_health(link).await;
    sleep(seconds(60)).await;
}

pub async fn save(client: &Client, path: &str, bytes: &[u8]) -> Handle {
    save_striped(client, path, Striping::default(), bytes).await
}

pub async fn save_striped(client: &Client, path: &str, striping: Striping, bytes: &[u8]) -> Handle {
    let file = client.create_path(path, OpenOptions { striping, ..Default::default() }).await.unwrap();
    file.write_all(0, bytes).await.unwrap();
    file
}

pub async fn load(client: &Client, path: &str) -> client::Result<Vec<u8>> {
    Ok(client.open_for(client.resolve(path).await?, Access::READ).await?.read(0, 100).await?.into())
}

#[test]
fn a_descriptor_of_a_forgotten_file_cannot_change_it_once_it_is_in_lost_and_found() {
    scenario(async |site| {
        let link = cluster(site, 4).await;
        let (backup, job) = (download_backup(&link).await, site.client("job").await);
        let file = save(&job, "state", b"first").await;
        go_back(site, &link, &backup).await;
        let linked = check(site).await.linked;
        assert!(matches!(file.write_all(0, b"later").await, Err(Error::Stale)));
        let emptying = client::namespace::Changes { size: Some(0), ..Default::default() };
        assert!(matches!(file.set_attributes(emptying).await, Err(Error::Stale)));

        job.open_path(&linked[0]).await.unwrap().write_all(5, b" again").await.unwrap();
        assert_eq!(load(&site.client("other").await, &linked[0]).await.unwrap(), b"first again");
    });
}
