//! A user who blocks the mount's looks at her own processes holds up nobody else.

use std::fs;
use std::io::{PipeWriter, Write};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use harness::{Cluster, Node, wait_until};
use tempfile::TempDir;

use super::{launch_for_users, on_both, shell, succeed};
use crate::fixture::Running;

const ATTACKER: u32 = 61_001;
const VICTIM: u32 = 61_002;
const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted/hostile_callers.c");

struct Attack {
    _process: Running,
    stdin: PipeWriter,
    workshop: TempDir,
}

impl Attack {
    fn start(cluster: &Cluster, kind: &str, files: &[&Path]) -> Attack {
        let workshop = TempDir::new().unwrap();
        fs::set_permissions(&workshop, PermissionsExt::from_mode(0o755)).unwrap();
        let program = workshop.path().join("program");
        succeed(Command::new("cc").args(["-O", "-pthread", SOURCE, "-o"]).arg(&program));

        let [home, _] = on_both(cluster, "attacker");
        fs::create_dir(&home).unwrap();
        chown(&home, Some(ATTACKER), None).unwrap();
        let (reader, stdin) = std::io::pipe().unwrap();
        let mut command = Command::new(program);
        command.arg(kind).arg(home).args(files).stdin(reader).uid(ATTACKER).gid(ATTACKER);
        Attack { _process: Running::logging_to(&mut command, &workshop.path().join("log")), stdin, workshop }
    }

    fn await_word(&self, word: &str) {
        let log = || fs::read_to_string(self.workshop.path().join("log")).unwrap();
        let said = wait_until(word, || Ok(log().contains(word)));
        assert!(said.is_ok(), "the attacker never said {word:?}, only {:?}", log());
    }
}

/// A write, a truncate, a seek to the end and a `stat`, which between them need every kind of look.
fn assert_victim_is_served(cluster: &Cluster) {
    let [file, _] = on_both(cluster, "victim");
    let script = r#"echo abcdef > "$1"; truncate -s 3 "$1"; tail -c 1 "$1"; stat -c %s "$1""#;
    let ended = Running::start(shell(script, &[&file]).uid(VICTIM).gid(VICTIM)).finish();
    assert_eq!(ended.stdout, "c3\n", "{ended:?}");
}

fn launch() -> Cluster {
    let cluster = launch_for_users();
    fs::set_permissions(&cluster.mount_points()[0], PermissionsExt::from_mode(0o1777)).unwrap();
    cluster
}

#[test]
fn a_seek_that_names_a_busy_epoll_descriptor_blocks_nobody() {
    let cluster = launch();
    let attack = Attack::start(&cluster, "epoll", &[]);
    attack.await_word("done");
    assert_victim_is_served(&cluster);
}

/// The second mount, once it is paused, stands for a FUSE server of the attacker's own.
#[test]
fn paths_in_memory_that_never_arrives_block_nobody() {
    struct Paused<'a>(&'a Cluster);
    impl Drop for Paused<'_> {
        fn drop(&mut self) {
            self.0.resume(Node::Mount(1));
        }
    }

    let cluster = launch();
    let [_, mapped] = on_both(&cluster, "mapped");
    fs::write(&mapped, [1; 100]).unwrap();
    let mut attack = Attack::start(&cluster, "memory", &[&mapped]);
    attack.await_word("mapped");
    cluster.pause(Node::Mount(1)).unwrap();
    let _paused = Paused(&cluster);
    attack.stdin.write_all(b"!").unwrap();
    attack.await_word("done");
    assert_victim_is_served(&cluster);
}
