//! Storage servers whose disks are in trouble.

use client::namespace::OpenOptions;
use client::{Client, Handle};
use cue::Cue;
use tokio::time::{sleep, timeout};

use crate::site::{scenario, seconds};

const EMFILE: i32 = 24;
const EACCES: i32 = 13;

async fn create(client: &Client, name: &str) -> Handle {
    client.create_path(name, OpenOptions::default()).await.expect("the file opens")
}

#[test]
fn a_segment_that_cannot_be_opened_is_not_called_damaged() {
    for code in [EMFILE, EACCES] {
        scenario(async |site| {
            site.cluster(5).await;
            let file = create(&site.client("a").await, "f").await;
            // It ends a segment, so the next write lies in one that no reader has opened yet.
            file.write(0, &[1; 400_000]).await.unwrap();
            sleep(seconds(5)).await;
            file.write(400_000, &[2; 20_000]).await.unwrap();
            let servers = Vec::from_iter((0..5).map(|nth| site.world.node(&format!("s{nth}"))));
            servers.iter().for_each(|server| server.fail_opens(Some(code)));
            assert!(!matches!(timeout(seconds(1), file.read(400_000, 20_000)).await, Ok(Ok(_))));
            servers.iter().for_each(|server| server.fail_opens(None));
            assert!(file.read(400_000, 20_000).await.unwrap() == [2; 20_000][..]);
            assert_eq!(site.world.count_rare(Cue::UnreadableFragment), 0);
        });
    }
}
