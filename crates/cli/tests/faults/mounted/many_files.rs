//! Thousands of files are held open, or deleted, while nodes fail.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use harness::{Node, wait_until};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use soak::Trial;

use crate::scene::*;

/// More than one request takes again when a lease has lapsed.
const FILES: usize = 4500;
const THREADS: usize = 16;

/// Does the same to each file's number, in threads.
fn for_each_file<T: Send>(work: impl Fn(usize) -> Result<T> + Sync) -> Result<Vec<T>> {
    let share = |first| (first..FILES).step_by(THREADS).map(&work).collect::<Result<Vec<_>>>();
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
        let shares = threads.into_iter().map(|thread| thread.join().expect("a thread panicked"));
        Ok(shares.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    })
}

fn contents(number: usize) -> Vec<u8> {
    format!("{number:8}").repeat(2048).into()
}

fn create(dir: &Path, number: usize) -> Result<(usize, File)> {
    let file = File::create_new(dir.join(number.to_string()))?;
    file.write_all_at(&contents(number), 0)?;
    Ok((number, file))
}

/// A server misses the deletes, and the leader dies among them. Once a file that was deleted later has given
/// its space back, the others would have too if nothing held them.
#[test]
fn files_held_through_a_lapsed_lease_outlive_a_mass_delete_and_then_give_their_space_back() -> Result<()> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(2 * FILES as u64), ..getrlimit(Resource::Nofile) })?;
    let mut trial = Trial::idle(binary(), plan(&[PATIENT]), PLAIN)?;
    let (_, others) = voters_and_others(&trial)?;
    let [here, there] = [0, 1].map(|mount| trial.cluster.home(Node::Mount(mount)).join("many"));
    fs::create_dir(&here)?;
    let empty = stored(&trial);
    let held = for_each_file(|number| create(&here, number))?;
    let taken = stored(&trial) - empty;
    outlive_a_lease(&trial)?;

    trial.cluster.kill(others[0])?;
    for_each_file(|number| {
        if number == FILES / 2 {
            trial.cluster.restart(META)?;
        }
        Ok(fs::remove_file(there.join(number.to_string()))?)
    })?;
    fs::remove_dir(&there)?;
    trial.cluster.start(others[0])?;
    await_a_later_burial(&mut trial)?;
    for_each_file(|index| {
        let ((number, file), mut seen) = (&held[index], contents(0));
        file.read_exact_at(&mut seen, 0).with_context(|| format!("file {number}"))?;
        ensure!(seen == contents(*number), "file {number} has changed");
        Ok(())
    })?;

    let before = stored(&trial);
    drop(held);
    let freed = || before.saturating_sub(stored(&trial));
    let live = (FILES * contents(0).len()) as u64;
    wait_until("space to come back", || Ok(freed() > live))
        .with_context(|| format!("{} of {taken} bytes were freed", freed()))?;
    trial.start_load()?;
    trial.conclude().map(drop)
}

/// Freezes the first mount until the second is given its lock.
fn outlive_a_lease(trial: &Trial) -> Result<()> {
    let [holder, heir] = [0, 1].map(|mount| File::create(trial.dir(mount).join("lock")));
    let holder = holder?;
    holder.lock()?;
    trial.cluster.pause(Node::Mount(0))?;
    let inherited = heir.and_then(|heir| heir.lock());
    trial.cluster.resume(Node::Mount(0));
    inherited?;
    let create = || File::create(trial.dir(0).join("under a new lease"));
    ensure!(create().is_err(), "a user who had lost a lock made a file");
    // The kernel reports the close to the mount in the background.
    drop(holder);
    Ok(wait_until("a file to be made under a new lease", || Ok(create().is_ok()))?)
}

fn await_a_later_burial(trial: &mut Trial) -> Result<()> {
    let mut job = Job::new(trial, 64)?;
    job.checkpoint("later")?;
    trial.cluster.wait_healthy()?;
    let before = stored(trial);
    succeeded(job.leader().unlink("later")?)?;
    Ok(wait_until("a later file to be freed", || Ok(stored(trial) + job.bytes() < before))?)
}
