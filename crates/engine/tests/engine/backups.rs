//! Copies of a running engine whose files, or parts of files, are from different moments.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use host::{Access, BLOCK};
use rand::Rng;
use simhost::Node;
use stripeline_engine::{Error, Options};

use crate::machine::{DIRECTORY, commit, disk, open, open_with, settle, simulate};
use crate::model::{FILES, Model, ROWS};

type Files = BTreeMap<String, Vec<u8>>;

fn copy(node: &Node) -> Files {
    let name = |path: &str| path[DIRECTORY.len() + 1..].to_owned();
    node.files().into_iter().map(|(path, _)| (name(&path), node.contents(&path).unwrap())).collect()
}

fn restore(node: &Node, files: &Files) {
    node.wipe();
    let disk = disk(node);
    files
        .iter()
        .for_each(|(name, bytes)| disk.open(name, Access::Cached).unwrap().write_at(0, bytes).unwrap());
}

/// The workload, and a copy of the engine at each of several moments.
async fn moments(node: &Node, seed: u64) -> (Model, Vec<Files>) {
    let (engine, mut model, mut moments) = (open(node).await.unwrap(), Model::new(seed), Vec::new());
    for round in 0..6 {
        model.run(&engine, 40).await.unwrap();
        model.commit(&engine).await.unwrap();
        if round % 2 == 0 {
            settle().await;
        }
        moments.push(copy(node));
    }
    (model, moments)
}

/// Opens the engine, and requires a refusal or the tables as they once were. Blobs have their owner's checksums.
async fn opens_as_it_once_was(node: &Node, model: &Model) -> bool {
    let engine = match open(node).await {
        Ok(engine) => engine,
        Err(Error::Corrupt(_)) => return false,
        Err(error) => panic!("{error}"),
    };
    let rows: BTreeMap<_, _> = engine.lock().range(ROWS, ..).map(Result::unwrap).collect();
    let blobs: Vec<_> =
        engine.lock().range(FILES, ..).map(Result::unwrap).map(|(key, it)| (key, it.len())).collect();
    let was_so = model.history.iter().any(|old| {
        old.rows == rows && old.files.iter().map(|(&key, bytes)| (key, bytes.len())).eq(blobs.iter().copied())
    });
    assert!(was_so, "the tables were never like this");
    engine.lock().put(ROWS, &1000, &vec![1; 100]);
    engine.close().await.unwrap();
    true
}

#[test]
fn an_index_with_parts_from_two_moments_is_rebuilt() {
    for seed in 0..4 {
        simulate(seed, async |node| {
            let (model, moments) = moments(&node, seed).await;
            for (base, other) in [(0, 2), (2, 4), (2, 5), (4, 2)] {
                let (own, other) = (&moments[base]["index"], &moments[other]["index"]);
                // Between two pages, so that each passes its own checksum.
                for cut in (2 * BLOCK + 4..own.len().min(other.len())).step_by(3 * (BLOCK + 4)) {
                    let mut files = moments[base].clone();
                    let index = files.get_mut("index").unwrap();
                    index.iter_mut().zip(other).skip(cut).for_each(|(byte, other)| *byte = *other);
                    restore(&node, &files);
                    assert!(opens_as_it_once_was(&node, &model).await, "seed {seed}, cut {cut}");
                }
            }
        });
    }
}

#[test]
fn any_mix_of_files_and_of_their_parts_is_refused_or_gives_an_earlier_state() {
    let mut opened = 0;
    for seed in 0..8 {
        opened += simulate(seed, async |node| {
            let ((mut model, moments), mut opened) = (moments(&node, seed).await, 0);
            let names: BTreeSet<_> = moments.iter().flat_map(|files| files.keys()).collect();
            for _ in 0..100 {
                let (random, mut files) = (&mut model.random, Files::new());
                let base = random.random_range(0..moments.len());
                for &name in &names {
                    let pick = |random: &mut rand::rngs::StdRng| {
                        moments[if random.random_bool(0.85) {
                            base
                        } else {
                            random.random_range(0..moments.len())
                        }]
                        .get(name)
                    };
                    let Some(mut bytes) = pick(random).cloned() else { continue };
                    if let Some(rest) = pick(random) {
                        let cut = random.random_range(0..=bytes.len() / BLOCK) * BLOCK;
                        bytes.truncate(cut);
                        bytes.extend(rest.iter().skip(cut));
                    }
                    files.insert(name.clone(), bytes);
                }
                restore(&node, &files);
                opened += usize::from(opens_as_it_once_was(&node, &model).await);
            }
            opened
        });
    }
    assert!(opened > 100, "only {opened} mixes were opened");
}

#[test]
fn a_segment_that_is_cut_short_is_refused_even_if_it_still_has_its_full_length() {
    simulate(0, async |node| {
        let options = Options::tiny();
        let (length, engine) = (options.segment_bytes as usize, open_with(&node, options).await.unwrap());
        let blob = engine.lock().append_blob(Bytes::from(vec![1; length + 4 * BLOCK])).unwrap();
        commit(&engine).await.unwrap();
        engine.close().await.unwrap();
        let whole = copy(&node);
        let mut files = whole.clone();
        files.get_mut("0000000000.log").unwrap().truncate(length + BLOCK);
        restore(&node, &files);
        assert!(matches!(open(&node).await, Err(Error::Corrupt(why)) if why.contains("is cut short")));
        restore(&node, &whole);
        assert_eq!(
            open(&node).await.unwrap().read_blob(blob, 0..blob.len()).await.unwrap().len(),
            blob.len()
        );
    });
}
