//! Reading fragments from the disk. Nothing leaves here that fails its checksum.

use std::ops::Range;

use bytes::Bytes;
use protocol::{GroupId, Header, Sabotage, sabotaged};
use vault::Blob;

use crate::book::{self, Tenure};
use crate::server::Server;

impl Server {
    /// Blocks of this server's fragment of a record, whether it is a member of the group or a former.
    pub(crate) async fn read_fragment(
        &self,
        tenure: Tenure,
        header: &Header,
        blocks: Range<u32>,
    ) -> Option<Bytes> {
        let fragment = book::entry(&self.vault.lock(), tenure, header).ok()??.fragment?;
        self.read_blocks(tenure, header, fragment, blocks).await
    }

    /// A fragment that cannot be read, or has rotted, is given up and left to healing.
    pub(crate) async fn read_blocks(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Option<Bytes> {
        let turn = self.disk_reads.acquire().await;
        let read =
            self.vault.read_blob(fragment, header.stripe.sealed_range(tenure.seat, blocks.clone())).await;
        drop(turn);
        match read {
            Ok(sealed) if header.stripe.verify(tenure.seat, blocks, &sealed).is_ok() => return Some(sealed),
            Ok(_) if sabotaged(Sabotage::KeepRot) => {}
            Ok(_) | Err(vault::Error::Gone) => self.give_up_fragment(tenure.group, header, fragment),
            Err(error) => tracing::warn!(%error, "cannot read a fragment"),
        }
        None
    }

    fn give_up_fragment(&self, group: GroupId, header: &Header, fragment: Blob) {
        if self.in_group(group, |_, book| book.lose(header, fragment)).is_ok_and(|lost| lost.value) {
            tracing::warn!(rare = "rotten fragment", %group, ?header, "a fragment failed its checksum");
            self.traffic.lock().rotten += 1;
        }
    }
}
