//! The direct path lives in any process, and touches nothing of the program's: the scenes of `programs/surroundings.c`.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use harness::Node;
use protocol::guest::LIFETIME;

use super::super::odd_mounts::{OddMount, without_call};
use super::super::{open, shell, succeed};
use super::{Site, cue, library};
use crate::fixture::BINARY;

const COMPILE: &str = "cc -O2 -pthread -Wl,-z,now -I$2/crates/capi/include $1/surroundings.c -lm -ldl";

/// The compiler's flags for the C API.
fn with_api() -> String {
    let library = library("libstripeline.so");
    format!("-DWITH_API '{}' -Wl,-rpath,'{}'", library.display(), library.parent().unwrap().display())
}

/// It runs under `stripeline run`, unless the flags ask for the C API. A program that hangs is killed.
fn scene(site: &Site, name: &str, flags: &str) -> Command {
    let mut scene = if flags.contains("WITH_API") { Command::new("timeout") } else { site.run("timeout") };
    scene.args(["--signal=KILL", "200"]).arg(site.build(&format!("{COMPILE} {flags} -o program")));
    scene.arg(name).arg(site.mount(1)).current_dir(site.mount(0)).env("STRIPELINE_DIRECT_READS", "1");
    scene
}

/// Plays a scene with the preload library and with the C API. Returns how many MiB went through the mounts.
fn play_both_ways(name: &str, flags: &str) -> u64 {
    let site = Site::synchronous();
    let play = |way: String| drop(succeed(&mut scene(&site, name, &format!("{flags} {way}"))));
    site.through_mounts(|| [String::new(), with_api()].into_iter().for_each(play)) >> 20
}

/// Stops the servers for a scene's second write, and lets them go on after `meanwhile`.
fn stall(site: &Site, scene: &mut Command, meanwhile: impl FnOnce()) {
    let servers = || (0..site.cluster.plan().servers).map(Node::Store);
    let pause = || servers().for_each(|server| site.cluster.pause(server).unwrap());
    cue(scene, pause, |next_line| {
        assert_eq!(next_line(), "stalled");
        meanwhile();
        servers().for_each(|server| site.cluster.resume(server));
    });
}

/// A mount whose clock is as many seconds late as the file has bytes.
fn late_mount(site: &Site) -> (OddMount, File) {
    let clock = site.build("cc -shared -fPIC -o clock.so $1/late_clock.c").with_file_name("clock.so");
    let lateness = clock.with_file_name("lateness");
    let variables = format!("LATENESS='{}' LD_PRELOAD='{}'", lateness.display(), clock.display());
    let script = format!(r#"{variables} exec "$2" mount --synchronous --deadline 60s "$1""#);
    (OddMount::start(&site.cluster, &script), open(&lateness))
}

/// CN3.
#[test]
fn a_write_beside_dup2_goes_wholly_to_one_file() {
    succeed(&mut scene(&Site::synchronous(), "rotation", ""));
}

/// CN3.
#[test]
fn a_stalled_write_that_falls_back_after_the_last_close_ends_on_its_own_file() {
    fall_back_in_a_stall("closed_in_a_stall");
}

/// DI3.
#[test]
fn a_write_that_waits_behind_one_that_falls_back_succeeds_after_it() {
    fall_back_in_a_stall("queued_write");
}

fn fall_back_in_a_stall(name: &str) {
    let site = Site::synchronous();
    let (mount, lateness) = late_mount(&site);
    stall(&site, scene(&site, name, "").current_dir(mount.join("")), || {
        lateness.set_len(2 * LIFETIME.as_secs()).unwrap();
        std::thread::sleep(Duration::from_secs(3));
        // The requests that are under way have a good capability.
        site.cluster.kill_all((0..site.cluster.plan().servers).map(Node::Store)).unwrap();
        site.cluster.up().unwrap();
    });
}

/// CN5.
#[test]
fn a_write_at_a_shared_position_lands_only_after_the_one_before_it() {
    let site = Site::synchronous();
    let mut scene = scene(&site, "shared_output", "");
    // The scene writes 16 MiB, and reads them back through the kernel.
    assert_eq!(site.through_mounts(|| cue(&mut scene, || {}, |_| {})) >> 20, 16);
}

/// CN5.
#[test]
fn no_write_at_a_shared_position_follows_the_gap_that_a_killed_writer_has_left() {
    let site = Site::synchronous();
    stall(&site, &mut scene(&site, "killed_writer", ""), || {});
}

/// CN6.
#[test]
fn a_short_read_leaves_the_rest_of_its_buffer_whatever_size_the_kernel_keeps() {
    assert_eq!(play_both_ways("short_read", ""), 0);
}

/// CN7.
#[test]
fn no_warning_is_written_to_a_programs_descriptor() {
    play_both_ways("closed_stderr", "");
}

/// CN8.
#[test]
fn a_program_may_have_much_thread_local_data() {
    for bytes in [2_080_000, 40 << 20] {
        assert_eq!(play_both_ways("plain", &format!("-DTHREAD_LOCAL_BYTES={bytes}")), 0);
    }
}

/// CN9.
#[test]
fn a_plug_in_may_make_large_calls_as_it_loads_and_wait_for_a_thread_that_does() {
    let site = Site::synchronous();
    for way in [String::new(), with_api()] {
        for on_load in ["plain", "small_stack"] {
            let built =
                site.build(&format!("{COMPILE} {way} -shared -fPIC -DON_LOAD={on_load} -o plug-in.so"));
            succeed(scene(&site, "plug_in", &way).env("PLUG_IN", built.with_file_name("plug-in.so")));
        }
    }
}

/// CN10.
#[test]
fn a_program_may_trap_every_floating_point_exception() {
    assert_eq!(play_both_ways("float_traps", ""), 0);
}

/// CN11.
#[test]
fn a_program_under_a_memory_limit_keeps_all_of_it() {
    play_both_ways("address_limit", "");
    play_both_ways("data_limit", "");
}

#[test]
#[should_panic(expected = "CT13: the library's threads count against the limit")]
fn known_bug_ct13_a_limit_that_is_set_after_a_direct_call_leaves_less_memory() {
    let end = scene(&Site::synchronous(), "late_address_limit", "").output().unwrap();
    let lacked_memory = String::from_utf8_lossy(&end.stderr).contains("model");
    assert!(!lacked_memory, "CT13: the library's threads count against the limit");
    assert!(end.status.success(), "{end:?}");
}

/// CT3, CT4, WA6 and WA7.
#[test]
fn a_function_that_a_program_replaces_runs_only_on_its_own_threads() {
    let site = Site::synchronous();
    for flags in
        ["-DOWN_MALLOC", "-DOWN_MALLOC -Wl,--hash-style=sysv", "-DOWN_CLOSE", "-DOWN_MEMCPY", "-DOWN_CLOCK"]
    {
        for way in [String::new(), with_api()] {
            succeed(&mut scene(&site, "plain", &format!("{flags} {way}")));
        }
    }
    assert_eq!(site.cluster.log(Node::Mount(0)).matches("it replaces `malloc`").count(), 10);
}

/// As Intel's compilers do.
#[test]
fn a_program_that_has_its_own_mathematical_functions_has_the_direct_path() {
    assert_eq!(play_both_ways("plain", "-DOWN_POW -rdynamic"), 0);
}

#[test]
#[cfg(target_arch = "x86_64")]
#[should_panic(expected = "WA7: ")]
fn known_bug_wa7_a_patch_in_libc_runs_only_on_the_programs_own_threads() {
    let end = scene(&Site::synchronous(), "plain", "-DPATCHED_CLOCK").output().unwrap();
    assert!(end.status.code() != Some(77), "WA7: the program's function ran on a thread of the library's");
    assert!(end.status.success(), "{end:?}");
}

/// CT6.
#[test]
fn a_program_may_be_built_with_a_sanitizer() {
    let site = Site::synchronous();
    for sanitizer in ["thread", "address"] {
        let scene = scene(&site, "plain", &format!("-fsanitize={sanitizer}"));
        // Older sanitizers fail by chance where addresses are as random as newer kernels make them.
        succeed(site.run("setarch").arg("-R").args(scene.get_args().skip(2)));
    }
}

#[test]
fn a_program_that_only_takes_the_address_of_free_has_the_direct_path() {
    assert_eq!(play_both_ways("address_of_free", "-fno-pie -no-pie"), 0);
}

/// CT5.
#[test]
fn no_call_takes_the_message_of_dlerror() {
    succeed(&mut scene(&Site::synchronous(), "loader_message", ""));
}

/// CN12.
#[test]
fn a_thread_with_a_tiny_stack_may_make_large_calls() {
    assert_eq!(play_both_ways("small_stack", ""), 0);
}

#[test]
fn a_process_that_may_not_copy_descriptors_uses_the_mount() {
    let site = Site::synchronous();
    let scene = scene(&site, "plain", "");
    for call in [libc::SYS_pidfd_getfd, libc::SYS_close_range] {
        let script = format!(r#"exec {} "$@""#, without_call(call, libc::EPERM));
        succeed(site.run("sh").args(["-c", &script, "sh"]).args(scene.get_args().skip(2)));
    }
    assert_eq!(site.cluster.log(Node::Mount(0)).matches("`pidfd_getfd`").count(), 2);
}

/// CN13.
#[test]
fn a_program_starts_with_the_signals_and_descriptors_that_it_would_have_without_run() {
    let look = "sh -c 'grep -E ^Sig[IB] /proc/self/status; ls /proc/self/fd'";
    for prepare in [":", "trap '' PIPE; exec <&- 2>&-"] {
        let [with, without] = [r#""$1" run --library "$2" --"#, ""].map(|run| {
            let script = format!("{prepare}; exec {run} {look}");
            succeed(&mut shell(&script, &[BINARY.as_ref(), &library("libstripeline_preload.so")]))
        });
        assert_eq!(with, without);
    }
}

/// CN14.
#[test]
fn a_write_whose_capability_expires_beside_a_lock_ends_through_the_kernel() {
    const LEFT: Duration = Duration::from_secs(8);
    let site = Site::synchronous();
    let (mount, lateness) = late_mount(&site);
    lateness.set_len((LIFETIME - LEFT).as_secs()).unwrap();
    let lock = open(&mount.join("lock"));
    let scene = scene(&site, "stalled_write", "");
    // The shell tells its process id, which the program keeps.
    let id = site.workshop.path().join("id");
    let mut program = site.run("sh");
    program.args(["-c", r#"echo $$ >"$0"; exec "$@""#]).arg(&id).args(scene.get_args().skip(5));
    let signal = |name: &str| succeed(&mut shell(&format!("kill -{name} $(cat $1)"), &[&id]));
    stall(&site, program.current_dir(mount.join("")), || {
        signal("STOP");
        site.cluster.kill_all((0..site.cluster.plan().servers).map(Node::Store)).unwrap();
        site.cluster.up().unwrap();
        lock.lock().unwrap();
        std::thread::sleep(LEFT);
        signal("CONT");
    });
}

/// NE9.
#[test]
fn calls_go_on_through_the_kernel_when_the_nodes_clock_is_set_back() {
    let site = Site::synchronous();
    let (mount, lateness) = late_mount(&site);
    let set_back = || lateness.set_len(2 * LIFETIME.as_secs()).unwrap();
    cue(scene(&site, "second_write", "").current_dir(mount.join("")), set_back, |_| {});
}

#[test]
fn a_write_that_waits_behind_a_stalled_one_outlasts_a_new_lock_on_the_node() {
    let site = Site::synchronous();
    // Every write needs one of these, and the metadata service needs neither.
    site.cluster.run(&["code", "set", "3+2"]).unwrap();
    let (servers, lock) = ([0, 1].map(Node::Store), open(&site.mount(0).join("lock")));
    let pause = || servers.into_iter().for_each(|server| site.cluster.pause(server).unwrap());
    cue(&mut scene(&site, "queued_write", ""), pause, |next_line| {
        assert_eq!(next_line(), "stalled");
        lock.lock().unwrap();
        // The stalled write asks for a new pass every second.
        std::thread::sleep(Duration::from_secs(3));
        servers.into_iter().for_each(|server| site.cluster.resume(server));
    });
}

#[test]
fn a_call_moves_no_more_than_the_kernels_would() {
    succeed(&mut scene(&Site::synchronous(), "huge_read", ""));
}

#[test]
fn getcwd_needs_no_descriptor() {
    succeed(&mut scene(&Site::synchronous(), "no_descriptor_left", ""));
}

/// DI4.
#[test]
fn stalled_calls_leave_descriptors_for_new_connections() {
    let site = Site::with_mount_flags(&["--synchronous", "--deadline=60s"]);
    let kill = || site.cluster.kill_all((0..site.cluster.plan().servers).map(Node::Store)).unwrap();
    cue(&mut scene(&site, "many_threads", ""), kill, |next_line| {
        assert_eq!(next_line(), "stalled");
        site.cluster.up().unwrap();
    });
}
