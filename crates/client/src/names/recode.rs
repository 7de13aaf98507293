//! Copies a file into another erasure code, and has the service swap the copy in: see [`protocol::namespace::BeginRecode`].

use std::ops::Range;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use protocol::namespace::{
    BeginRecode, Body, Changes, FenceWriters, FinishRecode, Recode, Recoding, Refusal, SetTime,
};
use tokio::time::{Instant, sleep};

use super::Client;
use crate::{Error, File, Handle, Result};

/// How many chunks of one file are on their way at once.
const CHUNKS_AT_ONCE: usize = 4;
/// A block of this size that holds only zeros is left as a hole.
const BLOCK: usize = 64 << 10;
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
        // An open of the original would cancel the swap, and reading needs none.
        let source = self.file(order.id, contents).await?;
        let attributes = self.measured(original).await?;

        // This fails if a lost write may have made the file longer. The copy would pass its size off as certain.
        source.read(attributes.size, 1).await?;
        target.extend(attributes.size).await?;
        let spans = target.layout().pieces(0..attributes.size).map(|piece| piece.in_file());
        let copy_one = |span: Range<u64>| async {
            let length = span.end - span.start;
            copy_span(&source, &target, span).await.map(|()| progress(length))
        };
        stream::iter(spans).map(Ok).try_for_each_concurrent(CHUNKS_AT_ONCE, copy_one).await?;
        target.sync().await?;

        self.set_attributes(
            copy,
            Changes { mtime: Some(SetTime::At(attributes.mtime)), ..Changes::default() },
        )
        .await?;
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

async fn copy_span(source: &File, target: &Handle, span: Range<u64>) -> Result<()> {
    let bytes = source.read(span.start, (span.end - span.start) as usize).await?;
    let are_holes = Vec::from_iter(bytes.chunks(BLOCK).map(|block| block.iter().all(|&byte| byte == 0)));
    let mut start = 0;
    for run in are_holes.chunk_by(|one, next| one == next) {
        let end = bytes.len().min(start + run.len() * BLOCK);
        if !run[0] {
            target.write_all(span.start + start as u64, &bytes[start..end]).await?;
        }
        start = end;
    }
    Ok(())
}
