# shellcheck shell=bash
# What build-deb and build-rpm share: reads their arguments, builds if need be, and lays out the files of a package.
#
# The caller sets `staged`, the layout's place in the scratch directory `work`, and `libdir`, the distribution's place
# for libraries. This sets `work`, `root`, `out` and `version`.
# shellcheck disable=SC2034,SC2154
set -euo pipefail
umask 022
repository=$(realpath "$(dirname "$0")/..")

case $# in
0)
    (cd "$repository" && cargo build --profile dist --locked)
    built=$(cd "$repository" && realpath "${CARGO_TARGET_DIR:-target}/dist")
    out=$built
    ;;
2) built=$(realpath "$1") out=$(realpath "$2") ;;
*) echo "usage: $0 [BUILT OUT]" >&2 && exit 2 ;;
esac

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/$staged

# put DIRECTORY MODE FILE..
put() { install -D -t "$root/$1" -m "$2" "${@:3}"; }

cd "$repository"
put usr/bin 755 --strip "$built/stripeline"
put "$libdir" 644 --strip "$built/libstripeline.so"
put usr/lib/stripeline 644 --strip "$built/libstripeline_preload.so"
put "$libdir/pkgconfig" 644 crates/capi/stripeline.pc
sed -i "/^libdir=/s|lib$|${libdir#usr/}|" "$root/$libdir/pkgconfig/stripeline.pc"
put usr/include 644 crates/capi/include/stripeline.h
put usr/sbin 755 packaging/{mount.stripeline,stripeline-copy}
put usr/lib/systemd/system 644 packaging/systemd/*
put usr/lib/sysctl.d 644 packaging/60-stripeline.conf
put etc/stripeline 644 packaging/stripeline.toml
put usr/share/doc/stripeline 644 ./*.md LICENSE
put usr/share/doc/stripeline/docs 644 docs/*.*
put usr/share/doc/stripeline/packaging 644 packaging/alerts.yml
"$root/usr/bin/stripeline" manuals "$root/usr/share"
gzip -9n "$root"/usr/share/man/man1/*
version=$("$root/usr/bin/stripeline" --version | cut -d' ' -f2)
