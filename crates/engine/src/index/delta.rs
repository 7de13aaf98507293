//! Codes a key or a value as its difference from the one before.
//!
//! Neighbouring rows have the same fields at the same places, and most of those are equal. So only the bytes that differ
//! are stored. For each 64 bytes, one byte says which 8-byte words differ. Each of those has a byte that says which of its
//! bytes do, and then their XOR with the old ones.

use bytes::Buf;

const WORD: usize = 8;
const GROUP: usize = 8 * WORD;
/// Longer fields are stored as they are.
const CODED_MAX: usize = 4 * GROUP;

/// The word at `at`, with zeros beyond the end.
fn word(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    match rest.first_chunk() {
        Some(whole) => u64::from_le_bytes(*whole),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

pub(crate) fn put(out: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    match u8::try_from(new.len()) {
        Ok(length) if length < u8::MAX => out.push(length),
        _ => out.extend([u8::MAX].into_iter().chain((new.len() as u32).to_be_bytes())),
    }
    if new.len() > CODED_MAX {
        return out.extend_from_slice(new);
    }
    let old = &old[..old.len().min(new.len())];
    for start in (0..new.len()).step_by(GROUP) {
        let (mut group, mut length) = ([0; 1 + 8 * (1 + WORD)], 1);
        for (nth, at) in (start..new.len().min(start + GROUP)).step_by(WORD).enumerate() {
            let difference = word(old, at) ^ word(new, at);
            if difference != 0 {
                let (mut mask, mask_at) = (0, length);
                length += 1;
                for (bit, byte) in difference.to_le_bytes().into_iter().enumerate() {
                    group[length] = byte;
                    mask |= u8::from(byte != 0) << bit;
                    length += usize::from(byte != 0);
                }
                group[mask_at] = mask;
                group[0] |= 1 << nth;
            }
        }
        out.extend_from_slice(&group[..length]);
    }
}

/// Turns `field` into the next one, which it takes off the front of `input`.
pub(crate) fn take(input: &mut &[u8], field: &mut Vec<u8>) -> Option<()> {
    let length = match input.try_get_u8().ok()? {
        u8::MAX => input.try_get_u32().ok()? as usize,
        length => length.into(),
    };
    if length > CODED_MAX {
        input.split_off(..length)?.clone_into(field);
        return Some(());
    }
    field.resize(length, 0);
    for group in field.chunks_mut(GROUP) {
        for word in bits(input.try_get_u8().ok()?) {
            for byte in bits(input.try_get_u8().ok()?) {
                *group.get_mut(word * WORD + byte)? ^= input.try_get_u8().ok()?;
            }
        }
    }
    Some(())
}

fn bits(mut mask: u8) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (mask != 0).then_some(mask.trailing_zeros() as usize)?;
        mask &= mask - 1;
        Some(lowest)
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;

    proptest::proptest! {
        #[test]
        fn any_field_is_decoded_after_any_other(mut old in vec(0..3u8, 0..300), new in vec(0..3u8, 0..300)) {
            let mut coded = Vec::new();
            super::put(&mut coded, &old, &new);
            let mut input = &coded[..];
            assert_eq!((super::take(&mut input, &mut old), input.len(), old), (Some(()), 0, new));
        }
    }
}
