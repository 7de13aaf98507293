//! What placement is given, and what it returns.

use std::collections::BTreeMap;

use layout::Seat;
use protocol::ServerId;

/// A server, as placement sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    pub id: ServerId,
    pub domain: String,
    pub capacity: u64,
    /// About how many bytes it holds.
    pub stored: u64,
    pub appetite: Appetite,
}

/// How many seats a server should hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appetite {
    /// Its share: see [`quota`].
    Share,
    /// No more than it has, except to replace a lost member where no other server can.
    Sated,
    /// One fewer than it has, if another server can take it.
    Shedding,
    /// None, where others can take them.
    Nothing,
}

/// A group, as placement sees it. Each of its members must be among the sites.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seating {
    pub members: Vec<ServerId>,
    /// Servers that cannot take a seat of the group, above all those that are still sources for it.
    pub formers: Vec<ServerId>,
    /// More that cannot, though no move is under way for their sake.
    pub barred: Vec<ServerId>,
    /// When the cluster last grew, this group was made for its new size. Others move first.
    pub newest: bool,
}

/// A seat changes hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// An index into the seatings.
    pub group: usize,
    pub seat: Seat,
    pub to: ServerId,
}

/// How many members the loss of one domain can take from a group whose members are in these domains.
pub fn most_in_one_domain<D: Ord>(domains: impl IntoIterator<Item = D>) -> usize {
    let mut counts = BTreeMap::new();
    domains.into_iter().for_each(|domain| *counts.entry(domain).or_insert(0) += 1);
    counts.into_values().max().unwrap_or(0)
}
