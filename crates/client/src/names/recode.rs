//! Copies a file into another erasure code, and has the service swap the copy in: see [`protocol::namespace::BeginRecode`].

use std::time::Duration;

use futures::{TryStreamExt, stream};
use layout::Piece;
use protocol::namespace::{
    Access, BeginRecode, Body, Changes, DeclareEmpty, FenceWriters, FinishRecode, Recode, Recoding, Refusal,
    SetTime,
};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::{Error, File, Handle, Result, Sought};

/// How many chunks of one file are on their way at once.
const CHUNKS_AT_ONCE: usize = 4;
/// The service hears of a close a moment after it has returned, so a file counts as open only once it has been so for this long.
const CLOSE_WAIT: Duration = Duration::from_secs(1);

impl Client {
    /// Gives a regular file another code, or a directory another default. Returns whether it copied a file. `progress` is told
    /// each further number of bytes that is done.
    ///
    /// It refuses a file that is open, or is opened or changed meanwhile. Dropping it leaves the file whole, under either code.
    pub async fn recode(&self, order: Recode, progress: impl Fn(u64) + Sync) -> Result<bool> {
        let (original, copy, target) = loop {
            let Some(Recoding { original, copy }) = self.begin_recode(&order).await? else {
                return Ok(false);
            };
            match self.open(copy).await {
                // This node was held up, and the copy has been deleted for want of a name.
                Err(Error::Refused(Refusal::NotFound)) => {}
                opened => break (original, copy, opened?),
            }
        };
        let Body::File(contents) = &original.body else { return Err(Refusal::Invalid.into()) };
        self.check_unspoilt(order.id).await?;
        // An open of the original would cancel the swap, and reading needs none.
        let source = self.file(order.id, contents).await?;
        let attributes = self.measured(original).await?;

        // This fails if a lost write may have made the file longer. The copy would pass its size off as certain.
        source.read(attributes.size, 1).await?;
        target.extend(attributes.size).await?;
        let (source, size) = (&source, attributes.size);
        let pieces = stream::try_unfold(0, |offset| async move {
            Ok(next_piece(source, offset, size).await?.map(|piece| (piece.clone(), piece.in_file().end)))
        });
        let copy_one = |piece: Piece| {
            let (target, progress) = (&target, &progress);
            async move { copy_piece(source, target, &piece).await.map(|()| progress(piece.range.len() as u64)) }
        };
        pieces.try_for_each_concurrent(CHUNKS_AT_ONCE, copy_one).await?;
        target.sync().await?;
        if size == 0 {
            self.ask(DeclareEmpty(copy)).await?;
        }

        self.set_attributes(
            copy,
            Changes { mtime: Some(SetTime::At(attributes.mtime)), ..Changes::default() },
        )
        .await?;
        // Another descriptor on this node could join this writer unasked, and so not wait for the original's tombstone.
        let _held = self.open_for(copy, Access::READ).await?;
        drop(target);
        self.ask(FinishRecode { copy, names: order.names }).await.map(|()| true)
    }

    async fn begin_recode(&self, order: &Recode) -> Result<Option<Recoding>> {
        let began = Instant::now();
        loop {
            match self.ask(BeginRecode(order.clone())).await {
                Err(Error::Refused(Refusal::InUse)) if began.elapsed() < CLOSE_WAIT => {
                    sleep(CLOSE_WAIT / 5).await
                }
                Err(Error::Refused(Refusal::Unfenced)) => self.meta().call(FenceWriters(order.id)).await??,
                outcome => return outcome,
            }
        }
    }
}

/// The first piece at or after `offset` that may have data, unless the rest is a hole.
async fn next_piece(source: &File, offset: u64, size: u64) -> Result<Option<Piece>> {
    let start = source.seek(Sought::Data, offset..size).await?;
    Ok(source.layout().pieces(start..size).next())
}

/// Writes exactly the bytes that the original stores, so that the copy counts the same against quotas.
async fn copy_piece(source: &File, target: &Handle, piece: &Piece) -> Result<()> {
    let ((bytes, holes), span) = (source.read_with_holes(piece).await?, piece.in_file());
    let mut start = span.start;
    for hole in holes.into_iter().chain(std::iter::once(span.end..span.end)) {
        if start < hole.start {
            let data = &bytes[(start - span.start) as usize..(hole.start - span.start) as usize];
            target.write_all(start, data).await?;
        }
        start = hole.end;
    }
    Ok(())
}
