# RS11. A squashed root can use `O_NOATIME` on others' files

Status: fixed

Seen once in independent testing, by a model, and confirmed by reading the code at e7a6d55.

## How it showed

On a `--root-squash` mount, root read another user's file and left its `atime` alone, which `nobody` cannot do.

## Cause

Only the kernel judges that flag, and it takes the caller for root.

## Fix

The mount ignores the flag unless `nobody` owns the file. It does not refuse the open, because a program that runs as root does not expect that.

## Test

`as_root_a_squashed_root_hides_its_reads_only_of_nobodys_files`, in `cli/tests/cluster/mounted/confinement.rs`.

## Cost

Such an open looks at the file's owner. Not measured.
