//! Keeps a running program from being written, and a file that is being written from being run: see [`Run`].

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use host::Task;
use parking_lot::Mutex;
use protocol::FileId;
use protocol::namespace::{ConfirmLease, Hold, LeaseId, Refusal, Run};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

use super::Session;
use crate::{Client, Error, File, Measure, Result};

/// The kernel reports a last close after the call has returned, and closes are then gathered. So an obstacle gets a series of
/// pauses to go away, which double from the first of these until they reach the second.
const PAUSE_MIN: Duration = Duration::from_millis(8);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long a mapping's write-back may be in the way. Its node may have died, and then its lease must lapse.
const MERGE_WAIT_MAX: Duration = Duration::from_secs(30);

/// The files that run on this client.
#[derive(Default)]
pub(super) struct Programs(Mutex<BTreeMap<FileId, Weak<OnceCell<Program>>>>);

/// Keeps a file from being written until it is dropped. All of a client's programs from one file share a hold.
pub struct Running(#[allow(dead_code, reason = "only its end matters")] Arc<OnceCell<Program>>);

struct Program {
    _keeper: Task,
    /// The lease under which it started. While that stands, nobody can have written the file.
    lease: LeaseId,
    file: File,
    /// The file as it was then.
    measure: Measure,
}

/// Closes its hold when it is dropped.
pub(super) struct RunHold(Arc<Session>, pub Hold);

impl Drop for RunHold {
    fn drop(&mut self) {
        self.0.close_later(&mut self.0.state.lock(), self.1.id, None);
    }
}

impl Session {
    pub(super) async fn take_run_hold(self: &Arc<Self>, file: FileId, is_writer: bool) -> Result<RunHold> {
        loop {
            let mut reservation = self.reserve_hold().await?;
            let hold = reservation.hold;
            let Err(refusal) = self.meta.call(Run { file, hold, is_writer }).await? else {
                reservation.in_doubt = false;
                return Ok(RunHold(self.clone(), hold));
            };
            reservation.refused(&refusal);
            if refusal != Refusal::Lapsed {
                return Err(refusal.into());
            }
        }
    }

    /// Fails if a program runs here from this file, and another node has changed the file during a lapse. Call it after reading
    /// pages, so that the program gets `SIGBUS` and never another program's code.
    pub(super) async fn check_program(&self, file: FileId) -> Result<()> {
        let shared = self.programs.0.lock().get(&file).and_then(Weak::upgrade);
        let Some(program) = shared.as_ref().and_then(|it| it.get()) else { return Ok(()) };
        let seems_to_stand = self.unexpired_lease(&self.state.lock()) == Some(program.lease);
        if seems_to_stand && self.servers.options().trusts_clocks {
            return Ok(());
        }
        let (then, now) = (program.measure, program.file.measure().await?);
        if (then.size, then.written) == (now.size, now.written)
            || self.meta.call(ConfirmLease(program.lease)).await?.is_some()
        {
            return Ok(());
        }
        tracing::warn!(%file, "a program was overwritten while this node was out of reach; start it again once all its processes have ended");
        Err(Refusal::TextBusy.into())
    }

    /// A lapse ends the hold. It is taken again, unless the file has got a writer meanwhile.
    async fn keep_run_hold(self: Arc<Self>, file: FileId, mut held: RunHold) {
        loop {
            self.until(|state| state.lease.filter(|&lease| lease != held.1.lease)).await;
            match self.take_run_hold(file, false).await {
                Ok(again) => held = again,
                Err(error) => {
                    return tracing::warn!(%error, %file, "a running program can now be overwritten");
                }
            }
        }
    }
}

impl Client {
    /// Call it before a program is run from a file. It is refused if any client has the file open for writing.
    pub async fn run(&self, file: FileId) -> Result<Running> {
        let session = self.session();
        let shared = {
            let mut programs = session.programs.0.lock();
            programs.retain(|_, program| program.strong_count() > 0);
            let shared = programs.get(&file).and_then(Weak::upgrade).unwrap_or_default();
            programs.insert(file, Arc::downgrade(&shared));
            shared
        };
        let begin = async {
            let held = self.despite_late_closes(|| session.take_run_hold(file, false)).await?;
            let data = self.file(file, &self.contents(file).await?.ok_or(Refusal::Invalid)?).await?;
            let (lease, measure) = (held.1.lease, data.measure().await?);
            let _keeper = session.host.spawn(session.clone().keep_run_hold(file, held));
            Ok::<_, Error>(Program { _keeper, lease, file: data, measure })
        };
        shared.get_or_try_init(|| begin).await?;
        session.check_program(file).await?;
        Ok(Running(shared))
    }

    /// Repeats a call for two seconds while a writer or a program is in its way, because that may have ended already.
    /// A mapping's write-back is waited for longer.
    pub async fn despite_late_closes<T, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn() -> F,
    ) -> Result<T> {
        let (mut pause, began) = (PAUSE_MIN, Instant::now());
        let merge_wait = MERGE_WAIT_MAX.min(self.session().deadline);
        loop {
            match call().await {
                Err(Error::Refused(Refusal::TextBusy)) if pause < PAUSE_MAX * 2 => {}
                Err(Error::Refused(Refusal::Merging(_))) if began.elapsed() < merge_wait => {
                    pause = pause.min(PAUSE_MAX);
                }
                outcome => return outcome,
            }
            self.session().closes_urgent.notify_one();
            sleep(pause).await;
            pause *= 2;
        }
    }
}
