//! Which members a read asks for bytes.
//!
//! Any k fragments of a record will do. So a read that needs most of them anyway goes around the members whose answers it
//! expects last, which evens out the load. A narrow read does that only for an outlier.
//!
//! A read usually does not know its records, and guesses that they fill the first seats. Read-ahead may know better, from
//! [`Holders`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use layout::Stripe;
use protocol::store::RecordColumns;
use protocol::{Seat, Seats, overlap};

use crate::holders::Holders;

/// A read of this many bytes takes a parity fragment in place of a data fragment, if the wait for it is
/// shorter by this factor and by this time.
pub(crate) const DETOUR_BYTES: usize = 256 << 10;
const DETOUR_FACTOR: f32 = 1.25;
const DETOUR_TIME: Duration = Duration::from_millis(10);
/// The factor for records that are shorter than a row of units. Their parity fragments are as long as their longest
/// data fragment, and each record needs its own, so a detour fetches up to half as many bytes again.
const DETOUR_FACTOR_FOR_SMALL_RECORDS: f32 = 4.0;

/// Chooses among the members of one group, as they are now.
pub(crate) struct Senders<F> {
    /// How long a read at a member should take.
    pub(crate) read_time: F,
    pub(crate) avoided: Seats,
    pub(crate) expects_small_records: bool,
}

impl<F: Fn(Seat) -> Duration> Senders<F> {
    /// Whom to ask for which columns of a record's bytes in `range`. Without its `holders` this is a guess.
    pub(crate) fn of_record(
        &self,
        stripe: &Stripe,
        range: Range<u32>,
        holders: Option<Seats>,
    ) -> Vec<(Seat, Seats)> {
        let code = stripe.code;
        let owners: Seats = stripe.seats_for(range.clone()).into_iter().collect();
        let may_detour = owners.len() == code.k() && range.len() >= DETOUR_BYTES;
        let factor = if self.expects_small_records { DETOUR_FACTOR_FOR_SMALL_RECORDS } else { DETOUR_FACTOR };
        let wait = |seat| match (may_detour, owners.contains(seat)) {
            (true, true) => (self.read_time)(seat),
            (true, false) => (self.read_time)(seat).mul_f32(factor) + DETOUR_TIME,
            (false, true) => Duration::ZERO,
            (false, false) => DETOUR_TIME,
        };
        let mut seats: Vec<_> = code.seats().collect();
        seats.rotate_left(stripe.seat(0).index());
        seats.sort_by_cached_key(|&seat| match holders {
            Some(holders) => (!holders.contains(seat), self.avoided.contains(seat), None, wait(seat)),
            // A spare seat has a fragment only if the writer avoided another, and writers too take the first that they can.
            None => (false, self.avoided.contains(seat), code.is_spare(seat).then_some(seat), wait(seat)),
        });

        let decoded: Seats =
            seats[code.k()..].iter().copied().filter(|&seat| owners.contains(seat)).collect();
        seats.truncate(code.k());
        seats.retain(|&seat| !decoded.is_empty() || owners.contains(seat));
        let columns = |seat| decoded.iter().chain(owners.contains(seat).then_some(seat)).collect();
        seats.into_iter().map(|seat| (seat, columns(seat))).collect()
    }

    /// One list for each member that is to send anything. It names every known record in `range`, with no columns for those
    /// that the member is not to send.
    pub(crate) fn of_known(&self, known: &Holders, range: &Range<u32>) -> BTreeMap<Seat, Vec<RecordColumns>> {
        let records =
            Vec::from_iter(known.records().filter_map(|(it, live)| Some((it, overlap(&live, range)?))));
        let nothing = || {
            let versions = records.iter().map(|(it, _)| it.header.version);
            Vec::from_iter(versions.map(|version| RecordColumns { version, columns: Seats::default() }))
        };
        let mut lists = BTreeMap::new();
        for (nth, (record, live)) in records.iter().enumerate() {
            for (seat, columns) in self.of_record(&record.header.stripe, live.clone(), Some(record.holders)) {
                lists.entry(seat).or_insert_with(nothing)[nth].columns = columns;
            }
        }
        lists
    }
}
