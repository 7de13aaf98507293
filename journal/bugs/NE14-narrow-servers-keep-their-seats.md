# NE14. Servers whose ports lost large packets kept their seats

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

With a wrong MTU on two servers, writes gave `EIO` while health was ok.

## Cause

Heartbeats are small.

## Fix

That of [NE4](NE4-firewalled-servers-keep-their-seats.md), whose probes fill a jumbo frame.

## Test

`servers_whose_ports_lose_large_packets_are_replaced`, in `node/tests/service/networks.rs`.

## Cost

That of NE4.
