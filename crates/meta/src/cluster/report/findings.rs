//! "Why was my checkpoint slow?" Sentences that name the server or client, and say what happens next.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use protocol::meta::MIN_DOMAINS;
use protocol::status::{Rates, ServerState, ServerStatus, Status, awaited_advice};
use protocol::{Group, ServerId};
use tokio::time::Instant;

use super::misconfiguration::{broken_routes, crowded_groups};
use crate::cluster::health::ServerHealth;
use crate::cluster::snapshot::{ClusterSnapshot, median};
use crate::cluster::tables::AdminState;
use crate::cluster::{deserted, reconciler, retire};

/// A server is slow if its writes take this many times the median, and at least [`NOTICEABLE_MICROS`].
const LATENCY_FACTOR: u64 = 4;
const NOTICEABLE_MICROS: u64 = 50_000;

/// Or if it is being skipped, and takes in less than a third as much for each seat as the median server,
/// which takes in at least [`BUSY_BYTES`]. A slow link shows only in this way.
const THROUGHPUT_FACTOR: u64 = 3;
const BUSY_BYTES: u64 = 100 << 10;

/// Any disk stalls now and then. A server is named only once it has been slow in this many samples in a row.
const SAMPLES: u32 = 4;
/// It is then remembered for the time from one checkpoint to the next.
const REMEMBERED: Duration = Duration::from_secs(20 * 60);

/// The most sentences of one kind.
const MOST_NAMED: usize = 8;

/// What there is to say of one kind about a server.
type Remark<'a> = &'a dyn Fn(&ServerStatus) -> Option<String>;

/// How a server falls short of its peers.
#[derive(Clone, Copy, Debug)]
enum Slowness {
    Latency { micros: u64, median: u64 },
    Throughput { percent: u64 },
}

impl fmt::Display for Slowness {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Latency { micros, median } => {
                write!(
                    out,
                    "a write takes {} ms there, and {} ms elsewhere; check its disk",
                    micros / 1000,
                    median / 1000
                )
            }
            Self::Throughput { percent } => {
                write!(out, "it takes in {percent}% of what others do; check its network")
            }
        }
    }
}

/// The servers that are, or lately were, far behind their peers.
#[derive(Default)]
pub struct Laggards {
    streaks: BTreeMap<ServerId, u32>,
    /// When each was last slow, and how.
    named: BTreeMap<ServerId, (Instant, Slowness)>,
}

impl Laggards {
    /// Called once a second.
    pub fn sample(&mut self, survey: &ClusterSnapshot) {
        let slow = slow_servers(survey);
        self.streaks.retain(|id, _| slow.contains_key(id));
        self.named.retain(|_, (when, _)| survey.now - *when < REMEMBERED);
        for (id, how) in slow {
            *self.streaks.entry(id).or_default() += 1;
            if self.is_slow(id) {
                self.named.insert(id, (survey.now, how));
            }
        }
    }

    pub fn is_slow(&self, server: ServerId) -> bool {
        self.streaks.get(&server).is_some_and(|&streak| streak >= SAMPLES)
    }
}

fn slow_servers(survey: &ClusterSnapshot) -> BTreeMap<ServerId, Slowness> {
    let seated = |&id: &ServerId| survey.live(id).filter(|pulse| !pulse.report.seats.is_empty());
    let pulses: Vec<&ServerHealth> = survey.roster.servers.keys().filter_map(seated).collect();
    let intake = |pulse: &ServerHealth| pulse.rates.write_bytes / pulse.report.seats.len() as u64;
    let writing = pulses.iter().filter(|pulse| pulse.rates.writes > 0);
    let usual_micros = median(writing.map(|pulse| pulse.rates.write_micros).collect());
    let usual_intake = median(pulses.iter().map(|pulse| intake(pulse)).collect());

    let slowness = |pulse: &ServerHealth| {
        let Rates { write_micros: micros, .. } = pulse.rates;
        let starved = usual_intake >= BUSY_BYTES && intake(pulse) < usual_intake / THROUGHPUT_FACTOR;
        if micros >= NOTICEABLE_MICROS && micros / LATENCY_FACTOR >= usual_micros {
            Some(Slowness::Latency { micros, median: usual_micros })
        } else {
            let percent = intake(pulse).saturating_mul(100) / usual_intake.max(1);
            (starved && pulse.debt() > 0).then_some(Slowness::Throughput { percent })
        }
    };
    pulses.iter().filter_map(|pulse| Some((pulse.report.server, slowness(pulse)?))).collect()
}

/// What an administrator should know, worst first.
pub fn of(status: &Status, survey: &ClusterSnapshot, laggards: &Laggards) -> Vec<String> {
    let mut findings = Vec::new();
    findings.extend(
        status
            .servers
            .iter()
            .filter(|it| it.awaited)
            .map(|it| awaited_advice(it.id, bare_address(it), status.force())),
    );
    findings.extend(crate::cluster::old_disks::finding(survey));
    let (deserted, groups) = (deserted::among(&survey.roster.groups).len(), status.groups);
    if deserted > 0 {
        findings.push(format!(
            "{deserted} of {groups} groups have lost every member, and are never rebuilt; new files avoid them, but older \
             files can fail there: copy those that can be read, and delete the originals"
        ));
    }
    if let count @ 1.. = status.unavailable_groups.saturating_sub(deserted) {
        findings.push(format!(
            "{count} of {groups} groups have too few members up: calls wait until servers return; start them, or {}, and add others",
            survey.force_advice()
        ));
    }
    findings.extend(stranded(survey));
    findings.extend(awaiting_room(survey));
    findings.extend(uncut(survey));
    findings.extend(crate::cluster::truncate::lost_bars::finding(survey));
    findings.extend(crowded_groups(survey, &status.rebuild));
    findings.extend(first_few(broken_routes(survey)));
    let cramped = reconciler::unreplaced_for_lack_of_room(survey);
    let remarks: &[Remark] = &[
        &|server| displaced(server, survey),
        &|server| forced_out(server, survey),
        &|server| down(server, survey, cramped.contains(&server.id)),
        &|server| drained_spare(server, survey),
        &|server| (server.state == ServerState::Unreachable).then(|| UNREACHABLE.to_owned()),
        &|server| survey.is_failing(server.id).then(|| FAILING.to_owned()),
        &damage,
        &|server| {
            let full = server.full && survey.is_up(server.id);
            full.then(|| format!("is {}% full; delete files or add servers", server.space.percent_full()))
        },
        &|server| {
            let (when, how) = laggards.named.get(&server.id)?;
            let ago = (survey.now - *when).as_secs();
            Some(if server.slow { format!("is slow: {how}") } else { format!("was slow {ago} s ago: {how}") })
        },
        &|server| (server.state == ServerState::Draining).then(|| "is being drained".to_owned()),
    ];
    for remark in remarks {
        let named = |server: &ServerStatus| Some(format!("{} {}", name(server), remark(server)?));
        findings.extend(first_few(status.servers.iter().filter_map(named)));
    }
    findings.extend(in_maintenance(status));
    findings.extend(catching_up(status));
    findings.extend(unhealable(survey));
    findings
}

pub(super) fn first_few(mut sentences: impl Iterator<Item = String>) -> Vec<String> {
    let mut few = Vec::from_iter(sentences.by_ref().take(MOST_NAMED));
    few.extend(
        Some(sentences.count()).filter(|&more| more > 0).map(|more| format!("and {more} more likewise")),
    );
    few
}

/// What is amiss with the metadata service itself.
pub fn of_voters(status: &Status, survey: &ClusterSnapshot) -> Option<String> {
    let voting_servers = status.servers.iter().filter(|server| server.votes).count();
    let is_dead_voter = |server: &&ServerStatus| server.votes && server.state == ServerState::Replaced;
    if let Some(dead) = status.servers.iter().find(is_dead_voter).filter(|_| voting_servers == MIN_DOMAINS) {
        Some(format!(
            "{} is down and still one of four voters; start it, add a server, or if it is gone for good run \
             {}",
            dead.address,
            retire::advice(survey, dead.id)
        ))
    } else if !status.voters_whole {
        Some("a voter of the metadata service is down or catching up".to_owned())
    } else if voting_servers < MIN_DOMAINS {
        Some(format!(
            "only {voting_servers} storage servers vote, so losing one together with the metadata node would stop the \
             metadata service; add a storage server"
        ))
    } else {
        status
            .lacks_metadata_node()
            .then(|| format!("no metadata node is up and caught up, so {} leads", status.leader))
    }
}

const UNREACHABLE: &str =
    "sends heartbeats, but no other server can reach it; check its address, firewall and MTU";
/// Why creates fail with ENOSPC.
pub fn of_full_voters(full: &[protocol::meta::Voter]) -> Option<String> {
    let addresses: Vec<&str> = full.iter().map(|voter| &*voter.address).collect();
    (!addresses.is_empty()).then(|| {
        let addresses = addresses.join(", ");
        format!("no room for more metadata on {addresses}: new names and attributes get ENOSPC until files are deleted or space is freed there")
    })
}

const FAILING: &str =
    "is failing: it keeps restarting, falling behind or finding damage, so its data is moved off";

fn stranded(survey: &ClusterSnapshot) -> Option<String> {
    let says_so = |group, seat| {
        survey.report(group, seat).is_some_and(|report| report.stranded && !report.needs_a_former)
    };
    let groups =
        survey.roster.groups.iter().filter(|group| group.code.seats().any(|seat| says_so(group, seat)));
    let (count, all) = (groups.count(), survey.roster.groups.len());
    (count > 0).then(|| {
        format!("{count} of {all} groups lost two members during a write, whose bytes cannot be read; `stripeline fsck` names them")
    })
}

/// A write that more than m members lack cannot be decoded, so they never finish healing. Reports only count what each lacks,
/// and for a while those may be different writes.
fn unhealable(survey: &ClusterSnapshot) -> Option<String> {
    let is_short = |group: &&Group| {
        let lacks_some = |&seat: &_| survey.report(group, seat).is_some_and(|report| report.wanted > 0);
        // While a member is down, all the free seats heal in its place, each its own share of the records.
        let is_whole = group.members.iter().all(|member| survey.is_up(member.server));
        group.code.seats().filter(lacks_some).count()
            > if is_whole { group.code.losses() } else { group.code.m() }
    };
    let (count, all) = (survey.roster.groups.iter().filter(is_short).count(), survey.roster.groups.len());
    (count > 0).then(|| {
        format!(
            "in {count} of {all} groups more members are healing than the code has parities; if that makes no progress, \
             some writes are lost: `stripeline fsck` names the files, and rewriting or deleting those ends it; \
             files in a trash count too, until `stripeline trash empty`"
        )
    })
}

fn awaiting_room(survey: &ClusterSnapshot) -> Option<String> {
    let says_so = |group, seat| survey.report(group, seat).is_some_and(|report| report.awaits_room);
    let groups = &survey.roster.groups;
    let count = groups.iter().filter(|group| group.code.seats().any(|seat| says_so(group, seat))).count();
    (count > 0).then(|| {
        format!(
            "{count} of {} groups have a write that awaits room, and whose bytes cannot be read until then; \
             free some space on the servers that are full",
            groups.len()
        )
    })
}

fn uncut(survey: &ClusterSnapshot) -> Option<String> {
    let groups = &survey.roster.groups;
    let (count, all) = (groups.iter().filter(|group| survey.lacks_cut(group)).count(), groups.len());
    (count > 0).then(|| {
        format!("{count} of {all} groups have missed a truncate; if this lasts it is lost, and `stripeline fsck` names the file")
    })
}

fn displaced(server: &ServerStatus, survey: &ClusterSnapshot) -> Option<String> {
    let (address, removal) = (server.displaced_from.as_ref()?, retire::advice(survey, server.id));
    let has_stood_in =
        survey.roster.servers[&server.id].stands_in_for.iter().any(|&other| survey.is_up(other));
    Some(if has_stood_in && retire::check_needless(survey, server.id).is_err() {
        format!("stood in for the server that is back at {address}; keep what it stored until health is ok")
    } else if has_stood_in {
        format!("stood in for the server that is back at {address}; to take it off the list, run {removal}")
    } else {
        format!(
            "was at {address}, where a new directory now stands in for it. Is its disk mounted? If the disk is lost for \
             good, run {removal}. Until then, no group that has this stand-in takes another"
        )
    })
}

fn name(server: &ServerStatus) -> String {
    format!("server {} ({})", server.id, bare_address(server))
}

/// The address, for use inside parentheses. A displaced server's is "(unknown)", which has its own.
fn bare_address(server: &ServerStatus) -> &str {
    server.address.trim_matches(['(', ')'])
}

fn forced_out(server: &ServerStatus, survey: &ClusterSnapshot) -> Option<String> {
    let is_forced = |group: &Group| group.seat_of(server.id).is_some_and(|seat| group.member(seat).forced);
    (survey.is_up(server.id) && survey.roster.groups_of(server.id).any(is_forced)).then(|| {
        let advice = match retire::check_needless(survey, server.id) {
            Ok(()) => "add a server, or empty its directory",
            Err(_) => "add a server, and keep its directory, which may have the last copy of a fragment",
        };
        format!("was removed by force, and cannot have its seats back; {advice}")
    })
}

fn down(server: &ServerStatus, survey: &ClusterSnapshot, is_cramped: bool) -> Option<String> {
    let (silence, grace) = (survey.silence(server.id), survey.longest_grace(server.id));
    if server.removed {
        return removed(server, survey);
    }
    let is_replaceable = || reconciler::is_replaceable(survey, server.id);
    let outlook = match grace.checked_sub(silence) {
        _ if server.maintenance_seconds.is_some() => "it is not replaced during its maintenance".to_owned(),
        _ if server.starting => "it is starting, and is waited for".to_owned(),
        _ if is_cramped => {
            "there is no room to rebuild its share; start it, delete files or add servers".to_owned()
        }
        Some(left) if !survey.is_displaced(server.id) && is_replaceable() && grace > survey.tuning.grace => {
            format!("spare seats make up for it, and it will be replaced within {} s", left.as_secs() + 1)
        }
        Some(left) if !survey.is_displaced(server.id) && is_replaceable() => {
            format!("it will be replaced within {} s", left.as_secs() + 1)
        }
        _ => "it is replaced once its groups have enough members up, and a spare failure domain".to_owned(),
    };
    // A leader knows nothing of the time before its tenure.
    let bound = if survey.pulses.contains_key(&server.id) { "" } else { "at least " };
    let span = format!("{bound}{} s", silence.as_secs());
    match (server.state == ServerState::Down, server.hung) {
        (true, false) => Some(format!("has not answered for {span}; {outlook}")),
        (true, true) => Some(format!("has a disk that hangs, and has been down for {span}; {outlook}")),
        (false, true) => Some("has a disk that hangs; other servers have its seats".to_owned()),
        (false, false) => None,
    }
}

fn drained_spare(server: &ServerStatus, survey: &ClusterSnapshot) -> Option<String> {
    let known = survey.roster.servers.get(&server.id)?;
    let is_drained = known.duty == AdminState::Drain && survey.is_up(server.id);
    (is_drained && retire::needs_as_spare(survey, known).is_some()).then(|| {
        format!(
            "is out of service, but is needed in the place of a server that is down; unless that one returns, add a \
             server or run `stripeline server drain {} --cancel`",
            server.id
        )
    })
}

/// A removed server stays on the list for as long as a group names it.
fn removed(server: &ServerStatus, survey: &ClusterSnapshot) -> Option<String> {
    let outlook = match server.seats {
        0 => "it leaves the list once its groups have healed",
        _ => {
            "its seats are rebuilt once their groups have enough members up, a spare failure domain, and room"
        }
    };
    survey.roster.needs(server.id).then(|| format!("has been removed; {outlook}"))
}

/// This stays after the fragments have healed, until the server restarts, because a disk with bad sectors grows more.
fn damage(server: &ServerStatus) -> Option<String> {
    let (found, unreadable, waiting) =
        (server.traffic.rotten, server.traffic.unreadable, server.damaged_fragments);
    (found > 0 || waiting > 0).then(|| {
        format!(
            "has found {found} damaged fragments since it started ({unreadable} unreadable), and {waiting} await healing; \
             check its disk"
        )
    })
}

fn in_maintenance(status: &Status) -> Option<String> {
    let planned = Vec::from_iter(status.servers.iter().filter(|it| it.maintenance_seconds.is_some()));
    let seconds = planned.iter().filter_map(|it| it.maintenance_seconds).max()?;
    let (who, target) = match planned[..] {
        [server] => (format!("{} is", name(server)), server.id.to_string()),
        _ => (format!("{} servers are", planned.len()), "--all".to_owned()),
    };
    Some(format!(
        "{who} in maintenance for up to {seconds} s more; `stripeline maintenance end {target}` ends that"
    ))
}

fn catching_up(status: &Status) -> Option<String> {
    let behind = |server: &&ServerStatus| matches!(server.state, ServerState::Joining | ServerState::Healing);
    let behind: Vec<&ServerStatus> = status.servers.iter().filter(behind).collect();
    match behind[..] {
        [] => None,
        [server] => Some(format!("{} is catching up", name(server))),
        _ => Some(format!("{} servers are catching up", behind.len())),
    }
}
