# Independent check of the changes for speed, dd6750b1 to 5827acc0

A tester (a model) ran unchanged binaries as 5 to 50 processes in network namespaces, on RAM-backed disks. The machine's load average was 50 to 230 on 32 cores, so no latency is meaningful.
44 runs made 4.5 million requests under 782 faults: kills that lose unsynced writes, pauses, partitions, resets, loss, slow nodes, wiped and old disks, also of over two nodes.
Five runs upgraded from 35b706de with rollbacks and a finalization; two of them used its Go client. Two runs used a debug build, only to find a cause.

## Finds

| Find | Evidence | State |
|---|---|---|
| An abandoned restore was applied after a later, acknowledged one that undid it (P20, P270, P272) | 22 of about 160 pairs on f781ad2f, and 21 on 35b706de, without faults. None in 480 restores of the control. | Fixed in 9fe17b70. No violation in 1,067 abandoned restores, with and without faults. |
| A repeated restore reported intact tiles as lost | 6 times, also on dd6750b1, and once more on 35b706de | The same fix and reruns. It was rare, so they are weaker evidence. |
| A deposed leader's answer dropped a gateway's held reads | By reading 6d5517fa. 27 aimed faults did not show it; its owner's unit test did. | Fixed in fe84e1b0 |

## The abandoned put

It did not reproduce with a real close: 104,000 writes were given up on raw sockets and followed by another write, 39,000 of them in runs aimed at three or more failed nodes.
Hiding the close for 50 ms gave 1,588 violations in 30 s. That supports the guess of an inherited socket, and does not prove it.

## Violations attributed to the checker

None of the three is proved.

- One write with a hidden close and a timeout of 130 ms replaced a later one (9983ab9e). The client's packets then passed the checker's own delay line, which probably held them for over 30 ms. With a kernel-only path, 22,776 such writes from 105 ms on had no violation.
- One slide stayed complete after a restore to an incomplete state (dd6750b1). By the trace both states had the same keys, so nothing changed. The model now allows that.
- One as-of state was outdated, during a restart of all nodes (5b924a30). The checker ignored `UnknownCount`. With that fixed, 1,691 restores were right, and 3 more reported an unknown key.

## Changed tests

- f781ad2f and c59d3b39 loosened limits of tests of the same day. Both were restored after the report.
- efb84af1 raises the limit of `TestBurstsOfATenthOfTheNodesCauseBoundedWork` from 30 to 43 probes a second, and says so. It stays.
- bb31b171 lets three reads of a scan wait, not two, and allows longer bursts, in `read_burst_test.go`. That follows its design.
- `TestCheckpointsStayWithinTheWriteBudget` was renamed, and now accepts a checkpoint beyond the budget at its deadline. That is a recorded trade of wear for durability.
- b2e1ca4c stages more tiles before a scenario interrupts a seal. The other changes that were read are as strict. The scripts of CI were not reviewed.

## Changes to the checker

New are the workloads `abandon`, `viewers` (open-loop viewports through one gateway, with hang detection), `scoped` (masked boundaries) and `repeat_restore`, the fault `deposed`, and `-round-trip`, without which no node paces.
`timeline` and `asof` were corrected as above.

## Leads

- The first run on 5827acc0 stayed degraded for 60 to 90 s after each of its two faults, at a load average of 230. A rerun recovered within 15 s from 14 faults. There was no control on dd6750b1.
- 34 to 45 reads took over 11 s in each of three TLS runs. In the two with hang detection none reached 39 s. The cause was not examined.
- Not tried: wrong clocks, moves of leaders by load (they need separate machines), two concurrent restores, and a rotation of the node secret over shared connections.

## Runs

| Name | Commit | Flags | Violations |
|---|---|---|---|
| ab-control | dd6750b1 | `-duration 30s -faults none -workloads abandon -close-delay 50ms` | 1588 |
| ab1 | dd6750b1 | `-duration 40s -faults none -workloads abandon` | 0 |
| base1 | dd6750b1 | `-duration 3m -tls -faults kill,pause,isolate,partial,one_way,loss,flap,bridge,client_cut,terminate,kill_all,stutter,mixed,kill_many,pause_many` | 0 |
| ab2 | dd6750b1 | `-duration 3m -faults pause_many,kill_many,pause_many,isolate_many,pause_all,kill_all,stutter,loss,client_cut -max-downtime 5s -workloads abandon` | 0 |
| up1 | dd6750b1 | `-duration 4m -old-binary stripeseal-35b706de -finalize-after 170s -faults switch_release,switch_release,switch_release,kill,pause,partial,stutter -workloads hot,owner,slides,large,fresh` | 0 |
| ab3 | dd6750b1 | `-tls -duration 150s -faults pause_many,kill_many,pause_many,isolate_many,pause_all,reset,flap,one_way_many -wait-for-health=false -max-downtime 12s -workloads abandon` | 0 |
| view1 | dd6750b1 | `-duration 100s -faults pause,isolate,kill,partial,stutter,one_way -max-downtime 5s -workloads viewers` | 0 |
| base2 | dd6750b1 | `-duration 3m -faults slow_cpu,slow_link,slow_loss,wipe,old_disk,crash_loop,drain,one_port,reset -workloads hot,owner,fresh,sdk,idle,feed,timeline,restore,asof,model,buckets -undelete-period 10m -settings --slide-index-delay 1s -think-time 40ms` | 1 |
| tl2 | dd6750b1 | `-duration 4m -faults none -nodes 5 -workloads timeline -undelete-period 10m -slide-idle-duration 100ms -think-time 1ms` | 0 |
| tl1 | dd6750b1 | `-duration 4m -faults kill,pause,slow_loss,partial,stutter -max-downtime 3s -workloads timeline,feed,restore,expire,held,locked -undelete-period 10m -settings --slide-index-delay 1s -split-tile-count 1500 -flat-tiles 2500` | 0 |
| r2a | 9983ab9e | `-duration 150s -tls -nodes 10 -shards 16 -faults kill,pause,isolate,partial,one_way,flap,stutter,mixed,pause_many,loss -max-downtime 5s -workloads hot,abandon,large,sdk,fresh -think-time 40ms` | 0 |
| r2b | 9983ab9e | `-duration 120s -round-trip 3ms -jitter 20ms -faults pause,isolate,partial,one_way,stutter,stutter,pause_many,kill -max-downtime 4s -workloads viewers,abandon -close-delay 5s -min-timeout 130ms -node-config log_level="debug" -viewport-rate 30` | 1 |
| hid-9983ab9e | 9983ab9e | `-duration 120s -round-trip 3ms -jitter 60ms -faults stutter,stutter,stutter,pause,partial -max-downtime 3s -workloads abandon -abandoners 80 -think-time 60ms -close-delay 5s -min-timeout 105ms` | 0 |
| hid-dd6750b1 | dd6750b1 | `-duration 120s -round-trip 3ms -jitter 60ms -faults stutter,stutter,stutter,pause,partial -max-downtime 3s -workloads abandon -abandoners 80 -think-time 60ms -close-delay 5s -min-timeout 105ms` | 0 |
| hid2-6d5517fa | 6d5517fa | `-duration 180s -round-trip 3ms -jitter 20ms -faults none,none,stutter -max-downtime 3s -workloads viewers,abandon -abandoners 60 -close-delay 5s -min-timeout 105ms -viewport-rate 50` | 0 |
| r3a | 6d5517fa | `-duration 150s -tls -nodes 10 -shards 20 -round-trip 3ms -jitter 10ms -faults kill,pause,isolate,partial,one_way,one_port,one_port,reset,flap,terminate,mixed,client_cut,crash_loop -max-downtime 6s -workloads viewers,hot,fresh,sdk -think-time 40ms -viewport-rate 30 -overwrite-rate 150` | 0 |
| dep1 | 5b28a48e | `-duration 70s -nodes 10 -shards 20 -round-trip 6ms -faults deposed -max-downtime 1s -workloads viewers -viewport-rate 40 -overwrite-rate 300` | 0 |
| r3b | 6d5517fa | `-tls -duration 200s -round-trip 2ms -old-binary stripeseal-35b706de -finalize-after 130s -faults switch_release,switch_release,switch_release,kill,pause,partial,one_port -max-downtime 4s -workloads viewers,hot,fresh,large -think-time 40ms -viewport-rate 20 -overwrite-rate 150` | 0 |
| dep2 | 5b28a48e | `-duration 80s -nodes 8 -shards 8 -round-trip 8ms -faults deposed -wait-for-health=false -max-downtime 1s -workloads viewers -viewport-rate 15 -overwrite-rate 200 -viewer-slides 8` | 0 |
| r4 | fe84e1b0 | `-duration 180s -nodes 9 -shards 9 -throttle -round-trip 2ms -faults slow_cpu,slow_loss,kill,pause,partial,stutter,wipe -slow-duration 8s -max-downtime 4s -workloads viewers,slides,large -viewport-rate 15 -overwrite-rate 80 -viewer-slides 80 -think-time 60ms -viewer-gateways 2` | 0 |
| r5 | cbff333f | `-duration 200s -nodes 7 -shards 7 -round-trip 3ms -jitter 30ms -wipe-after -faults slow_cpu,kill,pause,partial,stutter,isolate,one_way,loss,flap -slow-duration 3s -max-downtime 4s -workloads viewers,abandon,hot,fresh,sdk -abandoners 10 -viewport-rate 10 -overwrite-rate 200 -viewer-slides 20 -think-time 60ms` | 0 |
| r6 | 366f00ec | `-duration 200s -round-trip 2ms -old-binary stripeseal-35b706de -finalize-after 150s -faults switch_release,switch_release,kill,pause,partial,isolate -max-downtime 3s -workloads viewers,hot,fresh,large,abandon -abandoners 8 -think-time 60ms -viewport-rate 10 -overwrite-rate 100 -viewer-slides 20` | 0 |
| sc1 | 366f00ec | `-duration 120s -nodes 5 -shards 1 -faults none -workloads scoped -split-tile-count 1000 -undelete-period 20m -think-time 1500ms` | 1 |
| sc2 | dd6750b1 | `-duration 150s -nodes 5 -shards 1 -faults none -workloads scoped -split-tile-count 1000 -undelete-period 20m -think-time 700ms` | 1 |
| sc3 | debug | `-duration 120s -nodes 5 -shards 1 -faults none -workloads scoped -split-tile-count 1000 -undelete-period 20m -think-time 700ms` | 0 |
| rr1 | debug | `-duration 45s -nodes 5 -shards 2 -faults none -workloads repeat_restore -undelete-period 20m -think-time 1ms` | 2 |
| rr2 | f781ad2f | `-duration 50s -nodes 5 -shards 2 -faults none -workloads repeat_restore -undelete-period 20m -think-time 1ms` | 23 |
| rr3 | f781ad2f | `-duration 50s -nodes 5 -shards 2 -faults none -workloads repeat_restore -undelete-period 20m -think-time 1ms -abandon-restores=false` | 0 |
| r7 | f781ad2f | `-tls -duration 180s -nodes 8 -shards 16 -round-trip 3ms -jitter 10ms -faults kill,pause,isolate,partial,one_way,one_port,reset,flap,terminate,mixed,client_cut,crash_loop,deposed,pause_many,kill_all -max-downtime 4s -workloads viewers,hot,fresh,sdk,large,abandon -abandoners 8 -think-time 60ms -viewport-rate 12 -overwrite-rate 120 -viewer-slides 20` | 0 |
| sc4 | 351ea3f2 | `-duration 100s -nodes 5 -shards 1 -faults none,kill,pause -max-downtime 2s -workloads scoped -split-tile-count 1000 -undelete-period 20m -think-time 1500ms` | 0 |
| big1 | 351ea3f2 | `-duration 180s -nodes 50 -shards 100 -journal-size 64MiB -disk-size 256MiB -faults kill,pause,isolate,partial,terminate,mixed,wipe,slow_cpu,kill_all -slow-duration 6s -max-downtime 5s -workloads viewers,hot,fresh,sdk,owner,feed -think-time 100ms -viewport-rate 8 -overwrite-rate 80 -viewer-slides 20` | 0 |
| fl1 | c10f1ff0 | `-duration 150s -nodes 7 -shards 7 -round-trip 2ms -jitter 100ms -wipe-after -faults stutter,slow_loss,slow_cpu,loss,slow_link -slow-duration 3s -max-downtime 4s -workloads flood,fresh,feed,viewers -flood-callers 60 -viewport-rate 5 -overwrite-rate 150 -viewer-slides 10 -disk-size 1GiB` | 0 |
| hid3 | 9fe17b70 | `-tls -duration 200s -round-trip 3ms -jitter 20ms -faults none,stutter,stutter -max-downtime 3s -workloads viewers,abandon -abandoners 60 -close-delay 5s -min-timeout 105ms -viewport-rate 25 -think-time 40ms` | 0 |
| idle1 | 9fe17b70 | `-tls -duration 240s -idle-duration 9s -nodes 7 -shards 7 -round-trip 2ms -faults none,none,kill,pause,isolate,one_way,one_port,old_disk -max-downtime 12s -workloads hot,fresh,sdk,owner,idle -settings --slide-index-delay 1s` | 0 |
| rr5 | 19247faf | `-duration 100s -nodes 5 -shards 2 -faults none -workloads repeat_restore -undelete-period 20m -think-time 1ms` | 0 |
| rr6 | 19247faf | `-duration 120s -nodes 5 -shards 2 -faults stutter,pause,kill,terminate,client_cut -max-downtime 2s -workloads repeat_restore -undelete-period 20m -think-time 1ms` | 0 |
| r8 | b9706163 | `-duration 170s -nodes 9 -shards 9 -throttle -round-trip 2ms -repair-delay 60s -faults kill,pause,pause,isolate,slow_cpu,partial -slow-duration 4s -max-downtime 10s -workloads viewers,slides,large -viewport-rate 15 -overwrite-rate 60 -viewer-slides 80 -think-time 80ms -viewer-gateways 3` | 0 |
| rr4 | 35b706de | `-duration 40s -nodes 5 -shards 2 -faults none -workloads repeat_restore -undelete-period 20m -think-time 1ms` | 22 |
| r9 | 30134595 | `-tls -duration 240s -round-trip 2ms -old-binary stripeseal-35b706de -finalize-after 170s -faults switch_release,switch_release,kill,pause,partial,one_way,stutter -max-downtime 3s -workloads viewers,hot,fresh,large,abandon,feed,restore -restore-workers 2 -undelete-period 10m -abandoners 8 -think-time 60ms -viewport-rate 8 -overwrite-rate 100 -viewer-slides 20` | 0 |
| r10 | 5b924a30 | `-duration 170s -round-trip 2ms -faults kill,pause,partial,stutter,wipe,old_disk,kill_all,drain -max-downtime 3s -workloads feed,timeline,restore,asof,model,buckets,idle,held,sdk -undelete-period 10m -settings --slide-index-delay 1s -think-time 60ms` | 1 |
| final-up | 5827acc0 | `-duration 150s -old-binary stripeseal-35b706de -finalize-after 110s -faults switch_release,switch_release,kill,pause,partial -max-downtime 3s -workloads hot,fresh,large,viewers -think-time 100ms -viewport-rate 4 -overwrite-rate 60 -viewer-slides 10` | 0 |
| final | 5827acc0 | `-tls -duration 170s -nodes 8 -shards 12 -round-trip 3ms -jitter 10ms -faults kill,pause,isolate,partial,one_way,reset,flap,terminate,mixed,stutter,deposed,pause_many,kill_many,wipe,slow_cpu -slow-duration 3s -max-downtime 4s -workloads viewers,hot,fresh,sdk,large,abandon,owner -abandoners 10 -think-time 60ms -viewport-rate 10 -overwrite-rate 120 -viewer-slides 20` | 0 |
| asof2 | 5827acc0 | `-duration 170s -round-trip 2ms -faults kill_all,kill,kill_all,old_disk -max-downtime 3s -workloads asof -undelete-period 10m -settings --slide-index-delay 1s -think-time 60ms` | 0 |
| final2 | 5827acc0 | `-tls -duration 100s -nodes 8 -shards 12 -round-trip 3ms -jitter 10ms -faults kill,pause,isolate,partial,one_way,reset,flap,terminate,mixed,stutter,deposed,pause_many,kill_many,wipe -max-downtime 4s -workloads viewers,hot,fresh,sdk,large,abandon,owner -abandoners 10 -think-time 60ms -viewport-rate 10 -overwrite-rate 120 -viewer-slides 20` | 0 |
