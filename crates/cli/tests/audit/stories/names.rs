//! Stories of names and attributes. Each stores a number, and reads it back by another way.

use std::fs::{self, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use rustix::fs::{CWD, RenameFlags, XattrFlags, getxattr, renameat_with, setxattr};

use super::{Story, Window};
use crate::doors::Site;

pub fn stories(site: &Site) -> Result<Vec<Box<dyn Story>>> {
    let dials = [MODE, TIME, XATTR, SYMLINK, LINKS, BRANCH].map(|dial| Box::new(dial) as Box<dyn Story>);
    let stories: Vec<_> = dials.into_iter().chain([Box::new(Token) as _]).collect();
    for story in &stories {
        fs::create_dir_all(site.path(0, &story.title()).join("a/b"))?;
        File::create(site.path(0, &story.title()).join(FILE))?;
    }
    Ok(stories)
}

/// Deep, so that a whole path is looked up.
const FILE: &str = "a/b/file";

/// A number that is kept in a directory of its own.
struct Dial {
    title: &'static str,
    set: fn(&Path, u64) -> Result<()>,
    get: fn(&Path) -> Result<u64>,
    at_step: fn(u64) -> u64,
}

impl Story for Dial {
    fn title(&self) -> String {
        self.title.into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        (self.set)(&site.path(step as usize, self.title), step)
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let seen = (self.get)(&site.path(mount, self.title))?;
        ensure!(window.steps().any(|step| (self.at_step)(step) == seen), "it shows {seen}");
        Ok(())
    }
}

/// The mode of a directory that the look before has only passed through.
const MODE: Dial = Dial {
    title: "mode",
    set: |dir, step| {
        Ok(fs::set_permissions(dir.join("a"), Permissions::from_mode(0o700 | step as u32 & 0o77))?)
    },
    get: |dir| Ok(fs::metadata(dir.join(FILE)).and(fs::metadata(dir.join("a")))?.mode() as u64 & 0o77),
    at_step: |step| step & 0o77,
};

/// Set back in time, after a write that stamped the present.
const TIME: Dial = Dial {
    title: "time",
    set: |dir, step| {
        let file = File::options().write(true).open(dir.join(FILE))?;
        match step % 3 {
            1 => Ok(file.write_all_at(b"now", step % 4 * (9 << 20))?),
            _ => Ok(file.set_modified(UNIX_EPOCH + Duration::new(1000, step as u32))?),
        }
    },
    get: |dir| {
        let found = fs::metadata(dir.join(FILE))?;
        Ok(if found.mtime() == 1000 { found.mtime_nsec() as u64 } else { u64::MAX })
    },
    at_step: |step| if step % 3 == 1 { u64::MAX } else { step },
};

const XATTR: Dial = Dial {
    title: "xattr",
    set: |dir, step| {
        let flags = if step == 0 { XattrFlags::CREATE } else { XattrFlags::REPLACE };
        Ok(setxattr(dir.join(FILE), "user.step", &step.to_le_bytes(), flags)?)
    },
    get: |dir| {
        let mut value = [0; 8];
        getxattr(dir.join(FILE), "user.step", &mut value)?;
        Ok(u64::from_le_bytes(value))
    },
    at_step: |step| step,
};

const SYMLINK: Dial = Dial {
    title: "symlink",
    set: |dir, step| {
        symlink(step.to_string(), dir.join("next"))?;
        Ok(fs::rename(dir.join("next"), dir.join("a/latest"))?)
    },
    get: |dir| Ok(fs::read_link(dir.join("a/latest"))?.to_string_lossy().parse()?),
    at_step: |step| step,
};

/// Four hard links are made, and removed. One that was made or removed twice would fail.
const LINKS: Dial = Dial {
    title: "links",
    set: |dir, step| match step % 8 {
        link @ 0..4 => Ok(fs::hard_link(dir.join(FILE), dir.join(link.to_string()))?),
        link => Ok(fs::remove_file(dir.join((link - 4).to_string()))?),
    },
    get: |dir| Ok(fs::metadata(dir.join(FILE))?.nlink()),
    at_step: |step| [2, 3, 4, 5, 4, 3, 2, 1][step as usize % 8],
};

/// A directory high on the path is exchanged for a new tree. An exchange made twice would undo itself.
/// The old trees stay, for a walk that is under way may still be in one.
const BRANCH: Dial = Dial {
    title: "branch",
    set: |dir, step| {
        let tree = dir.join(step.to_string());
        fs::create_dir(&tree)?;
        fs::create_dir(tree.join("b"))?;
        fs::write(tree.join("b/file"), step.to_string())?;
        Ok(renameat_with(CWD, tree, CWD, dir.join("a"), RenameFlags::EXCHANGE)?)
    },
    get: |dir| Ok(fs::read_to_string(dir.join(FILE))?.parse()?),
    at_step: |step| step,
};

/// A file that is renamed to the number of each step: names come and go, in listings and in lookups.
struct Token;

impl Story for Token {
    fn title(&self) -> String {
        "token".into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        let dir = site.path(step as usize, "token/a/b");
        let last = step.checked_sub(1).map_or("file".into(), |last| last.to_string());
        Ok(fs::rename(dir.join(last), dir.join(step.to_string()))?)
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let dir = site.path(mount, "token/a/b");
        for step in window.oldest.saturating_sub(1)..=window.oldest + 1 {
            match fs::symlink_metadata(dir.join(step.to_string())) {
                Ok(_) => ensure!(window.steps().contains(&step), "{step} exists"),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                Err(_) => ensure!(window.steps() != (step..=step), "{step} does not exist"),
            }
        }
        let names = fs::read_dir(dir)?.map(|entry| Ok(entry?.file_name().to_string_lossy().parse()?));
        let (listed, steps) = (names.collect::<Result<Vec<u64>>>()?, window.steps());
        let is_complete = listed.len() == 1 || steps.start() != steps.end();
        ensure!(is_complete && listed.iter().all(|step| steps.contains(step)), "the listing has {listed:?}");
        Ok(())
    }
}
