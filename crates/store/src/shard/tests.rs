use std::ops::Range;

use bytes::Bytes;
use engine::Engine;
use layout::{Chunk, Code, MAX_CHUNK, Stripe};
use protocol::cluster::{HeartbeatReply, Tombstone, TombstoneCursor};
use protocol::quorum::MemberState;
use protocol::store::Vote;
use protocol::users::Limit;
use protocol::{
    Epoch, FileEvent, FileId, Generation, GroupId, Header, Holding, Seat, Seats, Truncation, Version,
};

use super::schema::{MissingReason, object_key};
use super::{CoveredPrefixes, Entry, Reclamation, Shard, ShardId, Supply, bury, next_unreclaimed};
use crate::qos::unfinished::Unfinished;

const FILE: FileId = FileId(5);
const FRAGMENT: Bytes = Bytes::from_static(b"data");

fn with_shard(test: impl FnOnce(&mut Shard)) {
    let run = simhost::run(0, simhost::Tracing::Off, async |world| {
        let engine =
            Engine::open(&world.node("a").boot(), "d".as_ref(), engine::Options::tiny()).await.unwrap();
        let shard_id = ShardId { group: GroupId(0), since: Epoch::FIRST, seat: Seat(0) };
        test(&mut Shard::new(&mut engine.lock(), shard_id, Epoch::FIRST, &crate::Tuning::default()));
    });
    run.outcome.unwrap();
}

fn header(counter: u64, range: Range<u32>) -> Header {
    let chunk = Chunk { start: 0, unit: 1, rotation: 0 };
    let stripe = Stripe { code: Code::COPIES, chunk, range, salt: 0 };
    let (epoch, time) = Default::default();
    Header {
        file: FILE,
        user: 0,
        version: Version { counter, ..Version::default() },
        epoch,
        time,
        stripe,
        kind: protocol::RecordKind::Write,
    }
}

/// A failed write, and a compaction that would hide half of it.
fn rivals() -> (Header, Header) {
    (header(1, 2..6), Header { kind: protocol::RecordKind::Compaction, ..header(2, 0..4) })
}

fn knows(shard: &Shard, header: &Header) -> bool {
    shard.entry(header).unwrap().is_some()
}

#[test]
fn a_mark_that_outlives_its_file_brings_back_no_record() {
    with_shard(|shard| {
        let tombstones = vec![Tombstone { first: FILE, last: FILE }];
        let orders = HeartbeatReply { tombstones, cursor: TombstoneCursor(1), ..HeartbeatReply::default() };
        bury(shard.tables, &[shard.shard_id], &orders).unwrap();
        shard.mark(&header(0, 0..4), Seats::default()).unwrap();
        assert!(!knows(shard, &header(0, 0..4)));
    });
}

#[test]
fn the_newest_files_are_healed_first_however_many_there_are() {
    // More files than are sorted at once, in an order of age that is not that of their ids.
    const FILES: u64 = 40_009;
    with_shard(|shard| {
        let mut wanted = Vec::new();
        for (file, records) in (0..FILES).map(|file| (file, if file == 1 { 1500 } else { 1 })) {
            let (file, time) = (FileId(file), protocol::Timestamp(file * 7919 % FILES));
            wanted.extend((0..records).map(|nth| Header { file, time, ..header(0, nth..nth + 1) }));
        }
        wanted.iter().for_each(|header| shard.mark(header, Seats::default()).unwrap());
        let (mut turns, mut order) = (super::HealTurns::default(), Vec::new());
        while let Some(page) = turns.next_page(shard, |_| false).unwrap() {
            order.extend(page);
        }
        wanted.sort_by_key(|header| std::cmp::Reverse(header.time));
        assert!(order == wanted);
        assert_eq!(super::HealTurns::default().next_page(shard, |user| user == 0).unwrap(), None);
    });
}

#[test]
fn a_fill_under_a_floor_turns_away_the_compaction() {
    with_shard(|shard| {
        let (failed, compaction) = rivals();
        shard.note(FILE, FileEvent::Floor { chunk: 0, version: compaction.version }).unwrap();
        shard.fill(&failed, FRAGMENT).unwrap();
        let (_, floor) = shard.write(&compaction, FRAGMENT).unwrap();
        assert!(floor > compaction.version && knows(shard, &failed) && !knows(shard, &compaction));
    });
}

#[test]
fn a_compaction_that_is_held_keeps_out_what_lies_beneath_it_until_it_is_dropped() {
    with_shard(|shard| {
        let (failed, compaction) = rivals();
        shard.write(&failed, FRAGMENT).unwrap();
        shard.fill(&compaction, FRAGMENT).unwrap();
        shard.fill(&failed, FRAGMENT).unwrap();
        let (_, floor) = shard.write(&failed, FRAGMENT).unwrap();
        assert!(floor > failed.version && !knows(shard, &failed));
        shard.discard(&compaction).unwrap();
        shard.fill(&failed, FRAGMENT).unwrap();
        assert!(knows(shard, &failed));
    });
}

#[test]
fn a_compaction_that_is_marked_ends_a_failed_write_that_it_only_partly_covers() {
    with_shard(|shard| {
        let (failed, compaction) = rivals();
        shard.write(&failed, FRAGMENT).unwrap();
        shard.mark(&compaction, Seats::default()).unwrap();
        shard.inherit(&failed, true).unwrap();
        shard.fill(&failed, FRAGMENT).unwrap();
        assert!(!knows(shard, &failed));
    });
}

#[test]
fn no_former_can_vouch_for_a_fragment_that_rotted_on_its_successor() {
    with_shard(|shard| {
        let header = header(0, 0..4);
        shard.write(&header, FRAGMENT).unwrap();
        shard.lose(&header, shard.entry(&header).unwrap().unwrap().fragment.unwrap()).unwrap();
        shard.clear_blanks_but(&Default::default()).unwrap();
        assert_eq!(
            shard.holding(&shard.entry(&header).unwrap().unwrap()),
            Holding::Inherited(MemberState::Blank)
        );
    });
}

/// Far more records than one scan reads.
const CROWD: u32 = 2000;

fn write_and_mark(shard: &mut Shard, header: &Header) {
    shard.write(header, FRAGMENT).unwrap();
    shard.mark(header, Seats::default()).unwrap();
}

fn reclaim_queued(shard: &mut Shard) {
    while let Some(chunk) = next_unreclaimed(shard.tables, None).unwrap() {
        let mut reclamation = Reclamation::begin(shard.tables, chunk);
        while reclamation.step(shard.tables, shard.tuning).unwrap() {}
    }
}

#[test]
fn a_mark_drops_a_bounded_number_of_records_and_the_background_drops_exactly_the_other_covered_ones() {
    with_shard(|shard| {
        let small = Vec::from_iter((0..CROWD).map(|nth| header(1 + u64::from(nth), 2 * nth..2 * nth + 2)));
        small.iter().for_each(|header| write_and_mark(shard, header));
        let (cover, unmarked) = (header(10_000, 0..2 * CROWD - 1), header(10_001, 0..2 * CROWD));
        shard.write(&unmarked, FRAGMENT).unwrap();
        write_and_mark(shard, &cover);
        let known = |shard: &Shard| small.iter().filter(|header| knows(shard, header)).count();
        assert!(known(shard) >= small.len() - shard.tuning.scan_limit);

        reclaim_queued(shard);
        assert_eq!(known(shard), 1);
        assert!([&small[small.len() - 1], &cover, &unmarked].iter().all(|header| knows(shard, header)));
    });
}

#[test]
fn a_write_under_a_crowd_hears_of_the_highest_version_and_of_a_compaction_that_its_scan_cannot_reach() {
    with_shard(|shard| {
        for nth in 0..CROWD {
            shard.write(&header(10 + u64::from(nth), 0..1), FRAGMENT).unwrap();
        }
        let (highest, _) = shard.write(&header(1000, 0..2), FRAGMENT).unwrap();
        assert_eq!(highest.counter, 9 + u64::from(CROWD));

        let compaction = Header { kind: protocol::RecordKind::Compaction, ..header(5, 1..2) };
        shard.fill(&compaction, FRAGMENT).unwrap();
        let (_, floor) = shard.write(&header(1, 0..2), FRAGMENT).unwrap();
        assert_eq!(floor, compaction.version);
    });
}

#[test]
fn a_late_mark_for_a_record_that_a_crowd_covers_is_not_passed_on_to_peers() {
    with_shard(|shard| {
        (0..CROWD).for_each(|nth| write_and_mark(shard, &header(10 + u64::from(nth), nth..nth + 1)));
        let (late, cursor) = (header(1, 0..CROWD), shard.head().unwrap());
        shard.mark(&late, Seats::default()).unwrap();
        assert!(shard.excerpt(cursor, Some(Seat(1))).unwrap().0.is_empty());
        reclaim_queued(shard);
        assert!(!knows(shard, &late));
    });
}

#[test]
fn a_mark_from_a_peers_log_is_passed_on_only_to_those_who_may_lack_its_record() {
    let marks = [(0..4, [Seat(0), Seat(2)]), (4..8, [Seat(2); 2])];
    let mut page = None;
    with_shard(|source| {
        for (range, holders) in marks {
            source
                .mark(&Header { epoch: Epoch::FIRST, ..header(1, range) }, Seats::from_iter(holders))
                .unwrap();
        }
        page = Some(source.excerpt(Default::default(), Some(Seat(1))).unwrap());
    });
    let (news, _, _, holders) = page.unwrap();
    with_shard(|follower| {
        news.iter().for_each(|news| follower.hear(news, holders, false).unwrap());
        let told = |seat| follower.excerpt(Default::default(), Some(Seat(seat))).unwrap().0.len();
        assert_eq!([0, 2].map(told), [2, 0]);
    });
}

/// Polls until the member is sure of the record at `nth`, and checks that it said nothing else before.
fn final_vote(shard: &Shard, headers: &[Header], nth: usize) -> Vote {
    let prefixes = &mut CoveredPrefixes::default();
    let mut votes = (0..20).map(|round| shard.votes(headers, round * 97, prefixes).unwrap()[nth]);
    votes.find(|vote| !matches!(vote, Vote::Unsure { .. })).expect("it makes progress")
}

#[test]
fn a_member_does_not_say_that_it_lacks_a_record_that_it_reclaimed_under_many_pages_of_marks() {
    with_shard(|shard| {
        let len = 3 * shard.tuning.lookup_limit as u32;
        let (old, gap) = (header(1, 0..len), len - 2);
        let cover = |at| header(10 + u64::from(at), at..at + 1);
        (0..len).filter(|&at| at != gap).for_each(|at| write_and_mark(shard, &cover(at)));
        assert_eq!(final_vote(shard, std::slice::from_ref(&old), 0), Vote::Lacks);

        write_and_mark(shard, &old);
        write_and_mark(shard, &cover(gap));
        reclaim_queued(shard);
        assert!(!knows(shard, &old));
        assert_eq!(final_vote(shard, &[old], 0), Vote::Covered);
    });
}

#[test]
fn a_member_does_not_say_that_it_lacks_a_reclaimed_record_in_a_poll_of_many_chunks() {
    with_shard(|shard| {
        let of_file = |file, counter| Header { file: FileId(file), ..header(counter, 0..8) };
        let old = Vec::from_iter((1..=shard.tuning.page_limit as u64).map(|file| of_file(file, 1)));
        for header in &old {
            write_and_mark(shard, header);
            write_and_mark(shard, &of_file(header.file.0, 2));
        }
        let votes = shard.votes(&old, 0, &mut CoveredPrefixes::default()).unwrap();
        assert!(!votes.contains(&Vote::Lacks));
        assert_eq!(final_vote(shard, &old, old.len() - 1), Vote::Covered);
    });
}

#[test]
fn one_poll_examines_a_whole_pile_of_unmarked_records() {
    with_shard(|shard| {
        let pile = Vec::from_iter((1..=CROWD).map(|nth| header(nth.into(), 0..4)));
        pile.iter().for_each(|header| _ = shard.write(header, FRAGMENT).unwrap());
        let votes = shard.votes(&pile, 7, &mut CoveredPrefixes::default()).unwrap();
        assert!(votes.iter().all(|&vote| vote == Vote::Knows { holding: Holding::Fragment, marked: false }));
    });
}

#[test]
fn a_chunk_takes_no_more_nested_records_than_a_lookup_can_return_but_takes_its_compaction() {
    with_shard(|shard| {
        let nested = |nth: u32| header(1 + u64::from(nth), 0..100_000 - nth);
        let depth = shard.tuning.pile_limit as u32 + 1;
        // As a writer's marks would leave them, but without the time that so many full scans take.
        for nth in 0..depth {
            let entry = Entry {
                header: nested(nth),
                fragment: None,
                lack: MissingReason::Inherited,
                damaged: None,
                logged: Some(Default::default()),
            };
            shard.replace(None, Some(&entry)).unwrap();
        }
        assert_eq!(
            shard.write_if_room(&nested(depth), Supply::Sent(FRAGMENT.into())).unwrap(),
            Err(Limit::Overlaps)
        );
        assert!(
            shard
                .write_if_room(
                    &Header { kind: protocol::RecordKind::Compaction, ..nested(depth) },
                    Supply::Sent(FRAGMENT.into())
                )
                .unwrap()
                .is_ok()
        );
    });
}

#[test]
fn a_users_limit_counts_the_records_from_before_a_restart() {
    with_shard(|shard| {
        let of = |user, counter| Header { user, ..header(counter, 0..1) };
        for counter in 1..=4 {
            shard.write(&of(7, counter), FRAGMENT).unwrap();
        }
        let mut restarted = Unfinished::default();
        let verdicts =
            [of(7, 5), of(7, 4), of(8, 6)].map(|header| restarted.admit(shard, &header, 3).unwrap());
        assert_eq!(verdicts, [Some(FILE), None, None]);
    });
}

#[test]
fn a_damaged_fragment_keeps_its_bytes_until_a_sound_copy_replaces_them() {
    with_shard(|shard| {
        let header = header(0, 0..4);
        let entry = |shard: &Shard| shard.entry(&header).unwrap().unwrap();
        let damaged = |shard: &Shard| super::ledger(shard.tables, shard.shard_id).unwrap().damaged;
        shard.write(&header, FRAGMENT).unwrap();
        shard.mark(&header, Seats::default()).unwrap();
        let blob = entry(shard).fragment;
        assert!(shard.lose(&header, blob.unwrap()).unwrap());
        assert!(entry(shard).damaged == blob && damaged(shard) == 1);
        assert!(shard.restore(&header, FRAGMENT).unwrap());
        assert!(entry(shard).damaged.is_none() && damaged(shard) == 0);
    });
}

#[test]
fn damage_that_is_found_in_a_staged_fragment_counts_once_its_record_has_come() {
    let arrivals: [fn(&mut Shard, &Header); 3] = [
        |_, _| {},
        |shard, header| _ = shard.write_if_room(header, Supply::Staged).unwrap().unwrap(),
        |shard, header| shard.fill(header, FRAGMENT).unwrap(),
    ];
    for arrive in arrivals {
        with_shard(|shard| {
            let header = header(0, 0..4);
            let damaged = |shard: &Shard| super::ledger(shard.tables, shard.shard_id).unwrap().damaged;
            shard.stage(&header, FRAGMENT).unwrap();
            let blob = shard.staged(&header).unwrap();
            shard.lose(&header, blob.unwrap()).unwrap();
            assert!(shard.staged(&header).unwrap() == blob, "its other blocks may be needed");
            arrive(shard, &header);
            shard.mark(&header, Seats::default()).unwrap();
            let entry = shard.entry(&header).unwrap().unwrap();
            assert!(!entry.is_held() && entry.damaged == blob && damaged(shard) == 1);
            assert!(shard.restore(&header, FRAGMENT).unwrap() && damaged(shard) == 0);
        });
    }
}

#[test]
fn a_total_that_would_go_below_zero_stops_the_engine() {
    with_shard(|shard| {
        let header = header(0, 0..4);
        shard.write(&header, FRAGMENT).unwrap();
        let entry = shard.entry(&header).unwrap();
        shard.replace(entry.as_ref(), None).unwrap();
        assert!(shard.replace(entry.as_ref(), None).is_err());
        assert!(shard.tables.check().is_err());
    });
}

#[test]
fn a_file_that_was_found_live_is_buried_by_a_later_tombstone() {
    with_shard(|shard| {
        let mut buried = Vec::new();
        for (nth, file) in [3, 9, 6, 5].into_iter().enumerate() {
            let tombstones = vec![Tombstone { first: FileId(file), last: FileId(file) }];
            let orders = HeartbeatReply {
                tombstones,
                cursor: TombstoneCursor(nth as u64 + 1),
                ..HeartbeatReply::default()
            };
            assert!(!shard.is_buried(FileId(file)).unwrap());
            bury(shard.tables, &[shard.shard_id], &orders).unwrap();
            buried.push(file);
            for file in [file].into_iter().chain(0..12).chain((0..12).rev()) {
                assert_eq!(shard.is_buried(FileId(file)).unwrap(), buried.contains(&file), "file {file}");
            }
        }
    });
}

/// Extends the file by one byte at a time, so that generation `n` has a cut at offset `n`.
fn cut_at_every_byte(shard: &mut Shard, cuts: u64) {
    for from in 1..=cuts {
        let cut = protocol::Truncation { generation: protocol::Generation(from), from, size: from };
        shard.note(FILE, FileEvent::Truncation(cut)).unwrap();
    }
}

#[test]
fn a_lookup_pages_through_a_chunk_that_has_many_cuts() {
    with_shard(|shard| {
        cut_at_every_byte(shard, 5000);
        let (at, columns) = (protocol::At { group: GroupId(0), epoch: Epoch::FIRST }, Seats::default());
        let (mut start, mut seen) = (0, std::collections::BTreeSet::new());
        while start < 1 << 20 {
            let range = start..1 << 20;
            let lookup = protocol::store::Lookup { at, file: FILE, chunk: 0, range, columns, floor: None };
            let (found, _) = shard.look_up(&lookup, &[], MemberState::CaughtUp).unwrap().unwrap();
            assert!(found.cuts.len() <= shard.tuning.lookup_limit + 1 && found.end > start);
            seen.extend(found.cuts.iter().map(|cut| cut.from));
            start = found.end;
        }
        assert_eq!(seen.len(), 5000);
    });
}

#[test]
fn two_cuts_stand_for_all_that_lie_over_a_record() {
    with_shard(|shard| {
        cut_at_every_byte(shard, 40);
        for (start, end, generation) in (0..45)
            .flat_map(|start| (start + 1..45).flat_map(move |end| (0..45).map(move |it| (start, end, it))))
        {
            let generation = protocol::Generation(generation);
            let gist = |cuts: Vec<protocol::Truncation>| {
                let covering = cuts.iter().filter(|cut| cut.generation > generation);
                let covered_from = covering.map(|cut| cut.from.max(u64::from(start))).min();
                (covered_from, cuts.iter().map(|cut| cut.generation).max())
            };
            let two = shard.cuts_over(FILE, 0, &(start..end), generation).unwrap();
            assert_eq!(gist(two), gist(shard.cuts(FILE, 0, &(start..end)).unwrap()));
        }
    });
}

#[test]
fn one_users_backlog_of_missing_fragments_does_not_come_before_all_of_anothers() {
    with_shard(|shard| {
        let pages = 3;
        for (user, nth) in (1..=2).flat_map(|user| (0..pages * 1024).map(move |nth| (user, nth))) {
            let header = Header { user, file: FileId(user.into()), ..header(1, nth..nth + 1) };
            shard.mark(&header, Seats::default()).unwrap();
        }
        let mut turns = super::HealTurns::default();
        let served = std::iter::from_fn(|| turns.next_page(shard, |_| false).unwrap())
            .map(|page| (page[0].user, page.len()));
        assert_eq!(Vec::from_iter(served), [(2, 1024), (1, 1024)].repeat(pages as usize));
    });
}

/// An append stays in its generation, so it must be told a counter that takes it above a dead writer's record there.
#[test]
fn a_crowded_chunk_names_a_later_generation_with_the_highest_counter_of_any() {
    with_shard(|shard| {
        (0..CROWD).for_each(|nth| write_and_mark(shard, &header(1 + u64::from(nth), nth..nth + 1)));
        let (dead, mut later) = (header(1_000_000, CROWD..CROWD + 1), header(1, 9000..9001));
        later.version.generation = protocol::Generation(1);
        shard.write(&dead, FRAGMENT).unwrap();
        shard.write(&later, FRAGMENT).unwrap();
        let (highest, _) = shard.versions_around(&header(5000, 0..CROWD + 1)).unwrap();
        assert!(highest.counter >= dead.version.counter, "{highest:?}");
    });
}

#[test]
fn a_formers_mark_comes_with_its_fragment_unless_it_is_a_compactions() {
    with_shard(|shard| {
        let mut hand_over = |header: Header, is_marked| {
            shard.inherit(&header, true).unwrap();
            shard.entrust(&header, FRAGMENT, is_marked).unwrap();
            let entry = shard.entry(&header).unwrap().unwrap();
            (entry.is_marked(), entry.is_held(), entry.is_entrusted())
        };
        assert_eq!(hand_over(header(1, 0..4), true), (true, true, false));
        assert_eq!(hand_over(header(2, 4..8), false), (false, false, true));
        assert_eq!(
            hand_over(Header { kind: protocol::RecordKind::Compaction, ..header(3, 8..12) }, true),
            (false, false, true)
        );
    });
}

#[test]
fn a_staged_fragment_is_unknown_but_counts_against_its_user() {
    with_shard(|shard| {
        (1..=3).for_each(|counter| shard.stage(&header(counter, 0..4), FRAGMENT).unwrap());
        assert!(!knows(shard, &header(1, 0..4)) && !shard.has_unsettled(FILE, Epoch::FIRST).unwrap());
        let admit = |counter| Unfinished::default().admit(shard, &header(counter, 0..4), 2).unwrap();
        assert_eq!([admit(4), admit(3)], [Some(FILE), None], "a write that is staged may finish");
    });
}

#[test]
fn a_staged_fragment_becomes_the_record_when_that_is_sent_filled_in_or_marked() {
    with_shard(|shard| {
        let headers = [0, 4, 8].map(|start| header(1, start..start + 4));
        headers.iter().for_each(|header| shard.stage(header, FRAGMENT).unwrap());
        let staged = headers.each_ref().map(|header| shard.staged(header).unwrap());
        shard.write_if_room(&headers[0], Supply::Staged).unwrap().unwrap();
        shard.fill(&headers[1], FRAGMENT).unwrap();
        shard.mark(&headers[2], Seats::default()).unwrap();
        assert_eq!(headers.map(|header| shard.entry(&header).unwrap().unwrap().fragment), staged);
        assert!(shard.staged_page(None).unwrap().is_empty());
    });
}

#[test]
fn a_dropped_record_leaves_its_fragment_staged() {
    with_shard(|shard| {
        let (saved, overwrite, first) = (header(1, 0..4), header(2, 2..6), header(3, 6..10));
        [&saved, &overwrite, &first]
            .into_iter()
            .for_each(|header| _ = shard.write(header, FRAGMENT).unwrap());
        [&overwrite, &first].into_iter().for_each(|header| shard.discard(header).unwrap());
        assert!(!knows(shard, &overwrite));
        assert_eq!(shard.staged_page(None).unwrap(), [overwrite, first]);
    });
}

#[test]
fn a_member_inherits_no_write_of_a_settled_epoch_once_it_has_noted_that_it_has_none() {
    with_shard(|shard| {
        let epoch = shard.epoch;
        shard.epoch = epoch.next();
        let inherits = |shard: &mut Shard, header: Header, blank| {
            shard.clear_settled(FILE).unwrap();
            shard.inherit(&header, blank).unwrap();
            knows(shard, &header)
        };
        let write = |counter| Header { epoch, ..header(counter, 0..4) };
        assert!(inherits(shard, write(1), false), "the epoch is not known to be settled");
        shard.note(FILE, FileEvent::Settled(epoch)).unwrap();
        assert!(inherits(shard, write(2), false), "it has an unmarked record");
        [1, 2].into_iter().for_each(|counter| shard.discard(&write(counter)).unwrap());
        assert!(!inherits(shard, write(3), false));
        assert!(inherits(shard, write(4), true), "a blank member may have lost anything");
        assert!(inherits(shard, Header { epoch: epoch.next(), ..write(5) }, false));
        assert!(inherits(shard, Header { kind: protocol::RecordKind::Compaction, ..write(6) }, false));
    });
}

#[test]
fn a_member_that_adopts_a_staged_compaction_refuses_a_record_beneath_it_or_reports_a_higher_floor() {
    for is_filled in [false, true] {
        with_shard(|shard| {
            let (mut failed, mut compaction) = rivals();
            [failed.stripe.code, compaction.stripe.code] = ["2+1".parse().unwrap(); 2];
            shard
                .note(FILE, FileEvent::Floor { chunk: compaction.chunk(), version: compaction.version })
                .unwrap();
            shard.stage(&compaction, FRAGMENT).unwrap();
            assert_eq!(shard.staged_up_to(FILE, compaction.epoch).unwrap(), [], "a fence would free it");
            if is_filled {
                shard.fill(&failed, FRAGMENT).unwrap();
            }
            shard.adopt(&compaction, false).unwrap();
            shard.fill(&failed, FRAGMENT).unwrap();
            assert_eq!(knows(shard, &failed), is_filled);
            assert_eq!(shard.floor_above(&compaction).unwrap().is_some(), is_filled);
            assert_eq!(shard.entry(&compaction).unwrap().map(|it| it.is_held()), Some(false));
            assert!(shard.staged(&compaction).unwrap().is_some());
        });
    }
}

#[test]
fn a_member_that_has_noted_a_settled_epoch_takes_no_fill_of_it_but_still_heals() {
    with_shard(|shard| {
        let write = Header { epoch: shard.epoch, ..header(1, 0..4) };
        shard.epoch = write.epoch.next();
        shard.note(FILE, FileEvent::Settled(write.epoch)).unwrap();
        shard.clear_settled(FILE).unwrap();
        shard.fill(&write, FRAGMENT).unwrap();
        assert!(!knows(shard, &write));
        shard.mark(&write, Seats::default()).unwrap();
        assert!(shard.restore(&write, FRAGMENT).unwrap());
    });
}

#[test]
fn a_chunk_of_a_few_long_records_that_overlap_waits_for_no_append() {
    with_shard(|shard| {
        let generation = Generation(1);
        shard
            .note(FILE, FileEvent::Truncation(Truncation { generation, from: 1 << 40, size: 1 << 40 }))
            .unwrap();
        let chunk = (object_key(shard.shard_id, FILE), 0);
        let waits = [1, 2, 3, 4, 5].map(|nth| {
            let mut write = header(nth.into(), nth..MAX_CHUNK - 8 + nth);
            (write.version.generation, write.stripe.chunk.unit) = (generation, MAX_CHUNK);
            shard.mark(&write, Seats::default()).unwrap();
            shard.last_generation_to_await(chunk).unwrap().is_some()
        });
        assert_eq!(waits, [true, true, true, true, false]);
    });
}
