//! Bad input gets a clear error. No daemon crashes, and nothing is lost.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use bytes::Bytes;
use harness::{Cluster, Node, Plan};
use host::Host;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use transport::{Link, Message, Service};

use crate::fixture::{BINARY, Kept, Running, assert_refused, command, key, launch};

/// A cluster with a checkpoint in it, on which something bad is to be tried.
struct Target {
    cluster: Cluster,
    kept: Kept,
}

impl Target {
    fn new() -> Target {
        let cluster = launch(Plan::servers(5));
        Target { kept: Kept::write(&cluster, "--ranks 4 --slab 1MiB+13"), cluster }
    }

    /// A daemon at an address that the cluster does not use.
    fn intruder(&self, verb: &str, dir: &Path) -> Command {
        let mut daemon =
            command(&self.cluster, &format!("{verb} --listen {}", self.cluster.address(Node::Store(9))));
        daemon.arg("--dir").arg(dir);
        daemon
    }

    fn assert_unharmed(&self) {
        self.cluster.check_alive().unwrap();
        self.cluster.up().unwrap();
        assert_eq!(self.cluster.status().unwrap()["servers"].as_array().unwrap().len(), 5);
        self.kept.verify(&self.cluster);
    }
}

const DAEMONS: [(Node, &str); 2] = [(Node::Meta(0), "meta"), (Node::Store(0), "store")];

/// Every file under a directory, with its bytes.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let within = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => BTreeMap::from([(path, bytes)]),
        Err(_) => contents(&path),
    };
    paths.flat_map(within).collect()
}

#[test]
fn a_wrong_key_is_refused() {
    let target = Target::new();
    let (wrong, empty) = (target.cluster.dir().join("wrong"), target.cluster.dir().join("empty"));
    target.cluster.run(&["keygen", wrong.to_str().unwrap()]).unwrap();
    fs::create_dir(&empty).unwrap();
    let commands =
        ["status", "format --servers 5", "bench checkpoint", &format!("mount {}", empty.display())];
    for mut command in commands.map(|words| command(&target.cluster, words)) {
        assert_refused(command.arg("--key").arg(&wrong), 1, "different cluster key");
    }
    // A daemon says so, and keeps trying. Were it to exit, one node with the wrong key could end others as they start.
    let log = target.cluster.dir().join("intruder.log");
    let mut server = target.intruder("store", &empty);
    let complaints = |log: String| log.matches("different cluster key").count();
    let earlier = complaints(target.cluster.log(Node::Meta(0)));
    let mut server = Running::logging_to(server.arg("--key").arg(&wrong), &log);
    harness::wait_until("both ends to complain, and the server to try again", || {
        let refusals = complaints(target.cluster.log(Node::Meta(0))) - earlier;
        Ok(complaints(fs::read_to_string(&log).unwrap()) > 0 && refusals > 1)
    })
    .unwrap();
    target.assert_unharmed();
    assert!(server.is_running());
}

#[test]
fn a_second_format_is_refused() {
    let target = Target::new();
    assert_refused(&mut command(&target.cluster, "format --servers 5"), 1, "already formatted");
    // Even with a blank metadata node, for the storage servers still belong to the file system.
    target.cluster.wipe(Node::Meta(0)).unwrap();
    target.cluster.start(Node::Meta(0)).unwrap();
    assert_refused(&mut command(&target.cluster, "format --servers 5"), 1, "already formatted");
    target.assert_unharmed();
}

#[test]
fn a_directory_that_is_in_use_is_refused() {
    let target = Target::new();
    for (node, verb) in DAEMONS {
        assert_refused(&mut target.intruder(verb, &target.cluster.home(node)), 1, "in use");
    }
    target.assert_unharmed();
}

#[test]
fn a_directory_of_another_cluster_is_refused() {
    let (target, owner) = (Target::new(), Target::new());
    // The keys differ too, but that must not be all that protects them.
    owner.cluster.kill_all(owner.cluster.plan().daemons()).unwrap();
    fs::copy(target.cluster.key_file(), owner.cluster.key_file()).unwrap();
    for (node, verb) in DAEMONS {
        assert_refused(&mut target.intruder(verb, &owner.cluster.home(node)), 1, "belongs to");
    }
    target.assert_unharmed();
    owner.assert_unharmed();
}

#[test]
fn a_directory_of_an_older_or_a_newer_format_is_refused_and_left_alone() {
    let target = Target::new();
    for ((node, verb), version) in DAEMONS.into_iter().flat_map(|daemon| [(daemon, 1), (daemon, 99)]) {
        target.cluster.stop(node).unwrap();
        let home = target.cluster.home(node);
        let mut formats = contents(&home);
        formats.retain(|path, _| path.ends_with("format"));
        formats.iter().for_each(|(path, bytes)| fs::write(path, with_version(bytes, version)).unwrap());
        let before = contents(&home);
        assert_refused(&mut target.intruder(verb, &home), 1, &format!("is in format {version}"));
        assert!(contents(&home) == before);
        formats.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        target.cluster.up().unwrap();
    }
    target.assert_unharmed();
}

/// An engine's `format` file is its magic, its version, more, and a checksum.
fn with_version(format: &[u8], version: u32) -> Vec<u8> {
    let body = [&format[..8], &version.to_be_bytes(), &format[12..format.len() - 4]].concat();
    [&body[..], &crc_fast::crc32_iscsi(&body).to_be_bytes()].concat()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_and_oversized_messages_harm_no_daemon() {
    let target = Target::new();
    for node in target.cluster.plan().daemons() {
        let address = target.cluster.address(node);
        let mut stranger = TcpStream::connect(&address).await.unwrap();
        stranger.write_all(b"GET / HTTP/1.1\r\nHost: a-confused-monitor\r\n\r\n").await.unwrap();
        assert_hangs_up(stranger).await;

        let mut member = authenticated(&target.cluster, &address).await;
        member.write_all(&[0xff; 64]).await.unwrap();
        assert_hangs_up(member).await;

        for service in [Service::Store, Service::Meta, Service::Raft] {
            let link = Link::new(&Host::real(), &address, service, key(&target.cluster).into());
            // Each begins as some request might, and goes on with lengths of many exabytes.
            for junk in (0..40).map(|kind| [&[kind][..], &[0xff; 200]].concat()).chain([Vec::new()]) {
                let message = Message { head: junk.into(), bulk: vec![Bytes::from_static(b"bulk")] };
                let _answer_or_refusal = timeout(harness::PATIENCE, link.call(message)).await.unwrap();
            }
        }
    }
    target.assert_unharmed();
}

async fn assert_hangs_up(mut stream: TcpStream) {
    let _end_or_reset = timeout(harness::PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap();
}

/// A bare socket that has proved the key, by relaying a real link's handshake.
async fn authenticated(cluster: &Cluster, address: &str) -> TcpStream {
    const HELLO: usize = 79;
    const ANSWER: usize = 60;
    const PROOF: usize = 16;
    async fn relay<const N: usize>(from: &mut TcpStream, to: &mut TcpStream) {
        let mut bytes = [0; N];
        timeout(harness::PATIENCE, from.read_exact(&mut bytes)).await.unwrap().unwrap();
        to.write_all(&bytes).await.unwrap();
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let link = Link::new(
        &Host::real(),
        &listener.local_addr().unwrap().to_string(),
        Service::Meta,
        key(cluster).into(),
    );
    let _call = link.call(Message::new(Bytes::new()));
    let (mut caller, mut server) =
        (listener.accept().await.unwrap().0, TcpStream::connect(address).await.unwrap());
    relay::<HELLO>(&mut caller, &mut server).await;
    relay::<ANSWER>(&mut server, &mut caller).await;
    relay::<PROOF>(&mut caller, &mut server).await;
    server
}

#[test]
fn an_impossible_code_is_refused_and_the_daemons_can_still_be_formatted() {
    let cluster = Cluster::scratch(BINARY, Plan { domains: Some(4), ..Plan::servers(6) }).unwrap();
    cluster.plan().daemons().for_each(|node| cluster.start(node).unwrap());
    for (flags, status, words) in [
        ("--servers 6 --code 1+1", 2, "not a usable code"),
        ("--servers 6 --code fast", 2, "not a code"),
        ("--servers 6 --code 8+2", 2, "needs at least 10"),
        ("--servers 3", 2, "at least 4"),
        ("--servers 6 --code 3+2", 1, "domains"),
    ] {
        assert_refused(&mut command(&cluster, &format!("format {flags}")), status, words);
    }
    cluster.up().unwrap();
}

#[test]
fn three_failure_domains_are_too_few_whatever_the_code() {
    let cluster = Cluster::scratch(BINARY, Plan { domains: Some(3), ..Plan::servers(4) }).unwrap();
    cluster.plan().daemons().for_each(|node| cluster.start(node).unwrap());
    assert_refused(&mut command(&cluster, "format --servers 4 --code 2+1"), 1, "at least 4 failure domains");
}

#[test]
fn three_copies_are_refused_for_new_data() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    for line in [
        "format --servers 4 --code 1+2",
        "code set 1+2",
        "code set 4+2 --first-chunk 1+2",
        "code add 1+2",
        "setstripe . --code 1+2",
    ] {
        assert_refused(&mut command(&cluster, line), 2, "1+2 is no longer offered");
    }
}

#[test]
fn mistakes_in_flags_keys_and_config_files_say_what_to_do() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    let refuse = |words: &str, status, error| {
        assert_refused(command(&cluster, words).current_dir(cluster.dir()), status, error);
    };
    let write = |name: &str, text: &str, mode| {
        fs::write(cluster.dir().join(name), text).unwrap();
        fs::set_permissions(cluster.dir().join(name), Permissions::from_mode(mode)).unwrap();
    };
    let key = fs::read_to_string(cluster.key_file()).unwrap();
    write("public", &key, 0o644);
    write("prose", "not a key", 0o600);
    write("typo.toml", "key = 'key'\nmetas = []", 0o644);
    write("empty.toml", "", 0o644);

    refuse("status --key public", 1, "chmod 600 public");
    refuse("status --key prose", 1, "stripeline keygen");
    refuse("status --key logs", 1, "is a directory");
    write("marked", &format!("\u{feff}{key}"), 0o600);
    refuse("status --key marked --timeout 0", 1, "cannot reach");
    refuse("setstripe new/ --count 4", 1, "there is no directory new/");
    refuse("status --key missing", 1, "no key file missing; copy it from another node");
    refuse("status --config typo.toml", 2, "typo.toml, line 2: unknown field `metas`");
    refuse("status --config empty.toml", 2, "give --meta");
    refuse("status --jsno", 2, "a similar argument exists: '--json'; see --help");
    refuse("store --dir d", 2, "not provided: --listen <HOST:PORT>; see --help");
    refuse("status --meta mds1", 2, "HOST:PORT");
    refuse("store --dir d --listen 0.0.0.0:7400", 2, "give --advertise");
    refuse("bench checkpoint --slab huge", 2, "write a size");
    refuse("bench checkpoint --call 0", 2, "a call must be");
    write("logs/precious", "", 0o644);
    refuse("local up --servers 4 --dir logs", 1, "neither empty nor a local cluster");
    refuse("keygen key", 1, "exists");
    assert_eq!(fs::read_to_string(cluster.key_file()).unwrap(), key);
}

#[test]
fn a_new_key_has_file_data_encrypted_unless_that_is_turned_off() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    let encrypts = |name: &str, flags: &[&str]| {
        let file = cluster.dir().join(name);
        cluster.run(&[&["keygen", file.to_str().unwrap()], flags].concat()).unwrap();
        fs::read_to_string(file).unwrap().lines().any(|line| line == "encrypt-data")
    };
    assert!(encrypts("plain", &[]) && encrypts("asked", &["--encrypt-data"]));
    assert!(!encrypts("clear", &["--no-encrypt-data"]));
}

#[test]
fn end_run_refuses_what_would_end_nothing_or_the_wrong_job() {
    let cases = [
        ("", &[][..], 2, "--earlier|--job <ID>|--name <NAME>"),
        ("--earlier --job 7", &[], 2, "cannot be used with"),
        ("--earlier", &[], 2, "needs SLURM_JOB_ID"),
        (
            "--earlier",
            &[("SLURM_JOB_ID", "7"), ("SLURM_RESTART_COUNT", "x")],
            2,
            "SLURM_RESTART_COUNT is \"x\"",
        ),
        ("--job 7_3", &[], 2, "for an array's task"),
        ("--job 7", &[], 2, "give --cluster"),
        ("--job 7 --cluster ocean --user no-such-user", &[], 2, "no-such-user"),
        ("--name=", &[], 2, "cannot be empty"),
        ("--name a", &[("SLURM_JOB_ID", "7")], 2, "no effect in a Slurm job"),
        ("--job 7 --cluster ocean", &[], 1, "Stripeline mount"),
    ];
    for (flags, variables, status, complaint) in cases {
        let mut command = Command::new(BINARY);
        command
            .env_clear()
            .envs(variables.iter().copied())
            .args(["end-run", "/"])
            .args(flags.split_whitespace());
        assert_refused(&mut command, status, complaint);
    }
}
