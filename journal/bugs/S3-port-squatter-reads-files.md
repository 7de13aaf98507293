# S3. Whoever took a stopped server's port read what others wrote

Status: fixed

## How it showed

A plain user listened on a stopped server's port, and relayed each connection to a live server. Writers sent that user their fragments in the clear.

## Cause

The handshake proves the cluster, not the server, and file data is by default authenticated but not encrypted.

## Fix

A caller's hello carries a digest of both ends' addresses and ports, as it sees them. If the server sees others, something relays the connection, and both ends encrypt file
data on it (`transport/src/handshake.rs`). A wrong server then refuses the request, as before, and the relay has learnt nothing.

Naming the wanted server in the handshake would have left a relay to the right server at its new address, and naming the address would have left a stale name. No relay
can make both ends see one route, short of forging packets, which is listening on the network. Nothing is refused, so address translation still works.

## Test

`whoever_takes_a_port_and_relays_its_callers_reads_no_bulk`, and `wiretap.rs` for a mount and a preloaded program. Both used to demand that a relay sees file data. What a listener on
the network sees is now tested on simulated machines, in `bad_peers.rs`.

## Cost

The hello is 16 bytes longer. Behind address translation, file data is encrypted, which adds about a tenth to a checkpoint's processor time.
