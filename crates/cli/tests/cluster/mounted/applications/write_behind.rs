//! Real programs on mounts that write behind: by each door, and when they are run again after their node has died.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::process::Command;

use harness::{Node, wait_until};

use super::super::succeed;
use super::super::write_behind::{launch_behind, records};
use super::Site;
use super::capi::install_and_build;
use super::mpi::WAYS;
use crate::fixture::Running;

/// `slab.c` makes four calls for each MiB.
const MIB: usize = 32;

#[test]
fn each_door_writes_behind_beside_an_idle_reader_and_a_stat_after_each_call() {
    let site = Site::on(launch_behind());
    let api = install_and_build(&site, "-DAPI $1/slab.c");
    let plain = site.build("cc -O2 -o slab $1/slab.c").with_file_name("slab");
    let mut contents = Vec::new();
    for (name, mut program) in [("plain", Command::new(&plain)), ("run", site.run(&plain)), ("api", api())] {
        fs::write(site.mount(0).join(name), "").unwrap();
        let _idle = File::open(site.mount(1).join(name)).unwrap();
        succeed(program.arg(site.mount(0).join(name)).arg(MIB.to_string()));
        // Each synchronous call would leave a record, and so would each stream that a `stat` had ended.
        assert!(records(&site.cluster, &format!("/{name}")) < 3 * MIB, "{name}");
        contents.push(fs::read(site.mount(1).join(name)).unwrap());
    }
    assert!(contents.iter().all(|bytes| bytes.len() == MIB << 20 && *bytes == contents[0]));
}

#[test]
fn a_dead_nodes_job_is_run_again_over_its_file_by_plain_writes_mpi_io_and_hdf5() {
    let site = Site::on(launch_behind());
    let slab = site.build("cc -O2 -o slab $1/slab.c").with_file_name("slab");
    let strided = site.build("mpicc -O2 -o strided $1/strided.c").with_file_name("strided");
    let hdf5 = site.build("mpicc -O2 -o program $1/hyperslabs.c $(pkg-config --cflags --libs hdf5-openmpi)");
    let [dying, living] = [0, 1].map(|nth| site.mount(nth));
    succeed(Command::new(&slab).arg(dying.join("last")).arg("3"));
    let last = fs::read(living.join("last")).unwrap();

    let files = ["plain", "collective", "hdf5"].map(|name| File::create(dying.join(name)).unwrap());
    for file in &files {
        super::super::write_behind::write_in_calls(file, 0, &last[..1 << 20]);
    }
    site.cluster.kill(Node::Mount(0)).unwrap();

    succeed(Command::new(&slab).arg(living.join("plain")).arg("3"));
    assert!(fs::read(living.join("plain")).unwrap() == last);
    for rank in ["0", "1"] {
        symlink(&living, site.workshop.path().join(rank)).unwrap();
    }
    // These two read back what they have written, and the first checks the size.
    for (program, arguments) in [(&strided, ["collective", "collective"]), (&hdf5, ["hdf5", ""])] {
        succeed(site.mpirun(WAYS[0], 4, program).env("MOUNTS", site.workshop.path()).args(arguments));
    }
    assert!(fs::read(living.join("last")).unwrap() == last);
    for name in ["plain", "collective", "hdf5"] {
        fs::rename(living.join(name), living.join("last")).unwrap();
        fs::read(living.join("last")).unwrap();
    }
}

#[test]
fn a_job_whose_node_dies_while_it_sieves_loses_no_byte_and_is_run_again_in_place() {
    let site = Site::on(launch_behind());
    let stopping = site.build("mpicc -O2 -rdynamic -o stopping $1/strided.c $1/held_unlock.c");
    let strided = site.build("mpicc -O2 -o strided $1/strided.c").with_file_name("strided");
    let (held, living, arguments) =
        (site.workshop.path().join("held"), site.mount(1), ["sieved", "independent"]);
    let mut first_run = site.mpirun(WAYS[0], 4, &stopping.with_file_name("stopping"));
    let first_run = Running::start(first_run.env("HELD", &held).args(arguments));
    wait_until("a sieve's write", || Ok(held.exists())).unwrap();
    site.cluster.kill(Node::Mount(0)).unwrap();
    fs::remove_file(held).unwrap();
    assert_ne!(first_run.finish().status, Some(0));
    assert!(fs::read(living.join("sieved")).unwrap().len() > 1 << 20);

    for rank in ["0", "1"] {
        symlink(&living, site.workshop.path().join(rank)).unwrap();
    }
    // It checks the size, and reads back what it has written.
    succeed(site.mpirun(WAYS[0], 4, &strided).env("MOUNTS", site.workshop.path()).args(arguments));
    fs::rename(living.join("sieved"), living.join("last")).unwrap();
}
