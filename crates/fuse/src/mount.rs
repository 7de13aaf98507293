//! Mounting and unmounting.
//!
//! Root mounts by itself, for all users. Anyone else goes through `fusermount3`, for themselves alone.
//! Either way the kernel checks permissions before the service does, and
//! set-id bits and devices have no effect.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use client::Client;
use fuser::{Config, MountOption, Session, SessionACL, SessionUnmounter};
use futures::FutureExt;
use futures::future::OptionFuture;
use rustix::fs::{CWD, Dev};
use rustix::io::Errno;
use rustix::mount::{FsPickFlags, MountFlags, UnmountFlags, fsconfig_reconfigure, fsconfig_set_flag, fspick};
use tokio::sync::watch;

use crate::caller::apart::run_apart;
use crate::caller::descriptors::Kept;
use crate::caller::liveness::is_connected;
use crate::caller::lock_holders::kill_lock_holder;
use crate::confinement::{self, Subdirectory};
use crate::dispatch::tasks::Dispatcher;
use crate::kernel::block_device::{self, LoopDevice};
use crate::kernel::ledger::LEDGER;
use crate::kernel::notices::Notices;
use crate::kernel::pages::fanotify;
use crate::kernel::root::{Place, Superblock};
use crate::kernel::{support, sync_bell};
use crate::limits::dirty_limit;
use crate::limits::page_limit::RaisedLimit;
use crate::volume::Volume;
use crate::{Error, Options, watchdog};

/// How long files that are still open are served after their mount is gone.
const LINGER: Duration = Duration::from_secs(2);

/// A mounted file system.
pub struct Mount {
    directory: PathBuf,
    device: Dev,
    _loop_device: Option<LoopDevice>,
    /// None if the mount was not made by `fuser`.
    unmounter: Option<SessionUnmounter>,
    /// Closed when the kernel ends the connection.
    serving: watch::Receiver<()>,
}

/// Mounts the cluster, or a subdirectory of it, on `directory`, in place of any dead or evicted mount there.
///
/// Requests run as tasks on the caller's tokio runtime, which must have worker threads. The caller's program must call
/// [`crate::run_watchdog`] if its only argument is `watchdog`, and [`crate::fail_write_back`] if that is `fail-write-back`.
pub fn mount(
    client: Client,
    subdirectory: Option<&Subdirectory>,
    directory: &Path,
    options: Options,
) -> Result<Mount, Error> {
    let failed = |error| Error::Mount(directory.to_owned(), error);
    support::check_system_calls()?;
    let mount_point = crate::pinned::Pinned::open(directory)
        .map_err(|error| match error {
            Error::Path(_, error) => failed(error),
            other => other,
        })?
        .real_path()
        .map_err(failed)?;
    clear_dead_mounts(directory)?;
    if is_mount(directory).map_err(failed)? {
        return Err(Error::Occupied(directory.to_owned()));
    }

    crate::core_dumps::forgo();
    confinement::confine(subdirectory, options.root_squash);
    let is_read_only = client.servers().options().read_only;
    let options = Options { no_atime: options.no_atime || is_read_only, ..options };
    let (name, flags) = (source_name(subdirectory), flags(options, is_read_only));
    let volume = Arc::new(Volume::new(client, mount_point.clone(), options));
    let raised = if options.keep_page_limit { None } else { RaisedLimit::try_raise() };
    let (dispatcher, config) =
        (Dispatcher::new(volume.clone()), config(&name, flags, volume.connection.readers.count));
    let on_device = (config.acl == SessionACL::All && !options.no_block_device)
        .then(|| mount_on_device(&volume, &name, &mount_point, flags));
    let refused = |error: &_| tracing::warn!("the mount has no loop device: {error}");
    let (connection, loop_device) = on_device.and_then(|mounted| mounted.inspect_err(refused).ok()).unzip();
    let is_on_device = connection.is_some();
    let session = match connection {
        Some(connection) => Session::from_fd(dispatcher, connection, config.acl, config)
            .inspect_err(|_| drop(unmount(directory))),
        None => Session::new(dispatcher, directory, &config),
    };
    let mut session = session.map_err(|error| match error.kind() {
        io::ErrorKind::Unsupported => Error::Unsupported(error),
        _ => failed(error),
    })?;
    drop(raised);
    volume.connection.notifier.get_or_init(|| session.notifier());
    let connection = Arc::new(session.as_fd().try_clone_to_owned().map_err(failed)?);
    volume.connection.fuse.get_or_init(|| connection.clone());
    let gate = (!options.no_read_gate).then(fanotify::new_group);
    let notices = Notices::new(&connection).map(|notices| _ = volume.connection.notices.set(notices));
    if let Err(error) =
        notices.and_then(|()| watchdog::start(connection.clone(), &volume.client.meta().death_notice()))
    {
        // Unmounting would wait for an answer while the connection is open.
        drop((session, connection, volume));
        clear_dead_mounts(directory)?;
        return Err(failed(error));
    }
    volume.client.watch_callers(move || is_connected(&connection));
    let killer = Arc::downgrade(&volume);
    volume.client.watch_lock_holders(move |holder| {
        kill_lock_holder(holder, killer.upgrade().and_then(|volume| volume.connection.device.get().copied()))
            .boxed()
    });
    let counted = Arc::downgrade(&volume);
    volume.client.watch_jobs(move || {
        counted
            .upgrade()
            .map(|volume| (volume.jobs.report(), volume.timelines.take_finished()))
            .unwrap_or_default()
    });
    let cacher = Arc::downgrade(&volume.lifetimes);
    volume.client.name_cache().enable(Box::new(move |inodes| cacher.upgrade()?.drop_cached(inodes)));
    let recalled = Arc::downgrade(&volume);
    volume.client.watch_recalls(move |recall| {
        let volume = recalled.upgrade();
        OptionFuture::from(volume.map(async |volume| volume.act_on(recall).await)).map(drop).boxed()
    });
    let (watched, source) = (Arc::downgrade(&volume), session.as_fd().as_raw_fd());
    volume.client.watch_releases(move || {
        let wait =
            |volume: Arc<Volume>| volume.backlog.clone().await_releases(volume.connection.clone(), source);
        OptionFuture::from(watched.upgrade().map(wait)).map(drop).boxed()
    });

    let unmounter = (!is_on_device).then(|| session.unmount_callable());
    let (alive, serving) = watch::channel(());
    let serve = move || {
        if let Err(error) = session.run() {
            tracing::error!("the connection to the kernel failed: {error}");
        }
        LEDGER.note_end_of_serving();
        drop(alive);
    };
    std::thread::Builder::new().name("fuse".into()).spawn(serve).map_err(failed)?;
    let device = Kept::at(directory).map_err(failed)?.device;
    volume.connection.device.get_or_init(|| device);
    let superblock = match &loop_device {
        Some(loop_device) => Superblock::OnDevice(loop_device.path.clone()),
        None => Superblock::OfConnection(source),
    };
    if flags.contains(MountFlags::RDONLY) {
        make_superblock_writable(mount_point.clone());
    }
    volume.connection.root.set(Place { mount_point, device, superblock, is_read_only });
    if volume.connection.has_shared_maps.get() == Some(&true) && rustix::process::geteuid().is_root() {
        dirty_limit::lower(device, is_on_device);
    }
    let runtime = tokio::runtime::Handle::current();
    // These wait for the cluster. No name is found until the gate has started, so no write comes before the first has ended.
    let finish_starting = move || {
        let _in_runtime = runtime.enter();
        volume.connection.try_syncfs();
        volume.gate.start_gate(gate);
        // This is also the first walk through the hidden directory. A later one could have to wait for the root's lock,
        // behind a call that waits for that walk.
        volume
            .connection
            .try_raising()
            .inspect_err(|error| tracing::debug!("cannot try raising a size: {error}"))
    };
    std::thread::Builder::new().spawn(finish_starting).map_err(failed)?;
    Ok(Mount { directory: directory.to_owned(), device, _loop_device: loop_device, unmounter, serving })
}

/// Returns the connection to the kernel.
fn mount_on_device(
    volume: &Arc<Volume>,
    name: &str,
    mount_point: &Path,
    flags: MountFlags,
) -> io::Result<(OwnedFd, LoopDevice)> {
    if !sync_bell::is_kernel_old() && !volume.options.old_syncfs {
        return block_device::mount(name, mount_point, flags, None);
    }
    let (bell, volume) = (&volume.connection.bell, Arc::downgrade(volume));
    let backing = bell.serve(move || {
        let answer = OptionFuture::from(volume.upgrade().map(async |volume| volume.answer_bell().await));
        answer.map(|is_answered| is_answered == Some(true)).boxed()
    })?;
    block_device::mount(name, mount_point, flags, Some(backing))
        .inspect(|(_, device)| bell.attach(&device.file))
}

impl Mount {
    /// Waits until the file system has been unmounted, by anyone, and its last file closed.
    pub async fn ended(&self) {
        // Nothing is ever sent, so the only change is the end.
        let _ = self.serving.clone().changed().await;
    }

    /// Unmounts, even if files are open. Calls on those fail once this process has gone.
    pub async fn unmount(mut self) -> Result<(), Error> {
        match &mut self.unmounter {
            Some(unmounter) => {
                unmounter.unmount().map_err(|error| Error::Unmount(self.directory.clone(), error))?
            }
            None => {
                let (directory, device) = (self.directory.clone(), self.device);
                // Somebody may have detached it, and mounted another.
                let detach = move || match Kept::at(&directory) {
                    Ok(kept) if kept.device == device => detach(&directory),
                    _ => Ok(()),
                };
                // The kernel waits for this process to agree, even if it is killed meanwhile.
                run_apart(detach).map_err(|error| Error::Unmount(self.directory.clone(), error))?
            }
        }
        if tokio::time::timeout(LINGER, self.ended()).await.is_err() {
            tracing::warn!("unmounted {} while it was in use", self.directory.display());
        }
        Ok(())
    }
}

/// Detaches the mount on `directory`, whether its process is alive or dead. If that is stopped, this may wait for it.
pub fn unmount(directory: &Path) -> Result<(), Error> {
    detach(directory).map_err(|error| Error::Unmount(directory.to_owned(), error))
}

fn detach(directory: &Path) -> io::Result<()> {
    match rustix::mount::unmount(directory, UnmountFlags::DETACH) {
        Err(Errno::PERM) => unmount_as_user(directory),
        outcome => Ok(outcome?),
    }
}

fn unmount_as_user(directory: &Path) -> io::Result<()> {
    let output = Command::new("fusermount3").args(["-u", "-z", "--"]).arg(directory).output()?;
    if output.status.success() {
        return Ok(());
    }
    Err(io::Error::other(String::from_utf8_lossy(&output.stderr).trim().to_owned()))
}

fn clear_dead_mounts(directory: &Path) -> Result<(), Error> {
    while let Err(Errno::NOTCONN | Errno::CONNABORTED | Errno::SHUTDOWN) = rustix::fs::statfs(directory) {
        tracing::info!("clearing a dead mount from {}", directory.display());
        unmount(directory)?;
    }
    Ok(())
}

fn is_mount(directory: &Path) -> io::Result<bool> {
    let is_fuse = rustix::fs::statfs(directory)?.f_type == libc::FUSE_SUPER_MAGIC;
    Ok(is_fuse && directory.metadata()?.dev() != directory.join("..").metadata()?.dev())
}

/// What the table of mounts shows as the source. Its colon tells `df -l` and the like that the file system is remote.
fn source_name(subdirectory: Option<&Subdirectory>) -> String {
    // It must pass through `fusermount3`'s list of options, and be a path that stays below the working directory.
    let is_plain = |path: &&str| *path != "/" && !path.contains([',', '\\']) && !path.contains("..");
    format!(
        "stripeline:{}",
        subdirectory.and_then(|it| it.path.to_str()).filter(is_plain).unwrap_or_default()
    )
}

/// The client refuses every change of a read-only mount, and the kernel's flag only lets programs see so beforehand. A user's
/// own mount goes without, because it may not call [`make_superblock_writable`].
fn flags(options: Options, is_read_only: bool) -> MountFlags {
    let mut flags = MountFlags::NOSUID | MountFlags::NODEV;
    flags.set(MountFlags::NOATIME, options.no_atime);
    flags.set(MountFlags::RDONLY, is_read_only && rustix::process::geteuid().is_root());
    flags
}

/// The mount point stays read-only. See [`crate::kernel::root::Root::open_writable`].
fn make_superblock_writable(mount_point: PathBuf) {
    let reconfigure = move || {
        let context = fspick(CWD, mount_point, FsPickFlags::FSPICK_CLOEXEC)?;
        fsconfig_set_flag(&context, "rw")?;
        Ok(fsconfig_reconfigure(&context)?)
    };
    if let Err(error) = run_apart(reconfigure) {
        tracing::warn!("F_SETLEASE on this read-only mount will not yield to other nodes' writers: {error}");
    }
}

fn config(name: &str, flags: MountFlags, readers: usize) -> Config {
    let mut config = Config::default();
    config.mount_options = vec![
        MountOption::FSName(name.into()),
        MountOption::Subtype("stripeline".into()),
        MountOption::DefaultPermissions,
        MountOption::NoSuid,
        MountOption::NoDev,
    ];
    config.mount_options.extend(flags.contains(MountFlags::NOATIME).then_some(MountOption::NoAtime));
    config.mount_options.extend(flags.contains(MountFlags::RDONLY).then_some(MountOption::RO));
    config.acl = if rustix::process::geteuid().is_root() { SessionACL::All } else { SessionACL::Owner };
    config.n_threads = Some(readers);
    config
}
