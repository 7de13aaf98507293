//! `status`: health, what is wrong, rebuild progress, and the servers.

use std::collections::BTreeSet;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use client::{MetaError, Outage};
use indicatif::HumanDuration;
use layout::Code;
use protocol::cluster::GetStatus;
use protocol::status::{Health, Rebuild, ServerState, ServerStatus, Status};
use serde_json::json;

use super::table::{bytes, rate, remarks, table, users};
use super::{Admin, status_json, suggest_path};
use crate::process;

/// `top` lists more.
const MOST_USERS: usize = 5;

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  until stripeline status --json | jq -e '.health == \"ok\"'; do sleep 1; done"
)]
pub struct ShowStatus {
    /// Ask through the mount that holds this path. Any user can, with no key
    path: Option<std::path::PathBuf>,
    #[command(flatten)]
    admin: Admin,
}

impl ShowStatus {
    pub fn run(self) -> Result<()> {
        if let Some(path) = self.admin.path_in_mount(self.path.as_deref()) {
            let say_unavailable = |error: &_| _ = self.admin.print(|| unreachable_json(error), String::new);
            let status = self.admin.summary(path).inspect_err(say_unavailable)?;
            return self.admin.print(|| status_json(&status), || report(&status));
        }
        let (error, outage) = match process::block_on(self.ask())? {
            Ok(status) => return self.admin.print(|| status_json(&status), || report(&status)),
            Err(failure) => failure,
        };
        // The failure is the news, whether or not this can be written.
        match outage {
            Some(outage) => {
                _ = self.admin.print(|| outage_json(&outage), || outage_report(&outage));
                bail!("{}", outage.problem())
            }
            None => {
                _ = self.admin.print(|| unreachable_json(&error), String::new);
                Err(error.into())
            }
        }
    }

    /// Asks the leader, or else the nodes one by one.
    async fn ask(&self) -> Result<Result<Status, (MetaError, Option<Outage>)>> {
        let link = self.admin.link().map_err(suggest_path)?;
        Ok(match link.call(GetStatus).await {
            Ok(status) => Ok(status),
            Err(error @ MetaError::Unreachable(_)) => {
                Err((error, link.inspect_all(None, Vec::new()).await.outage()))
            }
            Err(error) => Err((error, None)),
        })
    }
}

fn outage_json(outage: &Outage) -> serde_json::Value {
    json!({
    "health": Health::Unavailable,
    "findings": Vec::from_iter([outage.problem()].into_iter().chain(outage.advice())),
    "servers": [],
    "voters": Vec::from_iter(outage.voters.iter().map(|(address, _)| address)),
    "missing_voters": outage.missing(),
    "awaits_voters": outage.is_awaiting,
    "quorum": outage.quorum(),
    "best_copy": outage.best_copy,
    })
}

fn outage_report(outage: &Outage) -> String {
    let rows = outage.voters.iter().map(|(address, state)| [address.clone(), state.to_string()]);
    let steps: String = outage.advice().iter().map(|step| format!("  - {step}\n")).collect();
    format!(
        "Health    unavailable: the metadata service has no leader\n\n{}\nWhat to do:\n{steps}\n",
        table(["VOTER", "STATE"], 2, rows)
    )
}

fn metadata(status: &Status) -> String {
    match status.voters.len() {
        1 => format!("led by {}, the only voter", status.leader),
        voters => format!("led by {}, of {voters} voters", status.leader),
    }
}

fn backup(status: &Status) -> String {
    status.backup.as_ref().map_or("none yet from this leader".into(), |backup| {
        let age = HumanDuration(Duration::from_secs(backup.age_seconds));
        let since = if backup.is_current { ", with no change since" } else { "" };
        format!("taken {age} ago{since}; kept by {}", backup.holders.join(", "))
    })
}

/// All that can be said without the metadata service.
pub fn unreachable_json(error: &impl ToString) -> serde_json::Value {
    json!({ "health": Health::Unavailable, "findings": [error.to_string()], "servers": [] })
}

fn report(status: &Status) -> String {
    let findings = status.findings.iter().map(|finding| ("", finding.clone()));
    let lines = [("Health", health(status))].into_iter().chain(findings).chain([
        ("Rebuild", rebuild(&status.rebuild)),
        ("Servers", servers(status)),
        ("Space", space(status)),
        ("Traffic", traffic(status)),
        ("Metadata", metadata(status)),
        ("Backup", backup(status)),
    ]);
    let lines = lines.chain(builds(status).into_iter().map(|build| ("Build", build)));
    let summary: String = lines
        .filter(|(_, text)| !text.is_empty())
        .map(|(label, text)| format!("{label:<10}{text}\n"))
        .collect();
    let headings = ["SERVER", "ADDRESS", "DOMAIN", "GROUPS", "USED", "TO HEAL", "STATE"];
    let servers = table(headings, 3, status.servers.iter().map(row));
    format!("{summary}\n{servers}{}", users(&status.users, MOST_USERS))
}

/// A line for each build that is running. The most common comes first, and the others name their nodes.
fn builds(status: &Status) -> Vec<String> {
    let servers = status.servers.iter().map(|server| (&server.address, &server.build));
    let mut nodes = BTreeMap::<_, Vec<&str>>::new();
    for (address, build) in status.metadata_builds.iter().chain(servers) {
        nodes.entry(build).or_default().push(address);
    }
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_key(|(_, addresses)| Reverse(addresses.len()));
    let line = |(nth, (build, addresses)): (usize, &(&String, Vec<&str>))| match nth {
        0 if nodes.len() == 1 => format!("{build} on every node"),
        0 => format!("{build} on {} nodes", addresses.len()),
        _ => format!("{build} on {}", addresses.join(", ")),
    };
    nodes.iter().enumerate().map(line).collect()
}

fn health(status: &Status) -> String {
    match status.degraded_groups {
        0 => status.health.to_string(),
        count => format!("{}: {count} of {} groups await healing", status.health, status.groups),
    }
}

/// Progress in a line, or nothing if there is nothing to do.
pub fn rebuild(rebuild: &Rebuild) -> String {
    let Rebuild { seats_filling, seats_waiting, done_bytes, remaining_bytes, bytes_per_second } = *rebuild;
    let mut parts = Vec::new();
    if remaining_bytes > 0 {
        let total = done_bytes.saturating_add(remaining_bytes);
        parts.push(format!("{:.0}% of {}", done_bytes as f64 * 100.0 / total as f64, bytes(total)));
        if let Some(seconds) = remaining_bytes.checked_div(bytes_per_second) {
            parts.push(format!(
                "{}, about {} left",
                rate(bytes_per_second),
                HumanDuration(Duration::from_secs(seconds))
            ));
        }
    }
    if seats_filling + seats_waiting > 0 {
        parts.push(format!("{seats_filling} seats being filled, {seats_waiting} more to move"));
    }
    parts.join("; ")
}

fn servers(status: &Status) -> String {
    let absent = |server: &&ServerStatus| matches!(server.state, ServerState::Down | ServerState::Replaced);
    let (all, absent) = (status.servers.len(), status.servers.iter().filter(absent).count());
    let groups = |&(code, count): &(Code, usize)| {
        let purpose = match Some(code) {
            _ if status.groups_by_code.len() == 1 => "",
            code if code == status.code => " for new files",
            code if code == status.first_code => " for their first chunks",
            _ => "",
        };
        format!("{count} groups of {code}{purpose}")
    };
    let groups = Vec::from_iter(status.groups_by_code.iter().rev().map(groups)).join(", ");
    let groups = if groups.is_empty() { "not formatted" } else { &groups };
    let advice =
        suggested_code(status).map(|code| format!("; large enough for `stripeline code set {code}`"));
    format!("{} of {all} up; {groups}{}", all - absent, advice.unwrap_or_default())
}

/// The code that `format` would choose now, if that has more parity or takes less space, and is no worse in the other.
pub fn suggested_code(status: &Status) -> Option<Code> {
    let up = status.servers.iter().filter(|server| server.state == ServerState::Up);
    let domains = up.clone().map(|server| &server.domain).collect::<BTreeSet<_>>().len();
    let (now, usual) = (status.code?, Code::default_for(up.count(), domains).ok()?);
    let is_no_worse = usual.losses() >= now.losses() && usual.k() * now.filled() >= now.k() * usual.filled();
    let suggestion = if now.spares() > 0 { usual.with_spares_for(domains) } else { usual };
    (is_no_worse && now.with_spares(0) != Ok(usual)).then_some(suggestion)
}

fn space(status: &Status) -> String {
    let space = status.space();
    format!("{} used, {} free, parity included", bytes(space.used), bytes(space.free))
}

fn traffic(status: &Status) -> String {
    let now = status.history.last().copied().unwrap_or_default();
    let flows =
        [("writing", now.write_bytes), ("reading", now.read_bytes)].into_iter().filter(|&(_, flow)| flow > 0);
    let flows = flows.map(|(verb, flow)| format!("{verb} {}", rate(flow)));
    let busiest = status.clients.first().map(|client| format!("the busiest client is {}", client.address));
    flows.chain(busiest).collect::<Vec<_>>().join(", ")
}

fn row(server: &ServerStatus) -> [String; 7] {
    let remarks = remarks(server);
    [
        server.id.to_string(),
        server.address.clone(),
        server.domain.clone(),
        server.seats.to_string(),
        bytes(server.space.used),
        if server.wanted_bytes == 0 { "-".to_owned() } else { bytes(server.wanted_bytes) },
        if remarks.is_empty() { server.state.to_string() } else { remarks },
    ]
}
