//! The main job: many ranks write one file, and another number of ranks find every byte and the size right.

use harness::{Cluster, Node, Plan};
use serde_json::Value;

use crate::fixture::{Kept, Running, bench, command, launch};

fn over_mounts(cluster: &Cluster) -> String {
    let mount_points: Vec<_> = cluster.mount_points().iter().map(|path| path.display().to_string()).collect();
    format!("--mounts {}", mount_points.join(","))
}

/// 64 ranks write and 48 read, over 4 mounts of 12 servers.
fn checkpoint_on_mounts(flags: &str, bytes: u64, writes: u64) {
    let cluster = launch(Plan::servers(12).mounts(4));
    let report = bench(&cluster, &format!("{} --ranks 64 --read-ranks 48 {flags}", over_mounts(&cluster)));
    assert_eq!(report["bytes"], bytes);
    assert_eq!(report["checkpoint"]["calls"]["count"], writes);
    assert!(report["restart"]["calls"]["count"].as_u64().unwrap() >= 48);
    cluster.check_alive().unwrap();
}

#[test]
fn mounted_ranks_write_unaligned_slabs_and_others_read_them_back() {
    checkpoint_on_mounts("--slab 3MiB+4099", 64 * ((3 << 20) + 4099), 64 * 4);
}

#[test]
fn mounted_ranks_interleave_records_of_47008_bytes() {
    checkpoint_on_mounts(
        "--pattern strided --call 47008 --slab 940160 --read-call 1MiB",
        64 * 940_160,
        64 * 20,
    );
}

#[test]
fn mounted_ranks_interleave_single_bytes() {
    checkpoint_on_mounts("--pattern strided --call 1 --slab 100 --read-call 37", 6400, 6400);
}

#[test]
fn a_mounted_checkpoint_survives_the_killing_of_every_process() {
    let cluster = launch(Plan::servers(12).mounts(2));
    let kept = Kept::write(&cluster, &format!("{} --ranks 64 --slab 2MiB+13", over_mounts(&cluster)));
    cluster.kill_all(cluster.plan().nodes()).unwrap();
    cluster.up().unwrap();
    kept.verify(&cluster);
}

#[test]
fn a_checkpoint_reads_correctly_with_any_one_server_down() {
    let cluster = launch(Plan::servers(12));
    let kept = Kept::write(&cluster, "--ranks 32 --slab 3MiB+13");
    for node in cluster.plan().daemons() {
        cluster.kill(node).unwrap();
        kept.verify(&cluster);
        cluster.up().unwrap();
    }
}

#[test]
fn every_default_code_carries_a_checkpoint_and_loses_a_server() {
    for servers in [4, 5, 7] {
        let cluster = launch(Plan::servers(servers));
        let kept = Kept::write(&cluster, "--ranks 4 --slab 9MiB+13 --call 5MiB");
        cluster.kill(Node::Store(0)).unwrap();
        kept.verify(&cluster);
    }
}

#[test]
fn processes_take_their_places_from_a_launcher_and_meet_through_the_file_system() {
    let cluster = launch(Plan::servers(5));
    let benchmark = || command(&cluster, "bench checkpoint --ranks 10 --read-ranks 7 --slab 1MiB+13 --json");
    let followers = [
        Running::start(benchmark().envs([("SLURM_PROCID", "1"), ("SLURM_STEP_NUM_TASKS", "4")])),
        Running::start(benchmark().envs([("OMPI_COMM_WORLD_RANK", "2"), ("OMPI_COMM_WORLD_SIZE", "4")])),
        Running::start(benchmark().envs([("PMI_RANK", "3"), ("PMI_SIZE", "4")])),
    ];
    let leader = Running::start(benchmark().args(["--process", "0", "--processes", "4"])).finish();
    assert_eq!(leader.status, Some(0), "{leader:#?}");
    let report: Value = serde_json::from_str(&leader.stdout).unwrap();
    assert_eq!(report["checkpoint"]["calls"]["count"], 10 * 2);
    for follower in followers.map(Running::finish) {
        assert!(follower.status == Some(0) && follower.stdout.is_empty(), "{follower:#?}");
    }
}
