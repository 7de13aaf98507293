//! Random histories of a file system that is right, though as lax as the design allows, must pass;
//! and those of one with a flaw must not.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;
use stripeline_checker::{Call, Contents, History, Outcome, Stamp, Ticket, check};

const CHUNK: u64 = 16;
const CLIENTS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    DropsAPiece,
    AcknowledgesEarly,
    TruncatesOnlyTheSize,
    AppliesARenameTwice,
    LandsOverLaterChanges,
}

/// A call, and the parts of it that are still to be done, each at an instant of its own.
struct Running {
    ticket: Ticket,
    parts: Vec<Call>,
    outcome: Outcome,
}

struct World {
    random: SmallRng,
    flaw: Option<Flaw>,
    history: History,
    bytes: Vec<u8>,
    size: usize,
    names: BTreeMap<String, u64>,
    late: Vec<Call>,
    next_id: u64,
}

impl World {
    fn run(seed: u64, steps: usize, failures: f64, flaw: Option<Flaw>) -> History {
        let (random, history, names) = (SmallRng::seed_from_u64(seed), History::default(), BTreeMap::new());
        let mut world =
            World { random, flaw, history, bytes: vec![0; 200], size: 0, names, late: vec![], next_id: 1 };
        let mut clients: [Option<Running>; CLIENTS] = Default::default();
        for _ in 0..steps {
            let client = world.random.random_range(0..CLIENTS);
            clients[client] = match clients[client].take() {
                None => Some(world.begin(client)),
                Some(running) => world.advance(running, failures),
            };
            if world.random.random_bool(0.02)
                && let Some(part) = world.late.pop()
            {
                world.perform(&part);
            }
        }
        world.history
    }

    fn fresh_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    fn begin(&mut self, client: usize) -> Running {
        let (file, offset, len) = (1, self.random.random_range(0..100), self.random.random_range(1..60));
        let [name, to] = [(); 2].map(|()| self.random.random_range('a'..='c').to_string());
        let call = match self.random.random_range(0..16) {
            0..4 => Call::Write { file, offset, len, stamp: Stamp(self.fresh_id()) },
            4..8 => Call::Read { file, offset, len },
            8 => Call::Stat { file },
            9 => Call::Truncate { file, size: offset },
            10 => Call::Allocate { file, size: offset },
            11 | 12 => Call::Create { name, exclusive: self.random.random() },
            13 => Call::Lookup { name },
            14 => Call::Rename { from: name, to },
            _ => Call::Unlink { name },
        };
        if !matches!(self.flaw, Some(Flaw::LandsOverLaterChanges | Flaw::AcknowledgesEarly)) {
            self.decide_late_parts(&call);
        }
        let parts = match call {
            Call::Write { stamp, .. } => (offset / CHUNK..=(offset + len - 1) / CHUNK)
                .map(|chunk| (offset.max(chunk * CHUNK), (offset + len).min((chunk + 1) * CHUNK)))
                .map(|(offset, end)| Call::Write { file, offset, len: end - offset, stamp })
                .collect(),
            _ => vec![call.clone()],
        };
        Running { ticket: self.history.begin(client as u32, 0, call), parts, outcome: Outcome::Done }
    }

    /// What is left of failed calls happens before a later change that it could undo, or never.
    fn decide_late_parts(&mut self, next: &Call) {
        let could_undo = |late: &mut Call| match (&*late, next) {
            (&Call::Write { offset: a, len: a_len, .. }, &Call::Write { offset: b, len: b_len, .. }) => {
                a < b + b_len && b < a + a_len
            }
            (Call::Truncate { .. }, Call::Write { .. } | Call::Allocate { .. } | Call::Truncate { .. })
            | (Call::Write { .. } | Call::Allocate { .. }, Call::Truncate { .. }) => true,
            _ => false,
        };
        for part in Vec::from_iter(self.late.extract_if(.., could_undo)) {
            if self.random.random() {
                self.perform(&part);
            }
        }
    }

    fn advance(&mut self, mut running: Running, failures: f64) -> Option<Running> {
        let is_write = matches!(running.parts.first(), Some(Call::Write { .. }));
        if self.random.random_bool(failures) {
            running.outcome = Outcome::Failed("injected".into());
        } else if !(running.parts.is_empty() || is_write && self.slips(Flaw::AcknowledgesEarly)) {
            let part = running.parts.swap_remove(self.random.random_range(0..running.parts.len()));
            running.outcome = self.perform(&part);
            return Some(running);
        }
        self.late.append(&mut running.parts);
        self.history.finish(running.ticket, 0, running.outcome);
        None
    }

    fn slips(&mut self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw) && self.random.random_bool(0.2)
    }

    fn perform(&mut self, part: &Call) -> Outcome {
        match *part {
            Call::Write { .. } if self.slips(Flaw::DropsAPiece) => {}
            Call::Write { offset, len, stamp, .. } => {
                self.bytes[offset as usize..][..len as usize]
                    .copy_from_slice(&stamp.bytes(offset, len as usize));
                self.size = self.size.max((offset + len) as usize);
            }
            Call::Read { offset, len, .. } => {
                let bytes = self.bytes.get(offset as usize..self.size.min((offset + len) as usize));
                return Outcome::Data(Contents::new(offset, bytes.unwrap_or_default()));
            }
            Call::Stat { .. } => return Outcome::Size(self.size as u64),
            Call::Truncate { size, .. } => {
                self.size = size as usize;
                if !self.slips(Flaw::TruncatesOnlyTheSize) {
                    self.bytes[self.size..].fill(0);
                }
            }
            Call::Allocate { size, .. } => self.size = self.size.max(size as usize),
            _ => return self.perform_on_names(part),
        }
        Outcome::Done
    }

    fn perform_on_names(&mut self, call: &Call) -> Outcome {
        let id = self.fresh_id();
        let outcome = match call {
            Call::Create { name, exclusive: true } if self.names.contains_key(name) => Some(Outcome::Exists),
            Call::Create { name, .. } => Some(Outcome::File(*self.names.entry(name.clone()).or_insert(id))),
            Call::Lookup { name } => self.names.get(name).copied().map(Outcome::File),
            Call::Unlink { name } => self.names.remove(name).map(|_| Outcome::Done),
            Call::Rename { from, to } => self.names.remove(from).map(|file| {
                self.names.insert(to.clone(), file);
                if self.slips(Flaw::AppliesARenameTwice) { Outcome::NotFound } else { Outcome::Done }
            }),
            _ => Some(Outcome::Done),
        };
        outcome.unwrap_or(Outcome::NotFound)
    }
}

#[test]
fn a_lax_but_right_file_system_always_passes() {
    for seed in 0..3000 {
        let failures = [0.0, 0.01, 0.1][seed as usize % 3];
        if let Err(violation) = check(&World::run(seed, 600, failures, None)) {
            panic!("seed {seed}: {violation}");
        }
    }
}

#[test]
fn a_long_history_passes() {
    let summary = check(&World::run(1, 1_000_000, 0.0001, None)).unwrap();
    assert!(summary.calls > 250_000 && summary.failures > 0, "{summary}");
}

#[test]
fn every_flaw_is_caught_in_every_run() {
    for flaw in
        [Flaw::DropsAPiece, Flaw::AcknowledgesEarly, Flaw::TruncatesOnlyTheSize, Flaw::AppliesARenameTwice]
    {
        for seed in 0..50 {
            assert!(
                check(&World::run(seed, 10_000, 0.0, Some(flaw))).is_err(),
                "{flaw:?} passed with seed {seed}"
            );
        }
    }
}

#[test]
fn a_failed_call_that_lands_over_a_later_change_is_caught_in_every_run() {
    for seed in 0..50 {
        let history = World::run(seed, 10_000, 0.02, Some(Flaw::LandsOverLaterChanges));
        assert!(check(&history).is_err(), "it passed with seed {seed}");
    }
}

#[test]
fn a_history_in_which_most_calls_fail_is_judged_all_the_same() {
    for seed in 0..100 {
        if let Err(violation) = check(&World::run(seed, 3000, 0.4, None)) {
            panic!("seed {seed}: {violation}");
        }
    }
}
