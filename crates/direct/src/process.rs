//! What a process keeps from one call to the next: its annex, and its stay with each mount.
//!
//! Nothing is set up before the first call that can use it. A forked child has none of its parent's threads,
//! so it abandons all this where it lies, locks included, and starts afresh.

use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};

use crate::annex::Annex;
use crate::descriptor::{Descriptor, Pass};
use crate::stay::{Stay, Visit};
use crate::{lock, warn};

static CURRENT: AtomicPtr<Process> = AtomicPtr::new(ptr::null_mut());

pub(crate) struct Process {
    id: u32,
    annex: OnceLock<Option<Annex>>,
    stays: Mutex<Vec<Arc<Stay>>>,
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
        self.stay(annex, &pass).visit(descriptor, &pass)
    }

    fn stay(&self, annex: &'static Annex, pass: &Pass) -> Arc<Stay> {
        let mut stays = lock(&self.stays);
        if let Some(stay) = stays.iter().find(|stay| stay.credential == pass.credential) {
            return stay.clone();
        }
        let stay = Arc::new(Stay::new(annex, pass));
        stays.push(stay.clone());
        stay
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
