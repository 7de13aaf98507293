//! `capabilities on` and `off`: whether users' processes may talk straight to the storage servers.

use anyhow::{Result, ensure};
use protocol::cluster::{GetStatus, SwitchCapabilities};
use protocol::status::ServerState;
use serde_json::json;

use super::Admin;
use crate::process;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  stripeline capabilities off")]
pub struct Capabilities {
    /// With `off`, new programs go through the kernel, and running ones that use a capability get EACCES
    #[arg(value_parser = ["on", "off"])]
    state: String,
    #[command(flatten)]
    admin: Admin,
}

impl Capabilities {
    pub fn run(self) -> Result<()> {
        process::block_on(async {
            let (link, state) = (self.admin.link()?, &self.state);
            link.call(SwitchCapabilities { off: state == "off" }).await?;
            // A status waits for a fresh heartbeat from each server, which first obeys the reply to its last.
            let mut silent = link.call(GetStatus).await?.servers;
            silent.retain(|server| server.state == ServerState::Down && !server.removed);
            ensure!(
                state == "on" || silent.is_empty(),
                "capabilities are off, but these servers have not answered, and may take direct access until they do: {}",
                Vec::from_iter(silent.into_iter().map(|server| server.address)).join(", ")
            );
            self.admin.print(|| json!({ "capabilities": state }), || format!("Capabilities are {state}.\n"))
        })
    }
}
