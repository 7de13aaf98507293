//! One simulated machine with an engine on it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use host::{Access, Disk, DiskFile};
use simhost::{Node, Tracing};
use stripeline_engine::{Engine, Error, Options};

pub const DIRECTORY: &str = "vault";

pub fn simulate<T>(seed: u64, test: impl AsyncFnOnce(Node) -> T) -> T {
    let run = simhost::run(seed, Tracing::Off, async |world| test(world.node("machine")).await);
    run.outcome.unwrap_or_else(|abort| panic!("seed {seed}: {abort:?}"))
}

/// Opens the engine in a new process, killing any other.
pub async fn open(node: &Node) -> Result<Engine, Error> {
    open_with(node, Options::tiny()).await
}

pub async fn open_with(node: &Node, options: Options) -> Result<Engine, Error> {
    Engine::open(&node.boot(), Path::new(DIRECTORY), options).await
}

/// The engine's directory, in a new process.
pub fn disk(node: &Node) -> Arc<dyn Disk> {
    node.boot().open_disk(Path::new(DIRECTORY)).unwrap()
}

pub fn file(node: &Node, name: &str) -> Arc<dyn DiskFile> {
    disk(node).open(name, Access::Cached).unwrap()
}

/// The space taken by the files whose names end so.
pub fn allocated(node: &Node, suffix: &str) -> u64 {
    node.files().iter().filter(|(path, _)| path.ends_with(suffix)).map(|(_, bytes)| bytes).sum()
}

pub async fn commit(engine: &Engine) -> Result<(), Error> {
    let lsn = engine.lock().lsn();
    engine.durable(lsn).await
}

/// Lets enough simulated time pass for a checkpoint and a sweep.
pub async fn settle() {
    tokio::time::sleep(Duration::from_secs(5)).await;
}

/// Runs `work`, whose result counts only if the process outlives it.
pub async fn while_running<T>(node: &Node, work: impl Future<Output = T>) -> Option<T> {
    let stopped = async {
        while node.is_running() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        outcome = work => node.is_running().then_some(outcome),
        () = stopped => None,
    }
}
