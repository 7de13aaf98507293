//! Keeps the backup on a storage server's shelf up to date.
//!
//! It appends the leader's log to the backup. It copies the tables afresh if that log no longer follows on, if it has outgrown
//! the tables, or if the copy is old enough to have rotted. So the work grows with the changes, and not with the namespace.

use std::convert::Infallible;
use std::time::Duration;

use cue::Cue;
use link::MetaLink;
use protocol::backup::{BackupKept, LogPage, LogPlace, ReadLog, RenewBackup};
use tokio::time::{Instant, sleep, sleep_until};

use super::shelf::{DRAFT, Tip};
use super::{BackupError, Download, LATEST, Shelf};

/// A log of less than this never calls for a new copy.
const LOG_BYTES_MIN: u64 = 1 << 20;
/// A copy is renewed at this age, or later if that would take more than `RENEWAL_BYTES_PER_SECOND`.
const RENEWAL_AGE_MIN: Duration = Duration::from_secs(3600);
const RENEWAL_BYTES_PER_SECOND: u64 = 256 << 10;
/// How often the log is read while the tables are being copied. The leader keeps only its last seconds, if it is busy.
const FOLLOW_PERIOD: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// The least time between two copies. Changes that keep outrunning the log would otherwise have one follow another.
const RENEWAL_PAUSE: Duration = Duration::from_secs(10);

struct Keeper<'a> {
    shelf: &'a Shelf,
    link: &'a MetaLink,
    /// When it last copied the tables, or else started.
    renewed: Instant,
    next_renewal: Instant,
}

impl Shelf {
    /// Brings the backup up to date whenever it is asked to, and tells the leader.
    pub async fn run(&self, link: &MetaLink, address: &str) -> Infallible {
        let mut keeper = Keeper { shelf: self, link, renewed: Instant::now(), next_renewal: Instant::now() };
        loop {
            self.asked().await;
            let outcome = keeper.update().await;
            let kept = BackupKept { address: address.into(), position: outcome.as_ref().ok().copied() };
            if let Err(error) = link.call(kept).await {
                tracing::debug!(%error, "cannot tell the leader of the backup");
            }
            if let Err(error) = outcome {
                self.abandon_draft(&error).await;
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }
}

impl Keeper<'_> {
    /// Returns the position that the backup has reached.
    async fn update(&mut self) -> Result<u64, BackupError> {
        let followed = self.follow_latest().await?;
        if let Some((position, tip)) = &followed
            && (!self.is_worn(tip) || Instant::now() < self.next_renewal)
        {
            return Ok(*position);
        }
        sleep_until(self.next_renewal).await;
        match (self.renew().await?, followed) {
            (Some(position), _) | (None, Some((position, _))) => Ok(position),
            (None, None) => Err(BackupError::LeaderFull),
        }
    }

    fn is_worn(&self, tip: &Tip) -> bool {
        let age_max = RENEWAL_AGE_MIN.max(Duration::from_secs(tip.table_bytes / RENEWAL_BYTES_PER_SECOND));
        tip.length - tip.table_bytes > tip.table_bytes.max(LOG_BYTES_MIN) || self.renewed.elapsed() >= age_max
    }

    /// `None` if there is no backup from which the leader's log leads on.
    async fn follow_latest(&self) -> Result<Option<(u64, Tip)>, BackupError> {
        let Some(mut tip) = self.shelf.tip().await? else { return Ok(None) };
        match self.follow(LATEST, &mut tip).await {
            Err(BackupError::Interrupted) => Ok(None),
            position => Ok(Some((position?, tip))),
        }
    }

    /// Appends increments to a file until it has all that is committed.
    async fn follow(&self, file: &'static str, tip: &mut Tip) -> Result<u64, BackupError> {
        loop {
            let LogPage { entries, end, info, position } = self.read_log(tip.end).await?;
            let increment = tip.framer.frame(&(&info, entries));
            (tip.length, tip.end, tip.info) =
                (self.shelf.append(file, tip.length, increment).await?, end, info);
            self.shelf.seal(file, tip).await?;
            if let Some(position) = position {
                return Ok(position);
            }
        }
    }

    async fn read_log(&self, after: LogPlace) -> Result<LogPage, BackupError> {
        self.link.call(ReadLog(after)).await?.ok_or(BackupError::Interrupted)
    }

    /// Copies the tables, unless the leader's disk is full. The old backup is kept up to date meanwhile.
    async fn renew(&mut self) -> Result<Option<u64>, BackupError> {
        let Some(view) = self.link.call(RenewBackup).await? else { return Ok(None) };
        tracing::debug!(rare = Cue::BackupCopiesTheTables.text(), files = view.info.files);
        let mut download = Download::new(self.link.clone(), &view);
        let (mut length, mut end, mut followed) = (0, view.end, Instant::now());
        while let Some(bytes) = download.next().await? {
            length = self.shelf.append(DRAFT, length, bytes).await?;
            if download.has_more() && followed.elapsed() >= FOLLOW_PERIOD {
                let page = self.read_log(end).await?;
                if !page.entries.is_empty() {
                    tracing::debug!(rare = Cue::BackupTakesEntriesAmongItsPages.text());
                    download.push_frame(&page.entries);
                }
                end = page.end;
                if page.position.is_some() {
                    self.follow_latest().await?;
                    followed = Instant::now();
                }
            }
        }
        let mut tip = Tip { length, table_bytes: length, framer: download.framer, end, info: view.info };
        let position = self.follow(DRAFT, &mut tip).await?;
        self.shelf.publish_draft(&tip).await?;
        (self.renewed, self.next_renewal) = (Instant::now(), Instant::now() + RENEWAL_PAUSE);
        Ok(Some(position))
    }
}
