//! Where the voters are now.
//!
//! Raft's membership records an address for each voter, but only a quorum can change it. If every node comes back at
//! a new address, there is no quorum until the voters find one another. So each node also keeps, in memory, the
//! address at which each voter was last heard from, and tries that first.
//!
//! An address is only a hint. Every message names the voter that it is for, so a wrong one costs nothing but time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::meta::VoterAddress;
use tokio::time::Instant;

use crate::VoterId;

/// How long an address is believed after its voter was last heard from. Then the membership's is used again.
const TIME_TO_LIVE: Duration = Duration::from_secs(30);
/// Far more than there are ever voters and learners.
const MAX_ENTRIES: usize = 64;

/// A cheap handle on one node's hints.
#[derive(Clone, Default)]
pub(crate) struct AddressBook(Arc<Mutex<BTreeMap<VoterId, Hint>>>);

struct Hint {
    address: String,
    expires: Instant,
}

impl AddressBook {
    /// Where to call a voter whose address in the membership is `recorded`.
    pub fn resolve(&self, id: VoterId, recorded: &str) -> String {
        let hints = self.0.lock();
        let hint = hints.get(&id).filter(|hint| hint.expires > Instant::now());
        hint.map_or(recorded, |hint| &hint.address).to_owned()
    }

    /// Notes that a voter is at this address now.
    pub fn heard_from(&self, id: VoterId, address: String) {
        self.learn(VoterAddress { voter: id.0, address, time_to_live: TIME_TO_LIVE });
    }

    /// Takes in another node's hint, unless this node has a later one.
    pub fn learn(&self, VoterAddress { voter, address, time_to_live }: VoterAddress) {
        let (mut hints, now) = (self.0.lock(), Instant::now());
        let expires = now + time_to_live.min(TIME_TO_LIVE);
        hints.retain(|_, hint| hint.expires > now);
        if hints.get(&VoterId(voter)).map_or(hints.len() < MAX_ENTRIES, |known| known.expires <= expires) {
            hints.insert(VoterId(voter), Hint { address, expires });
        }
    }

    /// Every hint, to pass on.
    pub fn list(&self) -> Vec<VoterAddress> {
        let describe = |(id, hint): (&VoterId, &Hint)| VoterAddress {
            voter: id.0,
            address: hint.address.clone(),
            time_to_live: hint.expires.saturating_duration_since(Instant::now()),
        };
        self.0.lock().iter().map(describe).collect()
    }
}
