//! `top`: live throughput and latency, by server, client, user and job.

use std::cmp::Reverse;
use std::io::IsTerminal;
use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use fsck::escape;
use protocol::cluster::GetStatus;
use protocol::mounts::{JobLoad, ListJobs};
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
  stripeline top --by job
  stripeline top --count 30 --interval 1s --json")]
pub struct Top {
    /// Show only this table. A job is the SLURM_JOB_ID of the process that opened a file
    #[arg(long, value_enum, ignore_case = true)]
    by: Option<By>,
    /// Stop after this many reports [default: never on a terminal; otherwise, and with --json, 1]
    #[arg(long, short = 'n', value_name = "N")]
    count: Option<u64>,
    /// The time between reports
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = values::duration)]
    interval: Duration,
    /// The most rows in a table; the slowest and busiest come first
    #[arg(long, value_name = "N", default_value_t = 20)]
    rows: usize,
    #[command(flatten)]
    admin: Admin,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum By {
    #[value(alias = "servers")]
    Server,
    #[value(alias = "clients")]
    Client,
    #[value(alias = "users")]
    User,
    #[value(alias = "jobs")]
    Job,
}

impl Top {
    pub fn run(self) -> Result<()> {
        let live = std::io::stdout().is_terminal() && !self.admin.json;
        let count = self.count.unwrap_or(if live { u64::MAX } else { 1 });
        let tables = self.by.as_ref().map_or(By::value_variants(), std::slice::from_ref);
        process::block_on(async {
            let link = self.admin.link()?;
            for nth in 0..count {
                if nth > 0 {
                    tokio::time::sleep(self.interval).await;
                }
                let (status, jobs) = tokio::try_join!(link.call(GetStatus), link.call(ListJobs))?;
                let load = Load { status, jobs };
                if live {
                    emit(CLEAR_SCREEN)?;
                }
                self.admin.print(|| load.as_json(tables), || load.report(tables, self.rows))?;
            }
            Ok(())
        })
    }
}

struct Load {
    status: Status,
    jobs: Vec<JobLoad>,
}

impl Load {
    fn as_json(&self, tables: &[By]) -> Value {
        let Self { status, jobs } = self;
        let job = |JobLoad { job, mounts, rates }: &JobLoad| {
            let id = (!job.id.is_empty()).then(|| escape(&job.id));
            json!({ "id": id, "uid": job.uid, "mounts": mounts, "rates": rates })
        };
        let mut value = json!({ "health": status.health, "findings": status.findings });
        for by in tables {
            match by {
                By::Server => value["servers"] = status.servers.iter().map(server_json).collect(),
                By::Client => value["clients"] = json!(status.clients),
                By::User => value["users"] = json!(status.users),
                By::Job => value["jobs"] = jobs.iter().map(job).collect(),
            }
        }
        value
    }

    fn report(&self, tables: &[By], most: usize) -> String {
        let now = self.status.history.last().copied().unwrap_or_default();
        let (write, read, heal) = (rate(now.write_bytes), rate(now.read_bytes), rate(now.heal_bytes));
        let findings: String = self.status.findings.iter().map(|finding| format!("{finding}\n")).collect();
        let tables: String = tables.iter().map(|&by| self.table(by, most)).collect();
        format!(
            "health {}   write {write}   read {read}   heal {heal}   (parity included)\n{findings}{tables}",
            self.status.health
        )
    }

    /// It starts with an empty line.
    fn table(&self, by: By, most: usize) -> String {
        let headings = |first| [first, "WRITE", "WRITES/S", "EACH", "READ", "READS/S", "EACH", "HEAL", ""];
        let table = match by {
            By::Server => {
                let mut servers: Vec<&ServerStatus> = self.status.servers.iter().collect();
                servers.sort_by_key(|server| {
                    let trouble = server.slow || server.state == ServerState::Down;
                    Reverse((trouble, server.rates.write_micros.max(server.rates.read_micros)))
                });
                let rows = servers.iter().map(|server| row(&server.address, &server.rates, remarks(server)));
                table(headings("SERVER"), 1, rows.take(most))
            }
            By::Client => {
                let rows = self
                    .status
                    .clients
                    .iter()
                    .map(|client| row(&client.address, &client.rates, String::new()));
                table(headings("CLIENT"), 1, rows.take(most))
            }
            By::User => return users(&self.status.users, most),
            By::Job => {
                let headings =
                    ["JOB", "USER", "MOUNTS", "WRITE", "WRITES/S", "READ", "READS/S", "(without parity)"];
                table(headings, 2, self.jobs.iter().take(most).map(job_row))
            }
        };
        format!("\n{table}")
    }
}

fn job_row(JobLoad { job, mounts, rates }: &JobLoad) -> [String; 8] {
    [
        if job.id.is_empty() { "-".to_owned() } else { escape(&job.id) },
        crate::accounts::user_name(job.uid),
        mounts.to_string(),
        rate(rates.write_bytes),
        rates.writes.to_string(),
        rate(rates.read_bytes),
        rates.reads.to_string(),
        String::new(),
    ]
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
