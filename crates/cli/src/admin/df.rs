//! `df`: space by server.

use anyhow::Result;
use protocol::cluster::{GetStatus, Space};
use protocol::status::Status;
use serde_json::{Value, json};

use super::table::{bytes, remarks, table};
use super::{Admin, server_json, suggest_path};
use crate::process;

#[derive(clap::Args)]
pub struct Df {
    /// Ask through the mount that holds this path. Any user can, with no key
    path: Option<std::path::PathBuf>,
    #[command(flatten)]
    admin: Admin,
}

impl Df {
    pub fn run(self) -> Result<()> {
        let status = match self.admin.path_in_mount(self.path.as_deref()) {
            Some(path) => self.admin.summary(path)?,
            None => process::block_on(async {
                Ok(self.admin.link().map_err(suggest_path)?.call(GetStatus).await?)
            })?,
        };
        self.admin.print(|| as_json(&status), || report(&status))
    }
}

/// How much more file data fits, if it is spread evenly.
fn room(status: &Status) -> u64 {
    status.code.map_or(0, |code| status.space().free / code.filled() as u64 * code.k() as u64)
}

fn as_json(status: &Status) -> Value {
    let space = status.space();
    json!({
        "used_bytes": space.used,
        "free_bytes": space.free,
        "total_bytes": space.total,
        "free_for_files_bytes": room(status),
        "servers": status.servers.iter().map(server_json).collect::<Value>(),
    })
}

fn report(status: &Status) -> String {
    let servers = status.servers.iter();
    let rows =
        servers.map(|server| row(server.id.to_string(), &server.address, server.space, remarks(server)));
    let total = row("total".to_owned(), "", status.space(), String::new());
    let table = table(["SERVER", "ADDRESS", "SIZE", "USED", "FREE", "FULL", ""], 2, rows.chain([total]));
    let small = status.first_code.map(|code| {
        let room = bytes(status.space().free / code.filled() as u64 * code.k() as u64);
        format!("Files of one chunk use {code}, so there is room for {room} of those.\n")
    });
    format!(
        "{table}\nThat is room for {} more of files, after parity.\n{}",
        bytes(room(status)),
        small.unwrap_or_default()
    )
}

fn row(name: String, address: &str, space: Space, remarks: String) -> [String; 7] {
    let percent = format!("{}%", space.percent_full());
    [name, address.to_owned(), bytes(space.total), bytes(space.used), bytes(space.free), percent, remarks]
}
