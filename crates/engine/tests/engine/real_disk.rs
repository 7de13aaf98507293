//! What only a real file system and real threads can show.

use bytes::Bytes;
use host::Host;
use stripeline_engine::{Engine, Error, Options};

use crate::model::FILES;

fn payload(key: u16) -> Bytes {
    (0..usize::from(key) * 7).map(|index| (index % 251) as u8 ^ key as u8).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn blobs_of_concurrent_writers_are_read_back_in_any_part() {
    let (host, directory) = (Host::real(), tempfile::tempdir().unwrap());
    let engine = Engine::open(&host, directory.path(), Options::tiny()).await.unwrap();
    let write = async |engine: Engine, keys| {
        for key in keys {
            engine.room().await;
            let blob = engine.lock().append_blob(payload(key)).unwrap();
            engine.lock().put(FILES, &key, &blob);
            assert_eq!(engine.read_blob(blob, 0..usize::MAX).await.unwrap(), payload(key));
        }
    };
    let writers = (0..16).map(|writer| tokio::spawn(write(engine.clone(), writer * 100..(writer + 1) * 100)));
    futures::future::try_join_all(writers).await.unwrap();
    engine.scrub().await.unwrap();
    engine.close().await.unwrap();

    let engine = Engine::open(&host, directory.path(), Options::default()).await.unwrap();
    for key in 0..1600 {
        let blob = engine.lock().get(FILES, &key).unwrap().unwrap();
        let part = blob.len() / 3..blob.len() / 2;
        assert_eq!(engine.read_blob(blob, part.clone()).await.unwrap(), payload(key).slice(part));
    }
}

#[tokio::test]
async fn a_directory_has_one_owner_until_it_is_closed() {
    let (host, directory) = (Host::real(), tempfile::tempdir().unwrap());
    let open = || Engine::open(&host, directory.path(), Options::tiny());
    let first = open().await.unwrap();
    assert!(matches!(open().await, Err(Error::InUse(_))));
    assert!(matches!(Engine::wipe(&host, directory.path()).await, Err(Error::InUse(_))));
    first.close().await.unwrap();
    open().await.unwrap();
    assert!(matches!(first.lock().append_blob(payload(1)), Err(Error::Closed)));
}
