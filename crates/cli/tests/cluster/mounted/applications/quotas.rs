//! Quotas, as programs meet them.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::super::odd_mounts::OddMount;
use super::super::{shell, succeed};
use super::Site;
use crate::fixture::{assert_refused, command, json};

const LIMIT: u64 = 4 << 20;

#[track_caller]
fn assert_over_quota(command: &mut Command) {
    let said = command.env("LC_ALL", "C").output().unwrap().stderr;
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("Disk quota exceeded"), "{command:?} said: {said}");
}

/// The tests on simulated time bound the overshoot.
#[test]
fn every_way_to_write_ends_in_edquot_and_a_delete_makes_room() {
    let site = Site::synchronous();
    let [here, there] = [0, 1].map(|mount| site.mount(mount).join("d"));
    let (quota, file) = (format!("quota set --dir {}/", here.display()), here.join("f"));
    fs::create_dir(&here).unwrap();
    json(&site.cluster, &format!("{quota} --bytes 4MiB --files 1"));

    for (mut dd, flag) in
        [(Command::new("dd"), "sync"), (Command::new("dd"), "append"), (site.run("dd"), "sync")]
    {
        dd.args(["if=/dev/zero", "bs=256K", "count=4000", &format!("oflag={flag}")]);
        assert_over_quota(dd.arg(format!("of={}", file.display())));
        assert!(fs::read(there.join("f")).unwrap().len() as u64 >= LIMIT);
        assert_over_quota(&mut shell("touch $1/g", &[&there]));
        fs::remove_file(&file).unwrap();
        // On a busy machine, the last close may take longer than a call waits for it.
        let files = || json(&site.cluster, "quota list")["quotas"][0]["files"].clone();
        harness::wait_until("the last close", || Ok(files() == 0)).unwrap();
    }
    assert_over_quota(&mut shell("fallocate -l 5M $1", &[&file]));
    succeed(&mut shell("fallocate -l 4M $1; head -c 4M /dev/zero 1<>$1", &[&file]));

    let shown = json(&site.cluster, &format!("quota {}", file.display()))["quotas"][1].clone();
    assert!(shown["path"] == here.to_str().unwrap() && shown["bytes_limit"] == LIMIT, "{shown}");
    let on_file = format!("quota set --dir {} --files 1", file.display());
    assert_refused(&mut command(&site.cluster, &on_file), 1, "not a directory");
    json(&site.cluster, &format!("{quota} --bytes none"));
    succeed(&mut shell("head -c 1M /dev/zero >>$1", &[&file]));
}

#[test]
fn stores_through_a_mapping_end_with_sigbus_and_those_that_were_made_are_kept() {
    let site = Site::synchronous();
    fill_by_stores(&site, &site.mount(0).join("d/f"), "O_RDWR");
}

/// BL1.
#[test]
fn as_root_so_do_those_of_a_caller_that_the_mount_cannot_see() {
    let site = Site::synchronous();
    fill_by_stores(&site, &OddMount::blind(&site.cluster).join("d/f"), "O_RDONLY");
}

/// Fills the quota of `d`. A read-only mapping, of a descriptor with `readers_flag`, must then still show a hole.
fn fill_by_stores(site: &Site, file: &Path, readers_flag: &str) {
    let directory = site.mount(0).join("d");
    fs::create_dir(&directory).unwrap();
    json(&site.cluster, &format!("quota set --dir {} --bytes 4MiB", directory.display()));
    let script = r#"truncate -s 256M "$1"; ulimit -c 0
        mapped() { python3 -c "import mmap, os; f = os.open('$1', os.${3:-O_RDWR}); $2" || echo $?; }
        mapped "$1" 'm = mmap.mmap(f, 0)
for _ in range(256): m.write(b"x" * 2**20); m.flush()'
        mapped "$1" 'm = mmap.mmap(f, 0); m[0] = 121; m.flush()'
        mapped "$1" 'assert mmap.mmap(f, 0, prot=mmap.PROT_READ)[-1] == 0' $2"#;
    assert_eq!(
        succeed(&mut shell(script, &[file, readers_flag.as_ref()])),
        format!("{}\n", 128 + libc::SIGBUS)
    );
    let stored = fs::read(site.mount(1).join("d/f")).unwrap();
    assert!(stored[0] == b'y' && stored[1..LIMIT as usize].iter().all(|&byte| byte == b'x'));
}
