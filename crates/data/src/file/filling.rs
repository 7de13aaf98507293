//! A flush that is still being filled. Each write is encoded as it is accepted, so a stream copies its bytes only once.

use bytes::BytesMut;
use layout::{Encoder, Piece, Stripe};

use super::File;
use crate::WriteOrder;
use crate::write::Draft;

/// A record that fills less than this part of its room is moved to memory of its own size. Its fragments may outlive its
/// flush, and are then counted only by their lengths.
const SPARSE_DIVISOR: usize = 4;

/// The bytes of one record so far, as fragments.
pub struct Filling {
    /// What the record is if it is filled.
    room: Piece,
    encoder: Encoder,
}

impl Filling {
    /// Adds the record's next bytes, which must fit its room.
    pub fn push(&mut self, bytes: &[u8]) {
        self.encoder.push(bytes);
    }

    /// The file offsets of the bytes so far.
    pub fn range(&self) -> std::ops::Range<u64> {
        self.piece().in_file()
    }

    fn piece(&self) -> Piece {
        Piece { range: self.encoder.stripe().range.clone(), ..self.room }
    }
}

impl File {
    /// Begins a record that ends within `room`, which are some file offsets of one chunk.
    pub(super) fn begin_filling(&self, room: std::ops::Range<u64>) -> Filling {
        let room = self.layout().pieces(room.clone()).next().filter(|piece| piece.in_file() == room);
        let room = room.expect("a record has room in one chunk");
        let (code, salt) = (self.layout().code_at(room.chunk.start), self.servers().host().random() as u32);
        let stripe = Stripe { code, chunk: room.chunk, range: room.range.clone(), salt };
        Filling { room, encoder: Encoder::new(&stripe, BytesMut::with_capacity) }
    }

    /// Ends the record where its bytes end. Only now is it known whether it is short enough to be narrow.
    pub(super) fn finish_filling(&self, filling: Filling) -> Draft {
        let _timer = timing::Stage::RecordEncode.begin();
        let (piece, stripe) = (filling.piece(), filling.encoder.stripe().clone());
        let code = self.shared.habits.code_for(self.servers(), self.layout(), &piece);
        let is_sparse = piece.range.len() < filling.room.range.len() / SPARSE_DIVISOR;
        let draft = Draft {
            user: self.user,
            group: piece.group,
            fragments: filling.encoder.finish(),
            stripe,
            held_back: Default::default(),
            pinned: None,
            needs_wide: false.into(),
            turn: WriteOrder::default().next(0..0),
        };
        if is_sparse || code != draft.stripe.code { draft.recoded(code) } else { draft }
    }
}
