//! Loads the metadata leader through the client library, with no kernel in the way. `journal/leader-throughput.md` has its figures.
//!
//! Many clients, each with its own connection, work in one directory, as the mounts of a job with a file for each rank do. Each
//! step is read from standard input, and prints one line of JSON when it ends.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use client::{Client, Handle};
use futures::future::try_join_all;
use host::Host;
use protocol::FileId;
use protocol::namespace::{Access, Credentials, OpenOptions, Permissions, ROOT};
use transport::ClusterKey;

#[global_allocator]
static ALLOCATOR: stripeline_cli::Allocator = stripeline_cli::Allocator;

const USER: u32 = 1000;

#[derive(Parser)]
struct Flags {
    /// A node of the cluster
    #[arg(long, value_delimiter = ',')]
    meta: Vec<String>,
    /// The cluster key
    #[arg(long)]
    key: PathBuf,
    #[arg(long, default_value_t = 256)]
    clients: usize,
    /// The callers on each client
    #[arg(long, default_value_t = 2)]
    ranks: usize,
    /// The files of each caller
    #[arg(long, default_value_t = 64)]
    files: usize,
}

/// Takes one step on one file. Returns a descriptor that is to stay open until every caller has finished.
async fn take_step(client: &Client, step: &str, directory: FileId, name: &[u8]) -> Result<Option<Handle>> {
    match step {
        "share" | "empty" => {
            let options =
                OpenOptions { truncate: step == "empty", access: Access::WRITE, ..OpenOptions::default() };
            let create = client.create(directory, b"shared", Permissions::new(0o644, USER, USER), options);
            return Ok(Some(Box::pin(create).await?.handle));
        }
        "create" => {
            let options = OpenOptions { exclusive: true, access: Access::WRITE, ..OpenOptions::default() };
            let create = client.create(directory, name, Permissions::new(0o644, USER, USER), options);
            ensure!(!Box::pin(create).await?.existed, "the file was there already");
        }
        "find" => ensure!(client.find(directory, name).await?.uid == USER, "the file has another owner"),
        "open" => {
            let id = client.find(directory, name).await?.id;
            Box::pin(client.open_for(id, Access::READ)).await?;
        }
        "unlink" => Box::pin(client.unlink(directory, name)).await?,
        _ => bail!("{step:?} is not a step: give create, find, open, unlink, share or empty"),
    }
    Ok(None)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Flags { meta, key, clients, ranks, files } = Flags::parse();
    let key = ClusterKey::from_hex(&std::fs::read_to_string(key)?).context("the key file holds no key")?;
    let host = Host::real();
    let connect = |_| Client::connect(&host, &meta, key.clone(), client::Options::default());
    let clients = try_join_all((0..clients).map(connect)).await?;
    clients.iter().for_each(|client| client.name_cache().enable(Box::new(|_| None)));
    let name = format!("load-{:x}", host.random());
    let first = clients.first().context("--clients must be at least 1")?;
    let directory = first.mkdir(ROOT, name.as_bytes(), Permissions::new(0o777, 0, 0)).await?.id;
    println!("{{}}");

    let (steps, mut next_step) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| steps.send(line)));
    while let Some(step) = next_step.recv().await.transpose()? {
        let began = Instant::now();
        let callers = (0..clients.len() * ranks).map(|rank| {
            let user = Credentials { uid: USER, gid: USER, ..Credentials::ROOT };
            let (client, step) = (clients[rank % clients.len()].as_user(user), step.clone());
            host.spawn(async move {
                let mut kept = Vec::new();
                for file in 0..files {
                    kept.push(
                        take_step(&client, &step, directory, format!("{rank}-{file}").as_bytes()).await?,
                    );
                }
                Ok::<_, anyhow::Error>(kept)
            })
        });
        let kept = try_join_all(Vec::from_iter(callers)).await?;
        let calls: usize = kept.iter().map(Vec::len).sum();
        println!(r#"{{"step": "{step}", "calls": {calls}, "seconds": {}}}"#, began.elapsed().as_secs_f64());
    }
    futures::future::join_all(clients.iter().map(Client::shutdown)).await;
    Ok(())
}
