//! A file that changes ahead of a reader who is streaming it.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};

use super::{Story, Window, noise};
use crate::doors::Site;

/// Each step uses a new file, because a write that meets a read lease stops read-ahead on its file for a minute.
pub struct Stream;

impl Stream {
    const CALL: usize = 16 << 10;
    const LENGTH: usize = 48 * Stream::CALL;
    /// Enough reads in sequence for the mount to fetch ahead.
    const HEAD: usize = 16 * Stream::CALL;
    /// A little ahead of the reader, and aligned with nothing.
    const CHANGE_AT: usize = Stream::HEAD + 20_011;

    /// The file at the end of a step. Every third step truncates it, and the others overwrite a part.
    fn image(step: u64) -> Vec<u8> {
        let mut image = noise(step, 0, Stream::LENGTH);
        match step % 3 {
            0 => image.truncate(Stream::CHANGE_AT),
            _ => image[Stream::CHANGE_AT..][..Stream::CALL].copy_from_slice(&noise(step, 1, Stream::CALL)),
        }
        image
    }

    /// Reads on in small calls, until `seen` has `limit` bytes or the file ends.
    fn read_on(mut file: &File, seen: &mut Vec<u8>, limit: usize) -> Result<()> {
        let mut call = [0; Stream::CALL];
        while seen.len() < limit {
            match file.read(&mut call)? {
                0 => break,
                count => seen.extend(&call[..count]),
            }
        }
        Ok(())
    }
}

impl Story for Stream {
    fn title(&self) -> String {
        "stream".into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        let draft = |nth: u64| site.path((step + nth) as usize % site.roots.len(), "stream.draft");
        fs::write(draft(0), noise(step, 0, Stream::LENGTH))?;
        // Every other change comes from the reader's own mount.
        let (reader, writer) = (File::open(draft(1))?, File::options().write(true).open(draft(step % 2))?);
        let mut seen = Vec::new();
        Stream::read_on(&reader, &mut seen, Stream::HEAD)?;
        match step % 3 {
            0 => writer.set_len(Stream::CHANGE_AT as u64)?,
            _ => writer.write_all_at(&noise(step, 1, Stream::CALL), Stream::CHANGE_AT as u64)?,
        }
        Stream::read_on(&reader, &mut seen, usize::MAX)?;
        ensure!(seen == Stream::image(step), "the reader missed a change that had returned");
        Ok(fs::rename(draft(0), site.path(step as usize % site.roots.len(), "stream"))?)
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let mut seen = Vec::new();
        Stream::read_on(&File::open(site.path(mount, "stream"))?, &mut seen, usize::MAX)?;
        ensure!(window.steps().any(|step| seen == Stream::image(step)), "{} bytes of no step", seen.len());
        Ok(())
    }
}
