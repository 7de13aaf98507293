//! `stripeline run` changes only speed: random programs are told the same with and without it, and leave the same files.

use std::fs;
use std::process::Command;

use super::super::write_behind::launch_behind;
use super::super::{noise, succeed};
use super::Site;
use super::failed_writes::Account;

/// `SEEDS=1000` tries more.
const SEEDS: u64 = 12;

#[test]
fn random_programs_are_told_the_same_and_leave_the_same_with_and_without_run() {
    let [plain, direct] = compare_random_programs(Site::synchronous());
    assert!(direct < plain, "no call went around the mount: {direct} bytes against {plain}");
}

/// There `run` leaves plain writes to the mount, so the traffic would show nothing about them.
#[test]
fn random_programs_are_told_the_same_on_mounts_that_write_behind() {
    compare_random_programs(Site::on(launch_behind()));
}

/// Returns how many bytes have passed through the mounts, without `run` and with it.
fn compare_random_programs(site: Site) -> [u64; 2] {
    let (program, source) =
        (site.build("cc -O2 -pthread -o program $1/random_calls.c"), site.workshop.path().join("source"));
    fs::write(&source, noise(4 << 20)).unwrap();
    let account = Account::new(&site);
    account.fill();
    let mut passed = [0, 0];
    for seed in 0..std::env::var("SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap()) {
        let [plain, direct] =
            [(0, Command::new(&program)), (1, site.run(&program))].map(|(way, mut command)| {
                let name = format!("{seed}-{way}");
                fs::create_dir(site.mount(0).join(&name)).unwrap();
                command
                    .current_dir(site.mount(0).join(&name))
                    .arg(seed.to_string())
                    .arg(&source)
                    .arg(account.path.join(&name));
                let mut told = String::new();
                passed[way] += site.through_mounts(|| told = succeed(&mut command));
                let left = ["a", "b"].map(|file| fs::read(site.mount(1).join(&name).join(file)).ok());
                fs::remove_dir_all(site.mount(0).join(&name)).unwrap();
                (told, left)
            });
        let difference = plain.0.lines().zip(direct.0.lines()).find(|(plain, direct)| plain != direct);
        assert_eq!(difference, None, "seed {seed}, which without run was told:\n{}", plain.0);
        assert!(plain == direct, "seed {seed} has left different files");
    }
    passed
}
