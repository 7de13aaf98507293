//! Which of a file's writes are narrow records, and which kinds its reads expect. See [`Code::core`].
//!
//! Both are guesses. A wrong one costs room or a round trip, and never a wrong answer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cue::Cue;
use layout::{Code, Layout, Piece};
use link::health::{Reading, Threshold};
use parking_lot::Mutex;
use protocol::Seats;
use protocol::quorum::stops_writes;
use tokio::time::Instant;

use crate::Servers;
use crate::servers::GroupConns;

/// Beyond this, a write's bytes cost more than its messages, however large the file's units are.
pub(crate) const NARROW_BYTES_MAX: usize = 64 << 10;

/// The kinds of records that a read has met. With neither, the next read asks for both.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Kinds {
    pub(crate) narrow: bool,
    pub(crate) wide: bool,
}

impl Kinds {
    pub(crate) fn include(&mut self, other: Self) {
        (self.narrow, self.wide) = (self.narrow || other.narrow, self.wide || other.wide);
    }

    /// The codes to ask for, in a group with this one.
    pub(crate) fn codes(self, code: Code) -> impl Iterator<Item = Code> {
        let narrow = code.core() != code && (self.narrow || !self.wide);
        let wide = !narrow || self.wide || !self.narrow;
        wide.then_some(code).into_iter().chain(narrow.then_some(code.core()))
    }
}

/// What one open file has lately written and read.
#[derive(Default)]
pub(crate) struct Habits {
    writes_large: AtomicBool,
    pub(crate) last_read: Mutex<Kinds>,
    pub(crate) displacement: crate::holders::Displacement,
}

impl Habits {
    /// The code of a new record.
    ///
    /// Up to a row of the core's units, a narrow record takes no more room than a wide one. Up to a row of the group's, it is
    /// narrow unless the members are short of room. The end of a large call that spills into another chunk stays wide, so that
    /// the file's readers need not ask for both kinds.
    pub(crate) fn code_for(&self, servers: &Servers, layout: &Layout, piece: &Piece) -> Code {
        let code = layout.code_at(piece.chunk.start);
        let fits_a_row =
            |code: Code| piece.range.len() <= NARROW_BYTES_MAX.min(code.k() * layout.unit as usize);
        let is_at_an_edge =
            piece.range.start == 0 || piece.in_file().end == layout.chunk_at(piece.chunk.start).end;
        if !is_at_an_edge || !fits_a_row(code) {
            self.writes_large.store(!fits_a_row(code), Relaxed);
        }
        let has_room = || servers.roster(piece.group).is_ok_and(|it| !it.prefers_wide.load(Relaxed));
        let is_narrow = !self.writes_large.load(Relaxed) && (fits_a_row(code.core()) || has_room());
        let is_core_fit =
            || code.spares() == 0 || servers.roster(piece.group).is_ok_and(|it| it.small_code() != code);
        if is_narrow && code != code.core() && is_core_fit() {
            tracing::debug!(rare = Cue::NarrowRecord.text(), %code);
            return code.core();
        }
        code
    }
}

impl GroupConns {
    /// The code for a small record. That is the core's, unless too few of its members are fit to complete an offer, and the group
    /// has spare seats with which a wide record can go around them.
    pub(crate) fn small_code(&self) -> Code {
        let (code, core) = (self.group.code, self.group.code.core());
        if self.unfit_in_core().len() + 1 >= core.m() && code.spares() > 0 { code } else { core }
    }

    /// Whether a record with this code is narrow, and cannot be completed where a wide one could.
    pub(crate) fn calls_for_wide(&self, code: Code) -> bool {
        code != self.group.code && stops_writes(code, self.unfit_in_core())
    }

    fn unfit_in_core(&self) -> Seats {
        let code = self.group.code;
        if code.spares() == 0 {
            return Seats::default();
        }
        let now = Instant::now();
        let readings = Vec::from_iter(code.core().seats().map(|seat| self.peer(seat).reading(now)));
        let median = Reading::median(&readings);
        let is_unfit = |it: &Reading| it.is_full || it.is_outlier(median, Threshold::TO_AVOID);
        code.core().seats().filter(|seat| is_unfit(&readings[seat.index()])).collect()
    }
}
