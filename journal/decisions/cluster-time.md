# Cluster time

## Problem

The control leader took a lifecycle rule's cutoff from its own clock, and a shard leader took a tile's time from its own. In the
simulation, a control leader that was 400 days ahead for 5 s deleted 8 of 8 fresh tiles under a 365-day rule. The random fault test
had clock jumps but no rules, so it could not notice. Rules by `Days` also expired up to 24 hours before S3 does.

## Options

Only the last one was built, so the others have no measurements.

| Option | Why not |
|---|---|
| The median of the control voters' clocks, for the cutoff only | One slow clock at a put still stores a time that is a year old. |
| Followers refuse an entry whose time they contradict | A wrong clock then costs a leader, and it changes what the log accepts during an upgrade. |
| Followers send their clocks in acknowledgements | It changes the replication messages, and the time is in the entry before any answer arrives. |
| Times that never decrease within a shard | An idle shard's last time can be a year old, and one fast clock is kept for good. |
| Each node samples its peers, and extrapolates with its monotonic clock | Chosen. A put reads two local clocks, and no stored format changes. |

## Design

A sample is an interval, because the peer read its clock at some time during the round trip. With two wrong clocks among three or more,
the third lowest upper end is not before the true time, and the third highest lower end is not after it. Puts use the first and
rules the second, so every error delays an expiry. From five samples both are medians. A round ends as soon as they are within 500 ms,
so a paused peer does not delay it.

- A right local clock is used as it is. The upper bound is ahead by up to a round trip, so a `DeletePrefix` up to "now" would miss the last put.
  Rules subtract the 500 ms that this allows.
- A leader uses only rounds that began in its term. The monotonic clock of a suspended machine stands still, and such a machine has lost its leaderships,
  [unless all were suspended](../bugs/write-ordering/suspension-dates-tiles-early.md).
- Keeping the previous estimate when it lies within new, wide bounds looked more accurate, but is wrong after a suspension.
- With three answers, one fast clock makes stored times late. Those tiles expire late, which is the safe side.

## During an upgrade

The first release has no method that reveals its clock, and the first upgraded node must accept puts. At level 1 an old peer therefore counts
toward the three without a sample, and the bounds span the samples that exist. A missing handler gives the same error as a missing connection,
so a peer counts as old only if it serves the map in between two failed attempts. A new shard leader lowers an old control leader's cutoff
to what its own cluster time allows.

## Not covered

The harness on real processes has no clock fault. Go reads the clock through the vDSO, so `LD_PRELOAD` has no effect, and time namespaces do not
offset `CLOCK_REALTIME`. An offset in the configuration would be a way to expire a production cluster's tiles.
