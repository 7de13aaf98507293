//! POSIX ACLs, as programs and the usual tools see them.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use client::namespace::{Access, Credentials};
use harness::{Cluster, Node};
use host::Host;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::odd_mounts::OddMount;
use super::syscalls::{as_user, as_user_in, stat_at, this_thread};
use super::walks::questions_in;
use super::{errno, launch, launch_for_users, on_both, open, opened_to_users, shell, succeed};
use crate::fixture::{BINARY, connect};

const ANN: u32 = 61_001;
const GROUPS: [u32; 3] = [61_101, 61_102, 61_103];

/// Its kernels keep the attributes of directories, and its mounts answer from their caches.
static CACHING: LazyLock<Cluster> = LazyLock::new(|| opened_to_users(launch(&["--trust-clocks"])));

fn new_directory(name: &str) -> [PathBuf; 2] {
    let paths = on_both(&CACHING, name);
    succeed(&mut shell(r#"mkdir -m 755 "$1""#, &[&paths[0]]));
    paths
}

fn setfacl(flags: &str, path: &Path) {
    succeed(Command::new("setfacl").args(flags.split(' ')).arg(path));
}

#[test]
fn as_root_random_calls_of_random_users_end_as_they_do_on_tmpfs() {
    let local = tempfile::tempdir().unwrap();
    let oracle = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/mounted/acl_oracle.py");
    let script =
        r#"mount -t tmpfs local "$2"; trap 'umount -l "$2"' EXIT; python3 "$1" 1 600 "$2" "$3" "$4""#;
    succeed(shell(script, &[oracle.as_ref(), local.path()]).args(new_directory("random")));
}

/// Through a mount the kernel refuses first, and would hide a service that allows too much. `access` asks only the kernel.
#[tokio::test]
async fn as_root_the_service_allows_exactly_the_opens_that_the_kernel_does() {
    let [path, _] = on_both(&CACHING, "judged");
    std::os::unix::fs::fchown(open(&path), None, Some(GROUPS[0])).unwrap();
    let (client, mut draw) = (connect(&CACHING, &Host::real()).await, StdRng::seed_from_u64(1));
    let (id, mut verdicts) = (client.resolve("judged").await.unwrap(), [0, 0]);
    for _ in 0..30 {
        let named = [format!("u:{ANN}"), format!("g:{}", GROUPS[1]), format!("g:{}", GROUPS[2])];
        let named = Vec::from_iter(named.iter().map(String::as_str).filter(|_| draw.random()));
        let entries = [&["u:", "g:", "m:", "o:"], &named[..]].concat();
        let entries = Vec::from_iter(entries.iter().map(|who| format!("{who}:{}", draw.random_range(0..8))));
        setfacl(&format!("--set {}", entries.join(",")), &path);
        for (access, bits) in [(Access::READ, 4), (Access::WRITE, 2), (Access::READ_WRITE, 6)] {
            let groups = Vec::from_iter(GROUPS.into_iter().filter(|_| draw.random()));
            let ask_kernel = || rustix::fs::access(&path, rustix::fs::Access::from_bits_retain(bits)).is_ok();
            let is_allowed = as_user_in(ANN, &groups, ask_kernel);
            let opened =
                client.as_user(Credentials::new(ANN, ANN, groups.clone())).open_for(id, access).await;
            let wanted = (!is_allowed).then_some(libc::EACCES);
            assert_eq!(
                opened.err().map(|it| it.errno()),
                wanted,
                "{access:?} in {groups:?} under {entries:?}"
            );
            verdicts[usize::from(is_allowed)] += 1;
        }
    }
    client.shutdown().await;
    assert!(verdicts.iter().all(|&count| count > 10), "{verdicts:?}");
}

#[test]
fn as_root_each_change_of_an_acl_holds_on_another_mount_at_once() {
    check_revocations(new_directory("revoked"));
    let confirming = launch_for_users();
    check_revocations(on_both(&confirming, ""));
}

fn check_revocations([here, there]: [PathBuf; 2]) {
    succeed(&mut shell(
        r#"install -m 644 /dev/null "$1/kept open"; cp -p "$1/kept open" "$1/closed""#,
        &[&here],
    ));
    let (start, _kept) = (File::open(&there).unwrap(), File::open(there.join("kept open")).unwrap());
    let search = || errno(stat_at(&start, c"closed"));
    for name in ["kept open", "closed", ""] {
        let read = || errno(File::open(there.join(name)));
        // The mode stays the same throughout.
        let changes =
            [("-b", true), ("-m u:61001:0", false), ("-nm u:61001:5", true), ("-m u:61001:0", false)];
        for (change, is_allowed) in changes.repeat(2) {
            setfacl(change, &here.join(name));
            let tries = as_user(ANN, || [(); 5].map(|()| if name.is_empty() { search() } else { read() }));
            assert_eq!(tries, [(!is_allowed).then_some(libc::EACCES); 5], "{name:?} after {change}");
        }
    }
}

#[test]
fn as_root_copies_keep_acls_and_new_files_inherit_them_whatever_the_umask() {
    let [here, there] = new_directory("tools");
    let script = r#"cd "$1"; umask 077; mkdir tree; setfacl -m g:4242:rwx,d:g:4242:rwx tree
        mkdir tree/below; touch tree/below/plain; "$3" setstripe tree/below/striped --unit 64KiB >&2
        test "$(getfacl -c tree/below/plain)" = "$(getfacl -c tree/below/striped)"
        cp -a tree copied; rsync -aA tree/ synced
        acls() { (cd "$1"; find . | sort | xargs getfacl); }
        for copy in copied synced; do test "$(acls tree)" = "$(acls "$2/$copy")"; done
        names() { seq -f u:%g:r -s , 5001 $((5000 + $1)); }
        touch long; setfacl -m "$(names 250)" long
        setfacl -m "$(names 251)" long 2>&1 | grep -q 'too long'
        getfacl -cnE "$2/synced/below/plain""#;
    let shown = succeed(shell(script, &[&here, &there, BINARY.as_ref()]).env("LC_ALL", "C"));
    assert_eq!(shown, "user::rw-\ngroup::---\ngroup:4242:rwx\nmask::rw-\nother::---\n\n");
}

#[test]
fn as_root_a_mask_cannot_make_a_set_gid_program_of_a_file_that_another_mount_writes() {
    let [here, there] = on_both(&CACHING, "program");
    succeed(&mut shell(r#"touch "$1"; chmod 2666 "$1""#, &[&here]));
    let writer = open(&there);
    succeed(&mut shell(r#"LC_ALL=C setfacl -m u:7:x "$1" 2>&1 | grep busy"#, &[&here]));
    drop(writer);
    let set = || Ok(shell(r#"setfacl -m u:7:x "$1""#, &[&here]).output().unwrap().status.success());
    harness::wait_until("the writer's close to be known", set).unwrap();
    assert_eq!(succeed(&mut shell(r#"stat -c %a "$1""#, &[&there])), "2676\n");
}

/// The kernel asks for no ACL of an inode that its caller owns. A file that another node writes is not cached.
#[tokio::test]
async fn as_root_a_path_without_acls_costs_a_stranger_no_more_questions_than_its_owner() {
    let cluster = launch_for_users();
    let [here, there] = on_both(&cluster, "a/b/file");
    succeed(&mut shell(r#"install -D -m 644 /dev/null "$1""#, &[&here]));
    let (_writer, check) = (open(&there), || rustix::fs::access(&here, rustix::fs::Access::READ_OK).unwrap());
    let owners = questions_in(&cluster, |_| check()).await;
    assert!(questions_in(&cluster, |_| as_user_in(ANN, &[], check)).await <= owners);
}

/// The lengths of the access and the default ACL, which `getxattr` gives for a name.
fn acl_lengths(getxattr: impl Fn(&str) -> rustix::io::Result<usize>) -> [rustix::io::Result<usize>; 2] {
    ["system.posix_acl_access", "system.posix_acl_default"].map(getxattr)
}

fn acls_at(path: &Path) -> [rustix::io::Result<usize>; 2] {
    acl_lengths(|name| rustix::fs::getxattr(path, name, &mut [0; 256]))
}

/// A descriptor, and a path through it on which the kernel looks nothing up.
fn pin(path: &Path) -> (File, PathBuf) {
    let file = File::options().read(true).custom_flags(libc::O_PATH).open(path).unwrap();
    let link = format!("/proc/self/fd/{}", file.as_raw_fd());
    (file, link.into())
}

#[test]
fn as_root_an_acl_that_is_read_without_a_lookup_is_current() {
    let confirming = launch_for_users();
    let blind = OddMount::blind_without_handles(&confirming);
    let [top, other_top] = on_both(&confirming, "");
    for [here, there] in [new_directory("shown"), [top.clone(), other_top], [top, blind.join("")]] {
        drop(open(&here.join("file")));
        for name in ["file", ""] {
            let (file, (_pin, pinned)) = (File::open(there.join(name)).unwrap(), pin(&there.join(name)));
            let default = if name.is_empty() { "-m d:u:7:r" } else { "-m u:9:r" };
            for change in ["-b", "-m u:7:r", "-m u:8:r", default, "-b", "-m u:7:r", "-b"] {
                // Each of these could leave an answer in the kernel, or look like the start of a permission check.
                as_user(ANN, || (File::open(there.join(name)).is_ok(), file.metadata().unwrap()));
                setfacl(change, &here.join(name));
                let by_descriptor = || acl_lengths(|name| rustix::fs::fgetxattr(&file, name, &mut [0; 256]));
                let shown = [as_user(ANN, by_descriptor), by_descriptor(), acls_at(&pinned)];
                assert_eq!(shown, [acls_at(&here.join(name)); 3], "{there:?} {name:?} after {change}");
            }
        }
    }
}

#[test]
fn the_kernel_of_a_paused_mount_shows_no_old_acl() {
    let cluster = launch(&["--trust-clocks"]);
    let [here, there] = on_both(&cluster, "d");
    std::fs::create_dir(&here).unwrap();
    let (_pin, pinned) = pin(&there);
    for _ in 0..10 {
        assert!(there.exists() && acls_at(&pinned)[0].is_err());
    }
    cluster.pause(Node::Mount(1)).unwrap();
    setfacl("-m u:7:r", &here);
    let (tell, told) = std::sync::mpsc::channel();
    let look = std::thread::spawn(move || (tell.send(this_thread()), acls_at(&pinned)).1);
    let shown = format!("/proc/self/task/{}/syscall", told.recv().unwrap());
    let is_asking = || {
        std::fs::read_to_string(&shown).is_ok_and(|it| it.starts_with(&format!("{} ", libc::SYS_getxattr)))
    };
    harness::wait_until("the call to wait or end", || Ok(look.is_finished() || is_asking())).unwrap();
    cluster.resume(Node::Mount(1));
    assert_eq!(look.join().unwrap(), acls_at(&here));
}

/// Each read of an ACL makes the kernel drop the attributes that are on their way to other calls.
#[test]
fn as_root_reads_of_an_acl_keep_no_new_mode_or_size_from_the_kernel() {
    let cluster = launch_for_users();
    let ([here, there], blind) = (on_both(&cluster, ""), OddMount::blind_without_handles(&cluster));
    succeed(&mut shell(
        r#"cd "$1"; touch file; mkdir directory; mkfifo fifo; chown 61001 file directory fifo"#,
        &[&here],
    ));
    for there in [there, blind.join("")] {
        for name in ["file", "directory", "fifo"] {
            let ((_pin, pinned), is_over) = (pin(&there.join(name)), AtomicBool::new(false));
            let is_current = |round: u64| {
                let may_write = round.is_multiple_of(2);
                if name == "file" {
                    open(&here.join(name)).set_len(round).ok()?;
                    pinned.metadata().ok()?;
                    let kept = statx(CWD, &pinned, AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).ok()?;
                    (kept.stx_size == round).then_some(())?;
                }
                rustix::fs::chmod(here.join(name), if may_write { 0o700 } else { 0o500 }.into()).ok()?;
                let ask = || rustix::fs::access(&pinned, rustix::fs::Access::WRITE_OK).is_ok();
                (as_user_in(ANN, &[], ask) == may_write).then_some(())
            };
            let first_wrong = std::thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| {
                        while !is_over.load(Ordering::Relaxed) {
                            _ = acls_at(&pinned)
                        }
                    });
                }
                let first_wrong = (1..30).find(|&round| is_current(round).is_none());
                is_over.store(true, Ordering::Relaxed);
                first_wrong
            });
            assert_eq!(first_wrong, None, "{name} in {there:?}");
        }
    }
}
