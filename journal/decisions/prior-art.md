# What earlier systems taught us

The problem: a 6 KB tile must reach a hard disk close to once, survive two machine failures from the
moment it is acknowledged, and be deletable. The facts below come from published descriptions; we
measured none of these systems except SeaweedFS (docs/performance.md).

| System | What it does | What we took | What we did differently |
|---|---|---|---|
| Haystack | Appends photos to large volumes on three hosts, with an index in RAM | One seek for each read; no file system metadata for each tile | Three full copies are 3x before anything else. 333 million index entries on a node do not load in 10 s, so our index stays on SSD |
| f4 | Erasure-codes closed Haystack volumes; data blocks are contiguous | Sealed data is immutable; a degraded read decodes only its range; deletes live in replicated metadata, never beside the coded data | Its bytes are written three times and then again. We code before the first capacity write, and we reclaim space |
| Full-stripe write caching (WAFL, RAID controllers) | Logs writes to a small durable cache, and writes whole stripes to fresh space | No read-modify-write and no write hole; the log's size bounds restart; a large write can bypass the cache (direct seal) | They flush on a timer. A timer seals partial stripes when traffic is slow, so we leave an unfilled stripe in staging |
| Magic Pocket | Wrote straight into coded volumes and was left with nearly empty ones | Never fix a stripe's size before its content is known | Our chunk size follows the content, in 4 KiB steps |
| Azure Storage | Writes to all three replicas and seals the extent on a failure | Three payload copies are enough | Any slow replica is on its write path. We have five voters and hedge to a standby |

The lesson that cost the most design effort is the log-structured file system's: in steady state,
amplification is the code overhead divided by the dead fraction at cleaning. Packing tiles that die
together matters more than any threshold (packing.md, compaction-policy.md).
