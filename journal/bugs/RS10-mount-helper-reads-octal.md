# RS10. The mount helper fails on `wait=08`, and mounts all the same

Status: fixed

Seen once in independent testing, by a model, and confirmed by reading the code at e7a6d55.

## How it showed

`mount -o wait=08` exited with 2, and the mount appeared afterwards.

## Cause

The shell's arithmetic took the number for octal, and ended the script after it had started the daemon.

## Fix

The helper drops leading zeros.

## Test

`as_root_the_mount_helper_and_the_config_file_confine_a_mount`, in `cli/tests/cluster/mounted/confinement.rs`, gives `wait=0309`.

## Cost

None.
