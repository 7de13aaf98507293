//! Groups: who holds which fragment, in which epoch.

use layout::{Code, GroupId, Seat};
use serde::{Deserialize, Serialize};

use crate::history::Lineage;
use crate::suspicion::Suspicion;
use crate::{Boot, Epoch, ServerId, wire};

/// An ordered list of servers. Only the metadata service changes one, and every change has a new epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Its name in layouts.
    pub id: GroupId,
    /// [`Epoch::FIRST`] at birth.
    pub epoch: Epoch,
    /// Its erasure code.
    pub code: Code,
    /// One for each seat.
    pub members: Vec<Member>,
    /// The one member that may fill in or drop unmarked records of earlier epochs.
    pub settler: Seat,
    /// The seats of which no former has ever been let go. The first former of such a seat is a founder of the group.
    pub founded: Seats,
    /// Orders its descriptors across a restore of the service.
    pub lineage: Lineage,
    /// Set while a restored service cannot rule out that these members have been replaced. They then serve nothing.
    pub unconfirmed: bool,
    /// Set once it has gone on though it may have lost acknowledged writes, until an operator accepts that.
    pub suspicion: Option<Suspicion>,
}

/// The server in one seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Who it is.
    pub server: ServerId,
    /// Where it listens. Empty once an operator has removed it.
    pub address: String,
    /// The run that last registered. No other run of that server may act in this seat.
    pub boot: Boot,
    /// The epoch in which it took the seat.
    pub since: Epoch,
    /// The epoch that it got when it last registered, or `since` if that is later.
    pub joined: Epoch,
    /// Those that had the seat before. They stay sources of its fragments until it is healed.
    pub formers: Vec<FormerMember>,
    /// See [`FormerMember::forced`]. Such a member never acts in the seat again, and waits to be replaced.
    pub forced: bool,
}

impl Member {
    /// Whether the seat is empty: an operator has removed the member and all its formers.
    pub fn is_vacant(&self) -> bool {
        (self.forced || self.address.is_empty()) && self.formers.iter().all(FormerMember::is_lost)
    }

    /// Whether the operator's word stands in for that of the seat's earlier holders, who can no longer be asked
    /// whether they have left their epochs.
    pub fn follows_forced_removal(&self) -> bool {
        self.formers.iter().all(FormerMember::is_lost) && self.formers.iter().any(|former| former.forced)
    }
}

/// A server that has left a seat, and keeps what it held there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerMember {
    /// Who it is.
    pub server: ServerId,
    /// Where it listens. Empty once an operator has removed it.
    pub address: String,
    /// Whether an operator removed it by force, though the group may have needed it. The group has gone on without
    /// the writes that only it knew of. So if it returns, its fragments are used but its word is not.
    pub forced: bool,
    /// The epoch in which it took the seat, or zero if it left under disk format 9. A server can have had a seat twice, and
    /// must not answer for the second time from the shard of the first.
    #[serde(default)]
    pub since: Epoch,
}

impl FormerMember {
    /// Whether an operator has removed it. Nothing else is a loss: not silence, however long, and not an empty
    /// directory at its address, which may only mean that its disk is not mounted.
    pub fn is_lost(&self) -> bool {
        self.forced || self.address.is_empty()
    }
}

impl Group {
    /// Decodes a descriptor as disk format 9 stored it, on voters and on storage servers.
    pub fn decode_format_9(bytes: &[u8]) -> Result<Self, wire::Malformed> {
        type OldMember = (ServerId, String, Boot, Epoch, Epoch, Vec<(ServerId, String, bool)>, bool);
        let former =
            |(server, address, forced)| FormerMember { server, address, forced, since: Epoch::default() };
        let member = |(server, address, boot, since, joined, formers, forced): OldMember| Member {
            server,
            address,
            boot,
            since,
            joined,
            formers: formers.into_iter().map(former).collect(),
            forced,
        };
        let (id, epoch, code, members, settler, founded, lineage, unconfirmed) = wire::decode(bytes)?;
        let members = Vec::into_iter(members).map(member).collect();
        Ok(Self { id, epoch, code, members, settler, founded, lineage, unconfirmed, suspicion: None })
    }

    /// The group in its present epoch.
    pub fn at(&self) -> At {
        At { group: self.id, epoch: self.epoch }
    }

    /// The server that had a seat at the group's birth, if it is a former now.
    pub fn former_founder(&self, seat: Seat) -> Option<ServerId> {
        let first = self.member(seat).formers.first()?;
        self.founded.contains(seat).then_some(first.server)
    }

    /// Who has a seat. Panics unless the seat is one of the code's.
    pub fn member(&self, seat: Seat) -> &Member {
        &self.members[usize::from(seat.0)]
    }

    /// The seat that a server has now.
    pub fn seat_of(&self, server: ServerId) -> Option<Seat> {
        self.code.seats().find(|&seat| self.member(seat).server == server)
    }

    /// The member or former that listens at an address.
    pub fn server_at(&self, address: &str) -> Option<ServerId> {
        let members = self.members.iter().map(|member| (member.server, &member.address));
        let formers =
            self.members.iter().flat_map(|member| &member.formers).map(|it| (it.server, &it.address));
        members.chain(formers).find_map(|(server, other)| (other == address).then_some(server))
    }

    /// Whether a server is still wanted as a source for a seat that it has left.
    pub fn has_former(&self, server: ServerId) -> bool {
        self.members.iter().flat_map(|member| &member.formers).any(|former| former.server == server)
    }

    /// Whether it has yet to recover from a forced removal.
    pub fn has_forced_removal(&self) -> bool {
        self.members.iter().any(|member| member.forced || member.formers.iter().any(|former| former.forced))
    }

    /// The seats that are [vacant](Member::is_vacant).
    pub fn vacant_seats(&self) -> Seats {
        self.code.seats().filter(|&seat| self.member(seat).is_vacant()).collect()
    }

    /// Whether every seat is vacant. It then serves nothing, unless one of its servers returns.
    pub fn is_deserted(&self) -> bool {
        self.members.iter().all(Member::is_vacant)
    }

    /// The vacant seats whose holders were removed by force. They count toward a fence, as having left every epoch.
    pub fn forced_vacancies(&self) -> Seats {
        let is_forced = |member: &Member| member.forced || member.follows_forced_removal();
        self.vacant_seats().iter().filter(|&seat| is_forced(self.member(seat))).collect()
    }

    /// Whether it has a member for each seat, and a settler among them.
    pub fn is_well_formed(&self) -> bool {
        self.members.len() == self.code.n() && usize::from(self.settler.0) < self.code.n()
    }
}

/// A group in one epoch. A member in any other epoch refuses a request that carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct At {
    /// The group.
    pub group: GroupId,
    /// The epoch.
    pub epoch: Epoch,
}

/// A set of seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats(u32);

impl Seats {
    /// Every seat of a code.
    pub fn all(code: Code) -> Self {
        Self(u32::MAX >> (u32::BITS as usize - code.n()))
    }

    /// Adds a seat.
    pub fn insert(&mut self, seat: Seat) {
        self.0 |= Self::bit(seat);
    }

    /// Takes a seat out.
    pub fn remove(&mut self, seat: Seat) {
        self.0 &= !Self::bit(seat);
    }

    /// Whether a seat is in the set.
    pub fn contains(self, seat: Seat) -> bool {
        self.0 & Self::bit(seat) != 0
    }

    /// How many there are.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// The seats, in order.
    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (self.0.trailing_zeros() as u8..(u32::BITS - self.0.leading_zeros()) as u8)
            .map(Seat)
            .filter(move |&seat| self.contains(seat))
    }

    fn bit(seat: Seat) -> u32 {
        1u32.checked_shl(seat.0.into()).unwrap_or(0)
    }
}

impl std::ops::BitOr for Seats {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl std::ops::BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl std::ops::Sub for Seats {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        Self(seats.into_iter().fold(0, |set, seat| set | Self::bit(seat)))
    }
}
