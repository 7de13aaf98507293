//! Findings about an administrator's mistakes: servers that were refused or cannot be reached, and groups with
//! several members in one failure domain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::cluster::Register;
use protocol::meta::AddressError;
use protocol::status::Rebuild;
use protocol::{Group, Member, ServerId};
use tokio::time::Instant;

use crate::cluster::placement::most_in_one_domain;
use crate::cluster::sites::NEARLY_FULL;
use crate::cluster::snapshot::ClusterSnapshot;

/// How long `status` shows a refused registration. A server that keeps trying is shown for as long as it does.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(60);
/// The most machines that one finding about a broken route names.
const CALLERS_NAMED: usize = 4;

/// The registrations that this leader refused lately, by server and address.
#[derive(Default)]
pub struct Refused(BTreeMap<(ServerId, String), (Instant, AddressError)>);

impl Refused {
    /// Records the outcome of a registration's check.
    pub fn note(&mut self, request: &Register, checked: &Result<(), AddressError>) {
        let (server, address) = (request.server, &request.address);
        self.0.retain(|_, (when, _)| when.elapsed() < REFUSAL_SHOWN_FOR);
        match checked {
            Ok(()) => self
                .0
                .retain(|(id, _), (_, error)| *id != server || matches!(error, AddressError::Copy { .. })),
            Err(error) => {
                if self.0.insert((server, address.clone()), (Instant::now(), error.clone())).is_none() {
                    tracing::warn!(%server, address, "refusing a storage server: {error}");
                }
            }
        }
    }

    pub fn findings(&self) -> impl Iterator<Item = String> {
        let recent = self.0.iter().filter(|(_, (when, _))| when.elapsed() < REFUSAL_SHOWN_FOR);
        recent.map(|((server, address), (_, error))| {
            format!("server {server} ({address}) was refused: {error}")
        })
    }
}

/// Whether a server sends heartbeats, but answers none of its peers. A firewall that was raised after it
/// registered does that.
pub fn is_unreachable(survey: &ClusterSnapshot, server: ServerId) -> bool {
    let reports = survey.roster.groups_of(server).flat_map(|group| {
        let own = group.seat_of(server);
        let peers = group.code.seats().filter(move |&seat| Some(seat) != own);
        peers.filter_map(move |peer| Some(survey.report(group, peer)?.silent.contains(own?)))
    });
    survey.is_up(server) && reports.reduce(|all, silent| all && silent).unwrap_or(false)
}

/// Names each node that some machines reach only through a relay, and those machines.
pub fn broken_routes(survey: &ClusterSnapshot) -> impl Iterator<Item = String> {
    let mut callers = BTreeMap::<&str, BTreeSet<&str>>::new();
    for route in survey.pulses.keys().filter_map(|&id| survey.live(id)).flat_map(|it| &it.report.relayed) {
        callers.entry(&route.to).or_default().insert(&route.from);
    }
    callers.into_iter().map(|(address, callers)| {
        let node = match survey.roster.servers.values().find(|it| it.address == address) {
            Some(server) => format!("server {} ({address})", server.id),
            None => format!("the metadata node {address}"),
        };
        let mut named = Vec::from_iter(callers.iter().take(CALLERS_NAMED).copied()).join(", ");
        if callers.len() > CALLERS_NAMED {
            named += &format!(" and {} more", callers.len() - CALLERS_NAMED);
        }
        format!("{node} cannot be reached from {named}, so other servers relay that traffic; check the routes, firewalls and MTU between them")
    })
}

/// Says so if the loss of one domain would take several members of some groups.
pub fn crowded_groups(survey: &ClusterSnapshot, rebuild: &Rebuild) -> Option<String> {
    let roster = &survey.roster;
    let crowding = |group: &Group| {
        let members = group.members.iter().filter_map(|member| roster.servers.get(&member.server));
        most_in_one_domain(members.map(|server| &server.domain))
    };
    let crowded: Vec<_> = roster.groups.iter().filter(|group| crowding(group) > 1).collect();
    let worst = crowded.iter().max_by_key(|group| crowding(group))?;
    let (code, most) = (worst.code, crowding(worst));
    let domains = survey.serving().map(|server| &server.domain).collect::<BTreeSet<_>>().len();
    let cost = match most {
        _ if most > code.losses() => "lose data",
        _ if most == code.losses() => "stop writes",
        _ => "leave less redundancy than planned",
    };
    // A rebuild stops before its server is full, so a move to such a server may never end.
    let is_short_of_room = |member: &Member| {
        !member.formers.is_empty()
            && survey.live(member.server).is_some_and(|it| it.report.space.percent_full() >= NEARLY_FULL)
    };
    let remedy = if domains < code.n() {
        format!("{code} needs {} domains and there are {domains}, so add servers in new ones", code.n())
    } else if !survey.all_members_up() {
        "their seats move once every server is up".to_owned()
    } else if roster.groups.iter().flat_map(|group| &group.members).any(is_short_of_room) {
        "a server that is taking a seat is nearly full, so delete files or add servers".to_owned()
    } else if rebuild.seats_filling + rebuild.seats_waiting > 0 {
        "their seats are being moved".to_owned()
    } else {
        "no server that could take their seats has room, so delete files or add servers".to_owned()
    };
    Some(format!(
        "{} of {} groups have up to {most} members in one failure domain, whose loss would {cost}; {remedy}",
        crowded.len(),
        roster.groups.len()
    ))
}
