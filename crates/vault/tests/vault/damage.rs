//! Damage is reported, or is harmless. It never gives a wrong row or a missing one.

use bytes::Bytes;
use host::{BLOCK, DiskFile};
use simhost::Node;
use stripeline_vault::{Error, Vault};

use crate::machine::{commit, disk, file, open, settle, simulate};
use crate::model::{Contents, FILES, Model, ROWS};

const FIRST_SEGMENT: &str = "0000000000.log";

fn flip(file: &dyn DiskFile, offset: u64) {
    let mut byte = [0];
    assert_eq!(file.read_at(offset, &mut byte).unwrap(), 1);
    file.write_at(offset, &[byte[0] ^ 1 << (offset % 8)]).unwrap();
}

/// Leaves rows in the index, and in batches after it. The last batch changes nothing.
async fn populate(node: &Node) -> Contents {
    let (vault, mut model) = (open(node).await.unwrap(), Model::new(5));
    model.run(&vault, 60).await.unwrap();
    settle().await;
    // The last checkpoint gives back a segment, so that the one before it is of no more use.
    let filler = vault.lock().append_blob(Bytes::from(vec![0; 100_000])).unwrap();
    vault.lock().free_blob(filler);
    settle().await;
    let mut contents = model.latest().clone();
    for key in 1000..1003 {
        vault.lock().put(ROWS, &key, &vec![7; 50]);
        contents.rows.insert(key, vec![7; 50]);
        commit(&vault).await.unwrap();
    }
    vault.lock().delete(ROWS, &u16::MAX);
    commit(&vault).await.unwrap();
    node.kill();
    contents
}

/// Returns whether damage was reported. Blobs may differ, for their owners check them.
async fn is_reported(node: &Node, expected: &Contents) -> bool {
    let vault = match open(node).await {
        Err(Error::Corrupt(_)) => return true,
        vault => vault.unwrap(),
    };
    match Contents::of(&vault).await {
        Err(Error::Corrupt(_)) => assert!(matches!(vault.failed().await, Error::Corrupt(_))),
        found => {
            let found = found.unwrap();
            assert!(found.guards == expected.guards && found.rows == expected.rows);
            assert!(found.files.keys().eq(expected.files.keys()));
            return false;
        }
    }
    true
}

#[test]
fn a_flipped_bit_in_any_file_is_reported_or_harmless() {
    simulate(0, async |node| {
        let expected = populate(&node).await;
        let image = node.snapshot();
        for suffix in ["format", "index", ".log"] {
            let mut reports = 0;
            for _ in 0..600 {
                node.restore(image.clone());
                node.rot(|path| path.ends_with(suffix)).unwrap();
                reports += usize::from(is_reported(&node, &expected).await);
            }
            assert!(reports > 0, "no flip in {suffix} mattered");
        }
    });
}

#[test]
fn rot_in_the_index_header_never_rolls_back_a_checkpoint() {
    simulate(0, async |node| {
        let expected = populate(&node).await;
        let image = node.snapshot();
        for offset in 0..512 {
            node.restore(image.clone());
            let copies = [offset, offset + BLOCK as u64 / 2];
            for copy in copies {
                flip(&*file(&node, "index"), copy);
                assert!(!is_reported(&node, &expected).await);
                node.restore(image.clone());
            }
            copies.into_iter().for_each(|copy| flip(&*file(&node, "index"), copy));
            assert!(is_reported(&node, &expected).await);
        }
    });
}

#[test]
fn an_index_that_has_lost_its_end_is_corruption() {
    simulate(0, async |node| {
        populate(&node).await;
        let image = node.snapshot();
        for length in (0..file(&node, "index").length().unwrap()).step_by(BLOCK) {
            node.restore(image.clone());
            file(&node, "index").set_length(length).unwrap();
            assert!(matches!(open(&node).await, Err(Error::Corrupt(_))), "{length} bytes passed");
        }
    });
}

#[test]
fn a_missing_file_is_corruption() {
    simulate(0, async |node| {
        let expected = populate(&node).await;
        let (image, names) = (node.snapshot(), disk(&node).list().unwrap());
        for name in names.iter().filter(|name| *name != "ballast") {
            node.restore(image.clone());
            disk(&node).remove(name).unwrap();
            assert!(matches!(open(&node).await, Err(Error::Corrupt(_))), "{name} was not missed");
        }
        for length in [0, 100, 20_000] {
            node.restore(image.clone());
            file(&node, "index").set_length(length).unwrap();
            assert!(is_reported(&node, &expected).await);
        }
    });
}

#[test]
fn the_scrubber_finds_rot_behind_the_cache() {
    let is_found = |seed: &u64| {
        simulate(*seed, async |node| {
            let vault = open(&node).await.unwrap();
            (0..100).for_each(|key| vault.lock().put(ROWS, &key, &vec![7; 300]));
            settle().await;
            let expected = Contents::of(&vault).await.unwrap();
            node.rot(|path| path.ends_with("index")).unwrap();
            if vault.scrub().await.is_err() {
                assert!(matches!(vault.failed().await, Error::Corrupt(_)));
                return true;
            }
            assert!(!is_reported(&node, &expected).await, "the scrubber missed rot that matters");
            false
        })
    };
    assert!((0..60).filter(is_found).count() > 10);
}

/// Three batches of one block, each with a blob from its byte 65 and changes from its byte 1065.
async fn flip_in_three_batches(node: &Node, batch: usize, byte: usize) -> Result<Vault, Error> {
    node.wipe();
    let vault = open(node).await?;
    for key in 0..3 {
        let blob = vault.lock().append_blob(Bytes::from(vec![9; 1000]))?;
        vault.lock().put(FILES, &key, &blob);
        commit(&vault).await?;
    }
    flip(&*file(node, FIRST_SEGMENT), (batch * BLOCK + byte) as u64);
    open(node).await
}

#[test]
fn only_the_last_batch_can_be_torn() {
    simulate(0, async |node| {
        for byte in (0..65).chain(1065..1090) {
            assert!(matches!(flip_in_three_batches(&node, 1, byte).await, Err(Error::Corrupt(_))));
        }
        for byte in [10, 500, 1070] {
            let vault = flip_in_three_batches(&node, 2, byte).await.unwrap();
            assert_eq!(Contents::of(&vault).await.unwrap().files.len(), 2);
        }
    });
}

#[test]
fn rot_in_an_earlier_blob_is_left_to_its_owner() {
    simulate(0, async |node| {
        let vault = flip_in_three_batches(&node, 1, 500).await.unwrap();
        let files = Contents::of(&vault).await.unwrap().files;
        assert!(files[&0] == files[&2] && files[&0] != files[&1]);
    });
}

#[test]
fn a_copy_of_a_batch_in_another_place_is_not_replayed() {
    simulate(0, async |node| {
        let vault = open(&node).await.unwrap();
        for value in 0..2 {
            vault.lock().put(ROWS, &0, &vec![value]);
            commit(&vault).await.unwrap();
        }
        let (segment, mut first) = (file(&node, FIRST_SEGMENT), [0; BLOCK]);
        segment.read_at(0, &mut first).unwrap();
        segment.write_at(2 * BLOCK as u64, &first).unwrap();
        assert_eq!(open(&node).await.unwrap().lock().get(ROWS, &0).unwrap(), Some(vec![1]));
    });
}

#[test]
fn a_newer_format_is_refused_untouched() {
    simulate(0, async |node| {
        populate(&node).await;
        let mut format = b"SLVAULT\n\0\0\0\x02 and whatever a later release puts here".to_vec();
        format.extend((crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &format) as u32).to_be_bytes());
        file(&node, "format").write_at(0, &format).unwrap();
        let before = node.files();
        assert!(matches!(open(&node).await, Err(Error::NewerFormat { found: 2, supported: 1 })));
        assert_eq!(node.files(), before);
    });
}
