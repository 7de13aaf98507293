//! What a process keeps from one call to the next: its annex, its links to the servers, and its files' layouts.
//!
//! Nothing is set up before the first call that can use it. A forked child has none of its parent's threads,
//! so it abandons all this where it lies, locks included, and starts afresh.

use std::collections::BTreeMap;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use client::{File, Options, Servers};
use protocol::guest::Right;
use protocol::{FileId, Group};
use transport::Credential;

use crate::annex::Annex;
use crate::descriptor::{Descriptor, Pass};
use crate::window::Window;

/// The idle files that are remembered for each mount.
const MAX_FILES: usize = 64;
/// How long the servers have to answer a process for the first time. It may be in a container, say.
const FIRST_ANSWER: Duration = Duration::from_secs(5);
/// How long it then keeps to the kernel, before it tries again.
const RESPITE: Duration = Duration::from_secs(120);

static CURRENT: AtomicPtr<Process> = AtomicPtr::new(ptr::null_mut());

pub(crate) struct Process {
    id: u32,
    annex: OnceLock<Option<Annex>>,
    stays: Mutex<Vec<Arc<Stay>>>,
}

/// This process as the guest of one mount.
struct Stay {
    credential: Credential,
    servers: Servers,
    visits: Mutex<BTreeMap<FileId, Arc<Visit>>>,
    reach: Mutex<Reach>,
}

/// Whether the servers answer this process.
enum Reach {
    Untried,
    Proven,
    Failed(Instant),
}

/// A file that this process has gone to the servers for.
pub(crate) struct Visit {
    pub(crate) annex: &'static Annex,
    pub(crate) file: File,
    pub(crate) window: Window,
    credential: Credential,
    servers: Servers,
}

impl Process {
    pub(crate) fn current() -> &'static Self {
        loop {
            let seen = CURRENT.load(SeqCst);
            if let Some(process) = Self::if_ours(seen) {
                return process;
            }
            let fresh = Self { id: std::process::id(), annex: OnceLock::new(), stays: Mutex::default() };
            let _ = CURRENT.compare_exchange(seen, Box::leak(Box::new(fresh)), SeqCst, SeqCst);
        }
    }

    /// The id catches a child that was made without `fork`, whose handlers have not run.
    fn if_ours(process: *const Self) -> Option<&'static Self> {
        // SAFETY: `CURRENT` is null, or points to a process that is never freed.
        unsafe { process.as_ref() }.filter(|process| process.id == std::process::id())
    }

    /// The file that a pass is for, ready for a call.
    pub(crate) fn visit(&'static self, descriptor: &Descriptor, pass: Pass) -> Option<Arc<Visit>> {
        let annex = self.annex.get_or_init(open_annex).as_ref()?;
        let stay = self.stay(annex, &pass);
        let visit = stay.visit(annex, descriptor, &pass)?;
        visit.renew(&pass);
        stay.can_reach(&visit).then_some(visit)
    }

    fn stay(&self, annex: &Annex, pass: &Pass) -> Arc<Stay> {
        let mut stays = lock(&self.stays);
        if let Some(stay) = stays.iter().find(|stay| stay.credential == pass.credential) {
            return stay.clone();
        }
        let options = Options { deadline: pass.deadline, ..Options::default() };
        let stay = Arc::new(Stay {
            credential: pass.credential.clone(),
            servers: Servers::new(&annex.host, pass.credential.clone(), options),
            visits: Mutex::default(),
            reach: Mutex::new(Reach::Untried),
        });
        stays.push(stay.clone());
        stay
    }
}

impl Stay {
    fn visit(&self, annex: &'static Annex, descriptor: &Descriptor, pass: &Pass) -> Option<Arc<Visit>> {
        let terms = pass.capability.terms;
        let mut visits = lock(&self.visits);
        if let Some(visit) = visits.get(&terms.file) {
            return Some(visit.clone());
        }
        if visits.len() >= MAX_FILES {
            for (file, _) in visits.extract_if(.., |_, visit| Arc::strong_count(visit) == 1) {
                self.servers.wallet()?.discard(file);
            }
        }
        let layout = descriptor.layout()?;
        let unknown =
            Vec::from_iter(layout.groups.iter().copied().filter(|&group| !self.servers.knows(group)));
        let visit = Arc::new(Visit {
            annex,
            file: File::new(&self.servers, terms.file, layout, terms.generation, pass.after),
            window: Window::new(),
            credential: self.credential.clone(),
            servers: self.servers.clone(),
        });
        visit.learn(descriptor.groups(&unknown)?);
        // Another thread may have put another file under the descriptor's number between the questions.
        let again = descriptor.pass(terms.right).filter(|again| visit.is_for(again));
        again.map(|_| visits.entry(terms.file).or_insert(visit).clone())
    }

    /// A write that has begun here must end here, so this is asked before the first.
    fn can_reach(&self, visit: &Visit) -> bool {
        let mut reach = lock(&self.reach);
        match *reach {
            Reach::Proven => return true,
            Reach::Failed(when) if when.elapsed() < RESPITE => return false,
            Reach::Failed(_) | Reach::Untried => {}
        }
        let file = visit.file.clone();
        let probe = async move { tokio::time::timeout(FIRST_ANSWER, file.measure()).await };
        let answered = matches!(visit.annex.run(|_| probe, || {}), Ok(Ok(Ok(_) | Err(client::Error::Stale))));
        if !answered && matches!(*reach, Reach::Untried) {
            warn("the storage servers do not answer this process, or their clocks are far from this node's");
        }
        *reach = if answered { Reach::Proven } else { Reach::Failed(Instant::now()) };
        answered
    }
}

impl Visit {
    /// Fetches from the mount what a long call needs: a new capability, and news of groups that have moved.
    pub(crate) fn tend(&self, descriptor: &Descriptor, right: Right) {
        let Some(pass) = descriptor.pass(right).filter(|pass| self.is_for(pass)) else { return };
        self.renew(&pass);
        let deserted = self.servers.wallet().into_iter().flat_map(|wallet| wallet.take_deserted());
        self.learn(deserted.filter_map(|group| descriptor.deserted(group)).collect());
    }

    fn is_for(&self, pass: &Pass) -> bool {
        pass.credential == self.credential && pass.capability.terms.file == self.file.id()
    }

    fn renew(&self, pass: &Pass) {
        self.file.learn(pass.capability.terms.generation, pass.after);
        if let Some(wallet) = self.servers.wallet() {
            wallet.keep(pass.capability);
        }
    }

    fn learn(&self, groups: Vec<Group>) {
        if !groups.is_empty() {
            let servers = self.servers.clone();
            let learn = async move { groups.into_iter().for_each(|group| servers.learn(group)) };
            let _ = self.annex.run(|_| learn, || {});
        }
    }
}

fn open_annex() -> Option<Annex> {
    let annex = Annex::open().inspect_err(|error| warn(&format!("cannot start threads of its own: {error}")));
    // SAFETY: neither handler unwinds, and the library is never unloaded.
    unsafe {
        libc::pthread_atfork(None, None, Some(abandon));
        libc::atexit(drain);
    }
    annex.ok()
}

extern "C" fn abandon() {
    CURRENT.store(ptr::null_mut(), SeqCst);
}

/// Every write that has returned is safe without this. It spares the servers some healing.
extern "C" fn drain() {
    let Some(process) = Process::if_ours(CURRENT.swap(ptr::null_mut(), SeqCst)) else { return };
    let (Some(Some(annex)), Ok(stays)) = (process.annex.get(), process.stays.try_lock()) else { return };
    for servers in stays.iter().map(|stay| stay.servers.clone()) {
        let _ = annex.run(|_| async move { servers.drain().await }, || {});
    }
}

fn warn(trouble: &str) {
    let line = format!("stripeline: {trouble}; reads and writes go through the mount instead\n");
    let _ = rustix::io::write(rustix::stdio::stderr(), line.as_bytes());
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
