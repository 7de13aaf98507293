//! A story of small files, whose sizes are asked of only a few servers.

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};

use super::{Story, Window, noise};
use crate::doors::{Site, read_once};

/// Files that take turns to grow or to be cut by name. So each is at rest for most of the time.
pub struct Leaflets {
    /// For each file, a reader on each mount.
    readers: Vec<Vec<File>>,
}

impl Leaflets {
    const FILES: u64 = 8;
    const SIZES: [u64; 6] = [0, 700, 4096, 9000, 70_000, 300];
    const LONGEST: usize = 71_000;

    pub fn new(site: &Site) -> Result<Leaflets> {
        let open = |file| {
            site.open_everywhere(&Leaflets::name(file))?;
            site.mounts().map(|mount| File::open(site.path(mount, &Leaflets::name(file)))).collect()
        };
        Ok(Leaflets { readers: (0..Leaflets::FILES).map(open).collect::<io::Result<_>>()? })
    }

    fn name(file: u64) -> String {
        format!("leaflet-{file}")
    }

    /// How many times a file has been changed once a step has returned.
    fn changes(file: u64, step: u64) -> u64 {
        (step + Leaflets::FILES - file) / Leaflets::FILES
    }

    fn size(changes: u64) -> u64 {
        Leaflets::SIZES[changes as usize % Leaflets::SIZES.len()] + changes / 6 % 200
    }

    fn inspect_one(&self, site: &Site, mount: usize, window: &Window, file: u64) -> Result<()> {
        let (path, reader) = (site.path(mount, &Leaflets::name(file)), &self.readers[file as usize][mount]);
        let seen = read_once(reader, 0, Leaflets::LONGEST)?;
        ensure!(noise(file, 0, Leaflets::LONGEST).starts_with(&seen), "wrong bytes in file {file}");
        let sizes = [
            ("a read", seen.len() as u64),
            ("fstat", reader.metadata()?.len()),
            ("stat", fs::metadata(path)?.len()),
        ];
        let allowed =
            Vec::from_iter(window.steps().map(|step| Leaflets::size(Leaflets::changes(file, step))));
        for (call, size) in sizes {
            ensure!(allowed.contains(&size), "{call} gave file {file} the size {size}, not {allowed:?}");
        }
        Ok(())
    }
}

impl Story for Leaflets {
    fn title(&self) -> String {
        "leaflets".into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        let file = step % Leaflets::FILES;
        let (name, changes) = (Leaflets::name(file), Leaflets::changes(file, step));
        let (old, new) = (Leaflets::size(changes - 1), Leaflets::size(changes));
        if new < old {
            return truncate(site.path(step as usize, &name), new);
        }
        let bytes = &noise(file, 0, Leaflets::LONGEST)[old as usize..new as usize];
        Ok(site.open(step as usize, &name)?.write_all_at(bytes, old)?)
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let files = [window.oldest % Leaflets::FILES, rand::random_range(0..Leaflets::FILES)];
        files.into_iter().try_for_each(|file| self.inspect_one(site, mount, window, file))
    }
}

#[allow(unsafe_code, reason = "no library wraps a truncate by name")]
fn truncate(path: PathBuf, size: u64) -> Result<()> {
    let path = CString::new(path.into_os_string().into_vec())?;
    // SAFETY: the path ends in a zero, and outlives the call.
    let result = unsafe { libc::truncate(path.as_ptr(), size as i64) };
    if result < 0 { Err(io::Error::last_os_error().into()) } else { Ok(()) }
}
