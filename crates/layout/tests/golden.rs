//! Pins what is disk format. If one of these fails, files that were written before can no longer be read.

use stripeline_layout::{Chunk, Code, GroupId, Layout, Stripe};

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn parity_is_byte_for_byte_that_of_isal() {
    const COLUMN: usize = 40;
    let vectors = include_str!("isal-parity.txt").lines().filter(|line| !line.starts_with('#'));
    assert_eq!(vectors.clone().count(), 10);
    for vector in vectors {
        let (code, expected) = vector.split_once(' ').unwrap();
        let code: Code = code.parse().unwrap();
        let data: Vec<u8> = (0..code.k() * COLUMN).map(|i| ((i * i * 7 + i * 13 + 5) % 251) as u8).collect();
        let chunk = Chunk { start: 0, unit: COLUMN as u32, rotation: 0 };
        let fragments = Stripe { code, chunk, range: 0..data.len() as u32, salt: 0 }.encode(&data);
        let parity: Vec<String> = fragments[code.k()..].iter().map(|sealed| hex(&sealed[..COLUMN])).collect();
        assert_eq!(parity.join(" "), expected, "{code}");
    }
}

#[test]
fn spare_seats_have_the_further_parity_columns_of_isal_whatever_the_rotation() {
    const COLUMN: usize = 40;
    let vector =
        include_str!("isal-parity.txt").lines().find_map(|line| line.strip_prefix("16+16 ")).unwrap();
    let data: Vec<u8> = (0..16 * COLUMN).map(|i| ((i * i * 7 + i * 13 + 5) % 251) as u8).collect();
    let (code, chunk) = ("16+4+8".parse().unwrap(), Chunk { start: 0, unit: COLUMN as u32, rotation: 7 });
    let stripe = Stripe { code, chunk, range: 0..data.len() as u32, salt: 0 };
    let fragments = stripe.encode(&data);
    for (seat, expected) in code.seats().skip(16).zip(vector.split(' ')).skip(4) {
        assert_eq!(
            hex(&stripe.encode_spares(&[seat], |it| fragments[it.index()].clone())[0][..COLUMN]),
            expected
        );
    }
}

#[test]
fn a_sealed_block_ends_with_its_masked_crc32c() {
    const CHECK_VALUE: u32 = 0xe306_9283;
    let chunk = Chunk { start: 0, unit: 4096, rotation: 0 };
    let copies = Stripe { code: Code::COPIES, chunk, range: 0..9, salt: 0x55 }.encode(b"123456789");
    for (copy, mask) in copies.iter().zip([0x55, 0xb100_0055, 0x6200_0055]) {
        assert_eq!(copy[..], [&b"123456789"[..], &(CHECK_VALUE ^ mask).to_le_bytes()].concat());
    }
}

#[test]
fn chunks_are_dealt_as_they_always_were() {
    let groups = (0..6).map(GroupId).collect();
    let layout = Layout {
        code: Code::new(4, 2).unwrap(),
        first_code: None,
        unit: 1,
        chunk: 4,
        large_chunk: None,
        groups,
        seed: 2026,
    };
    let dealt: Vec<_> = layout.pieces(0..48).map(|piece| (piece.group.0, piece.chunk.rotation)).collect();
    assert_eq!(dealt[..6], [(5, 3), (0, 5), (1, 4), (2, 4), (3, 0), (4, 1)]);
    assert_eq!(dealt[6..], [(2, 5), (3, 1), (4, 2), (5, 4), (0, 0), (1, 5)]);
}
