//! `SEEDS=N` multiplies the number of inputs, and `SEED=N TRACE=1` shows one.

use stripeline_fuzz::{Tape, target};

fn survives(name: &str, inputs: u64) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().expect("a number"));
    let seeds = number("SEED").map_or(0..inputs * number("SEEDS").unwrap_or(1), |seed| seed..seed + 1);
    let target = target(name).expect("there is such a target");
    let fails = |&seed: &u64| std::panic::catch_unwind(|| target(&mut Tape::from_seed(seed, 2048))).is_err();
    assert_eq!(Vec::from_iter(seeds.filter(fails)), [0; 0], "these seeds failed");
}

#[test]
fn decoders_take_any_bytes() {
    survives("decoders", 20_000);
}

#[test]
fn both_ends_of_a_connection_outlive_a_tampered_stream() {
    survives("stream", 800);
}

#[test]
fn a_guest_harms_no_daemon_and_no_other_file() {
    survives("guest", 30);
}

#[test]
fn storage_servers_outlive_forged_requests() {
    survives("store", 30);
}

#[test]
fn the_metadata_service_outlives_forged_requests() {
    survives("meta", 30);
}

#[test]
fn voters_outlive_forged_letters() {
    survives("raft", 30);
}

#[test]
fn clients_and_servers_outlive_forged_replies() {
    survives("replies", 1000);
}

#[test]
fn a_node_with_damaged_files_harms_nothing() {
    survives("disks", 30);
}

#[test]
fn any_config_file_is_read_or_named_in_an_error() {
    survives("config", 2000);
}

#[test]
fn the_status_page_outlives_any_request_and_any_status() {
    survives("http", 1000);
}

#[test]
fn a_mount_outlives_any_ioctl_and_grants_no_more_than_was_opened() {
    survives("ioctls", 20);
}

#[test]
fn voters_outlive_forged_replies() {
    survives("impostor", 30);
}

#[test]
fn nodes_outlive_false_rows() {
    survives("rows", 30);
}
