//! Which errors the faults excuse.
//!
//! Each fault is noted with what it disturbed, and when. An error is excused only by a fault that could have caused
//! it: one that reached that client, during that call or shortly before. So a partition of `client0` in the first
//! minute excuses nothing on `client1`, and nothing on `client0` in the third minute.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use checker::{Call, Caller, Event, History};
use client::Error;
use client::namespace::{LEASE_TIME, Refusal};
use parking_lot::Mutex;
use protocol::allocation::HOLE_BLOCK;
use simhost::World;

use crate::Plan;

/// How long a fault's effects may outlast it. A dead connection is noticed in 10 s, and an election may follow.
const AFTERMATH: Duration = Duration::from_secs(20);
/// A lease lapses only if its client is disturbed for at least this long in all. It is less than the lease's time,
/// because a renewal is held for some seconds before the fault, and a new connection takes some after it.
const SHORTEST_LAPSE: Duration = Duration::from_secs(LEASE_TIME.as_secs() / 3);

/// In the calm, a client has flushed a closed file and given its permit back within this time.
const CLOSE_REPORT_TIME: Duration = Duration::from_secs(10);

/// The outcome of a call whose process was killed.
pub(crate) const KILLED: &str = "its process was killed";

/// What a fault disturbs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Target {
    /// Daemons, or paths between them. That may delay any client, but costs none its lease.
    Daemons,
    /// The free space on some daemon's disk.
    Space,
    /// The machine of one client, or its paths to the daemons.
    Client(Arc<str>),
    /// The same, if it is frozen with its clocks.
    Frozen(Arc<str>),
    /// No fault, but a worker on this machine that has locked a file and has not yet closed it.
    LockHolder(Arc<str>),
    /// A staged scenario does its own harm, and judges its own errors. That excuses no lack of space, and no suspect bytes.
    Everything,
    /// The metadata service's history. A restore ends every lease, however soon it is over.
    History,
    /// The operator forces a server out, or accepts an old disk. Nothing else makes bytes suspect.
    Force,
}

/// A call that returned an error.
pub(crate) struct FailedCall<'a> {
    pub(crate) error: &'a Error,
    /// Whether it takes up space. Reads, deletes and truncates that shorten must work on a full disk.
    pub(crate) needs_space: bool,
    /// Whether it is a read or a size. A bar holds up neither.
    pub(crate) only_looks: bool,
    pub(crate) machine: &'a Arc<str>,
    /// Its number in the history.
    pub(crate) client: u32,
    pub(crate) began: Duration,
    /// The file of its descriptor, and when the open of that began.
    pub(crate) open: Option<(u64, Duration)>,
    pub(crate) read_only: Option<ReadOnly<'a>>,
}

/// A read through a descriptor that cannot write. No other call is refused a hole.
pub(crate) struct ReadOnly<'a> {
    pub(crate) range: Range<u64>,
    /// One for each event in the history.
    pub(crate) callers: &'a [Caller],
    /// The machine of each client, by its number in the history.
    pub(crate) machines: &'a [Arc<str>],
}

/// What has become of the clients, and of the files that they opened. Times are as in the history.
pub(crate) struct Openers<'a> {
    /// The machine of each client, by its number in the history.
    pub(crate) machines: &'a [Arc<str>],
    /// When each client that has died did so.
    pub(crate) deaths: &'a BTreeMap<u32, u64>,
    /// When each descriptor was closed, by the start of its open.
    pub(crate) closes: &'a BTreeMap<u64, u64>,
}

#[derive(Clone)]
pub(crate) struct Excuses {
    world: World,
    episodes: Arc<Mutex<Vec<Episode>>>,
}

struct Episode {
    target: Target,
    began: Duration,
    ended: Option<Duration>,
}

/// A fault that lasts until this is dropped.
#[must_use]
pub(crate) struct Disturbance {
    excuses: Excuses,
    episode: usize,
}

impl Drop for Disturbance {
    fn drop(&mut self) {
        self.excuses.episodes.lock()[self.episode].ended = Some(self.excuses.world.elapsed());
    }
}

impl Excuses {
    pub(crate) fn new(world: &World) -> Self {
        Self { world: world.clone(), episodes: Arc::default() }
    }

    pub(crate) fn disturb(&self, target: Target) -> Disturbance {
        let mut episodes = self.episodes.lock();
        episodes.push(Episode { target, began: self.world.elapsed(), ended: None });
        Disturbance { excuses: self.clone(), episode: episodes.len() - 1 }
    }

    /// Whether some fault excuses a call that has failed just now.
    pub(crate) fn cover(&self, call: &FailedCall, plan: &Plan, history: &History) -> bool {
        let met = |target: &Target| self.disturbed_for(target, call.began).is_some();
        let was_delayed = || self.may_have_timed_out(call.machine, call.began, plan);
        // A descriptor that has lost its lock or its file keeps failing, so this looks back to its open.
        let may_have_lapsed = || {
            let since = call.open.map_or(call.began, |(_, opened)| opened);
            self.may_have_lapsed(call.machine, since)
        };
        let awaited_a_peer = || {
            !plan.is_patient()
                && call.open.is_some_and(|(file, _)| self.has_stuck_change(file, call, history))
        };
        // A client's clock may run a tenth fast.
        let has_waited = self.world.elapsed() - call.began >= plan.deadline * 9 / 10;
        match call.error {
            Error::Full | Error::Refused(Refusal::NoSpace | Refusal::ServersFull) => {
                call.needs_space && met(&Target::Space)
            }
            Error::Unavailable | Error::Meta(_) => has_waited && (was_delayed() || awaited_a_peer()),
            // The first is also the error of a call under a lock that waited in vain for a renewal.
            Error::Refused(Refusal::Lapsed) | Error::NoAppendTurn => may_have_lapsed() || was_delayed(),
            // An open file is deleted only if it has no name, and its client's lease has lapsed.
            Error::Stale | Error::Refused(Refusal::NotFound) => {
                may_have_lapsed() && may_be_nameless(history, call)
            }
            Error::Unwritten(range) => call
                .open
                .is_some_and(|(file, _)| has_unfinished_write(history, file, range.start, call.began, plan)),
            Error::Fenced => !call.only_looks && may_have_lapsed() && may_have_a_successor(history, call),
            Error::Suspect(byte) => self.was_forced_since_written(history, call, *byte, plan),
            Error::Refused(Refusal::LockLost) => self.may_have_lost_a_lock(call.machine, call.began),
            Error::Refused(Refusal::Forgotten) => met(&Target::History),
            Error::Lost(file) => self
                .first_unsaved_write(history, (call.client, call.machine), file.0, call.began, plan)
                .is_some_and(|since| self.may_have_failed_a_write(call.machine, since, plan)),
            Error::Refused(Refusal::MayLackWrites) => {
                call.open.zip(call.read_only.as_ref()).is_some_and(|((file, _), read)| {
                    plan.buffered
                        && self.has_harmed_an_opener(history, file, read.machines, plan)
                        && may_meet_a_hole(history, file, read, call.began)
                })
            }
            _ => false,
        }
    }

    /// When a client began the oldest buffered write to a file whose loss it may still remember `at` that time.
    ///
    /// A good sync on that client ends the memory, and so does emptying the file. If another client has emptied it, this
    /// one finds that out by a read, which a fault can keep from succeeding.
    pub(crate) fn first_unsaved_write(
        &self,
        history: &History,
        (client, machine): (u32, &Arc<str>),
        file: u64,
        at: Duration,
        plan: &Plan,
    ) -> Option<Duration> {
        let hindrances = [Target::Daemons, Target::Client(machine.clone())];
        let can_read =
            !plan.is_sluggish() && hindrances.iter().all(|it| self.disturbed_for(it, at).is_none());
        let ends_losses = |event: &&Event| {
            let is_own = event.client == client;
            let is_fit = event.call == Call::Sync { file } && is_own
                || event.call == Call::Truncate { file, size: 0 } && (is_own || can_read);
            is_fit && event.outcome == checker::Outcome::Done && Duration::from_nanos(event.end) < at
        };
        let ended = history.events().iter().rfind(ends_losses).map_or(0, |event| event.start);
        let mut own = history.events().iter().filter(|event| event.client == client && event.end >= ended);
        let first =
            own.find(|event| matches!(event.call, Call::Write { file: written, .. } if written == file));
        first.filter(|_| plan.needs_syncs()).map(|first| Duration::from_nanos(first.start))
    }

    /// Whether a write that a client sent in the background after `since` may have failed, with no call to say so.
    pub(crate) fn may_have_failed_a_write(&self, machine: &Arc<str>, since: Duration, plan: &Plan) -> bool {
        self.may_have_lapsed(machine, since)
            || self.may_have_timed_out(machine, since, plan)
            || self.disturbed_for(&Target::Space, since).is_some()
    }

    /// Whether a rename may be refused, because its file may lack buffered writes. That takes a client which opened a file that
    /// could have the name `from` by now, and came to harm before it had closed that. And the rename must replace another file,
    /// unless the file has been synced since that open, for then it may get no new name at all.
    pub(crate) fn cover_refused_rename(
        &self,
        history: &History,
        (from, to, began): (&str, &str, Duration),
        openers: &Openers,
        plan: &Plan,
    ) -> bool {
        let replaces = !opens_of(history, to, began).is_empty();
        let is_synced_since = |open: &Event| {
            let is_of_it = |it: &Event| matches!(it.call, Call::Sync { file } if may_name(open, file));
            history.events().iter().any(|it| is_of_it(it) && it.end >= open.start)
        };
        let opens = opens_of(history, from, began).into_iter();
        let opens = opens.filter(|open| !self.was_closed_in_peace(open, openers, plan));
        plan.buffered
            && self.has_harmed_any(
                opens.filter(|open| replaces || is_synced_since(open)),
                openers.machines,
                plan,
            )
    }

    /// Whether nothing disturbed a client from an open until it had had time to flush the file and report the close.
    fn was_closed_in_peace(&self, open: &Event, openers: &Openers, plan: &Plan) -> bool {
        let Some(&closed) = openers.closes.get(&open.start) else { return false };
        let span = Duration::from_nanos(open.start)..Duration::from_nanos(closed) + CLOSE_REPORT_TIME;
        let own = Target::Client(openers.machines[open.client as usize].clone());
        let faults = [own, Target::Daemons, Target::History, Target::Everything];
        !plan.is_sluggish()
            && openers.deaths.get(&open.client).is_none_or(|&death| Duration::from_nanos(death) > span.end)
            && !faults.iter().any(|fault| self.was_disturbed(fault, span.clone()))
    }

    /// Whether a client may have opened the file, and then died or lost a write.
    fn has_harmed_an_opener(&self, history: &History, file: u64, machines: &[Arc<str>], plan: &Plan) -> bool {
        let is_open = |it: &&Event| matches!(it.call, Call::Create { .. }) && may_name(it, file);
        self.has_harmed_any(history.events().iter().filter(is_open), machines, plan)
    }

    fn has_harmed_any<'a>(
        &self,
        mut opens: impl Iterator<Item = &'a Event>,
        machines: &[Arc<str>],
        plan: &Plan,
    ) -> bool {
        opens.any(|open| {
            let (machine, since) = (&machines[open.client as usize], Duration::from_nanos(open.start));
            let has_died = machines[open.client as usize + 1..].contains(machine);
            has_died
                || self.disturbed_for(&Target::Client(machine.clone()), since).is_some()
                || self.may_have_failed_a_write(machine, since, plan)
        })
    }

    fn may_have_timed_out(&self, machine: &Arc<str>, since: Duration, plan: &Plan) -> bool {
        let met = |target: Target| self.disturbed_for(&target, since).is_some();
        !plan.is_patient()
            && (met(Target::Daemons) || met(Target::Client(machine.clone())) || plan.is_sluggish())
    }

    /// Whether a client may have lost its lease after `since`.
    pub(crate) fn may_have_lapsed(&self, machine: &Arc<str>, since: Duration) -> bool {
        self.may_have_lapsed_in(machine, since..Duration::MAX)
    }

    /// The same for a span of time.
    pub(crate) fn may_have_lapsed_in(&self, machine: &Arc<str>, span: Range<Duration>) -> bool {
        self.was_disturbed(&Target::History, span.clone())
            || self.disturbed_in(&Target::Client(machine.clone()), span) >= Some(SHORTEST_LAPSE)
    }

    /// Whether a server has been forced out since the call's file was created or emptied, or this byte of it was stored.
    fn was_forced_since_written(&self, history: &History, call: &FailedCall, byte: u64, plan: &Plan) -> bool {
        let Some((file, _)) = call.open else { return false };
        let events = || history.events().iter();
        let created = events().find(|it| matches!(it.call, Call::Create { .. }) && may_name(it, file));
        let renews = |it: &Event| {
            it.call == Call::Truncate { file, size: 0 } || !plan.buffered && writes_to(it, file, byte)
        };
        let renewed = events().rfind(|it| {
            renews(it) && it.outcome == checker::Outcome::Done && Duration::from_nanos(it.end) < call.began
        });
        let since = Duration::from_nanos(renewed.or(created).map_or(0, |event| event.start));
        self.disturbed_for(&Target::Force, since).is_some()
    }

    /// Whether a descriptor that was open after `since` may have lost its lock.
    fn may_have_lost_a_lock(&self, machine: &Arc<str>, since: Duration) -> bool {
        let targets = [Target::LockHolder(machine.clone()), Target::Everything];
        let is_open =
            |it: &&Episode| targets.contains(&it.target) && it.ended.is_none_or(|ended| ended >= since);
        let locked = self.episodes.lock().iter().filter(is_open).map(|episode| episode.began).min();
        locked.is_some_and(|locked| self.may_have_lapsed(machine, locked))
    }

    /// Whether a fault was felt at any time in this span.
    pub(crate) fn was_disturbed(&self, target: &Target, span: Range<Duration>) -> bool {
        let is_felt =
            |it: &Episode| it.began <= span.end && it.ended.is_none_or(|end| end + AFTERMATH >= span.start);
        self.episodes.lock().iter().any(|it| it.target == *target && is_felt(it))
    }

    /// For how long in all the faults that were felt after `since` have lasted. `None` if there was none.
    fn disturbed_for(&self, target: &Target, since: Duration) -> Option<Duration> {
        self.disturbed_in(target, since..Duration::MAX)
    }

    /// The same for those that were felt in a span of time, up to its end.
    pub(crate) fn disturbed_in(&self, target: &Target, span: Range<Duration>) -> Option<Duration> {
        let (until, episodes) = (self.world.elapsed().min(span.end), self.episodes.lock());
        let is_staged = |it: &Episode| {
            it.target == Target::Everything && !matches!(target, Target::Space | Target::Force)
        };
        let aimed = episodes.iter().filter(|it| it.target == *target || is_staged(it));
        aimed
            .map(|episode| episode.began..episode.ended.map_or(until, |ended| ended.min(until)))
            .filter(|fault| fault.start <= fault.end && fault.end + AFTERMATH >= span.start)
            .map(|fault| fault.end - fault.start)
            .reduce(|a, b| a + b)
    }

    /// Whether a change to the file has lately failed, or is still under way. A call that meets its records waits
    /// until they are settled, which takes longer than a short deadline. That change needs an excuse of its own.
    fn has_stuck_change(&self, file: u64, call: &FailedCall, history: &History) -> bool {
        let began = call.began.as_nanos() as u64;
        let stuck = history.failures().filter(|event| {
            // A truncate that is killed leaves its bar for 2 s, which also holds up the changes that began before it.
            let has_left_a_bar = matches!(event.call, Call::Truncate { .. })
                && matches!(&event.outcome, checker::Outcome::Failed(why) if why == KILLED);
            (if has_left_a_bar { !call.only_looks } else { event.start < began })
                && event.end.saturating_add(AFTERMATH.as_nanos() as u64) >= began
        });
        stuck.into_iter().any(|event| match event.call {
            Call::Write { file: changed, .. }
            | Call::Allocate { file: changed, .. }
            | Call::Truncate { file: changed, .. } => changed == file,
            _ => false,
        })
    }
}

/// The opens of every file that could have this name, when a call `began` then.
pub(crate) fn opens_of<'a>(history: &'a History, from: &'a str, began: Duration) -> Vec<&'a Event> {
    let (mut names, mut seen, mut opens) =
        (vec![(from, began.as_nanos() as u64)], BTreeSet::new(), Vec::new());
    while let Some((name, at)) = names.pop() {
        // Whatever had the name before it was last freed is another file.
        let frees = |it: &&Event| {
            let takes_name = match &it.call {
                Call::Unlink { name: gone } => gone == name,
                Call::Rename { from, to } => from == name && to != name,
                _ => false,
            };
            takes_name && it.outcome == checker::Outcome::Done && it.end < at
        };
        let freed = history.events().iter().filter(frees).map(|it| it.start).max().unwrap_or(0);
        for it in effective_since(history, Duration::from_nanos(freed)) {
            match &it.call {
                Call::Create { name: opened, .. } if opened == name => opens.push(it),
                Call::Rename { from, to } if to == name && seen.insert((from, it.start)) => {
                    names.push((from.as_str(), it.start));
                }
                _ => {}
            }
        }
    }
    opens
}

pub(crate) fn writes_to(event: &Event, file: u64, byte: u64) -> bool {
    matches!(event.call, Call::Write { file: written, offset, len, .. } if written == file && (offset..offset + len).contains(&byte))
}

/// Whether a write to this byte has not succeeded, and the byte was neither written again nor cut off before `now`.
/// A write that was buffered may have been lost after it returned.
fn has_unfinished_write(history: &History, file: u64, byte: u64, now: Duration, plan: &Plan) -> bool {
    let events = || history.events().iter();
    let writes_it = |event: &Event| writes_to(event, file, byte);
    let is_done = |event: &Event| event.outcome == checker::Outcome::Done;
    let is_stored = |event: &Event| writes_it(event) && is_done(event) && !plan.buffered;
    let cuts_it = |event: &Event| {
        is_done(event)
            && matches!(event.call, Call::Truncate { file: cut, size } if cut == file && size <= byte)
    };
    let repairs = events().filter(|it| it.end < now.as_nanos() as u64 && (is_stored(it) || cuts_it(it)));
    let repaired = repairs.map(|repair| repair.start).max().unwrap_or(0);
    events().any(|event| writes_it(event) && !is_stored(event) && event.end >= repaired)
}

/// Whether a read may have met a block of the file with no byte that was synced before it `began`, and not cut off since.
fn may_meet_a_hole(history: &History, file: u64, read: &ReadOnly, began: Duration) -> bool {
    let events = || history.events().iter().zip(read.callers);
    let is_synced = |write: &Event, writer: &Caller| {
        let next_sync = events().find(|(it, caller)| {
            it.call == Call::Sync { file } && caller.descriptor == writer.descriptor && it.start >= write.end
        });
        let is_done = |it: &Event| it.outcome == checker::Outcome::Done;
        is_done(write)
            && next_sync.is_some_and(|(it, _)| is_done(it) && Duration::from_nanos(it.end) <= began)
    };
    let (mut longest, mut stored) = (0, Vec::new());
    for (event, caller) in events() {
        match event.call {
            Call::Write { file: written, offset, len, .. } if written == file => {
                longest = longest.max(offset + len);
                let cuts = effective_since(history, Duration::from_nanos(event.start));
                let end = cuts.fold(offset + len, |end, it| match it.call {
                    Call::Truncate { file: cut, size } if cut == file => end.min(size),
                    _ => end,
                });
                if offset < end && is_synced(event, caller) {
                    stored.push(offset / HOLE_BLOCK..end.div_ceil(HOLE_BLOCK));
                }
            }
            Call::Truncate { file: sized, size } | Call::Allocate { file: sized, size } if sized == file => {
                longest = longest.max(size);
            }
            _ => {}
        }
    }
    let Range { start, end } = read.range.start..read.range.end.min(longest);
    let mut blocks = start / HOLE_BLOCK..end.div_ceil(HOLE_BLOCK);
    start < end && blocks.any(|block| !stored.iter().any(|it| it.contains(&block)))
}

/// Whether another client may have truncated or opened the call's file since its descriptor was opened.
fn may_have_a_successor(history: &History, call: &FailedCall) -> bool {
    let Some((file, opened)) = call.open else { return false };
    effective_since(history, opened).filter(|event| event.client != call.client).any(|event| {
        match event.call {
            Call::Truncate { file: cut, .. } => cut == file,
            Call::Create { .. } => may_name(event, file),
            _ => false,
        }
    })
}

/// Whether some name that the call's file may have had was removed or replaced since its descriptor was opened.
fn may_be_nameless(history: &History, call: &FailedCall) -> bool {
    let Some((file, opened)) = call.open else { return false };
    // A rename does not replace the file that it moves.
    let names_apart_from = |judged: &Event| {
        let mut names = BTreeSet::from_iter(history.events().iter().filter_map(|event| match &event.call {
            Call::Create { name, .. } if event.outcome == checker::Outcome::File(file) => Some(name),
            _ => None,
        }));
        let others = || effective_since(history, opened).filter(|event| !std::ptr::eq(*event, judged));
        while let Some(gained) = others().find_map(|event| match &event.call {
            Call::Rename { from, to } if names.contains(from) && !names.contains(to) => Some(to),
            _ => None,
        }) {
            names.insert(gained);
        }
        names
    };
    effective_since(history, opened).any(|event| match &event.call {
        Call::Rename { from, to } if from == to => false,
        Call::Unlink { name } | Call::Rename { to: name, .. } => names_apart_from(event).contains(name),
        _ => false,
    })
}

/// The calls that may have taken effect after `since`. One that failed may do so after its end.
pub(crate) fn effective_since(history: &History, since: Duration) -> impl Iterator<Item = &Event> {
    history.events().iter().filter(move |event| match event.outcome {
        checker::Outcome::NotFound | checker::Outcome::Exists => false,
        _ => !event.is_definite() || Duration::from_nanos(event.end) >= since,
    })
}

fn may_name(event: &Event, file: u64) -> bool {
    use checker::Outcome::{Failed, File, Pending};
    event.outcome == File(file) || matches!(event.outcome, Pending | Failed(_))
}

#[cfg(test)]
mod tests {
    use checker::Outcome;
    use simhost::Tracing;

    use super::*;

    const WRITE: Call = Call::Write { file: 1, offset: 0, len: 1, stamp: checker::Stamp(1) };

    /// Whether an error of client 0 is excused, if a disk was full after its write and these calls came long after that.
    fn is_excused(error: Error, only_looks: bool, calls: &[(u32, Call, Outcome)]) -> bool {
        let run = simhost::run(0, Tracing::Off, async |world| {
            let quiet = Plan::quiet(&world.dice().fork(), "2+2", 5);
            let plan = Plan { buffered: true, deadline: Duration::from_secs(2), ..quiet };
            let (excuses, mut history) = (Excuses::new(&world), History::default());
            let mut record = |(client, call, outcome)| {
                let now = world.elapsed().as_nanos() as u64;
                let ticket = history.begin(client, now, call);
                history.finish(ticket, now + 1, outcome);
            };
            record((0, WRITE, Outcome::Done));
            drop(excuses.disturb(Target::Space));
            tokio::time::sleep(AFTERMATH * 2).await;
            calls.iter().cloned().for_each(record);
            tokio::time::sleep(Duration::from_secs(1)).await;
            let (error, machine, began) = (&error, &"client0".into(), world.elapsed());
            let open = Some((1, began));
            tokio::time::sleep(plan.deadline).await;
            let call = FailedCall {
                error,
                needs_space: false,
                only_looks,
                machine,
                client: 0,
                began,
                open,
                read_only: None,
            };
            excuses.cover(&call, &plan, &history)
        });
        run.outcome.expect("it runs")
    }

    #[test]
    fn the_excuse_for_lost_writes_ends_when_the_file_is_emptied_or_that_client_syncs_it() {
        let is_excused_after = |client, call| {
            is_excused(Error::Lost(protocol::FileId(1)), true, &[(client, call, Outcome::Done)])
        };
        assert!(!is_excused_after(0, Call::Truncate { file: 1, size: 0 }));
        assert!(!is_excused_after(1, Call::Truncate { file: 1, size: 0 }));
        assert!(!is_excused_after(0, Call::Sync { file: 1 }));
        assert!(is_excused_after(1, Call::Sync { file: 1 }));
        assert!(is_excused_after(0, Call::Truncate { file: 1, size: 1 }));
    }

    #[test]
    fn suspect_bytes_need_a_forced_removal_and_a_fence_needs_a_lapse() {
        let cut = [(1, Call::Truncate { file: 1, size: 1 }, Outcome::Done)];
        assert!(!is_excused(Error::Suspect(0), true, &cut) && !is_excused(Error::Fenced, false, &cut));
    }

    #[test]
    fn a_fence_needs_another_clients_call_and_a_stale_file_needs_the_loss_of_its_own_name() {
        let judge = |calls: &[(u32, Call)]| {
            let create = (0, Call::Create { name: "a".into(), exclusive: false }, Outcome::File(1));
            let calls = calls.iter().map(|(client, call)| (*client, call.clone(), Outcome::Done));
            let event = |(client, call, outcome)| Event { client, start: 1, end: 2, call, outcome };
            let history = [create].into_iter().chain(calls).map(event).collect();
            let (error, machine, began) = (&Error::Fenced, &"client0".into(), Duration::ZERO);
            let open = Some((1, began));
            let call = FailedCall {
                error,
                needs_space: false,
                only_looks: false,
                machine,
                client: 0,
                began,
                open,
                read_only: None,
            };
            (may_have_a_successor(&history, &call), may_be_nameless(&history, &call))
        };
        let (cut, unlink) = (Call::Truncate { file: 1, size: 0 }, Call::Unlink { name: "b".into() });
        let rename = Call::Rename { from: "a".into(), to: "b".into() };
        assert_eq!(judge(&[(0, cut.clone()), (1, unlink.clone())]), (false, false));
        assert_eq!(judge(&[(1, cut), (1, rename.clone())]), (true, false));
        assert_eq!(judge(&[(1, rename), (1, unlink)]), (false, true));
    }

    /// Whether client 0 may be refused a read of file 1. Client 1 has opened it and made these calls, each through a descriptor.
    fn is_refusal_excused(harmed: &str, range: Option<Range<u64>>, calls: &[(u64, Call)]) -> bool {
        let run = simhost::run(0, Tracing::Off, async |world| {
            let plan = Plan { buffered: true, ..Plan::quiet(&world.dice().fork(), "2+2", 5) };
            let create = Call::Create { name: "a".into(), exclusive: false };
            let calls = calls.iter().map(|(descriptor, call)| (*descriptor, call.clone(), Outcome::Done));
            let (mut history, mut callers) = (History::default(), Vec::new());
            for (nth, (descriptor, call, outcome)) in
                (0..).zip([(1, create, Outcome::File(1))].into_iter().chain(calls))
            {
                let ticket = history.begin(1, 2 * nth, call);
                history.finish(ticket, 2 * nth + 1, outcome);
                callers.push(Caller {
                    node: 1,
                    descriptor,
                    view: checker::View::Reading,
                    may_lose_buffer: false,
                });
            }
            let (excuses, machines) = (Excuses::new(&world), &["client0".into(), "client1".into()]);
            drop(excuses.disturb(Target::Client(harmed.into())));
            tokio::time::sleep(Duration::from_secs(1)).await;
            let began = world.elapsed();
            let call = FailedCall {
                error: &Refusal::MayLackWrites.into(),
                needs_space: false,
                only_looks: true,
                machine: &machines[0],
                client: 0,
                began,
                open: Some((1, began)),
                read_only: range.map(|range| ReadOnly { range, callers: &callers, machines }),
            };
            excuses.cover(&call, &plan, &history)
        });
        run.outcome.expect("it runs")
    }

    #[test]
    fn a_refused_rename_needs_buffers_a_target_and_an_opener_that_was_harmed_before_it_closed() {
        let run = simhost::run(0, Tracing::Off, async |world| {
            let mut history = History::default();
            history.begin(1, 1, Call::Create { name: "a".into(), exclusive: false });
            history.begin(0, 2, Call::Rename { from: "a".into(), to: "b".into() });
            history.begin(2, 3, Call::Create { name: "target".into(), exclusive: false });
            tokio::time::sleep(AFTERMATH).await;
            let is_excused = |harmed: &str, (from, to), buffered, closed: Option<Duration>| {
                let plan = Plan { buffered, ..Plan::quiet(&world.dice().fork(), "2+2", 5) };
                let excuses = Excuses::new(&world);
                drop(excuses.disturb(Target::Client(harmed.into())));
                let machines = &["client0".into(), "client1".into(), "client2".into()];
                let closes = &BTreeMap::from_iter(closed.map(|time| (1, time.as_nanos() as u64)));
                let openers = Openers { machines, deaths: &BTreeMap::new(), closes };
                excuses.cover_refused_rename(&history, (from, to, Duration::ZERO), &openers, &plan)
            };
            let replacing = |from| (from, "target");
            assert!(is_excused("client1", replacing("a"), true, None));
            assert!(is_excused("client1", replacing("b"), true, None));
            assert!(!is_excused("client1", replacing("c"), true, None));
            assert!(!is_excused("client0", replacing("a"), true, None));
            assert!(!is_excused("client1", replacing("a"), false, None));
            assert!(!is_excused("client1", ("a", "free"), true, None));
            assert!(!is_excused("client1", replacing("a"), true, Some(Duration::ZERO)));
            assert!(is_excused("client1", replacing("a"), true, Some(AFTERMATH)));
        });
        run.outcome.expect("it runs");
    }

    #[test]
    fn a_refused_read_needs_a_read_only_descriptor_a_harmed_opener_and_a_hole() {
        let (sync, resize) = (Call::Sync { file: 1 }, |size| (1, Call::Truncate { file: 1, size }));
        assert!(is_refusal_excused("client1", Some(0..1), &[(1, WRITE)]));
        assert!(!is_refusal_excused("client1", None, &[(1, WRITE)]));
        assert!(!is_refusal_excused("client0", Some(0..1), &[(1, WRITE)]));
        assert!(is_refusal_excused("client1", Some(0..1), &[(1, WRITE), (2, sync.clone())]));
        let is_excused_once_synced = |end, later: &[(u64, Call)]| {
            is_refusal_excused("client1", Some(0..end), &[&[(1, WRITE), (1, sync.clone())], later].concat())
        };
        assert!(!is_excused_once_synced(2 * HOLE_BLOCK, &[]));
        assert!(!is_excused_once_synced(HOLE_BLOCK, &[resize(2 * HOLE_BLOCK)]));
        assert!(is_excused_once_synced(HOLE_BLOCK + 1, &[resize(2 * HOLE_BLOCK)]));
        assert!(is_excused_once_synced(1, &[resize(0), resize(1)]));
    }

    #[test]
    fn a_killed_truncate_excuses_no_read_or_size() {
        let killed = [(1, Call::Truncate { file: 1, size: 0 }, Outcome::Failed(KILLED.into()))];
        assert!(is_excused(Error::Unavailable, false, &killed));
        assert!(!is_excused(Error::Unavailable, true, &killed));
    }
}
