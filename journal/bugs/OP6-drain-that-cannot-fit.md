# OP6. A drain that could not fit was accepted, and could not be undone

Status: fixed

## Who found it

Independent testing of the operator's tools, by a model, at e16078b.

## How it showed

With one large disk among five, or two drains at once, the other servers filled to 94% and the drain never ended. The trash was emptied. After `--cancel` the groups still awaited healing.

## Cause

The check compared the leaver's bytes with the sum of all free space. A seat that a drain had begun to move never went back.

## Fix

The check plans all drains, one request at a time, and judges each server that would get seats. A drain's move starts only if its target still has room. A drained seat is noted as owed to its server, so a cancel gives it back as after an outage.

## Test

Both tests of `node/tests/service/drains.rs`.

## Cost

Seats' sizes are estimates, so a drain that would only just fit may be refused. A drain whose room is taken later waits, and does not say why.
