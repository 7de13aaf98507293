//! Delta encoding for the records in the answer to a lookup.
//!
//! A file that was written in 8 KiB calls has 128 records in each MiB, and every member that a reader asks lists them
//! all. Whole headers would add 7% to such a read at 8+2. But one writer's records differ in only a few numbers, so
//! each is sent as its difference from the one before, in a quarter of the bytes.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Sighting;

#[derive(Serialize, Deserialize)]
enum Listed {
    Whole(Sighting),
    /// The same as the one before, but for this.
    Changed(Delta),
}

/// Differences wrap around, so that any two numbers have one.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Delta {
    counter: i64,
    /// Beyond the change in the counter, which follows the same clock.
    time: i64,
    start: i32,
    /// Beyond the change in the start.
    end: i32,
    #[serde(with = "postcard::fixint::le")]
    new_salt: u32,
}

impl Delta {
    /// `None` if they differ in something else too.
    fn between(before: &Sighting, after: &Sighting) -> Option<Self> {
        let (old, new) = (&before.header, &after.header);
        let counter = new.version.counter.wrapping_sub(old.version.counter) as i64;
        let start = new.stripe.range.start.wrapping_sub(old.stripe.range.start) as i32;
        let delta = Self {
            counter,
            time: (new.time.0.wrapping_sub(old.time.0) as i64).wrapping_sub(counter),
            start,
            end: (new.stripe.range.end.wrapping_sub(old.stripe.range.end) as i32).wrapping_sub(start),
            new_salt: new.stripe.salt,
        };
        (delta.applied_to(before) == *after).then_some(delta)
    }

    fn applied_to(self, before: &Sighting) -> Sighting {
        let mut after = before.clone();
        let (header, range) = (&mut after.header, &before.header.stripe.range);
        header.version.counter = header.version.counter.wrapping_add_signed(self.counter);
        header.time.0 = header.time.0.wrapping_add_signed(self.counter).wrapping_add_signed(self.time);
        header.stripe.range.start = range.start.wrapping_add_signed(self.start);
        header.stripe.range.end = range.end.wrapping_add_signed(self.start).wrapping_add_signed(self.end);
        header.stripe.salt = self.new_salt;
        after
    }
}

pub(crate) fn serialize<S: Serializer>(sightings: &[Sighting], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(sightings.iter().enumerate().map(|(nth, sighting)| {
        let delta = sightings[..nth].last().and_then(|before| Delta::between(before, sighting));
        delta.map_or_else(|| Listed::Whole(sighting.clone()), Listed::Changed)
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<Sighting>, D::Error> {
    let list = Vec::<Listed>::deserialize(source)?;
    let mut sightings: Vec<Sighting> = Vec::with_capacity(list.len());
    for listed in list {
        let sighting = match (listed, sightings.last()) {
            (Listed::Whole(sighting), _) => sighting,
            (Listed::Changed(delta), Some(before)) => delta.applied_to(before),
            (Listed::Changed(_), None) => return Err(Error::custom("the first record is not whole")),
        };
        sighting.header.stripe.check().map_err(Error::custom)?;
        sightings.push(sighting);
    }
    Ok(sightings)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::{header, held, marked};
    use crate::{Header, Timestamp, wire};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct List(#[serde(with = "super")] Vec<Sighting>);

    #[test]
    fn records_come_back_as_they_were_however_they_differ() {
        let late = Header { time: Timestamp(u64::MAX), ..header(0, 1, 5..6) };
        let list = List(vec![
            marked(&header(0, u64::MAX, 100..200)),
            marked(&header(0, 1, 0..900)),
            marked(&late),
            held(&late),
            held(&Header { user: 7, ..late.clone() }),
            held(&header(1, 1, 5..6)),
        ]);
        assert_eq!(wire::decode(&wire::encode(&list)), Ok(list));
    }

    #[test]
    fn a_sequential_writers_records_take_16_bytes_each() {
        let record = |nth: u32| {
            let now = 1_800_000_000_000_000_000 + u64::from(nth) * 5_000_000;
            marked(&Header { time: Timestamp(now), ..header(0, now, nth * 8192..(nth + 1) * 8192) })
        };
        assert!(wire::encode(&List((0..128).rev().map(record).collect())).len() <= 128 * 16);
    }

    #[test]
    fn a_difference_that_leads_to_an_impossible_record_does_not_decode() {
        let delta = |start| Listed::Changed(Delta { counter: 0, time: 0, start, end: 0, new_salt: 0 });
        let decode = |list: &[Listed]| wire::decode::<List>(&wire::encode(&list));
        let first = || Listed::Whole(held(&header(0, 1, 0..10)));
        assert!(decode(&[first(), delta(1)]).is_ok());
        assert!(decode(&[first(), delta(-1)]).is_err());
        assert!(decode(&[delta(1)]).is_err());
    }
}
