# Batch reads over HTTP

## Problem

An S3 client pays a signed request for each tile. A tar stream removes that, but has no length and no error channel.

## An early end must not look complete

What readers do with a cut tar:

| Cut | GNU tar | Python `tarfile`, stream mode |
|---|---|---|
| Between members | Accepts | Accepts |
| After the first block of a PAX header, or inside content | Fails | Fails |

- The gateway withholds the last member of each batch after its first block, so whenever it waits or gives up, the stream ends inside a member.
- An error member with a message was rejected: `tar -x` would create a file from it. The retry gets the cause as a status.
- nginx speaks HTTP/1.0 to its upstream by default, where a FIN means completion. The socket therefore has `SO_LINGER` 0 from the first byte to the end
  marker, which also covers SIGKILL. A deliberate abort first waits for the send queue to drain, because a reset would drop it and move the cut.
- Refusing HTTP/1.0 would be simpler, but breaks that default configuration.
- What remains, after [a later fix for kills](../bugs/gateway/killed-gateway-cuts-between-members.md): a cut at an arbitrary byte, with a reader that ignores both the transport's error and the end marker.

`python/tests/test_archive_readers.py` runs curl, GNU tar and `tarfile` over five routes.

## Lookup first

A key list is looked up whole before the response starts. That costs a second index read, mostly from the leader's entry cache. It buys a 404 for a
missing key, and batches that are limited by bytes. The first version trusted those sizes: 1,000 copies of one small key, overwritten during the stream,
made a batch of gigabytes. A batch is now canceled above 16 MiB of responses.

## Storage order

Walking segments would be the true order, but compaction moves tiles between them, so a walk misses and repeats tiles. The scan lists a range of keys
with their locations, sorts that page, and reads by key. Coverage then depends on keys alone. The cost: a flat directory of millions of random keys is
ordered only within each page of 24 MiB.

Deriving the order from the coordinates in keys needs no shard change, but fails for flat keys and for direct seals, which fill segments in key order.

## Sizes

Batches are 2 MiB, five in flight. These are first choices, not tuned: one curl stream took 20,000 warm tiles of 6 KB in 0.16 to 0.22 s on a busy machine,
which is more than a Python process takes. `archive/tar`'s header encoding is 39% of the gateway's CPU time there, and is the next thing to replace.

A batch ends between slides, so that a shuffled range is not divided. Rates on a busy machine could not show the gain (127, 102 and 86 thousand tiles a second
with it, and 111, 100 and 96 without), but the count of seeks does: see shuffled-reads.md.
