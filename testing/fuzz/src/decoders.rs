//! What needs no cluster: raw bytes as each kind of message and as text, and fragments of any geometry.

use bytes::Bytes;
use layout::{Code, Layout, MAX_FILE_SIZE, Seat, Stripe};
use protocol::store::{Answer, Extent, Found, Page};
use protocol::{ServerId, cluster, guest, meta, namespace, status, wire};
use serde::Serialize;
use serde::de::DeserializeOwned;
use transport::{ClusterKey, Credential};

use crate::Tape;

const DECODERS: [fn(&mut Tape); 14] = [
    message::<guest::Visit>,
    message::<guest::Question>,
    message::<guest::Told<Credential>>,
    message::<meta::Ask>,
    message::<meta::Answer>,
    message::<Answer<Found>>,
    message::<Answer<Page>>,
    message::<Answer<Vec<Answer<Extent>>>>,
    message::<Option<cluster::HeartbeatReply>>,
    message::<status::Status>,
    message::<namespace::Answer<Vec<(namespace::Entry, namespace::Inode)>>>,
    text,
    layout,
    fragments,
];

pub(crate) fn decode(tape: &mut Tape) {
    tape.pick(&DECODERS)(tape);
}

/// A message with some bytes changed. If it still decodes, it says the same after another round.
fn message<T: Serialize + DeserializeOwned>(tape: &mut Tape) {
    let mut bytes = tape.forge::<T>().map_or(Vec::new(), |message| wire::encode(&message).into());
    tape.garble(&mut bytes);
    if let Ok(message) = wire::decode::<T>(&bytes) {
        let again = wire::encode(&message);
        assert_eq!(wire::decode::<T>(&again).map(|message| wire::encode(&message)), Ok(again));
    }
}

fn text(tape: &mut Tape) {
    let text = String::from_utf8_lossy(&tape.bytes(80)).into_owned();
    drop((ClusterKey::from_hex(&text), text.parse::<Code>(), text.parse::<ServerId>()));
}

/// The pieces of a layout that passes its check make up the range, and each passes its own.
fn layout(tape: &mut Tape) {
    tape.hint("code", [2]);
    tape.hint("chunk", [12, 1 << 24]);
    let Some((layout, start)) = tape.forge::<(Layout, u64)>().filter(|(it, _)| it.check().is_ok()) else {
        return;
    };
    let start = start.min(MAX_FILE_SIZE - 99);
    let end = layout.pieces(start..start + 99).fold(start, |next, piece| {
        assert_eq!(piece.in_file().start, next);
        let stripe = Stripe {
            code: layout.code_at(piece.chunk.start),
            chunk: piece.chunk,
            range: piece.range.clone(),
            salt: 0,
        };
        assert!(stripe.check().is_ok(), "{stripe:?}");
        piece.in_file().end
    });
    assert_eq!(end, start + 99);
}

/// Any k fragments give back another, and none with a flipped bit passes.
fn fragments(tape: &mut Tape) {
    tape.hint("code", [1, 2, 2, 3, 8]);
    tape.hint("unit", [1, 7, 4096, 5000]);
    tape.hint("Range.end", [3, 4097, 50_000]);
    let is_sound = |stripe: &Stripe| stripe.check().is_ok() && stripe.range.len() < 1 << 17;
    let Some(stripe) = tape.forge().filter(is_sound) else { return };
    let (n, salt) = (stripe.code.n(), tape.byte());
    let mut sealed = stripe.encode(&Vec::from_iter(stripe.range.clone().map(|at| (at % 251) as u8 ^ salt)));
    let spares = Vec::from_iter(stripe.code.seats().skip(sealed.len()));
    sealed.extend(stripe.encode_spares(&spares, |seat| sealed[seat.index()].clone()));
    let (seat, blocks) =
        (Seat(tape.below(n) as u8), tape.number(["", ""]) as u32..tape.number(["", ""]) as u32);
    let part = |seat: Seat| sealed[seat.index()].slice(stripe.sealed_range(seat, blocks.clone()));
    let others = (1..n).map(|step| Seat(((seat.index() + step) % n) as u8));
    let sources: Vec<(Seat, Bytes)> = others.map(|other| (other, part(other))).collect();
    assert_eq!(stripe.rebuild(seat, blocks.clone(), &sources), part(seat));

    let mut damaged = part(seat).to_vec();
    let at = tape.below(damaged.len());
    match damaged.get_mut(at) {
        Some(byte) => *byte ^= 1 << tape.below(8),
        None => damaged.push(0),
    }
    assert!(stripe.verify(seat, blocks, &damaged).is_err());
}
