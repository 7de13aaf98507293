# M1. A voter with an old disk counted before it had caught up

Status: fixed

## How it showed

A minority of the voters was cut off while names changed. The others went down, and two of them came back with old disks. An fsynced rename, mkdir and chmod were undone.

## Cause

A restarted voter answered ballots, appends and musters at once. The only defence was the even number of voters, which outvotes one old disk.

## Fix

A restarted voter is unproven until it has a leader's log, or is elected (`consensus/src/proof.rs`). An election needs a set of votes that outvotes two old disks, and an
unproven voter follows only a leader that has polled such a set since the restart.

The first idea was for the unproven voter to poll the others before each ballot. A poll promises nothing, so a leader could still finish a commit with acknowledgements that
had been forgotten. The real votes are therefore counted, by the candidate. For the like reason a bare majority is asked twice: the model loses an entry without that, once in a million walks.

## Test

`old_disks.rs` in the tests of `consensus`; `voters.rs` in those of `node`, for the wait and for `give-up`; `two_old_disks_lose_no_name_…` in the simulator, which the sabotage
`TrustRestartedVoters` fails. Drawn seeds now roll back one voter or two. `testing/model/check voters-` has two old disks throughout. The second round of a bare majority is checked only there.

## Cost

- When all voters restart and one is missing, the first election comes after 3 s at the earliest.
- **Waits for an operator:** only a bare majority is up, and two or more of it have restarted without catching up. After a power cut that is three of eight voters missing,
  two of six, or one of four. `status` names them, and `server give-up --force` goes on, safe against one old disk as before.
- A restarted voter costs its leader one poll. An election by a bare majority takes one more round trip.
- The voters' replies, `NodeReport` and `Question` have changed.
