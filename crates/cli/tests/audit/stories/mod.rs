//! Stories: things in the file system whose state is known for each step.
//!
//! One author takes the steps, through each mount in turn. So there is one rule for every observation:
//! it shows a step no older than the last that had returned when it began, and no newer than the last
//! that had begun when it ended. Step 0 is taken before anyone looks.

mod bytes;
mod names;
mod sizes;
mod streams;

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::doors::Site;

pub trait Story: Send + Sync {
    fn title(&self) -> String;

    /// Takes a step, through mount number `step` if one is enough.
    fn advance(&self, site: &Site, step: u64) -> Result<()>;

    /// Looks through a mount, and fails unless the window allows what it saw.
    fn inspect(&self, site: &Site, mount: usize, window: &Window) -> Result<()>;
}

/// How far a story's author has come.
#[derive(Default)]
pub struct Progress {
    begun: AtomicU64,
    returned: AtomicU64,
}

impl Progress {
    pub fn take_step(&self, story: &dyn Story, site: &Site) -> Result<u64> {
        let step = self.begun.fetch_add(1, SeqCst) + 1;
        story.advance(site, step)?;
        self.returned.store(step, SeqCst);
        Ok(step)
    }

    pub fn window(&self) -> Window<'_> {
        Window { oldest: self.returned.load(SeqCst), begun: &self.begun }
    }
}

/// Opened before an observation.
pub struct Window<'a> {
    pub oldest: u64,
    begun: &'a AtomicU64,
}

impl Window<'_> {
    /// The steps that an observation which has ended may show.
    pub fn steps(&self) -> RangeInclusive<u64> {
        self.oldest..=self.begun.load(SeqCst)
    }
}

/// Every story, at step 0.
pub fn begin_all(site: &Site) -> Result<Vec<Box<dyn Story>>> {
    let mut stories: Vec<_> = bytes::stories(site)?.into_iter().chain(names::stories(site)?).collect();
    stories.push(Box::new(sizes::Leaflets::new(site)?));
    stories.push(Box::new(streams::Stream));
    stories.iter().try_for_each(|story| story.advance(site, 0))?;
    Ok(stories)
}

/// Incompressible bytes that belong to one step and one writer.
pub fn noise(step: u64, writer: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(step << 8 | writer).fill_bytes(&mut bytes);
    bytes
}
