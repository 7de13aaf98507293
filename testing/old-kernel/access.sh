#!/bin/sh
# ACLs across the guest's mounts /a and /b, and the read-only, root-squashed mount of /project on /confined.
as_user() { setpriv --reuid 1000 --regid 1000 --groups 2000 "$@"; }
refused() { if "$@" 2>/dev/null; then echo "WRONG: $* succeeded" && exit 1; fi; }

cd /b/project || exit 1
chmod 755 .
setfacl -m d:g:2000:rwx /a/project
umask 077
mkdir /a/project/below
touch /a/project/below/file
mkfifo /a/project/fifo
[ "$(stat -c %a below below/file fifo | xargs)" = "775 664 664" ] || exit 1

# The kernel never looks a working directory up again.
cd below || exit 1
for name in file .; do
    as_user tee file </dev/null
    setfacl -n -m g:2000:0 "/a/project/below/$name"
    refused as_user dash -c 'test -r file'
    getfacl -n "$name" | grep -q '^group:2000:---'
    setfacl -n -m g:2000:rwx "/a/project/below/$name"
done

shows_acl() { checks .; }
shows_acl || exit 1
setfacl -b /a/project/below
refused shows_acl
setfacl -m g:2000:rwx /a/project/below
shows_acl || exit 1

chattr +i /a/project/below
refused dash -c 'test -w .'
dash -c 'test -w ./file' || exit 1
chattr -i /a/project/below

cat /confined/below/file
refused as_user touch /confined/below/new
exec 3</confined/below/file
chmod 770 .
refused cat /confined/below/file
refused dash -c 'test -x /confined/below'
refused dash -c 'cd /confined/below'
[ "$(readlink /proc/self/fd/3)" = /confined/below/file ] || exit 1
as_user cat /confined/below/file
refused grep -E 'F_SETLEASE|no loop' /confined.log
grep -q '^stripeline:/project /confined .* ro,' /proc/mounts
