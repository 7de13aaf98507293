//! A mount that an ordinary user has made. It has no loop device, and may not trace this process, as under Yama.

use std::fs::{self, File, Permissions};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, PermissionsExt, chown};
use std::path::Path;
use std::process::Stdio;
use std::thread;

use harness::{Cluster, wait_until};

use super::appends::torn_lines;
use super::{launch_for_users, open, shell, succeed, syscalls};
use crate::fixture::{BINARY, Running};

/// `fusermount3` needs a user who has a name.
const NOBODY: u32 = 65_534;

/// Runs `work` as that user, with the user's mount and one of root's. Both are of one directory that anybody may write.
fn on_own_mount(work: impl FnOnce(&Path, &Path) + Send) {
    let (cluster, home) = (launch_for_users(), tempfile::tempdir().unwrap());
    let there = cluster.mount_points()[1].join("shared");
    fs::create_dir(&there).unwrap();
    fs::set_permissions(&there, Permissions::from_mode(0o777)).unwrap();
    let in_own_namespace = || {
        syscalls::leave_mount_namespace().unwrap();
        let _mount = mount_as_user(&cluster, home.path());
        syscalls::as_user_in(NOBODY, &[], || work(&home.path().join("mount/shared"), &there));
    };
    thread::scope(|scope| scope.spawn(in_own_namespace).join().unwrap());
}

/// The machine's `/dev/fuse` may be root's alone, and so may the path to the binary. This namespace gets its own.
/// It lets go of other tests' mounts, which could not end otherwise.
fn mount_as_user(cluster: &Cluster, home: &Path) -> Running {
    let prepare = r#"mount --make-rslave /
        for other in $(awk '$3 ~ /stripeline/ { print $2 }' /proc/self/mounts | grep -vF "$3"); do umount -cl "$other" || :; done
        mount -t tmpfs -o mode=755 home "$1"; cd "$1"; mkdir mount; touch binary; cp "$4" key
        mknod -m 666 fuse c 10 229; mount --bind fuse /dev/fuse; mount --bind "$2" binary"#;
    succeed(&mut shell(prepare, &[home, Path::new(BINARY), cluster.dir(), &cluster.key_file()]));
    ["mount", "key"].into_iter().for_each(|name| chown(home.join(name), Some(NOBODY), None).unwrap());
    let script = format!(
        "exec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups ./binary mount --buffered mount"
    );
    let mut command = shell(&script, &[]);
    command.current_dir(home).env_remove("STRIPELINE_CONFIG").env("HOME", home);
    command
        .env("STRIPELINE_META", cluster.meta_addresses().join(","))
        .env("STRIPELINE_KEY", home.join("key"));
    let mount = Running::logging_to(command.stdout(Stdio::null()), &home.join("log"));
    let is_mounted = || syscalls::as_user_in(NOBODY, &[], || home.join("mount/shared").exists());
    wait_until("a user's mount to be made", || Ok(is_mounted()))
        .unwrap_or_else(|error| panic!("{error}: {:?}", fs::read_to_string(home.join("log"))));
    mount
}

#[test]
fn as_root_a_users_own_mount_loses_no_bytes_to_a_rollback_an_append_or_a_buffer() {
    on_own_mount(|here, there| {
        let [here, there] = [here, there].map(|directory| directory.join("file"));
        let mut file = open(&here);
        file.write_all(b"aa").unwrap();
        // A `stat` elsewhere does not see into a buffer.
        assert_eq!(fs::metadata(&there).unwrap().len(), 2);

        // A later open would give the kernel a fresh size.
        let mut appender = File::options().append(true).open(&here).unwrap();
        open(&there).write_all_at(b"BB", 2).unwrap();
        syscalls::write_asynchronously_from_nowhere(&file, 1000).unwrap();
        appender.write_all(b"c").unwrap();
        assert_eq!(fs::read(&there).unwrap(), b"aaBBc");

        open(&there).write_all_at(b"DD", 5).unwrap();
        file.set_len(5).unwrap();
        assert_eq!(fs::read(&there).unwrap(), b"aaBBc");
        assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 5);
        File::create(&here).unwrap();
        assert_eq!(torn_lines([&here, &there]), 0);
    });
}

/// Such a mount may open no handle, so it reaches the directory by a path, which must follow renames.
#[test]
fn as_root_flock_on_a_directory_of_a_users_own_mount_holds_across_nodes() {
    on_own_mount(|here, there| {
        fs::create_dir_all(here.join("old/locked")).unwrap();
        fs::rename(here.join("old"), here.join("new")).unwrap();
        fs::rename(there.join("new"), there.join("last")).unwrap();
        super::directory_locks::assert_locks_exclude(&here.join("last/locked"), &there.join("last/locked"));
    });
}
