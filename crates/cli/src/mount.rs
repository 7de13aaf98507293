//! `mount`: the FUSE daemon. It may start before its cluster, and waits for it.

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use client::{Client, MetaError};

use crate::access::{Access, Entrance};
use crate::gap_file::{self, GapFile};
use crate::process::{self, Threads};
use crate::web::Web;
use crate::{Usage, values};

const RETRY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  stripeline mount /mnt/scratch --deadline 10m
  stripeline /mnt/scratch stripeline _netdev,nofail,deadline=10m 0 0      (the same, in /etc/fstab)
  stripeline mount /mnt/ocean --subdir /projects/ocean --read-only --root-squash")]
pub struct Mount {
    /// The directory to mount on
    dir: PathBuf,
    /// Refuse every change
    #[arg(long, overrides_with = "read_only")]
    read_only: bool,
    /// Mount only this directory. Its path starts at the root of the file system
    #[arg(long, value_name = "PATH")]
    subdir: Option<PathBuf>,
    /// Treat root as user and group 65534. Root can still mount again without this, if it can read the key
    #[arg(long, overrides_with = "root_squash")]
    root_squash: bool,
    /// How long a call waits while too many servers are down, before it fails with EIO [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    deadline: Option<Duration>,
    /// Buffer writes to all files. If this node dies, it loses what was not yet synced
    #[arg(long)]
    buffered: bool,
    /// Put every write on disk before it returns, which is slower. Otherwise sequential writes are on disk by `fsync` or `close`
    #[arg(long, conflicts_with = "buffered")]
    synchronous: bool,
    /// Keep nothing that has been read. Otherwise files that nobody writes may take 1/32 of this node's memory
    #[arg(long)]
    no_read_cache: bool,
    /// Does nothing but cancel --buffered, because nodes that share a file now write it behind. Old fstab lines have it
    #[arg(long, hide = true)]
    disjoint: bool,
    /// Write shared mappings back in whole pages, which is faster. Nodes that write to one mapped page can undo each other's bytes
    #[arg(long)]
    shared_maps: bool,
    /// Do not raise fs.fuse.max_pages_limit while mounting, though large calls are then slower
    #[arg(long)]
    keep_page_limit: bool,
    /// Take no loop device. `sync` and `syncfs` then do not reach the mount, so it buffers no writes
    #[arg(long)]
    no_block_device: bool,
    /// Do not look at each read first. Small reads are faster, but libaio, copy_file_range and splice can then miss
    /// other nodes' writes
    #[arg(long)]
    no_read_gate: bool,
    /// Buffer writes even where `sync` and `syncfs` do not save them: with no loop device, as on a user's own mount
    #[arg(long, env = "STRIPELINE_IGNORE_SYNCFS")]
    ignore_syncfs: bool,
    /// Hear of `syncfs` only as on Linux before 6.18. For tests
    #[arg(long, hide = true)]
    old_syncfs: bool,
    /// Let no process go straight to the servers: `stripeline run` and the C API then go through the kernel
    #[arg(long)]
    no_capabilities: bool,
    /// Let reads on this node set no access times. A purge by atime may then delete files that are in use
    #[arg(long, alias = "no-atime")]
    noatime: bool,
    /// Fetch nothing ahead of sequential reads
    #[arg(long)]
    no_read_ahead: bool,
    /// Answer reads from read-ahead and from write buffers without asking a server, which is faster for small calls. A
    /// physical x86 machine does so anyway. Not for a virtual machine that may be paused with its clocks stopped: give
    /// `no` if one passes for physical
    #[arg(long, value_name = "yes|no", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "yes", value_parser = values::yes_or_no)]
    trust_clocks: Option<bool>,
    /// Start a new session once mounted. For the mount helper: until then, an automounter must see its own process group
    #[arg(long, hide = true)]
    setsid: bool,
    #[command(flatten)]
    web: Web,
    #[command(flatten)]
    threads: Threads,
    #[command(flatten)]
    access: Access,
}

/// The threads of a busy mount. One moves about 1 GiB/s, so their number grows more slowly than the machine.
fn usual_threads() -> usize {
    match process::cores() {
        ..8 => 2,
        8..32 => 4,
        32..64 => 5,
        64.. => 8,
    }
}

impl Mount {
    pub fn run(mut self) -> Result<()> {
        let (entrance, config) = (self.access.resolve()?, self.access.config()?);
        self.read_only |= config.read_only;
        self.root_squash |= config.root_squash;
        self.subdir = self.subdir.or(config.subdir);
        // A template with an unset variable gives this, and the whole file system is the last thing that it can have meant.
        if self.subdir.as_deref().is_some_and(values::is_blank) {
            let advice = "name a directory, or write \"/\" to mount the whole file system";
            return Err(Usage(format!("`subdir` is empty, in the config file or as a flag; {advice}")).into());
        }
        self.threads.serve_elastically(usual_threads(), async |host| {
            let mut terminated = pin!(process::termination()?);
            let site = self.web.listen().await?;
            let client = tokio::select! {
                client = self.await_cluster(&host, &entrance) => client?,
                () = &mut terminated => return Ok(()),
            };
            site.serve_mount(client.meta(), client.servers().clone());
            let gaps = GapFile::inherit(&client, &self.name().directory).inspect_err(gap_file::warn).ok();
            let served = tokio::select! {
                biased;
                Some(never) = async { Some(gaps.as_ref()?.keep(&client).await) } => match never {},
                served = self.serve(&client, terminated) => served,
            };
            client.shutdown().await;
            gaps.and_then(|it| it.save(&client).err()).inspect(gap_file::warn);
            served
        })
    }

    /// The path is not resolved, because a dead mount may still be there.
    fn name(&self) -> protocol::mounts::MountName {
        let directory = std::path::absolute(&self.dir).unwrap_or_default().components().collect::<PathBuf>();
        let host = rustix::system::uname().nodename().to_bytes().to_vec();
        protocol::mounts::MountName { host, directory: directory.into_os_string().into_encoded_bytes() }
    }

    async fn await_cluster(&self, host: &host::Host, entrance: &Entrance) -> Result<Client> {
        let mut options = client::Options {
            buffered: self.buffered && !self.disjoint,
            write_behind: (!self.synchronous).then(write_behind_memory),
            read_ahead_memory: read_ahead_memory(),
            read_cache: (!self.no_read_cache).then(|| node_memory() / 32),
            read_only: self.read_only,
            trusts_clocks: self.trust_clocks.unwrap_or_else(|| !host::may_be_frozen()),
            mount: Some(self.name()),
            ..Default::default()
        };
        options.deadline = self.deadline.unwrap_or(options.deadline);
        options.read_ahead_after = options.read_ahead_after.filter(|_| !self.no_read_ahead);
        let mut last_reason = None;
        loop {
            match connect(host, entrance, options.clone()).await {
                Err(client::Error::Meta(
                    reason @ (MetaError::Unformatted(_) | MetaError::Unreachable(_)),
                )) => {
                    if last_reason.replace(reason.clone()).as_ref() != Some(&reason) {
                        tracing::info!("waiting to mount: {reason}");
                    }
                    tokio::time::sleep(RETRY).await;
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn serve(&self, client: &Client, terminated: impl Future<Output = ()>) -> Result<()> {
        let options = fuse::Options {
            shared_maps: self.shared_maps,
            keep_page_limit: self.keep_page_limit,
            no_block_device: self.no_block_device,
            no_read_gate: self.no_read_gate,
            ignore_syncfs: self.ignore_syncfs,
            old_syncfs: self.old_syncfs,
            is_never_suspended: self.trust_clocks == Some(true),
            no_capabilities: self.no_capabilities,
            no_atime: self.noatime,
            root_squash: self.root_squash,
        };
        let subdirectory = match &self.subdir {
            Some(path) => Some(fuse::Subdirectory::find(client, path).await?),
            None => None,
        };
        let mount = fuse::mount(client.clone(), subdirectory.as_ref(), &self.dir, options)?;
        if self.setsid {
            rustix::process::setsid().context("cannot start a session")?;
        }
        tracing::info!("mounted on {}", self.dir.display());
        if std::fs::read_to_string("/proc/sys/fs/leases-enable").is_ok_and(|setting| setting.trim() != "0") {
            tracing::info!(
                "this kernel grants file leases, which can outlive another node's write; set fs.leases-enable=0"
            );
        }
        tokio::select! {
            () = mount.ended() => tracing::info!("{} was unmounted", self.dir.display()),
            () = terminated => mount.unmount().await?,
        }
        Ok(())
    }
}

/// A mount lives long, and starts long before its first job.
async fn connect(host: &host::Host, entrance: &Entrance, options: client::Options) -> client::Result<Client> {
    let client = entrance.connect_on(host, options).await?;
    client.servers().fetch_all(client.meta()).await?;
    client.servers().connect_all().await;
    Ok(client)
}

/// An eighth of the node's memory. Streams take only what they need of it: 10 to 70 MiB each.
fn write_behind_memory() -> usize {
    node_memory() / 8
}

/// A thirty-second of the node's memory, up to what 128 ranks need for two long blocks each.
fn read_ahead_memory() -> usize {
    (node_memory() / 32).clamp(client::Options::default().read_ahead_memory, 2 << 30)
}

fn node_memory() -> usize {
    let node = rustix::system::sysinfo();
    node.totalram as usize * node.mem_unit as usize
}
