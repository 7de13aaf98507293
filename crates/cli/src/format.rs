//! `format`: creates the file system on daemons that are waiting for one.

use std::collections::BTreeSet;

use anyhow::Result;
use layout::Code;
use protocol::cluster::{GetStatus, WantSpareSeats};
use protocol::meta::{MIN_DOMAINS, Waiting};
use protocol::status::{ServerStatus, Status};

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
    /// Data and parity fragments, and perhaps spare seats, as in 16+4+8 [default: the widest usual code that leaves a failure domain spare]
    #[arg(long, value_name = "K+M", value_parser = crate::values::new_code)]
    code: Option<Code>,
    /// Add as many spare seats to --code as the failure domains allow, now and as the cluster grows, as the default code gets. Large
    /// writes then go around servers that are slow, full or down
    #[arg(long)]
    spare_seats: bool,
    #[command(flatten)]
    access: Access,
}

impl Format {
    pub fn run(self) -> Result<()> {
        check_shape(self.servers as usize, self.code)?;
        let entrance = self.access.resolve()?;
        let mut last = None;
        let (formatted, status) = process::block_on(async {
            let link = entrance.meta_link();
            let spare_seats = WantSpareSeats(self.spare_seats || WantSpareSeats::by_default(self.code).0);
            let format = link.format_with(self.servers, self.code, spare_seats, |&waiting| match waiting {
                _ if last.replace(waiting) == Some(waiting) => {}
                Waiting::MetadataNode => {
                    eprintln!(
                        "{waiting} at {}; if this lasts, check --meta and that it runs",
                        entrance.meta.join(",")
                    );
                }
                _ => eprintln!("{waiting}"),
            });
            Ok((format.await?, link.call(GetStatus).await))
        })?;
        println!("Formatted file system {} on {} storage servers.", formatted.cluster, self.servers);
        match status {
            Ok(status) => print!("{}", describe_code(&status)),
            Err(error) => eprintln!("cannot say which code it has: {error}; try `stripeline status`"),
        }
        Ok(())
    }
}

/// Says which code new files have, and what they survive.
pub fn describe_code(status: &Status) -> String {
    let Some(code) = status.code else { return String::new() };
    let first = status.first_code.unwrap_or(code);
    let domains = status.servers.iter().map(|server| &server.domain).collect::<BTreeSet<_>>().len();
    let (m, percent) = (code.losses().min(first.losses()), |code: Code| 100 * code.k() / code.filled());
    let mut lines = vec![format!(
        "Code {code} over {domains} failure domains: files can fill {}% of the disks.",
        percent(code)
    )];
    if first != code {
        lines.push(format!(
            "Each file's first chunk has code {first}, so files of up to about 4 MiB can fill {}%.",
            percent(first)
        ));
    }
    lines.extend([
        "A write that has been synced survives the loss of any one domain.".into(),
        format!("Once it is on all its servers, normally within a second, it survives the loss of any {m}."),
        format!("Writes go on while {} of the domains {} down.", m - 1, if m == 2 { "is" } else { "are" }),
    ]);
    if code.spares() > 0 {
        lines.push(format!(
            "Each group has {} spare seats, which large writes use in place of servers that are slow, full or down.",
            code.spares()
        ));
    }
    if m > 2 {
        lines.push(
            "But opens and names need the metadata service, which stops if three of its voters are down."
                .into(),
        );
    }
    if domains < status.servers.len() {
        lines.push("Some servers share a host or a --domain, and so count as one domain.".into());
    }
    let is_own_host = |it: &ServerStatus| it.address.to_lowercase().starts_with(&format!("{}:", it.domain));
    if status.servers.iter().all(is_own_host) {
        lines.push(format!(
            "Each domain is one host, so NOTHING protects against the loss of a rack. Two hosts that fail together can \
             lose the latest writes, and {} can lose any file. If hosts share power or a switch, restart their servers \
             with --domain RACK, and choose a code with no more fragments than there are racks.",
            m + 1
        ));
    }
    if domains == code.n().max(first.n()) {
        lines.push(
            "No domain is spare: one that is lost cannot be rebuilt until a server takes its place.".into(),
        );
    }
    lines.join("\n") + "\n"
}

/// Refuses, before anything starts, a cluster that so many servers can never make.
pub fn check_shape(servers: usize, code: Option<Code>) -> Result<(), Usage> {
    if servers < MIN_DOMAINS {
        return Err(Usage(format!(
            "a file system needs at least {MIN_DOMAINS} storage servers, so that its metadata survives the loss of any one"
        )));
    }
    let usual = Code::default_for(servers, servers).map_err(|error| Usage(error.to_string()))?;
    match code.unwrap_or(usual) {
        code if code.n() <= servers => Ok(()),
        code => Err(Usage(format!("code {code} needs at least {} storage servers, not {servers}", code.n()))),
    }
}
