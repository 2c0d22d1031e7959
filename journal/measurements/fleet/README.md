# The main job on separate machines

These scripts made [the table of 600 machines](../where-the-time-goes.md). Every machine runs the same commands with its own index. The first `--nodes` machines are nodes, and the rest are clients.

```sh
CGO_ENABLED=0 go build -ldflags=-w -o BUILD/stripeseal ./cmd/stripeseal
make_certificates.sh BUILD/tls HOST_PREFIX 600
common="--index INDEX --nodes 600 --clients 60 --host-prefix HOST_PREFIX --build BUILD --data DATA_DIRECTORY --output OUTPUT_DIRECTORY"
run.py prepare $common                        # on the nodes; machine 0 returns once the health is ok
run.py measure $common --start-time UNIX_TIME # on all machines, about 30 s from now
summarize.py DIRECTORY                        # over the collected output directories
```

Without `--host-prefix`, all run on loopback: debug there first. A node's output has about 30 KB, and up to 140 KB with a profile (every fiftieth node, and the first five).

Clients upload their slides by the Go client, and then run `bench peak` through S3 with TLS, open loop and without retries, against ten gateways each. Every answer is checked.
Nodes are throttled, with a cache of 16 MiB and a repair delay of 15 s. The last two get SIGSTOP, and their gateways get no requests.
One client runs `status` every 5 s, and every sixth completes a slide each second and waits for its event.

Known gaps, to close before the next run:

- The ingest took up to 119 s, so the default `--ingest-seconds` now leaves more room than the recorded run's 75.
- No metric has the disks' busy time or seeks, or the stages of a read.
- Nothing measures the links' own limit, or separates the tunnel's CPU time from the sampler's.
- No phase has an expiry wave, samplers or feed readers that catch up.
