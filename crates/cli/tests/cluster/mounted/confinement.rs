//! Read-only, subdirectory and root-squashed mounts.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use client::namespace::Recode;
use fuse::striping::{self, Stripes};
use protocol::FileId;
use rustix::fs::StatVfsMountFlags;

use super::odd_mounts::OddMount;
use super::syscalls::stat_at;
use super::{HEALTHY, directories, errno, shell, succeed};
use crate::fixture::{BINARY, assert_refused};

/// Runs a script in a directory. `refused WORDS COMMAND` checks that the command fails, and says those words.
fn run_in(directory: &Path, script: &str) -> String {
    let script = format!(
        r#"cd "$1"; stripeline=$2; umask 022
        refused() {{
            if said=$(eval "$2" 2>&1); then said=succeeded; fi
            echo "$said" | grep -qi "$1" || {{ echo "$2: $said" >&2; exit 1; }}
        }}
        {script}"#
    );
    succeed(shell(&script, &[directory, BINARY.as_ref()]).env("LC_ALL", "C"))
}

/// A new directory on an ordinary mount, in which `setup` has run, and a mount of that directory with these flags.
pub(super) fn confined(name: &str, setup: &str, flags: &str) -> (PathBuf, OddMount) {
    let [whole, _] = directories(name);
    run_in(&whole, &format!("chmod 755 .; {setup}"));
    (whole, OddMount::start(&HEALTHY, &format!(r#"exec "$2" mount "$1" --subdir '{name}/' {flags}"#)))
}

#[test]
fn as_root_a_read_only_mount_changes_nothing_even_if_the_kernel_lets_it() {
    let (whole, mount) =
        confined("read only", "echo old >file; mkdir below; touch -d 2001-01-01 file", "--read-only");
    let (top, list) = (mount.join(""), || run_in(&whole, "find . -printf '%p %s %m %C@\n'; stat -c %X file"));
    assert!(rustix::fs::statvfs(&top).unwrap().f_flag.contains(StatVfsMountFlags::RDONLY));
    let script = r#"test "$(flock -s file cat file)$(flock below cat file)" = oldold
        exec 3<file
        for change in 'tee -a file </dev/null' 'truncate -s 0 file' 'touch new' 'touch -c file' 'mkdir new' 'rm file' 'rmdir below' \
            'mv file new' 'ln file new' 'ln -s file new' 'chmod 0 file' 'setfattr -n user.x file' 'setfacl -m u:1:r file' \
            'chattr +i file' '"$stripeline" setstripe new' '"$stripeline" setstripe below --unit 64KiB' \
            '"$stripeline" migrate below --code 2+2' '"$stripeline" trash set below --keep 1h'
        do refused read-only "$change"; done"#;
    let before = list();
    run_in(&top, script);
    rustix::mount::mount_remount(&top, rustix::mount::MountFlags::BIND, "").unwrap();
    run_in(&top, script);
    assert_eq!(list(), before);
    fs::write(whole.join("file"), "new").unwrap();
    assert_eq!(fs::read(mount.join("file")).unwrap(), b"new");
}

#[test]
fn as_root_a_lease_on_a_read_only_mount_yields_to_another_mounts_writer() {
    let (whole, mount) = confined("read-only lease", "touch file", "--read-only");
    let script = "import fcntl, os, sys
writer, reader = open(sys.argv[1], 'a'), open(sys.argv[2])
try: fcntl.fcntl(reader, fcntl.F_SETLEASE, fcntl.F_RDLCK)
except BlockingIOError: print('barred')";
    let mut python = std::process::Command::new("python3");
    assert_eq!(
        succeed(python.args(["-c", script]).args([whole.join("file"), mount.join("file")])),
        "barred\n"
    );
}

#[test]
fn fsck_checks_what_a_path_in_a_mount_of_a_subdirectory_leads_to() {
    let (_, mount) = confined("checked", "mkdir runs; echo >file; echo >runs/a; echo >runs/b", "");
    for (path, files) in [("", 3), ("runs", 2), ("runs/a", 1)] {
        let said = succeed(crate::fixture::command(&HEALTHY, "fsck").arg(mount.join(path)));
        assert!(said.contains(&format!("Files checked: {files},")), "{path:?}: {said}");
    }
}

#[test]
fn a_mount_of_a_subdirectory_follows_it_and_gives_no_way_out() {
    let (whole, mount) = confined("project", "mkdir -p leaves/deep stays; touch file leaves/deep/file", "");
    let ([outside, _], top) = (directories("outside the project"), mount.join(""));
    let id = |path: &Path| FileId(path.metadata().unwrap().ino());
    let mut listing = rustix::fs::Dir::new(File::open(&top).unwrap()).unwrap().map(Result::unwrap);
    let listed_parent = listing.find(|entry| entry.file_name() == c"..").unwrap().ino();
    assert_eq!([id(&top), FileId(listed_parent)], [id(&whole); 2]);

    let Ok(Stripes::File(stripes)) = striping::get(&mount.join("file")) else { panic!("it has no layout") };
    let recode =
        |id| fuse::recoding::recode(&top, Recode { id, names: Vec::new(), code: stripes.code }, drop);
    assert!(recode(id(&mount.join("stays"))).is_ok() && recode(id(&outside)).is_err());

    run_in(&top, r#"refused 'only a subdirectory' '"$stripeline" quota set --user 7 --files 9'"#);

    let held = ["leaves", "leaves/deep", "stays"].map(|name| File::open(mount.join(name)).unwrap());
    let step = |path| held.each_ref().map(|start| errno(stat_at(start, path)));
    fs::rename(whole.join("leaves"), outside.join("left")).unwrap();
    assert_eq!([step(c".."), step(c".")], [[Some(libc::ESTALE), Some(libc::ESTALE), None]; 2]);

    fs::rename(outside.join("left"), whole.join("stays/back")).unwrap();
    fs::rename(&whole, outside.join("renamed")).unwrap();
    assert_eq!(step(c".."), [None; 3]);
    fs::write(mount.join("stays/back/deep/file"), "new").unwrap();
    assert_eq!(fs::read(outside.join("renamed/stays/back/deep/file")).unwrap(), b"new");
}

#[test]
fn a_mount_of_a_subdirectory_that_wakes_reaches_nothing_that_has_left_meanwhile() {
    let (whole, mount) = confined("sleeper", "mkdir -p leaves/deep stays; touch leaves/deep/file", "");
    let [outside, _] = directories("outside the sleeper");
    let [deep, stays] = ["leaves/deep", "stays"].map(|name| File::open(mount.join(name)).unwrap());
    let (moved, call) = mount.while_paused(|| {
        let moved = fs::rename(whole.join("leaves"), outside.join("left"));
        let call = std::thread::spawn(move || errno(stat_at(&deep, c"file")));
        // The call should be the first that the mount hears. It must fail in any case.
        std::thread::sleep(std::time::Duration::from_millis(500));
        (moved, call)
    });
    moved.unwrap();
    assert_eq!([call.join().unwrap(), errno(stat_at(&stays, c"."))], [Some(libc::ESTALE), None]);
}

#[test]
fn as_root_the_mount_helper_and_the_config_file_confine_a_mount() {
    let ([whole, _], home) = (directories("from-fstab"), tempfile::tempdir().unwrap());
    run_in(&whole, "chmod 755 .; echo open >file; install -m 600 /dev/null secret");
    let (meta, key) = (HEALTHY.meta_addresses().join(","), HEALTHY.key_file());
    let helper = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/mount.stripeline");
    let script = format!(
        r#"mkdir bin sbin mnt; cp '{helper}' sbin; ln -s "$stripeline" bin/stripeline
        printf '%s\n' 'meta = ["{meta}"]' 'key = {key:?}' 'read_only = true' 'subdir = "from-fstab"' 'root-squash = true' >config
        trap 'umount -cl "$PWD/mnt" || :' EXIT
        try() {{
            sh sbin/mount.stripeline "$1" "$PWD/mnt" -o "$2,log=log,wait=0309"
            cat mnt/file; refused read-only 'touch mnt/new'; refused denied 'cat mnt/secret'
            umount -cl "$PWD/mnt"
        }}
        try {meta}:/from-fstab key={key:?},ro,root_squash,root-squash,acl,flock,user_xattr,noatime,nodiratime,_netdev
        try none config=config,rw,relatime,allow_other"#
    );
    assert_eq!(run_in(home.path(), &script), "open\nopen\n");
}

#[test]
fn a_subdirectory_that_is_none_is_refused_with_the_cause() {
    let ([whole, _], point) = (directories("wrong"), tempfile::tempdir().unwrap());
    run_in(&whole, "touch file; ln -s / link");
    for (name, cause) in [("missing", "no such file"), ("file", "not a directory"), ("link", "symbolic link")]
    {
        let mut mount = HEALTHY.command();
        assert_refused(mount.arg("mount").arg(point.path()).arg(format!("--subdir=/wrong/{name}")), 1, cause);
    }
}

#[test]
fn a_blank_subdirectory_in_the_config_file_is_refused() {
    let home = tempfile::tempdir().unwrap();
    let config = home.path().join("config");
    for blank in ["", " "] {
        fs::write(&config, format!("subdir = '{blank}'\nkey = {:?}", HEALTHY.key_file())).unwrap();
        let mut mount = HEALTHY.command();
        // There is no such mount point, so that a failure of this test leaves no mount behind.
        mount.arg("mount").arg(home.path().join("missing")).arg("--config").arg(&config);
        mount.args(["--meta", &HEALTHY.meta_addresses().join(",")]);
        assert_refused(&mut mount, 2, "`subdir` is empty");
    }
}

#[test]
fn as_root_a_squashed_root_has_only_nobodys_rights() {
    let setup = "mkdir -m 700 private; mkdir private/below; touch private/file private/below/file roots
        mkdir -m 1777 open; install -m 640 /dev/null secret; install -m 4777 /dev/null program";
    let (whole, mount) = confined("squashed", setup, "--root-squash");
    let script = r#"cat roots; echo new >open/file; echo new >>program
        for call in 'cat secret' 'touch new' 'tee roots </dev/null' 'rm -f roots' 'ls private' 'cat private/file' \
            'stat private/below' 'cat private/below/file' 'stat private/missing' '"$stripeline" setstripe new'
        do refused 'permission denied' "$call"; done
        for call in 'chown 0 open/file' 'chmod 777 roots' 'setfacl -m u:1:r roots' 'mknod open/null c 1 3' \
            'chattr +i open/file' 'setfattr -n trusted.x open/file' '"$stripeline" setstripe open --unit 64KiB'
        do refused 'not permitted' "$call"; done"#;
    run_in(&mount.join(""), script);
    assert_eq!(run_in(&whole, "stat -c %u:%g:%a open/file program"), "65534:65534:644\n0:0:777\n");
}

#[test]
fn as_root_a_squashed_root_hides_its_reads_only_of_nobodys_files() {
    let setup = "touch -d @1000 own roots; chown 65534 own";
    let (whole, mount) = confined("squashed reader", setup, "--root-squash");
    run_in(&mount.join(""), "dd if=own iflag=noatime; dd if=roots iflag=noatime");
    let is_read = |name| whole.join(name).metadata().unwrap().atime() > 1000;
    harness::wait_until("a new atime", || Ok(is_read("roots"))).unwrap();
    assert!(!is_read("own"));
}

#[test]
fn as_root_the_calls_that_only_the_kernel_judges_take_a_squashed_root_for_nobody() {
    let setup = "mkdir -m 700 private named; mkdir -m 744 listed; mkdir -m 777 open private/below; touch roots private/file
        setfacl -m u:65534:rwx named; install -m 700 /dev/null secret; mkfifo -m 600 fifo; ln -s private/file link";
    let (_, mount) = confined("judged as nobody", setup, "--root-squash --trust-clocks");
    let script = r#"python3 - <<'END'
import ctypes, os
libc = ctypes.CDLL(None, use_errno=True)
def outcomes() -> set[tuple[str, str, int]]:
    top, room, found = os.open('.', os.O_PATH), ctypes.create_string_buffer(256), set()
    calls = [('access', mode) for mode in range(8)] + [('open', os.O_PATH), ('open', os.O_DIRECTORY)]
    calls += [('chdir',), ('stat', room), ('readlink', room, 256)]
    for path in '. roots secret fifo link open named listed private private/.. private/file private/below private/no'.split():
        for name, *rest in calls:
            has_failed = getattr(libc, name)(path.encode(), *rest) < 0
            found.add((path, f'{name} {rest[0] if name in ("access", "open") else ""}', has_failed and ctypes.get_errno()))
            os.fchdir(top)
    return found
as_root = outcomes()
os.setgroups([]); os.setgid(65534); os.setuid(65534)
assert as_root == outcomes(), sorted(as_root - outcomes())
assert {('open', 'access 7', 0), ('named', 'access 7', 0), ('listed', 'access 4', 0), ('private', 'stat ', 0)} <= as_root
END"#;
    run_in(&mount.join(""), script);
}
