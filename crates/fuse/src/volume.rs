//! What one mount knows. Its methods are in the modules that are named for their duties.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use client::{Client, PerUser};
use fuser::Notifier;
use rustix::fs::Dev;

use crate::Options;
use crate::caller::jobs::Jobs;
use crate::caller::last_request::Trails;
use crate::dispatch::readers::Readers;
use crate::kernel::aliases::Aliases;
use crate::kernel::append::pieces::Turns;
use crate::kernel::append::placement::WHOLE_APPEND_MAX;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::dentry::lifetimes::Lifetimes;
use crate::kernel::dentry::moves::Sightings;
use crate::kernel::dentry::rename_flush::Publications;
use crate::kernel::early_answers::HeldCalls;
use crate::kernel::inodes::Inodes;
use crate::kernel::pages::mappings::Mappings;
use crate::kernel::pages::read_gate::Gate;
use crate::kernel::pages::splices::HeldSplices;
use crate::kernel::release_barrier::Backlog;
use crate::kernel::root::Root;
use crate::kernel::size::refresh::Raises;
use crate::limits::budget::Budget;
use crate::limits::kernel_queues::KernelQueues;
use crate::limits::lookup_timeout::Patience;
use crate::limits::page_limit::least_full_request;
use crate::limits::recent_users::RecentUsers;
use crate::limits::write_admission::Parking;
use crate::ops::directories::OpenDirectories;
use crate::ops::open::OpenFiles;

/// Encoded bytes of one user's writes that have not been answered.
const WRITE_BUDGET: usize = 72 << 20;

/// Fragments and results of one user's reads that have not been answered.
const READ_BUDGET: usize = 64 << 20;

/// All users together may hold this many users' shares of each.
const FULL_SHARES: usize = 3;

/// The bytes of one user's writes that may wait in local files: 256 of the largest. All users may have twice that.
const PARKED_BUDGET: usize = 2 << 30;

/// How many of one user's writes of mapped pages are under way at once.
const WRITEBACKS: usize = 64;

pub(crate) struct Volume {
    pub client: Client,
    pub options: Options,
    /// Set before the first request.
    pub kernel: OnceLock<Notifier>,
    /// Likewise. It is for a message that the notifier cannot send.
    pub connection: OnceLock<Arc<OwnedFd>>,
    /// Set before the mount is reported as made.
    pub device: OnceLock<Dev>,
    pub root: Root,
    /// False until a `syncfs` has arrived, because the kernel may let that succeed without the buffers.
    pub may_buffer: AtomicBool,
    /// Whether this kernel lets the mount raise a size. Unset until that has been tried.
    pub stores_raise_sizes: OnceLock<bool>,
    /// Whether this kernel lets writes to one inode overlap. Set before the first request.
    pub has_parallel_writes: OnceLock<bool>,
    /// Whether it allows shared mappings of the mount's files. Likewise.
    pub has_shared_maps: OnceLock<bool>,
    /// As it was when the mount was made.
    pub least_full_request: usize,
    /// The most bytes that this kernel puts in a request. Set before the first request.
    pub full_request: OnceLock<usize>,
    pub readers: Readers,
    pub files: OpenFiles,
    pub gate: Gate,
    pub backlog: Backlog,
    pub inodes: Inodes,
    pub held_calls: HeldCalls,
    pub raises: Raises,
    pub aliases: Aliases,
    pub turns: Turns,
    pub directories: Directories,
    pub sightings: Sightings,
    pub open_directories: OpenDirectories,
    pub held_splices: HeldSplices,
    pub mappings: Mappings,
    pub patience: Patience,
    pub kernel_queues: KernelQueues,
    pub publications: Publications,
    pub recodings: Arc<crate::recoding::Jobs>,
    pub control_replies: crate::control::Replies,
    pub trails: Trails,
    pub jobs: Jobs,
    pub recent_users: RecentUsers,
    pub lifetimes: Lifetimes,
    pub writes: Budget,
    pub reads: Budget,
    pub parked: Budget,
    pub parking: Parking,
    pub writebacks: PerUser,
    pub whole_appends: Budget,
}

impl Volume {
    pub(crate) fn new(client: Client, mount_point: PathBuf, options: Options) -> Self {
        Self {
            mappings: Mappings::new(client.servers().watcher().clone()),
            jobs: Jobs::new(client.host().clone()),
            client,
            options,
            kernel: OnceLock::new(),
            connection: OnceLock::new(),
            device: OnceLock::new(),
            root: Root::default(),
            may_buffer: AtomicBool::new(options.ignore_syncfs),
            stores_raise_sizes: OnceLock::new(),
            has_parallel_writes: OnceLock::new(),
            has_shared_maps: OnceLock::new(),
            least_full_request: least_full_request(),
            full_request: OnceLock::new(),
            readers: Readers::default(),
            files: OpenFiles::default(),
            gate: Gate::default(),
            raises: Raises::default(),
            backlog: Backlog::default(),
            inodes: Inodes::default(),
            held_calls: HeldCalls::default(),
            aliases: Aliases::default(),
            turns: Turns::default(),
            directories: Directories::default(),
            sightings: Sightings::default(),
            open_directories: OpenDirectories::default(),
            held_splices: HeldSplices::default(),
            parking: Parking::outside(&mount_point),
            whole_appends: Budget::new(WHOLE_APPEND_MAX, FULL_SHARES),
            patience: Patience::default(),
            kernel_queues: KernelQueues::default(),
            publications: Publications::default(),
            recodings: Arc::default(),
            control_replies: Default::default(),
            trails: Trails::default(),
            recent_users: RecentUsers::default(),
            lifetimes: Lifetimes::new(options),
            writes: Budget::shrinking(WRITE_BUDGET, FULL_SHARES),
            reads: Budget::shrinking(READ_BUDGET, FULL_SHARES),
            writebacks: PerUser::new(WRITEBACKS),
            parked: Budget::new(PARKED_BUDGET, 2),
        }
    }
}
