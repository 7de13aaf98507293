# L8. SEMANTICS.md offered three failure domains, and `format` refused them

Status: fixed

## How it showed

`format` on six servers in three racks said that it needs four failure domains. SEMANTICS.md had a row for three.

## Cause

The row was older than the rule that a cluster has at least four voters, in distinct domains. With three, one old disk could lose a change to names.

## Fix

The document was wrong, and now says that one to three domains are refused.

## Test

`the_documents_offer_no_cluster_that_format_refuses`.

## Cost

None.
