//! Counts reads and writes by batch job, for `top --by job`.
//!
//! An open file has the [`Account`] of the thread that opened it, and a read or a write only adds to that. The first one also
//! starts a look at the opener's environment, for which nothing waits. A thread's opens share an account until the next sample,
//! so a process costs one look every few seconds at most, and a thread id that is used again is not taken for the old job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use protocol::mounts::{Job, JobLoad, MAX_JOB_ID, MAX_JOBS_REPORTED, Transfers};

use crate::caller::blocking_pool::{self, JOB_TIMEOUT};
use crate::caller::environment::Environment;
use crate::caller::last_request::Caller;
use crate::caller::run_bindings::JOB_ID;
use crate::caller::thread::Thread;

/// Rates are taken over at least this long.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// While the metadata service is down nobody asks for samples, so an open takes one when this many threads have opened files.
const MAX_OPENERS: usize = 1 << 16;

/// The accounts of one mount.
pub(crate) struct Jobs {
    ledger: Mutex<Ledger>,
    host: host::Host,
}

struct Ledger {
    /// The threads that have opened a file since the last sample, with their uids.
    openers: HashMap<(Option<Thread>, u32), Arc<Account>>,
    /// The accounts that have counted anything, until their files are closed.
    active: Vec<Arc<Account>>,
    sampled: Instant,
    sample: Vec<JobLoad>,
}

/// What has gone through the files that one thread opened.
pub(crate) struct Account {
    opener: Option<Thread>,
    uid: u32,
    activation: Once,
    /// Empty until it has been found, or if there is none.
    job_id: Mutex<Vec<u8>>,
    /// Since the last sample.
    transfers: Mutex<Transfers>,
}

impl Account {
    pub(crate) fn uid(&self) -> u32 {
        self.uid
    }

    pub(crate) fn job(&self) -> Job {
        Job { id: self.job_id.lock().clone(), uid: self.uid }
    }
}

impl Jobs {
    pub(crate) fn new(host: host::Host) -> Self {
        let (openers, active, sample) = Default::default();
        Self { ledger: Mutex::new(Ledger { openers, active, sampled: Instant::now(), sample }), host }
    }

    /// The account for a file that this caller opens.
    pub(crate) fn account(&self, &Caller { thread, uid, .. }: &Caller) -> Arc<Account> {
        let mut ledger = self.ledger.lock();
        if ledger.openers.len() >= MAX_OPENERS {
            ledger.take_sample();
        }
        let open = || {
            let (job_id, transfers) = Default::default();
            Arc::new(Account { opener: thread, uid, activation: Once::new(), job_id, transfers })
        };
        ledger.openers.entry((thread, uid)).or_insert_with(open).clone()
    }

    /// If the opener has gone by the first call, as when it has left the file to a child, the job is that of the `caller`.
    pub(crate) fn count(&self, account: &Arc<Account>, caller: Option<Thread>, transfers: Transfers) {
        *account.transfers.lock() += transfers;
        account.activation.call_once(|| {
            self.ledger.lock().active.push(account.clone());
            let (uid, account) = (account.uid, account.clone());
            let look = move || {
                let mut threads =
                    account.opener.into_iter().chain(caller.filter(|_| caller != account.opener));
                *account.job_id.lock() = threads.find_map(job_of).unwrap_or_default();
            };
            self.host.detach(async move { _ = blocking_pool::run(uid, JOB_TIMEOUT, look).await });
        });
    }

    /// The busiest jobs of the last few seconds.
    pub(crate) fn report(&self) -> Vec<JobLoad> {
        let mut ledger = self.ledger.lock();
        if ledger.sampled.elapsed() >= MIN_SAMPLE_INTERVAL {
            ledger.take_sample();
        }
        ledger.sample.clone()
    }
}

impl Ledger {
    fn take_sample(&mut self) {
        let elapsed = std::mem::replace(&mut self.sampled, Instant::now()).elapsed();
        let mut totals = BTreeMap::<Job, Transfers>::new();
        self.openers = HashMap::new();
        self.active.retain(|account| {
            let is_open = Arc::strong_count(account) > 1;
            let transfers = std::mem::take(&mut *account.transfers.lock());
            if transfers != Transfers::default() {
                *totals.entry(account.job()).or_default() += transfers;
            }
            is_open
        });
        let load =
            |(job, total): (Job, Transfers)| JobLoad { job, mounts: 1, rates: total.per_second(elapsed) };
        self.sample = totals.into_iter().map(load).collect();
        self.sample.sort_by_key(|load| Reverse(load.rates.bytes()));
        self.sample.truncate(MAX_JOBS_REPORTED);
    }
}

fn job_of(thread: Thread) -> Option<Vec<u8>> {
    Some(Environment::of(thread).ok()?.get(JOB_ID)?.iter().copied().take(MAX_JOB_ID).collect())
}

#[test]
fn a_long_job_id_is_cut() {
    use std::io::Read;
    use std::process::{Command, Stdio};
    let mut shell = Command::new("sh");
    shell.args(["-c", "echo; read line"]).env(JOB_ID, "7".repeat(1000));
    let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let job = job_of(Thread(child.id()));
    child.wait().unwrap();
    assert_eq!(job.unwrap(), [b'7'; MAX_JOB_ID]);
}
