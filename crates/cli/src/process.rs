//! What belongs to the process as a whole: its runtime, logs, signals and limits.

use std::io::IsTerminal;
use std::num::NonZeroUsize;

use anyhow::{Context, Result};
use host::Host;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::io::AsyncReadExt;
use tokio::net::UnixStream;
use tokio::runtime::{Builder, Runtime};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::util::SubscriberInitExt;

use crate::log_limit::LogLimit;
use crate::{allocator, huge_pages};

/// Holds a filter for the logs, such as `debug` or `info,stripeline_store=trace`.
const LOG_VARIABLE: &str = "STRIPELINE_LOG";
/// Enough to keep an SSD's queue full, without a thread for each waiting read.
const DISK_THREADS: usize = 32;

/// The flag that sizes a runtime.
#[derive(clap::Args, Clone, Copy, Default)]
pub struct Threads {
    /// Threads for network and protocol work [default: one for each core, up to a few]
    #[arg(long, env = "STRIPELINE_THREADS", value_name = "N")]
    threads: Option<NonZeroUsize>,
}

impl Threads {
    /// A runtime with the threads asked for, or else one for each core, up to `usual`.
    pub fn runtime(self, usual: usize) -> Result<Runtime> {
        let threads = self.threads.map_or(cores().min(usual), usize::from);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).max_blocking_threads(DISK_THREADS).enable_all();
        builder.build().context("cannot start threads")
    }

    /// Runs a daemon whose tasks use these threads only while it is busy, and otherwise one.
    pub fn serve_elastically(self, usual: usize, daemon: impl AsyncFnOnce(Host) -> Result<()>) -> Result<()> {
        let pool = (self.threads != NonZeroUsize::new(1)).then(|| self.runtime(usual)).transpose()?;
        let host =
            || pool.as_ref().map_or_else(Host::real, |pool| Host::real_with_pool(pool.handle().clone()));
        let outcome = Self::default().serve(1, async { daemon(host()).await });
        pool.into_iter().for_each(Runtime::shutdown_background);
        outcome
    }

    /// Runs a daemon on one thread, but for its connections. They get the threads asked for, or else as many as their load
    /// needs: up to one for each core, and up to `usual`.
    pub fn serve_on_lanes(self, usual: usize, daemon: impl AsyncFnOnce(Host) -> Result<()>) -> Result<()> {
        let lanes = self.threads.map_or(1..=cores().min(usual), |threads| threads.get()..=threads.get());
        Self::default().serve(1, async { daemon(Host::real_with_lanes(lanes)).await })
    }

    /// Runs a daemon: in the foreground, logging to stderr, and ending at its first panic.
    pub fn serve(self, usual: usize, daemon: impl Future<Output = Result<()>>) -> Result<()> {
        log_to_stderr("info,openraft=off,fuser=error");
        abort_on_panic();
        huge_pages::configure();
        let daemon = async {
            allocator::trim_periodically(&Host::real());
            daemon.await
        };
        if self.threads.map_or(usual, usize::from) == 1 {
            let runtime =
                Builder::new_current_thread().max_blocking_threads(DISK_THREADS).enable_all().build();
            return runtime.and_then(host::start_runner).context("cannot start threads")?.block_on(daemon);
        }
        let runtime = self.runtime(usual)?;
        let outcome = runtime.block_on(daemon);
        // A disk that has stopped answering must not keep the process alive.
        runtime.shutdown_background();
        outcome
    }
}

/// How many cores this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs a short command's work on this thread.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    log_to_stderr("error");
    Builder::new_current_thread().enable_all().build().context("cannot start a runtime")?.block_on(work)
}

/// Catches SIGTERM and SIGINT from now on. The future resolves at the first of them.
pub fn termination() -> Result<impl Future<Output = ()>> {
    let mut terminate = catch(SIGTERM).context("cannot catch SIGTERM")?;
    let mut interrupt = catch(SIGINT).context("cannot catch SIGINT")?;
    Ok(async move {
        tokio::select! {
            _ = terminate.read_u8() => tracing::info!("stopping on SIGTERM"),
            _ = interrupt.read_u8() => tracing::info!("stopping on SIGINT"),
        }
    })
}

/// The stream gets a byte at each such signal.
fn catch(signal: i32) -> std::io::Result<UnixStream> {
    let (caught, handler) = UnixStream::pair()?;
    signal_hook::low_level::pipe::register(signal, handler.into_std()?)?;
    Ok(caught)
}

/// A node has a connection for each of its peers, and the usual soft limit is 1,024.
pub fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    // A small cluster works without it, and a large one says "too many open files".
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
}

/// Logs what the environment asks for, or else what `usual` lets through. The first call decides.
pub fn log_to_stderr(usual: &str) {
    let filter = EnvFilter::try_from_env(LOG_VARIABLE).unwrap_or_else(|_| EnvFilter::new(usual));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    // Reporting that stderr has failed, on stderr, would be a panic.
    let logger = logger.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    let _ = logger.finish().with(LogLimit).try_init();
}

/// A daemon that has lost a task is worse than a dead one, which the cluster knows how to survive.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !host::expendable::is_running() {
            std::process::abort();
        }
    }));
}

/// Keeps root from opening these entries of a directory by path, if another user could have put them there.
pub fn check_entries(dir: &std::path::Path, names: &[&str]) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        harness::check_private(dir)?;
    }
    names.iter().try_for_each(|name| check_directory(&dir.join(name)))
}

/// Keeps root from writing below another user's directory or link.
pub fn check_owners(dir: &std::path::Path) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        harness::check_owners(dir)?;
    }
    Ok(())
}

/// Keeps root from using a node's directory that another user could swap, or move files out of.
pub fn check_directory(dir: &std::path::Path) -> Result<()> {
    if rustix::process::geteuid().is_root() {
        harness::check_guarded(dir)?;
    }
    Ok(())
}
