//! What a descriptor does about the claims of other writers, living or dead.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::SeqCst;

use protocol::FencingToken;

use crate::session::Handle;
use crate::{Error, Result};

impl Handle {
    /// For `fsync` and `close`: see [`data::File::end_lost_streams`].
    pub async fn end_lost_streams(&self) -> Result<()> {
        let watch = &self.0.watch;
        let Some(standing) = watch.standing.get().filter(|_| watch.buffer.streams.are_allowed()) else {
            return Ok(());
        };
        self.check_sieved(&(0..=u64::MAX)).await?;
        Box::pin(self.file().end_lost_streams(standing.first_token)).await
    }

    /// For `fsync`. A node that has not changed the file can only be asking about others' writes, as `sync FILE` does. One that
    /// has answers for its own alone, or one rank's sync would end every other rank's stream, and fail in the middle of a rerun.
    pub(in crate::session) async fn close_claims_unless_writing(&self) -> Result<()> {
        let watch = &self.0.watch;
        let has_changed = watch.standing.get().is_some_and(|standing| standing.has_changed.load(SeqCst));
        if has_changed || !watch.buffer.streams.are_allowed() {
            return Ok(());
        }
        Box::pin(self.file().close_claims()).await
    }

    /// The token with which it was opened, if the file may have claims with a lower one.
    fn successors_token(&self) -> Option<FencingToken> {
        let standing = self.0.watch.standing.get().filter(|_| self.0.watch.buffer.streams.are_allowed())?;
        Some(standing.first_token).filter(|&token| token > FencingToken::default())
    }

    /// Whether this descriptor writes over a dead writer's claims. This client must then make its writes itself, and give no
    /// [pass](Self::pass), because [`Self::end_lost_streams`] goes by where they end. A file that was never fenced costs no request.
    pub async fn is_rerun_over_claims(&self) -> Result<bool> {
        let Some(token) = self.successors_token() else { return Ok(false) };
        let look = || Box::pin(self.file().may_have_earlier_claims(token));
        self.0.watch.has_earlier_claims.get_or_try_init(look).await.copied()
    }

    /// Whether this descriptor is a rerun's, and nobody has yet [said](Self::set_may_sieve) whose.
    pub fn is_unknown_successor(&self) -> bool {
        self.successors_token().is_some() && self.0.watch.may_sieve.get().is_none()
    }

    /// Says whether this descriptor's locked reads may be MPI-IO's: see [`Self::read_for_sieving`]. Only the first call counts.
    pub fn set_may_sieve(&self, may_sieve: bool) {
        self.0.watch.may_sieve.get_or_init(|| may_sieve);
    }

    /// Fails if this descriptor has been given zeros for bytes that are still lost, because then it was no sieve, and its program
    /// has a wrong answer. It is for an unlock, `fsync` and `close`.
    pub(in crate::session) async fn check_sieved(&self, within: &RangeInclusive<u64>) -> Result<()> {
        let watch = &self.0.watch;
        let Some(standing) = watch.standing.get() else { return Ok(()) };
        let mut zeroed = watch.read_as_zeros.lock().clone();
        zeroed.retain(|range| range.start <= *within.end() && *within.start() < range.end);
        Box::pin(self.file().check_rewritten(&zeroed, standing.first_token)).await?;
        watch.read_as_zeros.lock().retain(|range| !zeroed.contains(range));
        Ok(())
    }

    /// Repeats a read that has met a lost claim, for MPI-IO's *data sieving*. That write-locks a range, reads it, changes
    /// parts, and writes all of it back. So a rerun could never write over lost bytes unless it read them as zeros.
    ///
    /// A database that locks a record makes the very same calls, and would take the zeros for its data. So only a descriptor that
    /// is [known](Self::set_may_sieve) to be an MPI rank's gets them, and not under a lock to the end of the file.
    pub(in crate::session) async fn read_for_sieving(
        &self,
        offset: u64,
        out: &mut [u8],
        lost: u64,
    ) -> Result<usize> {
        let (watch, bytes) = (&self.0.watch, offset..=offset.saturating_add(out.len() as u64 - 1));
        let is_sieve = watch.may_sieve.get() == Some(&true) && {
            let state = watch.session.state.lock();
            state
                .files
                .get(&watch.id)
                .is_some_and(|open| open.holdings.has_write_lock_on(watch.descriptor, &bytes))
        };
        let standing = watch.standing.get().filter(|_| is_sieve).ok_or(Error::ClaimLost(lost))?;
        let (read, zeroed) = self.file().read_over_lost_claims(offset, out, standing.first_token).await?;
        let noted = &mut *watch.read_as_zeros.lock();
        noted.retain(|range| !zeroed.contains(range));
        noted.extend(zeroed);
        Ok(read)
    }
}
