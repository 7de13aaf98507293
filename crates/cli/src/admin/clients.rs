//! `client list` and `client evict`.

use std::time::Duration;

use anyhow::{Result, bail};
use client::MetaLink;
use fsck::escape;
use indicatif::HumanDuration;
use protocol::ClientId;
use protocol::mounts::{Evict, Eviction, ListMounts, MountStatus};
use serde_json::{Value, json};

use super::Admin;
use super::table::table;
use crate::{process, progress};

/// An eviction takes less than this unless servers are missing.
const USUAL_EVICTION: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Clients {
    /// List every mount, idle ones too, with its open files and locks
    List(Admin),
    /// Shut a mount out until it is mounted again, and pass its locks on. It loses the writes that it has only buffered
    #[command(after_help = "\
It returns once no write of the mount, or of a program under `stripeline run` there, can take effect any more. That takes
about 20 s if the mount does not answer. The eviction goes on if this command is interrupted.")]
    Evict {
        /// The mount's id, from `stripeline client list`, or the name of a host that has only one mount
        client: String,
        #[command(flatten)]
        admin: Admin,
    },
}

impl Clients {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            match self {
                Self::List(admin) => list(&admin).await,
                Self::Evict { client, admin } => evict(client.trim(), &admin).await,
            }
        })
    }
}

async fn list(admin: &Admin) -> Result<()> {
    let mut mounts = admin.link()?.call(ListMounts).await?;
    mounts.sort_by_cached_key(|mount| (mount.lapsed.is_some(), mount.name.clone(), mount.age));
    let headings = ["CLIENT", "HOST", "MOUNT POINT", "AGE", "OPEN FILES", "LOCKS", "STATE"];
    admin.print(
        || json!({ "clients": mounts.iter().map(as_json).collect::<Value>() }),
        || table(headings, 3, mounts.iter().map(row)),
    )
}

async fn evict(name: &str, admin: &Admin) -> Result<()> {
    let link = admin.link()?;
    let id = find(&link, name).await?;
    let (spinner, mut overdue) = (progress::spinner("evicting"), USUAL_EVICTION);
    loop {
        match link.call(Evict(id)).await? {
            Eviction::Unknown => bail!("no mount has the id {id}; see `stripeline client list`"),
            Eviction::UnderWay(step) if spinner.elapsed() > overdue => {
                spinner.suspend(|| eprintln!("still waiting for {step}; `stripeline status` may say why"));
                overdue *= 2;
            }
            Eviction::UnderWay(step) => spinner.set_message(format!("waiting for {step}")),
            Eviction::Complete => break,
        }
    }
    drop(spinner);
    admin.print(
        || json!({ "evicted": id.to_string() }),
        || {
            format!(
                "Client {id} is evicted, and its locks are free. Its calls fail until it is mounted again.\n"
            )
        },
    )
}

async fn find(link: &MetaLink, name: &str) -> Result<ClientId> {
    let id = u64::from_str_radix(name, 16).ok().map(ClientId);
    if let Some(id) = id.filter(|id| id.to_string().eq_ignore_ascii_case(name)) {
        return Ok(id);
    }
    let mounts = link.call(ListMounts).await?;
    let on_host = mounts.iter().filter(|mount| mount.name.host.eq_ignore_ascii_case(name.as_bytes()));
    match Vec::from_iter(on_host.map(|mount| mount.id))[..] {
        [only] => Ok(only),
        [] => bail!("no mount has the id or host {name:?}; see `stripeline client list`"),
        ref ids => bail!("{name} has the mounts {ids:?}, so give one id; see `stripeline client list`"),
    }
}

fn state(mount: &MountStatus) -> &'static str {
    match (mount.is_evicted, mount.lapsed) {
        (true, _) => "evicting",
        (false, Some(_)) => "silent",
        (false, None) => "up",
    }
}

fn as_json(mount: &MountStatus) -> Value {
    json!({
        "id": mount.id.to_string(),
        "host": escape(&mount.name.host),
        "mount_point": escape(&mount.name.directory),
        "age_seconds": mount.age.as_secs(),
        "open_files": mount.open_files,
        "locks": mount.locks,
        "state": state(mount),
        "silent_seconds": silence(mount).as_ref().map(Duration::as_secs),
    })
}

fn row(mount: &MountStatus) -> [String; 7] {
    let silence =
        silence(mount).filter(|_| !mount.is_evicted).map(|time| format!(" for {:#}", HumanDuration(time)));
    [
        mount.id.to_string(),
        escape(&mount.name.host),
        escape(&mount.name.directory),
        format!("{:#}", HumanDuration(mount.age)),
        mount.open_files.map_or("-".to_owned(), |count| count.to_string()),
        mount.locks.to_string(),
        state(mount).to_owned() + &silence.unwrap_or_default(),
    ]
}

fn silence(mount: &MountStatus) -> Option<Duration> {
    mount.lapsed.map(|lapsed| lapsed + protocol::namespace::LEASE_TIME)
}
