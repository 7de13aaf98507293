//! `maintenance start` and `maintenance end`: a planned stop, during which nothing is rebuilt.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use protocol::cluster::{GetStatus, Maintain};
use protocol::status::ServerStatus;
use serde_json::json;

use super::Admin;
use crate::{process, values};

#[derive(clap::Subcommand)]
pub enum Maintenance {
    /// Announce that servers are about to stop, so that their data is not rebuilt meanwhile
    #[command(
        after_help = "It is refused if writes would stop without these servers, except with --all. It stops nothing itself.\n\n\
                            Examples:\n  stripeline maintenance start oss07 --for 30m\n  stripeline maintenance start --all --for 8h"
    )]
    Start {
        #[command(flatten)]
        targets: Targets,
        /// How long they may be away. Those that are still down then are replaced
        #[arg(long = "for", value_name = "TIME", value_parser = length)]
        length: Duration,
    },
    /// End a planned stop before its time is up
    End(Targets),
}

#[derive(clap::Args)]
pub struct Targets {
    /// Each is a server's id or address, a host, or a failure domain
    #[arg(
        value_name = "TARGET",
        value_delimiter = ',',
        required_unless_present = "all",
        conflicts_with = "all"
    )]
    names: Vec<String>,
    /// Every storage server
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    admin: Admin,
}

impl Maintenance {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            match self {
                Self::Start { targets, length } => {
                    targets.plan(length).await.context("cannot start maintenance")
                }
                Self::End(targets) => targets.plan(Duration::ZERO).await.context("cannot end maintenance"),
            }
        })
    }
}

impl Targets {
    async fn plan(&self, length: Duration) -> Result<()> {
        let link = self.admin.link()?;
        let mut servers = link.call(GetStatus).await?.servers;
        if let Some(name) =
            self.names.iter().find(|name| !servers.iter().any(|server| is_named(server, name)))
        {
            bail!(
                "no server has the id, address, host or failure domain {name:?}; `stripeline status` lists them"
            );
        }
        servers.retain(|server| self.all || self.names.iter().any(|name| is_named(server, name)));
        let ids = (!self.all).then(|| servers.iter().map(|server| server.id).collect());
        link.call(Maintain { servers: ids, length }).await??;

        let listed = servers.iter().map(|it| json!({ "id": it.id.to_string(), "address": it.address }));
        let json = || json!({ "servers": Vec::from_iter(listed), "maintenance_seconds": length.as_secs() });
        let who = match &servers[..] {
            [server] => format!("Server {} ({}) is", server.id, server.address),
            _ => format!("{} servers are", servers.len()),
        };
        self.admin.print(json, || match length {
            Duration::ZERO => format!("{who} out of maintenance.\n"),
            _ => format!(
                "{who} in maintenance for {}, and can be stopped.\n",
                humantime::format_duration(length)
            ),
        })
    }
}

fn is_named(server: &ServerStatus, name: &str) -> bool {
    let (name, host) =
        (name.trim(), server.address.rsplit_once(':').map_or(&*server.address, |(host, _port)| host));
    let names = [&*server.address, host, host.trim_matches(['[', ']']), &server.domain];
    name.parse() == Ok(server.id) || names.iter().any(|it| it.eq_ignore_ascii_case(name))
}

fn length(text: &str) -> Result<Duration, String> {
    match values::duration(text)? {
        Duration::ZERO => {
            Err("that is no time; to end a planned stop, run `stripeline maintenance end`".to_owned())
        }
        length => Ok(length),
    }
}
