//! Lists the chunks that the servers have, a page at a time, matches them to files, and has the servers check them.
//!
//! The list comes from the servers and not from sizes, so holes cost nothing and strays are found.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use client::{Client, Result};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::Piece;
use protocol::namespace::{Body, Contents, Inode};
use protocol::quorum::Tally;
use protocol::screening::Screened;
use protocol::store::{Chunks, ListChunks};
use protocol::{FileId, Group, GroupId, Member};

use crate::members::Members;
use crate::names::describe;
use crate::records::Object;
use crate::{PAUSES, Problem, Progress, Report, screening};

const GROUPS_AT_ONCE: usize = 128;
/// For each of those groups.
const LOOKUPS_AT_ONCE: usize = 8;
const REQUESTS_AT_ONCE: usize = 2;
const CHUNKS_PER_REQUEST: usize = 16;

/// A file, and the offset of one of its chunks.
type Key = (FileId, u64);

/// What a pass over the groups leaves to be done.
#[derive(Default)]
pub struct Outcome {
    /// Counts the chunks that need no other look.
    pub sound: Report,
    pub doubtful: Vec<Object>,
    pub misplaced: Vec<(FileId, Problem)>,
    /// The chunks of files that have no inode.
    pub orphans: BTreeMap<FileId, Vec<(GroupId, u64)>>,
    /// The groups that could not be listed to the end.
    pub unlisted: BTreeSet<GroupId>,
}

struct Pass<'a> {
    client: &'a Client,
    members: &'a Members,
    /// `None` for the whole file system.
    files: Option<&'a BTreeSet<FileId>>,
    outcome: RefCell<Outcome>,
    requests: Cell<usize>,
}

/// Goes through the chunks of these `files`, or of all, in many groups at once.
pub async fn check(
    client: &Client,
    members: &Members,
    files: Option<&BTreeSet<FileId>>,
    progress: impl FnMut(Progress),
) -> Result<Outcome> {
    let pass = Pass { client, members, files, outcome: RefCell::default(), requests: Cell::new(0) };
    let counts = stream::iter(members.group_ids()).map(|id| pass.count(id)).buffer_unordered(GROUPS_AT_ONCE);
    let total = counts.fold(0, async |sum, count| sum + count).await;
    let (done, progress) = (Cell::new(0), RefCell::new(progress));
    let advance = |chunks| {
        done.set(done.get() + chunks);
        progress.borrow_mut()(Progress::Chunks(done.get(), done.get().max(total)));
    };
    let groups = stream::iter(members.group_ids()).map(Ok);
    groups.try_for_each_concurrent(GROUPS_AT_ONCE, |id| pass.check_group(id, &advance)).await?;
    Ok(pass.outcome.into_inner())
}

impl Pass<'_> {
    /// About how many chunks a group has. One member's word is enough for a progress bar.
    async fn count(&self, id: GroupId) -> usize {
        let (group, mut count, mut next) = (self.members.group(id), 0, Some(Key::default()));
        for member in &group.members {
            while let Some(from) = self.skip_to_wanted(next)
                && let Some(page) = self.page_of(&group, member, from).await
            {
                count += page.chunks.iter().filter(|(file, _)| self.wants(*file)).count();
                next = page.next;
            }
        }
        count
    }

    async fn check_group(&self, id: GroupId, advance: &impl Fn(usize)) -> Result<()> {
        let mut next = Some(Key::default());
        while let Some(from) = self.skip_to_wanted(next) {
            // A long list outlasts a rolling restart, so a group that has begun one is given more time.
            let pauses = if next == Some(Key::default()) { &PAUSES[..2] } else { &PAUSES[..4] };
            let Some((chunks, after)) = self.await_page(id, from, pauses).await? else {
                self.outcome.borrow_mut().unlisted.insert(id);
                break;
            };
            let placed =
                stream::iter(chunks.chunk_by(|a, b| a.0 == b.0)).map(|of_file| self.place(id, of_file));
            let objects: Vec<_> = placed.buffered(LOOKUPS_AT_ONCE).try_concat().await?;
            advance(chunks.len() - objects.len());
            let screen = async |some: &[Object]| {
                self.screen(some).await;
                advance(some.len());
            };
            stream::iter(objects.chunks(CHUNKS_PER_REQUEST))
                .for_each_concurrent(REQUESTS_AT_ONCE, screen)
                .await;
            next = after;
        }
        Ok(())
    }

    /// Those of one file's chunks that its layout puts in this group. There are none if it has been deleted for good.
    async fn place(&self, group: GroupId, chunks: &[Key]) -> Result<Vec<Object>> {
        let (file, mut objects) = (chunks[0].0, Vec::new());
        let layout = match describe(self.client, file).await? {
            Some(Inode { attributes, body: Body::File(Contents { layout, .. }), .. })
                if attributes.links > 0 || attributes.is_trashed() =>
            {
                layout
            }
            None if self.files.is_none() => {
                let spots = chunks.iter().map(|&(_, offset)| (group, offset));
                self.outcome.borrow_mut().orphans.entry(file).or_default().extend(spots);
                return Ok(objects);
            }
            _ => return Ok(objects),
        };
        for &(_, offset) in chunks {
            let span = layout.chunk_at(offset);
            let piece = Piece { range: 0..(span.end - span.start) as u32, ..layout.piece_at(offset) };
            let object = Object { file, piece };
            if (object.piece.group, object.piece.chunk.start) == (group, offset) {
                objects.push(object);
            } else if !crate::orphans::is_spent(self.client, self.members, file, &layout, (group, offset))
                .await
            {
                let problem = Problem::Misplaced { path: object.path(), group, offset };
                self.outcome.borrow_mut().misplaced.push((file, problem));
            }
        }
        Ok(objects)
    }

    async fn screen(&self, objects: &[Object]) {
        let turn = self.requests.replace(self.requests.get() + 1);
        let answers = screening::ask(self.members, objects, turn).await;
        let mut outcome = self.outcome.borrow_mut();
        for (object, answer) in objects.iter().zip(answers) {
            match answer {
                Some(Screened { records, bytes, weakened_records }) => {
                    outcome.sound.absorb(Report { records, bytes, weakened_records, ..Report::default() })
                }
                None => outcome.doubtful.push(object.clone()),
            }
        }
    }

    /// A server may be restarting, or seats may have moved.
    async fn await_page(
        &self,
        id: GroupId,
        from: Key,
        pauses: &[Duration],
    ) -> Result<Option<(Vec<Key>, Option<Key>)>> {
        let mut pauses = [Duration::ZERO].iter().chain(pauses);
        loop {
            match (self.page(&self.members.group(id), from).await, pauses.next()) {
                (None, Some(&pause)) => self.members.look_again_after(self.client, pause, &[id]).await?,
                (page, _) => return Ok(page),
            }
        }
    }

    /// The next chunks of a group, in order, and where the rest begin. `None` unless enough members answer for a read. Only then
    /// is every complete record's chunk listed, and can a hole be read.
    async fn page(&self, group: &Group, from: Key) -> Option<(Vec<Key>, Option<Key>)> {
        let pages = join_all(group.members.iter().map(|member| self.page_of(group, member, from))).await;
        let tally: Tally = group
            .code
            .seats()
            .zip(&pages)
            .filter_map(|(seat, page)| Some((seat, page.as_ref()?.standing)))
            .collect();
        let next = pages.iter().flatten().filter_map(|page| page.next).min();
        let chunks = pages.into_iter().flatten().flat_map(|page| page.chunks);
        let chunks = chunks.filter(|&key| self.wants(key.0) && next.is_none_or(|next| key < next));
        (tally.serves_read(group.code) && !group.unconfirmed)
            .then(|| (Vec::from_iter(BTreeSet::from_iter(chunks)), next))
    }

    async fn page_of(&self, group: &Group, member: &Member, from: Key) -> Option<Chunks> {
        Some(self.members.ask(group, &member.address, ListChunks { group: group.id, from }).await?.0)
    }

    fn wants(&self, file: FileId) -> bool {
        self.files.is_none_or(|files| files.contains(&file))
    }

    fn skip_to_wanted(&self, from: Option<Key>) -> Option<Key> {
        let (from, Some(files)) = (from?, self.files) else { return from };
        files.range(from.0..).next().map(|&file| from.max((file, 0)))
    }
}
