# Feature levels

## Problem

The first release could only be installed by stopping all nodes: in deployment.md, three old nodes exit on an
unknown log entry. Worse, that release takes an unknown journal record for corruption and wipes its SSD. So one
old binary that starts on new data destroys a copy, and a fleet-wide rollback destroys all of them. The released
binary cannot be changed, so every safeguard has to use a check that it already has.

## Where nodes report their level

| Option | Verdict |
|---|---|
| A field of each node in the map, from heartbeats; finalize checks the map | Rejected. An old leader drops the field when it rewrites a record, and an old replica stores the record without it, so replicas of one map version differ. A report is also stale at once: a node that is stopped and rolled back is still up and upgraded for 3 s. |
| The leader's heartbeat sessions | Rejected: stale in the same way. |
| Ask every node when finalizing; status asks too | Chosen. Nothing is stored before the level rises. The cost: status has no version for a node that does not answer. |

## How the old binary is stopped

Before its journal and its capacity disks, it opens the counters, the index and the identity file. A format other
than 1 in the identity is a plain error, not a cause for a wipe. So that format is the pinned level.

Pinning when a node receives the new map is too late: the node can be killed and rolled back between the commit
and that write, while its peers already send new entries. The pin therefore precedes the commit, on every node, and
the commit requires the same incarnations, which excludes a node that was wiped or added in between. A first round
that only asks keeps a premature `finalize` from pinning anything.

A node that fails between the two rounds leaves others pinned at level 1. An unpin was considered and left out: a
delayed unpin can overtake a later attempt's pin, so attempts would need an order that survives leader changes. The
error says so, and the remedy is to finalize again.

Two paths bypass the pin. An empty old binary is refused at the join, inside the commit lock. An old copy of an SSD
with the old binary is not counted as up, and cannot install a map or apply an entry, since both carry the level as
their format. With the new binary it pins the level before it installs the map.

## Formats

- A log operation has a length at level 2: 1 byte up to 127 bytes, 2 up to 16 KiB. Skipping unknown kinds or fields
  was rejected, because replicas would diverge. The length only lets a later level append fields to a kind.
- Stored records already start with a version byte each, and none had to change, so they stay at 1.
- The handshake stays at version 1, since the old acceptor closes on any other. The new acceptor answers a later
  dialer with its own version, so the next change of the protocol can be negotiated.
- Pebble was opened with `FormatNewest`, which raises the store's format at open. Any update of the library would
  have prevented a rollback without a change of our code.
- The golden files of level 1 and the archive with a split were written by the first release's code, not by the
  code that they check.

## Measurements

`test/upgrade --nodes 8` on RAM-backed disks of one busy 32-core machine, closed loop, with 16 kinds of fault before and
after the finalization. Requests to the gateway of the restarting node are left out. No run had a violation.

| Code | Seed, duration | Upgrades and rollbacks | Requests during them | Failed | Longest stall |
|---|---|---|---|---|---|
| Before the check of delayed writes | 2, 6 min | 78 | 148,118 | 0 | 0.25 s |
| With its first version | 3, 5 min | 68 | 121,387 | 0 | 0.30 s |
| A late write waits to be superseded | 3, 4 min | 60 | 129,841 | 0 | 0.20 s |

With the first version of that check, one of three short runs (30 restarts each) refused one put of a contended key with
503 during a restart, and the 5 min run refused four writes under other faults. A write that waits over 100 ms while its
key changes cannot always be told from an abandoned one (abandoned-writes.md). The wait makes this rarer, but not impossible.

## Wrong guesses

The request to set a damaged SSD aside first reused the marker file `wipe-requested`. After a rollback, the first release
would have erased exactly the state that was to be kept. It has its own name now.

The first test required that the old binary leaves a finalized node's files unchanged, apart from the index. It also
rewrites `recent-counters`, because opening the index counts as a write. That file holds only byte counts.
