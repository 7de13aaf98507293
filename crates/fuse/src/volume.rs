//! One mount's parts, put together. Its methods are the operations, in [`crate::ops`].

use std::path::PathBuf;
use std::sync::Arc;

use client::{Client, PerUser};

use crate::Options;
use crate::caller::jobs::Jobs;
use crate::caller::last_request::{Caller, Trails};
use crate::confinement::SeenInside;
use crate::kernel::append::{Appends, WHOLE_APPEND_MAX};
use crate::kernel::connection::Connection;
use crate::kernel::dentry::directories::Directories;
use crate::kernel::dentry::double_lookups::DoubleLookups;
use crate::kernel::dentry::flocks::OpenDirectories;
use crate::kernel::dentry::lifetimes::Lifetimes;
use crate::kernel::dentry::moves::Moves;
use crate::kernel::dentry::rename_flush::Publications;
use crate::kernel::dentry::victims::Victims;
use crate::kernel::early_answers::EarlyAnswers;
use crate::kernel::files::Files;
use crate::kernel::pages::exemptions::Exemptions;
use crate::kernel::pages::mappings::Mappings;
use crate::kernel::pages::read_gate::Gate;
use crate::kernel::pages::splices::Splices;
use crate::kernel::release_barrier::Backlog;
use crate::limits::budget::Budget;
use crate::limits::kernel_queues::KernelQueues;
use crate::limits::lookup_timeout::Patience;
use crate::limits::parking::Parking;
use crate::limits::recent_users::RecentUsers;
use crate::ops::write_admission::PARKED_COST;
use crate::timelines::Timelines;

/// Encoded bytes of one user's writes that have not been answered.
const WRITE_BUDGET: usize = 72 << 20;
/// With write-behind it is this part of the streams' memory, if that is more. Every rank of the node then begins its stream at
/// once, with calls that wait for the servers or for a claim, and those should not have to wait in local files.
const WRITE_BUDGET_DIVISOR: usize = 4;
const WRITE_BUDGET_MAX: usize = 1 << 30;

/// Fragments and results of one user's reads that have not been answered.
const READ_BUDGET: usize = 64 << 20;

/// All users together may hold this many users' shares of each.
const FULL_SHARES: usize = 3;

/// About 2,000 of one user's writes may wait in local files, which is more than a node has ranks. All users may have twice that.
const PARKED_BUDGET: usize = 2048 * PARKED_COST;

/// How many of one user's writes of mapped pages are under way at once.
const WRITEBACKS: usize = 64;

pub(crate) struct Volume {
    pub client: Client,
    pub options: Options,
    pub connection: Arc<Connection>,
    pub backlog: Arc<Backlog>,

    // Regular files.
    pub files: Arc<Files>,
    pub appends: Appends,
    pub early_answers: EarlyAnswers,
    pub splices: Arc<Splices>,
    pub gate: Arc<Gate>,

    // Names.
    pub directories: Arc<Directories>,
    pub lifetimes: Arc<Lifetimes>,
    pub publications: Arc<Publications>,
    pub moves: Arc<Moves>,
    pub double_lookups: DoubleLookups,
    pub seen_inside: SeenInside,
    pub open_directories: Arc<OpenDirectories>,

    // Callers and commands.
    pub trails: Arc<Trails>,
    pub victims: Victims,
    pub jobs: Jobs,
    pub timelines: Arc<Timelines>,
    pub recodings: Arc<crate::recoding::Jobs>,
    pub control_replies: crate::control::Replies,

    // Limits.
    pub recent_users: Arc<RecentUsers>,
    pub patience: Patience,
    pub kernel_queues: Arc<KernelQueues>,
    pub writes: Budget,
    pub reads: Budget,
    /// For reads that keep failing. They wait for one another, and leave [`Self::reads`] to those that can succeed.
    pub stalled_reads: Budget,
    pub parked: Budget,
    pub parking: Arc<Parking>,
    pub writebacks: PerUser,
}

impl Volume {
    pub(crate) fn new(client: Client, mount_point: PathBuf, options: Options) -> Self {
        let (connection, parking) =
            (Arc::new(Connection::new(options)), Arc::new(Parking::outside(&mount_point)));
        let (directories, recent_users) = (Arc::<Directories>::default(), Arc::<RecentUsers>::default());
        let mappings =
            Mappings::new(client.servers().watcher().clone(), !options.shared_maps, parking.clone());
        let files = Arc::new(Files::new(client.clone(), connection.clone(), mappings));
        let splices = Arc::new(Splices { connection: connection.clone(), held: Arc::default() });
        let lifetimes = Arc::new(Lifetimes::new(client.clone(), connection.clone(), directories.clone()));
        let open_directories = OpenDirectories::new(client.clone(), connection.clone(), directories.clone());
        let publications =
            Arc::new(Publications::new(directories.clone(), lifetimes.clone(), recent_users.clone()));
        let moves = Arc::new(Moves {
            client: client.clone(),
            root: connection.root.clone(),
            directories: directories.clone(),
            lifetimes: lifetimes.clone(),
            publications: publications.clone(),
            sightings: Default::default(),
        });
        let stream_memory = client.servers().options().write_behind.unwrap_or(0);
        let write_budget = (stream_memory / WRITE_BUDGET_DIVISOR).clamp(WRITE_BUDGET, WRITE_BUDGET_MAX);
        Self {
            appends: Appends {
                files: files.clone(),
                whole_appends: Budget::new(WHOLE_APPEND_MAX, FULL_SHARES),
            },
            early_answers: EarlyAnswers::new(files.clone(), recent_users.clone()),
            gate: Arc::new(Gate {
                files: files.clone(),
                splices: splices.clone(),
                listeners: Default::default(),
                exemptions: Arc::new(Exemptions::new(files.clone())),
            }),
            double_lookups: DoubleLookups::new(files.trails.clone(), moves.clone()),
            seen_inside: SeenInside::default(),
            moves,
            open_directories: Arc::new(open_directories),
            jobs: Jobs::new(client.host().clone()),
            timelines: Timelines::new(client.servers().clone()),
            trails: files.trails.clone(),
            victims: Victims::default(),
            client,
            options,
            connection,
            files,
            splices,
            directories,
            lifetimes,
            publications,
            recent_users,
            parking,
            backlog: Arc::default(),
            recodings: Arc::default(),
            control_replies: Default::default(),
            patience: Patience::default(),
            kernel_queues: Arc::default(),
            writes: Budget::shrinking(write_budget, FULL_SHARES),
            reads: Budget::shrinking(READ_BUDGET, FULL_SHARES),
            stalled_reads: Budget::shrinking(READ_BUDGET, FULL_SHARES),
            writebacks: PerUser::new(WRITEBACKS),
            parked: Budget::new(PARKED_BUDGET, 2),
        }
    }

    /// The client for a request that the service judges: an open, a change, or a read of an extended attribute.
    pub(crate) fn client_for(&self, caller: &Caller) -> Client {
        self.client.as_user(caller.credentials())
    }

    /// The client for any other request. It counts toward the caller's share of the service, and needs no groups.
    pub(crate) fn reader_for(&self, caller: &Caller) -> Client {
        self.client.as_user(caller.without_groups())
    }
}
