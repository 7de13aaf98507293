//! `format`: creates the file system on daemons that are waiting for one.

use anyhow::Result;
use layout::Code;
use protocol::meta::Waiting;

use crate::access::Access;
use crate::{Usage, process};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline format --servers 64
  stripeline format --servers 12 --code 4+2 --meta mds1:7400 --key /etc/stripeline/key")]
pub struct Format {
    /// Wait for this many storage servers. More can join later
    #[arg(long, value_name = "N")]
    servers: u32,
    /// Data and parity fragments [default: the widest of 1+2, 2+2, 4+2 and 8+2 that leaves a spare]
    #[arg(long, value_name = "K+M")]
    code: Option<Code>,
    #[command(flatten)]
    access: Access,
}

impl Format {
    pub fn run(self) -> Result<()> {
        check_shape(self.servers as usize, self.code)?;
        let entrance = self.access.resolve()?;
        let mut last = None;
        let formatted = process::block_on(async {
            let link = entrance.meta_link();
            let format = link.format(self.servers, self.code, |&waiting| match waiting {
                _ if last.replace(waiting) == Some(waiting) => {}
                Waiting::MetadataNode => {
                    eprintln!(
                        "{waiting} at {}; if this lasts, check --meta and that it runs",
                        entrance.meta.join(",")
                    );
                }
                _ => eprintln!("{waiting}"),
            });
            Ok(format.await?)
        })?;
        println!("Formatted file system {} on {} storage servers.", formatted.cluster, self.servers);
        Ok(())
    }
}

/// Refuses, before anything starts, a cluster that so many servers can never make.
pub fn check_shape(servers: usize, code: Option<Code>) -> Result<(), Usage> {
    let usual = Code::default_for(servers).map_err(|error| Usage(error.to_string()))?;
    match code.unwrap_or(usual) {
        code if code.n() <= servers => Ok(()),
        code => Err(Usage(format!("code {code} needs at least {} storage servers, not {servers}", code.n()))),
    }
}
