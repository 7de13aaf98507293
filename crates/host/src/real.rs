//! The computer that this process runs on.

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::ops::{ControlFlow, Range};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use rustix::fs::{FallocateFlags, OFlags};
use rustix::net::sockopt;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::ring::Ring;
use crate::window::Windowed;
use crate::{Access, BLOCK, Disk, DiskFile, Latch, Listener, Machine, Space, Stream};

/// How long a connection is idle before the kernel asks whether its peer has vanished.
const KEEP_ALIVE: Duration = Duration::from_secs(300);
/// A job's clients all connect at once, and one that finds the queue full tries again only after a second.
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// The most threads for the blocking jobs of a runtime that [`Machine::with_own_runtime`] makes.
const OWN_BLOCKING_THREADS: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Computer {
    runtime: Handle,
    /// Where blocking jobs go, if not to the runtime's pool. Each caller waits for its own, which bounds them.
    own_thread: Option<mpsc::Sender<Job>>,
    /// If the runtime was made for this handle, it stops when the last of these is dropped.
    keep_runtime: Option<Arc<oneshot::Sender<()>>>,
}

impl Computer {
    pub(crate) fn new() -> Self {
        Self { runtime: Handle::current(), own_thread: None, keep_runtime: None }
    }
}

pub(crate) fn uptime() -> std::time::Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    std::time::Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl Machine for Computer {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn spawn_blocking(&self, job: Job) {
        match &self.own_thread {
            Some(thread) => drop(thread.send(job)),
            None => drop(self.runtime.spawn_blocking(job)),
        }
    }

    fn block_on_latch(&self, latch: &Latch, limit: Duration) -> bool {
        !latch.wait(limit)
    }

    fn with_own_thread(&self) -> Option<Arc<dyn Machine>> {
        let (jobs, queue) = mpsc::channel::<Job>();
        thread::Builder::new().spawn(move || queue.into_iter().for_each(|job| job())).ok()?;
        Some(Arc::new(Self {
            runtime: self.runtime.clone(),
            own_thread: Some(jobs),
            keep_runtime: self.keep_runtime.clone(),
        }))
    }

    fn with_own_runtime(&self, name: &str) -> Option<Arc<dyn Machine>> {
        let (keep, dropped) = oneshot::channel();
        let start = || {
            let runtime = Builder::new_current_thread()
                .thread_name(name)
                .max_blocking_threads(OWN_BLOCKING_THREADS)
                .enable_all()
                .build()?;
            let handle = runtime.handle().clone();
            thread::Builder::new().name(name.to_owned()).spawn(move || drop(runtime.block_on(dropped)))?;
            io::Result::Ok(handle)
        };
        let runtime = start()
            .inspect_err(|error| tracing::warn!("cannot start a thread for the {name}: {error}"))
            .ok()?;
        Some(Arc::new(Self { runtime, own_thread: None, keep_runtime: Some(Arc::new(keep)) }))
    }

    fn repeat(&self, period: Duration, mut job: Box<dyn FnMut() -> ControlFlow<()> + Send>) {
        thread::spawn(move || {
            while job().is_continue() {
                thread::sleep(period);
            }
        });
    }

    fn wall_clock(&self) -> SystemTime {
        SystemTime::now()
    }

    fn random(&self) -> u64 {
        // Straight from the kernel, so that a forked child does not repeat its parent.
        rand::TryRngCore::try_next_u64(&mut rand::rngs::OsRng).expect("the kernel supplies randomness")
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Stream>> {
        let address = address.to_owned();
        async move {
            let socket = TcpStream::connect(address).await?;
            let peer = socket.peer_addr()?;
            stream(socket, peer)
        }
        .boxed()
    }

    fn listen(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Listener>>> {
        let address = address.to_owned();
        async move {
            let listener = TcpListener::bind(address).await?;
            rustix::net::listen(&listener, BACKLOG)?;
            Ok(Box::new(listener) as Box<dyn Listener>)
        }
        .boxed()
    }

    fn open_disk(&self, directory: &Path) -> io::Result<Arc<dyn Disk>> {
        let path = std::path::absolute(directory)?;
        fs::create_dir_all(&path).map_err(|error| if is_dangling(&path) { dangling() } else { error })?;
        if let Some(parent) = path.parent() {
            File::open(parent)?.sync_all()?;
        }
        let handle = File::open(&path)?;
        handle.try_lock()?;
        Ok(Arc::new(Directory { path, handle, ring: Ring::start(&self.runtime).ok() }))
    }
}

impl Listener for TcpListener {
    fn accept(&mut self) -> BoxFuture<'_, io::Result<Stream>> {
        // A socket that has been reset no longer knows its peer, and that must not fail the port.
        TcpListener::accept(self)
            .map(|accepted| accepted.and_then(|(socket, peer)| stream(socket, peer)))
            .boxed()
    }

    fn capacity(&self) -> usize {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
        files - files / 4
    }
}

fn stream(socket: TcpStream, peer: SocketAddr) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEP_ALIVE)?;
    let (reader, writer) = socket.into_split();
    Ok(Stream { peer: peer.to_string(), reader: Box::new(reader), writer: Box::new(Windowed::new(writer)) })
}

fn is_dangling(path: &Path) -> bool {
    path.is_symlink() && matches!(path.try_exists(), Ok(false))
}

fn dangling() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "it is a symbolic link whose target is missing")
}

struct Directory {
    path: PathBuf,
    /// Holds the lock.
    handle: File,
    ring: Option<Ring>,
}

impl Disk for Directory {
    fn open(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.path.join(name);
        let mut options = File::options();
        options.read(true).write(true).mode(0o600);
        let file = match options.open(&path) {
            // Creating the target would hide that its disk is not mounted.
            Err(_) if is_dangling(&path) => Err(dangling()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => options.create(true).open(&path),
            opened => opened,
        }?;
        // A file system that refuses direct I/O is used through the cache.
        let direct = access == Access::Direct && rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        Ok(Arc::new(OpenFile { file: Arc::new(file), direct, ring: self.ring.clone() }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            // A symbolic link counts, even a dangling one, or its file would seem to be lost.
            if !entry.file_type()?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn space(&self) -> io::Result<Space> {
        let stats = rustix::fs::fstatvfs(&self.handle)?;
        Ok(Space { total: stats.f_blocks * stats.f_frsize, free: stats.f_bavail * stats.f_frsize })
    }
}

struct OpenFile {
    file: Arc<File>,
    direct: bool,
    ring: Option<Ring>,
}

impl DiskFile for OpenFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let mut filled = 0;
        while filled < buffer.len() {
            match self.file.read_at(&mut buffer[filled..], offset + filled as u64) {
                Ok(0) => break,
                // Only the end of the file stops a direct read off a boundary, and it cannot go on from there.
                Ok(read) if self.direct && read % BLOCK != 0 => return Ok(filled + read),
                Ok(read) => filled += read,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(filled)
    }

    fn try_read(&self, offset: u64, length: usize) -> BoxFuture<'_, Option<Bytes>> {
        async move { self.ring.as_ref()?.read(self.file.clone(), offset, length).await }.boxed()
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    fn length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, flags, range.start, range.end - range.start)?)
    }

    fn allocated(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_caller_that_resets_before_it_is_accepted_is_no_failure_of_the_port() {
        let mut port = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = TcpStream::connect(port.local_addr().unwrap()).await.unwrap();
        sockopt::set_socket_linger(&caller, Some(Duration::ZERO)).unwrap();
        drop(caller);
        Listener::accept(&mut port).await.unwrap();
    }

    #[tokio::test]
    async fn jobs_with_their_own_thread_share_it_with_no_others() {
        let pool = crate::Host::real();
        let own = pool.with_own_thread();
        let thread_of = async |host: &crate::Host| host.unblock(|| thread::current().id()).await;
        let first = thread_of(&own).await;
        assert_ne!(thread_of(&pool).await, first);
        assert_eq!(thread_of(&own).await, first);
    }

    #[tokio::test]
    async fn other_tasks_run_during_a_job_whose_wake_ups_are_coalesced() {
        let (host, (release, released)) = (crate::Host::real(), mpsc::channel());
        host.detach(async move { release.send(7).unwrap() });
        let job = move || released.recv_timeout(Duration::from_secs(20));
        assert_eq!(host.unblock_coalescing(Duration::from_millis(1), job).await, Ok(7));
    }

    #[tokio::test]
    async fn bytes_that_callers_keep_are_never_overwritten_and_stop_no_other_read() {
        const LENGTH: usize = 1 << 20;
        let scratch = tempfile::tempdir().unwrap();
        let bytes: Vec<u8> = (0..2 * LENGTH).map(|at| (at % 251) as u8).collect();
        fs::write(scratch.path().join("file"), &bytes).unwrap();
        let file = Computer::new().open_disk(scratch.path()).unwrap().open("file", Access::Direct).unwrap();
        let has_ring = Ring::start(&Handle::current()).is_ok();

        // Together they are twice as long as the stage.
        let mut kept = Vec::new();
        for offset in (0..64).map(|block| block * BLOCK) {
            kept.push((offset, file.try_read(offset as u64, LENGTH).await));
        }
        drop(file);
        for (offset, read) in kept {
            assert!(read.as_deref() == has_ring.then(|| &bytes[offset..offset + LENGTH]), "offset {offset}");
        }
    }

    #[tokio::test]
    async fn reads_without_a_thread_give_the_right_blocks_or_nothing() {
        let scratch = tempfile::tempdir().unwrap();
        let bytes: Vec<u8> = (0..300 * BLOCK).map(|at| (at % 251) as u8).collect();
        fs::write(scratch.path().join("file"), &bytes).unwrap();
        let file = Computer::new().open_disk(scratch.path()).unwrap().open("file", Access::Direct).unwrap();
        let has_ring = Ring::start(&Handle::current()).is_ok();

        let reads = (0..301).map(|block| file.try_read((block * BLOCK) as u64, 2 * BLOCK));
        for (block, read) in futures::future::join_all(reads).await.into_iter().enumerate() {
            let expected = bytes.get(block * BLOCK..(block + 2) * BLOCK).filter(|_| has_ring);
            assert!(read.as_deref() == expected, "block {block}");
        }
    }
}
