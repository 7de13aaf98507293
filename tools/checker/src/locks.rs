//! Judges a file that is read and changed only under a lock.
//!
//! The rest of the checker lets a failed call take effect at any later time. Under a lock it may not: once the lock
//! has passed on, the file holds what the next holder reads and writes, and nothing else. For example, if a holder is
//! killed in a write, the next one may find the write there or not, but must find the same again a minute later.

use crate::Call;

/// What such a file is known to hold.
#[derive(Debug, Default)]
pub struct LockedFile {
    grants: u64,
    /// `None` until it has been read, and again once the lock has passed on with a change in doubt.
    contents: Option<Vec<u8>>,
    /// The changes that the latest holder has begun, and that have not succeeded.
    in_doubt: usize,
}

/// One grant of the lock. What its holder does after the next grant is ignored, so it must have no effect.
#[derive(Clone, Copy, Debug)]
pub struct Turn(u64);

impl LockedFile {
    /// Notes that a call to take the lock has returned.
    pub fn grant(&mut self) -> Turn {
        if std::mem::take(&mut self.in_doubt) > 0 {
            self.contents = None;
        }
        self.grants += 1;
        Turn(self.grants)
    }

    /// Notes that a write, a truncate or an fallocate is about to be made.
    pub fn begin_change(&mut self, turn: Turn) {
        self.in_doubt += usize::from(turn.0 == self.grants);
    }

    /// Notes that it has succeeded.
    pub fn finish_change(&mut self, turn: Turn, call: &Call) {
        if turn.0 != self.grants {
            return;
        }
        self.in_doubt -= 1;
        let Some(contents) = &mut self.contents else { return };
        match *call {
            Call::Write { offset, len, stamp, .. } => {
                let range = offset as usize..(offset + len) as usize;
                contents.resize(contents.len().max(range.end), 0);
                contents[range].copy_from_slice(&stamp.bytes(offset, len as usize));
            }
            Call::Truncate { size, .. } => contents.resize(size as usize, 0),
            Call::Allocate { size, .. } => contents.resize(contents.len().max(size as usize), 0),
            _ => {}
        }
    }

    /// Judges a read of the whole file. The error says what has changed.
    pub fn read(&mut self, turn: Turn, found: &[u8]) -> Result<(), String> {
        if turn.0 != self.grants || self.in_doubt > 0 {
            return Ok(());
        }
        let expected = self.contents.get_or_insert_with(|| found.to_vec());
        match expected.iter().zip(found).position(|(expected, found)| expected != found) {
            Some(at) => {
                Err(format!("the byte at {at} went from {:#04x} to {:#04x}", expected[at], found[at]))
            }
            None if expected.len() == found.len() => Ok(()),
            None => Err(format!("the size went from {} to {}", expected.len(), found.len())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EMPTYING: Call = Call::Truncate { file: 1, size: 0 };

    #[test]
    fn a_failed_change_may_show_only_in_the_first_read_of_the_next_holder() {
        let mut file = LockedFile::default();
        let dead = file.grant();
        assert_eq!(file.read(dead, b"old"), Ok(()));
        file.begin_change(dead);
        let next = file.grant();
        assert_eq!(file.read(next, b"new"), Ok(()));
        assert!(file.read(next, b"old").is_err());
        file.finish_change(dead, &EMPTYING);
        assert!(file.read(next, b"").is_err());
    }

    #[test]
    fn the_next_holder_must_find_what_the_last_one_left() {
        let mut file = LockedFile::default();
        let first = file.grant();
        assert_eq!(file.read(first, b"old"), Ok(()));
        file.begin_change(first);
        file.finish_change(first, &EMPTYING);
        let next = file.grant();
        assert!(file.read(next, b"old").is_err());
        assert_eq!(file.read(next, b""), Ok(()));
    }
}
