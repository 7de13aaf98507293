//! Reading fragments from the disk. No byte leaves here from a block that fails its checksum.
//!
//! A block is bad if it fails its checksum or the disk cannot read it. Whoever meets one has its fragment marked as
//! damaged, which starts healing. Until the healed copy is stored, the fragment's other blocks are still served.

use std::ops::Range;

use bytes::Bytes;
use cue::Cue;
use engine::Blob;
use futures::FutureExt;
use futures::future::{OptionFuture, join_all};
use protocol::store::{Answer, Refusal};
use protocol::{Header, Sabotage, Seat, sabotaged};

use crate::qos::shares::Share;
use crate::server::{Server, refusal};
use crate::shard;
use crate::shard::{Blocks, ShardId};

/// A read lies in a buffer of whole disk blocks, but its user is charged only its length. So a short one is copied out.
const COPIED_BELOW: usize = 16 << 10;
/// A disk read takes about as long as writing this many bytes.
pub(crate) const READ_COST_MIN: usize = 128 << 10;
/// Fragments with no more than this between them are read together, up to the second size.
const JOINED_GAP_MAX: usize = 32 << 10;
const JOINED_BYTES_MAX: usize = 512 << 10;
/// How many reads one lookup makes at a time.
const READS_PER_LOOKUP: usize = 16;

/// One disk read, and the wanted blocks in it: each one's place in their list, and in the read.
struct Run {
    span: Blob,
    parts: Vec<(usize, usize)>,
}

fn runs_of(wanted: &[Blocks], headers: &[&Header], seat: Seat) -> Vec<Run> {
    let place =
        |it: &Blocks| it.fragment.part(headers[it.index].stripe.sealed_range(seat, it.blocks.clone()));
    let mut places = Vec::from_iter(wanted.iter().map(place).zip(0..));
    places.sort_unstable();
    let mut runs = Vec::<Run>::new();
    for (place, nth) in places {
        if let Some(run) = runs.last_mut()
            && let Some((span, start)) = run.span.join(place, JOINED_GAP_MAX)
            && span.len() <= JOINED_BYTES_MAX
        {
            run.span = span;
            run.parts.push((nth, start));
        } else {
            runs.push(Run { span: place, parts: vec![(nth, 0)] });
        }
    }
    runs
}

/// Why blocks of a fragment could not be had.
enum ReadError {
    /// The disk gave these bytes, and some fail their checksums.
    Checksum(Bytes),
    /// The disk gave an error.
    Unreadable(engine::Error),
    /// The trouble is the server's, and says nothing about the fragment.
    Unavailable,
}

impl Server {
    /// These blocks of records that this server holds. `None` where it lacks them, or they are not sound.
    pub(crate) async fn read_held(
        &self,
        shard_id: ShardId,
        items: &[(&Header, Range<u32>)],
    ) -> Answer<Vec<Option<Bytes>>> {
        let mut wanted = Vec::new();
        for (index, (header, blocks)) in items.iter().cloned().enumerate() {
            if let Some(fragment) = shard::entry(&self.engine.lock(), shard_id, header)
                .map_err(refusal)?
                .and_then(|it| it.fragment)
            {
                let bytes = header.stripe.sealed_range(shard_id.seat, blocks.clone()).len();
                wanted.push(Blocks { index, fragment, blocks, bytes });
            }
        }
        let (headers, mut held) =
            (Vec::from_iter(items.iter().map(|(header, _)| *header)), vec![None; items.len()]);
        let sound = self.read_wanted(None, shard_id, &headers, &wanted).await;
        wanted.iter().zip(sound).for_each(|(it, sealed)| held[it.index] = sealed);
        Ok(held)
    }

    /// What a lookup sends, in the order of `wanted`, with as few disk reads as may be. `None` for blocks that are not sound.
    pub(crate) async fn read_wanted(
        &self,
        share: Option<&Share>,
        shard_id: ShardId,
        headers: &[&Header],
        wanted: &[Blocks],
    ) -> Vec<Option<Bytes>> {
        let header = |blocks: &Blocks| headers[blocks.index];
        let mut sound = vec![None; wanted.len()];
        for runs in runs_of(wanted, headers, shard_id.seat).chunks(READS_PER_LOOKUP) {
            let reads = join_all(runs.iter().map(|run| self.read_run(share, run.span))).await;
            for (run, read) in runs.iter().zip(reads) {
                let is_sparse = run.parts.iter().map(|&(nth, _)| wanted[nth].bytes).sum::<usize>()
                    < run.span.len() / 4 * 3;
                for &(nth, start) in &run.parts {
                    let it = &wanted[nth];
                    let sealed = read
                        .as_ref()
                        .filter(|read| start + it.bytes <= read.len())
                        .map(|read| read.slice(start..start + it.bytes));
                    sound[nth] = match sealed.filter(|sealed| {
                        header(it).stripe.verify(shard_id.seat, it.blocks.clone(), sealed).is_ok()
                    }) {
                        Some(sealed) if is_sparse || run.span.len() < COPIED_BELOW => {
                            Some(Bytes::copy_from_slice(&sealed))
                        }
                        Some(sealed) => Some(sealed),
                        None => {
                            Box::pin(self.read_blocks(shard_id, header(it), it.fragment, it.blocks.clone()))
                                .await
                        }
                    };
                }
            }
        }
        sound
    }

    /// After a failure each fragment is read by itself, which finds and reports the one at fault.
    async fn read_run(&self, share: Option<&Share>, span: Blob) -> Option<Bytes> {
        let turn = OptionFuture::from(share.map(|share| share.await_disk(span.len().max(READ_COST_MIN))));
        let _turns = (turn.await, self.disk_reads.acquire().await);
        let read = self.engine.read_blob(span, 0..span.len()).await;
        read.inspect_err(|error| tracing::debug!(%error, "cannot read a run of fragments")).ok()
    }

    /// The blocks, if all of them are sound.
    pub(crate) async fn read_blocks(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Option<Bytes> {
        self.read_and_report(shard_id, header, fragment, blocks).await.ok()
    }

    /// The blocks, with zeros in place of the bad ones. [`Refusal::Missing`] means that all are bad. A successor takes
    /// that as proof of a loss, so a trouble that may pass gets another refusal.
    pub(crate) async fn read_sound_part(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Answer<Bytes> {
        let mut sealed = match self.read_and_report(shard_id, header, fragment, blocks.clone()).await {
            Ok(sealed) => return Ok(sealed),
            Err(ReadError::Checksum(sealed)) => sealed.to_vec(),
            Err(ReadError::Unreadable(_)) => {
                self.read_singly(shard_id, header, fragment, blocks.clone()).await
            }
            Err(ReadError::Unavailable) => return Err(Refusal::NotReady),
        };
        let sound = header.stripe.blank_damaged_blocks(shard_id.seat, blocks, &mut sealed);
        if sound > 0 { Ok(sealed.into()) } else { Err(Refusal::Missing) }
    }

    /// One bad sector fails a whole read, so this reads each block by itself. Bisecting would take fewer reads, but
    /// more of them would touch the bad sector, and a drive may spend seconds on each of those.
    async fn read_singly(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Vec<u8> {
        let (stripe, mut sealed) = (&header.stripe, Vec::new());
        for block in blocks.start..blocks.end.min(stripe.all_blocks(shard_id.seat).end) {
            let end = sealed.len() + stripe.sealed_range(shard_id.seat, block..block + 1).len();
            sealed.extend(
                self.read_verified(shard_id, header, fragment, block..block + 1).await.unwrap_or_default(),
            );
            sealed.resize(end, 0);
        }
        sealed
    }

    async fn read_and_report(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Result<Bytes, ReadError> {
        let read = self.read_verified(shard_id, header, fragment, blocks).await;
        match &read {
            Ok(_) | Err(ReadError::Unavailable) => {}
            Err(_) if sabotaged(Sabotage::KeepRot) => {}
            Err(ReadError::Checksum(_)) => self.report_damage(shard_id, header, fragment, None),
            Err(ReadError::Unreadable(error)) => self.report_damage(shard_id, header, fragment, Some(error)),
        }
        read
    }

    async fn read_verified(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        blocks: Range<u32>,
    ) -> Result<Bytes, ReadError> {
        let turn = self.disk_reads.acquire().await;
        let read =
            self.engine.read_blob(fragment, header.stripe.sealed_range(shard_id.seat, blocks.clone())).await;
        drop(turn);
        match read {
            Ok(sealed) if header.stripe.verify(shard_id.seat, blocks, &sealed).is_ok() => {
                Ok(if sealed.len() < COPIED_BELOW { Bytes::copy_from_slice(&sealed) } else { sealed })
            }
            Ok(sealed) => Err(ReadError::Checksum(sealed)),
            Err(error) if is_about_the_bytes(&error) && self.engine.failed().now_or_never().is_none() => {
                Err(ReadError::Unreadable(error))
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read a fragment");
                Err(ReadError::Unavailable)
            }
        }
    }

    /// Whether a fragment was freed while it was being read, as happens when its seat has moved away.
    fn is_freed(&self, shard_id: ShardId, header: &Header, fragment: Blob) -> bool {
        let entry = shard::entry(&self.engine.lock(), shard_id, header);
        entry.is_ok_and(|entry| entry.and_then(|entry| entry.fragment) != Some(fragment))
    }

    /// Marks the fragment for healing, unless that has been done, or it was freed while it was being read.
    fn report_damage(
        &self,
        shard_id: ShardId,
        header: &Header,
        fragment: Blob,
        unreadable: Option<&engine::Error>,
    ) {
        let (group, file) = (shard_id.group, header.file);
        match self.in_group(group, |_, shard| shard.lose(header, fragment)).map(|lost| lost.value) {
            Ok(true) => {}
            Ok(false) => return,
            Err(_) if self.is_freed(shard_id, header, fragment) => return,
            Err(refusal) => {
                return tracing::warn!(%group, %file, %refusal, "a fragment is damaged, in a group where this server has no seat now");
            }
        }
        match unreadable {
            Some(error) => {
                tracing::warn!(rare = Cue::UnreadableFragment.text(), %group, %file, chunk = header.chunk(), %error, "cannot read a fragment; it will be healed")
            }
            None => {
                tracing::warn!(rare = Cue::RottenFragment.text(), %group, %file, chunk = header.chunk(), "a fragment failed its checksum; it will be healed")
            }
        }
        let mut traffic = self.traffic.lock();
        traffic.rotten += 1;
        traffic.unreadable += u64::from(unreadable.is_some());
    }
}

/// File systems report a bad sector under many codes (EIO, ENODATA, EBADMSG, EUCLEAN), so this names the errors that
/// are not one: the process has run out of memory, or the file could not even be opened ([`engine::Error::Open`]).
fn is_about_the_bytes(error: &engine::Error) -> bool {
    match error {
        engine::Error::Io(error) => error.raw_os_error() != Some(libc::ENOMEM),
        error => matches!(error, engine::Error::Gone),
    }
}
