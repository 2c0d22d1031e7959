# Joining machines, and watching a cluster

## Join tokens

A node needs a certificate before it can talk to another node, so the cluster cannot hand out the
first ones. These options were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| One token with the CA key; each machine signs its own certificate | One leaked token can impersonate every node, for 20 years |
| An enrollment endpoint on the nodes | The CA key is on the nodes, a port accepts callers without a certificate, and the founders still need another path |
| One token for each machine, with its key pair, issued offline | Chosen: no new protocol, and founding, adding and renewing are the same command. The private key travels in the token. |

A dialing node needs both a certificate and the node secret. There is no revocation list: rotating the
secret locks a machine out and changes nothing for clients, whereas a new CA would touch every client.

## Cluster metrics

A status collection calls every node. As part of each node's metrics, that would be 360,000 calls for
each scrape interval at 600 nodes. Exporting them from the control leader alone loses them when they
matter most. They have a path of their own, which is scraped from three nodes.

The page's history has the same cost, so only the five members of the control group sample it.

Request counts are one atomic add for each S3 request and each shard request. There is no latency
histogram, which would need two clock reads for each request.

## Safe to stop

An exact answer from today's placement would admit a whole rack, but a stripe that is sealed between
the check and the stop is not covered by it. `check-stop` instead assumes that some data depends on all
listed nodes, which admits two at a time. At 5 minutes for each step, 600 nodes take 25 hours.

The first screenshot of the page, taken just after a kill, showed a repair backlog of 0: shards judge
chunks by the cluster map, which had not noticed yet. Two failures in different Raft groups would then
have shown one survivable failure while a stripe had none. The status now also counts nodes that are up
in the map but silent or unverified.

## Configuration input

Of 28 rewritten forms of the example file (byte order mark, CRLF and others), 20 gave the same values
and 8 were refused with an error; none was misread. Reading the size parser found one misread: it
dropped commas, so `1,5TB` was 15 TB. A comma is now refused.

## Following the manual

On six loopback addresses of one shared machine, `status` directly after `init` showed `unavailable`,
because the nodes took 2 s to open their stores. `init` now waits until the cluster serves. A status
without the CA file said only that no node answers; it now gives the handshake error.

Rotating the node secret took 15 restarts of 5 nodes under 1,500 Go client operations a second, over
TLS: no request failed, no answer was wrong, and the longest took 949 ms. Health returned to `ok` within
4 s of each restart. In a first attempt, the script started a node before the old process had released
its port, and the node exited; `check-stop` then refused every other node, as it should.
