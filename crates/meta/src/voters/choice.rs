//! Who should vote: a pure function of who is there.
//!
//! The voters are D metadata nodes and at least D + 4 storage servers in distinct domains. Their number is even, so that
//! two majorities share two voters, and a majority is left when every metadata node and one storage server are lost. D is
//! as large as the domains allow: with only four of them, four storage servers vote alone.
//!
//! Where the domains allow, there are 2D + 6 voters, so that the service goes on unaided even if a power cut caused
//! that loss: when every voter has restarted, it needs one more than a majority. And there are 2m + 2, so that a majority
//! outlives the m servers that the widest code can lose.
//!
//! Sitting voters are kept where they can be, and one that is silent keeps its seat until there is somebody
//! to take it, or until 2D + 4 voters can be had without it.

use std::collections::BTreeSet;

use protocol::meta::{MIN_DOMAINS, Voter};
use protocol::{Sabotage, ServerId, sabotaged};

/// The most metadata nodes that vote.
const MAX_METADATA_NODES: usize = 3;

/// A storage server that might vote.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// Who it is.
    pub server: ServerId,
    /// Where it listens.
    pub address: String,
    /// Its failure domain.
    pub domain: String,
    /// How it is doing.
    pub standing: MemberState,
}

/// How a storage server is doing, by its heartbeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    /// They arrive.
    Up,
    /// They do not, but it is expected back.
    Silent,
    /// It is being drained, or has been silent for longer than the grace. It may yet return.
    Leaving,
    /// An administrator has removed it, or a new server has replaced it.
    Gone,
}

impl Candidate {
    /// Whether it is this node, at whatever address.
    fn is(&self, node: &Voter) -> bool {
        node.server == Some(self.server)
    }

    pub(super) fn node(&self) -> Voter {
        Voter { address: self.address.clone(), server: Some(self.server) }
    }
}

/// Who is there.
#[derive(Default)]
pub(super) struct Field {
    /// The voters and learners that answer the leader, voters first.
    pub answering: Vec<Voter>,
    /// The voters that do not.
    pub silent: Vec<Voter>,
    /// The metadata nodes that have asked to vote.
    pub volunteers: Vec<Voter>,
    pub candidates: Vec<Candidate>,
    /// Addresses at which a voter could not be started lately.
    pub shunned: BTreeSet<String>,
    /// The greatest m of the cluster's codes.
    pub parity: usize,
}

impl Field {
    /// The nodes that should vote.
    pub fn choose(&self) -> Vec<Voter> {
        let live_metadata_nodes = self.metadata_nodes();
        // A missing metadata node's seat is kept for it, or lent to a storage server.
        let metadata_seats = live_metadata_nodes.len().max(1).min(self.domains().saturating_sub(MIN_DOMAINS));
        let least = 2 * metadata_seats + MIN_DOMAINS;
        let wanted = (least + 2).max(2 * self.parity + 2);
        let seats = wanted.min((self.domains() + metadata_seats) / 2 * 2).max(least);
        let sitting = || self.answering.iter().chain(&self.silent).cloned();
        let is_metadata_node = |node: &Voter| node.server.is_none();

        let mut chosen: Vec<_> = live_metadata_nodes.iter().take(metadata_seats).cloned().collect();
        fill(&mut chosen, seats, self.storage_servers());
        fill(&mut chosen, least, sitting().filter(|node| self.stays(node)));
        if metadata_seats > 0 {
            fill(&mut chosen, least, sitting().filter(is_metadata_node));
        }
        if !chosen.len().is_multiple_of(2) && chosen.len() > least {
            chosen.pop();
        }
        // If even the least number of seats cannot be filled, metadata nodes give up theirs first.
        while !chosen.len().is_multiple_of(2) || !outlives_its_metadata_nodes(&chosen) {
            chosen.remove(chosen.iter().rposition(is_metadata_node).unwrap_or(chosen.len() - 1));
        }
        // Too few domains are left, so less fitting servers must make up the four.
        fill(&mut chosen, MIN_DOMAINS, self.storage_servers());
        fill(&mut chosen, MIN_DOMAINS, sitting().filter(|node| self.stays(node)));
        fill(&mut chosen, MIN_DOMAINS, self.staying().map(Candidate::node).filter(|node| self.is_up(node)));
        fill(&mut chosen, MIN_DOMAINS, sitting().filter(|node| self.remaining().any(|it| it.is(node))));
        // Four voters that include a metadata node do not outlive it and a server. So it takes no seat from a server
        // that may return, only from one that is gone and has no successor.
        if self.remaining().count() < MIN_DOMAINS {
            fill(&mut chosen, MIN_DOMAINS, live_metadata_nodes.into_iter());
        }
        fill(&mut chosen, MIN_DOMAINS, sitting());
        if sabotaged(Sabotage::OddVoters) && chosen.len() > MIN_DOMAINS {
            chosen.pop();
        }
        chosen
    }

    /// Whether a node is running, whatever has become of its voter.
    pub fn is_up(&self, node: &Voter) -> bool {
        let beats = |it: &Candidate| it.standing == MemberState::Up && it.node() == *node;
        !self.shunned.contains(&node.address)
            && (self.volunteers.contains(node) || self.candidates.iter().any(beats))
    }

    fn metadata_nodes(&self) -> Vec<Voter> {
        let sitting = self.answering.iter().filter(|node| node.server.is_none());
        let volunteers = self.volunteers.iter().filter(|node| !self.shunned.contains(&node.address));
        let mut nodes = Vec::new();
        fill(&mut nodes, MAX_METADATA_NODES, sitting.chain(volunteers).cloned());
        nodes
    }

    /// One live server from each domain, sitting voters first.
    fn storage_servers(&self) -> impl Iterator<Item = Voter> {
        let sitting = self.answering.iter().filter_map(|node| self.staying().find(|it| it.is(node)));
        let up =
            self.staying().filter(|it| it.standing == MemberState::Up && !self.shunned.contains(&it.address));
        let mut domains = BTreeSet::new();
        sitting.chain(up).filter(move |candidate| domains.insert(&candidate.domain)).map(Candidate::node)
    }

    /// How many domains could have a voter. A silent server counts only while it is one: each new leader gives
    /// it a fresh grace, so a dead one would otherwise change the voters, and with them the leader, for ever.
    fn domains(&self) -> usize {
        let sits = |it: &Candidate| self.answering.iter().chain(&self.silent).any(|node| it.is(node));
        let present = self.staying().filter(|it| it.standing == MemberState::Up || sits(it));
        present.map(|candidate| &candidate.domain).collect::<BTreeSet<_>>().len()
    }

    fn staying(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates
            .iter()
            .filter(|candidate| matches!(candidate.standing, MemberState::Up | MemberState::Silent))
    }

    fn remaining(&self) -> impl Iterator<Item = &Candidate> {
        self.candidates.iter().filter(|candidate| candidate.standing != MemberState::Gone)
    }

    fn stays(&self, node: &Voter) -> bool {
        self.staying().any(|candidate| candidate.is(node))
    }
}

/// Whether these voters have enough storage servers beside their metadata nodes, if they include any.
fn outlives_its_metadata_nodes(voters: &[Voter]) -> bool {
    let metadata_nodes = voters.iter().filter(|node| node.server.is_none()).count();
    metadata_nodes == 0 || voters.len() >= 2 * metadata_nodes + MIN_DOMAINS
}

/// Adds nodes until there are `seats`. No node gets two. A server is known by its id, wherever it is.
fn fill(chosen: &mut Vec<Voter>, seats: usize, nodes: impl Iterator<Item = Voter>) {
    for node in nodes {
        let same =
            |it: &Voter| it.server == node.server && (it.server.is_some() || it.address == node.address);
        if chosen.len() < seats && !chosen.iter().any(same) {
            chosen.push(node);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// "m1" is a metadata node, and "s3" is storage server 3.
    fn nodes(names: &str) -> Vec<Voter> {
        let server = |name: &str| Some(ServerId(name.strip_prefix('s')?.parse().ok()?));
        names.split_whitespace().map(|name| Voter { address: name.into(), server: server(name) }).collect()
    }

    fn field(servers: u64, answering: &str, silent: &str) -> Field {
        let silent = nodes(silent);
        let candidate = |number| {
            let address = format!("s{number}");
            let up = !silent.iter().any(|node| node.address == address);
            let standing = if up { MemberState::Up } else { MemberState::Silent };
            Candidate { server: ServerId(number), domain: address.clone(), address, standing }
        };
        let candidates = (1..=servers).map(candidate).collect();
        Field { answering: nodes(answering), silent, candidates, ..Field::default() }
    }

    #[test]
    fn each_metadata_node_brings_one_more_storage_server() {
        let mut field = field(9, "m1", "");
        assert_eq!(field.choose(), nodes("m1 s1 s2 s3 s4 s5 s6 s7"));
        field.volunteers = nodes("m1 m2");
        assert_eq!(field.choose(), nodes("m1 m2 s1 s2 s3 s4 s5 s6 s7 s8"));
    }

    #[test]
    fn a_majority_outlives_the_codes_parity_where_the_domains_allow() {
        let count = |servers, parity| Field { parity, ..field(servers, "m1", "") }.choose().len();
        assert_eq!([2, 3, 4].map(|parity| count(24, parity)), [8, 8, 10]);
        assert_eq!([4, 5, 6, 7, 8, 9].map(|servers| count(servers, 4)), [4, 6, 6, 8, 8, 10]);
    }

    #[test]
    fn a_silent_voter_that_nobody_can_replace_is_dropped_if_six_are_left() {
        assert_eq!(field(7, "m1 s2 s3 s4 s5 s6 s7", "s1").choose(), nodes("m1 s2 s3 s4 s5 s6"));
    }

    #[test]
    fn a_seat_that_cannot_be_filled_costs_a_storage_server_its_own_and_not_the_metadata_node() {
        let mut field = field(7, "m1 s1 s2 s3 s4 s5", "");
        field.shunned.insert("s7".into());
        assert_eq!(field.choose(), nodes("m1 s1 s2 s3 s4 s5"));
    }

    #[test]
    fn only_as_many_metadata_nodes_vote_as_the_domains_allow() {
        assert_eq!(field(4, "m1", "").choose(), nodes("s1 s2 s3 s4"));
        assert_eq!(field(5, "m1 m2", "").choose(), nodes("m1 s1 s2 s3 s4 s5"));
    }

    #[test]
    fn no_two_voters_share_a_domain_even_if_they_sit_already() {
        let mut field = field(10, "m1 s1 s2 s3 s4 s5", "");
        for candidate in &mut field.candidates {
            candidate.domain = format!("rack{}", (candidate.server.0 - 1) / 2);
        }
        assert_eq!(field.choose(), nodes("m1 s1 s3 s5 s7 s9"));
    }

    #[test]
    fn silent_voters_are_replaced_and_the_others_stay() {
        assert_eq!(field(9, "s9 s8 s7 s6", "m1 s1").choose(), nodes("s9 s8 s7 s6 s2 s3 s4 s5"));
    }

    #[test]
    fn a_silent_voter_keeps_a_seat_that_nobody_can_take() {
        assert_eq!(field(5, "s1 s2 s3 s4", "m1 s5").choose(), nodes("s1 s2 s3 s4 s5 m1"));
        assert_eq!(field(4, "s1 s2 s3", "s4").choose(), nodes("s1 s2 s3 s4"));
    }

    #[test]
    fn a_new_leaders_fresh_grace_for_a_dead_server_does_not_change_the_voters() {
        let mut field = field(5, "s1 s2 s3 s4", "");
        field.candidates[4].standing = MemberState::Silent;
        field.volunteers = nodes("m1");
        assert_eq!(field.choose(), nodes("s1 s2 s3 s4"));
    }

    #[test]
    fn a_server_that_has_registered_at_another_address_keeps_its_seat() {
        let mut field = field(9, "m1 s5 s6 s7 s8 s9", "");
        field.candidates[8].address = "elsewhere".into();
        assert_eq!(field.choose()[5], field.candidates[8].node());
    }

    #[test]
    fn a_metadata_node_gets_its_seat_back() {
        let mut field = field(9, "s2 s3 s4 s5 s6 s7 s8 s9", "");
        field.volunteers = nodes("m2");
        assert_eq!(field.choose(), nodes("m2 s2 s3 s4 s5 s6 s7 s8"));
    }

    #[test]
    fn a_leaving_server_gives_up_its_vote_unless_nobody_can_be_the_fourth_voter() {
        let leaving = |mut field: Field, volunteers| {
            field.candidates[0].standing = MemberState::Leaving;
            field.volunteers = nodes(volunteers);
            field.choose()
        };
        assert_eq!(leaving(field(6, "m1 s1 s2 s3 s4 s5", ""), "m1"), nodes("m1 s2 s3 s4 s5 s6"));
        assert_eq!(leaving(field(5, "m1 s1 s2 s3 s4 s5", ""), "m1"), nodes("s2 s3 s4 s5"));
        assert_eq!(leaving(field(4, "s2 s3 s4", "s1"), "m1"), nodes("s2 s3 s4 s1"));
    }

    #[test]
    fn a_metadata_node_is_one_of_four_voters_only_when_three_servers_are_all_that_is_left() {
        let mut field = field(4, "s2 s3 s4", "s1");
        field.candidates[0].standing = MemberState::Gone;
        assert_eq!(field.choose(), nodes("s2 s3 s4 s1"));
        field.volunteers = nodes("m1");
        assert_eq!(field.choose(), nodes("s2 s3 s4 m1"));
    }

    #[test]
    fn the_count_is_even_whatever_becomes_of_the_servers() {
        const FATES: u32 = 4;
        for (fates, volunteers) in (0..FATES.pow(7)).flat_map(|it| [(it, ""), (it, "m1"), (it, "m1 m2 m3")]) {
            let mut field = field(7, "s1 s2 s3 m1", "s4 s5");
            field.volunteers = nodes(volunteers);
            for (candidate, place) in field.candidates.iter_mut().zip(0..) {
                match fates / FATES.pow(place) % FATES {
                    0 => candidate.standing = MemberState::Silent,
                    1 => candidate.standing = MemberState::Leaving,
                    2 => drop(field.shunned.insert(candidate.address.clone())),
                    _ => {}
                }
            }
            let chosen = field.choose();
            assert!(chosen.len().is_multiple_of(2) && chosen.len() >= MIN_DOMAINS, "{chosen:?}");
            assert!(outlives_its_metadata_nodes(&chosen), "{chosen:?}");
        }
    }
}
