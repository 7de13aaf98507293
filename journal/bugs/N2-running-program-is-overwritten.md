# N2. Another node could overwrite a running program

Status: fixed

## How it showed

A program that ran on one node died of `SIGBUS` when another node opened its file with `O_TRUNC`. `ETXTBSY` held on one node only.

## Fix

An open for `exec` also takes a hold that the service refuses while the file has a live writer, and that refuses writers and truncates (`meta/src/namespace/programs.rs`). A lapse ends it, and its client takes it again when it returns.
The mount's own table of uses is deleted.

The first design asked every holder of the file whether it was writing, because the service did not know. Fencing has since made it commit each writer, which needs no question and no wait for a dead reader.

## Test

`gate.rs`: `as_root_a_running_program_cannot_be_written_…`. `service/lapses.rs`: `a_lapse_ends_a_running_programs_claim_…`.

## Cost

One more commit for a node's first `exec` of a file, beside its open. Closes are reported late, so a refusal takes 2 s, and running a file just after another node has written it can wait for 0.1 s.
