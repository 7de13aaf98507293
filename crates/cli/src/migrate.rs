//! `migrate`: moves a file or a tree to another erasure code, through a path inside a mount. It needs no key.

use std::collections::{BTreeMap, HashSet};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use fuse::pinned::Pinned;
use fuse::recoding;
use indicatif::{BinaryBytes, ProgressBar};
use layout::Code;
use protocol::FileId;
use protocol::namespace::{Place, Recode};
use serde_json::json;

use crate::output::emit;
use crate::progress;

/// How many walks may find work, before the command gives up on a tree that keeps changing.
const WALKS_MAX: usize = 8;

#[derive(clap::Args)]
#[command(after_help = "\
A file that is open, or is opened during its copy, is left as it is and named. Run the command again to take those up.
It is safe to kill. Each file gets a new inode number.

Example:
  stripeline migrate /mnt/scratch --code 2+2")]
pub struct Migrate {
    /// A file or directory inside a mount. All the hard links of a file must lie under it
    path: PathBuf,
    /// One of the codes that `stripeline status` lists
    #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
    code: Code,
    /// Print the outcome as JSON
    #[arg(long)]
    json: bool,
}

/// What has been done so far.
struct Tally {
    copied: AtomicU64,
    unchanged: AtomicU64,
    failed: AtomicU64,
    bytes: AtomicU64,
    /// The inodes that a later walk leaves alone.
    done: Mutex<HashSet<u64>>,
    failed_paths: Mutex<HashSet<PathBuf>>,
    spinner: ProgressBar,
}

impl Migrate {
    pub fn run(self) -> Result<()> {
        let top = Pinned::open(&self.path).context("cannot find what to migrate")?.real_path()?;
        fuse::striping::get(&top)?;
        let (copied, unchanged, failed, bytes, done, failed_paths) = Default::default();
        let tally =
            &Tally { copied, unchanged, failed, bytes, done, failed_paths, spinner: progress::spinner("") };
        self.migrate_tree(&top, tally)?;
        // A walk misses what is renamed to where it has been already. A later one also meets the copies, which are not counted.
        let (unchanged, mut is_settled) = (tally.unchanged.load(Relaxed), false);
        for _ in 1..WALKS_MAX {
            let before = tally.copied.load(Relaxed);
            self.migrate_tree(&top, tally)?;
            is_settled = tally.copied.load(Relaxed) == before;
            if is_settled {
                break;
            }
        }
        tally.unchanged.store(unchanged, Relaxed);

        tally.spinner.finish_and_clear();
        let [copied, unchanged, failed, bytes] =
            [&tally.copied, &tally.unchanged, &tally.failed, &tally.bytes].map(|count| count.load(Relaxed));
        emit(&match self.json {
            true => format!(
                "{:#}\n",
                json!({ "copied": copied, "unchanged": unchanged, "failed": failed, "bytes": bytes })
            ),
            false => format!("{}.\n", tally.summary()),
        })?;
        ensure!(
            failed == 0,
            "{failed} files or directories were left as they were; see above, and run this again"
        );
        ensure!(is_settled, "files of another code keep arriving in {}; run this again", top.display());
        Ok(())
    }

    fn migrate_tree(&self, top: &Path, tally: &Tally) -> Result<()> {
        let (queue, files) = std::sync::mpsc::sync_channel::<(PathBuf, Recode)>(0);
        let files = &Mutex::new(files);
        let next = || lock(files).recv().ok();
        std::thread::scope(|scope| {
            for _ in 0..recoding::FILES_AT_ONCE {
                scope.spawn(|| {
                    std::iter::from_fn(next).for_each(|(path, order)| tally.recode_file(&path, order))
                });
            }
            self.walk(top, tally, move |file| queue.send(file).expect("the receiver outlives the walk"))
        })
    }

    /// Changes each directory before it is listed, so that a file which the listing misses is made with the new code. Gives each
    /// file to `found` once all its names have been seen.
    fn walk(&self, top: &Path, tally: &Tally, found: impl Fn((PathBuf, Recode))) -> Result<()> {
        let mut linked: BTreeMap<u64, (PathBuf, Recode)> = BTreeMap::new();
        let mut unvisited = vec![top.to_owned()];
        let device = top.metadata()?.dev();
        while let Some(path) = unvisited.pop() {
            let mut visit = || -> Result<()> {
                // A user may replace a directory by a symbolic link while it waits for its turn.
                let parent = Pinned::open(path.parent().unwrap_or(&path))?;
                let pinned = parent.child(path.file_name().unwrap_or(".".as_ref()))?;
                let metadata = pinned.metadata()?;
                let order = Recode { id: FileId(metadata.ino()), names: Vec::new(), code: self.code };
                if metadata.dev() != device {
                    return Ok(());
                }
                if metadata.is_dir() {
                    let changed = recoding::recode(&path, order, |_| {});
                    for entry in pinned.path().read_dir()? {
                        unvisited.push(path.join(entry?.file_name()));
                    }
                    changed?;
                } else if let (true, Some(name)) = (metadata.is_file(), path.file_name()) {
                    let place = Place::new(FileId(parent.metadata()?.ino()), name.as_bytes());
                    let (_, order) = linked.entry(metadata.ino()).or_insert((path.clone(), order));
                    order.names.push(place);
                    if order.names.len() as u64 >= metadata.nlink() {
                        linked.remove(&metadata.ino()).into_iter().for_each(&found);
                    }
                }
                Ok(())
            };
            match visit() {
                // Whatever is wrong with the code is wrong for everything below too.
                Err(error) if path == top => {
                    return Err(error.context(format!("cannot migrate {}", top.display())));
                }
                Err(error) if !error.downcast_ref().is_some_and(is_not_found) && !is_gone(&path) => {
                    tally.fail(&path, &error)
                }
                _ => {}
            }
        }
        // These have names elsewhere. That is no fault in one that has the code already.
        linked.into_values().for_each(found);
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread has panicked")
}

fn is_gone(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| is_not_found(&error))
}

fn is_not_found(error: &std::io::Error) -> bool {
    error.kind() == std::io::ErrorKind::NotFound
}

impl Tally {
    fn recode_file(&self, path: &Path, order: Recode) {
        let inode = order.id.0;
        if !lock(&self.done).insert(inode) {
            return;
        }
        let count = |bytes| {
            self.bytes.fetch_add(bytes, Relaxed);
            self.spinner.set_message(self.summary());
        };
        match recoding::recode(path.parent().unwrap_or(path), order, count) {
            Ok(true) => _ = self.copied.fetch_add(1, Relaxed),
            Ok(false) => _ = self.unchanged.fetch_add(1, Relaxed),
            Err(_) if is_gone(path) => _ = lock(&self.done).remove(&inode),
            Err(error) => self.fail(path, &error.into()),
        }
    }

    fn fail(&self, path: &Path, error: &anyhow::Error) {
        if lock(&self.failed_paths).insert(path.to_owned()) {
            self.failed.fetch_add(1, Relaxed);
            self.spinner.suspend(|| eprintln!("{path:?}: {error:#}"));
        }
    }

    fn summary(&self) -> String {
        let [copied, unchanged, bytes] =
            [&self.copied, &self.unchanged, &self.bytes].map(|count| count.load(Relaxed));
        format!(
            "Migrated {copied} files, and copied {}; {unchanged} had the code already",
            BinaryBytes(bytes)
        )
    }
}
