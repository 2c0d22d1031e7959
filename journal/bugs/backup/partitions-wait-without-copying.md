# A partition that waited for another copied nothing, and scans waited for each 32 slides

- **Found by** a model, as two leads: partitions that stood still during a stall of CI's disk, and a purge that slows all deletes.
- **No deadlock.** Before it waits for a time, a partition saves a `read_until` of at least that time. So of all waiting partitions, the one with the earliest time is held back only by one that does not wait, and that one advances with its next round.
- **What did stand still:** a waiting partition copied no puts, and its timeout is twice its last wait, up to an hour. A stall of 90 s could thus stop it for three minutes without an error. That fits the run, but was not reproduced.
  A waiting partition now copies its puts in each interval, and advances its `read_until`.
- **The rate:** each 32 slides of a scan waited by themselves, and that wait used up the scan's share of the cycle. A purge anywhere made every key count as changed, so that it waited again, and was counted after a reset.
  The rounds of a cycle now share one wait, which extends the scan's deadline, and a purge concerns only the keys under its directory.
- **Test:** `TestFollow/partition-rate` scans 320 slides beside a purge, while the other partition advances only for one wait. It times out on the former code. Its first version only counted reads of the feed, and passed there. The copies during a wait have no test of their own.
