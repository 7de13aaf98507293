//! The commands that look after a running cluster. Each prints for people, or with `--json` for scripts.

pub mod backup;
pub mod capabilities;
pub mod clients;
pub mod code;
pub mod df;
pub mod explain;
pub mod fsck;
pub mod maintenance;
pub mod path;
pub mod quota;
pub mod recover;
pub mod salvage;
pub mod server;
pub mod status;
pub mod top;
pub mod usage;

pub mod table;
mod vantage;

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use client::MetaLink;
use protocol::status::{GetSummary, ServerStatus, Status};
use serde_json::{Value, json};

use crate::access::Access;
use crate::output::emit;
use crate::values;

/// The flags that these commands share.
#[derive(clap::Args)]
pub struct Admin {
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// How long to wait for the metadata service
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = values::duration)]
    timeout: Duration,
    #[command(flatten)]
    access: Access,
}

impl Admin {
    /// A link to the metadata service. Call it inside a runtime.
    fn link(&self) -> Result<MetaLink> {
        Ok(self.access.resolve()?.meta_link().with_deadline(Some(self.timeout)))
    }

    /// The path to ask through: the one that was given, or for a user with no key the working directory, if that is in a mount.
    fn path_in_mount<'a>(&self, given: Option<&'a Path>) -> Option<&'a Path> {
        let is_only_way = |here: &&Path| {
            self.access.is_lacking()
                && crate::check::ask_in_time(here, self.timeout, fuse::control::Channel::open).is_ok()
        };
        given.or_else(|| Some(Path::new(".")).filter(is_only_way))
    }

    /// The status from the mount that holds `path`, which needs no key.
    fn summary(&self, path: &Path) -> Result<Status> {
        crate::check::ask_in_time(path, self.timeout, |path| {
            fuse::control::Channel::open(path)?.call(GetSummary)
        })
    }

    /// Prints one form or the other.
    fn print(&self, json: impl FnOnce() -> Value, text: impl FnOnce() -> String) -> Result<()> {
        emit(&if self.json { format!("{:#}\n", json()) } else { text() })
    }
}

/// For a user who has no key, or may not read it.
fn suggest_path(error: anyhow::Error) -> anyhow::Error {
    let text = format!("{error:#}; or give a path inside a mount, which needs no key");
    if error.is::<crate::Usage>() { crate::Usage(text).into() } else { anyhow::anyhow!(text) }
}

/// The status as scripts and the status page read it.
pub fn status_json(status: &Status) -> Value {
    let (mut value, space) = (json!(status), status.space());
    value["code"] = json!(status.code.map(|code| code.to_string()));
    value["first_code"] = json!(status.first_code.map(|code| code.to_string()));
    value["suggested_code"] = json!(status::suggested_code(status).map(|code| code.to_string()));
    value["groups_by_code"] =
        status.groups_by_code.iter().map(|&(code, count)| (code.to_string(), count)).collect();
    value["servers"] = status.servers.iter().map(server_json).collect();
    value["used_bytes"] = json!(space.used);
    value["free_bytes"] = json!(space.free);
    value["total_bytes"] = json!(space.total);
    value
}

fn server_json(server: &ServerStatus) -> Value {
    let mut value = json!(server);
    // An id is printed, and typed, in hexadecimal. As a number it would not survive JavaScript.
    value["id"] = json!(server.id.to_string());
    value["used_bytes"] = json!(server.space.used);
    value["free_bytes"] = json!(server.space.free);
    value["total_bytes"] = json!(server.space.total);
    value.as_object_mut().map(|fields| fields.remove("space"));
    value
}
