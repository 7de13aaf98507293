//! What a descriptor does about the claims of other writers, living or dead.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use data::{EarlierStream, File};
use protocol::{FencingToken, Sabotage, sabotaged};

use super::rewritten::Rewritten;
use crate::Result;
use crate::session::Handle;
use crate::session::writers::Standing;

/// The file's token when this writer began, if the file may have claims with a lower one.
fn successors_token(standing: &Standing) -> Option<FencingToken> {
    let token =
        if sabotaged(Sabotage::ReleaseForNeighbour) { FencingToken(u64::MAX) } else { standing.first_token };
    Some(token).filter(|&token| token > FencingToken::default())
}

/// Only a node's first call asks the servers, and none does if the file was never fenced.
async fn earlier_streams<'a>(standing: &'a Standing, file: &File) -> Result<&'a [EarlierStream]> {
    let Some(token) = successors_token(standing) else { return Ok(&[]) };
    Ok(standing.earlier_streams.get_or_try_init(|| Box::pin(file.earlier_streams(token))).await?)
}

impl Handle {
    /// For `fsync` and `close`: see [`data::File::end_lost_streams`].
    pub async fn end_lost_streams(&self) -> Result<()> {
        let written = self.0.watch.rewritten.lock().as_ref().map(Rewritten::all);
        let Some((standing, written)) = self.standing_if_successor().zip(written) else { return Ok(()) };
        let streams = earlier_streams(standing, self.file()).await?;
        Box::pin(self.file().end_lost_streams(streams, &written)).await
    }

    /// Call it for each write, by whatever way that goes.
    pub(in crate::session) fn note_write(&self, offset: u64, length: usize) {
        let Some(standing) = self.standing_if_successor().filter(|_| length > 0) else { return };
        let (call, rewritten) =
            (offset..offset.saturating_add(length as u64), &mut *self.0.watch.rewritten.lock());
        if let Some(rewritten) = rewritten {
            return rewritten.note(call);
        }
        *rewritten = Some(Rewritten::new(call));
        // The servers' answers list the rerun's own claims too, so it is cheapest to ask before there are many.
        let (standing, file) = (standing.clone(), self.file().without_descriptor());
        self.0.watch.session.host.detach(async move {
            if let Err(error) = earlier_streams(&standing, &file).await {
                tracing::debug!(%error, file = %file.id(), "the next sync will look for dead streams again");
            }
        });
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

    fn standing_if_successor(&self) -> Option<&Arc<Standing>> {
        let standing = self.0.watch.standing.get().filter(|_| self.0.watch.buffer.streams.are_allowed());
        standing.filter(|standing| successors_token(standing).is_some())
    }

    /// Whether this descriptor may write over a dead writer's stream. This client must then make its writes itself, and give no
    /// [pass](Self::pass), because [`Self::end_lost_streams`] goes by where they lie.
    pub async fn is_rerun_over_claims(&self) -> Result<bool> {
        let Some(standing) = self.standing_if_successor() else { return Ok(false) };
        Ok(!earlier_streams(standing, self.file()).await?.is_empty())
    }
}
