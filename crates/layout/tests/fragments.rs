//! Records of any shape come back whole, from any k fragments, and damage never passes.

use std::ops::Range;

use bytes::BytesMut;
use proptest::prelude::*;
use stripeline_layout::{
    BLOCK, Blocks, Chunk, Code, Corrupt, Encoder, Error, MAX_CHUNK, SEALED_BLOCK, Seat, Stripe,
};

fn codes() -> impl Strategy<Value = Code> {
    (1..12_usize, 1..6_usize).prop_filter_map("unusable", |(k, m)| Code::new(k, m).ok())
}

fn ranges() -> impl Strategy<Value = Range<u32>> {
    (0..70_000_u32, prop_oneof![0..40_u32, 0..150_000_u32]).prop_map(|(start, len)| start..start + len)
}

fn stripes() -> impl Strategy<Value = Stripe> {
    let units = prop_oneof![1..9_u32, Just(4096), Just(65_536), 9..20_000_u32];
    (codes(), units, any::<u8>(), ranges(), any::<u32>()).prop_map(|(code, unit, turn, range, salt)| Stripe {
        code,
        chunk: Chunk { start: 0, unit, rotation: turn % code.n() as u8 },
        range,
        salt,
    })
}

/// Never zero, and different at different offsets.
fn byte_at(offset: u32) -> u8 {
    (offset.wrapping_mul(0x9e37_79b1) >> 24) as u8 | 1
}

fn bytes_of(stripe: &Stripe) -> Vec<u8> {
    stripe.range.clone().map(byte_at).collect()
}

fn seat_of(stripe: &Stripe, offset: u32) -> Seat {
    let column = offset / stripe.chunk.unit % stripe.code.k() as u32;
    Seat(((column + u32::from(stripe.chunk.rotation)) % stripe.code.n() as u32) as u8)
}

proptest! {
    #[test]
    fn spare_seats_leave_the_others_their_fragments_and_decode_like_any(
        dense in stripes().prop_map(|it| Stripe { code: Code::new(16, 4).unwrap(), ..it }),
        seats in Just(Vec::from_iter((0..28).map(Seat))).prop_shuffle(),
        at_once in 1..9_usize,
    ) {
        let stripe = Stripe { code: dense.code.with_spares(8).unwrap(), ..dense.clone() };
        let mut fragments = stripe.encode(&bytes_of(&stripe));
        prop_assert_eq!(&fragments, &dense.encode(&bytes_of(&dense)));
        for spares in Vec::from_iter((20..28).map(Seat)).chunks(at_once) {
            fragments.extend(stripe.encode_spares(spares, |seat| fragments[seat.index()].clone()));
        }
        let sources = Vec::from_iter(seats[1..].iter().map(|&seat| (seat, fragments[seat.index()].clone())));
        prop_assert_eq!(&stripe.rebuild(seats[0], stripe.all_blocks(seats[0]), &sources), &fragments[seats[0].index()]);
    }

    #[test]
    fn a_record_may_arrive_in_any_parts_and_end_before_its_room_does(
        stripe in stripes(),
        part in prop_oneof![1..9_usize, 4000..20_000_usize],
        unused in prop_oneof![Just(0), 0..200_000_u32],
    ) {
        let room = Stripe { range: stripe.range.start..stripe.range.end + unused, ..stripe.clone() };
        let (mut encoder, bytes) = (Encoder::new(&room, BytesMut::with_capacity), bytes_of(&stripe));
        bytes.chunks(part).for_each(|part| encoder.push(part));
        prop_assert_eq!(encoder.stripe(), &stripe);
        prop_assert!(encoder.finish() == stripe.encode(&bytes));
    }

    #[test]
    fn fragments_never_outgrow_their_one_allocation(stripe in stripes()) {
        let mut room = 0..0;
        let fragments = stripe.encode_in(&bytes_of(&stripe), |length| {
            let buffer = BytesMut::with_capacity(length);
            room = buffer.as_ptr().addr()..buffer.as_ptr().addr() + length;
            buffer
        });
        prop_assert!(fragments.iter().all(|sealed| sealed.is_empty() || room.contains(&sealed.as_ptr().addr())));
    }

    #[test]
    fn any_range_reads_back_from_just_the_blocks_that_hold_it(stripe in stripes(), wanted in ranges()) {
        let fragments = stripe.encode(&bytes_of(&stripe));
        let mut out = vec![0; wanted.len()];
        for seat in stripe.seats_for(wanted.clone()) {
            let blocks = stripe.blocks(seat, wanted.clone());
            let sealed = &fragments[seat.index()][stripe.sealed_range(seat, blocks.clone())];
            prop_assert_eq!(stripe.verify(seat, blocks.clone(), sealed), Ok(()));
            stripe.scatter(seat, blocks, sealed, wanted.clone(), &mut out);
        }
        let expected = wanted.map(|offset| if stripe.range.contains(&offset) { byte_at(offset) } else { 0 });
        prop_assert!(expected.eq(out));
    }

    #[test]
    fn any_spans_assemble_from_any_k_seats_and_from_fewer_only_as_far_as_those_have_them(
        (stripe, seats) in stripes().prop_flat_map(|stripe| {
            let seats = Just(Vec::from_iter(stripe.code.seats())).prop_shuffle();
            (Just(stripe), seats)
        }),
        edges in prop::collection::btree_set(0..150_000_u32, 2..9),
        lacks_one: bool,
    ) {
        let (fragments, Range { start, end }) = (stripe.encode(&bytes_of(&stripe)), stripe.range.clone());
        let edges = Vec::from_iter(edges.into_iter().map(|edge| (start + edge).min(end)));
        let spans = Vec::from_iter(edges.chunks_exact(2).map(|it| it[0]..it[1]).filter(|it| !it.is_empty()));
        let whole = |&seat: &Seat| Blocks { seat, blocks: 0..u32::MAX, sealed: fragments[seat.index()].clone() };
        let at_hand = Vec::from_iter(seats[usize::from(lacks_one)..stripe.code.k()].iter().map(whole));
        let mut out = vec![0; stripe.range.len()];
        let missing = stripe.assemble(&at_hand, &spans, start, &mut out).unwrap();
        prop_assert!(lacks_one || missing.is_empty());
        prop_assert!(missing.iter().all(|(seat, _)| at_hand.iter().all(|it| it.seat != *seat)));
        let is_given = |offset: u32| {
            spans.iter().any(|it| it.contains(&offset))
                && missing.iter().all(|(seat, _)| *seat != seat_of(&stripe, offset))
        };
        let expected = (start..end).map(|offset| if is_given(offset) { byte_at(offset) } else { 0 });
        prop_assert!(expected.eq(out));
    }

    #[test]
    fn an_assembly_names_a_damaged_source_and_writes_no_wrong_byte(
        stripe in stripes().prop_map(|it| Stripe { code: Code::new(4, 2).unwrap(), ..it }),
        source in 2..6_usize,
        place: prop::sample::Index,
    ) {
        let stripe = Stripe { range: 0..stripe.chunk.unit * 4 * 3, ..stripe };
        let (fragments, damaged) = (stripe.encode(&bytes_of(&stripe)), stripe.seat(source));
        let at_hand = Vec::from_iter((2..6).map(|column| stripe.seat(column)).map(|seat| {
            let mut sealed = fragments[seat.index()].to_vec();
            *place.get_mut(&mut sealed) ^= u8::from(seat == damaged);
            Blocks { seat, blocks: stripe.all_blocks(seat), sealed: sealed.into() }
        }));
        let mut out = vec![0; stripe.range.len()];
        let verdict = stripe.assemble(&at_hand, std::slice::from_ref(&stripe.range), 0, &mut out);
        prop_assert_eq!(verdict.unwrap_err().0, damaged);
        prop_assert!((0..).zip(out).all(|(offset, byte)| byte == 0 || byte == byte_at(offset)));
    }

    #[test]
    fn units_go_round_robin_over_the_rotated_seats(stripe in stripes()) {
        let fragments = stripe.encode(&bytes_of(&stripe));
        let data_seats = stripe.seats_for(stripe.range.clone());
        prop_assert!(stripe.range.clone().all(|offset| data_seats.contains(&seat_of(&stripe, offset))));
        for seat in data_seats {
            let blocks = fragments[seat.index()].chunks(SEALED_BLOCK);
            let held = blocks.flat_map(|block| &block[..block.len() - 4]).copied();
            prop_assert!(stripe.range.clone().filter(|&at| seat_of(&stripe, at) == seat).map(byte_at).eq(held));
        }
    }

    #[test]
    fn any_k_seats_rebuild_any_blocks_of_another(
        (stripe, seats) in stripes().prop_flat_map(|stripe| {
            let seats = Just(Vec::from_iter(stripe.code.seats())).prop_shuffle();
            (Just(stripe), seats)
        }),
        blocks in prop_oneof![Just(0..u32::MAX), (0..4_u32, 0..9_u32).prop_map(|(at, len)| at..at + len)],
    ) {
        let fragments = stripe.encode(&bytes_of(&stripe));
        let part = |seat: Seat| fragments[seat.index()].slice(stripe.sealed_range(seat, blocks.clone()));
        let (known, lost) = seats.split_at(stripe.code.k());
        let sources: Vec<_> = known.iter().map(|&seat| (seat, part(seat))).collect();
        for &seat in lost {
            prop_assert_eq!(fragments[seat.index()].len(), stripe.sealed_len(seat));
            prop_assert!(stripe.rebuild(seat, blocks.clone(), &sources) == part(seat));
        }
    }

    #[test]
    fn a_flipped_bit_or_a_lost_byte_is_found(stripe in stripes(), place: prop::sample::Index, bit in 0..8_u8) {
        for (seat, sealed) in stripe.code.seats().zip(stripe.encode(&bytes_of(&stripe))) {
            let verify = |sealed: &[u8]| stripe.verify(seat, stripe.all_blocks(seat), sealed);
            prop_assert_eq!(verify(&sealed), Ok(()));
            if !sealed.is_empty() {
                let (mut damaged, place) = (sealed.to_vec(), place.index(sealed.len()));
                damaged[place] ^= 1 << bit;
                let block = (place / SEALED_BLOCK) as u32;
                prop_assert_eq!(verify(&damaged), Err(Corrupt::Checksum { block }));
                prop_assert!(verify(&sealed[..sealed.len() - 1]).is_err());
            }
        }
    }

    #[test]
    fn a_stripe_that_passes_its_check_never_panics(
        code in codes(),
        (start, unit, rotation) in (any::<u64>(), prop_oneof![any::<u32>(), 0..MAX_CHUNK], 0..12_u8),
        (from, to) in (0..MAX_CHUNK / 2, 0..MAX_CHUNK + 9),
        (seat, first, last) in any::<(u8, u32, u32)>(),
    ) {
        let stripe = Stripe { code, chunk: Chunk { start, unit, rotation }, range: from..to, salt: 0 };
        if stripe.check().is_ok() {
            let seat = Seat(seat);
            prop_assert!(stripe.blocks(seat, first..last).end <= stripe.all_blocks(seat).end);
            prop_assert!(stripe.sealed_range(seat, first..last).end <= stripe.sealed_len(seat));
            prop_assert!(stripe.verify(seat, first..last, b"junk").is_err());
        }
    }
}

fn eight_plus_two(range: Range<u32>) -> Stripe {
    let code = Code::new(8, 2).expect("a usable code");
    Stripe { code, chunk: Chunk { start: 0, unit: 4096, rotation: 3 }, range, salt: 1 }
}

#[test]
fn a_sound_block_in_the_wrong_place_is_refused() {
    let stripe = eight_plus_two(0..16 * BLOCK as u32);
    let block = &stripe.encode(&[0; 16 * BLOCK])[0][..SEALED_BLOCK];
    assert_eq!(stripe.verify(Seat(0), 0..1, block), Ok(()));
    assert!(stripe.verify(Seat(0), 1..2, block).is_err());
    assert!(stripe.verify(Seat(1), 0..1, block).is_err());
    assert!(Stripe { salt: 2, ..stripe }.verify(Seat(0), 0..1, block).is_err());
}

#[test]
fn an_unaligned_mebibyte_costs_a_quarter_more_and_a_small_write_three_copies() {
    let cost = |stripe: Stripe| stripe.code.seats().map(|seat| stripe.sealed_len(seat)).sum::<usize>();
    assert_eq!(cost(eight_plus_two(47_008..47_008 + (1 << 20))), 320 * SEALED_BLOCK);
    assert_eq!(cost(eight_plus_two(100..200)), 3 * 104);
}

#[test]
fn a_stripe_outside_its_chunk_is_refused() {
    let sound = eight_plus_two(0..MAX_CHUNK);
    assert_eq!(sound.check(), Ok(()));
    assert_eq!(eight_plus_two(0..MAX_CHUNK + 1).check(), Err(Error::Stripe));
    let with = |chunk| Stripe { chunk, ..sound.clone() }.check();
    assert_eq!(
        with(Chunk { rotation: stripeline_layout::MAX_SEATS as u8, ..sound.chunk }),
        Err(Error::Stripe)
    );
    for code in [sound.code, sound.code.core()] {
        let fits = |rotation| {
            Stripe { code, chunk: Chunk { rotation, ..sound.chunk }, ..sound.clone() }.fits(sound.code)
        };
        assert_eq!([fits(9), fits(10)], [true, false]);
    }
    assert_eq!(with(Chunk { start: u64::MAX - 1, ..sound.chunk }), Err(Error::Stripe));
    assert!(matches!(with(Chunk { unit: 0, ..sound.chunk }), Err(Error::Unit { .. })));
}

#[test]
fn fragments_that_are_all_damaged_are_salvaged_unless_too_many_share_a_block() {
    let (code, chunk) = (Code::new(4, 2).unwrap(), Chunk { start: 0, unit: 16_384, rotation: 1 });
    let stripe = Stripe { code, chunk, range: 100..120_000, salt: 7 };
    let fragments = stripe.encode(&(100..120_000).map(|at| (at % 251) as u8).collect::<Vec<_>>());
    let damaged = |bad_block: fn(usize) -> usize| -> Vec<_> {
        let damage = |seat: Seat| {
            let mut sealed = fragments[seat.index()].to_vec();
            sealed[bad_block(seat.index()) * SEALED_BLOCK] ^= 1;
            (seat, sealed.into())
        };
        code.seats().map(damage).collect()
    };
    for seat in code.seats() {
        let salvaged = stripe.salvage(seat, stripe.all_blocks(seat), &damaged(|seat| seat / 2));
        assert_eq!(salvaged.as_ref(), Some(&fragments[seat.index()]));
        assert_eq!(stripe.salvage(seat, stripe.all_blocks(seat), &damaged(|seat| seat / 3)), None);
    }
}
