//! Finding a file's holes, and counting the bytes that are in none: see [`protocol::extents`].

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use layout::{Layout, MAX_FILE_SIZE, Width};
use parking_lot::Mutex;
use protocol::allocation::HOLE_BLOCK;
use protocol::extents::{DataMap, ListData, Listed, OpenClaims};
use protocol::quorum::Doubt;
use protocol::{At, FileId, Generation, Group, GroupId, Seat};

use crate::fan_out::Question;
use crate::{Error, File, Result, Servers};
use link::peer::READER;

/// A search begins with this many rows of one chunk, where it usually ends. Each further step takes [`GROWTH`] times as many of both.
const FIRST_ROWS: u32 = 16;
const GROWTH: u32 = 8;
/// A count asks about this many pairs of a file and a group at a time.
const COUNTED_AT_ONCE: usize = 256;

/// What a seek looks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sought {
    /// `SEEK_DATA`.
    Data,
    /// `SEEK_HOLE`.
    Hole,
}

/// How many bytes of a file are data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allocated {
    /// At least those of every write that had returned when the count began.
    pub bytes: u64,
    /// See [`DataMap::is_provisional`].
    pub is_provisional: bool,
}

/// Asks for ranges of files, each in one group.
struct WhereIsData<'a> {
    items: &'a [(GroupId, FileId, Range<u64>)],
    rows: u32,
    claims: OpenClaims,
    found: Mutex<BTreeMap<(GroupId, FileId), (DataMap, Width)>>,
}

impl Question for WhereIsData<'_> {
    type Call = ListData;
    type Answer = Listed;

    fn unsure_flag(listed: &mut Listed) -> Option<&mut bool> {
        Some(&mut listed.is_unsure)
    }

    fn call(&self, items: &[(usize, At)]) -> ListData {
        let items = items.iter().map(|&(item, at)| (at, self.items[item].1, self.items[item].2.clone()));
        ListData { items: items.collect(), rows: self.rows, claims: self.claims }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Listed)]) -> std::result::Result<(), Doubt> {
        let map = DataMap::of_group(group.code, answers)?;
        let widest =
            answers.iter().map(|(_, listed)| listed).max_by_key(|it| it.width).ok_or(Doubt::TooFew)?;
        self.found.lock().insert((group.id, widest.file), (map, widest.width));
        Ok(())
    }
}

impl File {
    /// The first offset in `range` of what is sought, or else the range's end. Only whole blocks of [`HOLE_BLOCK`] are holes.
    pub async fn seek(&self, sought: Sought, range: Range<u64>) -> Result<u64> {
        let block_of = |offset: u64| offset - offset % HOLE_BLOCK;
        // No data lies between `hole` and `next`, where the maps so far have ended.
        let (mut hole, mut next, mut step) = (block_of(range.start), block_of(range.start), 0);
        // A copier asks this next, and may take an empty extent for the end of the file. So the block stays data.
        if sought == Sought::Hole && self.doubtful_data().lock().take_if(|it| *it == range.start).is_some() {
            hole += HOLE_BLOCK;
        }
        while next < range.end {
            let map = self.data_map(next..range.end, OpenClaims::AreData, step).await?;
            for data in &map.data {
                match sought {
                    Sought::Data => {
                        let found = block_of(data.start).max(range.start);
                        *self.doubtful_data().lock() = map.is_provisional.then_some(found);
                        return Ok(found);
                    }
                    Sought::Hole if block_of(data.start) > hole => break,
                    Sought::Hole => hole = data.end.next_multiple_of(HOLE_BLOCK),
                }
            }
            if sought == Sought::Hole && map.end >= range.end.min(hole + HOLE_BLOCK) {
                return Ok(hole.clamp(range.start, range.end));
            }
            (next, step) = (map.end.max(hole), step + 1);
        }
        Ok(range.end)
    }

    /// How many bytes of a range are data on the servers, or are claimed.
    pub async fn allocated_in(&self, range: Range<u64>) -> Result<u64> {
        self.count_in(range, OpenClaims::AreData).await
    }

    /// How many bytes of a range have been written. Nodes that have claimed any of the others must first store what they have.
    pub async fn written_in(&self, range: Range<u64>) -> Result<u64> {
        let stored = self.count_in(range.clone(), OpenClaims::AreHoles).await?;
        if stored == range.end - range.start || self.allocated_in(range.clone()).await? <= stored {
            return Ok(stored);
        }
        match self.close_claims_in(range.clone()).await {
            Ok(()) | Err(Error::ClaimLost(_)) => self.count_in(range, OpenClaims::AreHoles).await,
            Err(error) => Err(error),
        }
    }

    async fn count_in(&self, mut range: Range<u64>, claims: OpenClaims) -> Result<u64> {
        let (mut bytes, mut step) = (0, 1);
        range.end = range.end.min(MAX_FILE_SIZE);
        while !range.is_empty() {
            let map = self.data_map(range.clone(), claims, step).await?;
            (bytes, range.start, step) = (bytes + map.bytes(), map.end, step + 1);
        }
        Ok(bytes)
    }

    /// The map of the first part of a range, from only the groups of that part. Later steps take longer parts.
    async fn data_map(&self, range: Range<u64>, claims: OpenClaims, step: u32) -> Result<DataMap> {
        let (layout, chunks) = (self.layout(), GROWTH.saturating_pow(step));
        let (groups, end) = match chunks as usize {
            chunks if chunks < layout.groups.len() => {
                let pieces = Vec::from_iter(layout.pieces(range.clone()).take(chunks));
                let end = pieces.last().map_or(range.end, |last| last.in_file().end);
                (pieces.iter().map(|piece| piece.group).collect(), end)
            }
            _ => (BTreeSet::from_iter(layout.groups_within(layout.width_for(range.end))), range.end),
        };
        let (servers, groups) = (self.servers(), Vec::from_iter(groups));
        let items = Vec::from_iter(groups.iter().map(|&group| (group, self.id(), range.start..end)));
        let question = WhereIsData {
            items: &items,
            rows: FIRST_ROWS.saturating_mul(chunks),
            claims,
            found: Mutex::default(),
        };
        servers.in_time(READER.scope(self.user(), servers.canvass(&question, &groups))).await?;
        self.check_layout().await?;
        let asked = DataMap::hole_until(end);
        let map = DataMap::union(question.found.lock().values().map(|(map, _)| map).chain([&asked]));
        // A suspect hole may be a lost write, and reading it fails.
        if map.end <= range.start || servers.suspects_size(&groups, self.id(), Generation::default()) {
            return Ok(DataMap { data: std::iter::once(range.start..end).collect(), ..asked });
        }
        Ok(map)
    }
}

impl Servers {
    /// Counts the data of many files, each of which has at least the given width. A server gets one message for many files.
    ///
    /// It asks nobody twice. A file is left out if one of its groups has no read quorum just now, or may have lost a write to it.
    pub async fn count_allocated(
        &self,
        files: &BTreeMap<FileId, (Layout, Width)>,
        claims: OpenClaims,
    ) -> BTreeMap<FileId, Allocated> {
        let mut counts = BTreeMap::from_iter(files.keys().map(|&file| (file, Allocated::default())));
        let mut asked = BTreeSet::new();
        let mut more_groups = |file: FileId, width: Width| {
            let groups = files[&file].0.groups_within(width).into_iter();
            Vec::from_iter(
                groups
                    .filter(|&group| asked.insert((group, file)))
                    .map(|group| (group, file, 0..MAX_FILE_SIZE)),
            )
        };
        let mut agenda =
            Vec::from_iter(files.iter().flat_map(|(&file, (_, width))| more_groups(file, *width)));
        while !agenda.is_empty() {
            let items = agenda.split_off(agenda.len().saturating_sub(COUNTED_AT_ONCE));
            let question = WhereIsData { items: &items, rows: u32::MAX, claims, found: Mutex::default() };
            if let Ok(rosters) =
                items.iter().map(|(group, ..)| self.roster(*group)).collect::<Result<Vec<_>>>()
            {
                self.sweep(&question, &rosters).await;
            }
            let found = question.found.into_inner();
            for (group, file, range) in items {
                let is_sound = |(map, _): &&(DataMap, Width)| {
                    map.end > range.start && !self.suspects_size(&[group], file, Generation::default())
                };
                let (Some((map, width)), Some(count)) =
                    (found.get(&(group, file)).filter(is_sound), counts.get_mut(&file))
                else {
                    counts.remove(&file);
                    continue;
                };
                count.bytes = count.bytes.saturating_add(map.bytes());
                count.is_provisional |= map.is_provisional;
                agenda.extend((map.end < range.end).then_some((group, file, map.end..range.end)));
                agenda.extend(more_groups(file, *width));
            }
        }
        counts
    }
}
