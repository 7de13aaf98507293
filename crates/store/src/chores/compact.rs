//! Compacts wasteful chunks, one at a time.

use std::sync::Arc;

use protocol::store::Priority;
use protocol::{FileId, WriterId};
use tokio::time::sleep;

use crate::book::{self, ChunkKey, Result};
use crate::server::Server;

const PAGE: usize = 256;

pub(super) async fn run(server: Arc<Server>) {
    loop {
        sleep(server.config.tuning.compact_after).await;
        match pass(&server).await {
            Ok(0) => server.untidy.notified().await,
            Ok(_) => {}
            Err(_) => return,
        }
    }
}

/// Looks at each untidy chunk once, and returns how many there were.
async fn pass(server: &Server) -> Result<usize> {
    let (mut after, mut count) = (None, 0);
    loop {
        let page = book::untidy_chunks(&server.vault.lock(), after, PAGE)?;
        let Some(&last) = page.last() else { return Ok(count) };
        (after, count) = (Some(last), count + page.len());
        for chunk in page {
            compact(server, chunk).await;
        }
    }
}

async fn compact(server: &Server, chunk: ChunkKey) -> Option<()> {
    let ((tenure, file), _) = chunk;
    let writer = WriterId(server.host.random());
    let planned = server.in_group(tenure.group, |member, book| {
        // The record would count for nothing until every member had it.
        let is_whole = member.tenure == tenure && member.term.silent.is_empty();
        if is_whole { book.plan_compaction(chunk, writer) } else { Ok(None) }
    });
    let (piece, floor) = planned.ok()?.value?;
    if server.vault.space().free < piece.range.len() as u64 {
        return None;
    }
    server.pace.admit(Priority::Background, 2 * piece.range.len()).await;
    if server.peers.compact(FileId(file), &piece, floor).await {
        tracing::debug!(rare = "compaction", file, ?piece, ?floor);
        server.traffic.lock().compactions += 1;
    }
    Some(())
}
