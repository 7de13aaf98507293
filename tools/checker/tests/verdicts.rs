//! Hand-made histories: one for each way to break a promise, and one for each thing left open.

use std::ops::Range;
use stripeline_checker::{
    Call, Caller, Contents, Event, History, Kind, Outcome, Stamp, View, check, check_buffered, check_growth,
};

const FILE: u64 = 7;
const HOLE: u64 = 0;

fn event(time: Range<u64>, call: Call, outcome: Outcome) -> Event {
    Event { client: 0, start: time.start, end: time.end, call, outcome }
}

fn write(time: Range<u64>, bytes: Range<u64>, stamp: u64) -> Event {
    let call =
        Call::Write { file: FILE, offset: bytes.start, len: bytes.end - bytes.start, stamp: Stamp(stamp) };
    event(time, call, Outcome::Done)
}

fn read_raw(time: Range<u64>, bytes: &[u8]) -> Event {
    event(time, Call::Read { file: FILE, offset: 0, len: 1000 }, Outcome::Data(Contents::new(0, bytes)))
}

/// A read of the whole file, which finds each stamp up to each offset.
fn read(time: Range<u64>, runs: &[(u64, usize)]) -> Event {
    let mut bytes = Vec::new();
    for &(stamp, end) in runs {
        match stamp {
            HOLE => bytes.resize(end, 0),
            _ => bytes.extend(Stamp(stamp).bytes(bytes.len() as u64, end - bytes.len())),
        }
    }
    read_raw(time, &bytes)
}

fn truncate(time: Range<u64>, size: u64) -> Event {
    event(time, Call::Truncate { file: FILE, size }, Outcome::Done)
}

fn allocate(time: Range<u64>, size: u64) -> Event {
    event(time, Call::Allocate { file: FILE, size }, Outcome::Done)
}

fn stat(time: Range<u64>, size: u64) -> Event {
    event(time, Call::Stat { file: FILE }, Outcome::Size(size))
}

fn create(time: Range<u64>, name: &str, outcome: Outcome) -> Event {
    event(time, Call::Create { name: name.into(), exclusive: true }, outcome)
}

fn lookup(time: Range<u64>, name: &str, file: Option<u64>) -> Event {
    event(time, Call::Lookup { name: name.into() }, file.map_or(Outcome::NotFound, Outcome::File))
}

fn rename(time: Range<u64>, from: &str, to: &str) -> Event {
    event(time, Call::Rename { from: from.into(), to: to.into() }, Outcome::Done)
}

fn unlink(time: Range<u64>, name: &str) -> Event {
    event(time, Call::Unlink { name: name.into() }, Outcome::Done)
}

fn failed(event: Event) -> Event {
    Event { outcome: Outcome::Failed("EIO".into()), ..event }
}

fn verdict(events: impl IntoIterator<Item = Event>) -> Option<Kind> {
    check(&events.into_iter().collect()).err().map(|violation| violation.kind)
}

macro_rules! verdicts {
    ($($name:ident: $expected:expr => [$($event:expr),* $(,)?];)*) => {$(
        #[test]
        fn $name() {
            assert_eq!(verdict([$($event),*]), $expected);
        }
    )*};
}

verdicts! {
    an_overwritten_byte_is_stale: Some(Kind::Stale) =>
        [write(1..2, 0..40, 1), write(3..4, 20..21, 2), read(5..6, &[(1, 40)])];
    a_lost_write_is_caught: Some(Kind::Zeros) =>
        [write(1..2, 0..40, 1), read(3..4, &[(1, 20), (HOLE, 21), (1, 40)])];
    a_write_that_spills_onto_its_neighbour_is_caught: Some(Kind::Garbage) =>
        [write(1..4, 0..21, 1), write(1..4, 21..40, 2), read(5..6, &[(1, 22), (2, 40)])];
    bytes_from_another_offset_are_garbage: Some(Kind::Garbage) =>
        [write(1..2, 0..40, 1), read_raw(3..4, &Stamp(1).bytes(8, 40))];
    a_read_cannot_see_the_future: Some(Kind::Garbage) =>
        [write(1..2, 0..40, 1), read(3..4, &[(2, 40)]), write(5..6, 0..40, 2)];
    truncated_bytes_must_not_come_back: Some(Kind::Stale) =>
        [write(1..2, 0..40, 1), truncate(3..4, 10), truncate(5..6, 40), read(7..8, &[(1, 40)])];
    a_truncate_must_not_cut_a_later_write: Some(Kind::Zeros) =>
        [truncate(1..2, 0), write(3..4, 0..20, 1), write(3..4, 20..40, 2), read(7..8, &[(HOLE, 20), (2, 40)])];
    fallocate_covers_nothing: Some(Kind::Zeros) =>
        [write(1..2, 0..20, 1), allocate(3..4, 40), read(5..6, &[(HOLE, 40)])];

    overlapping_writes_may_mix: None =>
        [write(1..4, 0..40, 1), write(2..3, 0..40, 2), read(5..6, &[(1, 3), (2, 4), (1, 20), (2, 40)])];
    readers_must_agree_once_the_writes_have_returned: Some(Kind::Disagreement) =>
        [write(1..4, 0..40, 1), write(2..3, 0..40, 2), read(5..6, &[(1, 40)]), read(7..8, &[(1, 39), (2, 40)])];
    readers_at_the_same_time_must_agree_too: Some(Kind::Disagreement) =>
        [write(1..4, 0..40, 1), write(2..3, 0..40, 2), read(5..9, &[(1, 40)]), read(6..8, &[(2, 40)])];
    reads_beside_a_write_may_see_either_in_any_order: None =>
        [write(1..2, 0..40, 1), write(3..9, 0..40, 2), read(4..5, &[(2, 40)]), read(6..7, &[(1, 40)])];
    calls_that_touch_in_time_are_concurrent: None =>
        [write(1..2, 0..40, 1), write(3..4, 0..40, 2), read(4..5, &[(1, 40)])];

    a_failed_write_must_not_land_over_a_later_write: Some(Kind::Stale) =>
        [failed(write(1..2, 0..40, 1)), write(3..4, 0..40, 2), read(5..6, &[(2, 40)]), read(7..8, &[(1, 9), (2, 40)])];
    a_failed_write_may_land_in_part_over_a_write_that_began_before_it_failed: None =>
        [failed(write(1..3, 0..40, 1)), write(2..4, 0..40, 2), read(5..6, &[(2, 40)]), read(7..8, &[(1, 9), (2, 40)])];
    a_failed_write_may_land_late_where_nobody_has_written_since: None =>
        [failed(write(1..2, 0..40, 1)), write(3..4, 0..20, 2), read(5..6, &[(2, 20)]), read(7..8, &[(2, 20), (1, 40)])];
    a_failed_write_must_not_outlive_a_later_truncate: Some(Kind::Stale) =>
        [failed(write(1..2, 0..40, 1)), truncate(3..4, 0), truncate(5..6, 40), read(7..8, &[(1, 40)])];
    a_failed_fallocate_must_not_outlive_a_later_truncate: Some(Kind::TooLong) =>
        [failed(allocate(1..2, 40)), truncate(3..4, 10), stat(5..6, 40)];
    a_failed_write_may_land_during_a_slow_read: None =>
        [write(1..2, 0..40, 1), failed(write(3..4, 0..40, 2)), read(5..9, &[(2, 40)]), read(6..7, &[(1, 40)])];
    a_failed_write_that_was_seen_must_stay: Some(Kind::Disagreement) =>
        [write(1..2, 0..40, 1), failed(write(3..4, 0..40, 2)), read(5..6, &[(2, 40)]), read(7..8, &[(1, 40)])];
    a_failed_write_excuses_no_other_bytes: Some(Kind::Zeros) =>
        [write(1..2, 0..40, 1), failed(write(3..4, 0..40, 2)), read(5..6, &[(HOLE, 40)])];
    a_failed_truncate_must_not_cut_a_later_write: Some(Kind::TooShort) =>
        [failed(truncate(1..2, 10)), write(3..4, 0..40, 1), stat(5..6, 40), stat(7..8, 10), read(9..10, &[(1, 10)])];
    a_failed_truncate_must_not_zero_a_later_write: Some(Kind::Zeros) =>
        [failed(truncate(1..2, 10)), write(3..4, 0..20, 1), write(5..6, 20..40, 2), read(7..8, &[(1, 10), (HOLE, 20), (2, 40)])];
    a_failed_truncate_must_not_undo_a_later_truncate: Some(Kind::TooShort) =>
        [failed(truncate(1..2, 10)), truncate(3..4, 40), stat(5..6, 10)];
    a_failed_truncate_must_not_undo_a_later_fallocate: Some(Kind::TooShort) =>
        [write(1..2, 0..40, 1), failed(truncate(3..4, 10)), allocate(5..6, 30), stat(7..8, 10)];
    a_failed_truncate_may_land_after_any_number_of_reads: None =>
        [write(1..2, 0..40, 1), failed(truncate(3..4, 10)), stat(5..6, 40), read(7..8, &[(1, 40)]), stat(9..10, 10)];

    the_size_covers_every_acknowledged_byte: Some(Kind::TooShort) => [write(1..2, 0..40, 1), stat(3..4, 39)];
    a_read_must_not_end_early: Some(Kind::TooShort) => [write(1..2, 0..40, 1), read(3..4, &[(1, 39)])];
    fallocate_raises_the_size: Some(Kind::TooShort) => [allocate(1..2, 40), write(3..4, 0..9, 1), stat(5..6, 9)];
    a_truncate_shrinks_the_size: Some(Kind::TooLong) => [write(1..2, 0..40, 1), truncate(3..4, 9), stat(5..6, 40)];
    a_read_must_not_pass_the_end: Some(Kind::TooLong) => [write(1..2, 0..40, 1), read(3..4, &[(1, 40), (HOLE, 41)])];
    a_truncate_is_not_left_half_done: Some(Kind::TooLong) => [truncate(1..2, 40), truncate(3..9, 10), stat(4..5, 20)];
    an_append_never_shows_as_a_hole: Some(Kind::TooLong) => [write(1..9, 0..40, 1), read(3..4, &[(HOLE, 40)])];
    an_append_may_show_its_end_first: None => [write(1..9, 0..40, 1), read(3..4, &[(HOLE, 20), (1, 40)])];
    a_write_that_races_a_truncate_may_survive_in_part: None =>
        [write(1..4, 0..40, 1), truncate(2..3, 10), stat(5..6, 20), read(7..8, &[(1, 20)])];
    sizes_must_agree_once_the_race_is_over: Some(Kind::Disagreement) =>
        [write(1..4, 0..40, 1), truncate(2..3, 10), stat(5..6, 40), stat(7..8, 10)];
    a_size_that_lost_the_race_must_not_come_back: Some(Kind::TooLong) =>
        [write(1..4, 0..40, 1), truncate(2..3, 10), stat(5..6, 10), stat(7..8, 40)];

    a_name_must_not_vanish: Some(Kind::Names) => [create(1..2, "a", Outcome::File(1)), lookup(3..4, "a", None)];
    an_unlinked_name_must_not_return: Some(Kind::Names) =>
        [create(1..2, "a", Outcome::File(1)), unlink(3..4, "a"), lookup(5..6, "a", Some(1))];
    only_one_exclusive_create_wins: Some(Kind::Names) =>
        [create(1..4, "a", Outcome::File(1)), create(2..3, "a", Outcome::File(2))];
    a_retried_create_must_not_meet_itself: Some(Kind::Names) => [create(1..2, "a", Outcome::Exists)];
    ids_are_never_reused: Some(Kind::Names) =>
        [create(1..2, "a", Outcome::File(1)), unlink(3..4, "a"), create(5..6, "b", Outcome::File(1))];
    a_rename_is_atomic: Some(Kind::Names) =>
        [create(1..2, "a", Outcome::File(1)), rename(3..9, "a", "b"), lookup(4..5, "a", None), lookup(6..7, "b", None)];
    a_failed_create_may_land_late: None =>
        [failed(create(1..2, "a", Outcome::Exists)), lookup(3..4, "a", None), lookup(5..6, "a", Some(9))];
    a_failed_unlink_lands_at_most_once: Some(Kind::Names) => [
        create(1..2, "a", Outcome::File(1)),
        failed(unlink(3..4, "a")),
        create(5..6, "a", Outcome::File(2)),
        lookup(7..8, "a", None),
    ];

    an_outcome_of_the_wrong_kind_is_refused: Some(Kind::Malformed) =>
        [event(1..2, Call::Stat { file: FILE }, Outcome::Done)];
}

#[test]
fn a_file_shows_zeros_only_once_a_change_has_been_out_of_order() {
    let has_hole = |second: Event| {
        let history = [write(1..2, 0..10, 1), second, read(5..6, &[(1, 10), (HOLE, 20), (2, 40)])];
        check_growth(&history.into_iter().collect()).is_err()
    };
    assert!(has_hole(write(3..9, 10..40, 2)) && has_hole(failed(write(3..4, 5..40, 2))));
    assert!(!has_hole(write(3..9, 11..40, 2)) && !has_hole(write(2..9, 10..40, 2)));
    assert!(!has_hole(allocate(3..4, 40)) && !has_hole(truncate(3..4, 40)));
}

#[test]
fn a_failed_unlink_may_show_late_but_not_remove_a_file_that_was_renamed_into_place_after_its_end() {
    let is_accepted = |end| {
        let events = [
            create(1..2, "a", Outcome::File(1)),
            create(3..4, "b", Outcome::File(2)),
            failed(unlink(5..end, "a")),
            lookup(7..8, "a", Some(1)),
            rename(10..11, "b", "a"),
            lookup(13..14, "a", None),
        ];
        stripeline_checker::check_late_names(&events.into_iter().collect()).is_ok()
    };
    assert!(is_accepted(12) && !is_accepted(6));
}

#[test]
fn hundreds_of_failed_creates_do_not_keep_the_checker_from_a_verdict() {
    let names = ["a", "b", "c"];
    let mut events: Vec<_> =
        (0..300).map(|nth| failed(create(1..2, names[nth % 3], Outcome::Done))).collect();
    // Each of these needs one of the failed creates, and any would do.
    events.extend((0..30).map(|nth| unlink(10 + 2 * nth..11 + 2 * nth, names[nth as usize % 3])));
    events.extend([lookup(100..101, "a", Some(1)), rename(102..103, "a", "b"), rename(104..105, "b", "c")]);
    assert_eq!(verdict(events.clone()), None);
    events.push(lookup(106..107, "c", None));
    assert_eq!(verdict(events), Some(Kind::Names));
}

#[test]
fn a_violation_names_the_byte_its_origin_and_what_was_expected() {
    let history =
        [write(1..2, 0..40, 1), write(3..4, 20..30, 2), read(5..6, &[(1, 40)])].into_iter().collect();
    let text = check(&history).unwrap_err().to_string();
    for part in
        ["stale read", "byte at 20", "write 0..40 of file 7, stamp 0x1", "write 20..30 of file 7, stamp 0x2"]
    {
        assert!(text.contains(part), "{part:?} is missing from:\n{text}");
    }
}

#[test]
fn recording_keeps_order_while_the_clock_stands_still() {
    let mut history = History::default();
    for Event { call, outcome, .. } in [write(0..0, 0..40, 1), stat(0..0, 0)] {
        let ticket = history.begin(0, 5, call);
        history.finish(ticket, 5, outcome);
    }
    assert_eq!(check(&history).unwrap_err().kind, Kind::TooShort);
    history.widen(1);
    assert!(check(&history).is_ok());
}

/// A run of one stamp is taken as far as the bytes match, so one read names the wrong write for that byte.
#[test]
fn a_byte_that_two_racing_writes_share_is_no_disagreement() {
    let twin = (2..).find(|&stamp| Stamp(stamp).bytes(20, 1) == Stamp(1).bytes(20, 1)).expect("bytes repeat");
    let tail = Outcome::Data(Contents::new(20, &Stamp(twin).bytes(20, 20)));
    let then = |last: Event| {
        verdict([
            failed(write(1..2, 0..40, 0)),
            write(1..4, 0..40, 1),
            write(2..3, 20..40, twin),
            read(5..8, &[(1, 20), (twin, 40)]),
            event(6..9, Call::Read { file: FILE, offset: 20, len: 20 }, tail.clone()),
            last,
        ])
    };
    assert_eq!(then(read(10..11, &[(1, 20), (twin, 40)])), None);
    assert_eq!(then(read(10..11, &[(1, 22), (twin, 40)])), Some(Kind::Disagreement));
}

#[test]
fn a_tie_does_not_let_a_failed_write_show_and_then_vanish() {
    let twin = (3..).find(|&stamp| Stamp(stamp).bytes(20, 1) == Stamp(1).bytes(20, 1)).expect("bytes repeat");
    let that_byte = Outcome::Data(Contents::new(20, &Stamp(1).bytes(20, 1)));
    let history = [
        write(1..4, 0..40, 1),
        write(2..3, 0..40, twin),
        failed(write(1..2, 0..40, 2)),
        read(5..6, &[(1, 40)]),
        read(7..8, &[(2, 40)]),
        event(9..10, Call::Read { file: FILE, offset: 20, len: 1 }, that_byte),
    ];
    assert_eq!(verdict(history), Some(Kind::Disagreement));
}

/// Judges buffered calls, each with its node and its view. Each node has one descriptor, and may have died.
fn buffered_verdict(calls: &[(u32, View, Event)]) -> Option<Kind> {
    buffered_verdict_with(calls, |_, caller| caller)
}

/// The same, with a change to each caller, by its place in the list.
fn buffered_verdict_with(
    calls: &[(u32, View, Event)],
    change: impl Fn(usize, Caller) -> Caller,
) -> Option<Kind> {
    let callers =
        calls.iter().map(|&(node, view, _)| Caller { node, descriptor: 0, view, may_lose_buffer: true });
    let callers = Vec::from_iter(callers.enumerate().map(|(nth, caller)| change(nth, caller)));
    let history = History::from_iter(calls.iter().map(|(.., event)| event.clone()));
    check_buffered(&history, &callers).err().map(|violation| violation.kind)
}

fn sync(time: Range<u64>, outcome: Outcome) -> Event {
    event(time, Call::Sync { file: FILE }, outcome)
}

#[test]
fn a_buffered_write_may_be_lost_only_if_its_sync_does_not_succeed() {
    let with = |outcome| {
        buffered_verdict(&[
            (0, View::Reading, write(1..2, 0..100, 1)),
            (0, View::Reading, sync(3..4, outcome)),
            (1, View::Reading, stat(5..6, 0)),
        ])
    };
    assert_eq!(with(Outcome::Failed("no space".into())), None);
    assert_eq!(with(Outcome::Pending), None);
    assert_eq!(with(Outcome::Done), Some(Kind::TooShort));
}

fn healthy(_: usize, caller: Caller) -> Caller {
    Caller { may_lose_buffer: false, ..caller }
}

#[test]
fn a_write_that_was_never_synced_may_be_lost_only_with_its_node_or_with_an_error() {
    let unsynced = (0, View::Reading, write(1..2, 0..100, 1));
    for node in [0, 1] {
        let calls = [unsynced.clone(), (node, View::Reading, stat(5..6, 0))];
        assert_eq!(buffered_verdict(&calls), None);
        assert_eq!(buffered_verdict_with(&calls, healthy), Some(Kind::TooShort));
    }
    let with = |node, outcome| {
        let calls =
            [unsynced.clone(), (node, View::Reading, sync(3..4, outcome)), (2, View::Reading, stat(5..6, 0))];
        buffered_verdict_with(&calls, healthy)
    };
    assert_eq!(with(0, Outcome::Failed("no space".into())), None);
    assert_eq!(with(1, Outcome::Failed("no space".into())), Some(Kind::TooShort));
    assert_eq!(with(0, Outcome::Pending), Some(Kind::TooShort), "killing the program loses nothing");
}

#[test]
fn a_sync_through_another_descriptor_covers_a_write_unless_a_failed_sync_came_first() {
    let with = |first| {
        let calls = [
            (0, View::Reading, write(1..2, 0..100, 1)),
            (0, View::Reading, first),
            (0, View::Reading, sync(5..6, Outcome::Done)),
            (1, View::Reading, stat(7..8, 1)),
        ];
        buffered_verdict_with(&calls, |nth, caller| Caller { descriptor: nth as u64, ..caller })
    };
    assert_eq!(with(write(3..4, 0..1, 2)), Some(Kind::TooShort));
    assert_eq!(with(failed(write(3..4, 0..1, 2))), Some(Kind::TooShort));
    assert_eq!(with(sync(3..4, Outcome::Failed("no space".into()))), None);
}

#[test]
fn a_sync_says_nothing_of_a_lost_write_once_another_node_has_emptied_the_file() {
    let with = |before, cut, may_lose_buffer| {
        let calls = [
            (0, View::Reading, write(1..2, 0..100, 1)),
            (0, View::Reading, before),
            (1, View::Reading, read(5..6, &[])),
            (1, View::Reading, cut),
            (0, View::Reading, sync(9..10, Outcome::Done)),
        ];
        let caller = |nth, caller| Caller { descriptor: nth as u64, may_lose_buffer, ..caller };
        buffered_verdict_with(&calls, caller).is_none()
    };
    let (no_sync, emptying) = (|| allocate(3..4, 0), || truncate(7..8, 0));
    assert!(with(no_sync(), emptying(), true));
    assert!(!with(no_sync(), truncate(7..8, 1), true));
    assert!(!with(no_sync(), failed(emptying()), true));
    assert!(!with(no_sync(), emptying(), false));
    assert!(!with(sync(3..4, Outcome::Done), emptying(), true));
}

#[test]
fn a_stat_by_name_may_miss_a_write_that_was_never_synced_but_not_a_newer_one_that_was() {
    let with = |size| {
        let calls = [
            (0, View::Reading, write(1..2, 0..100, 1)),
            (1, View::Reading, write(3..4, 0..50, 2)),
            (1, View::Reading, sync(5..6, Outcome::Done)),
            (2, View::ByName, stat(7..8, size)),
        ];
        buffered_verdict_with(&calls, healthy)
    };
    assert_eq!([100, 50, 0].map(with), [None, None, Some(Kind::TooShort)]);
}

#[test]
fn only_another_node_that_cannot_read_may_miss_a_write_before_its_sync() {
    let with = |writer, node, view, time| {
        buffered_verdict(&[
            (0, writer, write(1..2, 0..100, 1)),
            (node, view, stat(time, 0)),
            (0, writer, sync(5..6, Outcome::Done)),
        ])
    };
    assert_eq!(with(View::Reading, 1, View::ByName, 3..4), None);
    assert_eq!(with(View::Reading, 1, View::ByName, 7..8), Some(Kind::TooShort));
    assert_eq!(with(View::Reading, 1, View::Reading, 3..4), Some(Kind::TooShort));
    assert_eq!(with(View::Reading, 0, View::ByName, 3..4), Some(Kind::TooShort));
}

#[test]
fn a_write_that_may_be_lost_can_vanish_but_not_land_over_a_later_one() {
    let with = |first, second| {
        buffered_verdict(&[
            (0, first, write(1..2, 0..100, 1)),
            (1, second, write(3..4, 0..100, 2)),
            (1, second, sync(5..6, Outcome::Done)),
            (2, View::Reading, read(7..8, &[(1, 100)])),
        ])
    };
    assert_eq!(with(View::Reading, View::Reading), Some(Kind::Stale));
    let vanishes = [
        (0, View::Reading, write(1..2, 0..100, 1)),
        (0, View::Reading, sync(3..4, Outcome::Done)),
        (0, View::Reading, write(5..6, 0..100, 2)),
        (0, View::Reading, read(7..8, &[(2, 100)])),
        (1, View::Reading, read(9..10, &[(1, 100)])),
    ];
    assert_eq!(buffered_verdict(&vanishes), None);
}

#[test]
fn no_write_ends_a_file_with_a_hole_even_if_it_failed() {
    for outcome in [Outcome::Done, Outcome::Failed("its client died".into())] {
        let write = event(0..1, Call::Write { file: FILE, offset: 0, len: 10, stamp: Stamp(1) }, outcome);
        assert!(check(&History::from_iter([write, read(2..3, &[(HOLE, 10)])])).is_err());
    }
}
