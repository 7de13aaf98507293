//! Everyday programs, each writing through one mount and checked through the other.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::{directories, noise, shell, succeed};

fn script(name: &str, script: &str) {
    let ([here, there], local) = (directories(name), tempfile::tempdir().unwrap());
    let original = local.path().join("original");
    fs::write(&original, noise(20_000_003)).unwrap();
    let prelude = "here=$1 there=$2 original=$3";
    succeed(&mut shell(&format!("{prelude}\n{script}"), &[&here, &there, &original]));
}

#[test]
fn cp_copies_into_within_and_out_of_a_mount() {
    script(
        "cp",
        r#"cp -p "$original" "$here/a"
           cp "$here/a" "$here/b"
           cp "$there/b" "$original.back"
           cmp "$original" "$original.back"
           test "$(stat -c %y "$original")" = "$(stat -c %y "$there/a")""#,
    );
}

#[test]
fn dd_writes_odd_large_direct_and_sparse_blocks() {
    script(
        "dd",
        r#"for how in bs=470081 'bs=16M conv=fsync' 'bs=1M oflag=direct' 'bs=1M seek=30' 'bs=7 count=9 conv=notrunc'
           do
               dd if="$original" of="$here/file" $how
               dd if="$original" of="$original.model" $how
               cmp "$original.model" "$there/file"
           done"#,
    );
}

#[test]
fn tar_unpacks_a_tree_with_its_modes_and_times() {
    let ([here, there], local) = (directories("tar"), tempfile::tempdir().unwrap());
    let round_trip = r#"tar -C "$1" -cf "$4/tree.tar" .
                        tar -C "$2" -xpf "$4/tree.tar"
                        tar -C "$3" --compare -f "$4/tree.tar"
                        diff -r "$1" "$3"
                        rm -r "$3"/*"#;
    let tree = Path::new(env!("CARGO_MANIFEST_DIR"));
    succeed(&mut shell(round_trip, &[tree, &here, &there, local.path()]));
    assert_eq!(fs::read_dir(here).unwrap().count(), 0);
}

#[test]
fn fio_verifies_random_blocking_and_asynchronous_writes() {
    let [here, there] = directories("fio");
    for engine in ["psync", "libaio"] {
        for (directory, step) in [(&here, "--do_verify=0"), (&there, "--verify_only")] {
            let mut fio = Command::new("fio");
            fio.arg("--name=job").arg("--directory").arg(directory).arg(step);
            fio.args([format!("--ioengine={engine}"), format!("--filename={engine}")]);
            fio.args(["--rw=randwrite", "--bs=47008", "--iodepth=8", "--fallocate=none"]);
            fio.args(["--numjobs=4", "--size=4700800", "--offset_increment=4700800"]);
            succeed(fio.args(["--verify=crc32c", "--verify_fatal=1", "--verify_state_save=0"]));
        }
    }
}
