//! The `stripeline` command. Each subcommand has a module, with its flags and its `run`.
//!
//! Results go to stdout, and logs, progress and errors to stderr. An error is one line that says what
//! failed and what to do. The exit status is 0, 1 for failure, or 2 for a mistake in usage.

mod access;
mod accounts;
mod admin;
mod allocator;
mod benchmark;
mod check;
mod daemon;
mod demo;
mod end_run;
mod format;
mod gap_file;
mod huge_pages;
mod key;
mod local;
mod log_limit;
mod manuals;
mod migrate;
mod mistake;
mod mount;
mod output;
mod preload_library;
mod process;
mod progress;
mod run;
mod soak;
mod stripes;
mod trash;
mod values;
mod web;

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{Parser, Subcommand};

use mistake::Usage;

pub use access::Config;
pub use allocator::Allocator;
pub use web::Site;

const EXAMPLES: &str = "\
Examples:
  stripeline demo
  stripeline local up --dir /var/tmp/fs --servers 6 --mounts 1

  stripeline keygen /etc/stripeline/key
  export STRIPELINE_META=mds1:7400,oss07:7400 STRIPELINE_KEY=/etc/stripeline/key
  stripeline meta --dir /srv/meta --listen mds1:7400
  stripeline store --dir /srv/store --listen oss07:7400      (on each storage server)
  stripeline format --servers 12
  stripeline mount /mnt/scratch";

/// Stripeline, a parallel file system for checkpoints.
#[derive(Parser)]
// The last of a repeated flag wins, so that a systemd unit's `FLAGS` can replace the addresses that the unit gives.
#[command(version = build(), after_help = EXAMPLES, args_override_self = true)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Write a checkpoint on a throwaway cluster, kill a server, and read it all back
    Demo(demo::Demo),
    /// Start or stop a cluster on this machine
    #[command(subcommand)]
    Local(local::Local),
    /// Make a cluster key
    Keygen(key::Keygen),
    /// Run a metadata node
    #[command(after_help = daemon::META_EXAMPLES)]
    Meta(daemon::Daemon),
    /// Run a storage server
    #[command(after_help = daemon::STORE_EXAMPLES)]
    Store(daemon::Store),
    /// Create the file system, once, on daemons that are waiting for it
    Format(format::Format),
    /// Mount the file system, and serve the mount
    Mount(mount::Mount),
    /// Run a program so that its reads and writes on a mount go straight to the servers
    Run(run::Run),
    /// Show health, servers, capacity and rebuild progress
    Status(admin::status::ShowStatus),
    /// Succeed only if a mount is live and can be written, for a node's health check. Needs no key
    Check(check::Check),
    /// Stop all changes by a batch job's old runs, for Slurm's prolog or a job script. Needs no key
    EndRun(end_run::EndRun),
    /// Show a file's layout, down to its servers
    Getstripe(stripes::GetStripe),
    /// Create a file with a chosen layout, or set a directory's default
    Setstripe(stripes::SetStripe),
    /// Move a file or a tree to another erasure code, under the same names
    Migrate(migrate::Migrate),
    /// Keep deleted files for a while, and bring them back. Needs no key
    Trash(trash::Trash),
    /// Show space by server
    Df(admin::df::Df),
    /// Show bytes and files by user, group or directory. Needs no key inside a mount
    Usage(admin::usage::ShowUsage),
    /// Show a file's paths, given its inode number. Needs no key inside a mount
    Path(admin::path::ShowPath),
    /// Show your quotas, or set and list limits on bytes and files
    Quota(admin::quota::Quotas),
    /// Show live throughput and latency, by server, client, user and job
    Top(admin::top::Top),
    /// Say why a past checkpoint took as long as it did, given its file or its job. Needs no key inside a mount
    Explain(admin::explain::Explain),
    /// List the mounts, or shut one out
    #[command(subcommand)]
    Client(admin::clients::Clients),
    /// Take a storage server out of service
    #[command(subcommand)]
    Server(admin::server::Server),
    /// Plan a stop of a server, a rack or the whole cluster, during which nothing is rebuilt
    #[command(subcommand)]
    Maintenance(admin::maintenance::Maintenance),
    /// Change the erasure code of new files, add one for `setstripe` to choose, or remove one
    #[command(subcommand)]
    Code(admin::code::Code),
    /// Allow or forbid the preload library's direct path to the storage servers, for the whole cluster
    Capabilities(admin::capabilities::Capabilities),
    /// Check names against objects, and fragments against checksums and parity; fill lost+found after a restore
    Fsck(admin::fsck::Fsck),
    /// Let bytes be read again whose last write may have been lost in a forced removal
    AcceptLosses(admin::salvage::Accept),
    /// Go on under a new key, when most storage servers are gone for good
    Salvage(admin::salvage::Salvage),
    /// Write a consistent copy of the metadata to a file
    Backup(admin::backup::Backup),
    /// Start the metadata service again from one copy, when its quorum is gone for good
    Recover(admin::recover::Recover),
    /// Measure the main job
    #[command(subcommand)]
    Bench(benchmark::Bench),
    /// Try the promises under a recorded load, while nodes fail
    #[command(subcommand)]
    Soak(soak::Soak),
    /// Write the man pages and shell completions, for a package
    #[command(hide = true)]
    Manuals(manuals::Manuals),
    /// Watch over the mount that starts this
    #[command(hide = true)]
    Watchdog,
    /// Have `syncfs` fail on the mount that starts this
    #[command(hide = true)]
    FailWriteBack,
}

impl Command {
    fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Demo(demo) => demo.run(),
            Command::Local(local) => local.run(),
            Command::Keygen(keygen) => keygen.run(),
            Command::Meta(meta) => meta.run(),
            Command::Store(store) => store.run(),
            Command::Format(format) => format.run(),
            Command::Mount(mount) => mount.run(),
            Command::Run(run) => run.run(),
            Command::Status(status) => status.run(),
            Command::Check(check) => check.run(),
            Command::EndRun(end) => end.run(),
            Command::Getstripe(get) => get.run(),
            Command::Setstripe(set) => set.run(),
            Command::Migrate(migrate) => migrate.run(),
            Command::Trash(trash) => trash.run(),
            Command::Df(df) => df.run(),
            Command::Usage(usage) => usage.run(),
            Command::Path(path) => path.run(),
            Command::Quota(quota) => quota.run(),
            Command::Top(top) => top.run(),
            Command::Explain(explain) => explain.run(),
            Command::Client(clients) => clients.run(),
            Command::Server(server) => server.run(),
            Command::Maintenance(maintenance) => maintenance.run(),
            Command::Code(code) => code.run(),
            Command::Capabilities(switch) => switch.run(),
            Command::Fsck(fsck) => fsck.run(),
            Command::AcceptLosses(accept) => accept.run(),
            Command::Salvage(salvage) => salvage.run(),
            Command::Backup(backup) => backup.run(),
            Command::Recover(recover) => recover.run(),
            Command::Bench(bench) => bench.run(),
            Command::Soak(soak) => soak.run(),
            Command::Manuals(manuals) => manuals.run(),
            Command::Watchdog => Ok(fuse::run_watchdog()?),
            Command::FailWriteBack => Ok(fuse::fail_write_back()?),
        }
    }
}

/// Carries out the command that the process was started with.
pub fn main() -> ExitCode {
    allocator::configure();
    let Some(error) = run().err().filter(|error| !error.is::<output::Unread>()) else {
        return ExitCode::SUCCESS;
    };
    eprintln!("error: {error:#}");
    ExitCode::from(if error.is::<Usage>() { 2 } else { 1 })
}

fn run() -> anyhow::Result<()> {
    let command = match Cli::try_parse() {
        Ok(cli) => cli.command,
        Err(help)
            if !help.use_stderr() || help.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand =>
        {
            help.exit()
        }
        Err(mistake) => return Err(Usage::from(mistake).into()),
    };
    if !matches!(command, Command::Run(_)) {
        process::raise_open_file_limit();
    }
    command.run()
}

#[test]
fn the_flags_are_consistent() {
    <Cli as clap::CommandFactory>::command().debug_assert();
}

#[test]
fn a_units_flags_may_repeat_its_addresses() {
    let unit = "stripeline store --dir /srv/store --listen 0.0.0.0:7400 --advertise oss1:7400";
    let flags = "--listen [::]:7400 --advertise oss1-ib:7400";
    let words = unit.split(' ').chain(flags.split(' '));
    let given = <Cli as clap::CommandFactory>::command().try_get_matches_from(words).expect("it is accepted");
    let store = given.subcommand_matches("store").expect("it is the command");
    assert_eq!(store.get_one::<String>("advertise").map(String::as_str), Some("oss1-ib:7400"));
}

/// Names this build, as in `0.1.0 (commit 1a2b3c4, wire format 7, disk format 2)`.
fn build() -> &'static str {
    static BUILD: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| {
        let (version, commit) = (env!("CARGO_PKG_VERSION"), env!("STRIPELINE_COMMIT"));
        let (wire, disk) = (transport::WIRE_VERSION, node::DISK_VERSION);
        format!("{version} (commit {commit}, wire format {wire}, disk format {disk})")
    });
    &BUILD
}
