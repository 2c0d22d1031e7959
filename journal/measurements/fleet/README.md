# The main job on separate machines

These scripts made the tables of 600 machines for [version 3](../where-the-time-goes.md) and [version 4](../where-the-time-goes-level-4.md). Every machine runs the same commands with its own index. The first `--nodes` machines are nodes, and the rest are clients.

```sh
CGO_ENABLED=0 go build -ldflags=-w -o BUILD/stripeseal ./cmd/stripeseal
make_certificates.sh BUILD/tls HOST_PREFIX 600
common="--index INDEX --nodes 600 --clients 60 --host-prefix HOST_PREFIX --build BUILD --data DATA_DIRECTORY --output OUTPUT_DIRECTORY"
run.py prepare $common                        # on the nodes; machine 0 returns once the health is ok
run.py measure $common --start-time UNIX_TIME # on all machines, about 30 s from now
summarize.py DIRECTORY                        # over the collected output directories
```

Without `--host-prefix`, all run on loopback: debug there first. A node's output has about 50 KB, and more with a profile (every hundredth node, and the first two).

Clients upload their slides by the Go client, and then run `bench peak` through S3 with TLS, open loop and without retries, against ten gateways each. Every answer is checked.
Nodes are throttled, with a cache of 16 MiB and a repair delay of 15 s. The last two get SIGSTOP, and their gateways get no requests.
One client runs `status` every 5 s, and every sixth completes a slide each second and waits for its event.

The run of version 4 had `--ingest-seconds 90 --loss whole:45` and
`--phases 'low:0.05:20:3,half:0.5:45:6,whole:1:95:10,wave:0.5:30:8:--wave studies,over:1.5:30:25,after:0.05:20:0'`.

Each node records its metrics with their histograms, its TCP counters (which include the tunnel's own connections) and the sampler's CPU time.
`probe_network.py` measures, beside the load, what a machine and its links give any program: the round trip of a UDP echo, and the stalls of a sleeping process.
A phase can have further arguments for `bench`, such as `wave:0.5:40:10:--wave studies`.

Known gaps:

- The first two nodes serve twice the requests of the others, since they stand in for the gateways of the last two. They also inherit leaderships from them.
- Nothing measures the links' bandwidth. The tunnel's CPU time is what remains after the node's and the sampler's.
- No phase has feed readers that catch up.
