//! A process as the guest of one mount: its links to the servers, and the files that it has visited.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use client::{File, LayoutCheck, Options, Servers};
use protocol::guest::{Obstacle, Question, Right};
use protocol::{FileId, Group};
use rustix::io::Errno;
use transport::Credential;

use crate::deputy::Caller;
use crate::descriptor::{Descriptor, Pass};
use crate::lock;
use crate::mount_liveness::Tether;
use crate::runtime::Annex;
use crate::tally::Tally;
use crate::window::Window;

/// The idle files that are remembered for each mount.
const MAX_FILES: usize = 64;
/// How long the servers have to answer a process for the first time. It may be in a container, say.
const FIRST_ANSWER: Duration = Duration::from_secs(5);
/// How long it then keeps to the kernel, before it tries again.
const RESPITE: Duration = Duration::from_secs(120);

pub(crate) struct MountSession {
    annex: &'static Annex,
    pub(crate) credential: Credential,
    pub(crate) servers: Servers,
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
    pub(crate) tally: Tally,
    credential: Credential,
    pub(crate) servers: Servers,
}

impl MountSession {
    pub(crate) fn new(annex: &'static Annex, pass: &Pass) -> Self {
        let options = Options { deadline: pass.deadline, ..Options::default() };
        Self {
            annex,
            credential: pass.credential.clone(),
            servers: Servers::new(annex.host(), pass.credential.clone(), options),
            visits: Mutex::default(),
            reach: Mutex::new(Reach::Untried),
        }
    }

    /// The file that a pass is for.
    pub(crate) fn visit(&self, descriptor: &Descriptor, pass: &Pass) -> Option<Arc<Visit>> {
        let visit = self.find_or_begin(descriptor, pass)?;
        visit.renew(pass);
        Some(visit)
    }

    fn find_or_begin(&self, descriptor: &Descriptor, pass: &Pass) -> Option<Arc<Visit>> {
        let terms = &pass.capability.terms;
        let mut visits = lock(&self.visits);
        if let Some(visit) = visits.get(&terms.file).filter(|visit| visit.file.era() == Some(pass.era)) {
            return Some(visit.clone());
        }
        if visits.len() >= MAX_FILES {
            for (file, _) in visits.extract_if(.., |_, visit| Arc::strong_count(visit) == 1) {
                self.servers.cap_cache()?.discard(file);
            }
        }
        let layout = descriptor.layout()?;
        let unknown =
            Vec::from_iter(layout.groups.iter().copied().filter(|&group| !self.servers.knows(group)));
        let visit = Arc::new(Visit {
            annex: self.annex,
            file: File::new(
                &self.servers,
                terms.file,
                layout,
                LayoutCheck::valid_in(pass.era),
                terms.generation,
                pass.after,
            )
            .for_user(terms.user),
            window: Window::new(),
            tally: Tally::default(),
            credential: self.credential.clone(),
            servers: self.servers.clone(),
        });
        visit.learn(descriptor.groups(&unknown)?);
        Some(visits.entry(terms.file).insert_entry(visit).get().clone())
    }

    /// A write that has begun here must end here, so this is asked before the first.
    pub(crate) fn can_reach(&self, descriptor: &Descriptor, visit: &Visit) -> bool {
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
            descriptor.tell(&Question::Hindered(Obstacle::Unanswered));
        }
        *reach = if answered { Reach::Proven } else { Reach::Failed(Instant::now()) };
        answered
    }
}

impl Visit {
    /// Fetches from the mount what a long call needs: a new capability, and news of groups that have moved.
    pub(crate) fn tend(&self, descriptor: &Descriptor, right: Right, tether: &Tether) {
        // The capability comes first, because the last one may have expired while the process was stopped.
        tether.ask(|| {
            descriptor
                .try_pass(right)
                .and_then(|pass| self.is_for(&pass).then(|| self.renew(&pass)).ok_or(Errno::ACCESS))
        });
        let deserted = self.servers.cap_cache().into_iter().flat_map(|cap_cache| cap_cache.take_deserted());
        self.learn(deserted.filter_map(|group| descriptor.deserted(group)).collect());
        descriptor.report(&self.tally);
    }

    /// Gets a capability that is good as far as `end`. Returns whether the mount gave one: it does
    /// not if a lock has been taken since the call began.
    pub(crate) fn widen(&self, descriptor: &Descriptor, caller: &Caller, end: u64) -> io::Result<bool> {
        match descriptor.widen(end) {
            // The mount has given up for a signal that the program itself keeps blocked.
            Err(error) if error.kind() == io::ErrorKind::Interrupted && !caller.is_end_due() => {
                return Ok(false);
            }
            widened => widened?,
        }
        let pass = descriptor.pass(Right::Write).filter(|pass| {
            self.is_for(pass) && pass.capability.terms.width >= self.file.layout().width_for(end)
        });
        Ok(pass.map(|pass| self.renew(&pass)).is_some())
    }

    fn is_for(&self, pass: &Pass) -> bool {
        pass.credential == self.credential && pass.capability.terms.file == self.file.id()
    }

    fn renew(&self, pass: &Pass) {
        self.file.learn(pass.capability.terms.generation, pass.after);
        self.file.learn_token(pass.capability.terms.token);
        self.file.learn_width(pass.capability.terms.width, pass.capability.terms.cut);
        if let Some(cap_cache) = self.servers.cap_cache() {
            cap_cache.keep(pass.capability.clone());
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
