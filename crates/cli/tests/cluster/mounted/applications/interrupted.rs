//! A preloaded write that meets a signal, a lock, a suspension or the death of its mount.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use harness::{Node, wait_until};
use host::Host;
use rustix::fs::{FlockOperation, flock};
use rustix::process::{Pid, Signal, kill_process};

use super::super::{open, succeed};
use super::Site;
use crate::fixture::connect;

fn scene(site: &Site, name: &str) -> Command {
    let mut scene = site.run(site.build("cc -O2 -pthread -o program $1/interrupted.c"));
    scene.arg(name).arg(site.mount(1).join("file"));
    scene
}

fn servers(site: &Site) -> impl Iterator<Item = Node> {
    (0..site.cluster.plan().servers).map(Node::Store)
}

/// The program must print no more until it is given a line.
fn next_line(program: &mut Child) -> String {
    BufReader::new(program.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
}

/// A program whose write waits for paused servers.
struct Stalled<'a> {
    site: &'a Site,
    program: Child,
}

impl<'a> Stalled<'a> {
    /// Returns once a thread of the library waits in this system call.
    fn start(site: &'a Site, name: &str, system_call: libc::c_long) -> Self {
        Self::start_beside(site, servers(site), name, system_call)
    }

    /// Returns once the program waits for its mount to announce that the file has grown.
    fn start_in_announcement(site: &'a Site, name: &str) -> Self {
        drop(open(&site.mount(0).join("file")));
        // Two members stop the announcement, and leave the metadata service enough voters to grant a lock.
        let group = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = connect(&site.cluster, &Host::real()).await;
            let first = client.open_path("file").await.unwrap().layout().first_group();
            client.servers().group(first).unwrap()
        });
        let members = servers(site).filter(|&node| group.server_at(&site.cluster.address(node)).is_some());
        Self::start_beside(site, members.take(2), name, libc::SYS_ioctl)
    }

    fn start_beside(
        site: &'a Site,
        paused: impl Iterator<Item = Node>,
        name: &str,
        system_call: libc::c_long,
    ) -> Self {
        let mut program = scene(site, name).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert_eq!(next_line(&mut program), "ready");
        paused.for_each(|server| site.cluster.pause(server).unwrap());
        writeln!(program.stdin.as_mut().unwrap()).unwrap();
        // The call's first questions to the mount take only a moment, so it must be seen there repeatedly.
        let mut sightings = 0;
        let is_waiting = || {
            let threads = fs::read_dir(format!("/proc/{}/task", program.id())).unwrap().flatten();
            let is_in_call = |thread: fs::DirEntry| {
                let is_file =
                    |link: fs::DirEntry| fs::read_link(link.path()).is_ok_and(|it| it.ends_with("file"));
                // The library's threads have the file only while they make a call.
                thread.file_name() != *program.id().to_string()
                    && fs::read_dir(thread.path().join("fd")).is_ok_and(|links| links.flatten().any(is_file))
                    && fs::read_to_string(thread.path().join("syscall"))
                        .is_ok_and(|call| call.starts_with(&format!("{system_call} ")))
            };
            sightings = if threads.into_iter().any(is_in_call) { sightings + 1 } else { 0 };
            Ok(sightings == 25)
        };
        wait_until("the write to stall", is_waiting).unwrap();
        Self { site, program }
    }

    fn resume_servers(&self) {
        servers(self.site).for_each(|server| self.site.cluster.resume(server));
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.program), signal).unwrap();
    }

    fn is_over(&mut self) -> bool {
        self.program.try_wait().unwrap().is_some()
    }

    fn expect_success(mut self) {
        wait_until("the program to end", || Ok(self.is_over())).unwrap();
        assert!(self.program.wait().unwrap().success());
    }
}

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        self.resume_servers();
        let _has_ended_already = self.program.kill().and_then(|()| self.program.wait());
    }
}

/// D3.
#[test]
fn a_signal_handler_that_never_returns_runs_only_after_the_write() {
    succeed(&mut scene(&Site::synchronous(), "jump"));
}

/// D3.
#[test]
fn so_does_a_handler_that_another_thread_installs_during_the_write() {
    succeed(&mut scene(&Site::synchronous(), "late-jump"));
}

/// D3.
#[test]
fn so_does_a_handler_that_is_installed_while_the_write_waits_for_its_mount() {
    let site = Site::synchronous();
    let mut stalled = Stalled::start_in_announcement(&site, "far-jump");
    writeln!(stalled.program.stdin.as_mut().unwrap()).unwrap();
    assert_eq!(next_line(&mut stalled.program), "sent");
    stalled.resume_servers();
    stalled.expect_success();
}

#[test]
fn a_signal_with_no_handler_ends_a_write_that_waits_for_its_mount() {
    let site = Site::synchronous();
    let mut stalled = Stalled::start(&site, "far", libc::SYS_ioctl);
    stalled.signal(Signal::TERM);
    wait_until("the program to die", || Ok(stalled.is_over())).unwrap();
    assert_eq!(stalled.program.wait().unwrap().signal(), Some(libc::SIGTERM));
}

#[test]
fn a_signal_with_no_handler_still_ends_a_stalled_write() {
    let site = Site::synchronous();
    let mut stalled = Stalled::start(&site, "small", libc::SYS_futex);
    stalled.signal(Signal::TERM);
    wait_until("the program to die", || Ok(stalled.is_over())).unwrap();
}

/// C10.
#[test]
fn a_write_fails_when_its_mount_dies() {
    let site = Site::synchronous();
    let stalled = Stalled::start(&site, "orphaned", libc::SYS_futex);
    site.cluster.kill(Node::Mount(0)).unwrap();
    stalled.expect_success();
}

/// C10. The mount might be dead, and its locks another node's.
#[test]
fn a_write_makes_no_new_attempt_while_its_mount_is_silent() {
    let site = Site::synchronous();
    let stalled = Stalled::start(&site, "small", libc::SYS_futex);
    let size = || fs::metadata(site.mount(1).join("file")).unwrap().len();
    // The attempt that is under way goes with the servers.
    site.cluster.pause(Node::Mount(0)).unwrap();
    site.cluster.kill_all(servers(&site)).unwrap();
    std::thread::sleep(protocol::namespace::LEASE_TIME / 2);
    servers(&site).for_each(|server| site.cluster.start(server).unwrap());
    site.cluster.wait_healthy().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    let while_silent = size();
    site.cluster.resume(Node::Mount(0));
    stalled.expect_success();
    assert!(while_silent < size(), "the write went on without its mount");
}

/// D15.
#[test]
fn a_write_succeeds_though_a_lock_is_taken_while_it_announces_that_the_file_has_grown() {
    let site = Site::synchronous();
    let neighbour = open(&site.mount(0).join("file"));
    let stalled = Stalled::start_in_announcement(&site, "far");
    flock(&neighbour, FlockOperation::LockShared).unwrap();
    stalled.resume_servers();
    stalled.expect_success();
}

/// D16.
#[test]
fn a_suspension_does_not_use_up_a_writes_deadline() {
    let site = Site::with_mount_flags(&["--synchronous", "--deadline=10s"]);
    let stalled = Stalled::start(&site, "small", libc::SYS_futex);
    stalled.signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(12));
    stalled.signal(Signal::CONT);
    // It wakes to servers that have not answered yet.
    std::thread::sleep(Duration::from_millis(500));
    stalled.resume_servers();
    stalled.expect_success();
}
