//! Finds the preload library that came with this binary.

use std::io::{ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};

const NAME: &str = "libstripeline_preload.so";

/// Where the library is, from the binary's directory: as built, and as packaged.
const PLACES: [&str; 3] = [".", "../lib/stripeline", "../lib"];

/// `cargo install` copies only the binary, so a binary that is built alone carries the library: see `build.rs`.
#[cfg(not(feature = "preload-beside"))]
const EMBEDDED: Option<&[u8]> = Some(include_bytes!(env!("STRIPELINE_EMBEDDED_PRELOAD")));
#[cfg(feature = "preload-beside")]
const EMBEDDED: Option<&[u8]> = None;

pub(crate) fn find() -> Result<PathBuf> {
    if let Some(library) = EMBEDDED {
        let cache = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|cache| cache.is_absolute());
        let cache = cache.or_else(|| Some(env::home_dir()?.join(".cache")));
        let cache =
            cache.context("there is no home directory for the preload library; set XDG_CACHE_HOME")?;
        return unpack(library, &cache).with_context(|| {
            format!(
                "cannot keep the preload library in {} (XDG_CACHE_HOME names another place)",
                cache.display()
            )
        });
    }
    let binary = env::current_exe().context("cannot find this binary")?;
    let mut places = PLACES.iter().map(|place| binary.with_file_name(place).join(NAME));
    places.find(|place| place.exists()).with_context(|| {
        format!("there is no {NAME} beside {}; build it with `cargo build --release`", binary.display())
    })
}

/// Gives the library a path, which the program's children need too. Hundreds of ranks may do so at once in one home
/// directory, so a copy appears whole, and a sound one is never replaced under a process that has mapped it.
fn unpack(library: &[u8], cache: &Path) -> Result<PathBuf> {
    let directory = cache.join("stripeline").join(&blake3::hash(library).to_hex()[..16]);
    harness::check_guarded(&directory)?;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    harness::check_private(&directory)?;
    let path = directory.join(NAME);
    let found = fs::read(&path);
    if found.as_ref().is_ok_and(|found| found == library) {
        return Ok(path);
    }
    let mut draft = tempfile::NamedTempFile::new_in(&directory)?;
    draft.write_all(library)?;
    draft.as_file().sync_all()?;
    match if found.is_ok() { draft.persist(&path) } else { draft.persist_noclobber(&path) } {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.into()),
        _ => Ok(path),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    use super::*;

    #[test]
    fn ranks_that_start_together_share_one_copy_and_a_damaged_one_is_replaced() {
        let (cache, library) = (tempfile::tempdir().unwrap(), vec![7; 1 << 20]);
        let inode = || fs::metadata(unpack(&library, cache.path()).unwrap()).unwrap().ino();
        let inodes =
            std::thread::scope(|scope| [(); 16].map(|()| scope.spawn(inode)).map(|it| it.join().unwrap()));
        assert_eq!(inodes, [inode(); 16]);

        let path = unpack(&library, cache.path()).unwrap();
        fs::write(&path, "cut short").unwrap();
        assert!(fs::read(unpack(&library, cache.path()).unwrap()).unwrap() == library);
        assert_eq!(path.parent().unwrap().read_dir().unwrap().count(), 1);
        assert_ne!(unpack(b"another release", cache.path()).unwrap(), path);
    }

    #[test]
    fn a_cache_in_which_others_may_write_is_refused() {
        let cache = tempfile::tempdir().unwrap();
        fs::set_permissions(&cache, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(unpack(b"code", cache.path()).unwrap_err().to_string().contains("written by other users"));
    }
}
