//! What one client writes, the next read on any client sees, and the metadata service has no part in it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use client::namespace::OpenOptions;
use futures::FutureExt;
use futures::future::BoxFuture;
use harness::{Cluster, Node, Plan};
use host::{Disk, Host, Listener, Machine, Stream};
use protocol::meta::Counters;

use crate::fixture::{connect, launch, meta_link};

fn open_on_both_mounts(cluster: &Cluster) -> [File; 2] {
    [0, 1].map(|mount| {
        let path = cluster.home(Node::Mount(mount)).join("shared");
        File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
    })
}

fn read(file: &File, offset: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    file.read_exact_at(&mut bytes, offset).unwrap();
    bytes
}

#[test]
fn a_mounted_write_is_seen_by_the_next_read_on_another_mount() {
    let cluster = launch(Plan::servers(7).mounts(2));
    let files = open_on_both_mounts(&cluster);
    let mut expected = Vec::new();
    // Each write covers bytes that both mounts have just read, and grows the file too.
    for turn in 0..100 {
        let (writer, reader) = (&files[turn % 2], &files[1 - turn % 2]);
        let (offset, bytes) = (turn * 1009, [turn as u8 + 1; 5000]);
        writer.write_all_at(&bytes, offset as u64).unwrap();
        expected.truncate(offset);
        expected.extend(bytes);
        assert!(read(reader, 0, expected.len()) == expected, "turn {turn}");
        assert_eq!(reader.metadata().unwrap().len(), expected.len() as u64);
        assert!(read(writer, 0, expected.len()) == expected, "turn {turn}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_write_wins_even_when_its_clock_is_an_hour_behind() {
    let cluster = launch(Plan::servers(7));
    let punctual = connect(&cluster, &Host::real()).await;
    let late = connect(&cluster, &Host::new(Arc::new(AnHourBehind(Host::real())))).await;
    let first = punctual.create_path("file", OpenOptions::default()).await.unwrap();
    for turn in 0..10 {
        // Opened afresh and beforehand, it has learnt nothing of the other's versions.
        let second = late.open_path("file").await.unwrap();
        first.write_all(0, &[2 * turn; 30_000]).await.unwrap();
        second.write_all(10_000, &[2 * turn + 1; 10_000]).await.unwrap();
        let expected = [[2 * turn; 10_000], [2 * turn + 1; 10_000], [2 * turn; 10_000]].concat();
        for reader in [&first, &second] {
            assert!(reader.read(0, 40_000).await.unwrap() == expected, "turn {turn}");
        }
    }
}

/// The requests that go on whatever clients do.
const TIMED_REQUESTS: [&str; 4] = ["Heartbeat", "RenewLease", "Volunteer", "Counters"];

async fn requests_served(cluster: &Cluster) -> BTreeMap<String, u64> {
    let mut counters = meta_link(cluster).call(Counters).await.unwrap();
    counters.retain(|kind, _| !TIMED_REQUESTS.contains(&kind.as_str()));
    // Each of the two opens is reported a moment after it, for the atime.
    assert!(counters.remove("NoteReads") <= Some(2));
    counters
}

#[tokio::test]
async fn mounted_reads_writes_and_fsync_ask_nothing_of_the_metadata_service() {
    let cluster = launch(Plan::servers(12).mounts(2));
    let before_opening = requests_served(&cluster).await;
    let [writer, reader] = open_on_both_mounts(&cluster);
    let exercise = |first: u64, syncs: bool| {
        for (turn, offset) in (first..).step_by(3_000_017).take(30).enumerate() {
            let bytes = vec![turn as u8; 100_003];
            writer.write_all_at(&bytes, offset).unwrap();
            assert!(read(&reader, offset, bytes.len()) == bytes);
            if syncs {
                writer.sync_all().unwrap();
            }
        }
    };
    let before = requests_served(&cluster).await;
    assert_ne!(before, before_opening, "the counters count opens");
    exercise(0, true);
    assert_eq!(requests_served(&cluster).await, before);
    cluster.kill(Node::Store(11)).unwrap();
    exercise(25_000, false);
    assert_eq!(requests_served(&cluster).await, before, "with a server down, and no fsync");
    exercise(50_000, true);
    let mut degraded = requests_served(&cluster).await;
    assert!(degraded.remove("RaiseFloors") <= Some(30), "one at most for each fsync");
    assert_eq!(degraded, before, "with a server down");
}

/// This machine, with a slow clock.
struct AnHourBehind(Host);

impl Machine for AnHourBehind {
    fn wall_clock(&self) -> SystemTime {
        SystemTime::now() - Duration::from_secs(3600)
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(job);
    }

    fn random(&self) -> u64 {
        self.0.random()
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Stream>> {
        let (host, address) = (self.0.clone(), address.to_owned());
        async move { host.connect(&address).await }.boxed()
    }

    fn listen(&self, _: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        unreachable!("a client does not listen")
    }

    fn open_disk(&self, _: &Path) -> io::Result<Arc<dyn Disk>> {
        unreachable!("a client has no disk")
    }
}
