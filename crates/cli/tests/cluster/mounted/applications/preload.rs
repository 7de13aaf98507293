//! The preload library: a program cannot tell it from the kernel, and its bytes do not pass through the mount.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use harness::Node;
use rustix::fs::{FlockOperation, fcntl_lock};

use super::super::{launch_in_memory, noise, open, succeed};
use super::{Site, cue, library};
use crate::fixture::{BINARY, assert_refused};

/// Less than any one call of a scene.
const CHATTER: u64 = 100_000;

impl Site {
    /// A scene of `programs/descriptors.c`.
    fn scene(&self, name: &str) -> Command {
        let mut scene =
            self.run(self.build("cc -O2 -D_FORTIFY_SOURCE=3 -pthread -rdynamic -o program $1/descriptors.c"));
        scene.arg(name).arg(self.mount(1).join("file"));
        scene
    }

    /// Plays a scene that stops half way, for `meanwhile`.
    fn interrupt(&self, name: &str, meanwhile: impl FnOnce()) {
        cue(&mut self.scene(name), meanwhile, |_| {});
    }
}

/// Returns how many bytes went through the mounts.
fn play(name: &str) -> u64 {
    let site = Site::synchronous();
    let mut scene = site.scene(name);
    site.through_mounts(|| drop(succeed(&mut scene)))
}

#[track_caller]
fn play_around_the_mount(name: &str, chatter: u64) {
    let passed = play(name);
    assert!(passed < chatter, "{passed} bytes went through the mounts");
}

#[test]
fn every_kind_of_read_and_write_goes_around_the_mount() {
    play_around_the_mount("every_call", CHATTER);
}

/// WA5.
#[test]
fn a_long_read_that_loses_the_position_leaves_the_rest_of_its_buffer() {
    play("overtaken_long_read");
}

#[test]
fn a_file_whose_first_chunk_has_another_code_goes_around_the_mount_too() {
    let site = Site::synchronous();
    site.cluster.run(&["code", "set", "3+2", "--first-chunk", "2+2"]).unwrap();
    let (source, bytes) = (site.workshop.path().join("source"), noise(13 << 20));
    fs::write(&source, &bytes).unwrap();
    let mut copy = site.run("dd");
    copy.args([&format!("if={}", source.display()), "of=file", "bs=1000003"]);
    assert!(site.through_mounts(|| drop(succeed(&mut copy))) < CHATTER);
    assert!(fs::read(site.mount(1).join("file")).unwrap() == bytes);
}

#[test]
fn short_reads_are_left_to_a_mount_that_can_read_ahead() {
    let (site, bytes) = (Site::synchronous(), noise(13 << 20));
    let (path, copy) = (site.mount(0).join("file"), site.workshop.path().join("copy"));
    fs::write(&path, &bytes).unwrap();
    let through_mount = |call: &str| {
        let mut dd = site.run_with(&[], "dd");
        dd.args(["if=file", &format!("of={}", copy.display()), call]);
        let passed = site.through_mounts(|| drop(succeed(&mut dd)));
        assert!(fs::read(&copy).unwrap() == bytes);
        passed >> 20
    };
    assert_eq!([through_mount("bs=1M"), through_mount("bs=4M")], [13, 0]);
    let _other_ranks = [(); 8].map(|()| fs::File::open(&path).unwrap());
    assert_eq!([through_mount("bs=256K"), through_mount("bs=1M")], [13, 0]);
}

#[test]
fn a_short_read_leaves_the_rest_of_its_buffer_and_errno_alone() {
    play_around_the_mount("end_of_file", CHATTER);
}

#[test]
fn threads_and_forked_children_that_share_a_position_never_overlap() {
    play("shared_position");
}

#[test]
fn threads_that_take_turns_at_a_position_go_around_the_mount() {
    play_around_the_mount("shared_position_in_turn", 10 * CHATTER);
}

#[test]
fn the_position_survives_dup_and_exec() {
    play_around_the_mount("dup_and_exec", CHATTER);
}

#[test]
fn a_program_may_reuse_any_descriptor_behind_the_librarys_back() {
    play_around_the_mount("reused_numbers", CHATTER);
}

#[test]
fn appends_stay_atomic() {
    play("appends");
}

#[test]
fn its_calls_and_the_kernels_see_one_another() {
    play("mixed_with_the_kernel");
}

#[test]
fn sendfile_and_mappings_see_a_programs_own_writes() {
    play("cached_pages");
}

#[test]
fn a_thread_can_be_cancelled_at_a_large_call() {
    play_around_the_mount("cancellation", CHATTER);
}

#[test]
fn a_program_ends_with_its_last_thread_and_its_output_is_flushed() {
    let site = Site::synchronous();
    for name in ["last_thread", "surviving_threads"] {
        // The library's threads block every signal that the program could send itself.
        let mut scene = site.run("timeout");
        scene.args(["--signal=KILL", "120"]).args(site.scene(name).get_args().skip(2));
        let passed = site.through_mounts(|| assert_eq!(succeed(&mut scene), "flushed\n"));
        assert!(passed < 5 * CHATTER, "{passed} bytes went through the mounts");
    }
}

#[test]
fn copies_splices_and_asynchronous_reads_see_what_another_mount_has_appended() {
    play("kept_size");
}

#[test]
fn bad_calls_get_the_kernels_errors() {
    play("refusals");
}

#[test]
fn a_process_can_work_through_many_files() {
    play_around_the_mount("many_files", 50 * CHATTER);
}

#[test]
fn a_write_under_a_lock_goes_through_the_mount_whichever_descriptor_it_uses() {
    let site = Site::synchronous();
    let mut locked = site.run("flock");
    locked.args(["file", "dd", "if=/dev/zero", "of=file", "bs=1M", "count=2"]);
    let passed = site.through_mounts(|| drop(succeed(&mut locked)));
    assert!(passed >= 2 << 20, "only {passed} bytes went through the mounts");
}

#[test]
fn a_holder_whose_lock_has_lapsed_cannot_write() {
    let site = Site::synchronous();
    site.interrupt("lapsed_lock", || {
        site.cluster.pause(Node::Mount(0)).unwrap();
        fcntl_lock(open(&site.mount(1).join("file")), FlockOperation::LockExclusive).unwrap();
        site.cluster.resume(Node::Mount(0));
    });
}

#[test]
fn threads_that_share_a_position_read_each_byte_of_a_growing_file_once() {
    play("growing_file");
}

#[test]
fn a_failed_write_never_moves_the_position_back_over_anothers_bytes() {
    let site = Site::on(launch_in_memory(&["--synchronous", "--deadline=5s"]));
    let servers = (0..site.cluster.plan().servers).map(Node::Store);
    site.interrupt("failed_write", || site.cluster.kill_all(servers).unwrap());
}

#[test]
fn small_reads_between_any_two_steps_of_a_large_one_miss_and_repeat_nothing() {
    play("jostled_reads");
}

#[test]
fn processes_that_share_a_position_read_each_byte_once() {
    play("reading_processes");
}

#[test]
fn claims_between_any_two_steps_of_a_failed_write_never_overlap() {
    let site = Site::on(launch_in_memory(&["--synchronous", "--deadline=5s"]));
    let servers = (0..site.cluster.plan().servers).map(Node::Store);
    site.interrupt("jostled_failure", || site.cluster.kill_all(servers).unwrap());
}

#[test]
fn a_process_carries_on_when_every_server_has_restarted_and_one_is_dead() {
    let site = Site::synchronous();
    let servers = (0..site.cluster.plan().servers).map(Node::Store);
    let passed = site.through_mounts(|| {
        site.interrupt("interlude", || {
            site.cluster.kill_all(servers).unwrap();
            site.cluster.up().unwrap();
            site.cluster.kill(Node::Store(1)).unwrap();
        })
    });
    assert!(passed < 20 * CHATTER);
}

#[test]
fn a_read_that_is_under_way_outlasts_a_restore_of_the_metadata() {
    let site = Site::synchronous();
    let (cluster, backup) = (&site.cluster, site.workshop.path().join("backup").display().to_string());
    site.interrupt("steady_reader", || {
        cluster.run(&["backup", &backup]).unwrap();
        cluster.kill_all(cluster.plan().daemons()).unwrap();
        let dir = cluster.home(Node::Meta(0)).display().to_string();
        cluster.run(&["recover", "--dir", &dir, "--yes", "--from", &backup]).unwrap();
        cluster.up().unwrap();
    });
}

#[test]
fn fio_verifies_what_it_wrote() {
    let site = Site::synchronous();
    let job = "--name=job --filename=file --numjobs=3 --size=12M --offset_increment=12M --rw=randwrite \
               --bsrange=33k-1200k --bs_unaligned --verify=crc32c --verify_state_save=0 --fallocate=none";
    for engine in ["--ioengine=psync", "--ioengine=vsync --thread", "--ioengine=pvsync2"] {
        let mut fio = site.run("fio");
        fio.args(job.split_whitespace().chain(engine.split_whitespace()));
        assert!(site.through_mounts(|| drop(succeed(&mut fio))) < 4 << 20, "with {engine}");
    }
}

#[test]
fn as_root_another_user_takes_the_shortcut_to_what_is_theirs_and_to_nothing_else() {
    let site = Site::synchronous();
    let (mount, bytes) = (site.mount(0), noise(3 << 20));
    for (name, mode) in [("secret", 0o600), ("public", 0o644), ("shared", 0o666)] {
        fs::write(mount.join(name), if name == "shared" { &[] } else { &bytes[..] }).unwrap();
        fs::set_permissions(mount.join(name), Permissions::from_mode(mode)).unwrap();
    }
    let readable = site.workshop.path().join("preload.so");
    fs::copy(library("libstripeline_preload.so"), &readable).unwrap();
    let copy = |from: &str, to: &str| {
        let mut dd = site.run("setpriv");
        dd.env("STRIPELINE_PRELOAD", &readable).args([
            "--reuid=4242",
            "--regid=4242",
            "--clear-groups",
            "dd",
        ]);
        dd.args([format!("if={from}"), format!("of={to}"), "bs=1M".into()]).output().unwrap().status.success()
    };
    assert!(!copy("secret", "shared") && !copy("shared", "public"));
    // Another user's file is read through the kernel, and written around it.
    let passed = site.through_mounts(|| assert!(copy("public", "shared")));
    assert!((3 << 20..(3 << 20) + CHATTER).contains(&passed), "{passed} bytes went through the mounts");
    assert!(fs::read(site.mount(1).join("shared")).unwrap() == bytes);
    fs::set_permissions(&mount, Permissions::from_mode(0o777)).unwrap();
    assert!(copy("public", "own"));
    assert!(site.through_mounts(|| assert!(copy("own", "own-too"))) < CHATTER);
    assert!(fs::read(site.mount(1).join("own-too")).unwrap() == bytes);
}

#[test]
fn as_root_a_process_that_cannot_reach_the_servers_says_so_and_uses_the_mount() {
    let site = Site::synchronous();
    let bytes = noise(1 << 20);
    fs::write(site.mount(0).join("from"), &bytes).unwrap();
    let copied = site.run("unshare").args(["--net", "dd", "if=from", "of=to", "bs=64K"]).output().unwrap();
    assert!(copied.status.success());
    assert_eq!(site.cluster.log(Node::Mount(0)).matches("the storage servers do not answer it").count(), 1);
    assert!(fs::read(site.mount(1).join("to")).unwrap() == bytes);
}

#[test]
fn run_gives_its_programs_status_and_names_what_it_cannot_find() {
    let run = |library: &std::path::Path, words: &[&str]| {
        let mut command = Command::new(BINARY);
        command.env("STRIPELINE_PRELOAD", library).arg("run").args(words);
        command
    };
    let real = library("libstripeline_preload.so");
    assert_eq!(run(&real, &["sh", "-c", "exit 7"]).status().unwrap().code(), Some(7));
    assert_refused(&mut run(&real, &["--", "no-such-program"]), 1, "cannot run no-such-program");
    assert_refused(&mut run("/no/such.so".as_ref(), &["true"]), 1, "cannot use /no/such.so");
}

/// D70.
#[test]
fn the_position_after_an_append_is_at_its_end_whatever_another_mount_has_done() {
    for flags in [&[][..], &["--synchronous"], &["--buffered"]] {
        succeed(&mut Site::with_mount_flags(flags).scene("position_after_appends"));
    }
}

#[test]
fn a_program_with_too_few_descriptors_for_the_servers_writes_through_the_mount() {
    let site = Site::synchronous();
    let (source, bytes) = (site.workshop.path().join("source"), noise(3 << 20));
    fs::write(&source, &bytes).unwrap();
    for limit in 8..16 {
        let script = format!("ulimit -n {limit}; exec dd if=\"$0\" of={limit} bs=1M status=none");
        let output = site.run("sh").args(["-c", &script]).arg(&source).output().unwrap();
        assert!(output.status.success(), "with {limit}: {output:?}");
        assert_eq!(site.cluster.log(Node::Mount(0)).matches("`ulimit -n`").count(), limit - 7);
        assert!(fs::read(site.mount(1).join(limit.to_string())).unwrap() == bytes);
    }
}

/// EX3 and CR2.
#[test]
fn every_way_to_sync_tells_the_service_of_a_write_that_a_member_has_missed() {
    let site = Site::synchronous();
    succeed(Command::new(BINARY).arg("setstripe").arg(site.mount(0).join("file")).arg("--count=1"));
    let layout = Command::new(BINARY).args(["getstripe", "--json"]).arg(site.mount(0).join("file")).output();
    let layout: serde_json::Value = serde_json::from_slice(&layout.unwrap().stdout).unwrap();
    let is_member = |&node: &Node| layout["servers"][0]["address"] == site.cluster.address(node);
    site.cluster.kill((0..).map(Node::Store).find(is_member).unwrap()).unwrap();
    for is_direct in [false, true] {
        for (flags, then, syncs) in [
            ("0", "", false),
            ("0", "os.fsync(fd)", true),
            ("os.O_DSYNC", "", true),
            ("0", "os.close(fd)", true),
        ] {
            let mut python = if is_direct { site.run("python3") } else { Command::new("python3") };
            python.current_dir(site.mount(0)).arg("-c").arg(format!(
                "import os\nfd = os.open('file', os.O_WRONLY | {flags})\nos.write(fd, os.urandom(1 << 20))\n\
                 {then}\nprint('ready', flush=True)\ninput()"
            ));
            let (before, case) = (site.floors_raised(), format!("{flags}, {then}, direct: {is_direct}"));
            let check = || assert_eq!(site.floors_raised() > before, syncs, "{case}");
            let traffic = site.through_mounts(|| super::cue(&mut python, check, |_| {}));
            assert_eq!(traffic < 1 << 20, is_direct, "{case}");
        }
    }
}
