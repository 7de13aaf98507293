//! A short run of the promise check of write-behind and spare seats. `testing/audit/STREAMS.md` describes the long ones.

use std::process::Command;

#[test]
fn as_root_the_main_job_keeps_its_promises_behind_claims_when_programs_and_mounts_are_killed() {
    let status = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/audit/run"))
        .args(["--seconds", "0", "--mib", "24", "--mishaps", "none", "job-kill", "mount-kill"])
        .args(["--faults", "pause", "--meddling", "looks"])
        .envs([("CHECK", "stream_audit"), ("LIMIT", "900"), ("STRIPELINE", env!("CARGO_BIN_EXE_stripeline"))])
        .status()
        .expect("the check starts");
    assert!(status.success(), "the check ended with {status}; its report is above");
}
