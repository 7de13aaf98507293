# E2. A daemon that started before its disk was mounted wrote into that disk

Status: fixed

## How it showed

Three of twelve servers started on empty mount points after a power cut. Once their disks were mounted, up to half of the old files gave `EIO`.

## Cause

A directory was locked through a handle, but its files were opened, listed, renamed and removed by path. So were the folders in it.

## Fix

Every call is relative to the handle (`host/src/real.rs`). The store, the voter and the backups get their folders from the node, which opens each once, relative to
its own handle, and holds it until it stops (`node/src/folders.rs`). Once a second the node compares its paths with its handles. If a path leads to another
directory that has files, it exits, so that the restart finds the real disk.

## Test

`a_directory_that_takes_the_path_of_an_open_one_is_never_touched` in `host/src/real.rs`, and
`a_server_whose_disk_comes_late_leaves_it_untouched_and_stops_so_that_a_restart_finds_it` in `node/tests/service/folders.rs`. The first fails if files are opened by path, and the second if paths are not compared.

## Cost

A few `stat` calls a second. A daemon without a supervisor must be started again by hand after a late mount. A folder's disk cannot be unmounted while its node runs.
