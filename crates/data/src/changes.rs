//! Finds out afterwards what has changed a range of a file, for a cache that may have missed the notices.

use std::ops::Range;
use std::time::Duration;

use layout::Piece;
use protocol::{Generation, Header, Timestamp, Truncation, WriterId};

use crate::{File, Result};

/// A moment in a file's history, as this client knows it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    /// The newest truncate that the client had seen.
    pub generation: Generation,
    /// No earlier write of this client's has a higher counter.
    pub(crate) counter: u64,
    /// By the servers' clocks, which date every client's writes. None if this node's has not been compared with them.
    pub(crate) time: Option<Timestamp>,
    pub(crate) uptime: Duration,
}

impl Moment {
    /// The one that had seen fewer truncates.
    pub fn or_earlier(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |it| it.generation)
    }

    /// The same moment for others' changes, and a later one for this client's writes.
    pub fn until(self, end: Self) -> Self {
        Self { counter: end.counter, ..self }
    }
}

/// The truncates that cover any of a range, and the records that its bytes are from.
pub struct Changes {
    cuts: Vec<Truncation>,
    writes: Vec<(Range<u64>, Header)>,
    own: WriterId,
    /// When this node's uptime began, by the servers' clocks.
    boot: Timestamp,
}

impl Changes {
    /// The bytes that truncates or this client's own writes have replaced since then.
    pub fn replaced_since(&self, moment: Moment) -> impl Iterator<Item = Range<u64>> {
        self.cut_off_since(moment).chain(self.written_since(moment, true))
    }

    /// The same for truncates alone.
    pub fn cut_off_since(&self, moment: Moment) -> impl Iterator<Item = Range<u64>> {
        self.cuts.iter().filter(move |cut| cut.generation > moment.generation).map(|cut| cut.from..u64::MAX)
    }

    /// The bytes that other clients may have written since then.
    pub fn written_by_others_since(&self, moment: Moment) -> impl Iterator<Item = Range<u64>> {
        self.written_since(moment, false)
    }

    fn written_since(&self, moment: Moment, is_own: bool) -> impl Iterator<Item = Range<u64>> {
        // An uptime stands still in a frozen machine, which would make the moment too late.
        let by_uptime = Timestamp(self.boot.0 + moment.uptime.as_nanos() as u64);
        let then = moment.time.unwrap_or(by_uptime);
        let is_such = move |header @ Header { version, time, .. }: &Header| {
            if header.is_compaction() {
                // It has the latest time of all that it repeats, but for what is from before a truncate.
                !is_own && (time.shown() > then || version.generation > moment.generation)
            } else if version.writer == self.own {
                is_own && version.counter > moment.counter
            } else {
                !is_own && time.shown() > then
            }
        };
        self.writes.iter().filter(move |(_, header)| is_such(header)).map(|(range, _)| range.clone())
    }
}

impl File {
    /// It reads the range once more.
    pub async fn changes_in(&self, range: Range<u64>) -> Result<Changes> {
        let servers = self.servers();
        servers.check_clock(self.layout().first_group()).await?;
        let boot = Timestamp(servers.now().0.saturating_sub(servers.host().uptime().as_nanos() as u64));
        let mut changes = Changes { cuts: Vec::new(), writes: Vec::new(), own: self.writer(), boot };
        for piece in self.layout().pieces(range) {
            let (_, coverage) = self.read_with_origins(&piece).await?;
            changes.writes.extend(coverage.sources);
            // Only the first group is sure to have every cut.
            let piece = Piece { group: self.layout().first_group(), ..piece };
            changes.cuts.extend(self.read_with_origins(&piece).await?.1.cuts);
        }
        Ok(changes)
    }
}
