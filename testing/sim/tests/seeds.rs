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
