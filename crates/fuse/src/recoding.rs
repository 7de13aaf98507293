//! `stripeline migrate` through a path inside a mount, with no cluster key.
//!
//! The mount does the copying, with the caller's rights. The command orders a *job* through a directory's virtual attribute,
//! and then reads another to follow it. A job that nobody follows is dropped, so killing the command ends it, even where the
//! mount cannot see its callers. This file holds both ends: [`recode`] runs in the asking process.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use client::namespace::{Place, Recode};
use client::{Client, PerUser};
use fuser::INodeNo;
use parking_lot::Mutex;
use protocol::FileId;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::nodes::file_of;
use crate::pinned::Pinned;
use crate::striping::{self, Order};
use crate::{Error, failure};

/// With a job's number after it, this attribute holds its [`Progress`].
pub(crate) const PROGRESS: &str = "stripeline.migration.";
/// How many of one user's files a mount copies at once. Each holds a few chunks in memory.
pub const FILES_AT_ONCE: usize = 8;
/// How long a question about a job waits for its end.
const REPORT_PERIOD: Duration = Duration::from_millis(500);
/// A job is dropped once nobody has asked about it for this long.
const UNWATCHED_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    bytes: u64,
    /// Once it has ended: whether a file was copied, or why not.
    outcome: Option<Result<bool, String>>,
}

/// Has the mount that `directory` is in carry out an order, in which ids are inode numbers as `stat` gives them. Returns whether
/// it copied a file. `progress` is told each further number of bytes that is done.
pub fn recode(directory: &Path, order: Recode, progress: impl Fn(u64)) -> Result<bool, Error> {
    let (job, mut told) = (RandomState::new().hash_one(order.id), 0);
    let pinned = Pinned::open(directory)?;
    match striping::send(&pinned, &Order::Recode(job, order)) {
        Err(Errno::TOOBIG) => {
            return Err(Error::Recode("it has too many hard links; copy it instead".into()));
        }
        sent => sent.map_err(|errno| striping::explain(directory, errno))?,
    }
    loop {
        let mut value = [0; 4096];
        let length = match rustix::fs::getxattr(pinned.path(), format!("{PROGRESS}{job}"), &mut value) {
            Err(Errno::NODATA) => return Err(Error::Recode("this command was paused for too long".into())),
            read => read.map_err(|errno| striping::explain(directory, errno))?,
        };
        let now: Progress =
            postcard::from_bytes(&value[..length]).map_err(|_| Error::Foreign(directory.into()))?;
        progress(now.bytes - std::mem::replace(&mut told, now.bytes));
        if let Some(outcome) = now.outcome {
            return outcome.map_err(Error::Recode);
        }
    }
}

#[derive(Default)]
struct Job {
    progress: watch::Sender<Progress>,
    asked: Notify,
}

/// A mount's jobs.
pub(crate) struct Jobs {
    /// By user and number.
    running: Mutex<BTreeMap<(u32, u64), Arc<Job>>>,
    turns: PerUser,
}

impl Default for Jobs {
    fn default() -> Self {
        Self { running: Mutex::default(), turns: PerUser::new(FILES_AT_ONCE) }
    }
}

impl Jobs {
    pub(crate) fn start(self: &Arc<Self>, client: Client, number: u64, order: Recode) {
        let (jobs, job, uid) = (self.clone(), Arc::<Job>::default(), client.credentials().uid);
        // The order has the kernel's inode numbers.
        let plain = |id: FileId| file_of(INodeNo(id.0));
        let names =
            order.names.into_iter().map(|place| Place { parent: plain(place.parent), ..place }).collect();
        let order = Recode { id: plain(order.id), names, ..order };
        self.running.lock().insert((uid, number), job.clone());
        tokio::spawn(async move {
            let work = async {
                let turn = jobs.turns.acquire(uid).await;
                let count = |bytes| job.progress.send_modify(|progress| progress.bytes += bytes);
                let outcome = client.recode(order, count).await.map_err(|error| error.to_string());
                drop(turn);
                job.progress.send_modify(|progress| progress.outcome = Some(outcome));
                std::future::pending().await
            };
            let watched = async { while timeout(UNWATCHED_MAX, job.asked.notified()).await.is_ok() {} };
            tokio::select! {
                biased;
                () = work => {}
                () = watched => {}
            }
            jobs.running.lock().remove(&(uid, number));
        });
    }

    /// The value of the attribute [`PROGRESS`] with this ending.
    pub(crate) async fn report(&self, uid: u32, number: &[u8]) -> failure::Result<Vec<u8>> {
        let number = str::from_utf8(number).ok().and_then(|text| text.parse().ok());
        let job = number.and_then(|number| self.running.lock().get(&(uid, number)).cloned());
        let job = job.ok_or(fuser::Errno::ENODATA)?;
        job.asked.notify_one();
        let mut progress = job.progress.subscribe();
        let _has_ended = timeout(REPORT_PERIOD, progress.wait_for(|now| now.outcome.is_some())).await.is_ok();
        Ok(striping::encode(&*progress.borrow()))
    }
}
