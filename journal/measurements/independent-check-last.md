# The check of the promises after the round's last fixes

A tester, a model, who wrote none of the code recorded what clients sent and received while nodes failed, and checked the record against the brief and `docs/guarantees.md`.
Apart from the falsified one, 21 runs had 506,486 requests, 16,237,112 key operations and 384 faults. None lost an acknowledged write. The last three are on 9d59aee0, the newest commit at the end of the check. One refusal of the product is open: a restore can report intact tiles as `unknown` just after restarts or a partition.

## Runs

Each node is an unchanged process in its own network namespace, with disks in RAM, and a kill loses its unsynced writes. The runs shared four cores of an overloaded machine, so they show nothing about speed.
Unless the flags differ, a run has seven nodes, `-journal-size 64MiB -disk-size 256MiB`, the workloads `hot,owner,slides,large,fresh,sdk`, and 15 kinds of fault: kills, pauses, partitions, packet loss, wipes and old disks.
Each run of the history checker ends by killing all nodes and reading every key without two of them. The requests omit the dry runs of restores. A batch is one request with many key operations.

| Run | Commit | Flags | Requests | Key operations | Faults | Violations |
|---|---|---|---|---|---|---|
| a2 | 5474e024 | `-duration 150s -old-binary 35b706de -finalize-after 100s -split-tile-count 2000 -workloads hot,fresh,slides,sdk,feed,large -faults switch_release,switch_release,roll,kill,partial,pause -max-downtime 4s -think-time 120ms` | 39,140 | 315,955 | 24 | 0 |
| a1 | 5474e024 | `-duration 150s -split-tile-count 2000 -think-time 80ms -max-downtime 5s` | 41,050 | 399,210 | 21 | 0 |
| b1 | 95d96ed1 | `-duration 150s -split-tile-count 1500 -flat-tiles 2500 -undelete-period 40s -settings "--slide-index-delay 1s" -restore-workers 3 -workloads feed,timeline,restore,asof,held,locked,expire -faults kill,pause,partial,isolate,wipe,crash_loop,kill_all,one_way -max-downtime 5s -think-time 80ms` | 9,359 | 3,546,404 | 14 | 1 |
| c1 | 95d96ed1 | `-duration 150s -settings "--slide-index-delay 1s" -workloads unmarked,sdk,idle_retries -faults kill,terminate,pause,partial,stutter,reset,loss,client_cut -max-downtime 5s -think-time 80ms` | 26,250 | 445,970 | 23 | 1 |
| s1 | 95d96ed1 | `second_site.py 60` | 12,840 | 12,150 | 11 | 0 |
| p1 | 95d96ed1 | `-duration 150s -split-tile-count 1500 -flat-tiles 2500 -undelete-period 40s -settings "--slide-index-delay 1s" -workloads timeline,asof -faults kill,kill,kill_all -max-downtime 5s -think-time 40ms` | 6,811 | 3,031,177 | 23 | 1 |
| c2 | 95d96ed1 | `-tls -duration 150s -split-tile-count 2000 -workloads hot,owner,large,fresh,sdk,model,buckets,flat -faults pause,isolate,one_way,bridge,flap,wipe,old_disk,kill_many,isolate_many,drain,purge -max-downtime 5s -think-time 200ms` | 10,958 | 1,494,777 | 8 | 0 |
| p2 | 95d96ed1 | `-duration 90s -split-tile-count 1500 -flat-tiles 2500 -undelete-period 60s -settings "--slide-index-delay 1s" -workloads plan -faults kill -max-downtime 5s -think-time 40ms` | 100 | 317,500 | 9 | 0 |
| b2 | 95d96ed1 | `-duration 150s -old-binary 35b706de -split-tile-count 3000 -workloads hot,fresh,slides,sdk -faults roll -think-time 100ms` | 32,150 | 307,189 | 18 | 0 |
| p3 | f4a1e77c | `-duration 70s -flat-tiles 1000 -undelete-period 60s -workloads plan -faults kill_all -max-downtime 5s -think-time 40ms` | 73 | 120,000 | 12 | 12 |
| z1 | f4a1e77c | `-falsify -duration 50s -undelete-period 40s -settings "--slide-index-delay 1s" -restore-workers 2 -workloads hot,fresh,sdk,feed,timeline,restore,asof,held,expire -faults none -think-time 80ms` | 10,901 | 365,991 | 0 | 4,273, intended |
| p4 | f4a1e77c | `-duration 90s -flat-tiles 1000 -undelete-period 60s -workloads plan -faults crash_loop,pause,partial -max-downtime 5s -think-time 40ms` | 89 | 145,000 | 16 | 1 |
| d1 | d04f76af | `-duration 100s -workloads access,erasure,fresh -faults kill,pause,isolate,partial,one_way,kill_all -max-downtime 12s -think-time 100ms` | 13,257 | 79,271 | 13 | 0 |
| c3 | d04f76af | `-deliver-resets -duration 150s -settings "--slide-index-delay 1s" -workloads unmarked,sdk,idle_retries -faults kill,terminate,pause,partial,stutter,reset,loss,client_cut -max-downtime 5s -think-time 80ms` | 37,709 | 518,578 | 25 | 0 |
| f1 | d04f76af | `-duration 200s -split-tile-count 2000 -flat-tiles 2500 -undelete-period 40s -settings "--slide-index-delay 1s" -restore-workers 3 -workloads feed,timeline,restore,asof,held,locked,idle -faults kill,pause,partial,isolate,wipe,one_way,bridge,mixed -max-downtime 5s -think-time 100ms` | 16,042 | 3,061,099 | 17 | 3 |
| e1 | d04f76af | `-tls -duration 200s -split-tile-count 2500 -workloads hot,owner,slides,large,fresh,sdk,model,buckets -think-time 120ms -max-downtime 5s` | 35,969 | 309,969 | 25 | 0 |
| d2 | 54b07699 | `-duration 120s -workloads erasure,fresh -faults kill,pause,none,none,none,none,none,none -max-downtime 2s -think-time 200ms` | 9,132 | 65,399 | 14 | 0 |
| s2 | 54b07699 | `second_site.py 100` | 19,295 | 18,289 | 21 | 0 |
| e2 | 54b07699 | `-duration 170s -old-binary 35b706de -finalize-after 110s -undelete-period 40s -split-tile-count 2500 -settings "--slide-index-delay 1s" -restore-workers 2 -workloads hot,fresh,slides,sdk,feed,large,timeline,restore -faults switch_release,switch_release,roll,kill,partial,pause -max-downtime 4s -think-time 120ms` | 49,520 | 553,839 | 28 | 0 |
| f2 | 9d59aee0 | `-deliver-resets -tls -nodes 9 -round-trip 2ms -duration 150s -split-tile-count 3000 -workloads unmarked,proxy,viewers,fresh,hot -faults kill,terminate,pause,partial,isolate,flap,wipe,isolate_many,kill_many -max-downtime 5s -think-time 200ms` | 51,559 | 100,290 | 22 | 0 |
| e3 | 9d59aee0 | `-duration 120s -split-tile-count 2500 -think-time 80ms -max-downtime 5s` | 52,007 | 368,651 | 19 | 0 |
| g1 | 9d59aee0 | `-duration 120s -split-tile-count 2000 -undelete-period 40s -settings "--slide-index-delay 1s" -restore-workers 2 -workloads hot,fresh,feed,timeline,restore,asof,held,locked -faults kill,pause,partial,isolate,wipe,one_way,loss,stutter -max-downtime 4s -think-time 120ms` | 43,176 | 1,026,395 | 21 | 0 |

This check added four things. `access` tests prefixes, verbs, create-only credentials, tokens and revocations. `erasure` searches all devices for purged contents. `plan` repeats the dry run of a restore.
`second_site.py` kills nodes of both sites and the follower, then kills the main site, and compares the backup with `complete_until`. From run p1 on, the checker also searches the nodes' logs for keys and secrets.
Run z1 falsifies the record, and the checks of histories, the feed, completions, restores, expiry and holds then fail. The added checks were not falsified, but `erasure` finds the tiles that it has not purged.

## The cause of each violation

| Runs | Violation | Cause |
|---|---|---|
| p1, p3, p4 | A restore or its dry run reports `unknown` for intact past tiles, about a second after all nodes have restarted, or several in quick succession. | The product. The keys stay and are named, and a repetition succeeds. A separate script showed it after 6 of 6 restarts, and in none of 330 dry runs without one. By the code, a shard rejects the nodes' answers about their chunks until the map has their new storage epochs, and `MarkLostItems` counts those chunks as missing. |
| f1 | One restore left one key as `unknown` while two nodes were being cut off. Three checks reported that event. | The product: the restore named the key, but only two machines were away. Probably the same function, after a cut-off leader's queries for chunks had failed. |
| b1 | A dry run had the right number of keys, but other actions, a second after two nodes restarted and during a split. | Not established, because the checker did not yet print the actions. The restore that followed was right. It is probably the same `unknown`, but p2 aimed at this case and did not show it. |
| c1 | An imitated rclone copy was applied again after a delete of its key. | The checker, within a documented exception. The earlier attempt went to a stopping gateway, which closed the connection in order, so the checker's imitated loss of the response showed the gateway nothing. Run c3 repeats c1 without such losses, and has no violation. |

## Do the checker's changes weaken it?

| Change | Verdict |
|---|---|
| `asof` skips a restore that has failures. | It weakens the check, and hid the `unknown` above. From run b1 on, such a restore is a violation, also in `restore` and `timeline`. |
| `history-checker-resets.patch` drops no reset, and loses no response that closes its connection. | It changes no verdict, but narrows the faults: the first part for every workload. What it leaves out is an exception in `docs/write-ordering.md`. Here it applies only with `-deliver-resets`. |
| `timeline` lets a slide stay complete if a restore changes none of its keys. | It changes one expected value, and still accepts only one. The slide has the contents that were completed. |
| Nodes have `cpu_count = 2`, not 6. | It gives fewer interleavings. From run b1 on it is 6 again. |
| The level 3 patch counts a refusal after an attempt with an unknown outcome as unknown, and accepts 403 from a gateway with a stepped clock. | Both agree with the manual, and the original already has them. |
| All other changes | They only add workloads and faults. |

The original has two gaps. It only counts a key that Porcupine cannot decide in time; no run here had one. And in an upgrade it reads the feed only after the finalization, so run a2 did not check the feed; e2 reads it throughout.

The adapted case `affinity_proxy_stalls_on_dead_node.py` is as strict as its original. It only fills the configuration's second list of servers, and generates the same file as the original for 35b706de.
On 5474e024 its longest reads took 0.15 to 0.18 s, against a limit of 1.5 s. Both versions judge by the best of three trials, so 35b706de failed only one of two runs.

## Promises that no run checked

- The rates, the scale and the latencies of the brief, the stall of 1.5 s, and the time of a restart.
- The limit of 2.0x, the reclaim bound, full clusters, saturated disks, quotas, and that compaction blocks no write.
- Stripes of 16+3, racks, corrupt or hung disks, and forced recovery.
- Wrong clocks, the permanence of a lock, and the audit log.
- `upload`, the Python client, real SDKs and tools, a `.dzi` or named Zarr level after a marker, and the feed under a limited credential.
- At the second site: suspensions, the completion state, and a main site that returns after a failover.
- The erasure of keys by a purge, keys in metrics, and upgrades from version 2.1 or earlier.
