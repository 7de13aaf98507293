//! A few seeds. `cargo xtask sim` runs many more, and faster.

use simhost::Tracing;
use stripeline_sim::{Plan, simulate};

#[test]
fn a_seed_replays_exactly_on_any_thread_and_with_or_without_a_trace() {
    let digest = |seed, tracing| {
        let report = simulate(seed, tracing, Plan::draw);
        (report.fingerprint, report.elapsed, report.rare, report.outcome.map_err(|it| it.to_string()))
    };
    let first: Vec<_> = (0..8).map(|seed| digest(seed, Tracing::Off)).collect();
    for seed in (0..8).rev() {
        let replay = std::thread::spawn(move || digest(seed, Tracing::Debug)).join().unwrap();
        assert_eq!(first[seed as usize], replay, "seed {seed}");
    }
    assert_ne!(first[0], first[1]);
}

/// Any change to the cluster's code can move this seed off its path. The case should then be staged: see its journal file.
#[test]
#[should_panic(expected = "M50: a change to names was undone")]
fn known_bug_m50_giving_up_a_voter_whose_disk_only_fails_for_a_while_undoes_a_change_beside_two_old_disks() {
    let outcome =
        stripeline_sim::simulate(46_000_471, simhost::Tracing::Off, stripeline_sim::Plan::draw).outcome;
    let is_undone =
        outcome.is_err_and(|failure| failure.to_string().contains("names changed in no possible order"));
    assert!(!is_undone, "M50: a change to names was undone");
}
