//! The metadata meets full disks. Whatever filled them, the cluster can be emptied, and then works again.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Result, ensure};
use harness::{Node, wait_until};
use rustix::fs::XattrFlags;
use soak::{Hardware, Trial};

use crate::scene::*;

const SMALL_DISKS: Hardware = Hardware { disks: Some(96 * MIB), ..PLAIN };
const KEPT: &[u8] = &[7; 100_000];

/// A cluster with a file to read, a file to truncate, and a tree of 500 files to delete.
fn start() -> Result<(Trial, PathBuf)> {
    let trial = Trial::idle(binary(), plan(&[PATIENT]), SMALL_DISKS)?;
    voters_and_others(&trial)?;
    let dir = trial.dir(0);
    fs::create_dir(dir.join("tree"))?;
    ["kept", "cut"].iter().try_for_each(|name| fs::write(dir.join(name), KEPT))?;
    (0..500).try_for_each(|number| fs::write(dir.join(format!("tree/{number}")), "small"))?;
    Ok((trial, dir))
}

fn set_large_xattr(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::setxattr(path, "user.large", &[1; 60_000], XattrFlags::empty())?)
}

/// Repeats a step on eight threads, each until its first error, which must be ENOSPC.
fn until_full(step: impl Fn(String) -> io::Result<()> + Sync) -> Result<()> {
    let run = |thread| (0..).find_map(|count| step(format!("{thread}-{count:0200}")).err());
    let errors = thread::scope(|scope| {
        let threads: Vec<_> = (0..8).map(|thread| scope.spawn(move || run(thread))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a thread panicked")).collect::<Vec<_>>()
    });
    ensure!(errors.iter().all(|error| error.kind() == ErrorKind::StorageFull), "{errors:?}");
    Ok(())
}

fn fill_with_xattrs(dir: &Path) -> Result<()> {
    until_full(|name| {
        let path = dir.join("tree").join(name);
        File::create(&path).and_then(|_| set_large_xattr(&path))
    })
}

/// Each kind of growth ends in ENOSPC. It may first take what room the kind before it could not use.
fn fill_with_names(dir: &Path) -> Result<()> {
    let tree = dir.join("tree");
    until_full(|name| File::create(tree.join(name + "f")).map(drop))?;
    until_full(|name| fs::create_dir(tree.join(name + "d")))?;
    until_full(|name| symlink("target", tree.join(name + "s")))?;
    until_full(|name| fs::hard_link(dir.join("kept"), tree.join(name + "l")))
}

fn read_truncate_and_delete(trial: &Trial, dir: &Path) -> Result<()> {
    trial.cluster.status()?;
    ensure!(fs::read(dir.join("kept"))? == KEPT, "a file has changed");
    File::options().write(true).open(dir.join("cut"))?.set_len(1000)?;
    ensure!(File::create(dir.join("cut"))?.metadata()?.len() == 0, "O_TRUNC has left bytes");
    Ok(fs::remove_dir_all(dir.join("tree"))?)
}

fn await_room(trial: &Trial, dir: &Path) -> Result<()> {
    let again = dir.join("again");
    wait_until("room to come back", || {
        Ok(fs::write(&again, vec![1; 32 * MIB as usize]).and_then(|()| set_large_xattr(&again)).is_ok())
    })?;
    Ok(trial.cluster.check_alive()?)
}

fn restart_all(trial: &Trial) -> Result<()> {
    trial.cluster.kill_all(trial.cluster.plan().daemons())?;
    Ok(trial.cluster.plan().daemons().try_for_each(|node| trial.cluster.start(node))?)
}

#[test]
fn a_cluster_full_of_data_and_then_of_names_is_emptied_after_a_restart_and_a_lost_voter_as_root() -> Result<()>
{
    let (trial, dir) = start()?;
    until_full(|name| {
        File::create(dir.join("tree").join(name + "b"))?.write_all(&vec![1; 8 * MIB as usize])
    })?;
    fill_with_names(&dir)?;
    let (voters, _) = voters_and_others(&trial)?;
    restart_all(&trial)?;
    trial.cluster.kill(voters[0])?;
    await_status(&trial, "another server to take the vote", |status| !votes(&trial, status, voters[0]))?;
    trial.cluster.start(voters[0])?;
    read_truncate_and_delete(&trial, &dir)?;
    await_room(&trial, &dir)
}

#[test]
fn a_cluster_that_attributes_have_filled_gives_its_room_back_as_root() -> Result<()> {
    let (trial, dir) = start()?;
    fill_with_xattrs(&dir)?;
    restart_all(&trial)?;
    read_truncate_and_delete(&trial, &dir)?;
    await_room(&trial, &dir)
}

#[test]
fn a_cluster_whose_disks_something_else_has_filled_is_emptied_as_root() -> Result<()> {
    let (trial, dir) = start()?;
    let daemons: Vec<Node> = trial.cluster.plan().daemons().collect();
    daemons.iter().try_for_each(|&node| trial.disk(node).fill())?;
    await_status(&trial, "the full voter to be named", |status| {
        has_finding(&trial, status, META, "no room")
    })?;
    fill_with_names(&dir)?;
    restart_all(&trial)?;
    read_truncate_and_delete(&trial, &dir)?;
    daemons.iter().try_for_each(|&node| trial.disk(node).unclutter())?;
    await_room(&trial, &dir)
}

#[test]
fn a_full_metadata_node_is_named_and_stops_only_growth_as_root() -> Result<()> {
    let (trial, dir) = start()?;
    trial.disk(META).fill()?;
    await_status(&trial, "the full voter to be named", |status| {
        has_finding(&trial, status, META, "no room")
    })?;
    fill_with_names(&dir)?;
    read_truncate_and_delete(&trial, &dir)?;
    trial.disk(META).unclutter()?;
    await_room(&trial, &dir)
}

#[test]
fn one_full_storage_server_gives_up_its_vote_and_stops_no_create_as_root() -> Result<()> {
    let (trial, dir) = start()?;
    let (voters, _) = voters_and_others(&trial)?;
    trial.disk(voters[0]).fill()?;
    let mut created = (0..).map(|number| File::create(dir.join(format!("new-{number}"))));
    await_status(&trial, "the vote to move", |status| {
        created.next().expect("it has no end").expect("a create has failed");
        !votes(&trial, status, voters[0])
    })
}
