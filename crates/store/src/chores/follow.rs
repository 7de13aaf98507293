//! Reading the peers' header logs: first to join, and then to hear of whatever this member missed.
//!
//! A joiner surveys each peer: its unmarked records, and then its log to the end. In that order, a record
//! that is marked meanwhile is not missed. It is caught up once it has surveyed a witness set in one epoch.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use protocol::cluster::GraveCursor;
use protocol::quorum::{Standing, Tally, fence_quorum};
use protocol::store::{Answer, Cursor, Follow, Learn, News, Page, Refusal, Start};
use protocol::{Sabotage, Seat, sabotaged};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::{Post, succeed};
use crate::book::{self, Book, Result, Trust};
use crate::seats::Member;
use crate::server::Server;

/// How long a question for news waits for some. Its answer moves the cursor on even if there is none, so
/// this bounds what a restart has to read.
const LONG_POLL: Duration = Duration::from_secs(20);
/// Between two questions to one peer, so that news comes in batches.
const PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Requests get a turn after this many entries of a page, because each may take an overlap scan.
const NEWS_PER_STEP: usize = 32;

pub(super) async fn run(post: Post) {
    // After a forced removal, there may be no peer left to hear from.
    let _ = post.step(|member, book| {
        member.try_unfence(book);
        member.try_catch_up(book)
    });
    join(join_all(post.others().map(|peer| follow(&post, peer))), succeed::run(&post)).await;
}

async fn follow(post: &Post, peer: Seat) {
    let mut pause = PAUSE;
    while let Ok((standing, fenced)) = post.step(|member, _| Ok((member.standing, member.fenced))) {
        let joining = standing != Standing::CaughtUp || fenced;
        let heard = if joining {
            survey(post, peer, standing).await
        } else {
            read_log(post, peer, Start::News).await.map(drop)
        };
        pause = if heard.is_some() || joining { PAUSE } else { (pause * 2).min(LONGEST_PAUSE) };
        sleep(pause).await;
    }
}

/// Inherits all that a peer knows, and counts it as a witness.
async fn survey(post: &Post, peer: Seat, own_standing: Standing) -> Option<()> {
    let mut page = read_page(post, peer, Start::Unmarked(None)).await?;
    let standing = if page.is_intact { Standing::CaughtUp } else { page.standing };
    while let Some(News::Unmarked(last, _)) = page.news.pop().filter(|_| !page.last) {
        page = read_page(post, peer, Start::Unmarked(Some(last))).await?;
    }
    await_graves(post, read_log(post, peer, Start::Log).await?).await?;
    let counted = post.step(|member, book| {
        if member.standing == own_standing {
            member.term.witnesses.insert(peer, standing);
        }
        member.try_catch_up(book)
    });
    counted.ok()
}

/// A peer has forgotten the records of deleted files, so its silence on those needs their tombstones.
pub(super) async fn await_graves(post: &Post, graves: GraveCursor) -> Option<()> {
    while post.step(|_, book| book::graves(book.tables)).ok()?.complete < graves {
        sleep(PAUSE).await;
    }
    Some(())
}

/// Reads a peer's log to its end. Returns the tombstones that the peer had then.
async fn read_log(post: &Post, peer: Seat, start: fn(Cursor) -> Start) -> Option<GraveCursor> {
    loop {
        let page = read_page(post, peer, start(post.step(|_, book| book.cursor(peer)).ok()?)).await?;
        post.step(|_, book| book.advance(peer, page.next)).ok()?;
        if page.last {
            return Some(page.graves);
        }
    }
}

async fn read_page(post: &Post, peer: Seat, from: Start) -> Option<Page> {
    hail_if_silent(post, peer).await?;
    let answer = post.ask(peer, Follow { at: post.group.at(), seat: post.seat, from }, Bytes::new()).await;
    let Some((page, _)) = answer.filter(|(page, _)| page.fits(post.group.code)) else {
        post.update(|member| member.term.silent.insert(peer));
        return None;
    };
    post.server.vault.room().await;
    let learnt = post.step(|member, book| {
        member.learn_from(peer, &page, book);
        member.note_peer_stamp(&page, book)
    });
    learnt.ok()?;
    let mut has_heard_all = true;
    for (nth, some) in page.news.chunks(NEWS_PER_STEP).enumerate() {
        if nth > 0 {
            yield_now().await;
        }
        let hear = |member: &mut Member, book: &mut Book| {
            member.hear_what_fits(some, member.standing == Standing::Blank, book)
        };
        has_heard_all &= post.step(hear).ok()?;
    }
    if !has_heard_all {
        tracing::debug!(group = %post.group.id, %peer, "no room for a peer's news, which will be read again");
        sleep(LONGEST_PAUSE).await;
    }
    has_heard_all.then_some(page)
}

/// A question for news may rightly go unanswered for a long time, so it cannot show that a peer is back.
async fn hail_if_silent(post: &Post, peer: Seat) -> Option<()> {
    if post.step(|member, _| Ok(member.term.silent.contains(peer))).ok()? {
        post.ask(peer, Learn((*post.group).clone()), Bytes::new()).await?;
        post.update(|member| member.term.silent.remove(peer));
    }
    Some(())
}

impl Member {
    /// Acts on those entries that the disk has room for. Returns whether that was all of them.
    pub(super) fn hear_what_fits(&self, entries: &[News], blank: bool, book: &mut Book) -> Result<bool> {
        let mut has_heard_all = true;
        for news in entries {
            match book.has_room_to_hear(news)? {
                true => self.hear(news, blank, book)?,
                false => has_heard_all = false,
            }
        }
        Ok(has_heard_all)
    }

    /// Acts on an entry of a peer's or a former's book.
    ///
    /// A member that has caught up knows every complete record, so an unmarked one that is new to it never was. If it
    /// took that header, it could have the record filled in after it had told the service that the file was settled.
    fn hear(&self, news: &News, blank: bool, book: &mut Book) -> Result<()> {
        match news {
            News::Unmarked(header, _)
                if self.standing == Standing::CaughtUp && book.entry(header)?.is_none() =>
            {
                Ok(())
            }
            _ => book.hear(news, blank),
        }
    }

    /// Takes from a page what it says about this member itself.
    fn learn_from(&mut self, peer: Seat, page: &Page, book: &mut Book) {
        let (first_epoch, head) = self.started;
        let went_back =
            page.followed > head && (self.tenure.since..first_epoch).contains(&page.followed.epoch);
        if went_back && (self.standing == Standing::Joining || self.standing == Standing::Blank && self.heir)
        {
            tracing::warn!(rare = "disk went back", group = %self.group.id, "this disk is older than it was");
            (self.standing, self.heir) = (Standing::Blank, false);
            self.term.witnesses.clear();
            book.set_trust(self.trust());
        }
        if !page.fenced || page.formers_left || self.group.member(peer).follows_forced_removal() {
            self.note_unfenced(peer, book);
        }
    }

    fn note_peer_stamp(&mut self, page: &Page, book: &Book) -> Result<()> {
        let Some(heard) = page.stamp.filter(|_| self.standing != Standing::CaughtUp) else { return Ok(()) };
        // Its own leader has forgotten none of the stamps that it gave out itself.
        if book::stamp(book.tables)?.is_none_or(|own| !own.has_leader_of(&heard)) {
            self.peer_stamps.retain(|it| !it.has_leader_of(&heard) || it.position > heard.position);
            if !self.peer_stamps.iter().any(|it| it.has_leader_of(&heard)) {
                self.peer_stamps.push(heard);
            }
        }
        Ok(())
    }

    /// Notes that whoever could serve a read from this seat in an earlier epoch has left it.
    pub(super) fn note_unfenced(&mut self, seat: Seat, book: &mut Book) {
        self.term.unfenced.insert(seat);
        self.try_unfence(book);
    }

    fn try_unfence(&mut self, book: &mut Book) {
        if self.fenced && self.term.unfenced.len() >= fence_quorum(self.group.code) {
            tracing::debug!(rare = "fence lifted", group = %self.group.id);
            self.fenced = false;
            self.earlier_leases_end =
                (!sabotaged(Sabotage::ForgetLeasesAtFence)).then(|| self.lease_horizon.extend());
            book.set_trust(self.trust());
        }
    }

    /// Its own disk counts among the witnesses, for what it is worth.
    fn try_catch_up(&mut self, book: &mut Book) -> Result<()> {
        let own = if self.is_intact() { Standing::CaughtUp } else { self.word() };
        let witnesses: Tally = self.term.witnesses.values().copied().chain([own]).collect();
        if self.standing == Standing::CaughtUp || !witnesses.lets_catch_up(&self.group) {
            return Ok(());
        }
        tracing::debug!(group = %self.group.id, witnesses = ?self.term.witnesses, "caught up");
        self.catch_up(book)
    }

    pub(super) fn catch_up(&mut self, book: &mut Book) -> Result<()> {
        self.standing = Standing::CaughtUp;
        self.undecided = book::inherited(book.tables, self.tenure)?.len() as u64;
        book.set_trust(self.trust());
        book.outrun_cursors()
    }
}

impl Server {
    /// The other side: answers a peer that follows this member.
    pub(crate) async fn inform(&self, Follow { at, seat, from }: Follow) -> Answer<Page> {
        if self.seats.lock().former_tenure(at, seat, self.config.server).is_ok() {
            return self.bequeath(Follow { at, seat, from }).await;
        }
        if let Start::News(cursor) = from {
            let mut news = self.seats.lock().member_at(at)?.note_collected(seat, cursor)?.subscribe();
            let _ = timeout(LONG_POLL, news.wait_for(|&latest| latest > cursor)).await;
        }
        let page = self.in_epoch(at, |member, book| {
            let page = match &from {
                Start::News(cursor) if *member.term.news[seat.index()].borrow() <= *cursor => {
                    page_of(book, seat, &Start::Log(book.head()?), member.word(), member.trust())
                }
                Start::Unmarked(Some(after)) if member.check(after).is_err() => {
                    page_of(book, seat, &Start::Unmarked(None), member.word(), member.trust())
                }
                _ => page_of(book, seat, &from, member.word(), member.trust()),
            };
            Ok(Page {
                is_intact: member.is_intact(),
                formers_left: member.term.unfenced.contains(member.tenure.seat),
                ..page?
            })
        });
        self.durable(page?).await
    }
}

/// A page of a book, for the peer in `seat`.
pub(super) fn page_of(
    book: &Book,
    seat: Seat,
    from: &Start,
    standing: Standing,
    Trust { fenced, heir, .. }: Trust,
) -> Result<Page> {
    let (news, next, last) = match from {
        Start::Unmarked(after) => {
            let unmarked = book.unmarked(after.as_ref())?;
            let last = !book.is_full_page(&unmarked);
            (
                unmarked
                    .into_iter()
                    .map(|entry| News::Unmarked(entry.header.clone(), book.holding(&entry)))
                    .collect(),
                Cursor::default(),
                last,
            )
        }
        Start::News(cursor) => book.excerpt(*cursor, Some(seat))?,
        Start::Log(cursor) => book.excerpt(*cursor, None)?,
    };
    let (followed, graves) = (book.cursor(seat)?, book::graves(book.tables)?.read);
    let stamp = book::stamp(book.tables)?;
    Ok(Page {
        standing,
        is_intact: false,
        fenced,
        heir,
        formers_left: false,
        news,
        next,
        last,
        followed,
        graves,
        stamp,
    })
}

impl Member {
    /// Notes how far a peer has read, and returns the place to watch for more.
    fn note_collected(&mut self, peer: Seat, cursor: Cursor) -> Answer<&tokio::sync::watch::Sender<Cursor>> {
        *self.term.collected.get_mut(peer.index()).ok_or(Refusal::Invalid("no such seat".into()))? = cursor;
        Ok(&self.term.news[peer.index()])
    }
}
