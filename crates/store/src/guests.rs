//! What a guest may ask. It may be hostile, and must be able to harm nothing but a file that it may write.
//!
//! Each of its requests is checked here, in full, and is then served like anyone's.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use protocol::guest::{Capability, Need, Receipt, Terms, Visit};
use protocol::store::{Answer, Learn, Marks, Measure, Refusal, Request, Write};
use protocol::{GroupId, Header, MAX_MARKS, Mark, RecordKind, Seat, wire};

use crate::server::Server;

/// A guest's counters and times may be this far ahead of the server's clock. The limit rises with the clock, so there
/// is always room above a guest's record a moment later. With any fixed limit, one record could use that room up.
const CLOCK_LEAD_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

impl Server {
    pub(crate) fn takes_capabilities(&self) -> bool {
        self.config.tuning.takes_capabilities && !self.capabilities_off.load(Relaxed)
    }

    /// The request, if the guest with this claim may make it.
    pub(crate) fn admit(&self, claim: &[u8], Visit { capability, mut request }: Visit) -> Answer<Request> {
        if !self.takes_capabilities() {
            return Err(Refusal::Denied);
        }
        let terms = capability.map(|capability| self.honour(claim, capability)).transpose()?;
        let is_allowed = Need::of(&request).is_met_by(terms.as_ref())
            && match (&request, &terms) {
                (Request::Write(write), Some(terms)) => self.may_write(write, terms)?,
                (Request::Marks(Marks(marks)), _) => self.are_proven(marks),
                (Request::Measure(measure), _) => is_modest(measure),
                // Only an epoch that changes nothing gets through. The service or a peer will tell of a new one.
                (Request::Learn(Learn(group)), _) => {
                    self.seats.lock().check_epoch(group.at()).map(|()| true)?
                }
                _ => true,
            };
        if let (Request::Write(write), Some(terms)) = (&mut request, &terms) {
            write.cut = terms.cut;
        }
        if is_allowed { Ok(request) } else { Err(Refusal::Denied) }
    }

    /// What a member gives a guest for a record that it has acknowledged.
    pub(crate) fn receipt(&self, group: GroupId, header: &Header, seat: Seat, is_tentative: bool) -> Receipt {
        Receipt::of(&self.config.key.mac("receipt", &wire::encode(&(group, header, seat, is_tentative))))
    }

    fn honour(&self, claim: &[u8], Capability { terms, signature }: Capability) -> Answer<Terms> {
        if !self.config.key.verify(Terms::CONTEXT, &terms.for_guest(claim), &signature) {
            return Err(Refusal::Denied);
        }
        self.revoked.lock().check(terms.grant)?;
        if self.host.wall_nanos() > terms.expires.0 { Err(Refusal::Expired) } else { Ok(terms) }
    }

    fn may_write(&self, Write { group, header, marks, token, .. }: &Write, terms: &Terms) -> Answer<bool> {
        // A record in a generation that never begins could not be cut, and its file would have no size.
        let generation = header.version.generation;
        if generation > terms.generation
            && generation > self.in_group(*group, |_, shard| shard.generation(header.file))?.value
        {
            return Err(Refusal::NotReady);
        }
        let latest = self.host.wall_nanos().saturating_add(CLOCK_LEAD_MAX.as_nanos() as u64);
        Ok(terms.placement.admits(*group, &header.stripe, terms.width)
            && header.user == terms.user
            && *token == Some(terms.token)
            // No write would ever cover an empty record. Only `fallocate` makes one, and that goes through the mount.
            && !header.range().is_empty()
            && (1..latest).contains(&header.version.counter)
            && header.time.shown().0 < latest
            && header.version.epoch == header.epoch
            && header.kind == RecordKind::Write
            && header.version.writer == header.guest_writer()
            && self.are_proven(marks))
    }

    /// A false mark would have the group try for ever to heal a record that too few members hold.
    fn are_proven(&self, marks: &[Mark]) -> bool {
        let is_proven = |mark @ Mark { group, header, holders, tentative, receipts }: &Mark| {
            let expected =
                holders.iter().map(|seat| self.receipt(*group, header, seat, tentative.contains(seat)));
            mark.has_enough_holders() && expected.fold(Receipt::default(), |all, one| all ^ one) == *receipts
        };
        marks.len() <= MAX_MARKS && marks.iter().all(is_proven)
    }
}

/// An answer is far larger than its question, so no group may be named twice. Only a mount publishes files, and so lists claims.
fn is_modest(Measure { groups, wants_open_claims, .. }: &Measure) -> bool {
    !wants_open_claims && BTreeSet::from_iter(groups.iter().map(|at| at.group)).len() == groups.len()
}
