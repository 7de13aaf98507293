#!/bin/sh
# What `run` does inside the guest. It succeeds only if every check does.
failed=0

# start NAME [FLAG...] mounts on /NAME, and leaves the daemon's process id in $daemon.
start() {
    name=$1
    shift
    mkdir "/$name"
    stripeline mount "/$name" "$@" 2>"/$name.log" &
    daemon=$!
    until grep -q 'mounted on' "/$name.log"; do
        [ -e "/proc/$daemon/exe" ] || { cat "/$name.log" && exit 1; }
        sleep 1
    done
}

start a
first=$daemon
start b
checks /a /b "$first" || failed=1

for call in syncfs sync; do
    start "$call" --buffered
    checks "/$call" /b "$daemon" "$call" || failed=1
    umount -l "/$call"
done

for call in stream-syncfs stream-sync; do
    start "$call"
    checks "/$call" /b "$daemon" "$call" || failed=1
    umount -l "/$call"
done

start loss --buffered --deadline 3s
checks /loss /b "$daemon" loss || failed=1
# The loop device is dirty after a loss, which must not keep the daemon from ending.
umount /loss && wait "$daemon" && echo "ok unmount_after_a_loss" || failed=1

mkdir /a/project
start confined --subdir /project --read-only --root-squash
dash -e /access.sh && echo "ok access" || failed=1
umount -l /confined

mkdir /auto
automount /auto dash /sbin/mount.stripeline stripeline /auto -o x-systemd.automount,wait=60,log=/auto.log &&
    echo "ok automount" || failed=1

[ $failed = 0 ] || tail -n 20 /*.log
exit $failed
