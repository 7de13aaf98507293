//! An input, read as a series of choices. Past its end it reads as zeros, so every input means something.

use std::collections::BTreeMap;

use serde::Deserializer;
use serde::de::DeserializeOwned;
use simhost::Dice;

use crate::forger::Forger;

/// Numbers just beside these break arithmetic and limits.
const EDGES: [u64; 10] = [0, 32, 1 << 8, 1 << 12, 1 << 16, 1 << 24, 1 << 31, 1 << 32, 1 << 60, 1 << 63];

/// The choices that are left, and the values that would get a message past the first checks.
#[derive(Default)]
pub struct Tape {
    bytes: std::vec::IntoIter<u8>,
    hints: BTreeMap<&'static str, Vec<u64>>,
    /// What a forged string may be.
    pub(crate) addresses: Vec<String>,
}

impl Tape {
    /// A tape of these bytes.
    pub fn new(bytes: &[u8]) -> Self {
        Self { bytes: Vec::from(bytes).into_iter(), ..Self::default() }
    }

    /// A tape of random bytes.
    pub fn from_seed(seed: u64, length: usize) -> Self {
        let dice = Dice::new(seed);
        Self::new(&Vec::from_iter((0..length).map(|_| dice.word() as u8)))
    }

    /// Whether all of it has been read.
    pub fn is_spent(&self) -> bool {
        self.bytes.len() == 0
    }

    /// Gives the likely values of a newtype, of a field, or of a `Type.field`.
    pub fn hint(&mut self, name: &'static str, likely: impl IntoIterator<Item = u64>) {
        self.hints.insert(name, likely.into_iter().collect());
    }

    /// A value of any type, unless the type's own checks refuse what was chosen.
    pub fn forge<T: DeserializeOwned>(&mut self) -> Option<T> {
        T::deserialize(self.forger()).ok()
    }

    /// The tape as a serde format, in which any type can be read.
    pub fn forger(&mut self) -> impl Deserializer<'static> {
        Forger { tape: self, names: ["", ""] }
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.bytes.next().unwrap_or(0)
    }

    pub(crate) fn bytes(&mut self, count: usize) -> Vec<u8> {
        self.bytes.by_ref().take(count).collect()
    }

    pub(crate) fn below(&mut self, limit: usize) -> usize {
        let width = if limit > 256 { 4 } else { 1 };
        (0..width).fold(0, |number, _| number << 8 | usize::from(self.byte())) % limit.max(1)
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Changes, adds or removes bytes in a few places, or in none.
    pub(crate) fn garble(&mut self, bytes: &mut Vec<u8>) {
        for _ in 0..self.below(4) {
            let (at, lost, added) = (self.below(bytes.len()), self.below(3), self.below(12));
            bytes.splice(at..bytes.len().min(at + lost), self.bytes(added));
        }
    }

    /// One of these words, which now and then is repeated far too often, or else a few bytes of any kind.
    pub(crate) fn word(&mut self, words: &[&str]) -> Vec<u8> {
        match self.byte() {
            ..232 => self.pick(words).into(),
            232..240 => self.pick(words).repeat(self.pick(&[100, 20_000])).into(),
            length => self.bytes(usize::from(length) % 8),
        }
    }

    /// A number at an edge, or just beside one.
    pub(crate) fn edge(&mut self) -> u64 {
        self.pick(&EDGES).wrapping_add(self.below(4) as u64).wrapping_sub(2)
    }

    /// Mostly a likely value for this field of this type, and now and then an extreme or arbitrary one.
    pub(crate) fn number(&mut self, [owner, field]: [&str; 2]) -> u64 {
        let choice = usize::from(self.byte());
        let hint = |name: &str| self.hints.get(name).filter(|likely| !likely.is_empty());
        let likely = hint(&format!("{owner}.{field}")).or(hint(field)).or(hint(owner));
        match choice {
            ..232 => likely.map_or(choice as u64 % 4, |likely| likely[choice % likely.len()]),
            232..252 => self.pick(&EDGES).wrapping_add(choice as u64 % 4).wrapping_sub(2),
            _ => (0..8).fold(0, |number, _| number << 8 | u64::from(self.byte())),
        }
    }
}
