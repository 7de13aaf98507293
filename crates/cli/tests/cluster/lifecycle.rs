//! Clusters start in any order, stop when told to, keep their data, and leave nothing behind.

use std::fs;
use std::path::Path;
use std::process::Command;

use harness::{Cluster, Node, Plan, wait_until};
use rustix::process::{Pid, Signal};

use crate::fixture::{BINARY, Ended, Kept, Running, command, launch};

fn succeed(command: &mut Command) -> Ended {
    let ended = Running::start(command).finish();
    assert_eq!(ended.status, Some(0), "{command:?} gave {ended:#?}");
    ended
}

fn entries(dir: &Path) -> Vec<std::path::PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[test]
fn the_demo_kills_a_server_checks_every_byte_and_cleans_up() {
    let dir = tempfile::tempdir().unwrap();
    let mut demo = Command::new(BINARY);
    demo.args(["demo", "--slab", "2MiB+13"]).env("TMPDIR", dir.path()).env_remove("STRIPELINE_KEEP");
    let Ended { stdout, .. } = succeed(&mut demo);
    assert!(stdout.contains("kill -9") && stdout.contains("every byte were right"), "{stdout}");
    assert!(entries(dir.path()).is_empty());
}

fn descendants(ancestor: &str) -> Vec<String> {
    let child = |process: std::path::PathBuf| {
        let stat = fs::read_to_string(process.join("status")).ok()?;
        let field = |name| stat.lines().find_map(|line| Some(line.strip_prefix(name)?.trim().to_owned()));
        field("Pid:").filter(|_| field("PPid:").as_deref() == Some(ancestor))
    };
    let children = entries("/proc".as_ref()).into_iter().filter_map(child);
    children.flat_map(|child| [descendants(&child), vec![child]].concat()).collect()
}

#[test]
fn a_demo_that_is_killed_leaves_no_process_and_no_data() {
    let dir = tempfile::tempdir().unwrap();
    let demo = Running::start(
        Command::new(BINARY)
            .args(["demo", "--servers", "4"])
            .env("TMPDIR", dir.path())
            .env_remove("STRIPELINE_KEEP"),
    );
    let formatted = || entries(dir.path()).iter().any(|cluster| cluster.join("formatted").exists());
    wait_until("the demo's cluster", || Ok(formatted())).unwrap();
    // Reading a stranger's command line can hang, if that process is stuck in a page fault.
    let family = descendants(&demo.id().to_string());
    let daemons = || {
        let commands = family.iter().flat_map(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")));
        commands
            .filter(|command| command.contains(dir.path().to_str().unwrap()) && command.contains("--listen"))
            .count()
    };
    assert_eq!(daemons(), 5);
    drop(demo);
    wait_until("its data to go", || Ok(entries(dir.path()).is_empty())).unwrap();
    assert_eq!(daemons(), 0);
}

#[test]
fn a_mounted_local_cluster_goes_down_and_comes_up_with_its_data() {
    // The harness made the directory, so it clears up whatever becomes of the test.
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    let local = |words: &str| succeed(command(&cluster, words).arg("--dir").arg(cluster.dir()));
    let file = |mount| cluster.home(Node::Mount(mount)).join("file");

    local("local up --servers 5 --mounts 2");
    fs::write(file(0), "lasting").unwrap();
    local("local down");
    assert!(!harness::is_running(cluster.dir()) && !fs::exists(file(0)).unwrap());
    local("local up");
    assert_eq!(fs::read(file(1)).unwrap(), b"lasting");
}

#[test]
fn local_up_leaves_a_disk_mounted_on_a_servers_directory_as_root() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    let script = r#"
        mkdir "$2/store-1"; mount -t tmpfs -o size=1g,mode=755 disk "$2/store-1"
        "$1" local up --dir "$2" --servers 4
        "$1" local down --dir "$2"
        mountpoint "$2/store-1"; test -d "$2/store-1/records""#;
    succeed(Command::new("unshare").args(["--mount", "sh", "-ec", script, "sh", BINARY]).arg(cluster.dir()));
}

#[test]
fn local_up_gets_a_mount_that_has_died_mounted_again() {
    let cluster = launch(Plan::servers(4).mounts(1));
    let mount = Pid::from_raw(cluster.pid(Node::Mount(0)).unwrap() as i32).unwrap();
    rustix::process::kill_process(mount, Signal::KILL).unwrap();
    wait_until("the mount to die", || Ok(cluster.pid(Node::Mount(0)).is_none())).unwrap();
    succeed(command(&cluster, "local up --dir").arg(cluster.dir()));
    fs::write(cluster.home(Node::Mount(0)).join("file"), "works").unwrap();
}

/// A thread that is traced outlasts its killed process until the tracer ends, as one that is in a long sync would.
#[test]
fn local_up_restarts_a_killed_server_that_is_still_exiting_as_root() {
    const KILL_SLOWLY: &str = "
import ctypes, os, sys, time
PTRACE_SEIZE, pid = 0x4206, int(sys.argv[1])
threads = [int(it) for it in os.listdir(f'/proc/{pid}/task')]
assert 0 in [ctypes.CDLL(None).ptrace(PTRACE_SEIZE, it, None, None) for it in threads if it != pid]
os.kill(pid, 9), print('killed', file=sys.stderr, flush=True), time.sleep(3)";
    let cluster = launch(Plan::servers(4));
    let (old, log) = (cluster.pid(Node::Store(0)).unwrap(), cluster.dir().join("killer.log"));
    let killer =
        Running::logging_to(Command::new("python3").args(["-c", KILL_SLOWLY, &old.to_string()]), &log);
    wait_until("the kill", || Ok(fs::metadata(&log).unwrap().len() > 0)).unwrap();
    succeed(command(&cluster, "local up --dir").arg(cluster.dir()));
    assert_eq!(killer.finish().status, Some(0), "{:?}", fs::read_to_string(&log));
    assert!(cluster.pid(Node::Store(0)).is_some_and(|new| new != old));
}

#[test]
fn a_local_cluster_leaves_alone_the_status_port_that_the_environment_names() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(4)).unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    succeed(command(&cluster, "local up --dir").arg(cluster.dir()).env("STRIPELINE_HTTP", address));
}

#[test]
fn a_mount_format_and_servers_may_all_start_before_the_metadata_node_and_get_mounted() {
    let cluster = Cluster::scratch(BINARY, Plan::servers(5).mounts(1)).unwrap();
    std::thread::scope(|scope| {
        let mounted = scope.spawn(|| cluster.start(Node::Mount(0)));
        let format = Running::start(&mut command(&cluster, "format --servers 5"));
        (0..5).for_each(|server| cluster.start(Node::Store(server)).unwrap());
        wait_until("the mount to wait", || Ok(cluster.log(Node::Mount(0)).contains("waiting"))).unwrap();
        cluster.start(Node::Meta(0)).unwrap();
        assert_eq!(format.finish().status, Some(0));
        mounted.join().unwrap().unwrap();
    });
    fs::write(cluster.home(Node::Mount(0)).join("file"), "works").unwrap();
}

#[test]
fn daemons_exit_cleanly_on_sigterm() {
    let cluster = launch(Plan::servers(5));
    let kept = Kept::write(&cluster, "--ranks 2 --slab 1MiB");
    for (node, verb) in [(Node::Meta(0), "meta"), (Node::Store(0), "store")] {
        cluster.stop(node).unwrap();
        let mut daemon = command(&cluster, &format!("{verb} --listen {}", cluster.address(node)));
        let daemon = Running::start(daemon.arg("--dir").arg(cluster.home(node)));
        wait_until("it to listen", || Ok(std::net::TcpStream::connect(cluster.address(node)).is_ok()))
            .unwrap();
        cluster.wait_healthy().unwrap();
        rustix::process::kill_process(Pid::from_raw(daemon.id() as i32).unwrap(), Signal::TERM).unwrap();
        let ended = daemon.finish();
        assert_eq!(ended.status, Some(0), "{ended:#?}");
        cluster.up().unwrap();
    }
    kept.verify(&cluster);
}

#[test]
fn a_mounted_client_exits_on_sigterm_though_its_cluster_is_gone() {
    let cluster = launch(Plan::servers(5).mounts(1));
    cluster.kill_all((0..5).map(Node::Store).chain([Node::Meta(0)])).unwrap();
    let mount = Pid::from_raw(cluster.pid(Node::Mount(0)).unwrap() as i32).unwrap();
    rustix::process::kill_process(mount, Signal::TERM).unwrap();
    wait_until("the mount to exit", || Ok(cluster.pid(Node::Mount(0)).is_none())).unwrap();
}
