//! The shape of a load, and the threads and the clock that both floods share.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use tokio::runtime::{Builder, Runtime};

#[derive(clap::Args)]
pub struct Load {
    /// The server's HOST:PORT
    #[arg(long)]
    pub server: String,
    /// The length of a fragment, without its checksums
    #[arg(long, default_value_t = 256)]
    pub kib: usize,
    /// How many mounts write
    #[arg(long, default_value_t = 96)]
    pub connections: usize,
    /// How many writes each has under way
    #[arg(long, default_value_t = 4)]
    pub depth: usize,
    #[arg(long, default_value_t = 2)]
    threads: usize,
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
}

pub fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}

impl Load {
    /// Opens every connection, prints `ready`, and has each `write` until the deadline. `write` returns how many of its
    /// fragments were acknowledged. The last line is the result, as JSON.
    pub fn run<C>(
        &self,
        connect: impl AsyncFn(usize) -> Result<C> + Sync,
        write: impl AsyncFn(C, Instant) -> Result<usize> + Sync,
    ) -> Result<()> {
        let connected = Barrier::new(self.threads + 1);
        let run_thread = |thread| {
            runtime()?.block_on(async {
                let own = (thread..self.connections).step_by(self.threads);
                let connections = try_join_all(own.map(|nth| connect(nth))).await;
                connected.wait();
                let deadline = Instant::now() + Duration::from_secs_f64(self.seconds);
                let counts = try_join_all(connections?.into_iter().map(|it| write(it, deadline))).await?;
                anyhow::Ok(counts.iter().sum::<usize>())
            })
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..self.threads).map(|nth| scope.spawn(move || run_thread(nth))));
            connected.wait();
            println!("ready");
            let began = Instant::now();
            let counts = threads.into_iter().map(|thread| thread.join().expect("a thread has panicked"));
            let bytes = (counts.sum::<Result<usize>>()? * self.kib) << 10;
            println!(r#"{{"bytes": {bytes}, "seconds": {}}}"#, began.elapsed().as_secs_f64());
            Ok(())
        })
    }
}
