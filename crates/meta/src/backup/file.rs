//! The file of a backup: reading one from the leader, and reading one back.
//!
//! A file is the magic, which names the format, and then frames of `length (u32), payload, XXH3 of the payload (u64)`,
//! each checksum seeded by the one before. The first payload is a [`CopyInfo`], and each of the rest is a page of rows.
//! The last page is empty, so a file that was cut short is refused.
//!
//! In a storage server's own backup, *increments* follow. Each is one frame, with a newer [`CopyInfo`] and the entries of the
//! log that lead to it. A crash can tear the last, so the first bad one ends the file. Entries that came while the tables were
//! being copied are among the pages.

use std::io::{self, Read};

use link::{MetaError, MetaLink};
use protocol::backup::{BackupView, CopyInfo, ReadBackup, Row};
use protocol::wire;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NAME: &[u8] = b"stripeline backup ";
/// The rows are those of the tables on disk, so the two formats rise together.
const FORMAT: u32 = engine::DISK_VERSION;
/// A file of this format is never rewritten. Its rows are converted as they are read.
const PREVIOUS: u32 = engine::PREVIOUS_DISK_VERSION;
/// Far more than any page, so that a damaged length allocates little.
const FRAME_MAX: usize = 64 << 20;

/// Why a backup cannot be taken or read.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The service does not answer.
    #[error(transparent)]
    Service(#[from] MetaError),
    /// The view is gone.
    #[error("the metadata service changed its leader during the backup; try again")]
    Interrupted,
    /// Only a backup that nobody has asked for is refused so.
    #[error("the disk of the metadata leader is full")]
    LeaderFull,
    /// The file is something else.
    #[error("it is not a backup that `stripeline backup` made")]
    NotABackup,
    /// Another release wrote the file.
    #[error(
        "it is in format {0}, and this release reads formats {PREVIOUS} to {FORMAT}; use the release that made it"
    )]
    OtherFormat(u32),
    /// The last release wrote the file, and a row cannot be converted.
    #[error(transparent)]
    Migration(engine::Error),
    /// The file is incomplete, or fails a checksum.
    #[error("it is damaged or cut short; use another backup")]
    Damaged,
    /// The disk failed.
    #[error(transparent)]
    Disk(#[from] io::Error),
}

/// Encodes the frames of one file.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Framer {
    /// That of the last frame, with which the file ends.
    pub checksum: u64,
}

impl Framer {
    /// What every file begins with.
    pub fn magic() -> Vec<u8> {
        [NAME, &FORMAT.to_le_bytes()].concat()
    }

    pub fn frame(&mut self, value: &impl Serialize) -> Vec<u8> {
        let payload = wire::encode(value);
        self.checksum = xxh3_64_with_seed(&payload, self.checksum);
        [&(payload.len() as u32).to_le_bytes(), &payload[..], &self.checksum.to_le_bytes()].concat()
    }
}

/// Turns a view on the leader into the bytes of a file, piece by piece.
pub struct Download {
    link: MetaLink,
    /// What to ask for next, until the end.
    next: Option<ReadBackup>,
    unsent: Vec<u8>,
    pub(super) framer: Framer,
}

impl Download {
    /// Starts at the beginning of a view.
    pub fn new(link: MetaLink, view: &BackupView) -> Self {
        let next = Some(ReadBackup { view: view.id, after: None });
        let mut download = Self { link, next, unsent: Framer::magic(), framer: Framer::default() };
        download.push_frame(&view.info);
        download
    }

    /// The next bytes of the file, or `None` at its end.
    pub async fn next(&mut self) -> Result<Option<Vec<u8>>, BackupError> {
        let Some(request) = self.next.clone() else { return Ok(None) };
        let rows = self.link.call(request.clone()).await?.ok_or(BackupError::Interrupted)?;
        self.next =
            rows.last().map(|row| ReadBackup { after: Some((row.table, row.key.clone())), ..request });
        self.push_frame(&rows);
        Ok(Some(std::mem::take(&mut self.unsent)))
    }

    /// Whether it has yet to give the empty page.
    pub(super) fn has_more(&self) -> bool {
        self.next.is_some()
    }

    /// The frame comes with the next bytes.
    pub(super) fn push_frame(&mut self, value: &impl Serialize) {
        self.unsent.extend(self.framer.frame(value));
    }
}

/// Reads a backup's file, and checks it as it goes.
pub struct Reader<R> {
    source: R,
    format: u32,
    checksum: u64,
    has_read_tables: bool,
    /// From the last increment that has been read.
    newest: Option<CopyInfo>,
}

impl<R: Read> Reader<R> {
    /// Reads the beginning of a file.
    pub fn open(source: R) -> Result<(Self, CopyInfo), BackupError> {
        Self::begin(source)
    }

    /// The value in a file that has only one frame, and needs no conversion.
    pub(super) fn only_frame<T: DeserializeOwned>(source: R) -> Option<T> {
        Self::begin(source).ok().filter(|(reader, _)| reader.format > PREVIOUS).map(|(_, value)| value)
    }

    fn begin<T: DeserializeOwned>(source: R) -> Result<(Self, T), BackupError> {
        let mut reader = Self { source, format: FORMAT, checksum: 0, has_read_tables: false, newest: None };
        match reader.array::<{ NAME.len() }>() {
            Ok(name) if name == NAME => {}
            Ok(_) | Err(BackupError::Damaged) => return Err(BackupError::NotABackup),
            Err(error) => return Err(error),
        }
        reader.format = u32::from_le_bytes(reader.array()?);
        match reader.format {
            PREVIOUS..=FORMAT => reader.frame().map(|info| (reader, info)),
            other => Err(BackupError::OtherFormat(other)),
        }
    }

    /// The next page of rows, or `None` at the end.
    pub fn page(&mut self) -> Result<Option<Vec<Row>>, BackupError> {
        let rows = self.unconverted_page()?;
        if self.format > PREVIOUS {
            return Ok(rows);
        }
        let converted = rows.map(|rows| consensus::upgrade::rows(rows, crate::upgrade::STEP));
        converted.transpose().map_err(BackupError::Migration)
    }

    /// What the last increment that has been read says of the copy.
    pub fn newest(self) -> Option<CopyInfo> {
        self.newest
    }

    fn unconverted_page(&mut self) -> Result<Option<Vec<Row>>, BackupError> {
        if !self.has_read_tables {
            let rows = self.frame::<Vec<Row>>()?;
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
            self.has_read_tables = true;
        }
        match self.frame::<(CopyInfo, Vec<Row>)>() {
            Ok((info, entries)) => {
                self.newest = Some(info);
                Ok(Some(entries))
            }
            Err(BackupError::Damaged) => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn frame<T: DeserializeOwned>(&mut self) -> Result<T, BackupError> {
        let length = Some(u32::from_le_bytes(self.array()?) as usize).filter(|&length| length <= FRAME_MAX);
        let mut payload = vec![0; length.ok_or(BackupError::Damaged)?];
        self.fill(&mut payload)?;
        self.checksum = xxh3_64_with_seed(&payload, self.checksum);
        let is_sound = u64::from_le_bytes(self.array()?) == self.checksum;
        is_sound.then(|| wire::decode(&payload).ok()).flatten().ok_or(BackupError::Damaged)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], BackupError> {
        let mut bytes = [0; N];
        self.fill(&mut bytes).map(|()| bytes)
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), BackupError> {
        self.source.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => BackupError::Damaged,
            _ => error.into(),
        })
    }
}
