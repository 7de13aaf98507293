//! Reading fragments from the disk. No byte leaves here from a block that fails its checksum.
//!
//! A block is bad if it fails its checksum or the disk cannot read it. Whoever meets one has its fragment marked as
//! damaged, which starts healing. Until the healed copy is stored, the fragment's other blocks are still served.

use std::ops::Range;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use protocol::store::{Answer, Found, Refusal};
use protocol::{Header, Sabotage, Sighting, sabotaged};
use vault::Blob;

use crate::book::{self, Blocks, Tenure};
use crate::server::{Server, refusal};
use crate::shares::Share;

/// How many disk reads one lookup makes at a time.
const READS: usize = 16;
/// A disk read takes about as long as writing this many bytes.
pub(crate) const READ_COST_MIN: usize = 128 << 10;

/// Why blocks of a fragment could not be had.
enum ReadError {
    /// The disk gave these bytes, and some fail their checksums.
    Checksum(Bytes),
    /// The disk gave an error.
    Unreadable(vault::Error),
    /// The trouble is the server's, and says nothing about the fragment.
    Unavailable,
}

impl Server {
    /// Reads the `wanted` blocks, and lists in [`Found::sent`] those that are sound. Returns their bytes. Blocks that lie
    /// end to end on disk, as [`crate::packing`] leaves them, take one disk read together.
    pub(crate) async fn read_for_lookup(
        &self,
        share: &Share,
        tenure: Tenure,
        found: &mut Found,
        mut wanted: Vec<Blocks>,
    ) -> Vec<Bytes> {
        wanted.sort_unstable_by_key(|blocks| blocks.place);
        let runs: Vec<_> = wanted.chunk_by(|one, next| one.place.joined(next.place).is_some()).collect();
        let mut bulk = Vec::new();
        for runs in runs.chunks(READS) {
            let reads = runs.iter().map(|run| self.read_run(share, tenure, &found.records, run));
            for (parts, sealed) in join_all(reads).await.into_iter().flatten() {
                found.sent.extend(parts.iter().map(|part| (part.index as u32, part.blocks.clone())));
                bulk.push(sealed);
            }
        }
        bulk
    }

    /// The sound stretches of a run of adjacent blocks, each with its bytes.
    async fn read_run<'a>(
        &self,
        share: &Share,
        tenure: Tenure,
        records: &[Sighting],
        run: &'a [Blocks],
    ) -> Vec<(&'a [Blocks], Bytes)> {
        let bytes: usize = run.iter().map(|part| part.place.len()).sum();
        let _disk_permit = share.await_disk(bytes.max(READ_COST_MIN)).await;
        if run.len() > 1
            && let Some(sealed) = self.read_run_if_sound(tenure, records, run).await
        {
            return vec![(run, sealed)];
        }
        // Reading each part by itself finds those that are damaged.
        let mut sound = Vec::new();
        for part in run {
            let read =
                self.read_blocks(tenure, &records[part.index].header, part.fragment, part.blocks.clone());
            sound.extend(read.await.map(|sealed| (std::slice::from_ref(part), sealed)));
        }
        sound
    }

    async fn read_run_if_sound(&self, tenure: Tenure, records: &[Sighting], run: &[Blocks]) -> Option<Bytes> {
        let place = run[1..].iter().try_fold(run[0].place, |place, part| place.joined(part.place))?;
        let sealed = self.read_from_disk(place).await.ok()?;
        let mut rest = &sealed[..];
        for Blocks { index, blocks, place, .. } in run {
            let part = rest.split_off(..place.len())?;
            records[*index].header.stripe.verify(tenure.seat, blocks.clone(), part).ok()?;
        }
        Some(sealed)
    }

    async fn read_from_disk(&self, place: Blob) -> Result<Bytes, vault::Error> {
        let _turn = self.disk_reads.acquire().await;
        self.vault.read_blob(place, 0..place.len()).await
    }

    /// Blocks of this server's fragment of a record, whether it is a member of the group or a former.
    pub(crate) async fn read_fragment(
        &self,
        tenure: Tenure,
        header: &Header,
        blocks: Range<u32>,
    ) -> Option<Bytes> {
        let fragment = book::entry(&self.vault.lock(), tenure, header).map_err(refusal).ok()??.fragment?;
        self.read_blocks(tenure, header, fragment, blocks).await
    }

    /// The blocks, if all of them are sound.
    pub(crate) async fn read_blocks(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Option<Bytes> {
        self.read_and_report(tenure, header, fragment, blocks).await.ok()
    }

    /// The blocks, with zeros in place of the bad ones. [`Refusal::Missing`] means that all are bad. A successor takes
    /// that as proof of a loss, so a trouble that may pass gets another refusal.
    pub(crate) async fn read_sound_part(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Answer<Bytes> {
        let mut sealed = match self.read_and_report(tenure, header, fragment, blocks.clone()).await {
            Ok(sealed) => return Ok(sealed),
            Err(ReadError::Checksum(sealed)) => sealed.to_vec(),
            Err(ReadError::Unreadable(_)) => self.read_singly(tenure, header, fragment, blocks.clone()).await,
            Err(ReadError::Unavailable) => return Err(Refusal::NotReady),
        };
        let sound = header.stripe.blank_damaged_blocks(tenure.seat, blocks, &mut sealed);
        if sound > 0 { Ok(sealed.into()) } else { Err(Refusal::Missing) }
    }

    /// One bad sector fails a whole read, so this reads each block by itself. Bisecting would take fewer reads, but
    /// more of them would touch the bad sector, and a drive may spend seconds on each of those.
    async fn read_singly(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Vec<u8> {
        let (stripe, mut sealed) = (&header.stripe, Vec::new());
        for block in blocks.start..blocks.end.min(stripe.all_blocks(tenure.seat).end) {
            let end = sealed.len() + stripe.sealed_range(tenure.seat, block..block + 1).len();
            sealed.extend(
                self.read_verified(tenure, header, fragment, block..block + 1).await.unwrap_or_default(),
            );
            sealed.resize(end, 0);
        }
        sealed
    }

    async fn read_and_report(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Result<Bytes, ReadError> {
        let read = self.read_verified(tenure, header, fragment, blocks).await;
        match &read {
            Ok(_) | Err(ReadError::Unavailable) => {}
            Err(_) if sabotaged(Sabotage::KeepRot) => {}
            Err(ReadError::Checksum(_)) => self.report_damage(tenure, header, fragment, None),
            Err(ReadError::Unreadable(error)) => self.report_damage(tenure, header, fragment, Some(error)),
        }
        read
    }

    async fn read_verified(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Result<Bytes, ReadError> {
        let place = fragment.slice(header.stripe.sealed_range(tenure.seat, blocks.clone()));
        match self.read_from_disk(place).await {
            Ok(sealed) if header.stripe.verify(tenure.seat, blocks, &sealed).is_ok() => Ok(sealed),
            _ if self.has_moved(tenure, header, fragment) => Err(ReadError::Unavailable),
            Ok(sealed) => Err(ReadError::Checksum(sealed)),
            Err(error) if is_about_the_bytes(&error) && self.vault.failed().now_or_never().is_none() => {
                Err(ReadError::Unreadable(error))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read a fragment");
                Err(ReadError::Unavailable)
            }
        }
    }

    /// Whether a fragment was packed or healed while it was being read. Its old place may then hold anything.
    fn has_moved(&self, tenure: Tenure, header: &Header, fragment: Blob) -> bool {
        let entry = book::entry(&self.vault.lock(), tenure, header).ok().flatten();
        entry.and_then(|entry| entry.blob()).is_some_and(|blob| blob != fragment)
    }

    /// Whether a fragment was freed while it was being read, as happens when its seat has moved away.
    fn is_freed(&self, tenure: Tenure, header: &Header, fragment: Blob) -> bool {
        let entry = book::entry(&self.vault.lock(), tenure, header);
        entry.is_ok_and(|entry| entry.and_then(|entry| entry.fragment) != Some(fragment))
    }

    /// Marks the fragment for healing, unless that has been done, or it was freed while it was being read.
    fn report_damage(
        &self,
        tenure: Tenure,
        header: &Header,
        fragment: Blob,
        unreadable: Option<&vault::Error>,
    ) {
        let (group, file) = (tenure.group, header.file);
        match self.in_group(group, |_, book| book.lose(header, fragment)).map(|lost| lost.value) {
            Ok(true) => {}
            Ok(false) => return,
            Err(_) if self.is_freed(tenure, header, fragment) => return,
            Err(refusal) => {
                return tracing::warn!(%group, %file, %refusal, "a fragment is damaged, in a group where this server has no seat now");
            }
        }
        match unreadable {
            Some(error) => {
                tracing::warn!(rare = "unreadable fragment", %group, %file, chunk = header.chunk(), %error, "cannot read a fragment; it will be healed")
            }
            None => {
                tracing::warn!(rare = "rotten fragment", %group, %file, chunk = header.chunk(), "a fragment failed its checksum; it will be healed")
            }
        }
        let mut traffic = self.traffic.lock();
        traffic.rotten += 1;
        traffic.unreadable += u64::from(unreadable.is_some());
    }
}

/// File systems report a bad sector under many codes (EIO, ENODATA, EBADMSG, EUCLEAN), so this names the errors that
/// are not one: the process has run out of descriptors or memory.
fn is_about_the_bytes(error: &vault::Error) -> bool {
    match error {
        vault::Error::Io(error) => {
            !matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
        }
        error => matches!(error, vault::Error::Gone),
    }
}
