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

`check-stop` first counted nodes only. [racks.md](racks.md) has its present design.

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

## Stopping a node

A node used to exit at SIGTERM, which failed the S3 requests in flight and cost an election for each
shard that it led. It is still crash-only: nothing stored depends on these steps.

| Step | Why |
|---|---|
| Report not ready, and serve for `shutdown_delay` | A load balancer needs a few probes to notice |
| Meanwhile hand over every leadership, and decline new ones | It reuses the handover of a leader with a slow SSD. It ends early if no peer accepts, as in `cluster down`. |
| Send `Connection: close` for up to a second | fasthttp's `Shutdown` alone closes every connection that is between two requests, and a busy client's next request may be on its way |
| Close the listener last, and wait for requests in flight | A client with one endpoint is refused for as short a time as possible |

The handover's own gain: 5 nodes were restarted in turn under `bench peak --rate 1500`, RAM-backed, on
8 cores of a machine with a load average near 100, alternately without and with it. The longest stall
was 364, 411 and 601 ms without, and 107, 465 and 115 ms with it. No put failed either way.

## Reloading

Rotating the node secret took three rolling restarts, which is 75 hours at 600 nodes, so nobody would
have locked out a removed machine. SIGHUP now applies the secrets and the key pairs. A revocation list
in the cluster map was the alternative, but S3 clients would not consult it, and between nodes the
secret already decides.

A signal has no reply, so `systemctl reload` succeeded even if the node refused the file. `node reload` now calls the node and
prints its answer. A Unix socket in the node's directory would also work with an expired certificate, but its path is limited to 108
bytes, and tools that copy a directory fail on it. SIGHUP stays for that case.

## The unit under systemd

Debian 12 (systemd 252) ran under QEMU's software emulation, with one node under the unit and four beside it, all with TLS.

| Step | Result |
|---|---|
| Start | `ready` is 503 before `init`, and 200 after it |
| Reload with an unknown key, or with a new disk that root owns | `systemctl` fails, the journal names the cause, and the node runs on |
| Mount a disk after the start, and reload | In service: the mount reaches the unit's namespace |
| `offline`, reload, `umount` | Succeeds; before the reload the disk is busy |
| Add a raw device, set it offline, bring it back | It returns with its chunks |
| SIGKILL | Restarted, and healthy again |
| Stop | `ready` is 503 within a second; exit status 0 after 6 s |
| Corrupt SSD | The node wipes it and executes itself again, with no restart by systemd |

A system call filter and eight other options took `systemd-analyze security` from 4.9 to 2.3, and all steps passed with them. `ProtectClock` and
`PrivateDevices` stay off, because they deny raw devices. The emulated machine was too slow for `bench` at its default concurrency: nodes counted each other as silent. With `--concurrency 1`, every tile was verified.

## The manual on separate machines

Six one-core virtual machines ran nodes from the release archive, with mutual TLS; one had a loop device
as a raw disk. A seventh ran HAProxy, Prometheus, and boto3, s5cmd and the AWS CLI with retries off,
which compared every byte. It was the bottleneck, so latencies say little. The machines had no running
systemd, so a script started and signaled the nodes as the unit does.

| Run | boto3 requests | Uploads and downloads of 300 files: s5cmd, AWS CLI | Failed requests |
|---|---|---|---|
| Rolling restart of 5 nodes | 3,624 | 31, 4 | 0 |
| Add a node, replace an SSD, renew a certificate, rotate the secret, drain and remove a node | 3,987 | 32, 4 | 2 |
| After the fix below: add a node, rolling upgrade, drain and remove a node | 4,977 | 41, 5 | 0 |

- The two failures were at the removal. A TCP load balancer keeps open connections on a draining node,
  and a removed node exited at once. It now shuts its gateway down first.
- A first rolling restart stopped the cluster: the script again started each node before the old
  process had released its port, and ignored `check-stop`, which had refused the second node.
- The log said `file=chunks` for both disks of the manual's layout. It now has the path.
- `join` wrote `2GB` as `1953125KiB`, and `init` repeated the list of missing nodes every few seconds.
- The kernel counted 108.8 MiB written to the loop device, and the node 109 MiB, of which 53 MiB were
  `discard`. A restart zeroed that space again, because the record of a discard waits for the slot
  table's next frame. A raw device now has only its headers zeroed ([devices.md](devices.md#raw-block-devices)).

A rolling upgrade from commit `c7c69b9` passed under plain load, but then a DeleteBucket through a new
node made the three old ones exit on an unknown log entry. Upgrading them restored the cluster. Nothing
holds back a new kind of entry until all nodes can apply it, so the changelog asks for a full stop.

## ceph/s3-tests

Selecting tests by name had hidden that browser form uploads got 403 and not 501, since their signature
is in the body. Running all of them, and recording each test's first 501, leaves only 15 failures to
read by hand. One listed difference was a hazard: a PUT without a length replaced a tile with an empty one.
