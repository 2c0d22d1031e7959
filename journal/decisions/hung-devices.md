# Hung devices

## Problem

A capacity disk whose file system was frozen for 60 s returned no error. Its chunks counted as present, the health stayed
`ok`, and `check-stop` approved two other nodes, without which 5% of the tiles were unreadable. An idle disk that had
died was not noticed either, until the next scrub pass, up to 14 days later.

## Detection

| Option | Verdict |
|---|---|
| A timeout on each I/O | A system call cannot be cancelled, so the caller would need a second goroutine and its own buffer |
| A list of pending I/O with start times | A lock and a clock read for each I/O. A paused process would resume with every device hung. |
| Two generations of counters, and a tick that advances them | Chosen. Two atomic additions for each I/O. It counts ticks, so a pause is no hang. |

The limit is 10 s, because a nearline disk retries a bad sector for 7 s. With a tick of 2 s and a probe every 6 s, a
hang is reported after 10 to 18 s.

A probe must not wear the drive. A direct read of one block finds a dead or hung drive, but succeeds on a frozen file
system. A `pwrite` of zero bytes blocks there, and changes nothing. The reads are 22 GB a year, 0.004% of a rating of
550 TB, and are not counted: otherwise an idle node would save its counters for ever. A drive that answers the probe
from its cache is found by its first real I/O.

18 s is too late for `check-stop`, which must be right when it answers. It has every node probe its devices, and refuses if one takes over 1 s.

## Reaction

**Capacity disk.** The first design failed the disk like one with errors, and reopened it once its I/O had returned.
A reopen does I/O under the lock of the disk list, so a second hang would block every reload, including the one that
removes the disk. Instead a flag hides the disk's chunks and changes the storage epoch. Its files and table stay open.

**SSD.** Exiting does not work: a process with a thread in uninterruptible I/O does not end. A new node state in the map
would need a feature level. Instead the node stops its Raft traffic and heartbeats. To the cluster that is a
partition, which every release handles. The node still answers `status`, without the reports of its groups, whose locks may be held across I/O.

## Measurements

`faulttest run --nodes 8 --faults hang_ssd,hang_capacity`, RAM-backed, two devices at a time, one run: no failed request, and
longest stalls of 0.67 s (SSDs) and 0.16 s (capacity disks). With the frozen file system, the disk is named and rebuilt, and all
600 tiles are readable after the approved stop.

## Not covered

- A capacity disk that hangs at the start blocks the start. The node is then reported and repaired as a whole.
- A drain that is writing to a disk when it hangs blocks the node's frees until the disk resumes.
- A node with a hung SSD cannot save a new map, so its gateway can miss a revocation, as a cut-off one does. It reports that it is not ready.
