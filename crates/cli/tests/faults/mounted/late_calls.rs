//! A lock's holder is killed while its last write is held up. That write must not land under the next holder.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use rustix::fs::{FlockOperation, fcntl_lock};
use soak::Trial;

use crate::scene::*;

const HOLDER: Node = Node::Mount(0);
const OLD: &[u8] = b"old!old!";

const FLOCK: &str = "flock($locked, LOCK_EX) or die";
const FCNTL: &str = r#"$all = pack("s x30", F_WRLCK); fcntl($locked, F_SETLKW, $all) or die"#;

/// A process with the file open twice. It runs `lock`, and then `call` when it is told to.
struct Holder(Child);

impl Holder {
    fn start(path: &Path, lock: &str, call: &str) -> Result<Self> {
        File::create(path)?.write_all_at(OLD, OLD.len() as u64)?;
        let script = format!(
            r#"open($locked, "+<", $ARGV[0]) and open($other, "+<", $ARGV[0]) or die; {lock};
               $| = 1; print "locked\n"; <STDIN>; {call}; die "the call was not held up""#
        );
        let mut perl = Command::new("perl");
        perl.args(["-MFcntl=:DEFAULT,:flock", "-e", &script]).arg(path);
        let mut holder = Self(perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let said = BufReader::new(holder.0.stdout.take().context("no pipe")?).lines().next();
        ensure!(said.transpose()?.as_deref() == Some("locked"), "the holder did not get its lock");
        Ok(holder)
    }

    /// Returns once the process is in its call.
    fn begin_write(&self) -> Result<()> {
        writeln!(self.0.stdin.as_ref().context("no pipe")?)?;
        let (syscall, proc) = (libc::SYS_write, format!("/proc/{}/syscall", self.0.id()));
        // The mount has long read a request by the second time that its caller is seen waiting.
        let mut seen = 0;
        Ok(wait_until("the holder to be in its call", || {
            seen += usize::from(
                fs::read_to_string(&proc).is_ok_and(|call| call.starts_with(&format!("{syscall} "))),
            );
            Ok(seen > 1)
        })?)
    }

    /// Returns once the process is gone, which must not wait for the network.
    fn kill(mut self) -> Result<()> {
        self.0.kill()?;
        Ok(wait_until("the holder to die", || Ok(self.0.try_wait().is_ok_and(|status| status.is_some())))?)
    }
}

/// To how many storage servers the holder's mount has sent bytes that have not arrived.
fn count_held_up(trial: &Trial) -> Option<usize> {
    let sockets = fs::read_to_string(format!("/proc/{}/net/tcp", trial.cluster.pid(HOLDER)?)).ok()?;
    let rows = sockets.lines().skip(1).map(|row| Vec::from_iter(row.split_whitespace()));
    // The third column is the peer's address, and the fifth begins with the length of the queue.
    let peers = rows.filter(|row| !row[4].starts_with("00000000")).map(|row| row[2].to_owned());
    Some(BTreeSet::from_iter(peers).len())
}

fn open(path: &Path) -> Result<File> {
    Ok(File::options().read(true).write(true).open(path)?)
}

fn head(file: &File) -> Result<String> {
    let mut bytes = [0; OLD.len()];
    let length = file.read_at(&mut bytes, 0)?;
    Ok(String::from_utf8_lossy(&bytes[..length]).into())
}

#[test]
fn a_killed_holders_write_does_not_land_under_the_next_holder_as_root() -> Result<()> {
    let trial = Trial::idle(binary(), plan(&[PATIENT]), LINKS)?;
    voters_and_others(&trial)?;
    for (name, lock, descriptor) in [("flock", FLOCK, "$locked"), ("fcntl", FCNTL, "$other")] {
        let [here, there] = [0, 1].map(|mount| trial.dir(mount).join(name));
        let holder = Holder::start(&here, lock, &format!(r#"syswrite({descriptor}, "DEADDEAD")"#))?;
        let (bystander, next) = (open(&here)?, open(&there)?);
        // The servers find the first round waiting when they wake. It is the record that is held up.
        let servers = || (0..trial.cluster.plan().servers).map(Node::Store);
        servers().try_for_each(|server| trial.cluster.pause(server))?;
        holder.begin_write()?;
        servers().try_for_each(|server| trial.wiring().hold_up(HOLDER, server))?;
        servers().for_each(|server| trial.cluster.resume(server));
        wait_until("the record to be sent", || Ok(count_held_up(&trial) > Some(4)))?;
        holder.kill()?;

        match lock {
            FLOCK => next.lock()?,
            _ => fcntl_lock(&next, FlockOperation::LockExclusive)?,
        }
        let found = head(&next)?;
        trial.wiring().mend()?;
        // This goes down the same connections, behind the write that was held up.
        bystander.write_all_at(b"!", 100)?;
        let later = head(&next)?;
        ensure!(later == found, "under {name}, the file went from {found:?} to {later:?}");
    }
    Ok(())
}

#[test]
fn a_holder_dies_though_its_lock_must_wait_for_servers_that_are_frozen() -> Result<()> {
    let trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    let [here, there] = [0, 1].map(|mount| trial.dir(mount).join("file"));
    let holder = Holder::start(&here, FCNTL, r#"syswrite($locked, "DEADDEAD")"#)?;
    let next = open(&there)?;
    let servers = (0..trial.cluster.plan().servers).map(Node::Store);
    servers.clone().try_for_each(|server| trial.cluster.pause(server))?;
    holder.begin_write()?;
    holder.kill()?;

    servers.for_each(|server| trial.cluster.resume(server));
    fcntl_lock(&next, FlockOperation::LockExclusive)?;
    let found = head(&next)?;
    trial.cluster.wait_healthy()?;
    ensure!(head(&next)? == found, "the file changed under its lock");
    Ok(())
}
