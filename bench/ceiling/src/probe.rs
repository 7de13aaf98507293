//! The least that a storage server could do for a write: the yardstick for the real one.
//!
//! Each thread receives a fragment into an aligned slot, decrypts it, checks its blocks and adds them to a parity block.
//! One more thread writes the slots where they lie, and syncs. There is no index, quorum rule, time-out or recovery,
//! and no secret: the key and the nonce are fixed.

use std::fs::{File, OpenOptions};
use std::hint::black_box;
use std::io::{IoSlice, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use layout::{BLOCK, SEALED_BLOCK};
use memmap2::MmapMut;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::load::{Load, runtime};

const TAG: usize = 16;
const ACK_BYTES: usize = 160;
const SECTOR: usize = 512;
/// These two are the real server's.
const BATCH_BYTES: usize = 16 << 20;
const REQUEST_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub struct Probe {
    #[arg(long)]
    listen: String,
    /// The file to write
    #[arg(long)]
    log: PathBuf,
    /// The length of a fragment, without its checksums
    #[arg(long, default_value_t = 256)]
    kib: usize,
    #[arg(long, default_value_t = 1)]
    threads: usize,
}

/// A fragment that waits for the disk, and the way to acknowledge it.
type Received = (MmapMut, UnboundedSender<()>);

struct Shared {
    frame_bytes: usize,
    /// The slot that was freed last is used next. `room` counts them.
    free: Mutex<Vec<MmapMut>>,
    room: Semaphore,
    log: mpsc::Sender<Received>,
}

fn key() -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &[7; 32]).expect("the key has the right length"))
}

fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}

impl Probe {
    pub fn run(&self) -> Result<()> {
        let frame_bytes = self.kib / 4 * SEALED_BLOCK + TAG;
        let slots =
            (0..REQUEST_BYTES / frame_bytes).map(|_| MmapMut::map_anon(frame_bytes.next_multiple_of(SECTOR)));
        let (slots, (log, received)) = (slots.collect::<Result<Vec<_>, _>>()?, mpsc::channel());
        let shared =
            Arc::new(Shared { frame_bytes, room: Semaphore::new(slots.len()), free: slots.into(), log });
        let listener = std::net::TcpListener::bind(&self.listen)?;
        let mut lanes = Vec::new();
        for _ in 0..self.threads {
            let lane = runtime()?;
            lanes.push(lane.handle().clone());
            std::thread::spawn(move || lane.block_on(std::future::pending::<()>()));
        }
        listener.set_nonblocking(true)?;
        let (first, port) = (lanes[0].clone(), shared.clone());
        first.spawn(async move {
            let listener = TcpListener::from_std(listener)?;
            for lane in lanes.iter().cycle() {
                lane.spawn(serve(listener.accept().await?.0.into_std()?, port.clone()));
            }
            anyhow::Ok(())
        });
        let file =
            OpenOptions::new().create(true).append(true).custom_flags(libc::O_DIRECT).open(&self.log)?;
        println!("ready");
        keep_committing(file, &received, &shared)
    }
}

async fn serve(socket: std::net::TcpStream, shared: Arc<Shared>) -> Result<()> {
    socket.set_nodelay(true)?;
    let (mut reader, mut writer) = TcpStream::from_std(socket)?.into_split();
    let ((durable, mut acks), key, mut parity) = (unbounded_channel(), key(), [0; BLOCK]);
    tokio::spawn(async move {
        let mut due = Vec::new();
        while acks.recv_many(&mut due, usize::MAX).await > 0 {
            writer.write_all(&vec![0; due.drain(..).len() * ACK_BYTES]).await?;
        }
        anyhow::Ok(())
    });
    // An idle connection holds no slot.
    while reader.peek(&mut [0]).await? > 0 {
        shared.room.acquire().await?.forget();
        let mut slot = shared.free.lock().expect("no thread panics").pop().expect("there was room");
        reader.read_exact(&mut slot[..shared.frame_bytes]).await?;
        let opened = key.open_in_place(nonce(), Aad::empty(), &mut slot[..shared.frame_bytes]);
        for block in opened.map_err(|_| anyhow!("a bad tag"))?.chunks(SEALED_BLOCK) {
            let (bytes, sum) = block.split_at(BLOCK);
            ensure!(crc_fast::crc32_iscsi(bytes).to_le_bytes() == sum, "a bad checksum");
            parity.iter_mut().zip(bytes).for_each(|(parity, byte)| *parity ^= byte);
        }
        black_box(&parity);
        shared.log.send((slot, durable.clone()))?;
    }
    Ok(())
}

fn keep_committing(mut file: File, received: &mpsc::Receiver<Received>, shared: &Shared) -> Result<()> {
    loop {
        let waiting = [received.recv()?].into_iter().chain(received.try_iter());
        let batch = Vec::from_iter(waiting.take((BATCH_BYTES / shared.frame_bytes).min(1024)));
        let parts = Vec::from_iter(batch.iter().map(|(slot, _)| IoSlice::new(slot)));
        ensure!(file.write_vectored(&parts)? == parts.len() * parts[0].len(), "a short write");
        file.sync_data()?;
        for (slot, durable) in batch {
            shared.free.lock().expect("no thread panics").push(slot);
            shared.room.add_permits(1);
            _ = durable.send(());
        }
    }
}

/// Encrypts each fragment anew, as a mount would, so that both floods take about as much CPU.
pub fn flood(load: &Load) -> Result<()> {
    let block = [[1; BLOCK].as_slice(), &crc_fast::crc32_iscsi(&[1; BLOCK]).to_le_bytes()].concat();
    let (fragment, key) = (block.repeat(load.kib / 4), key());
    thread_local! {
        /// Shared by a thread's connections, so that it stays in the cache.
        static FRAME: std::cell::Cell<Vec<u8>> = const { std::cell::Cell::new(Vec::new()) };
    }
    let connect = async |_| Ok(TcpStream::connect(&load.server).await?);
    load.run(connect, async |mut socket, deadline| {
        socket.set_nodelay(true)?;
        let (mut sent, mut ack_bytes, mut acks) = (0, 0, [0; 16 * ACK_BYTES]);
        loop {
            if sent < ack_bytes / ACK_BYTES + load.depth && Instant::now() < deadline {
                let mut frame = FRAME.take();
                frame.clear();
                let sealed = key.seal_out_of_place_append(nonce(), Aad::empty(), &fragment, &[], &mut frame);
                sealed.map_err(|_| anyhow!("cannot encrypt"))?;
                socket.write_all(&frame).await?;
                FRAME.set(frame);
                sent += 1;
            } else if ack_bytes < sent * ACK_BYTES {
                let read = socket.read(&mut acks).await?;
                ensure!(read > 0, "the probe has closed the connection");
                ack_bytes += read;
            } else {
                return Ok(sent);
            }
        }
    })
}
