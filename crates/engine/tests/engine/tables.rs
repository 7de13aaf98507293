//! Keys, ranges and untyped access.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use proptest::prelude::*;
use stripeline_engine::{Error, Key, Table};

use crate::machine::{open, settle, simulate};
use crate::model::ROWS;

type Compound = (Vec<u8>, bool, u32, String);

fn compound() -> impl Strategy<Value = Compound> {
    (prop::collection::vec(0..3u8, 0..3), any::<bool>(), any::<u32>(), "[\0aé]{0,3}")
}

fn encode(key: &impl Key) -> Vec<u8> {
    let mut bytes = Vec::new();
    key.encode(&mut bytes);
    bytes
}

proptest! {
    #[test]
    fn encodings_sort_as_their_keys_do(a in compound(), b in compound()) {
        prop_assert_eq!(encode(&a).cmp(&encode(&b)), a.cmp(&b));
        prop_assert_eq!(Compound::decode(&mut &encode(&a)[..]), Some(a));
    }

    #[test]
    fn only_an_encoding_decodes(bytes in prop::collection::vec(0..3u8, 0..20)) {
        if let Some(key) = Compound::decode(&mut &bytes[..]) {
            prop_assert!(bytes.starts_with(&encode(&key)));
        }
    }
}

#[test]
fn ranges_respect_their_bounds_and_their_table() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        let mut tables = engine.lock();
        let [before, middle, after] = [6, 7, 8].map(Table::<u8, ()>::new);
        for table in [before, middle, after] {
            [0, 1, 2, 255].iter().for_each(|key| tables.put(table, key, &()));
        }
        let keys = |bounds| tables.range(middle, bounds).map(|row| row.unwrap().0).collect::<Vec<_>>();
        assert_eq!(keys((Excluded(0), Included(255))), [1, 2, 255]);
        assert_eq!(keys((Included(0), Excluded(2))), [0, 1]);
        assert_eq!(keys((Included(2), Included(1))), []);
        assert_eq!(tables.range(middle, ..).count(), 4);
        assert!(matches!(tables.get(Table::<u8, u8>::new(7), &0), Err(Error::WrongType(7))));
    });
}

#[test]
fn a_frozen_view_keeps_its_rows_and_can_be_copied_elsewhere() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        engine.lock().put(ROWS, &1, &vec![1]);
        settle().await;
        engine.lock().put(ROWS, &2, &vec![2]);
        let frozen = engine.lock().freeze();
        (1..=2).for_each(|key| engine.lock().delete(ROWS, &key));
        settle().await;
        let rows: Vec<_> = frozen.raw_range(1, None).map(Result::unwrap).collect();
        assert_eq!(frozen.raw_range(1, Some(&rows[0].0)).count(), 1);
        rows.iter().for_each(|(key, value)| engine.lock().raw_put(1, key, value));
        let copied: Vec<_> = engine.lock().range(ROWS, ..).map(Result::unwrap).collect();
        assert_eq!(copied, [(1, vec![1]), (2, vec![2])]);
    });
}

#[test]
fn a_scan_that_finds_nothing_hides_no_row_from_later_reads() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        let (table, mut present) = (Table::<u8, ()>::new(7), BTreeSet::new());
        for added in [[9, 4], [5, 12], [0, 8]] {
            added.iter().for_each(|key| engine.lock().put(table, key, &()));
            present.extend(added);
            settle().await;
            let tables = engine.lock();
            for (start, end) in (0..14).flat_map(|start| (start..15).map(move |end| (start, end))) {
                let keys = || tables.range(table, start..end).map(|row| row.unwrap().0);
                assert!(keys().eq(present.range(start..end).copied()), "{start}..{end}");
                assert!(keys().rev().eq(present.range(start..end).rev().copied()), "{start}..{end}");
                assert_eq!(tables.get(table, &end).unwrap().is_some(), present.contains(&end), "{end}");
            }
        }
    });
}

#[test]
fn an_inserted_row_stays_deleted_whatever_lay_beneath_it() {
    simulate(0, async |node| {
        let engine = open(&node).await.unwrap();
        let (replaced, checkpointed, brief) = (1, 2, 3);
        engine.lock().put(ROWS, &replaced, &vec![1]);
        engine.lock().insert(ROWS, &checkpointed, &vec![2]);
        settle().await;
        engine.lock().delete(ROWS, &replaced);
        [replaced, brief].iter().for_each(|key| engine.lock().insert(ROWS, key, &vec![3]));
        [replaced, checkpointed, brief].iter().for_each(|key| engine.lock().delete(ROWS, key));
        assert_eq!(engine.lock().range(ROWS, ..).count(), 0);
        settle().await;
        assert_eq!(engine.lock().range(ROWS, ..).count(), 0);
    });
}
