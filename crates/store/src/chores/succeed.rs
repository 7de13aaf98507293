//! A replacement takes over from the servers that had its seat, if they live on.
//!
//! Its own book and its former's together are all that the seat ever knew. So once it has read the former's it
//! is no longer blank, but like a member that has restarted; and the former, being of the old list, counts
//! toward its fence. Without this, a move or a needless replacement that met one real loss would leave a group
//! with two blank members and no witness set, for good.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use protocol::quorum::Standing;
use protocol::store::{Answer, Cursor, Follow, News, Page, Refusal, Start};
use protocol::{Former, Holding, Version};
use tokio::time::sleep;

use super::Post;
use super::follow::{await_graves, page_of};
use crate::book::{self, Book};
use crate::server::Server;

/// The members usually suffice, so they get this long first.
const PAUSE: Duration = Duration::from_secs(1);

pub(super) async fn run(post: &Post) {
    let formers = &post.group.member(post.seat).formers;
    while !formers.is_empty() {
        sleep(PAUSE).await;
        let in_need = post.step(|member, book| {
            Ok(member.fenced
                || member.heir && (member.standing != Standing::CaughtUp || book.has_blank_headers()?))
        });
        if in_need != Ok(true) || take_over(post, formers).await.is_some() {
            return;
        }
    }
}

/// Goes back through the formers. One that was itself still blank or fenced passes the question on.
async fn take_over(post: &Post, formers: &[Former]) -> Option<()> {
    let mut known = BTreeSet::new();
    for former in formers.iter().rev() {
        let Page { standing, fenced, .. } = read_book(post, former, &mut known).await?;
        let step = post.step(|member, book| {
            if !fenced {
                member.note_unfenced(post.seat, book);
            }
            if standing != Standing::Blank && member.heir {
                tracing::debug!(rare = "took over from a former", group = %post.group.id, former = %former.server);
                book.clear_blanks_but(&known)?;
                member.standing = member.standing.max(Standing::Joining);
                book.set_trust(member.trust());
            }
            Ok(())
        });
        step.ok()?;
        if standing != Standing::Blank && !fenced {
            break;
        }
    }
    Some(())
}

/// Inherits all that a former knows, and notes in `known` the unmarked records that it may have acknowledged.
/// Returns the last page.
async fn read_book(post: &Post, former: &Former, known: &mut BTreeSet<Version>) -> Option<Page> {
    let mut from = Start::Unmarked(None);
    loop {
        let follow = Follow { at: post.group.at(), seat: post.seat, from: from.clone() };
        let asked = post.server.peers.ask_at(&post.group, &former.address, follow, Bytes::new());
        let (page, _) = asked.await.ok()?;
        post.server.vault.room().await;
        // The former may have acknowledged these, so for them its successor counts as blank.
        post.step(|_, book| page.news.iter().try_for_each(|news| book.hear(news, true))).ok()?;
        let unmarked = page.news.iter().filter_map(|news| match news {
            News::Unmarked(header, holding) => Some((header, *holding)),
            _ => None,
        });
        let held = unmarked.clone().filter(|(_, holding)| *holding != Holding::Inherited { blank: false });
        known.extend(held.map(|(header, _)| header.version));
        from = match from {
            Start::Unmarked(_) if page.last => Start::Log(Cursor::default()),
            Start::Unmarked(_) => Start::Unmarked(Some(unmarked.clone().next_back()?.0.clone())),
            _ if page.last => return await_graves(post, page.graves).await.map(|()| page),
            _ => Start::Log(page.next),
        };
    }
}

impl Server {
    /// The other side: a former answers its successor from the book that it has kept. That book may be old.
    pub(crate) async fn bequeath(&self, Follow { at, seat, from }: Follow) -> Answer<Page> {
        let (page, lsn) = {
            let seats = self.seats.lock();
            let tenure = seats.former_tenure(at, seat)?;
            let mut tables = self.vault.lock();
            let trust = book::trust(&tables, tenure).ok().flatten().ok_or(Refusal::NotReady)?;
            let standing = if trust.blank { Standing::Blank } else { Standing::Joining };
            let book = Book::new(&mut tables, tenure, at.epoch, &self.config.tuning);
            (page_of(&book, seat, &from, standing, trust.fenced), tables.lsn())
        };
        self.vault.durable(lsn).await.and(page).map_err(crate::server::refusal)
    }
}
