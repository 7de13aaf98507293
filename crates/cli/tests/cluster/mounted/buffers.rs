//! What programs see of a mount's write buffers. A write that returns while the servers are frozen was buffered.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::{Command, Stdio};
use std::thread;

use harness::Node;

use super::trouble::{can_be_killed_in, freeze, peak_memory, servers, thaw};
use super::{errno, launch, launch_in_memory, noise, on_both, open, shell};

fn close(file: File) -> std::io::Result<()> {
    // SAFETY: the descriptor is ours, and is not used again.
    #[allow(unsafe_code, reason = "the standard library drops the error of a close")]
    let status = unsafe { libc::close(file.into_raw_fd()) };
    if status == 0 { Ok(()) } else { Err(std::io::Error::last_os_error()) }
}

#[test]
fn the_only_opener_writes_appends_seeks_and_reads_while_the_servers_are_frozen() {
    let cluster = launch(&["--buffered", "--trust-clocks", "--deadline", "20s"]);
    let [path, elsewhere] = on_both(&cluster, "file");
    let (mut file, mut log) = (open(&path), File::options().append(true).open(&path).unwrap());
    log.write_all(b"one ").unwrap();
    freeze(&cluster);
    file.write_all_at(b"two ", 4).unwrap();
    log.write_all(b"three").unwrap();
    assert_eq!(file.read_at(&mut [0; 100], 1 << 20).unwrap(), 0);
    let mut seen = [0; 9];
    file.read_exact_at(&mut seen, 4).unwrap();
    assert_eq!(&seen, b"two three");
    thaw(&cluster);

    assert_eq!((file.seek(SeekFrom::End(0)).unwrap(), file.metadata().unwrap().len()), (13, 13));
    close(log).unwrap();
    assert_eq!(fs::metadata(&elsewhere).unwrap().len(), 13);
    assert_eq!(fs::read(&elsewhere).unwrap(), b"one two three");
}

#[test]
fn a_dead_cluster_fails_synchronous_writes_at_once_and_buffered_ones_at_fsync_and_close() {
    let cluster = launch_in_memory(&["--buffered", "--deadline", "2s"]);
    let with_flag = |name: &str, flag| {
        let [path, _] = on_both(&cluster, name);
        File::options().write(true).create(true).custom_flags(flag).open(path).unwrap()
    };
    let unbuffered =
        [libc::O_SYNC, libc::O_DSYNC, libc::O_DIRECT].map(|flag| with_flag(&flag.to_string(), flag));
    let [writer, bystander] = [0, 0].map(|flag| with_flag("buffered", flag));
    freeze(&cluster);
    writer.write_all_at(b"lost", 0).unwrap();
    for file in unbuffered {
        assert_eq!(errno(file.write_at(b"lost", 0)), Some(libc::EIO));
    }
    for file in [writer, bystander] {
        assert_eq!(errno(file.sync_all()), Some(libc::EIO));
        assert_eq!(errno(file.write_at(b"more", 0)), Some(libc::EIO));
        assert_eq!(errno(close(file)), Some(libc::EIO));
    }
    thaw(&cluster);
}

#[test]
fn a_loss_that_only_an_exiting_process_was_told_of_is_reported_to_the_next() {
    let cluster = launch_in_memory(&["--buffered", "--deadline", "2s"]);
    let [path, _] = on_both(&cluster, "file");
    // The shell never closes this descriptor. Its last write waits until its input ends.
    let script = r#"exec 3>&1 >"$1"; echo >&3; read line || :; echo lost"#;
    let mut writer = shell(script, &[&path]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    freeze(&cluster);
    assert!(writer.wait().unwrap().success());
    thaw(&cluster);
    cluster.wait_healthy().unwrap();
    for _ in 0..2 {
        assert_eq!(errno(close(open(&path))), Some(libc::EIO));
    }
    assert_eq!(errno(open(&path).sync_all()), Some(libc::EIO));
    close(open(&path)).unwrap();
}

#[test]
fn a_shell_that_ignores_a_loss_cannot_sync_read_or_rename_the_file() {
    let cluster = launch_in_memory(&["--buffered", "--deadline", "2s"]);
    let [[new, _], [good, elsewhere]] = ["new", "good"].map(|name| on_both(&cluster, name));
    fs::write(&good, "good").unwrap();
    let script = r#"exec 3>&1; { echo >&3; read line || :; echo lost; } >"$1""#;
    let mut writer = shell(script, &[&new]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    freeze(&cluster);
    writer.wait().unwrap();
    thaw(&cluster);
    cluster.wait_healthy().unwrap();
    assert_eq!(errno(fs::read(&new)), Some(libc::EIO));
    assert_eq!(errno(open(&new).seek(SeekFrom::End(0))), Some(libc::EIO));
    for _ in 0..2 {
        assert_eq!(errno(open(&new).sync_all()), Some(libc::EIO));
        assert_eq!(errno(fs::read(&new)), Some(libc::EIO));
    }
    assert_eq!(errno(fs::rename(&new, &good)), Some(libc::EIO));
    assert_eq!(fs::read(&elsewhere).unwrap(), b"good");

    fs::write(&new, "better").unwrap();
    fs::rename(&new, &good).unwrap();
    assert_eq!(fs::read(&elsewhere).unwrap(), b"better");
}

#[test]
fn a_process_exits_while_the_servers_are_frozen_and_its_writes_are_stored_later() {
    let cluster = launch(&["--buffered", "--deadline", "1h"]);
    let [[first, first_elsewhere], [second, second_elsewhere]] =
        ["first", "second"].map(|name| on_both(&cluster, name));
    let script = r#"open($_, ">", shift) or die for A, B; syswrite(STDOUT, "\n"); <STDIN>; syswrite($_, "kept") for A, B; POSIX::_exit(0)"#;
    let mut perl = Command::new("perl");
    perl.args(["-MPOSIX", "-e", script]).args([first, second]);
    let mut writer = perl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    freeze(&cluster);
    drop(writer.stdin.take());
    let exited = harness::wait_until("the writer to exit", || Ok(writer.try_wait().unwrap().is_some()));
    thaw(&cluster);
    assert!(writer.wait().unwrap().success());
    exited.unwrap();
    assert_eq!([first_elsewhere, second_elsewhere].map(|path| fs::read(path).unwrap()), [b"kept"; 2]);
}

#[test]
fn killing_a_writer_and_stopping_its_mount_lose_nothing() {
    let cluster = launch(&["--buffered", "--deadline", "1h"]);
    let [path, elsewhere] = on_both(&cluster, "file");
    let script = r#"exec 3>&1 >"$1"; echo >&3; read line || :; echo kept; exec >&-"#;
    let mut writer = shell(script, &[&path]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let [open_path, open_elsewhere] = on_both(&cluster, "open");
    // The file is not open in this process, because starting a server would then close a copy of it, and so wait.
    let mut tee =
        Command::new("tee").arg(open_path).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut relay = |bytes: &[u8]| {
        tee.stdin.as_mut().unwrap().write_all(bytes).unwrap();
        tee.stdout.as_mut().unwrap().read_exact(&mut vec![0; bytes.len()]).unwrap();
    };
    relay(b"also ");
    freeze(&cluster);
    drop(writer.stdin.take());
    assert!(can_be_killed_in(libc::SYS_close, writer));

    // The servers return only after the mount has left its directory, and has nothing but its buffers to stay for.
    cluster.kill_all(servers(&cluster)).unwrap();
    relay(b"kept");
    // Once this has come back, the write of the bytes before it has returned.
    relay(b".");
    thread::scope(|scope| {
        scope.spawn(|| cluster.stop(Node::Mount(0)).unwrap());
        let has_left = || Ok(cluster.log(Node::Mount(0)).contains("while it was in use"));
        harness::wait_until("the mount to leave its directory", has_left).unwrap();
        servers(&cluster).for_each(|server| cluster.start(server).unwrap());
    });
    assert_eq!(fs::read(elsewhere).unwrap(), b"kept\n");
    // The write of the full stop may have come too late for the mount.
    let kept = fs::read(open_elsewhere).unwrap();
    assert!(kept == b"also kept" || kept == b"also kept.", "{kept:?}");
    tee.wait().unwrap();
}

#[test]
fn a_mount_stays_under_256_mib_however_many_files_are_being_written() {
    const FILES: usize = 400;
    let cluster = launch(&["--buffered"]);
    let paths: Vec<_> = (0..FILES).map(|number| on_both(&cluster, &number.to_string())).collect();
    let files: Vec<_> = paths.iter().map(|[path, _]| open(path)).collect();
    let bytes = noise(900_000);
    for part in bytes.chunks(300_000) {
        files.iter().for_each(|mut file| file.write_all(part).unwrap());
    }
    files.into_iter().for_each(|file| close(file).unwrap());
    let peak = peak_memory(cluster.pid(Node::Mount(0)).unwrap());
    assert!(peak < 256 << 20, "{} MiB", peak >> 20);
    assert!(paths.iter().step_by(20).all(|[_, elsewhere]| fs::read(elsewhere).unwrap() == bytes));
}
