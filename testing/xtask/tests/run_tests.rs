//! `run-tests` must never report success for a test that failed or did not run. A shell script plays the test binary.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use serde_json::json;

/// Runs a binary that lists these tests, each of which behaves as its name says.
/// Returns whether the run succeeded, what it printed, and its list of tests that were left out.
fn run(tests: &[&str], flags: &[&str]) -> (bool, String, String) {
    let scratch = tempfile::tempdir().unwrap();
    let directory = scratch.path().join("crate");
    fs::create_dir(&directory).unwrap();
    let path = |name| directory.join(name);
    fs::write(path("list"), String::from_iter(tests.iter().map(|test| format!("{test}: test\n")))).unwrap();
    symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fake_test_binary"), path("binary")).unwrap();
    let built = json!({
        "profile": { "test": true },
        "target": { "kind": ["test"], "name": "fake" },
        "manifest_path": path("Cargo.toml"),
        "executable": path("binary"),
    });
    fs::write(path("built"), built.to_string()).unwrap();
    let mut xtask = Command::new(env!("CARGO_BIN_EXE_xtask"));
    xtask.args(["run-tests", "built", "--logs=.", "--cores=1"]).args(flags).current_dir(&directory);
    let output = xtask.output().unwrap();
    let not_run = fs::read_to_string(path("not-run.txt")).unwrap_or_default();
    (output.status.success(), String::from_utf8(output.stdout).unwrap(), not_run)
}

#[test]
fn every_test_is_counted_and_those_left_out_are_named() {
    let (succeeded, output, not_run) = run(&["passes", "is_ignored", "fails"], &["--skip=fail"]);
    assert!(succeeded, "{output}");
    assert!(output.contains("1 passed; 0 failed; 1 ignored; 0 measured; 1 filtered out"), "{output}");
    assert!(output.contains("test is_ignored ... ignored, too long"), "{output}");
    assert!(not_run.ends_with("/fake fails\n"), "{not_run}");
}

#[test]
fn only_the_chosen_tests_run_and_a_choice_that_matches_none_fails() {
    let (succeeded, output, _) = run(&["passes", "fails"], &["--only=crate/fake pass"]);
    assert!(
        succeeded && output.contains("1 passed; 0 failed; 0 ignored; 0 measured; 1 filtered"),
        "{output}"
    );
    assert!(!run(&["passes"], &["--only=other/fake"]).0);
}

#[test]
fn a_failure_is_shown_with_its_output_and_the_other_tests_still_run() {
    let (succeeded, output, _) = run(&["fails", "passes"], &[]);
    assert!(!succeeded && output.contains("the reason") && output.contains("1 passed; 1 failed"), "{output}");
}

#[test]
fn a_test_passes_only_with_both_a_result_and_a_clean_exit() {
    for test in ["matches_nothing", "exits_early", "crashes_afterwards"] {
        let (succeeded, output, _) = run(&[test], &[]);
        assert!(!succeeded && output.contains("0 passed; 1 failed"), "{output}");
    }
}

#[test]
fn a_run_without_tests_fails() {
    assert!(!run(&[], &[]).0);
}

#[test]
fn a_test_that_hangs_is_named_and_fails() {
    let (succeeded, output, _) = run(&["hangs"], &["--time-limit=1"]);
    assert!(!succeeded && output.contains("fake hangs TIMED OUT"), "{output}");
}

#[test]
fn a_known_bug_is_listed_and_must_be_marked_as_expected_to_fail() {
    let (succeeded, output, _) = run(&["known_bug_a1_marked"], &[]);
    assert!(succeeded && output.contains("EXPECTED FAILURE known_bug_a1_marked"), "{output}");
    for test in ["known_bug_a2_passes", "known_bug_a3_is_ignored"] {
        let (succeeded, output, _) = run(&[test], &[]);
        assert!(!succeeded && output.contains("must run, and be marked"), "{output}");
    }
}
