# Seals and write latency on separate machines

24 throttled nodes on 2-core virtual machines, with a tunnelled network of about 3 ms round trip, took
puts at the peak share from two clients with 8 scanners each. With 200 B tiles, which sealed nothing,
put p50 was 10 ms and p99 22 ms: that is this network's floor. With 6 KB tiles p99 was 50 to 300 ms.
TCP showed no drops. So seals caused the tail.

Alternating runs, put p99 in ms as seen by each of the two clients:

| Change | Before | After |
|---|---|---|
| Chunks of a stripe sent at 32 MB/s, not all at once | 123, 116, 53, 64, 135, 91 | 101, 108, 54, 60, 66, 44 |
| That, and 192 relocations in a log entry instead of 1,024 | 325, 306, 252, 120, 109 | 97, 103, 156, 48, 68, 44 |

Pacing alone is within the noise. Together, every pair improved. The first guess, that the 38 MB burst
explained everything, was wrong: applying a slice also holds up the shard's puts. The slice is now 256.
The worst 5 s window did not improve reliably (64 to 795 ms against 169 to 565 ms).

One "before" run (2,082 ms) is left out, and the "after" run of 48 ms is incomplete: both overlapped the
restart for the next run.

## Seals of scanners that start together

On 270 machines at the peak, the median client's put p99 rose from 90 to 850 ms for four seconds, 40 s after the start. All 540 scanners had filled their first stripe.
Nodes wrote 8 MB/s of seals on average instead of 1, and the median machine went from 1.6 to 2.15 busy cores, which is saturation.

| Option | Verdict |
|---|---|
| A lower rate for the chunks of a seal | Not built. A seal holds its memory and defers a handover for that long, and one shard's rate does not separate it from the others. |
| A random threshold alone | Not built. An idle shard would keep a full stripe staged for ever. |
| A random delay of up to 15 s or half a stripe, only while puts arrive | Chosen. A fast shard waits for milliseconds, and staging grows by a quarter of a stripe on average. |

On 600 machines, the same p99 then stayed under 420 ms in every second that had a stall, and under 270 ms in every 5 s. That run had other changes too, so the gain of this one is not isolated.
