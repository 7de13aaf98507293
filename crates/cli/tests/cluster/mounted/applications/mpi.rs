//! Debian's Open MPI, PnetCDF, HDF5 and Fortran, with ranks dealt round two mounts.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;

use harness::{Node, wait_until};

use super::super::odd_mounts::OddMount;
use super::super::succeed;
use super::{Site, library};
use crate::fixture::{BINARY, Running};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Door {
    Fuse,
    Preload,
}

/// How a job does its I/O: by which door, and with which of Open MPI's two implementations of MPI-IO.
#[derive(Clone, Copy, Debug)]
pub(super) struct Way(Door, &'static str);

pub(super) const WAYS: [Way; 4] = [
    Way(Door::Fuse, "romio321"),
    Way(Door::Fuse, "ompio"),
    Way(Door::Preload, "romio321"),
    Way(Door::Preload, "ompio"),
];

/// Its edges are prime, and its checkpoint has 72 MB.
const GRID: &str = "307x199x37";

impl Way {
    /// A file's name that no other way has.
    fn name(self, stem: &str) -> String {
        format!("{stem}-{:?}-{}", self.0, self.1)
    }
}

impl Site {
    /// Each rank starts in one of the mounts, and ROMIO has an aggregator in each.
    pub(super) fn mpirun(&self, Way(door, io): Way, ranks: usize, program: &Path) -> Command {
        let hints = self.workshop.path().join("hints");
        fs::write(&hints, "cb_config_list *:*\ncb_nodes 2\n").unwrap();
        let mut job = Command::new("mpirun");
        job.env("ROMIO_HINTS", hints).env("STRIPELINE_PRELOAD", library("libstripeline_preload.so"));
        job.env("MOUNTS", self.mount(0).parent().unwrap()).env("TMPDIR", self.workshop.path());
        job.args("--allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1".split(' '));
        job.args("--mca pml ob1 --mca btl self,vader --mca btl_vader_single_copy_mechanism none".split(' '));
        job.args(["--mca", "io", io, "-n", &ranks.to_string()]);
        job.args(["sh", "-ec", r#"cd "$MOUNTS/$((OMPI_COMM_WORLD_RANK % 2))"; exec "$@""#, "sh"]);
        if door == Door::Preload {
            job.args([BINARY, "run", "--direct-reads", "--"]);
        }
        job.arg(program);
        job
    }

    /// Runs a job that checks its own work. Returns what passed through the mounts, as a share of the file.
    fn job(&self, way: Way, program: &Path, stem: &str, argument: &str) -> f64 {
        let mut job = self.mpirun(way, 4, program);
        let passed = self.through_mounts(|| drop(succeed(job.args([&way.name(stem), argument]))));
        passed as f64 / fs::metadata(self.mount(0).join(way.name(stem))).unwrap().len() as f64
    }

    /// The model, and the checkpoint that one rank writes on a local disk after so many steps.
    fn ocean(&self, steps: &str) -> (std::path::PathBuf, Vec<u8>) {
        let model = self.build("make -C $2/examples/ocean OUT=$PWD/program");
        let reference = self.workshop.path().join("reference.nc");
        succeed(self.mpirun(WAYS[0], 1, &model).args([GRID, steps]).arg(&reference));
        (model, fs::read(reference).unwrap())
    }
}

#[track_caller]
fn assert_door(way: Way, share: f64) {
    assert!(
        if way.0 == Door::Preload { share < 0.5 } else { share > 2.0 },
        "{way:?}: {share} went by the mounts"
    );
}

#[test]
fn collective_strided_mpi_io_is_right() {
    let site = Site::synchronous();
    let program = site.build("mpicc -O2 -o program $1/strided.c");
    for way in WAYS {
        assert_door(way, site.job(way, &program, "strided", "collective"));
    }
}

/// These take locks, and so go through the kernel by either door.
#[test]
fn independent_strided_mpi_io_is_right() {
    let site = Site::new();
    let program = site.build("mpicc -O2 -o program $1/strided.c");
    for way in WAYS {
        site.job(way, &program, "strided", "independent");
    }
}

#[test]
fn the_fortran_example_reads_back_the_rows_that_it_buffered() {
    let site = Site::new();
    let program = site.build("mpif90 -O2 -o program $2/examples/rows.f90");
    succeed(site.mpirun(WAYS[0], 4, &program).args(["500", "1021", "rows"]));
    assert_eq!(fs::metadata(site.mount(0).join("rows")).unwrap().len(), 4 * 500 * 1021 * 8);
}

#[test]
fn parallel_hdf5_is_right() {
    let site = Site::new();
    let program =
        site.build("mpicc -O2 -o program $1/hyperslabs.c $(pkg-config --cflags --libs hdf5-openmpi)");
    for way in WAYS {
        site.job(way, &program, "hyperslabs", "");
    }
}

/// Each of these files would be spoilt if two nodes buffered it at once.
#[test]
fn mpi_io_pnetcdf_and_hdf5_with_fill_values_give_the_same_files_in_a_buffered_directory() {
    let site = Site::new();
    let program =
        site.build("mpicc -O2 -o program $1/fills.c -lpnetcdf $(pkg-config --cflags --libs hdf5-openmpi)");
    super::permits::setstripe(&site.mount(0), "--buffered");
    for format in ["mpiio", "pnetcdf", "hdf5"] {
        let reference = site.workshop.path().join(format);
        succeed(site.mpirun(WAYS[0], 4, &program).arg(&reference).arg(format));
        for way in WAYS {
            site.job(way, &program, format, format);
            let file = fs::read(site.mount(1).join(way.name(format))).unwrap();
            assert!(file == fs::read(&reference).unwrap(), "{format} differs with {way:?}");
        }
    }
}

/// Open MPI passes over a write that fails with `EINTR`, and the job then succeeds with fill values for data.
#[test]
fn as_root_pnetcdf_with_fill_values_is_right_on_mounts_that_cannot_see_their_callers() {
    let site = Site::new();
    let program =
        site.build("mpicc -O2 -o program $1/fills.c -lpnetcdf $(pkg-config --cflags --libs hdf5-openmpi)");
    let mounts = [(); 2].map(|()| OddMount::blind(&site.cluster));
    for (nth, mount) in mounts.iter().enumerate() {
        symlink(mount.join(""), site.workshop.path().join(nth.to_string())).unwrap();
    }
    let reference = site.workshop.path().join("reference");
    succeed(site.mpirun(WAYS[0], 2, &program).arg(&reference).arg("pnetcdf"));
    for way in &WAYS[..2] {
        let name = way.name("unseen");
        succeed(site.mpirun(*way, 2, &program).env("MOUNTS", site.workshop.path()).args([&name, "pnetcdf"]));
        assert!(fs::read(site.mount(0).join(name)).unwrap() == fs::read(&reference).unwrap(), "{way:?}");
    }
}

#[test]
fn independent_mpi_io_and_write_only_fortran_are_right_on_buffered_mounts() {
    let site = Site::with_mount_flags(&["--buffered"]);
    let program = site.build("mpicc -O2 -o program $1/strided.c");
    site.job(WAYS[0], &program, "strided", "independent");
    let program = site.build("mpifort -O2 -o program $1/records.f90");
    for way in [WAYS[0], WAYS[2]] {
        site.job(way, &program, "records", "");
    }
    super::permits::setstripe(&site.mount(0), "--disjoint");
    for way in [WAYS[0], WAYS[2]] {
        site.job(way, &program, "disjoint-records", "");
    }
}

#[test]
fn fortran_direct_access_is_right() {
    let site = Site::synchronous();
    let program = site.build("mpifort -O2 -o program $1/records.f90");
    assert_door(WAYS[0], site.job(WAYS[0], &program, "records", ""));
    // Under `run` the writes go around the mounts, and the strided reads are left to them.
    let sent = site.sent_to_mounts(|| _ = site.job(WAYS[2], &program, "records", ""));
    let size = fs::metadata(site.mount(0).join(WAYS[2].name("records"))).unwrap().len();
    assert!(sent < size / 4, "{sent} of {size} bytes were written through the mounts");
}

#[test]
fn collective_strided_mpi_io_and_fortran_are_right_when_written_behind() {
    let site = Site::new();
    let program = site.build("mpicc -O2 -o program $1/strided.c");
    WAYS.into_iter().for_each(|way| _ = site.job(way, &program, "strided", "collective"));
    let program = site.build("mpifort -O2 -o program $1/records.f90");
    [WAYS[0], WAYS[2]].into_iter().for_each(|way| _ = site.job(way, &program, "records", ""));
}

#[test]
fn the_ocean_restarts_with_another_rank_count_to_the_same_bits() {
    let site = Site::new();
    let (model, reference) = site.ocean("4");
    for way in WAYS {
        let (first, second) = (way.name("first"), way.name("second"));
        succeed(site.mpirun(way, 8, &model).args([GRID, "2", &first]));
        succeed(site.mpirun(way, 3, &model).args([&first, "2", &second]));
        assert!(fs::read(site.mount(1).join(second)).unwrap() == reference, "{way:?} differs");
    }
}

#[test]
fn the_ocean_fails_if_its_checkpoint_does_not_fit() {
    let site = Site::new();
    let model = site.build("make -C $2/examples/ocean OUT=$PWD/program");
    let small = site.mount(0).join("small");
    fs::create_dir(&small).unwrap();
    site.cluster.run(&["quota", "set", "--dir", small.to_str().unwrap(), "--bytes", "1MiB"]).unwrap();
    wait_until("a full quota", || Ok(fs::write(small.join("filler"), vec![1; 4 << 20]).is_err())).unwrap();
    // OMPIO writes each of these variables in one round. If a write fails before its last round, its ranks deadlock.
    let job = Running::start(site.mpirun(WAYS[1], 4, &model).args(["101x67x21", "1", "small/first"]));
    let ended = job.finish();
    assert!(ended.status != Some(0) && ended.stderr.contains("ocean: small/first: "), "{ended:#?}");
}

#[test]
fn the_ocean_restarts_to_the_same_bits_when_a_server_is_killed_during_its_checkpoint() {
    let site = Site::new();
    let (model, reference) = site.ocean("4");
    site.build(
        "mpicc -O2 -ffp-contract=off -o held -I$2/examples/ocean $2/examples/ocean/*.c $1/held_checkpoint.c \
         -Wl,--wrap=ncmpi_put_vara_all -lpnetcdf -lm",
    );
    let [held_model, hold] = ["held", "hold"].map(|name| site.workshop.path().join(name));
    for (victim, way) in [(Node::Store(0), WAYS[0]), (Node::Store(1), WAYS[2])] {
        site.cluster.up().unwrap();
        let (first, second) = (way.name("first"), way.name("second"));
        // The job writes three of its four variables at full speed, and the last only after the kill.
        fs::write(&hold, "").unwrap();
        let job =
            Running::start(site.mpirun(way, 8, &held_model).env("HOLD", &hold).args([GRID, "2", &first]));
        let size = || fs::metadata(site.mount(0).join(&first)).map_or(0, |file| file.len() as usize);
        wait_until("the first variable", || Ok(size() > 1 << 20)).unwrap();
        site.cluster.kill(victim).unwrap();
        assert!(size() < reference.len(), "the checkpoint was over before the kill");
        fs::remove_file(&hold).unwrap();
        let ended = job.finish();
        assert_eq!(ended.status, Some(0), "{ended:#?}");

        succeed(site.mpirun(way, 5, &model).args([&first, "2", &second]));
        assert!(fs::read(site.mount(1).join(second)).unwrap() == reference, "{way:?} differs");
    }
}
