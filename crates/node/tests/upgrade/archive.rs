//! A cluster that the last release wrote (see `format9/make`), put on simulated machines.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use client::Client;
use host::Access;
use protocol::FileId;
use protocol::cluster::GetStatus;
use protocol::namespace::{Cookie, Kind, MAX_PAGE};
use protocol::status::Health;
use simhost::{Node, Tracing, World};
use stripeline_node::{Config, Daemon, Error, Tuning};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use transport::ClusterKey;

pub const DIRECTORY: &str = "/node";
/// The metadata node's host.
pub const META: &str = "127.0.0.1";

pub struct Archive {
    unpacked: TempDir,
    pub world: World,
    /// The metadata node, and then the storage servers.
    pub hosts: Vec<String>,
}

/// An archive's directories, one for each host.
pub fn unpack(name: &str) -> TempDir {
    let (unpacked, path) = (TempDir::new().unwrap(), format!("tests/upgrade/format9/{name}.tar.xz"));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(path);
    let status = Command::new("tar").arg("-xf").arg(path).arg("-C").arg(unpacked.path()).status();
    assert!(status.unwrap().success());
    unpacked
}

/// Runs a scenario on the disks in this archive. No node has been started yet. Set `TRACE` to watch it.
pub fn scenario(name: &str, test: impl AsyncFnOnce(&Archive)) {
    let unpacked = unpack(name);
    let tracing = if std::env::var_os("TRACE").is_some() { Tracing::Debug } else { Tracing::Off };
    let run = simhost::run(0, tracing, async |world| {
        let hosts = (1..).map(|number| format!("127.0.0.{number}"));
        let hosts = hosts.take_while(|host| unpacked.path().join(host).exists()).collect();
        let archive = Archive { unpacked, world, hosts };
        for host in &archive.hosts {
            copy_in(&archive.path(host), &archive.world.node(host), DIRECTORY.as_ref());
        }
        timeout(Duration::from_secs(3600), test(&archive)).await.expect("the scenario got stuck");
    });
    run.outcome.expect("the scenario ran to its end");
}

fn copy_in(from: &Path, node: &Node, to: &Path) {
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        if entry.path().is_dir() {
            copy_in(&entry.path(), node, &to.join(entry.file_name()));
            continue;
        }
        let (bytes, disk) = (fs::read(entry.path()).unwrap(), node.boot().open_disk(to).unwrap());
        let file = disk.open(entry.file_name().to_str().unwrap(), Access::Cached).unwrap();
        file.set_length(bytes.len() as u64).unwrap();
        for (offset, block) in (0..).step_by(host::BLOCK).zip(bytes.chunks(host::BLOCK)) {
            if block.iter().any(|&byte| byte != 0) {
                file.write_at(offset, block).unwrap();
            }
        }
        file.sync().and_then(|()| disk.sync()).unwrap();
    }
}

fn address(host: &str) -> String {
    format!("{host}:7400")
}

impl Archive {
    pub fn path(&self, name: &str) -> PathBuf {
        self.unpacked.path().join(name)
    }

    fn key(&self) -> ClusterKey {
        ClusterKey::from_hex(fs::read_to_string(self.path("key")).unwrap().trim()).unwrap()
    }

    /// Starts a node in a process that the caller has booted. It runs until its machine stops.
    pub async fn run(&self, name: &str, host: &host::Host) -> Result<(), Error> {
        let (listen, advertise, meta) = (address(name), address(name), vec![address(META)]);
        let (dir, key, mut tuning) = (DIRECTORY.into(), self.key(), Tuning::default());
        // Simulated disks hold their zeros in memory.
        tuning.voter.engine.ballast_bytes = engine::Options::tiny().ballast_bytes;
        tuning.store.engine.ballast_bytes = engine::Options::tiny().ballast_bytes;
        let config = Config {
            dir,
            anchors: simhost::ANCHORS.into(),
            listen,
            advertise,
            meta,
            key,
            build: "test".into(),
            tuning,
        };
        let mut daemon = match name {
            META => Daemon::metadata(host, config).await?,
            _ => Daemon::storage(host, config, None).await?,
        };
        host.detach(async move { drop(daemon.failed().await) });
        Ok(())
    }

    pub async fn start(&self, hosts: &[String]) {
        for name in hosts {
            self.run(name, &self.world.node(name).boot()).await.unwrap();
        }
    }

    pub async fn client(&self, machine: &str) -> Client {
        let (host, known) =
            (self.world.node(machine).boot(), Vec::from_iter(self.hosts.iter().map(|it| address(it))));
        Client::connect(&host, &known, self.key(), client::Options::default()).await.unwrap()
    }

    /// Compares every name, attribute and byte with what the old release was given.
    pub async fn assert_all_is_there(&self, client: &Client) {
        let (mut listing, mut directories) =
            (Vec::new(), vec![(String::new(), client.resolve("/kept").await.unwrap())]);
        while let Some((prefix, directory)) = directories.pop() {
            for (entry, it) in client.readdir_plus(directory, Cookie::DOT_DOT, MAX_PAGE).await.unwrap() {
                let path = format!("{prefix}{}", String::from_utf8(entry.name).unwrap());
                let (kind, target) = match it.kind {
                    Kind::Directory => ('d', Vec::new()),
                    Kind::Symlink => ('l', client.readlink(it.id).await.unwrap()),
                    Kind::File => ('f', Vec::new()),
                    _ => ('p', Vec::new()),
                };
                let (mtime, target) = (it.mtime, String::from_utf8(target).unwrap());
                listing.push(format!(
                    "{path} {kind} {:o} {} {} {} {}.{:09}0 {target}\n",
                    it.mode, it.uid, it.gid, it.links, mtime.seconds, mtime.nanos
                ));
                match it.kind {
                    Kind::Directory => directories.push((path + "/", it.id)),
                    Kind::File => self.assert_bytes(client, it.id, &path).await,
                    _ => {}
                }
            }
        }
        listing.sort();
        assert_eq!(listing.concat(), fs::read_to_string(self.path("listing")).unwrap());
        let large = client.resolve("/kept/large").await.unwrap();
        assert_eq!(client.list_xattrs(large).await.unwrap(), [b"user.run"]);
        assert_eq!(client.get_xattr(large, b"user.run").await.unwrap(), b"7");
        assert_eq!(client.resolve("/kept/deep/link").await.unwrap(), large);
    }

    async fn assert_bytes(&self, client: &Client, id: FileId, path: &str) {
        let expected = fs::read(self.path("expected").join(path)).unwrap();
        let found = client.open(id).await.unwrap().read(0, expected.len() + 1).await.unwrap();
        assert!(found == expected, "{path} differs");
    }
}

pub async fn await_health(client: &Client) {
    while !client.meta().call(GetStatus).await.is_ok_and(|status| status.health == Health::Ok) {
        sleep(Duration::from_secs(1)).await;
    }
}
