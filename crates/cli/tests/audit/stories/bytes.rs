//! Stories of a file's bytes and size.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::thread;

use anyhow::{Result, bail, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{FallocateFlags, fallocate};

use super::{Story, Window, noise};
use crate::doors::{Door, Site, read_once};

const MIB: u64 = 1 << 20;

pub fn stories(site: &Site) -> Result<Vec<Box<dyn Story>>> {
    let slab = |name, rank, doors| site.open_everywhere(name).map(|files| Slab { name, rank, doors, files });
    Ok(vec![
        Box::new(slab("slabs", 0, &[Door::Plain])?),
        Box::new(slab("slabs", 1, &[Door::Plain, Door::Ring])?),
        Box::new(slab("slabs", 2, &[Door::Plain, Door::Preload])?),
        Box::new(slab("paged", 3, &[Door::Plain, Door::Sendfile, Door::Mapping])?),
        Box::new(Accordion { files: site.open_everywhere(Accordion::NAME)? }),
        Box::new(Pileup { files: site.open_everywhere("pileup")?, agreed: Mutex::default() }),
        Box::new(Checkpoints),
    ])
}

fn in_parallel(count: u64, work: impl Fn(u64) -> Result<()> + Sync) -> Result<()> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> = (0..count).map(|index| scope.spawn(move || work(index))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().unwrap())
    })
}

/// Every byte must be that of one of the images.
fn is_blend(seen: &[u8], images: &[Vec<u8>]) -> Result<()> {
    let is_stray = |&at: &usize| !images.iter().any(|image| image.get(at) == Some(&seen[at]));
    let strays: Vec<_> = (0..seen.len()).filter(is_stray).collect();
    let ([first, .., last] | [first @ last]) = strays[..] else { return Ok(()) };
    let zeros = strays.iter().filter(|&&at| seen[at] == 0).count();
    bail!("{} wrong bytes, {zeros} of them zeros, from {first} to {last}", strays.len())
}

/// A rank's unaligned part of a file, overwritten in scraps so that it is always being compacted.
/// Its neighbours have authors of their own, and the second slab lies across two chunks.
struct Slab {
    name: &'static str,
    rank: u64,
    doors: &'static [Door],
    files: Vec<File>,
}

impl Slab {
    const LENGTH: usize = 300_007;
    const STEPS_BETWEEN_REWRITES: u64 = 200;

    fn start(&self) -> u64 {
        8 * MIB - 450_001 + self.rank * Slab::LENGTH as u64
    }

    fn scrap(&self, step: u64) -> (usize, Vec<u8>) {
        let mut random = SmallRng::seed_from_u64(step * 4 + self.rank);
        let length = match step % Slab::STEPS_BETWEEN_REWRITES {
            0 => Slab::LENGTH,
            _ => 2f64.powf(random.random_range(0.0..16.0)) as usize,
        };
        (random.random_range(0..=Slab::LENGTH - length), noise(step, self.rank, length))
    }

    fn apply(&self, mut image: Vec<u8>, step: u64) -> Vec<u8> {
        let (offset, bytes) = self.scrap(step);
        image[offset..][..bytes.len()].copy_from_slice(&bytes);
        image
    }
}

impl Story for Slab {
    fn title(&self) -> String {
        format!("slab {}", self.rank)
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        let (mount, (offset, bytes)) = (step as usize % self.files.len(), self.scrap(step));
        let offset = self.start() + offset as u64;
        match self.doors.choose(&mut rand::rng()) {
            Some(Door::Preload) => site.write_by_preload(&site.path(mount, self.name), offset, &bytes),
            _ => Ok(self.files[mount].write_all_at(&bytes, offset)?),
        }
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let door = *self.doors.choose(&mut rand::rng()).unwrap();
        let range = self.start()..self.start() + Slab::LENGTH as u64;
        let seen = site.read(door, &site.path(mount, self.name), &self.files[mount], range)?;
        let (oldest, newest) = window.steps().into_inner();
        ensure!(seen.len() == Slab::LENGTH, "{door:?} gave only {} bytes", seen.len());

        let since_rewrite = oldest - oldest % Slab::STEPS_BETWEEN_REWRITES..=oldest;
        let mut allowed = since_rewrite.fold(vec![0; Slab::LENGTH], |image, step| self.apply(image, step));
        for (offset, bytes) in (oldest + 1..=newest).map(|step| self.scrap(step)) {
            let shown = (offset..).zip(bytes).filter(|&(at, byte)| seen[at] == byte);
            shown.for_each(|(at, byte)| allowed[at] = byte);
        }
        is_blend(&seen, &[allowed]).map_err(|error| error.context(format!("{door:?}")))
    }
}

/// A file that is written far out, cut through that write, stretched again, and emptied.
struct Accordion {
    files: Vec<File>,
}

impl Accordion {
    const NAME: &str = "accordion";
    const PLACES: [u64; 3] = [4047, 17 * MIB + 4000, 42 * MIB + 11];

    fn place(step: u64) -> u64 {
        Accordion::PLACES[(step / 5 % 3) as usize]
    }

    /// The size, and how much is left of the round's one write.
    fn state(step: u64) -> (u64, usize) {
        let (place, round) = (Accordion::place(step), step / 5 % 1000);
        match step % 5 {
            0 => (0, 0),
            1 => (place + 100, 100),
            2 => (place + 50, 50),
            3 => (place + 4096 + round, 50),
            _ => (place + 9 * MIB + round, 50),
        }
    }

    fn image(step: u64, place: u64) -> Vec<u8> {
        let (size, left) = Accordion::state(step);
        let mut image = noise(step / 5, 0, 100);
        image.truncate(if place == Accordion::place(step) { left } else { 0 });
        image.resize(size.saturating_sub(place).min(200) as usize, 0);
        image
    }
}

impl Story for Accordion {
    fn title(&self) -> String {
        Accordion::NAME.into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        let (file, (size, _)) = (&self.files[step as usize % self.files.len()], Accordion::state(step));
        match step % 5 {
            0 => drop(File::create(site.path(step as usize, Accordion::NAME))?),
            1 => file.write_all_at(&noise(step / 5, 0, 100), Accordion::place(step))?,
            2 | 3 => file.set_len(size)?,
            _ => fallocate(file, FallocateFlags::empty(), 0, size)?,
        }
        Ok(())
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let mut file = &self.files[mount];
        let (call, size) = match rand::random_range(0..3) {
            0 => ("fstat", file.metadata()?.len()),
            1 => ("stat", fs::metadata(site.path(mount, Accordion::NAME))?.len()),
            _ => ("a seek", file.seek(SeekFrom::End(0))?),
        };
        ensure!(window.steps().any(|step| Accordion::state(step).0 == size), "{call} gave the size {size}");
        for place in Accordion::PLACES {
            let seen = read_once(file, place, 200)?;
            let images: Vec<_> = window.steps().map(|step| Accordion::image(step, place)).collect();
            ensure!(images.iter().any(|image| image.len() == seen.len()), "{} bytes at {place}", seen.len());
            is_blend(&seen, &images).map_err(|error| error.context(format!("at {place}")))?;
        }
        Ok(())
    }
}

/// At each step, three writers write over one another at once.
struct Pileup {
    files: Vec<File>,
    /// What was first seen once a step had returned.
    agreed: Mutex<Option<(u64, Vec<u8>)>>,
}

impl Pileup {
    const RANGE: Range<u64> = 8 * MIB - 20_011..8 * MIB + 30_013;
    const LENGTH: usize = (Pileup::RANGE.end - Pileup::RANGE.start) as usize;
}

impl Story for Pileup {
    fn title(&self) -> String {
        "pileup".into()
    }

    fn advance(&self, _: &Site, step: u64) -> Result<()> {
        in_parallel(3, |writer| {
            let file = &self.files[writer as usize % self.files.len()];
            Ok(file.write_all_at(&noise(step, writer, Pileup::LENGTH), Pileup::RANGE.start)?)
        })
    }

    fn inspect(&self, _: &Site, mount: usize, window: &Window) -> Result<()> {
        let seen = read_once(&self.files[mount], Pileup::RANGE.start, Pileup::LENGTH + 1)?;
        let steps = window.steps();
        ensure!(seen.len() == Pileup::LENGTH, "{} bytes", seen.len());
        let writes = steps.clone().flat_map(|step| (0..3).map(move |writer| (step, writer)));
        is_blend(&seen, &Vec::from_iter(writes.map(|(step, writer)| noise(step, writer, Pileup::LENGTH))))?;
        match &mut *self.agreed.lock().unwrap() {
            _ if steps.start() != steps.end() => {}
            Some((step, agreed)) if *step == window.oldest => {
                ensure!(*agreed == seen, "two readers disagree")
            }
            Some((step, _)) if *step > window.oldest => {}
            agreed => *agreed = Some((window.oldest, seen)),
        }
        Ok(())
    }
}

/// A model's restart file: ranks write strided variables to a new file, which is renamed over the last.
/// One rank goes around the kernel. A reader often holds a file that has lost its name meanwhile.
struct Checkpoints;

impl Checkpoints {
    const RANKS: u64 = 4;
    const VARIABLES: u64 = 2;
    const PIECE: usize = 270_001;
    /// The file begins with a hole, so that so few bytes still span two chunks.
    const FIRST: u64 = 7 * MIB + 3;
}

impl Story for Checkpoints {
    fn title(&self) -> String {
        "checkpoints".into()
    }

    fn advance(&self, site: &Site, step: u64) -> Result<()> {
        in_parallel(Checkpoints::RANKS, |rank| {
            let mount = (step + rank) as usize;
            let file = site.open(mount, "restart.new")?;
            for piece in (0..Checkpoints::VARIABLES).map(|variable| variable * Checkpoints::RANKS + rank) {
                let offset = Checkpoints::FIRST + piece * Checkpoints::PIECE as u64;
                let bytes = noise(step, piece, Checkpoints::PIECE);
                match rank {
                    0 => site.write_by_preload(&site.path(mount, "restart.new"), offset, &bytes)?,
                    _ => file.write_all_at(&bytes, offset)?,
                }
            }
            Ok(())
        })?;
        Ok(fs::rename(site.path(step as usize, "restart.new"), site.path(step as usize, "restart"))?)
    }

    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()> {
        let file = File::open(site.path(mount, "restart"))?;
        let (mut steps, pieces) = (window.steps(), Checkpoints::RANKS * Checkpoints::VARIABLES);
        let seen = read_once(&file, Checkpoints::FIRST, 3 * MIB as usize)?;
        let image = |step| Vec::from_iter((0..pieces).map(|it| noise(step, it, Checkpoints::PIECE))).concat();
        ensure!(steps.any(|step| seen == image(step)), "{} bytes that are no such checkpoint", seen.len());
        let size = file.metadata()?.len();
        ensure!(size == Checkpoints::FIRST + seen.len() as u64, "the size is {size}");
        Ok(())
    }
}
