//! `top`: live throughput and latency, by server, client and user.

use std::cmp::Reverse;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use protocol::cluster::GetStatus;
use protocol::status::{Rates, ServerState, ServerStatus, Status};
use serde_json::{Value, json};

use super::table::{latency, rate, remarks, table, users};
use super::{Admin, server_json};
use crate::output::emit;
use crate::{process, values};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline top --rows 10
  stripeline top --count 30 --interval 1s --json")]
pub struct Top {
    /// Stop after this many reports [default: never on a terminal; otherwise, and with --json, 1]
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<u64>,
    /// The time between reports
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = values::duration)]
    interval: Duration,
    /// The most servers, clients and users to list; the slowest and busiest come first
    #[arg(long, value_name = "N", default_value_t = 20)]
    rows: usize,
    #[command(flatten)]
    admin: Admin,
}

impl Top {
    pub fn run(self) -> Result<()> {
        let live = std::io::stdout().is_terminal() && !self.admin.json;
        let count = self.count.unwrap_or(if live { u64::MAX } else { 1 });
        process::block_on(async {
            let link = self.admin.link()?;
            for nth in 0..count {
                if nth > 0 {
                    tokio::time::sleep(self.interval).await;
                }
                let status = link.call(GetStatus).await?;
                if live {
                    emit(CLEAR_SCREEN)?;
                }
                self.admin.print(|| as_json(&status), || report(&status, self.rows))?;
            }
            Ok(())
        })
    }
}

fn as_json(status: &Status) -> Value {
    json!({
        "health": status.health,
        "findings": status.findings,
        "servers": status.servers.iter().map(server_json).collect::<Value>(),
        "clients": status.clients,
        "users": status.users,
    })
}

fn report(status: &Status, most: usize) -> String {
    let now = status.history.last().copied().unwrap_or_default();
    let (write, read, heal) = (rate(now.write_bytes), rate(now.read_bytes), rate(now.heal_bytes));
    let findings: String = status.findings.iter().map(|finding| format!("{finding}\n")).collect();

    let mut servers: Vec<&ServerStatus> = status.servers.iter().collect();
    servers.sort_by_key(|server| {
        let trouble = server.slow || server.state == ServerState::Down;
        Reverse((trouble, server.rates.write_micros.max(server.rates.read_micros)))
    });
    let servers =
        servers.iter().take(most).map(|server| row(&server.address, &server.rates, remarks(server)));
    let clients =
        status.clients.iter().take(most).map(|client| row(&client.address, &client.rates, String::new()));
    let headings = |first| [first, "WRITE", "WRITES/S", "EACH", "READ", "READS/S", "EACH", "HEAL", ""];
    format!(
        "health {}   write {write}   read {read}   heal {heal}   (parity included)\n{findings}\n{}\n{}{}",
        status.health,
        table(headings("SERVER"), 1, servers),
        table(headings("CLIENT"), 1, clients),
        users(&status.users, most),
    )
}

fn row(address: &str, rates: &Rates, remarks: String) -> [String; 9] {
    [
        address.to_owned(),
        rate(rates.write_bytes),
        rates.writes.to_string(),
        latency(rates.write_micros),
        rate(rates.read_bytes),
        rates.reads.to_string(),
        latency(rates.read_micros),
        rate(rates.heal_bytes),
        remarks,
    ]
}
