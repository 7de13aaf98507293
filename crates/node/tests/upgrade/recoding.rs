//! Files move to another code whole or not at all, and lose no write. Each test starts from a cluster of four at 1+2.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use client::{Client, Error};
use cue::Cue;
use layout::Code;
use protocol::FileId;
use protocol::cluster::{AddCode, CodeError, GetStatus, RemoveCode, SetCode};
use protocol::namespace::{
    Changes, Cookie, Credentials, Kind, LEASE_TIME, MAX_PAGE, OpenOptions, Place, ROOT, Recode, Refusal,
    SetTime, Striping, Time, XattrMode,
};
use tokio::time::{sleep, timeout};

use crate::archive::{Archive, await_health, scenario};

fn code(k: u8, m: u8) -> Code {
    Code::new(k.into(), m.into()).unwrap()
}

fn with_both_codes(test: impl AsyncFnOnce(&Archive, Client)) {
    scenario("1+2-stopped", async |old| {
        old.start(&old.hosts).await;
        let client = old.client("client").await;
        await_health(&client).await;
        client.meta().call(SetCode { code: code(2, 2), first_code: None }).await.unwrap().unwrap();
        test(old, client).await;
    });
}

/// The order for the file with these names.
async fn order(client: &Client, paths: &[&str]) -> Recode {
    let mut names = Vec::new();
    for path in paths {
        let (parent, name) = client.resolve_parent(path).await.unwrap();
        names.push(Place::new(parent, name));
    }
    Recode { id: client.resolve(paths[0]).await.unwrap(), names, code: code(2, 2) }
}

const LARGE: [&str; 2] = ["/kept/large", "/kept/deep/link"];

async fn code_of(client: &Client, path: &str) -> Code {
    client.contents(client.resolve(path).await.unwrap()).await.unwrap().unwrap().layout.code
}

async fn recode_everything(client: &Client) {
    let (mut files, mut directories) = (BTreeMap::<FileId, Vec<Place>>::new(), vec![ROOT]);
    while let Some(id) = directories.pop() {
        assert!(!client.recode(Recode { id, names: Vec::new(), code: code(2, 2) }, |_| {}).await.unwrap());
        for entry in client.readdir(id, Cookie::DOT_DOT, MAX_PAGE).await.unwrap() {
            match entry.kind {
                Kind::Directory => directories.push(entry.id),
                Kind::File => files.entry(entry.id).or_default().push(Place::new(id, &entry.name)),
                _ => {}
            }
        }
    }
    for (id, names) in files {
        assert!(client.recode(Recode { id, names, code: code(2, 2) }, |_| {}).await.unwrap());
    }
}

async fn remove(client: &Client, code: Code) -> Result<(), CodeError> {
    client.meta().call(RemoveCode(code)).await.unwrap()
}

#[test]
fn a_cluster_of_four_leaves_three_copies_for_good() {
    with_both_codes(async |old, client| {
        let three_copies = Striping { code: Some(code(1, 2)), ..Striping::default() };
        let small = client.resolve("/kept/small").await.unwrap();
        client.set_default_striping(small, three_copies).await.unwrap();
        assert_eq!(remove(&client, code(2, 2)).await, Err(CodeError::IsDefault(code(2, 2))));
        assert!(matches!(remove(&client, code(1, 2)).await, Err(CodeError::InUse { .. })));
        sleep(Duration::from_secs(30)).await;
        let before = client.statfs().await.unwrap();

        recode_everything(&client).await;
        assert_eq!(remove(&client, code(1, 2)).await, Ok(()));
        old.assert_all_is_there(&client).await;
        assert_eq!(client.statfs().await.unwrap().files, before.files);
        assert!(!client.recode(order(&client, &LARGE).await, |_| {}).await.unwrap());
        let refused = client.set_default_striping(small, three_copies).await;
        assert!(matches!(refused, Err(Error::Refused(Refusal::BadStriping(_)))));

        // The holes of the large file stay holes, and the old fragments are freed.
        sleep(Duration::from_secs(120)).await;
        assert!(client.meta().call(GetStatus).await.unwrap().space().used < 4 << 20);
        old.hosts.iter().for_each(|host| old.world.node(host).power_off());
        old.start(&old.hosts).await;
        await_health(&client).await;
        assert_eq!(client.meta().call(GetStatus).await.unwrap().groups_by_code, [(code(2, 2), 4)]);
        assert_eq!(old.world.count_rare(Cue::ServiceReminded), 0);

        client.meta().call(AddCode(code(1, 2))).await.unwrap().unwrap();
        client.set_default_striping(small, three_copies).await.unwrap();
        client
            .create_path("/kept/small/again", OpenOptions::default())
            .await
            .unwrap()
            .write(0, b"x")
            .await
            .unwrap();
        await_health(&client).await;
    });
}

#[test]
fn a_code_is_not_removed_under_a_file_that_is_being_made() {
    with_both_codes(async |old, client| {
        let (other, mut outcomes) = (old.client("other").await, BTreeSet::new());
        let options = OpenOptions {
            striping: Striping { code: Some(code(3, 1)), ..Striping::default() },
            ..OpenOptions::default()
        };
        for delay in 0..40 {
            client.meta().call(AddCode(code(3, 1))).await.unwrap().unwrap();
            let create = async {
                sleep(Duration::from_millis(delay)).await;
                other.create_path("/new", options).await
            };
            let (removed, created) = tokio::join!(biased; remove(&client, code(3, 1)), create);
            assert!(removed.is_ok() != created.is_ok(), "after {delay} ms");
            outcomes.insert(removed.map_err(|error| matches!(error, CodeError::InUse { .. })));
            if created.map(drop).is_ok() {
                other.remove_path("/new").await.unwrap();
                sleep(Duration::from_secs(6)).await;
            }
            await_health(&client).await;
        }
        assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(false)), "{outcomes:?}");
    });
}

/// What another node does during the copy, at each millisecond of it in turn.
fn beside_a_copy(
    change: impl AsyncFn(&Client, FileId) -> client::Result<()>,
    check: impl AsyncFn(&Client, FileId),
) {
    with_both_codes(async |old, client| {
        let (other, mut outcomes) = (old.client("other").await, [0; 2]);
        let three_copies = Striping { code: Some(code(1, 2)), ..Striping::default() };
        for delay in 0.. {
            let path = format!("/file-{delay}");
            let file = client
                .create_path(&path, OpenOptions { striping: three_copies, ..OpenOptions::default() })
                .await;
            file.unwrap().write(0, b"first").await.unwrap();
            sleep(Duration::from_secs(1)).await;
            let order = order(&client, &[&path]).await;
            let original = order.id;
            let meanwhile = async {
                sleep(Duration::from_millis(delay)).await;
                let mut was_late = false;
                // As the kernel does after ESTALE.
                while let Err(error) =
                    change(&other, if was_late { other.resolve(&path).await.unwrap() } else { original })
                        .await
                {
                    assert!(!std::mem::replace(&mut was_late, true), "{error}");
                    assert!(matches!(error, Error::Stale | Error::Refused(Refusal::NotFound)), "{error}");
                }
                was_late
            };
            let (moved, was_late) = tokio::join!(biased; client.recode(order, |_| {}), meanwhile);
            assert!(matches!(moved, Ok(true) | Err(Error::Refused(Refusal::InUse))), "{moved:?}");
            check(&client, client.resolve(&path).await.unwrap()).await;
            outcomes[usize::from(was_late)] += 1;
            if outcomes[1] == 5 {
                break;
            }
        }
        assert!(outcomes[0] > 5, "{outcomes:?}");
    });
}

async fn read(client: &Client, id: FileId) -> Vec<u8> {
    client.open(id).await.unwrap().read(0, 100).await.unwrap().into()
}

#[test]
fn a_write_during_the_copy_is_kept() {
    beside_a_copy(
        async |other, id| other.open(id).await?.write(0, b"later").await,
        async |client, id| assert_eq!(read(client, id).await, b"later"),
    );
}

/// The service may hear of both the open and the close before the copy ends.
#[test]
fn a_write_that_is_over_before_the_swap_is_kept() {
    with_both_codes(async |old, client| {
        let (other, order) = (old.client("other").await, order(&client, &LARGE).await);
        let has_begun = AtomicBool::new(false);
        let copy = client.recode(order.clone(), |_| has_begun.store(true, Relaxed));
        let mut copy = std::pin::pin!(copy);
        while !has_begun.load(Relaxed) {
            assert!(timeout(Duration::from_millis(1), &mut copy).await.is_err());
        }
        other.open(order.id).await.unwrap().write(0, b"later").await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert!(matches!(copy.await, Err(Error::Refused(Refusal::InUse))));
        assert_eq!(read(&client, client.resolve(LARGE[0]).await.unwrap()).await[..5], *b"later");
    });
}

/// The writer's node was frozen past its lease, and does not know that yet.
#[test]
fn a_writer_whose_lease_has_lapsed_gets_an_error_and_not_a_lost_write() {
    with_both_codes(async |old, client| {
        let (sleeper, order) = (old.client("sleeper").await, order(&client, &LARGE).await);
        let file = sleeper.open(order.id).await.unwrap();
        let has_begun = AtomicBool::new(false);
        let mut copy = std::pin::pin!(client.recode(order, |_| has_begun.store(true, Relaxed)));
        let begin = async {
            sleep(LEASE_TIME * 2).await;
            while !has_begun.load(Relaxed) {
                assert!(timeout(Duration::from_millis(1), &mut copy).await.is_err());
            }
        };
        old.world.node("sleeper").freeze(begin).await;
        assert!(matches!(file.write(0, b"later").await, Err(Error::Fenced)));
        assert!(matches!(copy.await, Ok(true) | Err(Error::Refused(Refusal::InUse))));
        old.assert_all_is_there(&client).await;
    });
}

/// A copy spends its first seconds in limbo, where a file with no name can still be opened.
#[test]
fn a_file_that_is_moved_twice_at_once_leaves_no_inode_that_a_late_open_could_write_to() {
    with_both_codes(async |_, client| {
        for code in [code(2, 2), code(1, 2)] {
            let order = Recode { code, ..order(&client, &["/kept/cut"]).await };
            let original = order.id;
            assert!(client.recode(order, |_| {}).await.unwrap());
            assert!(matches!(client.open(original).await, Err(Error::Refused(Refusal::NotFound))));
        }
    });
}

#[test]
fn a_truncate_during_the_copy_is_kept() {
    beside_a_copy(
        async |other, id| other.truncate(id, 2).await,
        async |client, id| assert_eq!(read(client, id).await, b"fi"),
    );
}

#[test]
fn a_time_that_is_set_during_the_copy_is_kept() {
    const THEN: Time = Time { seconds: 1000, nanos: 1 };
    let changes = Changes { mtime: Some(SetTime::At(THEN)), mode: Some(0o604), ..Changes::default() };
    beside_a_copy(
        async |other, id| other.set_attributes(id, changes).await.map(drop),
        async |client, id| {
            assert_eq!(client.stat(id).await.map(|it| (it.mtime, it.mode)).unwrap(), (THEN, 0o604))
        },
    );
}

#[test]
fn an_attribute_that_is_set_during_the_copy_is_kept() {
    beside_a_copy(
        async |other, id| other.set_xattr(id, b"user.new", b"value", XattrMode::Any).await,
        async |client, id| assert_eq!(client.get_xattr(id, b"user.new").await.unwrap(), b"value"),
    );
}

#[test]
fn a_node_that_dies_at_any_moment_of_a_copy_leaves_the_file_whole_and_no_litter() {
    with_both_codes(async |old, client| {
        sleep(Duration::from_secs(30)).await;
        let files = client.statfs().await.unwrap().files;
        let expected = std::fs::read(old.path("expected/cut")).unwrap();
        let mut deaths = 0;
        while code_of(&client, "/kept/cut").await != code(2, 2) {
            let (doomed, order) = (old.client("doomed").await, order(&client, &["/kept/cut"]).await);
            let mut copy = Box::pin(doomed.recode(order, |_| {}));
            drop(timeout(Duration::from_millis(2 * deaths), &mut copy).await);
            old.world.node("doomed").power_off();
            let file = client.open_path("/kept/cut").await.unwrap();
            assert!(file.read(0, 1 << 16).await.unwrap() == expected);
            drop((file, copy));
            sleep(Duration::from_secs(1)).await;
            deaths += 1;
        }
        assert!(deaths > 5);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(client.statfs().await.unwrap().files, files);
        old.assert_all_is_there(&client).await;
    });
}

#[test]
fn an_open_file_another_users_file_and_one_with_other_names_are_refused() {
    with_both_codes(async |_, client| {
        let refusal = async |client: &Client, order| match client.recode(order, |_| {}).await {
            Err(Error::Refused(refusal)) => refusal,
            other => panic!("{other:?}"),
        };
        let both = order(&client, &LARGE).await;
        for names in [&[LARGE[0]][..], &[LARGE[0]; 2], &[LARGE[0], "/kept/cut"]] {
            assert_eq!(refusal(&client, order(&client, names).await).await, Refusal::OtherNames);
        }
        let user = client.as_user(Credentials::new(1234, 1234, []));
        assert_eq!(refusal(&user, both.clone()).await, Refusal::NotPermitted);
        assert!(user.recode(order(&client, &["/kept/shared/own"]).await, |_| {}).await.unwrap());
        let _open = client.open(both.id).await.unwrap();
        assert_eq!(refusal(&client, both).await, Refusal::InUse);
    });
}
