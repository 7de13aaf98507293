//! Buffered writes meet faults. Whatever is lost is reported, and nothing that was synced is lost.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Result, ensure};
use harness::{Cluster, Node, Plan, wait_until};
use libc::{EIO, ENOSPC};
use soak::{Hardware, Trial};

use crate::scene::*;

const CALL: u64 = 8192;

pub fn buffered(daemon_flags: &[&str], mount_flags: &[&str]) -> Plan {
    let mount_flags = mount_flags.iter().chain(&["--buffered"]).map(|flag| flag.to_string()).collect();
    Plan { mount_flags, ..plan(daemon_flags) }
}

/// A process with one file open to write. Each call gives 0 or its errno.
///
/// The test cannot hold the descriptor itself, because every program that it starts would inherit the descriptor and close
/// it, and each close waits for the buffer.
struct Writer(Child, BufReader<ChildStdout>);

impl Writer {
    const SCRIPT: &str = r#"
        use Fcntl; use IO::Handle; use POSIX (); $| = 1;
        sysopen(my $file, $ARGV[0], O_WRONLY | O_CREAT) or die $!;
        print "0\n";
        while (<STDIN>) {
            my ($call, $length, $byte) = split;
            POSIX::_exit(1) if $call eq "exit";
            my $ok = $call eq "rewind" ? sysseek($file, 0, 0) : $call eq "sync" ? $file->sync : $call eq "close" ? close($file) : syswrite($file, chr($byte) x $length) == $length;
            print $ok ? 0 : $! + 0, "\n";
        }"#;

    fn open(path: &Path) -> Result<Self> {
        let mut perl = Command::new("perl");
        let mut child =
            perl.args(["-e", Self::SCRIPT]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().expect("it is piped"));
        let mut writer = Self(child, output);
        assert_eq!(writer.result(), 0);
        Ok(writer)
    }

    fn write(&mut self, length: u64, byte: u8) -> i32 {
        self.call(&format!("write {length} {byte}"))
    }

    fn call(&mut self, call: &str) -> i32 {
        writeln!(self.0.stdin.as_mut().expect("it is piped"), "{call}").expect("the writer lives");
        self.result()
    }

    fn result(&mut self) -> i32 {
        (&mut self.1).lines().next().and_then(|line| line.ok()?.parse().ok()).expect("the writer lives")
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let _already_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_dead_cluster_gives_an_error_at_fsync_and_at_close() -> Result<()> {
    let cluster = Cluster::launch_in_memory(binary(), buffered(&[PATIENT], &["--deadline=3s"]))?;
    let mounts = cluster.mount_points();
    let (mut synced, mut closed) =
        (Writer::open(&mounts[0].join("synced"))?, Writer::open(&mounts[0].join("closed"))?);
    assert_eq!([synced.write(CALL, 1), synced.call("sync")], [0, 0]);

    cluster.kill_all(cluster.plan().daemons())?;
    assert_eq!([synced.write(CALL, 2), closed.write(CALL, 3)], [0, 0], "the writes are buffered");
    assert_eq!([synced.call("sync"), synced.call("close"), closed.call("close")], [EIO; 3]);

    cluster.up()?;
    ensure!(fs::read(mounts[1].join("synced"))?.starts_with(&[1; CALL as usize]), "synced bytes were lost");
    Ok(())
}

#[test]
fn full_disks_give_an_error_at_fsync_and_at_close_and_keep_what_was_synced_as_root() -> Result<()> {
    let trial =
        Trial::idle(binary(), buffered(&[PATIENT], &[]), Hardware { disks: Some(96 * MIB), ..PLAIN })?;
    let mut writer = Writer::open(&trial.dir(0).join("big"))?;
    let byte = |offset: u64| (offset / MIB % 255) as u8 + 1;
    let mut synced = 0;
    let errno = loop {
        let failure = (0..MIB / CALL).map(|_| writer.write(CALL, byte(synced))).find(|&errno| errno != 0);
        match failure.unwrap_or_else(|| writer.call("sync")) {
            0 => synced += MIB,
            errno => break errno,
        }
        ensure!(synced < 1024 * MIB, "the disks took more than they hold");
    };
    assert_eq!([errno, writer.call("sync"), writer.call("close")], [ENOSPC; 3]);

    let (reader, mut bytes) = (File::open(trial.dir(1).join("big"))?, vec![0; MIB as usize]);
    for offset in (0..synced).step_by(MIB as usize) {
        reader.read_exact_at(&mut bytes, offset)?;
        ensure!(bytes == [byte(offset)].repeat(bytes.len()), "synced bytes at {offset} were lost");
    }
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_past_its_lease_reports_its_lost_writes_and_overwrites_nothing_as_root() -> Result<()>
{
    let trial = Trial::idle(binary(), buffered(&[PATIENT], &[]), LINKS)?;
    let paths = [0, 1].map(|mount| trial.dir(mount).join("file"));
    let mut old = Writer::open(&paths[0])?;
    assert_eq!([old.write(2, b'a'), old.call("sync")], [0, 0]);
    trial.wiring().cut(Node::Mount(0), soak::Partition::Both)?;
    assert_eq!(old.write(9, b'b'), 0, "the write is buffered");

    // This open returns once the lease has lapsed.
    let mut new = Writer::open(&paths[1])?;
    assert_eq!([new.write(4, b'c'), new.call("close")], [0, 0]);
    trial.wiring().mend()?;
    assert_eq!([old.call("sync"), old.call("close")], [EIO; 2]);
    assert_eq!(fs::read(&paths[0]).map_err(|error| error.raw_os_error()), Err(Some(EIO)));
    assert_eq!(fs::read(&paths[1])?, b"cccc");
    Ok(())
}

#[test]
fn an_open_waits_for_the_buffer_of_another_node_after_the_loss_of_the_leader() -> Result<()> {
    let trial = Trial::idle(binary(), buffered(&[PATIENT], &[]), PLAIN)?;
    voters_and_others(&trial)?;
    let paths = [0, 1].map(|mount| trial.dir(mount).join("file"));
    let mut writer = Writer::open(&paths[0])?;
    trial.cluster.kill(META)?;
    // A write was buffered if another node's `stat` misses it.
    let mut size = 0;
    wait_until("a buffered write", || {
        assert_eq!(writer.write(1, 7), 0);
        size += 1;
        Ok(fs::metadata(&paths[1]).is_ok_and(|seen| seen.len() < size))
    })?;
    assert_eq!(fs::read(&paths[1])?, vec![7; size as usize]);
    Ok(())
}

#[test]
fn a_buffered_load_loses_nothing_that_was_synced_when_a_server_and_the_leader_are_lost() -> Result<()> {
    let mut trial = Trial::start(binary(), buffered(&[HASTY], &[]), PLAIN)?;
    let (voters, _) = voters_and_others(&trial)?;
    Job::new(&mut trial, 16)?.checkpoint("before")?;
    trial.cluster.kill_all([META, voters[0]])?;
    Job::new(&mut trial, 16)?.checkpoint("during")?;
    trial.await_progress()?;
    trial.cluster.start(META)?;
    await_rebuilt(&trial, voters[0])?;
    trial.conclude().map(drop)
}
