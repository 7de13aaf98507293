//! What programs see of the read cache. The simulator counts its fetches, and puts it beside faults.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use harness::wait_until;

use super::applications::{kernel_traffic, library};
use super::{launch, noise, on_both, open, opened_to_users, succeed};

const SIZE: usize = (3 << 20) + 4099;

/// Returns once the mount has the file as a closed one, and has cached it. Only then does a read under `stripeline run` go through it.
fn await_cached(mount: u32, path: &Path) {
    let mut reader = Command::new(crate::fixture::BINARY);
    reader.env("STRIPELINE_PRELOAD", library("libstripeline_preload.so"));
    reader.args(["run", "--", "dd", "bs=4M", "of=/dev/null"]).arg(format!("if={}", path.display()));
    let is_cached = || {
        let before = kernel_traffic(mount);
        succeed(&mut reader);
        Ok(kernel_traffic(mount) - before >= fs::metadata(path).unwrap().len())
    };
    wait_until("a read from the cache", is_cached).unwrap();
}

/// In calls of 8 KiB, from the end to the start.
fn read_backwards(file: &File, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    for (nth, call) in bytes.chunks_mut(8192).enumerate().rev() {
        file.read_exact_at(call, nth as u64 * 8192).unwrap();
    }
    assert_eq!(file.read_at(&mut [0], size as u64).unwrap(), 0);
    bytes
}

#[test]
fn an_open_descriptor_sees_each_change_to_a_cached_file_from_either_node() {
    let cluster = launch(&["--trust-clocks"]);
    let (paths, mount) = (on_both(&cluster, "input"), cluster.pid(harness::Node::Mount(0)).unwrap());
    let mut bytes = noise(SIZE);
    fs::write(&paths[1], &bytes).unwrap();
    let reader = File::open(&paths[0]).unwrap();
    for path in &paths {
        for offset in [1 << 20, bytes.len() - 3] {
            await_cached(mount, &paths[0]);
            assert!(read_backwards(&reader, bytes.len()) == bytes);
            let (writer, patch) = (open(path), noise(5000));
            writer.write_all_at(&patch, offset as u64).unwrap();
            bytes.splice(offset..bytes.len().min(offset + patch.len()), patch);
            assert!(read_backwards(&reader, bytes.len()) == bytes);
        }
        await_cached(mount, &paths[0]);
        bytes = noise(bytes.len());
        fs::write(path, &bytes).unwrap();
        assert!(read_backwards(&reader, bytes.len()) == bytes);
    }
}

#[test]
fn as_root_a_cached_file_stays_closed_to_a_user_who_may_not_read_it() {
    let cluster = opened_to_users(launch(&["--trust-clocks"]));
    let ([here, there], mount) = (on_both(&cluster, "secret"), cluster.pid(harness::Node::Mount(0)).unwrap());
    fs::write(&there, noise(SIZE)).unwrap();
    for (mode, may_read) in [(0o644, true), (0o600, false)] {
        fs::set_permissions(&there, PermissionsExt::from_mode(mode)).unwrap();
        await_cached(mount, &here);
        let cat = Command::new("cat").arg(&here).uid(4242).gid(4242).output().unwrap();
        assert_eq!((cat.status.success(), cat.stdout.len()), (may_read, if may_read { SIZE } else { 0 }));
    }
}
