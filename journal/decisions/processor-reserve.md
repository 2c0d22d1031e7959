# A reserve of processors

## Problem

At the peak share a node uses about half a core, in thousands of short events a second. While a Go processor is idle, the scheduler wakes a thread for nearly every goroutine
that becomes ready. That was 16 to 23% of a profile, and the rest ran on cold caches. The earlier rule (`node/threads.go`) never went below four threads with writes,
because two background jobs on two threads had raised the put p99 to 795 ms ([write latency](write-latency.md)).

## Options

The peak mix through S3 with TLS, on throttled RAM-backed nodes. The variants of one row ran at the same time. CPU is in µs for each operation.

| Machine | Six threads | Two | One | Reserve |
|---|---|---|---|---|
| Shared, load average 160, 5 nodes | 574; put p99 37 ms | 473; 52 ms | 399; 120 ms | |
| The same, 125 | | | 439 | Never released: 443. Released as a whole: 488. |
| Otherwise idle and slower, 8 nodes, three runs | 1,105, 1,104, 1,113; 25, 19, 20 ms | | 699, 701, 712; 73, 59, 56 ms | Released as a whole: 882, 857, 858; 31, 24, 22 ms |
| Shared, 89, 5 nodes | 630; 20 ms | | | **Released one by one: 461; 25 ms**, with the clock change below |

| Design | Verdict |
|---|---|
| `GOMAXPROCS(1)`, raised by each background job | Rejected on paper. The call stops the world, and waits for a running collection. Any long task without that call would stall the node for 10 ms at a time. |
| One event loop with coroutines (design 9) | Not built. It saves the same wakeups, but every blocking call of Pebble and the devices would have to leave the loop. |
| Goroutines that hold the spare processors in a raw `futex` call | Chosen. The scheduler finds no idle processor, so it wakes no thread. Held without a break, it costs what one thread does. |
| All are released at once, for at least 40 ms | They were held for only 35 to 47% of the time. |
| Profile-guided optimization, from a profile of the peak mix | 914, 893, 897 against 956, 888, 899 µs. No gain, and a build takes four times the CPU. Not kept. |

The first holder wakes every millisecond, or every three without writes. It then writes to an `eventfd` that a goroutine awaits. A late answer is the delay that a request would have had,
whatever its cause, and releases one processor. The processor is held again after 5 ms, at a check that finds another one idle.

The runtime's monitor thread now sleeps for 10 ms at a time, because it never sees an idle process. That saves two system calls for each operation, but it takes a processor back from a system call only that late.
A device whose last call took 0.1 ms therefore releases a processor before the next one. The first limit was 0.5 ms. The syncs of a real disk then held the only processor, and four closed-loop
connections made 1,496 and 1,566 PUTs a second against 2,014 and 2,147. With 0.1 ms they made 1,934 and 894 against 1,774 and 797, on a busier machine.

## Cost

One thread queues what several would run in parallel, above all the burst of an aligned round. The first version sent a probe only in a millisecond without a socket read, or every fourth, and tolerated a wait of 3 ms.
The cells of a row ran at the same time, on five nodes at the peak share and a load average of 60 to 70. Each has the CPU in µs, and the put p50, p90 and p99 in ms.

| First version | A release before each deferred apply | **A probe in every millisecond** | Six threads |
|---|---|---|---|
| 400; 11.2, 19.0, 22.1 | 414; 10.6, 17.9, 20.4 | | 488; 9.8, 15.1, 18.1 |
| 385; 11.7, 19.8, 31.0 | | 399; 10.9, 17.1, 24.1 | 459; 10.3, 16.0, 22.8 |

The write limit is one to keep, so the probe was chosen despite its 3.5%. It is also simpler. Setting `GOMAXPROCS` in a node's environment turns the whole rule off.

## Tasks and timers for each put

Two features started a task and a timer for nearly every put. The samples of [clock confirmation](clock-confirmation.md) were JSON calls, about 9% of a profile. They are now binary and inline, and one task starts them.
A gateway's watch of a shard's leader slept for 25 ms after each put, under 1%. The watches now share a queue. Neither change was measured alone.

## The stall at five times the share

Five throttled nodes at five times the share, one run each at a load average of 60. 6ff2f6d9 had its stall in seconds 5 to 8, with a put p99 of 463 ms and a viewport p99 of 1,180 ms. With rounds and the reserve, the worst
seconds had 64 and 145 ms, and with six fixed threads 137 and 194 ms. So the stall did not recur. We did not isolate which change ends it, and did not run twelve nodes.

## Open

- Closed-loop throughput gained little. On an idle machine with 12 nodes, the first version made 110,000, 120,000 and 121,000 GETs a second against 105,000, 112,000 and 118,000, and PUTs were equal.
  Deferring writes from one or two calls in progress instead of four, or six threads in all, changed nothing that six nodes on a busy machine could resolve.
- A GET costs 45 to 75 µs on saturated cores, where messages batch, and 145 µs on 12 nodes with spare ones. Its profile is flat, so more needs fewer messages for each GET.
- The peak mix's profile is flat too. Its largest parts are the applies with 15%, of which skiplist inserts are 6%, the receiving system calls with 4%, and the reserve's own checks with 2 to 4%.
- The reserve relies on the Go scheduler not seeing raw system calls. Its tests check that, so run them with each new Go release. It holds nothing on macOS.
