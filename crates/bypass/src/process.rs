//! What a process keeps from one call to the next: its annex, and its stay with each mount.
//!
//! No thread is started before the first call that can use it. A forked child has none of its parent's threads,
//! so it abandons all this where it lies, locks included, and starts afresh.
//!
//! A program may end with its last thread, which then runs `exit`. That must be none of ours, for they have not the
//! descriptors that stdio is flushed to. So the annex is kept only while some *keeper* lives: the thread that loaded
//! the library, or one that has used it. The last keeper closes it, and waits for that, as it ends.

use std::ffi::c_void;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::{mem, ptr};

use protocol::guest::Obstacle;
use rustix::process::{Resource, getrlimit};

use crate::descriptor::{Descriptor, Pass};
use crate::mount_session::{MountSession, Visit};
use crate::runtime::Annex;
use crate::{interposers, lock, uncancelled};

static CURRENT: AtomicPtr<Process> = AtomicPtr::new(ptr::null_mut());

/// The process that each thread keeps. A `thread_local!` is not dropped when the main thread calls `pthread_exit`.
static KEPT: LazyLock<Option<libc::pthread_key_t>> = LazyLock::new(|| {
    let mut key = 0;
    // SAFETY: the destructor does not unwind, and the library is never unloaded.
    (unsafe { libc::pthread_key_create(&mut key, Some(leave)) } == 0).then_some(key)
});

/// Makes the loading thread a keeper, so that a program with a new thread for each checkpoint keeps its connections.
#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn on_load() {
        if !interposers::are_present() {
            Process::current();
        }
    }
    on_load
};

/// Beside a socket for each server: the runtime's own descriptors, one deputy's, and repeated attempts to reach servers that are silent.
const SPARE_DESCRIPTORS: usize = 48;
/// The most that a deputy has at once: a pidfd, and the two files of a copy.
const DESCRIPTORS_PER_DEPUTY: usize = 3;

#[derive(Default)]
pub(crate) struct Process {
    id: u32,
    /// Once this is zero it stays so.
    keepers: AtomicUsize,
    annex: OnceLock<Option<Annex>>,
    stays: Mutex<Vec<Arc<MountSession>>>,
    /// Those of all `stays`, whose lock a program's thread must not wait for.
    server_count: AtomicUsize,
    /// Each deputy has a clone.
    deputies: Arc<()>,
    /// How many deputies have had their calls withdrawn, and have not ended. Another would be stuck likewise.
    pub(crate) stuck_deputies: AtomicUsize,
}

impl Process {
    /// The calling thread becomes its keeper.
    pub(crate) fn current() -> Option<&'static Self> {
        let key = (*KEPT)?;
        // SAFETY: the key is never deleted.
        let kept = unsafe { libc::pthread_getspecific(key) }.cast();
        Self::if_ours(kept).filter(|_| kept == CURRENT.load(SeqCst)).or_else(|| {
            let process = Self::with_another_keeper();
            // SAFETY: as above.
            unsafe { libc::pthread_setspecific(key, ptr::from_ref(process).cast()) };
            Some(process)
        })
    }

    /// Counts one more deputy, for as long as the result lives. `None` if stalled calls could then leave no descriptor for the
    /// sockets that would end their stall.
    pub(crate) fn admit_deputy(&self) -> Option<Arc<()>> {
        let place = self.deputies.clone();
        let others = Arc::strong_count(&place) - 2;
        (others == 0
            || allows_descriptors(self.descriptors_needed() + (others * DESCRIPTORS_PER_DEPUTY) as u64))
        .then_some(place)
    }

    fn descriptors_needed(&self) -> u64 {
        (self.server_count.load(SeqCst) + SPARE_DESCRIPTORS) as u64
    }

    /// Runs a job on a thread of the annex, or drops it if there can be none. It does not wait.
    pub(crate) fn start_thread(&self, job: impl FnOnce() + Send + 'static) {
        if self.stuck_deputies.load(SeqCst) == 0
            && let Some(annex) = self.annex.get_or_init(open_annex)
        {
            annex.start_thread(job);
        }
    }

    fn with_another_keeper() -> &'static Self {
        let one_more = |keepers| (keepers > 0).then_some(keepers + 1);
        let admits = |process: &&Self| process.keepers.fetch_update(SeqCst, SeqCst, one_more).is_ok();
        loop {
            let seen = CURRENT.load(SeqCst);
            if let Some(process) = Self::if_ours(seen).filter(admits) {
                return process;
            }
            let fresh =
                Box::leak(Box::new(Self { id: std::process::id(), keepers: 1.into(), ..Self::default() }));
            if CURRENT.compare_exchange(seen, fresh, SeqCst, SeqCst).is_ok() {
                return fresh;
            }
        }
    }

    /// The id catches a child that was made without `fork`, whose handlers have not run.
    fn if_ours(process: *const Self) -> Option<&'static Self> {
        // SAFETY: it is null, or points to a process, and those are never freed.
        unsafe { process.as_ref() }.filter(|process| process.id == std::process::id())
    }

    /// The file that a pass is for, ready for a call.
    pub(crate) fn visit(&'static self, descriptor: &Descriptor, pass: Pass) -> Option<Arc<Visit>> {
        let annex = self.annex.get()?.as_ref()?;
        let stay = self.stay(annex, &pass);
        stay.visit(descriptor, &pass)
            .filter(|visit| self.has_enough_descriptors(descriptor) && stay.can_reach(descriptor, visit))
    }

    /// The annex has a table of its own, but the program's limit. A write that lacked a socket for some of its servers would
    /// wait for them until its deadline. The program may lower the limit at any time.
    fn has_enough_descriptors(&self, descriptor: &Descriptor) -> bool {
        let servers: usize = lock(&self.stays).iter().map(|stay| stay.servers.server_count()).sum();
        self.server_count.store(servers, SeqCst);
        let needed = self.descriptors_needed();
        let is_enough = allows_descriptors(needed);
        if !is_enough {
            descriptor.report_obstacle(Obstacle::DescriptorLimit(needed));
        }
        is_enough
    }

    fn stay(&self, annex: &'static Annex, pass: &Pass) -> Arc<MountSession> {
        let mut stays = lock(&self.stays);
        if let Some(stay) = stays.iter().find(|stay| stay.credential == pass.credential) {
            return stay.clone();
        }
        let stay = Arc::new(MountSession::new(annex, pass));
        stays.push(stay.clone());
        stay
    }

    /// The stays are dropped inside, where their sockets are.
    fn close(&'static self) {
        let Some(Some(annex)) = self.annex.get() else { return };
        self.drain();
        let stays = mem::take(&mut *lock(&self.stays));
        let _ = annex.run(|_| async move { drop(stays) }, || {});
        annex.close();
    }

    /// Every write that has returned is safe without this. It spares the servers some healing.
    fn drain(&'static self) {
        let (Some(Some(annex)), Ok(stays)) = (self.annex.get(), self.stays.try_lock()) else { return };
        for servers in stays.iter().map(|stay| stay.servers.clone()) {
            let _ = annex.run(|_| async move { servers.drain().await }, || {});
        }
    }
}

fn allows_descriptors(count: u64) -> bool {
    getrlimit(Resource::Nofile).current.is_none_or(|limit| limit >= count)
}

fn open_annex() -> Option<Annex> {
    // SAFETY: neither handler unwinds, and the library is never unloaded.
    unsafe {
        libc::pthread_atfork(None, None, Some(abandon));
        libc::atexit(at_exit);
    }
    Annex::open()
}

extern "C" fn abandon() {
    CURRENT.store(ptr::null_mut(), SeqCst);
}

extern "C" fn leave(kept: *mut c_void) {
    if let Some(process) = Process::if_ours(kept.cast())
        && process.keepers.fetch_sub(1, SeqCst) == 1
    {
        uncancelled(|| process.close());
    }
}

extern "C" fn at_exit() {
    if let Some(process) = Process::if_ours(CURRENT.swap(ptr::null_mut(), SeqCst)) {
        process.drain();
    }
}
