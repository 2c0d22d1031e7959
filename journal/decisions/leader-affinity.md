# Sending a slide's requests to its leader's node

## Problem

A gateway passes nearly every request to another node, which costs two messages and a copy of the tile. The Go client already calls the leader.

## Options

| Option | Verdict |
|---|---|
| A redirect | Rejected on paper. It costs a round trip for each request, and most SDKs do not sign for the new host. |
| The balancer hashes the slide's name, as the cluster does | Rejected on paper. It needs the shard ranges, which change with each split. |
| A header in every response | Rejected on paper. It shows the nodes' addresses to viewers, and costs those that ignore it. |
| **A header on request, which the caller caches for the slide** | Chosen. It names the preferred leader of the cluster map, so it needs no state. A caller uses it only to choose among its own endpoints. |

## Measured

`test/measure/affinity.sh`: the peak mix through HAProxy, five throttled RAM-backed nodes. Each pair ran at the same time, at a load average above 100. CPU is in µs for each operation.

| | Nodes | HAProxy |
|---|---|---|
| Without the routing rule | 384, 385 | 141, 116 |
| With it | 354, 366 | 151, 123 |

With HAProxy's default `http-reuse safe`, the first run with the rule collapsed: 946 µs in the proxy, failed probes and 19,529 failures. The likely cause is a TLS handshake for most requests, since a connection's
requests now go to different nodes. It did not recur with `http-reuse always`, but those runs also had a higher CPU priority.

## Open

- The gain of the Python client and of `upload` was not measured. They save one hop of each batch. One slide's hashing and tar parsing now run on its leader, which may lower its top rate on a small machine.
- Ranges, scans and listings of the Python client, and single reads of `import`, do not ask for the leader.
