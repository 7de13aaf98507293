//! The computer that this process runs on.

use std::fs::{self, File};
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::ops::{ControlFlow, Range, RangeInclusive};
use std::os::fd::AsFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustix::fs::{
    AtFlags, CWD, Dir, FallocateFlags, FileType, Mode, OFlags, mkdirat, openat, renameat, statat, unlinkat,
};
use rustix::io::Errno;
use rustix::net::sockopt;
use rustix::process::{Resource, geteuid, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use crate::elastic::Elastic;
use crate::lanes::Lanes;
use crate::resolver::Resolver;
use crate::ring::Ring;
use crate::socket::Socket;
use crate::window::Windowed;
use crate::{Access, BLOCK, Disk, DiskFile, Hazard, Listener, Machine, Space, Stream, device};

/// How long a connection is idle before the kernel asks whether its peer has vanished.
const KEEP_ALIVE: Duration = Duration::from_secs(300);
/// A job's clients all connect at once, and one that finds the queue full tries again only after a second.
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// How long a name's address has to answer, before its next address is tried beside it (RFC 8305).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// The most threads for the blocking jobs of a runtime that [`Machine::with_own_runtime`] makes.
const OWN_BLOCKING_THREADS: usize = 8;

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct Computer {
    runtime: Handle,
    elastic: Option<Arc<Elastic>>,
    lanes: Option<Arc<Lanes>>,
    /// Where blocking jobs go, if not to the runtime's pool. Each caller waits for its own, which bounds them.
    own_thread: Option<mpsc::Sender<Job>>,
    /// If the runtime was made for this handle, it stops when the last of these is dropped.
    keep_runtime: Option<Arc<oneshot::Sender<()>>>,
    resolver: Resolver,
}

impl Computer {
    pub(crate) fn with_pool(pool: Handle) -> Self {
        Self { elastic: Some(Elastic::new(Handle::current(), pool)), ..Self::new() }
    }

    pub(crate) fn with_lanes(widths: RangeInclusive<usize>) -> Self {
        Self { lanes: (*widths.end() > 1).then(|| Lanes::new(Handle::current(), widths)), ..Self::new() }
    }

    pub(crate) fn new() -> Self {
        Self {
            runtime: Handle::current(),
            elastic: None,
            lanes: None,
            own_thread: None,
            keep_runtime: None,
            resolver: Resolver::system(),
        }
    }
}

pub(crate) fn uptime() -> std::time::Duration {
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    std::time::Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

impl Machine for Computer {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match (&self.elastic, &self.lanes) {
            (Some(elastic), _) => elastic.spawn(task),
            (_, Some(lanes)) => lanes.spawn_serial(task),
            (None, None) => drop(self.runtime.spawn(task)),
        }
    }

    fn spawn_on_lane(&self, task: BoxFuture<'static, ()>) {
        match &self.lanes {
            Some(lanes) => lanes.spawn(task),
            None => self.spawn(task),
        }
    }

    fn serially(&self, step: &mut dyn FnMut()) {
        match &self.lanes {
            Some(lanes) => lanes.serially(step),
            None => step(),
        }
    }

    fn serially_soon(&self, step: Job) {
        match &self.lanes {
            Some(lanes) => lanes.serially_soon(step),
            None => step(),
        }
    }

    fn spawn_blocking(&self, job: Job) {
        match &self.own_thread {
            Some(thread) => drop(thread.send(job)),
            None => drop(self.runtime.spawn_blocking(job)),
        }
    }

    fn spawn_brief(&self, job: Job) {
        crate::runner::offer(job).into_iter().for_each(|job| self.spawn_blocking(job));
    }

    fn sleep_thread(&self, time: Duration) {
        // The caller holds the state lock, and the lanes must go on.
        if !self.lanes.as_ref().is_some_and(|lanes| lanes.are_in_use()) {
            thread::sleep(time);
        }
    }

    fn with_own_thread(&self) -> Option<Arc<dyn Machine>> {
        let (jobs, queue) = mpsc::channel::<Job>();
        thread::Builder::new().spawn(move || queue.into_iter().for_each(|job| job())).ok()?;
        Some(Arc::new(Self {
            runtime: self.runtime.clone(),
            elastic: self.elastic.clone(),
            lanes: self.lanes.clone(),
            own_thread: Some(jobs),
            keep_runtime: self.keep_runtime.clone(),
            resolver: self.resolver.clone(),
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
        Some(Arc::new(Self {
            runtime,
            elastic: None,
            lanes: None,
            own_thread: None,
            keep_runtime: Some(Arc::new(keep)),
            resolver: self.resolver.clone(),
        }))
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
        let (address, resolver) = (address.to_owned(), self.resolver.clone());
        async move {
            let socket = connect_to_any(resolver.resolve(&address).await?).await?;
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
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o755)
            .create(&path)
            .map_err(|error| if is_dangling(CWD, &path) { dangling() } else { error })?;
        if let Some(parent) = path.parent() {
            File::open(parent)?.sync_all()?;
        }
        let handle = File::open(&path)?;
        check_owner(".", handle.metadata()?.uid())?;
        Directory::lock(path, handle, &self.runtime)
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

/// An address that drops packets, such as a filtered IPv6 one, must not hide a later one that works.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut waiting, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(waiting.next().map(TcpStream::connect));
        tokio::select! {
            biased;
            outcome = attempts.next() => match outcome {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if waiting.len() > 0 => {}
        }
    }
}

fn stream(socket: TcpStream, peer: SocketAddr) -> io::Result<Stream> {
    socket.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&socket, true)?;
    sockopt::set_tcp_keepidle(&socket, KEEP_ALIVE)?;
    crate::retransmission::shorten_timeout(&socket);
    let mut ends = [socket.local_addr()?, peer].map(|end| (end.ip().to_canonical(), end.port()));
    ends.sort();
    let reader = Socket::new(socket);
    let writer = reader.clone();
    Ok(Stream {
        peer: peer.to_string(),
        route: format!("{ends:?}"),
        reader: Box::new(reader),
        writer: Box::new(Windowed::new(writer)),
    })
}

fn is_dangling(parent: impl AsFd, name: &Path) -> bool {
    statat(&parent, name, AtFlags::SYMLINK_NOFOLLOW).is_ok()
        && statat(&parent, name, AtFlags::empty()).is_err_and(|error| error == Errno::NOENT)
}

fn dangling() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "it is a symbolic link whose target is missing")
}

/// Keeps root from using what another user has put in a directory that all may write, such as the top of a scratch disk.
fn check_owner(name: &str, owner: u32) -> io::Result<()> {
    // In a user namespace, root's files have another owner.
    if owner == 0 || !geteuid().is_root() || owner == fs::metadata("/")?.uid() {
        return Ok(());
    }
    let reason =
        format!("`{name}` belongs to another user ({owner}); move it away, or run this as that user");
    Err(io::Error::new(io::ErrorKind::PermissionDenied, reason))
}

/// Every call names a file relative to `handle`. By path, it would reach any disk that was mounted there later.
struct Directory {
    /// Where it was when it was opened.
    path: PathBuf,
    /// Holds the lock.
    handle: File,
    runtime: Handle,
    /// Started with the first file that is read directly.
    ring: OnceLock<Option<Ring>>,
    was_refused_direct_io: AtomicBool,
    /// Those that were found as it was opened.
    hazards: Vec<Hazard>,
}

impl Directory {
    fn lock(path: PathBuf, handle: File, runtime: &Handle) -> io::Result<Arc<dyn Disk>> {
        handle.try_lock()?;
        Ok(Arc::new(Self {
            hazards: device::hazards(&handle),
            was_refused_direct_io: false.into(),
            path,
            handle,
            runtime: runtime.clone(),
            ring: OnceLock::new(),
        }))
    }

    fn open_at(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let open = |flags| openat(&self.handle, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o600));
        let file = File::from(match open(flags | OFlags::NOFOLLOW) {
            Err(Errno::LOOP | Errno::NOTDIR) => {
                check_owner(name, statat(&self.handle, name, AtFlags::SYMLINK_NOFOLLOW)?.st_uid)?;
                open(flags)?
            }
            opened => opened?,
        });
        check_owner(name, file.metadata()?.uid())?;
        Ok(file)
    }

    /// Opens a name, after `make` if it is missing.
    fn open_or_make(
        &self,
        name: &str,
        flags: OFlags,
        make: impl FnOnce() -> io::Result<File>,
    ) -> io::Result<File> {
        match self.open_at(name, flags) {
            // Creating the target would hide that its disk is not mounted.
            Err(_) if is_dangling(&self.handle, name.as_ref()) => Err(dangling()),
            Err(error) if error.kind() == io::ErrorKind::NotFound => make(),
            opened => opened,
        }
    }
}

impl Disk for Directory {
    fn folder(&self, name: &str) -> io::Result<Arc<dyn Disk>> {
        let handle = self.open_or_make(name, OFlags::DIRECTORY, || {
            mkdirat(&self.handle, name, Mode::from_raw_mode(0o755))?;
            self.open_at(name, OFlags::DIRECTORY)
        })?;
        self.handle.sync_all()?;
        Self::lock(self.path.join(name), handle, &self.runtime)
    }

    fn is_displaced(&self) -> bool {
        let place = |metadata: io::Result<fs::Metadata>| metadata.ok().map(|it| (it.dev(), it.ino()));
        let places = place(self.handle.metadata()).zip(place(fs::metadata(&self.path)));
        places.is_some_and(|(own, found)| own != found)
            && fs::read_dir(&self.path).is_ok_and(|mut entries| entries.next().is_some())
    }

    fn hazards(&self) -> Vec<Hazard> {
        let refusal = self.was_refused_direct_io.load(Relaxed).then_some(Hazard::NoDirectIo);
        self.hazards.iter().copied().chain(refusal).collect()
    }

    fn open_unsynced(&self, name: &str, access: Access) -> io::Result<Arc<dyn DiskFile>> {
        let file =
            self.open_or_make(name, OFlags::RDWR, || self.open_at(name, OFlags::RDWR | OFlags::CREATE))?;
        // A file system that refuses direct I/O is used through the cache.
        let direct = access == Access::Direct && rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).is_ok();
        if direct {
            device::check_alignment(&file)?;
        } else if access == Access::Direct {
            self.was_refused_direct_io.store(true, Relaxed);
        }
        let ring = (access == Access::Direct)
            .then(|| self.ring.get_or_init(|| Ring::start(&self.runtime).ok()).clone())
            .flatten();
        Ok(Arc::new(OpenFile { file: Arc::new(file), direct, ring }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::new(self.open_at(".", OFlags::DIRECTORY)?)? {
            let entry = entry?;
            let kind = match entry.file_type() {
                FileType::Unknown => match statat(&self.handle, entry.file_name(), AtFlags::SYMLINK_NOFOLLOW)
                {
                    Err(Errno::NOENT) => continue,
                    stat => FileType::from_raw_mode(stat?.st_mode),
                },
                kind => kind,
            };
            // A symbolic link counts, even a dangling one, or its file would seem to be lost.
            if kind != FileType::Directory {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.handle, from, &self.handle, to)?)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        Ok(unlinkat(&self.handle, name, AtFlags::empty())?)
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

    fn write_gathered(&self, offset: u64, parts: &[IoSlice<'_>]) -> io::Result<()> {
        crate::gathered::write_all(&self.file, offset, parts)
    }

    fn alignment(&self) -> usize {
        if self.direct { crate::gathered::direct_alignment(&self.file) } else { crate::SECTOR }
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

    fn stores_data_before_length(&self) -> bool {
        self.direct && device::stores_data_before_length(&self.file)
    }

    fn born(&self) -> Option<u64> {
        let since = self.file.metadata().ok()?.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
        Some(since.as_nanos() as u64)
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
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // A port whose queue is full drops further attempts.
        let deaf = TcpListener::bind("127.0.0.1:0").await.unwrap();
        rustix::net::listen(&deaf, 0).unwrap();
        let _queued = TcpStream::connect(deaf.local_addr().unwrap()).await.unwrap();
        let live = TcpListener::bind("127.0.0.1:0").await.unwrap();

        let attempt = connect_to_any(vec![deaf.local_addr().unwrap(), live.local_addr().unwrap()]);
        let socket = tokio::time::timeout(Duration::from_secs(30), attempt).await.unwrap().unwrap();
        assert_eq!(socket.peer_addr().unwrap(), live.local_addr().unwrap());
    }

    /// A rename changes what a path leads to just as a mount does, and needs no privilege.
    #[tokio::test]
    async fn a_directory_that_takes_the_path_of_an_open_one_is_never_touched() {
        let scratch = tempfile::tempdir().unwrap();
        let (path, hidden) = (scratch.path().join("node"), scratch.path().join("hidden"));
        let disk = Computer::new().open_disk(&path).unwrap();
        disk.open("kept", Access::Cached).unwrap();
        fs::rename(&path, &hidden).unwrap();
        fs::create_dir(&path).unwrap();
        assert!(!disk.is_displaced(), "an empty mount point is no disk");
        ["rows", "log"].iter().for_each(|name| fs::write(path.join(name), "precious").unwrap());

        assert_eq!(disk.list().unwrap(), ["kept"]);
        disk.open("log", Access::Cached).unwrap().write_at(0, b"junk").unwrap();
        disk.rename("log", "rows").unwrap();
        disk.remove("rows").unwrap();
        disk.folder("voter").unwrap().open("rows", Access::Cached).unwrap();

        assert!(disk.is_displaced() && hidden.join("voter/rows").exists());
        assert_eq!(fs::read_dir(&path).unwrap().count(), 2);
        assert_eq!(["rows", "log"].map(|name| fs::read(path.join(name)).unwrap()), [b"precious"; 2]);
    }

    #[test]
    fn lookups_that_hang_hold_up_no_disk_job_and_no_other_name() {
        let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let (answered, (began, lookups)) = (Arc::new(OnceLock::new()), mpsc::channel());
        let latch = answered.clone();
        let resolver = Resolver::new(move |name| {
            if name == "dead" {
                began.send(()).unwrap();
                latch.wait();
                return Err(io::ErrorKind::TimedOut.into());
            }
            Ok(vec![([127, 0, 0, 1], 0).into()])
        });
        runtime.block_on(async {
            let host = crate::Host::new(Arc::new(Computer { resolver, ..Computer::new() }));
            for port in 1..100 {
                assert!(host.connect(&format!("dead:{port}")).now_or_never().is_none());
            }
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            host.connect(&format!("live:{}", listener.local_addr().unwrap().port())).await.unwrap();
            host.unblock(|| ()).await;
            lookups.recv().unwrap();
            assert!(lookups.try_recv().is_err(), "the attempts share one lookup");

            answered.set(()).unwrap();
            for _ in 0..2 {
                assert_eq!(host.connect("dead:1").await.err().unwrap().kind(), io::ErrorKind::TimedOut);
            }
            lookups.recv().expect("a lookup that has ended is not remembered");
        });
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
