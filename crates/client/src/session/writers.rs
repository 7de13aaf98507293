//! This client's writers, and whether each may still change its file: see [`protocol::namespace::BeginWriting`].
//!
//! `State::stood_at` is the last position in the service's history at which the lease is known to have stood. A writer
//! that is not fenced may use any token up to there. So that position rises under a new lease only after every writer has
//! been resumed or fenced.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::Mutex;
use protocol::history::Era;
use protocol::namespace::{BeginWriting, Hold, LeaseId, Refusal, ResumeWriting};
use protocol::{FencingToken, FileId};

use super::keepalive::MAX_HOLDS;
use super::{Descriptor, Handle, Reservation, Session, State};
use crate::{Error, MetaLink, Result};

/// The write descriptors of one file, as the service knows them.
pub(super) struct Writer {
    name: Hold,
    descriptors: BTreeSet<Descriptor>,
    standing: Arc<Standing>,
}

/// Whether a writer has been fenced. Its descriptors keep this after the file has got a new writer.
#[derive(Default)]
pub(super) struct Standing {
    is_fenced: AtomicBool,
    /// The parts of the service's history that a restore has forgotten since the writer's lease last stood. Only the
    /// storage servers know of a token from there.
    forgotten: Mutex<Vec<Range<FencingToken>>>,
}

impl Writer {
    fn is_live(&self) -> bool {
        !self.standing.is_fenced.load(SeqCst)
    }
}

impl Standing {
    /// Fails if the writer has been fenced, or if this token of its file shows so.
    pub fn check(&self, token: FencingToken) -> Result<()> {
        if token > FencingToken::default() && self.forgotten.lock().iter().any(|part| part.contains(&token)) {
            self.is_fenced.store(true, SeqCst);
        }
        if self.is_fenced.load(SeqCst) { Err(Error::Fenced) } else { Ok(()) }
    }
}

impl State {
    /// The file's writer, unless it has none or that has been fenced.
    fn live_writer(&mut self, file: FileId) -> Option<&mut Writer> {
        self.files.get_mut(&file)?.writer.as_mut().filter(|writer| writer.is_live())
    }
}

impl Session {
    /// Takes note that `lease` stood at a position in the service's history.
    pub(super) fn note_stood(&self, state: &mut State, lease: LeaseId, position: FencingToken) {
        if state.lease == Some(lease) && position > state.stood_at {
            state.stood_at = position;
            self.lease_news.notify_waiters();
        }
    }

    /// Waits until a lease of this client is known to have stood since `token` was given out.
    pub(super) async fn outlast_token(&self, token: FencingToken) {
        self.until(|state| {
            if state.stood_at >= token {
                return Some(());
            }
            self.confirmation_due.notify_one();
            None
        })
        .await
    }

    /// Moves the writers to a new lease, before it is put to any other use.
    pub(super) async fn resume_writers(&self, link: &MetaLink, lease: LeaseId) -> Result<()> {
        let (stood_at, writers) = {
            let state = self.state.lock();
            let writers = state.files.iter().filter_map(|(&id, open)| {
                Some((open.writer.as_ref().filter(|writer| writer.is_live())?.name, id))
            });
            (state.stood_at, Vec::from_iter(writers))
        };
        let era_began = FencingToken(Era::of_counter(lease.0).base());
        for page in writers.chunks(MAX_HOLDS) {
            let fenced = link.call(ResumeWriting { lease, stood_at, writers: page.to_vec() }).await??;
            let (fenced, state) = (BTreeSet::from_iter(fenced), &mut *self.state.lock());
            for &(earlier, file) in page {
                let Some(writer) = state.files.get_mut(&file).and_then(|open| open.writer.as_mut()) else {
                    continue;
                };
                writer.name.lease = lease;
                if earlier.lease.0 < era_began.0 {
                    writer.standing.forgotten.lock().push(FencingToken(stood_at.0 + 1)..era_began);
                }
                if fenced.contains(&earlier.id) {
                    tracing::warn!(rare = "writer fenced", %file, "another job has taken over this file; the descriptors that were open here can no longer change it");
                    writer.standing.is_fenced.store(true, SeqCst);
                }
            }
        }
        Ok(())
    }

    /// Takes a descriptor from its writer, and closes that if it was the last.
    pub(super) fn leave_writer(&self, state: &mut State, file: FileId, descriptor: Descriptor) {
        let Some(open) = state.files.get_mut(&file) else { return };
        let is_last =
            |writer: &mut Writer| writer.descriptors.remove(&descriptor) && writer.descriptors.is_empty();
        if let Some(writer) = open.writer.take_if(is_last) {
            self.close_later(state, writer.name.id);
        }
    }
}

impl Handle {
    /// Makes this descriptor one of its file's writer. `registered` is the writer that its open has registered, if any, and
    /// the file's token.
    pub(crate) async fn become_writer<'a>(
        &'a self,
        mut registered: Option<(Reservation<'a>, FencingToken)>,
    ) -> Result<()> {
        let session = &*self.0.watch.session;
        while !self.join_writer(registered.take()) {
            let reservation = session.reserve_hold().await?;
            match session.meta.call(BeginWriting { file: self.id(), writer: reservation.hold }).await? {
                Ok(token) => registered = Some((reservation, token)),
                Err(refusal) => {
                    reservation.refused(&refusal);
                    if refusal != Refusal::Lapsed {
                        return Err(refusal.into());
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns false if the file has no live writer, and none has been registered under the present lease.
    fn join_writer(&self, mut registered: Option<(Reservation, FencingToken)>) -> bool {
        let (watch, file) = (&self.0.watch, self.id());
        let state = &mut *watch.session.state.lock();
        if let Some((reservation, token)) = &mut registered
            && state.lease == Some(reservation.hold.lease)
        {
            watch.session.note_stood(state, reservation.hold.lease, *token);
            self.learn_token(*token);
            // If another open came first, the reservation stays in doubt, and so is closed.
            if state.live_writer(file).is_none()
                && let Some(open) = state.files.get_mut(&file)
            {
                reservation.in_doubt = false;
                let writer =
                    Writer { name: reservation.hold, descriptors: BTreeSet::new(), standing: Arc::default() };
                if let Some(fenced) = open.writer.replace(writer) {
                    watch.session.close_later(state, fenced.name.id);
                }
            }
        }
        let Some(writer) = state.live_writer(file) else { return false };
        writer.descriptors.insert(watch.descriptor);
        watch.standing.get_or_init(|| writer.standing.clone());
        true
    }

    /// Fails if this descriptor has been fenced. The caller must have read the lease first, and send its request under that.
    pub(crate) async fn check_not_fenced(&self) -> Result<()> {
        let watch = &self.0.watch;
        watch.check_token(self.token())?;
        if watch.standing.get().is_some_and(|standing| !standing.forgotten.lock().is_empty()) {
            watch.check_token(self.servers().token(self.id(), self.layout().first_group()).await?)?;
        }
        Ok(())
    }
}
