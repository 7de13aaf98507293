use std::ops::Range;

use bytes::Bytes;
use layout::{Chunk, Code, Stripe};
use protocol::cluster::{Grave, GraveCursor, Orders};
use protocol::quorum::Standing;
use protocol::{Epoch, Fact, FileId, GroupId, Header, Holding, Seat, Seats, Version};
use vault::Vault;

use super::{Book, Tenure, bury};

const FILE: FileId = FileId(5);
const FRAGMENT: Bytes = Bytes::from_static(b"data");

fn with_book(test: impl FnOnce(&mut Book)) {
    let run = simhost::run(0, simhost::Tracing::Off, async |world| {
        let vault = Vault::open(&world.node("a").boot(), "d".as_ref(), vault::Options::tiny()).await.unwrap();
        let tenure = Tenure { group: GroupId(0), since: Epoch::FIRST, seat: Seat(0) };
        test(&mut Book::new(&mut vault.lock(), tenure, Epoch::FIRST, &crate::Tuning::default()));
    });
    run.outcome.unwrap();
}

fn header(counter: u64, range: Range<u32>) -> Header {
    let chunk = Chunk { start: 0, unit: 1, rotation: 0 };
    let stripe = Stripe { code: Code::COPIES, chunk, range, salt: 0 };
    let (epoch, time) = Default::default();
    Header {
        file: FILE,
        version: Version { counter, ..Version::default() },
        epoch,
        time,
        stripe,
        compacted: false,
    }
}

/// A failed write, and a compaction that would hide half of it.
fn rivals() -> (Header, Header) {
    (header(1, 2..6), Header { compacted: true, ..header(2, 0..4) })
}

fn knows(book: &Book, header: &Header) -> bool {
    book.entry(header).unwrap().is_some()
}

#[test]
fn a_mark_that_outlives_its_file_brings_back_no_record() {
    with_book(|book| {
        let graves = vec![Grave { first: FILE, last: FILE }];
        let orders = Orders { graves, cursor: GraveCursor(1), ..Orders::default() };
        bury(book.tables, &[book.tenure], &orders).unwrap();
        book.mark(&header(0, 0..4), Seats::default()).unwrap();
        assert!(!knows(book, &header(0, 0..4)));
    });
}

#[test]
fn a_fill_under_a_floor_turns_away_the_compaction() {
    with_book(|book| {
        let (failed, compaction) = rivals();
        book.note(FILE, Fact::Floor { chunk: 0, version: compaction.version }).unwrap();
        book.fill(&failed, FRAGMENT).unwrap();
        let (_, floor) = book.write(&compaction, FRAGMENT).unwrap();
        assert!(floor > compaction.version && knows(book, &failed) && !knows(book, &compaction));
    });
}

#[test]
fn a_compaction_that_is_held_keeps_out_what_lies_beneath_it_until_it_is_dropped() {
    with_book(|book| {
        let (failed, compaction) = rivals();
        book.write(&failed, FRAGMENT).unwrap();
        book.fill(&compaction, FRAGMENT).unwrap();
        book.fill(&failed, FRAGMENT).unwrap();
        let (_, floor) = book.write(&failed, FRAGMENT).unwrap();
        assert!(floor > failed.version && !knows(book, &failed));
        book.discard(&compaction).unwrap();
        book.fill(&failed, FRAGMENT).unwrap();
        assert!(knows(book, &failed));
    });
}

#[test]
fn a_compaction_that_is_marked_ends_a_failed_write_that_it_only_partly_covers() {
    with_book(|book| {
        let (failed, compaction) = rivals();
        book.write(&failed, FRAGMENT).unwrap();
        book.mark(&compaction, Seats::default()).unwrap();
        book.inherit(&failed, true).unwrap();
        book.fill(&failed, FRAGMENT).unwrap();
        assert!(!knows(book, &failed));
    });
}

#[test]
fn no_former_can_vouch_for_a_fragment_that_rotted_on_its_successor() {
    with_book(|book| {
        let header = header(0, 0..4);
        book.write(&header, FRAGMENT).unwrap();
        book.lose(&header, book.entry(&header).unwrap().unwrap().fragment.unwrap()).unwrap();
        book.clear_blanks_but(&Default::default()).unwrap();
        assert_eq!(book.holding(&book.entry(&header).unwrap().unwrap()), Holding::Inherited(Standing::Blank));
    });
}
