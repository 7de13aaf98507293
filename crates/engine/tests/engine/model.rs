//! A random workload, and plain maps that say what the engine should hold.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stripeline_engine::{Blob, Engine, Error, Table, Tables};

use crate::machine::commit;

pub const ROWS: Table<u16, Vec<u8>> = Table::new(1);
pub const FILES: Table<u16, Blob> = Table::new(2);
const GUARDS: Table<(), usize> = Table::new(3);
const KEYS: u16 = 300;

/// Bytes that the index cannot code any shorter.
pub fn noise(seed: u64, length: usize) -> Vec<u8> {
    StdRng::seed_from_u64(seed).random_iter().take(length).collect()
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    pub guards: usize,
    pub rows: BTreeMap<u16, Vec<u8>>,
    pub files: BTreeMap<u16, Bytes>,
}

impl Contents {
    pub async fn of(engine: &Engine) -> Result<Self, Error> {
        let guards = engine.lock().get(GUARDS, &())?.unwrap_or(0);
        let rows = engine.lock().range(ROWS, ..).collect::<Result<_, _>>()?;
        let blobs: Vec<_> = engine.lock().range(FILES, ..).collect::<Result<_, _>>()?;
        let mut files = BTreeMap::new();
        for (key, blob) in blobs {
            files.insert(key, engine.read_blob(blob, 0..blob.len()).await?);
        }
        Ok(Self { guards, rows, files })
    }
}

pub struct Model {
    pub random: StdRng,
    /// The contents after each guard.
    pub history: Vec<Contents>,
    /// The last guard that is known to be durable.
    pub durable: usize,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), history: vec![Contents::default()], durable: 0 }
    }

    pub fn latest(&self) -> &Contents {
        self.history.last().unwrap()
    }

    pub async fn run(&mut self, engine: &Engine, guards: usize) -> Result<(), Error> {
        for _ in 0..guards {
            engine.room().await;
            self.change(&mut engine.lock())?;
            self.compare_scan(&engine.lock())?;
            match self.random.random_range(0..10) {
                0..4 => self.commit(engine).await?,
                4 => tokio::time::sleep(Duration::from_millis(self.random.random_range(0..3000))).await,
                5..8 => tokio::task::yield_now().await,
                _ => {}
            }
        }
        Ok(())
    }

    pub async fn commit(&mut self, engine: &Engine) -> Result<(), Error> {
        commit(engine).await?;
        self.durable = self.latest().guards;
        Ok(())
    }

    /// Checks an engine that has just been opened, and goes on from what it holds.
    pub async fn resume(&mut self, engine: &Engine) -> Result<(), Error> {
        let found = Contents::of(engine).await?;
        assert!(
            found.guards >= self.durable,
            "{} guards were durable, {} are left",
            self.durable,
            found.guards
        );
        assert!(found == self.history[found.guards], "wrong contents after {} guards", found.guards);
        self.history.truncate(found.guards + 1);
        self.durable = found.guards;
        Ok(())
    }

    fn bytes(&mut self, most: usize) -> Vec<u8> {
        let mut bytes = vec![0; self.random.random_range(0..most)];
        self.random.fill(&mut bytes[..]);
        bytes
    }

    fn change(&mut self, tables: &mut Tables) -> Result<(), Error> {
        let mut next = self.latest().clone();
        if self.random.random_bool(0.7) {
            let (key, bytes) = (self.random.random_range(0..12), Bytes::from(self.bytes(30_000)));
            let (old, blob) = (tables.get(FILES, &key)?, tables.append_blob(bytes.clone())?);
            old.into_iter().for_each(|old| tables.free_blob(old));
            tables.put(FILES, &key, &blob);
            next.files.insert(key, bytes);
        }
        for _ in 0..self.random.random_range(0..30) {
            let (key, value) = (self.random.random_range(0..KEYS), self.bytes(100));
            tables.put(ROWS, &key, &value);
            next.rows.insert(key, value);
        }
        let first = self.random.random_range(0..KEYS);
        let doomed = if self.random.random_ratio(1, 25) { 0..KEYS } else { first..first + 25 };
        for key in doomed {
            tables.delete(ROWS, &key);
            next.rows.remove(&key);
        }
        next.guards += 1;
        tables.put(GUARDS, &(), &next.guards);
        self.history.push(next);
        Ok(())
    }

    /// Scans a random range from both ends at once.
    fn compare_scan(&mut self, tables: &Tables) -> Result<(), Error> {
        let start = self.random.random_range(0..KEYS);
        let range = start..=self.random.random_range(start..KEYS);
        let rows = &self.history.last().unwrap().rows;
        assert_eq!(tables.get(ROWS, &start)?.as_ref(), rows.get(&start));
        let mut expected = rows.range(range.clone()).map(|(key, value)| (*key, value.clone()));
        let mut found = tables.range(ROWS, range);
        loop {
            let (found, expected) = match self.random.random() {
                true => (found.next(), expected.next()),
                false => (found.next_back(), expected.next_back()),
            };
            assert_eq!(found.transpose()?, expected);
            if expected.is_none() {
                return Ok(());
            }
        }
    }
}
