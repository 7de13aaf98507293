//! How the processes of a job wait for one another, with nothing in common but the file system.
//!
//! They share a file with a slot for each. In every round each process writes a note in its slot, and
//! the leader reads them all and then writes its own, which lets the others go on.
//!
//! A note names its run, by a number that the leader draws, so notes left by a job that was killed
//! count for nothing. The leader removes the file's name once all have it open, before it ends the
//! first round. So a file that is left behind can only invite, and never let anyone go.

use std::ops::Range;
use std::time::{Duration, Instant};

use client::namespace::Access;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Door, Error, OpenFile, Place, Result, failed_to};

const SLOT: usize = 16 << 10;
/// The leader reads so many slots in one call, for each call queues behind the others' polling.
const SLOTS_AT_ONCE: usize = 64;
/// The least and the greatest pause between polls, for each process of the job. All poll the same few
/// servers, so it is their sum that must be bounded.
const PAUSES: (Duration, Duration) = (Duration::from_micros(250), Duration::from_millis(4));
/// Longer than any phase should be. A launcher usually ends the job sooner if a process dies.
const PATIENCE: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
struct Note {
    run: u64,
    /// The leader's round 0 is its invitation.
    round: u32,
    /// What the process brings to the round, or which process failed and why.
    news: Result<Vec<u8>, (usize, String)>,
}

pub(crate) struct Meeting {
    place: Place,
    path: String,
    /// A process that is alone needs none.
    file: Option<Box<dyn OpenFile>>,
    run: u64,
    round: u32,
}

impl Meeting {
    /// Returns once every process has come.
    pub fn convene(door: &dyn Door, place: Place, path: String) -> Result<Meeting> {
        let mut meeting = Meeting { place, path, file: None, run: rand::random(), round: 0 };
        if place == Place::ALONE {
            return Ok(meeting);
        }
        meeting.file = Some(
            door.create(0, &meeting.path, Access::READ_WRITE).map_err(failed_to("create", &meeting.path))?,
        );
        if place.leads() {
            meeting.post(Ok(Vec::new()))?;
            meeting.round = 1;
            meeting.collect::<()>()?;
            door.remove(&meeting.path).map_err(failed_to("remove", &meeting.path))?;
            meeting.post(Ok(Vec::new()))?;
        } else {
            meeting.accept_invitation()?;
        }
        Ok(meeting)
    }

    /// A number that is fresh, and the same in every process.
    pub fn run(&self) -> u64 {
        self.run
    }

    /// Waits for every process. The leader gets what they all brought; if any failed, all fail.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, own: Result<T>) -> Result<Vec<T>> {
        self.round += 1;
        if !self.place.leads() {
            self.post(own.as_ref().map(encode))?;
            own?;
            return self.hear_from(0..1).map(|_| Vec::new());
        }
        let all = own.and_then(|own| Ok(std::iter::once(own).chain(self.collect()?).collect::<Vec<T>>()));
        self.post(all.as_ref().map(|_| Vec::new()))?;
        all
    }

    /// Answers each invitation that appears, until the leader of one of them ends the first round.
    fn accept_invitation(&mut self) -> Result<()> {
        self.round = 1;
        poll(self.place, 0, || {
            let Some(note) = self.read(0..1)?.pop() else { return Ok(None) };
            if note.round == 0 && note.run != self.run {
                self.run = note.run;
                self.post(Ok(Vec::new()))?;
            }
            Ok((note.run == self.run && note.round > 0).then_some(()))
        })
    }

    fn collect<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        let mut all = Vec::new();
        let mut process = 1;
        while process < self.place.processes {
            for news in self.hear_from(process..self.place.processes.min(process + SLOTS_AT_ONCE))? {
                let foreign = |_| Error::Peer { process, reason: "it runs another release".to_owned() };
                all.push(postcard::from_bytes(&news).map_err(foreign)?);
                process += 1;
            }
        }
        Ok(all)
    }

    /// Waits for the first of `processes`, and returns the news of all before one that is still to come.
    fn hear_from(&self, processes: Range<usize>) -> Result<Vec<Vec<u8>>> {
        let current = |note: &Note| note.run == self.run && note.round >= self.round;
        let notes = poll(self.place, processes.start, || {
            let notes: Vec<Note> = self.read(processes.clone())?.into_iter().take_while(current).collect();
            Ok((!notes.is_empty()).then_some(notes))
        })?;
        let news = |note: Note| note.news.map_err(|(process, reason)| Error::Peer { process, reason });
        notes.into_iter().map(news).collect()
    }

    fn post(&self, news: Result<Vec<u8>, &Error>) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let news = news.map_err(|error| match error {
            Error::Peer { process, reason } => (*process, reason.clone()),
            own => (self.place.process, own.to_string()),
        });
        let note = encode(&Note { run: self.run, round: self.round, news });
        let sealed = encode(&(xxh3_64(&note), note));
        assert!(sealed.len() <= SLOT, "a tally fits its slot");
        file.write((self.place.process * SLOT) as u64, &sealed).map_err(failed_to("write", &self.path))
    }

    /// The notes of `processes`, as far as the first slot that is empty or half written.
    fn read(&self, processes: Range<usize>) -> Result<Vec<Note>> {
        let Some(file) = &self.file else { return Ok(Vec::new()) };
        let mut slots = vec![0; processes.len() * SLOT];
        file.read((processes.start * SLOT) as u64, &mut slots).map_err(failed_to("read", &self.path))?;
        Ok(slots.chunks(SLOT).map_while(unseal).collect())
    }
}

fn unseal(slot: &[u8]) -> Option<Note> {
    let (sum, note) = postcard::from_bytes::<(u64, &[u8])>(slot).ok()?;
    if sum == xxh3_64(note) { postcard::from_bytes(note).ok() } else { None }
}

fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

/// Asks often at first, for a prompt start, and seldom later, to keep out of the way of ranks at work.
fn poll<T>(place: Place, awaited: usize, mut ask: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let crowd = place.processes as u32;
    let start = Instant::now();
    while start.elapsed() < PATIENCE {
        if let Some(answer) = ask()? {
            return Ok(answer);
        }
        std::thread::sleep((start.elapsed() / 16).clamp(PAUSES.0 * crowd, PAUSES.1 * crowd));
    }
    Err(Error::Absent(awaited))
}
