//! A replacement takes over from the servers that had its seat, if they live on.
//!
//! Its own book and its former's together are all that the seat ever knew. So once it has read the former's it
//! is no longer blank, but like a member that has restarted; and the former, being of the old list, counts
//! toward its fence. Without this, a move or a needless replacement that met one real loss would leave a group
//! with two blank members and no witness set, for good.
//!
//! If the former was caught up when it left, and neither has restarted since, no old disk can be involved, and the
//! replacement is caught up too. At 1+2 that is what leaves a witness set when another member dies during a move.
//!
//! Until then it is *waiting*, and no witness: a move is no loss, so another member's disk may be old. It counts as
//! blank only on evidence of a loss. Each former either [is lost](Former::is_lost) or has handed over
//! all that it has, and something is still missing. A former that is merely silent is awaited for ever.
//!
//! It also copies their fragments of unmarked records, staged ones too, each with its mark if the former has one. So they can be let go, and take another seat, before those
//! records are decided.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use client::Miss;
use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use protocol::quorum::Standing;
use protocol::store::{Answer, Cursor, Follow, HandOver, News, Page, Refusal, Start};
use protocol::{Former, Header, Holding, Version};
use tokio::time::{sleep, timeout};

use super::Post;
use super::follow::{await_graves, page_of};
use crate::book::{self, Book, Entry, Result};
use crate::seats::Member;
use crate::server::{Server, refusal};

/// The members usually suffice, so they get this long first.
const PAUSE: Duration = Duration::from_secs(1);
/// How many fragments are asked of a former at a time.
const COPIES: usize = 4;
/// How long taking over waits for a former's staged fragments. Safety needs none of them.
const STAGED_PATIENCE: Duration = Duration::from_secs(10);

pub(super) async fn run(post: &Post) {
    let formers = &post.group.member(post.seat).formers;
    if !formers.is_empty() {
        sleep(PAUSE).await;
        let copying = join_all(formers.iter().map(|former| copy_unmarked(post, former)));
        join(take_over(post, formers), copying).await;
    }
}

/// Asks a former, for as long as the epoch lasts, for each fragment that it may have acknowledged.
async fn copy_unmarked(post: &Post, former: &Former) {
    let look = |member: &mut Member, book: &mut Book| {
        Ok((member.has_read_formers(), book::inherited_blank(book.tables, member.tenure)?))
    };
    while let Ok((has_read_formers, entries)) = post.step(look) {
        let copies = entries.into_iter().map(async |entry| copy(post, former, &entry.header).await.is_some());
        let answered: Vec<bool> = stream::iter(copies).buffer_unordered(COPIES).collect().await;
        if has_read_formers && !answered.contains(&false) {
            post.update(|member| _ = member.formers_copied.insert(former.server));
        }
        sleep(PAUSE).await;
    }
}

/// Asks a former for what it may have staged of the records that it does not hold. Once this member has taken over, it no
/// longer asks for those, and the former may be let go.
async fn copy_staged(post: &Post, former: &Former, held: &BTreeSet<Version>) -> Option<()> {
    let mut entries = post.step(|member, book| book::inherited_blank(book.tables, member.tenure)).ok()?;
    entries.retain(|entry| !held.contains(&entry.header.version));
    let copies = entries.into_iter().map(async |entry| copy(post, former, &entry.header).await);
    if timeout(STAGED_PATIENCE, stream::iter(copies).buffer_unordered(COPIES).count()).await.is_err() {
        tracing::debug!(group = %post.group.id, former = %former.server, "goes on without a former's staged fragments");
    }
    Some(())
}

/// Succeeds if the fragment is copied, or the former says that it has no sound one.
async fn copy(post: &Post, former: &Former, header: &Header) -> Option<()> {
    let call = HandOver { at: post.group.at(), seat: post.seat, header: header.clone() };
    let (is_marked, fragment) =
        match post.server.peers.ask_at(&post.group, &former.address, call, Bytes::new()).await {
            Ok((is_marked, fragment)) if super::is_sound(post, header, &fragment) => (is_marked, fragment),
            Ok(_) | Err(Miss::Refused(Refusal::Missing)) => return Some(()),
            Err(_) => return None,
        };
    post.server.vault.room().await;
    if post.server.vault.space().free < fragment.len() as u64 {
        return None;
    }
    post.step(|_, book| book.entrust(header, fragment, is_marked)).ok()
}

/// Goes back through the formers. One that was itself still blank or fenced passes the question on.
async fn take_over(post: &Post, formers: &[Former]) -> Option<()> {
    let mut held = BTreeSet::new();
    // What a former has lost of its own, those before it never knew. They can then vouch for nothing.
    let mut unbroken = true;
    // A former that was removed without force has not said that it has left, and nobody has said so for it.
    let mut have_all_left = true;
    for (nth, former) in formers.iter().rev().enumerate() {
        if former.is_lost() {
            (unbroken, have_all_left) = (false, have_all_left && former.forced);
            post.update(|member| member.formers_read = member.formers_read.max(nth + 1));
            continue;
        }
        let (Page { standing, fenced, heir, .. }, unmarked) = await_book(post, former).await?;
        let those = |holding| unmarked.iter().filter(move |it| it.1 == holding).map(|it| it.0.version);
        held.extend(those(Holding::Fragment).chain(those(Holding::Inherited(Standing::Blank))));
        // An earlier former may have held these.
        let doubtful: BTreeSet<_> = those(Holding::Inherited(Standing::Waiting)).collect();
        copy_staged(post, former, &held).await?;
        let is_last = standing != Standing::Blank && !fenced && doubtful.is_empty();
        let step = post.step(|member, book| {
            member.formers_read = member.formers_read.max(if is_last { formers.len() } else { nth + 1 });
            if !fenced && have_all_left {
                member.note_unfenced(post.seat, book);
            }
            if standing != Standing::Blank && member.heir && unbroken {
                tracing::debug!(rare = "took over from a former", group = %post.group.id, former = %former.server);
                book.clear_blanks_but(&(&held | &doubtful))?;
                member.standing = member.standing.max(Standing::Joining);
                book.set_trust(member.trust());
                let has_restarted = member.started.0 != member.tenure.since;
                let is_vouched_for = standing == Standing::CaughtUp && nth == 0 && !has_restarted;
                if is_vouched_for && member.standing != Standing::CaughtUp {
                    member.catch_up(book)?;
                }
            }
            Ok(())
        });
        step.ok()?;
        unbroken &= heir;
        if is_last {
            return Some(());
        }
    }
    // Every former has left the earlier epochs, and those before them were let go only after a fence.
    post.step(|member, book| {
        if have_all_left {
            member.note_unfenced(post.seat, book);
        }
        Ok(())
    })
    .ok()
}

/// Tries to read a former's book for as long as this member needs it.
async fn await_book(post: &Post, former: &Former) -> Option<(Page, Vec<(Header, Holding)>)> {
    while post.step(|member, book| member.needs_formers(book)).ok()? {
        if let Some(book) = read_book(post, former).await {
            return Some(book);
        }
        sleep(PAUSE).await;
    }
    None
}

/// Inherits all that a former knows. Returns the last page, and what it has of each unmarked record.
async fn read_book(post: &Post, former: &Former) -> Option<(Page, Vec<(Header, Holding)>)> {
    let (mut from, mut unmarked) = (Start::Unmarked(None), Vec::new());
    loop {
        let follow = Follow { at: post.group.at(), seat: post.seat, from: from.clone() };
        let asked = post.server.peers.ask_at(&post.group, &former.address, follow, Bytes::new());
        let (page, _) = asked.await.ok().filter(|(page, _)| page.fits(post.group.code))?;
        post.server.vault.room().await;
        // The former may have acknowledged these, so for them its successor counts as blank.
        post.step(|member, book| member.hear_what_fits(&page.news, true, book)).ok()?.then_some(())?;
        unmarked.extend(page.news.iter().filter_map(|news| match news {
            News::Unmarked(header, holding) => Some((header.clone(), *holding)),
            _ => None,
        }));
        from = match from {
            Start::Unmarked(_) if page.last => Start::Log(Cursor::default()),
            Start::Unmarked(_) => Start::Unmarked(Some(unmarked.last()?.0.clone())),
            _ if page.last => return await_graves(post, page.graves).await.map(|()| (page, unmarked)),
            _ => Start::Log(page.next),
        };
    }
}

impl Member {
    fn has_read_formers(&self) -> bool {
        self.formers_read >= self.group.member(self.tenure.seat).formers.len()
    }

    /// To read a book again would bring back the headers that the settler has dropped since.
    fn needs_formers(&self, book: &Book) -> Result<bool> {
        let is_unsure = self.standing != Standing::CaughtUp
            || book::inherited(book.tables, self.tenure)?.iter().any(Entry::may_be_marked_by_former);
        Ok(self.fenced || self.heir && is_unsure && !self.has_read_formers())
    }
}

impl Server {
    /// The other side: a former answers its successor from the book that it has kept. That book may be old.
    pub(crate) async fn bequeath(&self, Follow { at, seat, from }: Follow) -> Answer<Page> {
        let (page, lsn) = {
            let seats = self.seats.lock();
            let tenure = seats.former_tenure(at, seat, self.config.server)?;
            let mut tables = self.vault.lock();
            let trust = book::trust(&tables, tenure).map_err(refusal)?;
            // With no book, it never heard of the seat. One whose records were erased has a book that says so.
            let trust = trust.unwrap_or_else(|| seats.unheard_trust(at.group, seat, self.config.server));
            let standing = match (trust.blank, seats.has_left_caught_up(tenure)) {
                (true, _) => Standing::Blank,
                (false, false) => Standing::Joining,
                (false, true) => Standing::CaughtUp,
            };
            let mut book = Book::new(&mut tables, tenure, at.epoch, &self.config.tuning);
            book.awaits_formers = trust.heir;
            (page_of(&book, seat, &from, standing, trust), tables.lsn())
        };
        self.vault.durable(lsn).await.and(page).map_err(refusal)
    }
}
