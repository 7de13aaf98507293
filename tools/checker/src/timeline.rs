//! Walks through one file's calls in time, sorting its changes into those that had ended when an
//! observation began and those that ran beside it.

use crate::{Call, Event, Outcome};

pub(crate) struct Timeline<'a> {
    /// Writes, truncates and fallocates, by start.
    changes: Vec<&'a Event>,
    /// Reads and stats that returned, by start.
    observations: Vec<&'a Event>,
}

/// One observation, and what happened since the one before.
pub(crate) struct Step<'a> {
    /// Changes that ended before the observation began, and that no earlier step gave; by end.
    pub ended: Vec<&'a Event>,
    /// Changes that overlap the observation in time.
    pub concurrent: Vec<&'a Event>,
    pub observation: &'a Event,
}

impl<'a> Timeline<'a> {
    pub fn new(mut events: Vec<&'a Event>) -> Timeline<'a> {
        events.sort_by_key(|event| event.start);
        let is_change = |event: &&Event| {
            matches!(event.call, Call::Write { len: 1.., .. } | Call::Truncate { .. } | Call::Allocate { .. })
        };
        let is_observation = |event: &&Event| matches!(event.outcome, Outcome::Data(_) | Outcome::Size(_));
        Timeline {
            changes: events.iter().copied().filter(is_change).collect(),
            observations: events.iter().copied().filter(is_observation).collect(),
        }
    }

    pub fn changes(&self) -> impl DoubleEndedIterator<Item = &'a Event> {
        self.changes.iter().copied()
    }

    pub fn observations(&self) -> impl Iterator<Item = &'a Event> {
        self.observations.iter().copied()
    }

    pub fn steps(&self) -> impl Iterator<Item = Step<'a>> {
        let mut running = Vec::new();
        let mut to_come = &self.changes[..];
        self.observations.iter().map(move |&observation| {
            let begun;
            (begun, to_come) =
                to_come.split_at(to_come.partition_point(|change| change.start < observation.start));
            running.extend(begun);
            let mut ended: Vec<_> =
                running.extract_if(.., |change: &mut &Event| change.end < observation.start).collect();
            ended.sort_by_key(|change| change.end);
            let meanwhile = to_come.iter().take_while(|change| change.start <= observation.end);
            Step { ended, concurrent: running.iter().chain(meanwhile).copied().collect(), observation }
        })
    }
}
