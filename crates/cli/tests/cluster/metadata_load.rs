//! What one user's metadata requests can cost others.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;

use client::Client;
use client::namespace::{Credentials, MAX_DEPTH, MAX_REQUESTS_PER_USER, Permissions, ROOT, RenameMode};
use futures::future::join_all;
use harness::{Cluster, Node, Plan};
use host::Host;
use protocol::FileId;
use protocol::meta::CountersByUser;

use crate::fixture::{connect, launch, meta_link};

const FLOODER: u32 = 61_001;
const VICTIM: u32 = 61_002;
const OPEN_TO_ALL: Permissions = Permissions::new(0o777, 0, 0);

fn as_user(client: &Client, user: u32) -> Client {
    client.as_user(Credentials::new(user, user, []))
}

#[tokio::test]
async fn a_users_create_does_not_wait_behind_anothers_flood_and_the_flooder_is_counted() {
    const NODES: usize = 32;
    const FLOOD: usize = NODES * MAX_REQUESTS_PER_USER;
    let (cluster, host) = (launch(Plan::servers(5)), Host::real());
    let clients = join_all((0..NODES).map(|_| connect(&cluster, &host))).await;
    let directory = clients[0].mkdir(ROOT, b"shared", OPEN_TO_ALL).await.unwrap().id;

    let answered = Cell::new(0);
    let flood = join_all((0..2 * FLOOD).map(async |index| {
        let client = as_user(&clients[index % NODES], FLOODER);
        loop {
            client.unlink(directory, b"absent").await.unwrap_err();
            answered.set(answered.get() + 1);
        }
    }));
    let victim = async {
        let (client, mut overtakers) = (as_user(&clients[0], VICTIM), Vec::new());
        for name in b'a'..=b'k' {
            let before = answered.get();
            client.create(directory, &[name], OPEN_TO_ALL, Default::default()).await.unwrap();
            overtakers.push(answered.get() - before);
        }
        overtakers.sort();
        overtakers
    };
    let overtakers = tokio::select! {
        _ = flood => unreachable!("a flood has no end"),
        overtakers = victim => overtakers,
    };
    assert!(
        overtakers[overtakers.len() / 2] < FLOOD / 4,
        "of the flood, each create waited for {overtakers:?}"
    );

    let counts = meta_link(&cluster).call(CountersByUser).await.unwrap();
    assert!(counts[&FLOODER] >= answered.get() as u64 && counts[&VICTIM] < 100, "{counts:?}");
}

/// Makes directories, each in the last, until the service refuses one. Returns them with the errno.
async fn nest(client: &Client, name: &[u8]) -> (Vec<FileId>, i32) {
    let mut chain = vec![ROOT];
    for _ in 0..2 * MAX_DEPTH {
        match client.mkdir(chain[chain.len() - 1], name, OPEN_TO_ALL).await {
            Ok(made) => chain.push(made.id),
            Err(error) => return (chain, error.errno()),
        }
    }
    (chain, 0)
}

/// The processor time of the storage servers' threads, in ticks, by the threads' name.
fn ticks_by_thread(cluster: &Cluster) -> BTreeMap<String, u64> {
    const FIELDS_BEFORE_USER_TIME: usize = 11;
    let mut ticks = BTreeMap::new();
    for pid in (0..cluster.plan().servers).map(|index| cluster.pid(Node::Store(index)).unwrap()) {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
        for stat in threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat"))) {
            let (name, fields) = stat.split_once('(').unwrap().1.rsplit_once(')').unwrap();
            let time: u64 = fields.split_whitespace().nth(FIELDS_BEFORE_USER_TIME).unwrap().parse().unwrap();
            *ticks.entry(name.to_owned()).or_default() += time;
        }
    }
    ticks
}

#[tokio::test]
async fn directories_have_a_greatest_depth_and_renames_down_there_cost_the_data_threads_little() {
    let cluster = launch(Plan::servers(5));
    let client = connect(&cluster, &Host::real()).await;
    let (chain, errno) = nest(&client, b"d").await;
    assert_eq!((chain.len() - 1, errno), (MAX_DEPTH, libc::ENAMETOOLONG));
    let shallow = client.mkdir(ROOT, b"shallow", OPEN_TO_ALL).await.unwrap();
    let stacked = client.rename(ROOT, b"d", shallow.id, b"d", RenameMode::Replace).await;
    assert_eq!(stacked.unwrap_err().errno(), libc::ENAMETOOLONG);

    let (upper, lower) = (chain[MAX_DEPTH - 2], chain[MAX_DEPTH - 1]);
    let before = ticks_by_thread(&cluster);
    let shake = async |name: u8| {
        client.mkdir(upper, &[name], OPEN_TO_ALL).await.unwrap();
        for (from, to) in [(upper, lower), (lower, upper)].repeat(30) {
            client.rename(from, &[name], to, &[name], RenameMode::Replace).await.unwrap();
        }
    };
    join_all((b'A'..=b'Z').map(shake)).await;
    let after = ticks_by_thread(&cluster);
    let total = |ticks: &BTreeMap<_, u64>| ticks.values().sum::<u64>();
    let voters = |ticks: &BTreeMap<String, u64>| ticks.get("voter").copied().unwrap_or(0);
    assert!(
        2 * (voters(&after) - voters(&before)) > total(&after) - total(&before),
        "{before:?} became {after:?}"
    );
}
