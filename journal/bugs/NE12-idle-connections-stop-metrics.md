# NE12. Idle connections stopped a daemon's metrics

Status: fixed

Found by independent testing of networks and clocks, by a model, at e16078b.

## How it showed

After 96 silent connections to `--http`, a scrape got nothing in 20 s.

## Cause

There were 32 slots, each held for 15 s, and newcomers queued.

## Fix

The port uses the table that bounds handshakes on the main port: the machine with the most connections loses its oldest.

## Test

`idle_connections_do_not_keep_a_scraper_waiting_for_their_end`.

## Cost

Over 32 requests at once from one machine push one another out.
