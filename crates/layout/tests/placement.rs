//! Chunks spread evenly over groups and seats, and impossible codes and layouts are refused.

use std::collections::BTreeSet;

use proptest::prelude::*;
use stripeline_layout::{Code, DEFAULT_UNIT, Error, GroupId, Layout, MAX_CHUNK, MAX_FILE_SIZE, Piece};

fn layout(groups: u32, seed: u64) -> Layout {
    let code = Code::new(8, 2).expect("a usable code");
    let chunk = Layout::chunk_for(code, DEFAULT_UNIT);
    Layout {
        code,
        first_code: None,
        unit: DEFAULT_UNIT,
        chunk,
        large_chunk: None,
        groups: (0..groups).map(GroupId).collect(),
        seed,
    }
}

fn nth_chunk(layout: &Layout, index: u64) -> Piece {
    layout.piece_at(index * u64::from(layout.chunk))
}

proptest! {
    #[test]
    fn pieces_tile_a_range(start in prop_oneof![15_u64 << 26..1 << 30, 0..1_u64 << 40, Just(MAX_FILE_SIZE - (1 << 26))], len in 0..1_u64 << 26) {
        let layout = Layout { large_chunk: (len % 2 == 0).then_some(MAX_CHUNK), ..layout(7, start) };
        let mut next = start;
        for piece in layout.pieces(start..start + len) {
            prop_assert!(!piece.range.is_empty() && piece.range.end <= layout.largest_chunk());
            prop_assert_eq!(piece.in_file().start, next);
            prop_assert_eq!(piece.group, layout.piece_at(piece.in_file().end - 1).group);
            next = piece.in_file().end;
        }
        prop_assert_eq!(next, start + len);
    }

    #[test]
    fn a_width_has_the_groups_of_every_byte_before_it_and_under_twice_as_many(groups in 1..300_u32, size in 1..1_u64 << 32, shift in 0..12_u32, is_narrow: bool) {
        let (size, mut layout) = ((size >> shift).max(1), Layout { large_chunk: Some(MAX_CHUNK), ..layout(groups, size) });
        if is_narrow {
            layout = layout.with_first_group(GroupId(groups), Code::COPIES);
        }
        let reached = BTreeSet::from_iter(layout.pieces(0..size).map(|piece| piece.group));
        let within = layout.groups_within(layout.width_for(size));
        let distinct = BTreeSet::from_iter(within.iter().copied());
        prop_assert_eq!((within[0], within.len()), (layout.first_group(), distinct.len()));
        prop_assert!(reached.is_subset(&distinct) && within.len() <= 2 * reached.len());
    }

    #[test]
    fn in_n_runs_each_group_has_each_rotation_once(groups in 1..1100_u64, seed: u64, run in 0..1_u64 << 20) {
        let layout = layout(groups as u32, seed);
        let pieces = (run * groups..(run + 10) * groups).map(|index| nth_chunk(&layout, index));
        let distinct: BTreeSet<_> = pieces.map(|piece| (piece.group, piece.chunk.rotation)).collect();
        prop_assert_eq!(distinct.len() as u64, 10 * groups);
    }
}

#[test]
fn chunks_are_large_after_the_first_gib_and_still_take_every_group_in_turn() {
    let small = layout(64, 1);
    let large = Layout { large_chunk: Layout::large_chunk_for(small.chunk), ..small.clone() };
    let pieces = Vec::from_iter(large.pieces(0..2 << 30));
    assert_eq!(
        Vec::from_iter(pieces.iter().map(|piece| piece.range.end >> 20)),
        [&[4; 256][..], &[16; 64]].concat()
    );
    assert_eq!(BTreeSet::from_iter(pieces[256..].iter().map(|piece| piece.group)).len(), 64);
    for large_chunk in [0, small.chunk + 1, 2 * MAX_CHUNK].map(Some) {
        assert!(matches!(Layout { large_chunk, ..small.clone() }.check(), Err(Error::Chunk { .. })));
    }
}

/// Slabs of exactly two runs are the worst case: round robin would put all 512 ranks on one group.
#[test]
fn equal_slabs_do_not_move_over_the_groups_in_lockstep() {
    for seed in 0..20 {
        let layout = layout(64, seed);
        for step in 0..128 {
            let mut ranks_on = [0; 64];
            for rank in 0..512 {
                ranks_on[nth_chunk(&layout, rank * 128 + step).group.0 as usize] += 1;
            }
            assert!(ranks_on.iter().all(|&ranks| ranks <= 4 * 8), "seed {seed}, step {step}: {ranks_on:?}");
        }
    }
}

#[test]
fn the_default_code_leaves_a_domain_spare() {
    let chosen = [4, 5, 6, 7, 10, 11, 15, 16, 20, 21, 1000]
        .map(|domains| Code::default_for(1000, domains).unwrap().to_string());
    assert_eq!(chosen, ["2+2", "2+2", "3+2", "4+2", "4+2", "8+2", "8+2", "12+3", "12+3", "16+4", "16+4"]);
    assert_eq!(Code::default_for(3, 3), Err(Error::TooFewDomains(3)));
}

#[test]
fn only_a_large_cluster_gets_a_wide_code() {
    let chosen = [20, 31, 32].map(|servers| Code::default_for(servers, servers).unwrap().to_string());
    assert_eq!(chosen, ["8+2", "8+2", "16+4"]);
}

#[test]
fn impossible_codes_are_refused_however_they_arrive() {
    for text in [
        "",
        "8",
        "8+",
        "8+2+6",
        "8+2+1+1",
        "0+2",
        "1+1",
        "1+3",
        "2+4",
        "8+0",
        "31+2",
        "2+18446744073709551615",
    ] {
        assert!(text.parse::<Code>().is_err(), "{text}");
    }
    assert_eq!(postcard::from_bytes(&[8, 2]), Ok(Code::new(8, 2).unwrap()));
    assert!(postcard::from_bytes::<Code>(&[0, 2]).is_err());
}

#[test]
fn impossible_layouts_are_refused() {
    let sound = layout(3, 0);
    assert_eq!(sound.check(), Ok(()));
    for unit in [0, MAX_CHUNK / 8 + 1, u32::MAX] {
        let layout = Layout { unit, chunk: Layout::chunk_for(sound.code, unit), ..sound.clone() };
        assert!(matches!(layout.check(), Err(Error::Unit { .. })));
    }
    for chunk in [0, 4096, sound.chunk + 1, 2 * MAX_CHUNK] {
        assert!(matches!(Layout { chunk, ..sound.clone() }.check(), Err(Error::Chunk { .. })));
    }
    for groups in [vec![], vec![GroupId(1), GroupId(1)]] {
        assert_eq!(Layout { groups, ..sound.clone() }.check(), Err(Error::Groups));
    }
}
