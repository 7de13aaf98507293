//! Times the calls on files that are open for writing, for `stripeline explain`: see [`protocol::timelines`].
//!
//! All of one user's descriptors of one file share a [`Recording`]. It ends with the last of them, and then waits here for the
//! next renewal of the mount's lease. A call costs two looks at the clock and two short locks, and waits for nothing.

mod conditions;
mod recorder;

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use client::Servers;
use parking_lot::{Mutex, RwLock};
use protocol::FileId;
use protocol::timelines::{Activity, Calls, MINOR_BYTES, Reported, Synchronous, Timeline};

use self::conditions::{Baseline, Conditions};
use self::recorder::Recorder;
use crate::caller::jobs::Account;
use crate::caller::last_request::Caller;
use crate::caller::thread::Thread;

/// One renewal names at most so many of a user's files, and of those so many minor ones. One timeline stands for the rest.
const FILES_NAMED_MAX: usize = 64;
const MINOR_FILES_NAMED_MAX: usize = 16;
/// A request of a path's walk is remembered for its open if it has taken this long...
const SLOW_STEP: Duration = Duration::from_millis(2);
/// ...and the thread's next slow step, or its open, begins within this time.
const STEP_GAP_MAX: Duration = Duration::from_millis(50);
/// Walks that led to no open are swept out at this many.
const WALKS_MAX: usize = 4096;

pub(crate) struct Timelines {
    servers: Servers,
    conditions: Arc<Conditions>,
    recordings: RwLock<HashMap<(u32, FileId), Weak<Recording>>>,
    /// When each thread's latest run of slow lookups began and ended.
    walks: Mutex<HashMap<Thread, (Instant, Instant)>>,
    /// By user, since the last renewal.
    finished: Mutex<HashMap<u32, Vec<Finished>>>,
}

struct Finished {
    /// Its job may not have been found yet.
    account: Arc<Account>,
    file: Option<FileId>,
    timeline: Timeline,
}

/// One user's calls on one file.
pub(crate) struct Recording {
    timelines: Arc<Timelines>,
    key: (u32, FileId),
    /// The first opener's, until a write comes. An opener that never writes is not looked at.
    account: Mutex<Arc<Account>>,
    baseline: Baseline,
    recorder: Mutex<Recorder>,
}

/// A call that is under way. It ends when this is dropped.
pub(crate) struct Timed {
    recording: Arc<Recording>,
    activity: Activity,
    began: Instant,
    _keeps_watch: Arc<()>,
}

/// A lookup or a check of a directory, which may be a step toward an open.
pub(crate) struct Step(Arc<Timelines>, Thread, Instant);

impl Timelines {
    pub(crate) fn new(servers: Servers) -> Arc<Self> {
        let (recordings, walks, finished) = Default::default();
        Arc::new(Self { conditions: Conditions::new(servers.clone()), servers, recordings, walks, finished })
    }

    /// Times a request from the kernel, if its caller is writing that file, or may be about to open one.
    pub(crate) fn time(
        self: &Arc<Self>,
        operation: &str,
        caller: &Caller,
        file: FileId,
    ) -> (Option<Timed>, Option<Step>) {
        let activity = match operation {
            "setlk" | "flock" => Some(Activity::Lock),
            "setattr" | "fallocate" => Some(Activity::Resize),
            "read" | "getattr" | "lseek" => Some(Activity::Read),
            "fsync" | "flush" => Some(Activity::Sync),
            _ => None,
        };
        let timed = activity.and_then(|activity| Some(self.find((caller.uid, file))?.begin(activity)));
        let walker = caller.thread.filter(|_| timed.is_none() && matches!(operation, "lookup" | "getattr"));
        (timed, walker.map(|thread| Step(self.clone(), thread, Instant::now())))
    }

    fn find(&self, key: (u32, FileId)) -> Option<Arc<Recording>> {
        self.recordings.read().get(&key)?.upgrade()
    }

    /// When the call began that has just sent an open. A path takes several requests before that one.
    pub(crate) fn begin_open(&self, caller: &Caller) -> Instant {
        let (now, walk) =
            (Instant::now(), caller.thread.and_then(|thread| self.walks.lock().remove(&thread)));
        walk.filter(|&(_, ended)| now - ended < STEP_GAP_MAX).map_or(now, |(began, _)| began)
    }

    /// For an open for writing that has succeeded.
    pub(crate) fn end_open(
        self: &Arc<Self>,
        began: Instant,
        account: &Arc<Account>,
        file: FileId,
    ) -> Arc<Recording> {
        let (key, now, _watching) = ((account.uid(), file), Instant::now(), self.conditions.note_call());
        let recording = {
            let mut recordings = self.recordings.write();
            recordings.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let recording = Arc::new(Recording {
                    timelines: self.clone(),
                    key,
                    account: Mutex::new(account.clone()),
                    baseline: self.conditions.baseline(),
                    recorder: Mutex::new(Recorder::new(now)),
                });
                recordings.insert(key, Arc::downgrade(&recording));
                recording
            })
        };
        recording.recorder.lock().note_open(began, now);
        recording
    }

    fn finish(&self, uid: u32, mut new: Finished) {
        let mut finished = self.finished.lock();
        let own = finished.entry(uid).or_default();
        let most = if new.timeline.is_minor() { MINOR_FILES_NAMED_MAX } else { FILES_NAMED_MAX };
        // A program that opens a file for each line is one timeline.
        let is_small = |timeline: &Timeline| timeline.writes.total().bytes < MINOR_BYTES;
        let is_continued =
            |old: &Finished| old.file == new.file && is_small(&old.timeline) && is_small(&new.timeline);
        let place = own.iter().position(is_continued).or_else(|| {
            new.file = new.file.filter(|_| own.len() < most);
            own.iter().position(|old| old.file.is_none() && new.file.is_none())
        });
        match place {
            Some(place) => own[place].timeline.absorb(new.timeline),
            None => own.push(new),
        }
    }

    /// Those that have ended since the last call.
    pub(crate) fn take_finished(&self) -> Vec<Reported> {
        let finished = std::mem::take(&mut *self.finished.lock());
        let report =
            |Finished { account, file, timeline }| Reported { serial: 0, job: account.job(), file, timeline };
        finished.into_values().flatten().map(report).collect()
    }
}

impl Recording {
    pub(crate) fn begin(self: Arc<Self>, activity: Activity) -> Timed {
        let (began, _keeps_watch) = (Instant::now(), self.timelines.conditions.note_call());
        self.recorder.lock().begin(activity, began);
        Timed { recording: self, activity, began, _keeps_watch }
    }
}

impl Drop for Recording {
    fn drop(&mut self) {
        let Self { timelines, key, account, baseline, recorder } = self;
        {
            let mut recordings = timelines.recordings.write();
            if recordings.get(key).is_some_and(|listed| listed.strong_count() == 0) {
                recordings.remove(key);
            }
        }
        let mut timeline = recorder.get_mut().timeline(Instant::now(), timelines.servers.now());
        if timeline.writes.total().bytes > 0 || !timeline.is_minor() {
            timelines.conditions.describe(baseline, &mut timeline);
            timelines
                .finish(key.0, Finished { account: account.get_mut().clone(), file: Some(key.1), timeline });
        }
    }
}

impl Timed {
    /// Ends `count` writes through a descriptor of this account. The servers have found `overwritten` more bytes to lie over others.
    pub(crate) fn end_writes(
        self,
        account: &Arc<Account>,
        (count, bytes): (u64, u64),
        reason: Option<Synchronous>,
        overwritten: u64,
    ) {
        let (time, mut recorder) = (self.began.elapsed(), self.recording.recorder.lock());
        if recorder.writes.by_size.iter().all(|class| class.count == 0) {
            *self.recording.account.lock() = account.clone();
        }
        recorder.writes.count(&Calls { count, bytes, time, longest: time }, reason);
        recorder.overwritten += overwritten;
    }
}

impl Drop for Timed {
    fn drop(&mut self) {
        self.recording.recorder.lock().end(self.activity, Instant::now());
    }
}

impl Drop for Step {
    fn drop(&mut self) {
        let (Self(timelines, thread, began), now) = (self, Instant::now());
        if now - *began < SLOW_STEP {
            return;
        }
        let mut walks = timelines.walks.lock();
        if walks.len() >= WALKS_MAX {
            walks.retain(|_, &mut (_, ended)| now - ended < STEP_GAP_MAX);
        }
        let earlier = walks.get(thread).filter(|&&(_, ended)| *began - ended < STEP_GAP_MAX);
        let began = earlier.map_or(*began, |&(began, _)| began);
        walks.insert(*thread, (began, now));
    }
}
