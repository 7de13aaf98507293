//! Judges every size that stat reports, and every end of file that a read implies.
//!
//! Each write, fallocate and truncate makes a *claim* on the size. A claim stands until a truncate
//! that began after it had returned or failed has succeeded. The size is at least every successful claim, less
//! what truncates may have cut from it, and some claim must account for it. Once a stat has seen the
//! outcome of calls that raced, that is the only outcome.

use crate::timeline::{Step, Timeline};
use crate::{Call, Event, Kind, Outcome, Violation};

pub(crate) fn check(timeline: &Timeline) -> Result<(), Violation> {
    let mut standing: Vec<Claim> = Vec::new();
    for Step { ended, concurrent, observation } in timeline.steps() {
        for claim in ended.into_iter().map(Claim::of) {
            standing.retain(|old| !claim.voids(old));
            standing.push(claim);
        }
        let beside: Vec<_> = concurrent.into_iter().map(Claim::of).collect();
        condense(&mut standing, &beside);
        let sizes = Sizes { standing: &standing, beside: &beside, observation };
        match (&observation.call, &observation.outcome) {
            (&Call::Read { offset, len, .. }, Outcome::Data(contents)) => {
                let end = offset + contents.len();
                if contents.len() < len {
                    sizes.may_be_at_most(end)?;
                }
                if end > offset {
                    sizes.may_be_at_least(end, contents.ends_in_zero())?;
                }
            }
            (_, &Outcome::Size(size)) => {
                sizes.may_be_at_most(size)?;
                sizes.may_be_exactly(size)?;
                if sizes.is_final(size) {
                    let mut seen = Claim { event: observation, least: size, size, cause: Cause::Stat };
                    standing
                        .extract_if(.., |claim| claim.event.is_definite())
                        .for_each(|old| seen.absorb(&old));
                    standing.push(seen);
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// Keeps the list short: the largest claim that no truncate can have cut absorbs the smaller ones.
fn condense(standing: &mut Vec<Claim>, beside: &[Claim]) {
    let cuts: Vec<_> = standing.iter().chain(beside).filter(|claim| claim.cause == Cause::Truncate).collect();
    let uncut = standing.iter().filter(|claim| claim.survives(&cuts));
    let Some(mut largest) = uncut.max_by_key(|claim| claim.size).copied() else { return };
    let size = largest.size;
    let is_smaller =
        |old: &mut Claim| old.size <= size && old.cause != Cause::Truncate && old.event.is_definite();
    standing.extract_if(.., is_smaller).for_each(|old| largest.absorb(&old));
    standing.push(largest);
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Write,
    Allocate,
    Truncate,
    /// Stands for all the calls that had returned when it began.
    Stat,
}

#[derive(Clone, Copy)]
struct Claim<'a> {
    event: &'a Event,
    /// A write may take effect in part, so it accounts for any size from here up.
    least: u64,
    size: u64,
    cause: Cause,
}

impl<'a> Claim<'a> {
    fn of(event: &'a Event) -> Claim<'a> {
        let (least, size, cause) = match event.call {
            Call::Write { offset, len, .. } => (offset + 1, offset + len, Cause::Write),
            Call::Allocate { size, .. } => (size, size, Cause::Allocate),
            Call::Truncate { size, .. } => (size, size, Cause::Truncate),
            _ => unreachable!("a timeline's changes are writes, fallocates and truncates"),
        };
        Claim { event, least, size, cause }
    }

    fn precedes(&self, other: &Claim) -> bool {
        self.event.precedes(other.event)
    }

    fn voids(&self, old: &Claim) -> bool {
        self.cause == Cause::Truncate && self.event.is_definite() && old.precedes(self)
    }

    /// Whether it is sure to have taken effect, and after all of `cuts`.
    fn survives(&self, cuts: &[&Claim]) -> bool {
        self.event.is_definite() && cuts.iter().all(|cut| cut.precedes(self))
    }

    /// Smaller sizes may show again while a later truncate is under way.
    fn absorb(&mut self, other: &Claim) {
        self.least = self.least.min(other.least);
        if self.size == other.size && self.cause == Cause::Write && other.cause != Cause::Write {
            self.cause = Cause::Allocate;
        }
    }

    fn accounts_for(&self, size: u64) -> bool {
        (self.least..=self.size).contains(&size)
    }
}

/// What one observation may see.
struct Sizes<'a> {
    standing: &'a [Claim<'a>],
    beside: &'a [Claim<'a>],
    observation: &'a Event,
}

impl<'a> Sizes<'a> {
    fn claims(&self) -> impl Iterator<Item = &'a Claim<'a>> + use<'a> {
        self.standing.iter().chain(self.beside)
    }

    fn may_be_at_most(&self, size: u64) -> Result<(), Violation> {
        let cuts: Vec<_> =
            self.claims().filter(|cut| cut.cause == Cause::Truncate && cut.size <= size).collect();
        match self.standing.iter().rfind(|claim| claim.size > size && claim.survives(&cuts)) {
            None => Ok(()),
            Some(claim) => {
                let kind = if claim.cause == Cause::Stat { Kind::Disagreement } else { Kind::TooShort };
                let reason = format!("the file ends by {size}, but had {} bytes", claim.size);
                Err(Violation::new(kind, self.observation, reason).citing("since", [claim.event]))
            }
        }
    }

    /// A write that ends the file never shows as a hole: a reader sees its last byte or a shorter file.
    fn may_be_at_least(&self, size: u64, ends_in_zero: bool) -> Result<(), Violation> {
        let reaches = |claim: &Claim| {
            claim.size > size || claim.size == size && (claim.cause != Cause::Write || !ends_in_zero)
        };
        if self.claims().any(reaches) { Ok(()) } else { Err(self.too_long(size)) }
    }

    fn may_be_exactly(&self, size: u64) -> Result<(), Violation> {
        let accounted = size == 0 || self.claims().any(|claim| claim.accounts_for(size));
        if accounted { Ok(()) } else { Err(self.too_long(size)) }
    }

    /// Whether only calls that had returned can have made this size, and no race is still open.
    fn is_final(&self, size: u64) -> bool {
        let cuts: Vec<_> = self.claims().filter(|claim| claim.cause == Cause::Truncate).collect();
        let failed = self.standing.iter().filter(|claim| !claim.event.is_definite());
        failed.chain(self.beside).all(|claim| claim.cause != Cause::Truncate && !claim.accounts_for(size))
            && self.beside.iter().all(|claim| cuts.iter().all(|cut| cut.precedes(claim)))
    }

    fn too_long(&self, size: u64) -> Violation {
        let mut claims: Vec<_> = self.claims().collect();
        claims.sort_by_key(|claim| std::cmp::Reverse(claim.size));
        Violation::new(
            Kind::TooLong,
            self.observation,
            format!("nothing that stands takes the file to {size}"),
        )
        .citing("standing", claims.into_iter().map(|claim| claim.event))
    }
}
