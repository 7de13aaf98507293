//! What this client has written under each limit on bytes, and how much more it may. These are the decisions alone.
//!
//! The service's figure for an account lacks this client's latest writes. So it can only *lower* what the client allows itself.
//! The exception is an *exact* figure, for which the client has first drained its buffers and had all its files measured.
//!
//! For example, with 100 MiB of headroom a program overwrites 100 MiB. The ledger has then run out, though the account holds no
//! more than before. The exact figure is 100 MiB again, and so the ledger allows 200.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::namespace::{Account, Headroom, Headrooms, QuotaRevision};
use protocol::{FileId, Sabotage, sabotaged};
use tokio::time::Instant;

/// A client that has written this part of its last figure asks for the next at once, so that it notices other nodes' writes in time.
const URGENT_PART: u64 = 16;
/// A ledger outlives its last file by this long, because the reply to an open may be older than that file's measurement.
const LEDGER_LIFETIME: Duration = Duration::from_secs(10);
/// A figure admits writes for this long, because other nodes may have used the room since. A steady writer gets new figures
/// sooner, so only a client that was idle, paused or cut off has to ask first.
const FIGURE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Ledgers {
    /// That of the last renewal.
    revision: QuotaRevision,
    /// Counts the times that a file became due.
    serial: u64,
    files: BTreeMap<FileId, LimitedFile>,
    ledgers: BTreeMap<Account, Ledger>,
}

/// A file that is or may be under a limit. It stays after its close until it has been measured.
#[derive(Default)]
struct LimitedFile {
    /// Each has a ledger.
    accounts: Vec<Account>,
    is_closed: bool,
    /// Whether a process has a capability to write it, and so may do that unannounced.
    has_guest: bool,
    /// The serial of its last write or change of limits, until the service has answered for that.
    due: Option<u64>,
    /// The bytes of the writes that have been admitted and have not returned. A measurement may overtake them.
    in_flight: u64,
}

struct Ledger {
    /// The bytes of all the writes that have been admitted, overwrites too.
    counted: u64,
    /// How far that may go without an exact figure.
    allowed: u64,
    /// From where a new figure is urgent.
    urgent_from: u64,
    figure: Headroom,
    heard: Instant,
    /// Whether the figure took longer than its lifetime to come, as when this client was paused meanwhile.
    is_late: bool,
    /// Whether the service has failed to give an exact figure in time, and has given none since.
    is_unanswered: bool,
}

/// A request for figures, and the ledgers as they were before it.
pub struct Inquiry {
    pub files: Vec<FileId>,
    is_exact: bool,
    began: Instant,
    serial: u64,
    /// Without the writes in flight, which the figures may lack.
    counted: BTreeMap<Account, u64>,
}

impl Inquiry {
    /// An exact inquiry has a shorter limit of its own, which does not count the draining of buffers.
    fn is_late(&self) -> bool {
        !self.is_exact && self.began.elapsed() >= FIGURE_LIFETIME
    }
}

impl Ledger {
    fn has_room_for(&self, bytes: u64) -> bool {
        let is_stale = self.is_late || self.heard.elapsed() >= FIGURE_LIFETIME;
        let room = match (self.is_unanswered, is_stale) {
            (true, _) => self.figure.bytes,
            (false, true) => 0,
            (false, false) => self.allowed.saturating_sub(self.counted),
        };
        bytes <= room
    }
}

impl LimitedFile {
    fn is_due(&self) -> bool {
        self.due.is_some() || self.has_guest || self.in_flight > 0
    }
}

impl Ledgers {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// For a new writer, with the reply that has made it one.
    pub fn open(&mut self, file: FileId, reply: &Headrooms) {
        self.learn(reply, None);
        let (accounts, is_outdated) = (accounts_in(reply, file), reply.revision < self.revision);
        if !accounts.is_empty() || is_outdated || self.files.contains_key(&file) {
            let known = self.files.entry(file).or_default();
            (known.accounts, known.is_closed) = (accounts, false);
        }
        if is_outdated {
            self.count(file, 0);
        }
    }

    pub fn close(&mut self, file: FileId) {
        if let Some(known) = self.files.remove(&file).filter(LimitedFile::is_due) {
            self.files.insert(file, LimitedFile { is_closed: true, has_guest: false, ..known });
            self.count(file, 0);
        }
    }

    /// For each renewal of the lease. If the limits have changed, every file that is open for writing is due.
    pub fn renew(&mut self, revision: QuotaRevision, written: impl Iterator<Item = FileId>) {
        if std::mem::replace(&mut self.revision, revision) != revision {
            for file in written {
                self.files.entry(file).or_default();
                self.count(file, 0);
            }
        }
        let is_used = |account| self.files.values().any(|file| file.accounts.contains(&account));
        self.ledgers.retain(|&account, ledger| ledger.heard.elapsed() < LEDGER_LIFETIME || is_used(account));
    }

    /// Counts a write, if all its file's ledgers allow it.
    pub fn try_count(&mut self, file: FileId, bytes: u64) -> bool {
        let fits = self.of(file).all(|ledger| ledger.figure.bytes > 0 && ledger.has_room_for(bytes));
        if fits {
            self.count(file, bytes);
        }
        fits
    }

    pub fn count(&mut self, file: FileId, bytes: u64) {
        let Some(file) = self.files.get_mut(&file) else { return };
        self.serial += 1;
        file.due = Some(self.serial);
        for account in &file.accounts {
            self.ledgers.entry(*account).and_modify(|it| it.counted = it.counted.saturating_add(bytes));
        }
    }

    /// For a write that has just been counted. Returns whether its file is followed, and so needs [`Self::land`].
    pub fn launch(&mut self, file: FileId, bytes: u64) -> bool {
        self.files.get_mut(&file).map(|file| file.in_flight = file.in_flight.saturating_add(bytes)).is_some()
    }

    /// For a write that has returned, or has been put in a buffer.
    pub fn land(&mut self, file: FileId, bytes: u64) {
        // The file may have been under no limit in between, and forgotten.
        self.files.entry(file).and_modify(|file| file.in_flight = file.in_flight.saturating_sub(bytes));
        self.count(file, 0);
    }

    /// A guest's call takes seconds to stop, so one that is large beside the headroom is left to the kernel, which cuts it into pieces.
    pub fn try_count_guest(&mut self, file: FileId, bytes: u64) -> bool {
        let fits = bytes <= self.figure(file).bytes / URGENT_PART && self.try_count(file, bytes);
        self.files.entry(file).and_modify(|file| file.has_guest |= fits);
        fits
    }

    /// The least of the last figures for a file's accounts.
    pub fn figure(&self, file: FileId) -> Headroom {
        let least = self.of(file).map(|ledger| ledger.figure).min_by_key(|figure| figure.bytes);
        least.unwrap_or(Headroom { bytes: u64::MAX, is_freeing: false })
    }

    pub fn is_any_due(&self) -> bool {
        self.files.values().any(LimitedFile::is_due)
    }

    /// Whether a new figure has become urgent. It says so once for each figure.
    pub fn take_urgency(&mut self, file: FileId) -> bool {
        let mut is_urgent = false;
        for account in self.files.get(&file).into_iter().flat_map(|file| &file.accounts) {
            if let Some(ledger) = self.ledgers.get_mut(account).filter(|it| it.counted > it.urgent_from) {
                (ledger.urgent_from, is_urgent) = (u64::MAX, true);
            }
        }
        is_urgent
    }

    /// About all files that are due.
    pub fn inquire(&self) -> Inquiry {
        self.inquire_about(false, |_, file| file.is_due())
    }

    /// About a file, and those that are due and share an account with it. Their buffers must be drained before it is sent.
    pub fn inquire_exactly(&self, id: FileId, is_buffered: impl Fn(FileId) -> bool) -> Inquiry {
        let accounts = self.files.get(&id).map_or(&[][..], |file| &file.accounts);
        self.inquire_about(true, |other, file| {
            let is_related = file.accounts.iter().any(|account| accounts.contains(account));
            other == id || is_related && (file.is_due() || is_buffered(other))
        })
    }

    /// Takes in the reply. Returns the files whose guests must now be stopped.
    pub fn conclude(&mut self, inquiry: &Inquiry, reply: &Headrooms) -> Vec<FileId> {
        self.learn(reply, Some(inquiry));
        for &id in inquiry.files.iter().filter(|_| reply.revision >= self.revision) {
            let Some(mut file) = self.files.remove(&id) else { continue };
            file.accounts = accounts_in(reply, id);
            file.due.take_if(|&mut serial| serial <= inquiry.serial && !inquiry.is_late());
            if !file.accounts.is_empty() && (!file.is_closed || file.is_due()) {
                self.files.insert(id, file);
            }
        }
        let mut full = Vec::from_iter(inquiry.files.iter().copied().filter(|&id| self.figure(id).bytes == 0));
        full.retain(|id| self.files.get_mut(id).is_some_and(|file| std::mem::take(&mut file.has_guest)));
        full
    }

    /// Lets a file's accounts go by their last figures, until the service gives new ones.
    pub fn note_silence(&mut self, file: FileId) {
        for account in self.files.get(&file).into_iter().flat_map(|file| &file.accounts) {
            self.ledgers.entry(*account).and_modify(|ledger| ledger.is_unanswered = true);
        }
        self.count(file, 0);
    }

    fn of(&self, file: FileId) -> impl Iterator<Item = &Ledger> {
        self.files
            .get(&file)
            .into_iter()
            .flat_map(|file| &file.accounts)
            .map(|account| &self.ledgers[account])
    }

    fn inquire_about(&self, is_exact: bool, is_wanted: impl Fn(FileId, &LimitedFile) -> bool) -> Inquiry {
        let mut counted =
            BTreeMap::from_iter(self.ledgers.iter().map(|(&account, it)| (account, it.counted)));
        for file in self.files.values() {
            for account in &file.accounts {
                counted.entry(*account).and_modify(|bytes| *bytes = bytes.saturating_sub(file.in_flight));
            }
        }
        Inquiry {
            files: self.files.iter().filter(|&(&id, file)| is_wanted(id, file)).map(|(&id, _)| id).collect(),
            is_exact,
            began: Instant::now(),
            serial: self.serial,
            counted,
        }
    }

    fn learn(&mut self, reply: &Headrooms, inquiry: Option<&Inquiry>) {
        let is_exact = inquiry.is_some_and(|it| it.is_exact) || sabotaged(Sabotage::HeadroomAfreshAtOpen);
        let is_late = inquiry.is_some_and(Inquiry::is_late);
        for (&account, &figure) in &reply.accounts {
            let (heard, never) = (Instant::now(), u64::MAX);
            let new = Ledger {
                counted: 0,
                allowed: never,
                urgent_from: never,
                figure,
                heard,
                is_late,
                is_unanswered: false,
            };
            let ledger = self.ledgers.entry(account).or_insert(new);
            let asked_at = inquiry.and_then(|it| it.counted.get(&account));
            let start = asked_at.map_or(ledger.counted, |&counted| counted.min(ledger.counted));
            let [allowed, urgent_from] =
                [1, URGENT_PART].map(|part| start.saturating_add(figure.bytes / part));
            ledger.allowed = if is_exact { allowed } else { allowed.min(ledger.allowed) };
            ledger.urgent_from =
                if inquiry.is_some() { urgent_from } else { urgent_from.min(ledger.urgent_from) };
            ledger.is_unanswered &= inquiry.is_none() || is_late;
            (ledger.figure, ledger.heard, ledger.is_late) = (figure, heard, is_late);
        }
    }
}

fn accounts_in(reply: &Headrooms, file: FileId) -> Vec<Account> {
    let accounts = reply.files.get(&file).into_iter().flatten().copied();
    accounts.filter(|account| reply.accounts.contains_key(account)).collect()
}
