# M6. After `recover`, the old majority served beside the new one

Status: fixed

## How it showed

A majority of the old voters came back cut off from the recovered service. They listed a directory without its new names, and acknowledged a mkdir that was later gone.

## Cause

The two groups of voters have nobody in common, and the old one stopped only when it happened to hear of the new. A new leader went on after one second if the storage servers were silent.

## Fix

The storage servers decide (`meta/src/witnesses.rs`). A new era serves no names until more than half of them have its stamp on disk. The answer to every request about names waits until half of them have shown,
after it arrived, a stamp that the leader's history covers. So no lease or clock is needed, even for an old leader that never stopped, and a restore by hand is covered too.

A leader that gets no such half for 4 s resigns, and the next tenure starts the clocks of the clients' leases only once it has one. So the wait costs no lock.

## Test

`an_old_majority_answers_nothing_once_a_restored_service_has` and `a_restored_service_serves_names_once_most_servers_…`, in the tests of `node`.

## Cost

- Beside its commit or read, each request about names asks the quickest half of the servers. Requests that arrive together share that. This was not measured on a large cluster.
- Names wait while more than half of the servers that have not been removed are down.
- **Waits for an operator:** that case, if they are gone for good; and a restore with half of the servers gone. `status` names them and says to remove some.
- The two halves may share just one server. If that one's disk also goes back, or an operator removes servers that still run, both sides can serve.
- One new table and one new command.
