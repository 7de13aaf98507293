//! Putting one question to many groups: a file's size, or facts to be stored. `settlement` has more questions.
//!
//! First each server gets one message for all its groups. A group that this leaves open is asked again alone.
//! Before all that, a few members are asked for the size of a small file that is at rest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use layout::{Layout, Width};
use parking_lot::Mutex;
use protocol::extents::DataMap;
use protocol::history::Stamp;
use protocol::position::{Position, RaiseFloor, RaiseFloors};
use protocol::quorum::{Doubt, MemberState, Tally, is_quorum, serve_read, stops_writes};
use protocol::size::{self, Outline, Reach};
use protocol::store::{
    Announce, Answer, Deliver, Extent, FileState, FindCut, FindFrontier, Frontier, MAX_ITEMS, Measure, Noted,
    Refusal, Request,
};
use protocol::watch::{TellWatchers, WrittenBack};
use protocol::wire::Call;
use protocol::{
    At, FencingToken, FileEvent, FileId, FormerMember, Generation, Group, GroupId, Seat, ServerId, Truncation,
};
use tokio::time::{Instant, timeout};

use crate::claims_met::ClaimsMet;
use crate::round::{Attempts, Event, Round, Stop};
use crate::servers::GroupConns;
use crate::watches::Watching;
use crate::write::BAR_GRACE;
use crate::{Error, Servers};
use link::health::Threshold;
use link::peer::{Peer, Reply, RpcError};

const RETRY: Duration = Duration::from_millis(50);
/// A sweep waits this long for each answer until most servers have given theirs. They may have to be
/// connected to first, and asking group by group costs ten times the messages.
const PATIENCE: Duration = Duration::from_secs(2);

/// Something to ask of each of a list of groups, which are named by their places in it.
pub(crate) trait Question: Sync {
    type Call: Call<Request = Request, Reply = Vec<Answer<Self::Answer>>>;
    type Answer: Send + Sync + 'static;

    fn call(&self, items: &[(usize, At)]) -> Self::Call;

    /// Sends the call under a watch, if the question has one.
    fn send_watched(
        &self,
        _: &Servers,
        _: &Arc<Peer>,
        _: &Self::Call,
    ) -> Option<BoxFuture<'static, Reply<Self::Call>>> {
        None
    }

    fn send(
        &self,
        servers: &Servers,
        peer: &Arc<Peer>,
        call: Self::Call,
    ) -> BoxFuture<'static, Reply<Self::Call>> {
        self.send_watched(servers, peer, &call).unwrap_or_else(|| peer.call(call, Bytes::new()).boxed())
    }

    /// An answer's [`protocol::store::Found::is_unsure`], if this question heeds it.
    fn unsure_flag(_: &mut Self::Answer) -> Option<&mut bool> {
        None
    }

    /// Whether one group has said enough. That may change with what others have said since.
    fn judge(&self, group: &Group, answers: &[(Seat, &Self::Answer)]) -> Result<(), Doubt>;

    fn judge_all(&self, roster: &GroupConns, answers: &BTreeMap<Seat, Self::Answer>) -> Result<(), Doubt> {
        let answers: Vec<_> = answers.iter().map(|(seat, answer)| (*seat, answer)).collect();
        self.judge(&roster.group, &answers)
    }
}

/// Adds up the maps that come with the answers to a `stat`: see [`Extent::data`].
#[derive(Default)]
pub(crate) struct StatCount(Mutex<BTreeMap<GroupId, u64>>);

impl StatCount {
    /// Takes answers that are enough for a read.
    pub(crate) fn note(&self, group: GroupId, answers: &[(Seat, &Extent)]) {
        if let Some(maps) = answers.iter().map(|(_, extent)| extent.data.as_ref()).collect::<Option<Vec<_>>>()
        {
            self.0.lock().insert(group, DataMap::union(maps).bytes());
        }
    }

    /// `None` unless each of these groups has been counted.
    pub(crate) fn total(self, groups: &[GroupId]) -> Option<u64> {
        let counted = self.0.into_inner();
        groups.iter().try_fold(0u64, |sum, group| sum.checked_add(*counted.get(group)?))
    }
}

struct HowLong<'a> {
    file: FileId,
    watch: Option<Watching<'a>>,
    /// What the groups that are decided know together.
    known: Mutex<Outline>,
    /// The reach of the record that has kept each of the others undecided.
    doubted: Mutex<BTreeMap<GroupId, Reach>>,
    /// Whether it is enough to hear that the file is wider than its first group, since more must then be asked.
    stops_if_wide: bool,
    count: Option<&'a StatCount>,
    claims: &'a ClaimsMet,
}

impl<'a> HowLong<'a> {
    fn of(
        file: FileId,
        watch: Option<Watching<'a>>,
        count: Option<&'a StatCount>,
        claims: &'a ClaimsMet,
    ) -> Self {
        Self {
            file,
            watch,
            count,
            claims,
            known: Mutex::default(),
            doubted: Mutex::default(),
            stops_if_wide: false,
        }
    }

    /// Asks a read quorum and one spare. Returns whether that was enough, as it is once the last record is marked.
    async fn sample(&self, servers: &Servers, roster: &GroupConns) -> bool {
        let (code, call) = (roster.group.code, self.call(&[(0, roster.group.at())]));
        let ask = |seat| self.send(servers, roster.peer(seat), call.clone()).map(move |reply| (seat, reply));
        let seats = code.core_first(self.file.0 as usize);
        let mut calls: FuturesUnordered<_> =
            seats.take(code.n().min(servers.read_width(code) + 1)).map(ask).collect();
        let mut answers = BTreeMap::new();
        while let Some((seat, reply)) = calls.next().await {
            answers.extend(reply.ok().and_then(|(mut one, _)| one.pop()?.ok()).map(|extent| (seat, extent)));
            servers.note_unsure(answers.values().any(|extent| extent.is_unsure));
            match self.judge_all(roster, &answers) {
                Err(Doubt::TooFew) => {}
                verdict => return verdict.is_ok(),
            }
        }
        false
    }
}

impl Question for HowLong<'_> {
    type Call = Measure;
    type Answer = Extent;

    fn unsure_flag(extent: &mut Extent) -> Option<&mut bool> {
        Some(&mut extent.is_unsure)
    }

    fn send_watched(
        &self,
        servers: &Servers,
        peer: &Arc<Peer>,
        call: &Measure,
    ) -> Option<BoxFuture<'static, Reply<Measure>>> {
        self.watch.map(|watch| watch.measure(servers, peer, call.clone()))
    }

    fn call(&self, items: &[(usize, At)]) -> Measure {
        let groups = items.iter().map(|(_, at)| *at).collect();
        Measure {
            file: self.file,
            groups,
            wants_data: self.count.is_some(),
            wants_open_claims: self.claims.wants_all,
        }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Extent)]) -> Result<(), Doubt> {
        let mut known = self.known.lock();
        let width = answers.iter().map(|(_, extent)| extent.outline.width).max().unwrap_or_default();
        if self.stops_if_wide && width > Width::First {
            known.width = width;
            return Ok(());
        }
        let mut doubted = self.doubted.lock();
        let outline = size::outline(group.code, answers, *known, doubted.get(&group.id).copied());
        if let Err(Doubt::Undecided(header)) = &outline {
            doubted.insert(group.id, Reach::from(header));
        }
        *known = outline?;
        self.claims.note(group, answers);
        self.count.inspect(|count| count.note(group.id, answers));
        Ok(())
    }
}

/// Has members tell watchers of records, and wait for them.
struct Tell(WrittenBack);

impl Question for Tell {
    type Call = TellWatchers;
    type Answer = MemberState;

    fn call(&self, items: &[(usize, At)]) -> TellWatchers {
        TellWatchers { groups: items.iter().map(|(_, at)| *at).collect(), written: self.0.clone() }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &MemberState)]) -> Result<(), Doubt> {
        complete_a_write(group, answers.iter().map(|&(seat, &standing)| (seat, standing)))
    }
}

/// Stores facts, and gathers what the members then knew of each file, and how far their disks had got. The flag is that of
/// [`Announce`].
struct Remember<'a>(
    &'a [(GroupId, FileId, FileEvent)],
    &'a Mutex<(FileStates, BTreeMap<ServerId, Position>)>,
    bool,
);

type FileStates = BTreeMap<FileId, FileState>;

impl Question for Remember<'_> {
    type Call = Announce;
    type Answer = Noted;

    fn call(&self, items: &[(usize, At)]) -> Announce {
        Announce(items.iter().map(|&(item, at)| (at, self.0[item].1, self.0[item].2)).collect(), self.2)
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Noted)]) -> Result<(), Doubt> {
        complete_a_write(group, answers.iter().map(|&(seat, noted)| (seat, noted.standing)))?;
        let (states, positions) = &mut *self.1.lock();
        for &(seat, noted) in answers {
            let reached = positions.entry(group.member(seat).server).or_default();
            *reached = noted.position.max(*reached);
            let known = states.entry(noted.file).or_default();
            *known = known.merge(noted.state);
        }
        Ok(())
    }
}

/// Whether something that these members have stored is as safe as a write that has returned.
pub(crate) fn complete_a_write(
    group: &Group,
    members: impl Iterator<Item = (Seat, MemberState)>,
) -> Result<(), Doubt> {
    if members.collect::<Tally>().completes_write(group.code) { Ok(()) } else { Err(Doubt::TooFew) }
}

/// The same, from the metadata leader. The flag is [`Deliver::is_optional`].
struct Obey<'a>(Remember<'a>, Stamp, bool);

impl Question for Obey<'_> {
    type Call = Deliver;
    type Answer = Noted;

    fn call(&self, items: &[(usize, At)]) -> Deliver {
        Deliver { stamp: self.1, facts: self.0.call(items), is_optional: self.2 }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Noted)]) -> Result<(), Doubt> {
        self.0.judge(group, answers)
    }
}

/// Whether a bar was used.
struct WasCut {
    stamp: Stamp,
    file: FileId,
    bar: Generation,
    found: Mutex<Option<Truncation>>,
}

impl Question for WasCut {
    type Call = FindCut;
    type Answer = Option<Truncation>;

    fn call(&self, items: &[(usize, At)]) -> FindCut {
        FindCut { stamp: self.stamp, file: self.file, groups: items.iter().map(|(_, at)| *at).collect() }
    }

    /// A cut counts wherever it is seen, so no quorum can rule it out. Nor can a member whose former may yet hand it over.
    fn judge(&self, group: &Group, answers: &[(Seat, &Option<Truncation>)]) -> Result<(), Doubt> {
        let mut found = self.found.lock();
        let cuts = answers.iter().filter_map(|(_, cut)| **cut);
        *found = cuts.chain(*found).max_by_key(|cut| cut.generation);
        let was_used = found.is_some_and(|cut| cut.generation >= self.bar);
        let has_spoken = |seat: Seat| {
            let member = group.member(seat);
            (member.address.is_empty() || answers.iter().any(|(other, _)| *other == seat))
                && member.formers.iter().all(FormerMember::is_lost)
        };
        if was_used || group.code.seats().all(has_spoken) { Ok(()) } else { Err(Doubt::TooFew) }
    }
}

/// The generation of a file's newest cut, by members on which no bar stands.
struct PastBars(FileId, Mutex<Generation>);

impl Question for PastBars {
    type Call = Measure;
    type Answer = Extent;

    fn unsure_flag(extent: &mut Extent) -> Option<&mut bool> {
        Some(&mut extent.is_unsure)
    }

    fn call(&self, items: &[(usize, At)]) -> Measure {
        Measure::size(self.0, items.iter().map(|(_, at)| *at).collect())
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Extent)]) -> Result<(), Doubt> {
        let unbarred = || answers.iter().filter(|(_, extent)| !extent.is_barred);
        let mut newest = self.1.lock();
        *newest = unbarred().map(|(_, extent)| extent.outline.generation).fold(*newest, Generation::max);
        if serve_read(group.code, unbarred().map(|&(seat, extent)| (seat, extent.standing, extent.is_unsure)))
        {
            Ok(())
        } else {
            Err(Doubt::TooFew)
        }
    }
}

/// How far a file can still grow by the writes of each group's present epoch, with no help from a caller that lives.
///
/// A record is sent only once k + 1 members have staged it, so any read quorum has one of those. Within an epoch no member
/// restarts, no record is dropped, and no staged fragment is freed unless it is covered.
struct HowFar {
    file: FileId,
    /// `None` once a group has left that unknown.
    reach: Mutex<Option<Reach>>,
    width: Mutex<Width>,
}

impl HowFar {
    fn of(file: FileId) -> Self {
        Self { file, reach: Mutex::new(Some(Reach::default())), width: Mutex::default() }
    }
}

impl Question for HowFar {
    type Call = FindFrontier;
    type Answer = Frontier;

    fn unsure_flag(frontier: &mut Frontier) -> Option<&mut bool> {
        Some(&mut frontier.is_unsure)
    }

    fn call(&self, items: &[(usize, At)]) -> FindFrontier {
        FindFrontier { file: self.file, groups: items.iter().map(|(_, at)| *at).collect() }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Frontier)]) -> Result<(), Doubt> {
        if !serve_read(
            group.code,
            answers.iter().map(|&(seat, answer)| (seat, answer.standing, answer.is_unsure)),
        ) {
            return Err(Doubt::TooFew);
        }
        let mut width = self.width.lock();
        *width = answers.iter().map(|(_, answer)| answer.width).fold(*width, Width::max);
        let mut reach = self.reach.lock();
        *reach =
            reach.and_then(|reach| answers.iter().try_fold(reach, |most, (_, it)| Some(most.max(it.reach?))));
        Ok(())
    }
}

/// A file's fencing token, or a later one.
struct WhichToken(FileId, Mutex<FencingToken>);

impl Question for WhichToken {
    type Call = FindFrontier;
    type Answer = Frontier;

    fn call(&self, items: &[(usize, At)]) -> FindFrontier {
        FindFrontier { file: self.0, groups: items.iter().map(|(_, at)| *at).collect() }
    }

    fn judge(&self, group: &Group, answers: &[(Seat, &Frontier)]) -> Result<(), Doubt> {
        let mut highest = self.1.lock();
        *highest = answers.iter().map(|(_, answer)| answer.token).fold(*highest, FencingToken::max);
        let tally: Tally = answers.iter().map(|&(seat, answer)| (seat, answer.standing)).collect();
        if tally.serves_read(group.code) { Ok(()) } else { Err(Doubt::TooFew) }
    }
}

impl Servers {
    /// Returns once each fact is complete in its group.
    pub async fn announce(&self, facts: Vec<(GroupId, FileId, FileEvent)>) -> Result<(), Error> {
        for batch in facts.chunks(MAX_ITEMS) {
            let groups: Vec<_> = batch.iter().map(|(group, ..)| *group).collect();
            self.in_time(self.canvass(&Remember(batch, &Mutex::default(), false), &groups)).await?;
        }
        Ok(())
    }

    /// Returns once no other client has pages from before these records.
    pub async fn tell_watchers(&self, written: WrittenBack, groups: &[GroupId]) -> Result<(), Error> {
        self.in_time(self.canvass(&Tell(written), groups)).await
    }

    /// Like [`Self::announce`], for the metadata leader's bars, cuts and lifts. Returns what the members knew of each file,
    /// and the floors that would reveal a disk which has gone back to before the facts.
    pub async fn deliver(
        &self,
        stamp: Stamp,
        facts: Vec<(GroupId, FileId, FileEvent)>,
    ) -> Result<(FileStates, RaiseFloors), Error> {
        let states = Mutex::default();
        for batch in facts.chunks(MAX_ITEMS) {
            let groups: Vec<_> = batch.iter().map(|(group, ..)| *group).collect();
            // A member with no room is spared, unless its group cannot do without it.
            let [first, then] =
                [true, false].map(|is_optional| Obey(Remember(batch, &states, false), stamp, is_optional));
            self.in_time(self.canvass_then(&first, &then, &groups)).await?;
        }
        let (states, positions) = states.into_inner();
        let raises = positions.into_iter().map(|(server, floor)| RaiseFloor { server, floor });
        Ok((states, RaiseFloors(raises.collect())))
    }

    /// Makes a file's width complete in its first group, after any truncate that is under way: see [`FileEvent::Widened`].
    pub(crate) async fn widen(
        &self,
        file: FileId,
        first: GroupId,
        width: Width,
        is_write_back: bool,
    ) -> Result<FileState, Error> {
        let (facts, states) = ([(first, file, FileEvent::Widened(width))], Mutex::default());
        let (mut attempts, mut first_refused) = (Attempts::default(), None);
        loop {
            match self.canvass(&Remember(&facts, &states, is_write_back), &[first]).await {
                Err(Error::Full) => {
                    let as_of = *first_refused.get_or_insert_with(Instant::now);
                    self.await_room(first, self.roster(first)?.group.code, as_of, |_| 0).await?;
                }
                outcome => break outcome?,
            }
            attempts.pause(self).await;
        }
        // The file's size rests on its width, so that needs the same evidence as a write.
        let (roster, (mut states, positions)) = (self.roster(first)?, states.into_inner());
        if roster.outliers(Threshold::TO_LEAVE).is_empty() {
            roster.group.code.seats().for_each(|seat| roster.peer(seat).owe_sync());
        } else if self.cap_cache().is_none() {
            // A guest's mount would ignore these, because they are not signed.
            positions.into_iter().for_each(|(server, it)| self.exposure().note_position(server, it.into()));
            self.exposure().note_exposed();
        }
        Ok(states.remove(&file).unwrap_or_default())
    }

    /// A width that is no less than any that is complete in the file's first group.
    pub async fn width(&self, file: FileId, first: GroupId) -> Result<Width, Error> {
        let question = HowFar::of(file);
        self.in_time(self.canvass(&question, &[first])).await?;
        Ok(question.width.into_inner())
    }

    /// For the metadata leader: the newest cut that members of these groups have. To say that it is older than the
    /// bar takes an answer from every member that has not been given up for lost.
    pub async fn find_cut(
        &self,
        stamp: Stamp,
        file: FileId,
        bar: Generation,
        groups: &[GroupId],
    ) -> Result<Option<Truncation>, Error> {
        let question = WasCut { stamp, file, bar, found: Mutex::default() };
        self.in_time(self.canvass(&question, groups)).await?;
        Ok(question.found.into_inner())
    }

    /// Waits until every bar that was complete in a group has ended. Returns a generation that covers their cuts.
    pub(crate) async fn outlast_bars(&self, file: FileId, group: GroupId) -> Result<Generation, Error> {
        let question = PastBars(file, Mutex::default());
        let (groups, deadline) = ([group], self.options().deadline + BAR_GRACE);
        let asking = self.canvass(&question, &groups);
        link::deadline::timeout_awake(deadline, asking).await.map_err(|_| Error::Unavailable)??;
        Ok(question.1.into_inner())
    }

    /// No write whose caller had gone before this call takes the file beyond the result, unless it is from an earlier epoch
    /// than the one that comes with each group that may have records of the file. `None` if that cannot be told.
    pub(crate) async fn frontier(
        &self,
        file: FileId,
        layout: &Layout,
    ) -> Result<(Option<Reach>, Vec<At>), Error> {
        let question = HowFar::of(file);
        let groups = loop {
            let asked = *question.width.lock();
            let groups = layout.groups_within(asked);
            self.canvass(&question, &groups).await?;
            if *question.width.lock() == asked {
                break groups;
            }
        };
        // These are no earlier than the epochs in which the groups answered.
        let epochs = groups.iter().map(|&group| Ok(self.roster(group)?.group.at()));
        Ok((question.reach.into_inner(), epochs.collect::<Result<_, Error>>()?))
    }

    /// A token that is no lower than any that is complete in the group.
    pub async fn token(&self, file: FileId, group: GroupId) -> Result<FencingToken, Error> {
        let question = WhichToken(file, Mutex::default());
        self.in_time(self.canvass(&question, &[group])).await?;
        Ok(question.1.into_inner())
    }

    /// What these groups together know of a file's size, going by what is stored. It leaves claims out.
    pub async fn outline(&self, file: FileId, groups: &[GroupId]) -> Result<Outline, Error> {
        self.outline_under(file, groups, None, None, &ClaimsMet::default()).await
    }

    pub(crate) async fn outline_under(
        &self,
        file: FileId,
        groups: &[GroupId],
        watch: Option<Watching<'_>>,
        count: Option<&StatCount>,
        claims: &ClaimsMet,
    ) -> Result<Outline, Error> {
        let question = HowLong::of(file, watch, count, claims);
        self.canvass(&question, groups).await?;
        Ok(question.known.into_inner())
    }

    /// What a file's first group knows of its size. As soon as one member says that the file is wider, only the width is given.
    pub(crate) async fn outline_if_small(
        &self,
        file: FileId,
        first: GroupId,
        watch: Option<Watching<'_>>,
        count: Option<&StatCount>,
        claims: &ClaimsMet,
    ) -> Result<Outline, Error> {
        let question = HowLong { stops_if_wide: true, ..HowLong::of(file, watch, count, claims) };
        let roster = self.roster(first)?;
        let is_at_rest = !roster.group.code.seats().any(|seat| roster.peer(seat).may_lack_marks(file));
        if !is_at_rest || !timeout(self.hedge(), question.sample(self, &roster)).await.unwrap_or(false) {
            self.canvass(&question, &[first]).await?;
        }
        Ok(question.known.into_inner())
    }

    pub(crate) async fn canvass<Q: Question>(&self, question: &Q, groups: &[GroupId]) -> Result<(), Error> {
        self.canvass_then(question, question, groups).await
    }

    /// Puts the `first` question to all, and the other `question` to the groups that this leaves open.
    async fn canvass_then<Q: Question>(
        &self,
        first: &Q,
        question: &Q,
        groups: &[GroupId],
    ) -> Result<(), Error> {
        let rosters = groups.iter().map(|&group| self.roster(group)).collect::<Result<Vec<_>, _>>()?;
        let open = self.sweep(first, &rosters).await;
        let insisting: Vec<_> =
            open.into_iter().map(|item| self.insist(question, item, groups[item])).collect();
        try_join_all(insisting).await.map(drop)
    }

    /// Asks every server once, until each group is decided or the answers stop coming. Returns the other groups.
    pub(crate) async fn sweep<Q: Question>(
        &self,
        question: &Q,
        rosters: &[Arc<GroupConns>],
    ) -> BTreeSet<usize> {
        let mut by_server = BTreeMap::<_, Vec<(usize, Seat)>>::new();
        for (item, roster) in rosters.iter().enumerate() {
            for seat in roster.group.code.seats() {
                let member = roster.group.member(seat);
                by_server.entry((member.server, &member.address)).or_default().push((item, seat));
            }
        }
        let mut calls = FuturesUnordered::new();
        for seats in by_server.into_values() {
            let items: Vec<_> = seats.iter().map(|&(item, _)| (item, rosters[item].group.at())).collect();
            let peer = rosters[seats[0].0].peer(seats[0].1);
            calls.push(question.send(self, peer, question.call(&items)).map(|reply| (seats, reply)));
        }

        let mut answers: Vec<_> = rosters.iter().map(|_| BTreeMap::new()).collect();
        let mut open: BTreeSet<_> = (0..rosters.len()).collect();
        let (began, asked, longest) = (Instant::now(), calls.len(), self.fit_to_deadline(PATIENCE));
        while let Some(&first) = open.first() {
            if question.judge_all(&rosters[first], &answers[first]).is_ok() {
                open.remove(&first);
                continue;
            }
            if open.iter().all(|&item| lacks_only_outliers(&rosters[item], &answers[item])) {
                break;
            }
            let patience = if calls.len() * 2 > asked { longest } else { began.elapsed().min(longest) };
            // If so many leave it open, a write is under way. Asking again will decide it, even if the others stay silent.
            let hedge =
                if answers[first].len() > rosters[first].group.code.k() { RETRY } else { self.hedge() };
            let Ok(Some((seats, reply))) = timeout(patience.max(hedge), calls.next()).await else {
                break;
            };
            for ((item, seat), answer) in seats.into_iter().zip(reply.map(|(all, _)| all).unwrap_or_default())
            {
                answers[item].extend(answer.map(|answer| (seat, answer)));
                if open.contains(&item) && question.judge_all(&rosters[item], &answers[item]).is_ok() {
                    open.remove(&item);
                }
            }
        }
        open
    }

    async fn insist<Q: Question>(&self, question: &Q, item: usize, group: GroupId) -> Result<(), Error> {
        let mut attempts = Attempts::default();
        loop {
            let roster = self.roster(group)?;
            match self.ask_group(question, item, &roster).await {
                Ok(()) => return Ok(()),
                Err(stop) => attempts.after(stop, self, &roster).await?,
            }
        }
    }

    async fn ask_group<Q: Question>(
        &self,
        question: &Q,
        item: usize,
        roster: &Arc<GroupConns>,
    ) -> Result<(), Stop> {
        let group = &roster.group;
        let mut round = Round::new(self, roster, RETRY);
        let ask = |round: &mut Round<Q::Call>, seat| {
            let call = question.call(&[(item, group.at())]);
            match question.send_watched(self, roster.peer(seat), &call) {
                Some(reply) => round.expect(seat, reply),
                None => round.ask(seat, call, Bytes::new()),
            }
        };
        group.code.seats().for_each(|seat| ask(&mut round, seat));
        let (mut answers, mut full) = (BTreeMap::new(), protocol::Seats::default());
        loop {
            let event = round.next().await?;
            let impatient = matches!(event, Event::Tick);
            match event {
                Event::Answer(seat, mut one, _) => match one.pop() {
                    Some(Ok(answer)) => drop(answers.insert(seat, answer)),
                    Some(Err(refusal)) => {
                        if refusal == Refusal::Full {
                            full.insert(seat);
                        }
                        if stops_writes(group.code, full) {
                            return Err(Error::Full.into());
                        }
                        round.refused(seat, RpcError::Refused(refusal))?;
                    }
                    None => {}
                },
                Event::Told(seat) => ask(&mut round, seat),
                Event::Missed | Event::Tick => {}
            }
            let mut is_any_unsure = false;
            for (&seat, answer) in &mut answers {
                if let Some(is_unsure) = Q::unsure_flag(answer) {
                    *is_unsure &= !round.proven().contains(seat);
                    is_any_unsure |= *is_unsure;
                }
            }
            match question.judge_all(roster, &answers) {
                Ok(()) => return Ok(()),
                Err(Doubt::TooFew) if impatient && is_any_unsure => {
                    round.ask_for_proofs(answers.keys().copied().collect())
                }
                Err(Doubt::Undecided(header)) if impatient || lacks_only_outliers(roster, &answers) => {
                    return Err(Stop::SizeUndecided(header));
                }
                Err(_) => {}
            }
            // Those that answered are asked again too, for they may have caught up since.
            let waiting = round.waiting();
            for seat in group.code.seats().filter(|&seat| impatient && !waiting.contains(seat)) {
                ask(&mut round, seat);
            }
        }
    }
}

/// Whether more than k members have answered, and there are others, none of which is worth waiting for.
fn lacks_only_outliers<A>(roster: &GroupConns, answers: &BTreeMap<Seat, A>) -> bool {
    let missing = protocol::Seats::all(roster.group.code) - answers.keys().copied().collect();
    is_quorum(roster.group.code, answers.keys().copied().collect())
        && !missing.is_empty()
        && (missing - roster.outliers(Threshold::TO_AVOID)).is_empty()
}
