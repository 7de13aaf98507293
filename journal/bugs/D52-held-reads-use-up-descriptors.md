# D52. One user's reads at the gate can use up its descriptors

Status: fixed

## How it showed

By reading the code. Each read that waits at the read gate takes a descriptor until it is decided, which can last until the deadline even if its caller has been killed. With none left, the kernel refuses
every user's reads with `EPERM`.

## Cause

Nothing bounded the reads that one user had waiting.

## Fix

One user's may take a quarter of the mount's limit on descriptors. Further ones fail with `EIO`.

## Test

`as_root_one_users_held_reads_take_only_a_quarter_of_the_gates_descriptors`, in `cli/tests/cluster/mounted/gate.rs`.

## Cost

None below that bound, which is 131,072 reads under systemd's usual limit.
