//! `stripeline trash` and `chattr +i`, as people type them.

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use harness::Cluster;

use super::{launch_for_users, on_both, shell, succeed};
use crate::fixture::BINARY;

static CLUSTER: LazyLock<Cluster> = LazyLock::new(launch_for_users);

/// The binary runs from a descriptor, because other users may be unable to reach its path.
const PRELUDE: &str = r#"
    exec 9<"$1"; cd "$2"; other=$3; set -x
    trash() { /proc/self/fd/9 trash "$@"; }
    as() { user=$1; shift; setpriv --reuid $user --regid $user --clear-groups "$@"; }
    refused() { words=$1; shift; if said=$("$@" 2>&1); then exit 1; fi; echo "$said" | grep "$words"; }
"#;

/// Runs a script in a new directory. `$other` is that directory on another mount.
fn run(name: &str, script: &str) {
    let [here, there] = on_both(&CLUSTER, name);
    fs::create_dir(&here).unwrap();
    succeed(shell(&[PRELUDE, script].concat(), &[Path::new(BINARY), &here, &there]).env("LC_ALL", "C"));
}

#[test]
fn a_removed_tree_comes_back_whole_on_every_mount() {
    run(
        "tree",
        r#"
        describe() (cd "$1"; find . -printf '%p %y %m %U %G %n %l\n' | sort; getfattr -dR -m - . | sort; cat run/a/b/data | cksum)
        mkdir -p run/a/b run/empty; head -c 300000 /dev/urandom >run/a/b/data; ln -s a/b run/link; mkfifo run/pipe
        (cd run/a; touch $(seq 60) "$(printf 'two\nlines\351')")
        setfattr -n user.step -v 7 run/a run/a/b/data; chown -Rh 61001:61100 run; chmod 2750 run/a; chmod 555 run/a/b
        setfacl -m u:61002:rx,d:g:61100:r run/a; setfacl -m u:61002:r run/a/b/data
        before=$(describe "$other")
        trash set run --keep 1d
        exec 3<run/a 4<run/a/b/data
        rm -rf run; test ! -e "$other/run"; test -z "$(ls -A)"; test "$(stat -Lc %h /proc/self/fd/4)" = 0
        trash list . | grep -F 'run/a/two\x0alines\xe9'
        trash restore run/a/b/data; test "$(ls run)" = a
        as 61001 /proc/self/fd/9 trash restore run/
        test "$(describe .)" = "$before"; test "$(describe "$other")" = "$before"
        touch run/a/new; ln run/a/b/data run/second; rm run/a/new; trash restore run/a/new
        "#,
    );
}

#[test]
fn a_user_picks_among_versions_and_nothing_is_overwritten_or_taken_from_others() {
    run(
        "versions",
        r#"
        ann="as 61001 /proc/self/fd/9 trash"; bob="as 61002 /proc/self/fd/9 trash"
        chmod 1777 .; mkdir roots; trash set . --keep 24h
        as 61001 sh -ec 'for step in 1 2 3; do echo $step >new; mv new last; done; ln -s roots planted'
        refused 'only the owner' $bob set . --off
        refused 'nothing of yours' $bob restore last --to bobs
        refused 'overwrites nothing' $ann restore last
        refused 'permission denied' $ann restore last --to roots
        refused 'symbolic link' trash restore last --to planted/last
        refused 'outside the mount' trash restore last --to "$other/copy"
        oldest=$($ann list last | awk 'NR == 2 { print $4 }')
        $ann restore last --to second; $ann restore last --version $oldest --to first
        test "$(cat first second last | xargs)" = '1 2 3'
        rm first; $bob empty . | grep 'deleted 0'; $ann empty . | grep 'deleted 1'
        trash set . --off; rm second; refused 'keeps no deleted files' trash restore second
        "#,
    );
}

#[test]
fn as_root_no_command_follows_another_users_link() {
    run(
        "links",
        r#"
        chmod 1777 .; mkdir -p anns/below; touch anns/f; ln -s anns roots; as 61003 ln -s anns planted
        for command in 'quota set --files 9 --dir planted' 'quota set --files 9 --dir planted/below/' \
            'setstripe --disjoint planted' 'setstripe planted/new' 'migrate --code 2+2 planted' 'getstripe planted/f' \
            'usage planted' 'trash set --keep 1h planted' 'keygen planted/key'; do
            refused "another user's symbolic link" /proc/self/fd/9 $command
        done
        test "$(ls anns | xargs)" = 'below f'
        /proc/self/fd/9 setstripe roots/new; /proc/self/fd/9 getstripe "/proc/$$/cwd/roots/new"
        as 61001 /proc/self/fd/9 getstripe planted/new
        "#,
    );
}

#[test]
fn as_root_a_restore_puts_nothing_where_it_is_less_private() {
    run(
        "strangers",
        r#"
        chmod 1777 .; trash set . --keep 1d; umask 22
        as 61001 sh -ec 'mkdir -m 700 ann; mkdir ann/run; touch ann/run/f; rm -r ann'
        for successor in '61003 mkdir -m 700 ann' '61001 mkdir ann' '61001 mkdir -p ann/run'; do
            as $successor; refused 'has been replaced' trash restore ann/run/f; mv ann "$(mktemp -up .)"
        done
        as 61001 mkdir -m 700 ann; trash restore ann/run/f
        "#,
    );
}

#[test]
fn as_root_a_restore_gives_no_replaced_version_for_the_newest() {
    run(
        "replaced",
        r#"
        ann="as 61001 /proc/self/fd/9 trash"; chmod 777 .; trash set . --keep 1d
        as 61001 sh -ec 'mkdir -m 777 run; echo old | tee run/edited run/linked; echo new >master; ln -f master run/linked'
        as 61002 sed -i s/old/new/ run/edited; rm -r run
        refused 'run/linked: .*newer' $ann restore run; test -z "$(ls run)"
        refused newer $ann restore run/edited
        as 61002 /proc/self/fd/9 trash restore run/edited; test "$(cat run/edited)" = new
        $ann restore run/linked --version "$($ann list run/linked | awk 'NR == 2 { print $4 }')"
        "#,
    );
}

#[test]
fn as_root_a_restore_names_what_it_leaves_behind() {
    run(
        "left",
        r#"
        ann="as 61001 /proc/self/fd/9 trash"; chmod 777 .; trash set . --keep 1d; umask 0
        as 61001 mkdir run mixed; as 61002 mkdir run/out; as 61001 touch run/out/last; as 61002 touch mixed/bobs
        rm -r run mixed
        refused 'run/out/last: .*--to' $ann restore run; $ann restore run/out/last --to run
        refused 'mixed: .*1 entry' $ann restore mixed
        "#,
    );
}

#[test]
fn a_restore_does_not_pass_over_a_tree_whose_directory_was_made_again() {
    run(
        "again",
        r#"
        trash set . --keep 1d; mkdir run; touch run/data; rm -r run; mkdir run; touch run/lock; rm run/lock
        refused 'run: .*--to' trash restore run
        trash restore run --to earlier; test -e earlier/data
        "#,
    );
}

#[test]
fn a_restore_says_that_a_tree_has_lost_files() {
    run(
        "gaps",
        r#"
        mkdir -p run/kept; touch run/first run/kept/second; trash set . --keep 1s; rm run/first; trash set . --keep 0
        trash set run/kept --keep 1d; rm -r run
        timeout 600 sh -c 'while /proc/self/fd/9 trash list run | grep first; do sleep 0.2; done'
        refused 'gone for good.*first' trash restore run; test -e run/kept/second
        "#,
    );
}

#[test]
fn as_root_a_read_only_bind_mount_changes_no_trash_and_no_quota() {
    run(
        "bound",
        r#"
        mkdir d view; trash set d --keep 1d; touch d/f; rm d/f
        for command in 'trash empty view' 'trash restore view/f' 'trash set view --off' 'quota set --dir view --files 1'; do
            refused 'ead-only' unshare -m sh -ec "mount -o bind,ro d view; /proc/self/fd/9 $command"
        done
        unshare -m sh -ec 'mount -o bind,ro d view; /proc/self/fd/9 trash list view' | grep view/f
        "#,
    );
}

#[test]
fn the_trash_is_outside_quotas_and_a_restore_is_within_them() {
    run(
        "quotas",
        r#"
        mkdir d; trash set . --keep 1d; /proc/self/fd/9 quota set --dir d --files 2
        mkfifo d/1 d/2; rm d/1; mkfifo d/3
        refused quota trash restore d/1
        rm -r d; refused quota trash restore d; test "$(ls d | xargs)" = '1 2'
        "#,
    );
}

#[test]
fn what_root_makes_immutable_cannot_be_changed_on_any_mount() {
    run(
        "immutable",
        r#"
        mkdir d; echo kept | tee f g d/inner; chown 61001 f; setfattr -n user.a -v 1 f
        exec 3>>"$other/f"; refused 'Text file busy' chattr +i f; exec 3<"$other/f"
        refused 'not permitted' as 61001 chattr +i f
        refused 'not supported' chattr +a f
        timeout 60 sh -c 'until chattr +i f d; do :; done'
        here=$PWD; cd "$other"; lsattr f | grep '^----i---'
        for change in 'echo x >>f' 'echo x >f' 'truncate -s 1 f' 'rm -f f' 'mv f h' 'mv -f g f' 'ln f h' 'chmod 600 f' \
            'chown 0 f' 'touch f' 'setfattr -n user.b f' 'setfattr -x user.a f' \
            'touch d/new' 'mkdir d/new' 'rm d/inner' 'mv d/inner h' 'mv g d' 'mv d h' 'chmod 700 d'; do
            refused 'not permitted' sh -c "$change"
        done
        echo more >>d/inner; test "$(cat f)" = kept
        chattr -i f d; cd "$here"; echo x >>f; rm -r f d
        "#,
    );
}

#[test]
fn as_root_access_knows_what_is_immutable_and_statx_claims_nothing() {
    run(
        "access",
        r#"
        chmod 755 .; mkdir -m 777 d d/below; mkdir -m 700 private; install -m 666 /dev/null f; cp -p f d/inner
        ln -s "$other/d" d/back; ln -s /proc/self/cwd d/working; ln -s /dev/null d/out
        ln -s /proc/$$/root d/roots
        cd "$other/d"; stat . . >/dev/null
        timeout 60 sh -c 'until chattr +i "$0/f" "$0/d"; do :; done' "$2"
        python3 - "$other" <<'END'
import ctypes, errno, os, struct, sys
libc = ctypes.CDLL(None, use_errno=True)
def outcome(result: int) -> int:
    return result and ctypes.get_errno()
top, pin = os.open('..', os.O_PATH), os.open('.', os.O_PATH)
immutable = ['.', '../f', '../d/', 'below/..', 'back', 'working', f'/proc/self/fd/{pin}', sys.argv[1] + '/d']
wanted = dict.fromkeys(immutable, errno.EPERM) | dict.fromkeys(['inner', 'below', 'back/inner', 'out'], 0)
for user in 0, 61001:
    os.setresuid(user, user, 0)
    wanted |= {'missing': errno.ENOENT, '../private/../d': errno.EACCES if user else errno.EPERM}
    wanted['roots/missing'] = errno.EACCES if user else errno.ENOENT
    found = {path: outcome(libc.access(path.encode(), os.W_OK)) for path in wanted}
    assert found == wanted, found
    assert all(os.access(path, os.R_OK) for path in immutable)
    assert not os.access('d', os.W_OK, dir_fd=top, effective_ids=True)
    assert os.access('d/back', os.W_OK, dir_fd=top, follow_symlinks=False)
STATX_ATTR_IMMUTABLE, ATTRIBUTES_MASK_AT = 0x10, 56
shown = ctypes.create_string_buffer(256)
assert libc.statx(top, b'f', 0, 0xfff, shown) == 0
assert not struct.unpack_from('Q', shown, ATTRIBUTES_MASK_AT)[0] & STATX_ATTR_IMMUTABLE
END
        "#,
    );
}

/// It takes the shell's own `test`, because the program would first look the name up with a `stat`.
#[test]
fn as_root_access_answers_through_an_overlay_on_an_immutable_directory() {
    run(
        "overlay",
        r#"
        mkdir low scratch; touch low/f; chattr +i low
        unshare -m sh -ec '
            mount -t tmpfs none scratch; mkdir scratch/upper scratch/work scratch/merged
            mount -t overlay none -o lowerdir=low,upperdir=scratch/upper,workdir=scratch/work scratch/merged
            timeout -s KILL 100 sh -c "test -w scratch/merged/f"'
        "#,
    );
}

/// K12. No step on this overlay is cached, because its lower layer must be asked each time.
#[test]
fn as_root_access_heeds_an_immutable_directory_by_any_path() {
    run(
        "detours",
        r#"
        mkdir -p pinned/free low scratch; chattr +i pinned; ln -s "$PWD" low/back
        unshare -m sh -ecx '
            mount -t tmpfs none scratch; mkdir scratch/upper scratch/work scratch/merged
            mount -t overlay none -o lowerdir=low,upperdir=scratch/upper,workdir=scratch/work scratch/merged
            for way in scratch/merged/back "/proc/self/../..$PWD" "/proc/thread-self/../../../..$PWD" /proc/self/fd/../cwd; do
                test ! -w "$way/pinned"; test -w "$way/pinned/free"
            done'
        "#,
    );
}

#[test]
fn as_root_access_reveals_nothing_that_the_callers_mounts_hide() {
    run(
        "hidden",
        r#"
        mkdir pinned covered; touch covered/f; ln -s "/proc/self/../..$PWD/covered" pinned/out; chattr +i pinned
        unshare -m sh -ec '
            mount -t tmpfs none covered; mkdir -p covered/f/below
            test -w pinned/out/f/below'
        "#,
    );
}
