//! The shape of an erasure code, and the seats of a group that uses it.
//!
//! Invariant: every [`Code`], however it was made, is one for which the quorum rules hold.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

/// The most members that a group can have.
pub const MAX_SEATS: usize = 32;

/// The codes that `format` chooses from, as (k, m), narrowest first. `journal/wide-codes.md` says why these.
const DEFAULT_CODES: [(usize, usize); 6] = [(2, 2), (3, 2), (4, 2), (8, 2), (12, 3), (16, 4)];

/// A smaller cluster seldom has two slow servers at once, so more than two parities would not repay their messages.
const WIDE_CODE_SERVERS_MIN: usize = 32;

/// With a code of more seats than this, a file's first chunk goes to a narrower group.
const FIRST_CHUNK_SEATS_MAX: usize = 11;

/// A position in a group's list of members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u8);

impl Seat {
    /// The seat as an index into anything that is listed by seat.
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// `k` data fragments and `m` parity fragments, of which any `k` give back the rest.
///
/// A code may have *spare seats*, each with a further parity column. It is written 16+4+8. A record still has only 16 + 4
/// fragments: on the first twenty seats, unless some of their servers are slow, full or down.
///
/// | at 16+4+8 | | |
/// |---|--:|---|
/// | [`n`](Self::n) | 28 | seats |
/// | [`m`](Self::m) | 12 | parity columns, by which quorums are counted |
/// | [`filled`](Self::filled) | 20 | fragments of a record, by which space is counted |
/// | [`losses`](Self::losses) | 4 | of those that it can do without |
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(u8, u8)", into = "(u8, u8)")]
pub struct Code {
    k: u8,
    m: u8,
    spares: u8,
}

/// A stored code is two bytes. `k` and `m` each take this many low bits of one, and the number of spare seats is split over the
/// high bits of both. So a code without spare seats is stored as disk formats 9 to 12 stored it.
const COUNT_BITS: u32 = 5;
const COUNT_MASK: u8 = (1 << COUNT_BITS) - 1;
const SPARE_BITS: u32 = u8::BITS - COUNT_BITS;

impl Code {
    /// Three copies: the only code with one data fragment. Clusters that have it go on, but none can be given it any more:
    /// a write returns on two disks, so one that is lost beside a restart stops the group until an operator acts.
    pub const COPIES: Code = Code { k: 1, m: 2, spares: 0 };

    /// The code `k`+`m`, if the quorum rules hold for it.
    pub fn new(k: usize, m: usize) -> Result<Code, Error> {
        let usable = match k {
            0 | MAX_SEATS.. => false,
            1 => m == 2,
            _ => (1..=k + 1).contains(&m) && k + m <= MAX_SEATS,
        };
        if usable { Ok(Code { k: k as u8, m: m as u8, spares: 0 }) } else { Err(Error::Code { k, m }) }
    }

    /// The same code in a group that has this many more seats than a record fills.
    ///
    /// The parity columns must stay fewer than k, or else no write could finish in one round.
    pub fn with_spares(self, spares: usize) -> Result<Code, Error> {
        let most = (MAX_SEATS - self.filled()).min(self.k().saturating_sub(self.losses() + 1));
        let fits = spares == 0 || self.m > 1 && spares <= most;
        if fits { Ok(Code { spares: spares as u8, ..self }) } else { Err(Error::Spares(spares)) }
    }

    /// The same code with as many spare seats as suit so many failure domains, which may be none.
    ///
    /// Two domains stay outside each group, so that it can become whole again after two losses: until then it makes no compaction.
    /// Each seat keeps a row for every record, so there are no more than twice the parities: 16+4+8, 12+3+6 or 8+2+4.
    /// And they stop one short of what [`Self::with_spares`] allows, because with that many a read must ask one more member.
    pub fn with_spares_for(self, domains: usize) -> Code {
        let room = domains.saturating_sub(2).min(MAX_SEATS).saturating_sub(self.filled());
        let spares = room.min(2 * self.losses()).min(self.k().saturating_sub(self.losses() + 2));
        self.with_spares(spares).unwrap_or(self)
    }

    /// The number of spare seats.
    pub fn spares(self) -> usize {
        self.spares.into()
    }

    /// The widest usual code that suits so many servers, and leaves a failure domain spare for rebuilding.
    /// Four domains get 2+2, with none spare.
    pub fn default_for(servers: usize, domains: usize) -> Result<Code, Error> {
        let fits = |&(k, m): &(usize, usize)| k + m < domains && (m <= 2 || servers >= WIDE_CODE_SERVERS_MIN);
        match DEFAULT_CODES.into_iter().rfind(fits) {
            Some((k, m)) => Code::new(k, m),
            None if domains >= 4 => Code::new(2, 2),
            None => Err(Error::TooFewDomains(domains)),
        }
    }

    /// The code for the first chunk of a file whose other chunks have this one, if a narrower one is worth its space.
    ///
    /// Every write costs a message to each seat, which is most of what a small file costs. The narrower code has the
    /// same parity, so it rides out as many slow or lost servers. It has m + 1 data fragments, because a read must
    /// hear m + 1 members, also with m down. So 16+4 gives 5+4, and 12+3 gives 4+3.
    pub fn for_first_chunk(self) -> Option<Code> {
        let narrow = Code::new(self.losses() + 1, self.losses()).ok()?;
        (self.filled() > FIRST_CHUNK_SEATS_MAX && narrow.n() < self.filled()).then_some(narrow)
    }

    /// The code of a group's *core*, which is its first 2m + 1 seats: 5+4 in 16+4. A code that would gain little is its own core.
    ///
    /// A small write may be a *narrow* record, which has this code and of which the other seats never hear. It has the same parity,
    /// so it survives the same losses. In return, whoever must learn of every record asks members of the core.
    /// A core has no spare seats, so that of 16+4+8 is 5+4 too.
    pub fn core(self) -> Code {
        let k = self.m + 1;
        if self.m > 1 && self.k >= 2 * k { Code { k, m: self.m, spares: 0 } } else { self }
    }

    /// Every seat, those of the core first. Each part begins where `turn` says, so that different turns spread the load.
    pub fn core_first(self, turn: usize) -> impl Iterator<Item = Seat> {
        let rotated = move |first: usize, len: usize| {
            (0..len).map(move |nth| Seat((first + (turn % len + nth) % len) as u8))
        };
        rotated(0, self.core().n()).chain(rotated(self.core().n(), self.n() - self.core().n()))
    }

    /// Whether a record with this code has a fragment for that seat.
    pub fn has_seat(self, seat: Seat) -> bool {
        seat.index() < self.n()
    }

    /// The number of data fragments.
    pub fn k(self) -> usize {
        self.k.into()
    }

    /// The number of parity columns, those of the spare seats included.
    pub fn m(self) -> usize {
        self.losses() + self.spares()
    }

    /// The number of columns, and so of seats.
    pub fn n(self) -> usize {
        self.k() + self.m()
    }

    /// How many parity fragments a record has, and so how many losses it survives.
    pub fn losses(self) -> usize {
        self.m.into()
    }

    /// How many fragments a record has.
    pub fn filled(self) -> usize {
        self.k() + self.losses()
    }

    /// How many seats it takes to be sure of k fragments of every record, if none of those seats awaits healing.
    pub fn decodable_from(self) -> usize {
        self.k() + self.spares()
    }

    /// Whether a record fills this seat only in place of another.
    pub fn is_spare(self, seat: Seat) -> bool {
        (self.filled()..self.n()).contains(&seat.index())
    }

    /// Every seat, in order.
    pub fn seats(self) -> impl DoubleEndedIterator<Item = Seat> + ExactSizeIterator + Clone {
        (0..self.k + self.m + self.spares).map(Seat)
    }
}

impl TryFrom<(u8, u8)> for Code {
    type Error = Error;

    fn try_from((k, m): (u8, u8)) -> Result<Code, Error> {
        let spares = k >> COUNT_BITS | (m >> COUNT_BITS) << SPARE_BITS;
        Code::new((k & COUNT_MASK).into(), (m & COUNT_MASK).into())?.with_spares(spares.into())
    }
}

impl From<Code> for (u8, u8) {
    fn from(code: Code) -> (u8, u8) {
        (code.k | code.spares << COUNT_BITS, code.m | (code.spares >> SPARE_BITS) << COUNT_BITS)
    }
}

impl FromStr for Code {
    type Err = Error;

    fn from_str(text: &str) -> Result<Code, Error> {
        let counts: Option<Vec<usize>> = text.split('+').map(|digits| digits.trim().parse().ok()).collect();
        match counts.as_deref() {
            Some(&[k, m]) => Code::new(k, m),
            Some(&[k, m, spares]) => Code::new(k, m)?.with_spares(spares),
            _ => Err(Error::CodeSyntax(text.to_owned())),
        }
    }
}

impl fmt::Display for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}+{}", self.k, self.m)?;
        if self.spares > 0 { write!(f, "+{}", self.spares) } else { Ok(()) }
    }
}

impl fmt::Debug for Code {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spare_seats_survive_storing_and_leave_a_dense_code_as_it_was_stored() {
        let dense = Code::new(16, 2).unwrap();
        assert_eq!(<(u8, u8)>::from(dense), (16, 2));
        for code in (0..MAX_SEATS).filter_map(|spares| dense.with_spares(spares).ok()) {
            assert_eq!(Code::try_from(<(u8, u8)>::from(code)), Ok(code));
        }
    }

    #[test]
    fn a_code_gets_the_spare_seats_that_it_and_the_domains_allow() {
        let sized = |code: &str, domains| code.parse::<Code>().unwrap().with_spares_for(domains).to_string();
        assert_eq!([22, 23, 30, 1000].map(|it| sized("16+4", it)), ["16+4", "16+4+1", "16+4+8", "16+4+8"]);
        let codes = ["12+3", "8+2", "6+2", "4+2", "2+2", "1+2", "8+1", "26+4"].map(|code| sized(code, 64));
        assert_eq!(codes, ["12+3+6", "8+2+4", "6+2+2", "4+2", "2+2", "1+2", "8+1", "26+4+2"]);
    }

    #[test]
    fn spare_seats_are_a_third_number_and_must_leave_the_parities_fewer_than_k() {
        let code: Code = "16 + 4 + 8".parse().unwrap();
        assert_eq!((code.n(), code.m(), code.filled(), code.losses()), (28, 12, 20, 4));
        assert_eq!([code.to_string(), code.core().to_string()], ["16+4+8", "5+4"]);
        assert_eq!("16+4+0".parse(), Code::new(16, 4));
        for (text, spares) in [("16+4+12", 12), ("20+4+9", 9), ("2+2+1", 1), ("8+1+1", 1)] {
            assert_eq!(text.parse::<Code>(), Err(Error::Spares(spares)));
        }
    }
}
