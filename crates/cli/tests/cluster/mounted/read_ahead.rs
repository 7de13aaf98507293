//! A reader that has read ahead still sees every write that has returned, and does not hold writers up for long.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;

use harness::Node;

use super::{files, launch, noise, on_both, open};

const CALL: usize = 8 << 10;
const SIZE: usize = 8 << 20;
/// Far enough into a file for read-ahead to have begun.
const RUN: usize = 1 << 20;

/// Reads from the start in small calls, up to `end`.
fn read_in_sequence(file: &File, end: usize) -> Vec<u8> {
    let mut bytes = vec![0; end];
    for (nth, call) in bytes.chunks_mut(CALL).enumerate() {
        file.read_exact_at(call, (nth * CALL) as u64).unwrap();
    }
    bytes
}

fn read_on(file: &File) -> Vec<u8> {
    let mut bytes = vec![0; CALL];
    let read = file.read_at(&mut bytes, RUN as u64).unwrap();
    bytes[..read].to_vec()
}

#[test]
fn sequential_reads_of_any_size_return_the_file_with_its_holes() {
    let [here, there] = files("read-ahead-sizes");
    let mut bytes = noise(SIZE + 4099);
    bytes[3 << 20..4 << 20].fill(0);
    here.write_all_at(&bytes[..3 << 20], 0).unwrap();
    here.write_all_at(&bytes[4 << 20..], 4 << 20).unwrap();
    for sizes in [&[47_008][..], &[1 << 20], &[4, 100_000, 8192]] {
        let (mut all, mut sizes) = (Vec::<u8>::new(), sizes.iter().cycle());
        loop {
            let mut call = vec![1; *sizes.next().unwrap()];
            match there.read_at(&mut call, all.len() as u64).unwrap() {
                0 => break,
                read => all.extend(&call[..read]),
            }
        }
        assert!(all == bytes);
    }
}

/// Blocks grow to a whole chunk, reuse one another's memory, and end in the middle of calls.
#[test]
fn a_long_run_of_unaligned_reads_returns_the_file_with_a_late_hole() {
    let [here, there] = files("read-ahead-long");
    let (mut bytes, hole) = (noise((48 << 20) + 4099), 41 << 20..(41 << 20) + 70_000);
    bytes[hole.clone()].fill(0);
    here.write_all_at(&bytes[..hole.start], 0).unwrap();
    here.write_all_at(&bytes[hole.end..], hole.end as u64).unwrap();
    let (mut all, call) = (vec![1; bytes.len()], (1 << 20) + 4099);
    for (nth, part) in all.chunks_mut(call).enumerate() {
        there.read_exact_at(part, (nth * call) as u64).unwrap();
    }
    assert!(all == bytes);
}

#[test]
fn the_next_read_sees_a_write_or_a_truncate_from_either_mount() {
    for (writer, truncates) in [(0, false), (0, true), (1, false), (1, true)] {
        let both = files(&format!("read-ahead-{writer}-{truncates}"));
        let (old, mut new) = (noise(SIZE), noise(CALL));
        both[0].write_all_at(&old, 0).unwrap();
        assert!(read_in_sequence(&both[1], RUN) == old[..RUN]);
        if truncates {
            both[writer].set_len(RUN as u64 + 5).unwrap();
            new = old[RUN..RUN + 5].to_vec();
        } else {
            both[writer].write_all_at(&new, RUN as u64).unwrap();
        }
        assert!(read_on(&both[1]) == new, "stale bytes: writer {writer}, truncates {truncates}");
    }
}

#[test]
fn a_writer_gets_past_a_reader_that_never_stops_and_is_always_seen() {
    const WRITES: u64 = 200;
    let [here, there] = files("read-ahead-stream");
    here.write_all_at(&vec![0; SIZE], 0).unwrap();
    let (returned, is_reading) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while !is_reading.load(SeqCst) {
                thread::yield_now();
            }
            for round in 1..=WRITES {
                here.write_all_at(&round.to_le_bytes().repeat(RUN / 8), RUN as u64).unwrap();
                returned.store(round, SeqCst);
            }
        });
        let mut call = [0; CALL];
        for offset in (0..2 * RUN).step_by(CALL).cycle().take_while(|_| !writer.is_finished()) {
            let least = if offset >= RUN { returned.load(SeqCst) } else { 0 };
            there.read_exact_at(&mut call, offset as u64).unwrap();
            is_reading.fetch_or(offset >= RUN, SeqCst);
            let round = u64::from_le_bytes(call[..8].try_into().unwrap());
            assert!(round >= least, "read round {round} at {offset} after round {least} had returned");
        }
    });
}

#[test]
fn a_mount_that_was_stopped_with_bytes_in_hand_does_not_serve_them() {
    let cluster = launch(&[]);
    let [here, there] = on_both(&cluster, "file").map(|path| open(&path));
    here.write_all_at(&noise(SIZE), 0).unwrap();
    read_in_sequence(&there, RUN);
    let new = noise(CALL);
    cluster.pause(Node::Mount(1)).unwrap();
    here.write_all_at(&new, RUN as u64).unwrap();
    thread::scope(|scope| {
        let read = scope.spawn(|| read_on(&there));
        cluster.resume(Node::Mount(1));
        assert!(read.join().unwrap() == new);
    });
}
