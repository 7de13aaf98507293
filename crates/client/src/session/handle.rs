//! An open file, and the guard that stops its I/O once a lock taken through it may have gone to someone else.

use std::ops::Deref;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use protocol::guest::{Capability, LIFETIME, Pass, Right, Terms};
use protocol::namespace::{
    Attributes, Body, Changes, Contents, Credentials, Fence, Headrooms, Inode, LeaseId, Refusal, SetTime,
};
use protocol::users::ROOT;
use protocol::{FencingToken, FileId, Timestamp, wire};
use transport::Credential;

use super::writers::Standing;
use super::{Buffer, Change, Descriptor, Granted, OpenFile, Reservation, Sample, Session, State};
use crate::names::Through;
use crate::{Client, File, Movers, Result};
use data::Guard;

/// One descriptor on a regular file. Its reads, writes and sizes go through the file's write buffer, and for the rest
/// it dereferences to the [`File`].
///
/// Dropping the last clone closes it, without waiting, and releases the locks that were taken through it.
#[derive(Clone)]
pub struct Handle(pub(super) Arc<Opened>);

pub(super) struct Opened {
    pub client: Client,
    pub watch: Arc<Watch>,
    file: File,
    /// See [`protocol::namespace::Contents::only_owner`]. It is as of this open.
    only_owner: OnceLock<u32>,
    pub pattern: parking_lot::Mutex<super::read_cache::Pattern>,
    pub watched_chunks: parking_lot::Mutex<super::read_cache::WatchedChunks>,
}

/// Watches over the locks of one descriptor.
pub(super) struct Watch {
    pub session: Arc<Session>,
    pub id: FileId,
    pub descriptor: Descriptor,
    /// Who opened it.
    pub user: u32,
    pub buffer: Arc<Buffer>,
    /// The buffer's losses when it was opened.
    pub opened: Sample,
    /// That of its writer, if it is open for writing.
    pub standing: OnceLock<Arc<Standing>>,
    /// That of its opener's run, if it is open for writing and the opener is in a Slurm job.
    pub run: OnceLock<Arc<super::job_runs::RunStanding>>,
    pub waiting_writes: OnceLock<super::stream::WaitingWrites>,
    /// `None` unless it is a successor's, and has written.
    pub rewritten: parking_lot::Mutex<Option<super::stream::Rewritten>>,
    pub doubted_cuts: parking_lot::Mutex<super::cut_stores::DoubtedCuts>,
}

impl Handle {
    /// The file's inode number.
    pub fn id(&self) -> FileId {
        self.0.watch.id
    }

    /// The file's data path, without the write buffer.
    pub fn file(&self) -> &File {
        &self.0.file
    }

    /// Changes the inode, as `ftruncate` does. Like a write, that fails once this descriptor has lost a lock.
    pub async fn set_attributes(&self, changes: Changes) -> Result<Attributes> {
        self.set_attributes_as(self.0.client.credentials().clone(), changes).await
    }

    /// The same for a user who need not be the one who opened it. The handle must have been opened for writing.
    pub async fn set_attributes_as(&self, user: Credentials, changes: Changes) -> Result<Attributes> {
        let change = self.0.watch.begin_change()?;
        self.0.client.as_user(user).set_under(change, self.id(), changes, Through::Descriptor(self)).await
    }

    /// The same for a truncate that may be nobody's wish. It makes no cut, for even one at the file's end would take an
    /// append that is under way. It fences lapsed writers, sets the time, and makes the other changes.
    ///
    /// The file must have had that size since `movers` was found, and the truncate counts as made back then. But with
    /// [`Movers::Any`] that could be before a write which was over when it began. So such writes are then fenced, and it
    /// fails with [`crate::Error::Overtaken`] unless the file still has that size.
    pub async fn set_attributes_at_same_size(
        &self,
        user: Credentials,
        changes: Changes,
        movers: Movers,
    ) -> Result<Attributes> {
        let session = &self.0.watch.session;
        self.check_not_fenced().await?;
        Box::pin(session.fence_writers(self.id())).await?;
        if movers == Movers::Any {
            let fence = Fence { file: self.id(), groups: self.layout().groups.clone() };
            let fencing = async { Ok(self.0.watch.session.patient.call(fence).await?) };
            self.servers().in_time(Box::pin(fencing)).await?;
        }
        if Some(self.measure().await?.size) != changes.size && movers == Movers::Any {
            tracing::warn!(
                file = %self.id(),
                "refused a truncate, because a failed write may have changed the file's size during the call; repeat it"
            );
            return Err(crate::Error::Overtaken);
        }
        let mtime = changes.mtime.or(Some(SetTime::Now));
        self.set_attributes_as(user, Changes { size: None, mtime, ..changes }).await
    }

    /// Lets one of this node's users go straight to the servers. The caller answers for the right.
    ///
    /// A guest's I/O has no guard. So there is none for a descriptor that holds a lock or has lost one, and none
    /// to write while this client holds any lock on the file, or an exclusive one on any file.
    /// Nor is there any while this client may buffer the file, or the file lacks buffered writes, or may.
    /// Only root and the file's only owner get one to read, and not of a file that the read cache would keep.
    pub fn pass(&self, user: u32, right: Right) -> Option<Pass<Credential>> {
        let Opened { client, watch, file, only_owner, .. } = &*self.0;
        if right == Right::Read && (self.is_wary() || user != ROOT && only_owner.get() != Some(&user)) {
            return None;
        }
        if right == Right::Read && self.is_kept_when_read() {
            return None;
        }
        // The token and the generation are read after this, so that they are no older than its announcement.
        let (width, cut) = file.announced_width();
        let (token, era) = (file.token(), file.era()?);
        if right == Right::Write {
            // Until then a restore may have fenced the writer unawares.
            (watch.session.state.lock().stood_at.0 >= era.base()).then_some(())?;
            watch.check_token(token).ok()?;
            watch.run.get().is_none_or(|run| run.is_allowed(token)).then_some(())?;
        }
        let is_allowed =
            || watch.allows_guests(right) && watch.buffer.is_empty() && !watch.buffer.is_spoilt();
        let (key, patron) = client.patron().filter(|_| is_allowed())?;
        if right == Right::Write {
            watch.buffer.stop_tracking_size();
            file.note_guest();
            watch.note_change();
        }
        let (generation, after) = file.learnt();
        let expires = Timestamp(client.host().wall_nanos().saturating_add(LIFETIME.as_nanos() as u64));
        let grant = {
            let state = &mut *watch.session.state.lock();
            let lease = watch.session.lease_vouched_within(state, LIFETIME)?;
            state.grants.issue(lease, watch.descriptor, expires)?
        };
        let placement = file.layout().into();
        let terms =
            Terms { file: file.id(), right, user, placement, width, cut, generation, token, grant, expires };
        let credential = key.delegate(user, &wire::encode(&patron));
        let claim = credential.claim()?;
        let capability = Capability { signature: key.mac(Terms::CONTEXT, &terms.for_guest(claim)), terms };
        let deadline = client.servers().options().deadline;
        Some(Pass { credential, capability, after, era, deadline })
    }

    /// Whether sequential reads would be fetched ahead in large blocks, even if all the file's descriptors made some.
    pub fn reads_far_ahead(&self) -> bool {
        let descriptors =
            self.0.watch.session.state.lock().files.get(&self.id()).map(|open| open.descriptors.len());
        self.servers().options().read_ahead_after.is_some()
            && descriptors.is_some_and(data::ReadAhead::has_room_for)
    }

    /// Whether this client has lost, or never had, the lease on [`protocol::namespace::Subject::Unwritten`].
    pub fn is_written_elsewhere(&self) -> bool {
        self.0.watch.session.state.lock().files.get(&self.id()).is_some_and(|open| open.is_written_elsewhere)
    }

    /// Takes note of the inode by which this open was judged.
    pub(crate) fn note_inode(&self, inode: &Inode) {
        self.0.watch.session.note_times(super::atimes::known_times(inode));
        // A cached inode can be older than the loss, so it may only raise the doubt.
        if matches!(inode.body, Body::File(Contents { may_lack_writes: true, .. })) {
            self.note_losses(inode);
        }
        if matches!(inode.body, Body::File(Contents { takes_claims: true, .. })) {
            self.0.watch.buffer.streams.allow(self.file());
        }
        if let Body::File(Contents { only_owner: Some(owner), .. }) = inode.body {
            self.0.only_owner.get_or_init(|| owner);
        }
    }

    /// Another descriptor on a file that the client has open already.
    pub(crate) fn reopen(client: &Client, id: FileId) -> Option<Self> {
        let added = client.session().state.lock().add_descriptor(id);
        added.map(|added| Self::new(client, id, added))
    }

    /// A descriptor on a file that the service has just opened, unless the lease has changed meanwhile.
    pub(crate) fn adopt(
        client: &Client,
        mut reservation: Reservation,
        id: FileId,
        file: File,
        granted: Option<Granted>,
        writer: Option<(FencingToken, Attributes, Headrooms)>,
    ) -> Option<Self> {
        let mut state = client.session().state.lock();
        if state.lease != Some(reservation.hold.lease) {
            return None;
        }
        // If another open came first, the reservation stays in doubt, and so its hold is closed.
        let State { files, spoilt, .. } = &mut *state;
        files.entry(id).or_insert_with(|| {
            reservation.in_doubt = false;
            OpenFile {
                declared: Default::default(),
                hold: reservation.hold.id,
                file,
                descriptors: Default::default(),
                holdings: Default::default(),
                buffer: spoilt.get_mut(&id).map_or_else(Arc::default, |buffer| {
                    *buffer = buffer.reopen();
                    buffer.clone()
                }),
                permit: None,
                writer: None,
                has_had_writer: false,
                is_written_elsewhere: false,
                may_lack_writes: false,
                times: None,
                has_taken_over: false,
                last_truncate: None,
            }
        });
        if !reservation.in_doubt {
            state.bypass_new_buffer(id);
        }
        if let Some(writer) = writer.filter(|_| !reservation.in_doubt) {
            client.session().add_writer(&mut state, id, reservation.hold, writer);
        }
        if let Some(granted) = granted.filter(|_| !reservation.in_doubt) {
            client.session().begin_permit(&mut state, id, granted);
        }
        state.add_descriptor(id).map(|added| Self::new(client, id, added))
    }

    fn new(client: &Client, id: FileId, (descriptor, file, buffer): (Descriptor, File, Arc<Buffer>)) -> Self {
        let user = client.credentials().uid;
        let (session, opened) = (client.session().clone(), buffer.losses(|losses| losses.sample()));
        let (standing, run, rewritten, doubted_cuts) = Default::default();
        let watch = Arc::new(Watch {
            session,
            id,
            descriptor,
            user,
            buffer,
            opened,
            standing,
            run,
            waiting_writes: OnceLock::new(),
            rewritten,
            doubted_cuts,
        });
        let file = file.guarded(watch.clone()).for_user(user);
        let (only_owner, pattern, watched_chunks) = Default::default();
        Self(Arc::new(Opened { client: client.clone(), file, watch, only_owner, pattern, watched_chunks }))
    }
}

impl Client {
    /// Sets [`Handle::is_written_elsewhere`], if the file is open.
    pub fn set_written_elsewhere(&self, file: FileId, is_written: bool) {
        self.session()
            .state
            .lock()
            .files
            .entry(file)
            .and_modify(|open| open.is_written_elsewhere = is_written);
    }
}

impl Deref for Handle {
    type Target = File;

    fn deref(&self) -> &File {
        self.file()
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.watch.buffer.gatherer.forget(&self.watch);
        let Watch { session, id, descriptor, .. } = &*self.watch;
        let state = &mut *session.state.lock();
        session.end_grant(state, *descriptor);
        let Some(open) = state.files.get_mut(id) else { return };
        open.descriptors.remove(descriptor);
        open.permit.iter_mut().for_each(|permit| permit.close(*descriptor));
        if open.holdings.close(*descriptor) {
            session.see_off(state, *id);
            session.declare_later(state, *id);
        }
        state.forget_evictions(*id, *descriptor);
        session.leave_writer(state, *id, *descriptor);
        session.review_permit(state, *id);
    }
}

impl Watch {
    /// See [`Standing::check`].
    pub fn check_token(&self, token: FencingToken) -> Result<()> {
        self.run.get().map_or(Ok(()), |run| run.check())?;
        self.standing.get().map_or(Ok(()), |standing| standing.check(token))
    }

    /// Whether a process may go straight to the servers, where nothing would stop it once a lock has passed on.
    fn allows_guests(&self, right: Right) -> bool {
        let mut state = self.session.state.lock();
        if right == Right::Write && state.lease_guarding(self.user, self.id) != Ok(None) {
            return false;
        }
        let Some(OpenFile { holdings, permit, .. }) = state.files.get_mut(&self.id) else { return true };
        let locks_allow = match right {
            Right::Read => !holdings.is_lost(self.descriptor) && !holdings.is_locked_through(self.descriptor),
            Right::Write => holdings.covers_change(Some(self.descriptor)) == Ok(false),
        };
        locks_allow && permit.as_mut().is_none_or(|permit| permit.admit_guest())
    }

    /// The lease under which this descriptor holds a lock, if it holds any. It fails once one has been lost.
    pub fn lease_of_locks(&self) -> Result<Option<LeaseId>> {
        let state = self.session.state.lock();
        let Some(OpenFile { holdings, .. }) = state.files.get(&self.id) else { return Ok(None) };
        if holdings.is_lost(self.descriptor) {
            return Err(Refusal::Lapsed.into());
        }
        Ok(state.lease.filter(|_| holdings.is_locked_through(self.descriptor)))
    }

    /// Begins a call that changes the file. `None` if it is under no lock.
    pub fn begin_change(&self) -> Result<Option<Change>> {
        if self.standing.get().is_some_and(|standing| standing.has_ended.load(SeqCst)) {
            return Err(crate::Error::Stale);
        }
        let change = self.session.begin_change_through(self.id, Some(self));
        if matches!(change, Err(crate::Error::Refused(Refusal::LockLost))) {
            self.session.note_stopped(self.user);
        }
        let change = change?;
        self.check_token(FencingToken::default())?;
        self.note_change();
        Ok(change)
    }
}

impl Guard for Watch {
    fn begin_change(&self) -> Result<Option<data::Change>> {
        Ok(Watch::begin_change(self)?.map(Into::into))
    }

    fn admit_token(&self, token: FencingToken) -> BoxFuture<'_, Result<()>> {
        Box::pin(async move {
            self.check_token(token)?;
            self.session.outlast_token(token).await;
            if let Some(run) = self.run.get() {
                run.admit_token(&self.session, self.id, token).await?;
            }
            self.check_token(token)
        })
    }

    fn admit_read(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async {
            while !self.has_lost_lock().await? {
                let Some(lease) = self.lease_of_locks()? else { return Ok(()) };
                if self.session.in_time(self.session.lease_stands(lease)).await? {
                    return Ok(());
                }
            }
            Err(Refusal::Lapsed.into())
        })
    }
}
