//! `server drain` and `server remove`. The service does the work, so interrupting these stops nothing.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use client::MetaLink;
use host::Host;
use protocol::ServerId;
use protocol::cluster::{AcceptDisks, DrainError, GetStatus, Retire, Retirement};
use protocol::status::{ServerState, ServerStatus, Status};
use protocol::suspicion::ADVICE;
use serde_json::json;

use super::{Admin, status};
use crate::{process, progress};

const POLL: Duration = Duration::from_millis(500);
/// How long `give-up` waits for a leader.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(45);

#[derive(clap::Subcommand)]
pub enum Server {
    /// Move everything off a live server, and return when it can be switched off
    #[command(after_help = "Example:\n  stripeline server drain oss07:7400")]
    Drain {
        #[command(flatten)]
        target: Target,
        /// Put the server back in service instead
        #[arg(long)]
        cancel: bool,
    },
    /// Give up on a server that is down, and rebuild its share now; `status` shows the rebuild
    #[command(
        after_help = "It is refused unless the other servers have every acknowledged write. If the server can be \
                            started again with its disk, do that rather than use --force."
    )]
    Remove {
        #[command(flatten)]
        target: Target,
        /// Remove it even if acknowledged writes are lost with it. Switch it off first
        #[arg(long)]
        force: bool,
        /// Promise that no silent server is a virtual machine that is only frozen. Needed if most of a group is silent
        #[arg(long, requires = "force")]
        trust_clocks: bool,
    },
    /// Go on from disks that have been put back to older copies, when `status` says that groups wait for that
    #[command(
        after_help = "If the newest disks can be put back, do that instead. Writes that only they had are lost."
    )]
    Accept {
        /// The servers' ids or addresses, as `stripeline status` shows them
        #[arg(required = true, value_name = "ID")]
        servers: Vec<String>,
        #[command(flatten)]
        admin: Admin,
    },
    /// Let the metadata service go on without lost voters, when `status` says that it waits for them
    #[command(
        after_help = "If a voter can be started again with its disk, do that instead. Giving it up can undo changes to \
                      names if two of the other voters were put back to older copies. No file's data is given up."
    )]
    GiveUp {
        /// The voters' addresses, as `stripeline status` shows them
        #[arg(required = true, value_name = "ADDRESS")]
        voters: Vec<String>,
        /// Accept that the latest changes to names may be lost with them. Without this, it only says what to check first
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        admin: Admin,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// The server's id or address, as `stripeline status` shows them
    id: String,
    #[command(flatten)]
    admin: Admin,
}

impl Server {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            match self {
                Self::Accept { servers, admin } => accept(&servers, &admin).await,
                Self::GiveUp { voters, force, admin } => give_up(&voters, force, &admin).await,
                Self::Drain { target, cancel: false } => target.retire(Retirement::Drain).await,
                Self::Drain { target, cancel: true } => target.retire(Retirement::Cancel).await,
                Self::Remove { target, force: false, .. } => target.retire(Retirement::Remove).await,
                Self::Remove { target, trust_clocks: false, .. } => target.retire(Retirement::Force).await,
                Self::Remove { target, .. } => target.retire(Retirement::ForceTrustingClocks).await,
            }
        })
    }
}

impl Target {
    async fn retire(&self, how: Retirement) -> Result<()> {
        let (verb, result, sequel) = match how {
            Retirement::Drain => ("drain", "drained", "It can be switched off."),
            Retirement::Remove | Retirement::Force | Retirement::ForceTrustingClocks => {
                ("remove", "removed", "Whatever it held is being rebuilt on other servers.")
            }
            Retirement::Cancel => ("restore", "back in service", "Its share will be moved back to it."),
        };
        let link = self.admin.link()?;
        let ServerStatus { id, address, displaced_from, seats, .. } =
            find(&link.call(GetStatus).await?, &self.id)?.clone();
        let is_forced = matches!(how, Retirement::Force | Retirement::ForceTrustingClocks);
        // A server that only the service cannot reach has lost nothing, so force would risk its writes for nothing.
        let key = self.admin.access.resolve()?.key;
        if is_forced && meta::is_running(&Host::real(), &key, id, &address).await {
            bail!("cannot remove server {id} ({address}): it is running; switch it off first");
        }
        let address = displaced_from.unwrap_or(address);
        // Force is used only if it is needed, and the objection says what it may cost.
        let gently = if is_forced { Retirement::Remove } else { how };
        // A change of leader begins the service's wait again.
        let link = link.with_deadline(link.deadline().map(|deadline| deadline + Retire::LONGEST_WAIT * 2));
        if gently == Retirement::Remove {
            eprintln!("Checking that the other servers have every acknowledged write...");
        }
        let mut answer = link.call(Retire { server: id, how: gently }).await?;
        let risk = answer.as_ref().err().filter(|_| gently == Retirement::Remove).and_then(risk_of_force);
        match (&answer, &risk) {
            (_, Some(_)) if is_forced => {
                eprintln!("Waiting until it must have stopped serving, in case it is only cut off...");
                answer = link.call(Retire { server: id, how }).await?
            }
            (Err(objection), Some(risk)) => bail!(
                "cannot remove server {id} ({address}): {objection}.\nBring back the servers that are down, or wait for \
                 the rebuild. If its disk is lost for good, switch it off and add --force. {risk}"
            ),
            _ => {}
        }
        answer.with_context(|| format!("cannot {verb} server {id} ({address})"))?;
        if how == Retirement::Drain {
            await_drained(&link.with_deadline(None), id).await?;
        }
        let json = || json!({ "id": id.to_string(), "address": address, "result": result, "risk": risk });
        let is_spare = gently == Retirement::Remove && seats == 0;
        let sequel = risk.as_deref().unwrap_or(if is_spare { "It was in no group." } else { sequel });
        self.admin.print(json, || format!("Server {id} ({address}) is {result}. {sequel}\n"))
    }
}

fn find<'a>(status: &'a Status, name: &str) -> Result<&'a ServerStatus> {
    let named = |server: &&ServerStatus| name.parse() == Ok(server.id) || name == server.address;
    match status.servers.iter().filter(named).collect::<Vec<_>>()[..] {
        [server] => Ok(server),
        [] => bail!("no server has the id or address {name:?}; `stripeline status` lists them"),
        _ => bail!("a server and its successor both have the address {name}; give an id"),
    }
}

async fn accept(names: &[String], admin: &Admin) -> Result<()> {
    let link = admin.link()?;
    let status = link.call(GetStatus).await?;
    let servers = names.iter().map(|name| Ok(find(&status, name)?.id)).collect::<Result<Vec<_>>>()?;
    let groups = link.call(AcceptDisks(servers.clone())).await?.context("cannot accept the disks")?;
    let ids = Vec::from_iter(servers.iter().map(ToString::to_string));
    let risk = format!("Writes that came after the old copies were made may be lost, so {ADVICE}.");
    admin.print(
        || json!({ "accepted": ids, "groups": groups, "risk": risk }),
        || format!("{} groups go on from what their disks still have. {risk}\n", groups.len()),
    )
}

async fn give_up(voters: &[String], force: bool, admin: &Admin) -> Result<()> {
    let link = admin.link()?;
    link.give_up_voters(voters, force).await?;
    let risk = client::RISK_OF_GIVING_UP;
    let status = link.with_deadline(Some(ELECTION_TIMEOUT)).call(GetStatus).await;
    status.context("the voters were given up, but no leader has been elected; see `stripeline status`")?;
    admin.print(
        || json!({ "given_up": voters, "risk": risk }),
        || format!("The metadata service has gone on without {}; {risk}.\n", voters.join(", ")),
    )
}

/// What it may cost to override an objection. `None` if it cannot be overridden.
fn risk_of_force(objection: &DrainError) -> Option<String> {
    match *objection {
        DrainError::MayHoldLastCopy { groups, undecodable, .. } => {
            let mut risk = format!(
                "In {groups} groups, acknowledged writes that the remaining servers never got may be lost. Where \
                 that cannot be ruled out, older bytes give EIO until they are rewritten or you run `stripeline \
                 accept-losses`."
            );
            if undecodable > 0 {
                risk += &format!(
                    " In {undecodable} of them too few servers are up to decode any data, and reads fail."
                );
            }
            Some(risk + " `stripeline fsck` names what cannot be read.")
        }
        DrainError::OldLeaderMayBeFrozen { .. } => {
            Some("Acknowledged writes that only the silent servers have may be lost.".into())
        }
        DrainError::NoSpare { .. } | DrainError::NoRoom { .. } => Some(
            "No write is lost, but its groups stay short of a member until there is a server with room."
                .into(),
        ),
        _ => None,
    }
}

async fn await_drained(link: &MetaLink, id: ServerId) -> Result<()> {
    let bar = progress::counter(0, "groups");
    loop {
        let status = link.call(GetStatus).await?;
        let Some(server) = status.servers.iter().find(|server| server.id == id) else { return Ok(()) };
        match server.state {
            ServerState::Drained => return Ok(()),
            ServerState::Draining | ServerState::Down | ServerState::Replaced => {}
            _ => bail!("the drain of server {id} was cancelled"),
        }
        let left = (server.seats + server.former_seats) as u64;
        let total = bar.length().unwrap_or(0).max(left);
        bar.set_length(total);
        bar.set_position(total - left);
        let down = status.servers.iter().find(|server| server.state == ServerState::Down);
        bar.set_message(match down {
            Some(down) => format!("groups; waiting for {}, which is down", down.address),
            None => format!("groups; {}", status::rebuild(&status.rebuild)),
        });
        tokio::time::sleep(POLL).await;
    }
}
