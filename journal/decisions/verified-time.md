# Verified time

## Problem

[Cluster time](cluster-time.md) is a median of wall clocks, and those share a time server. In the simulation, three clocks that were 400 days ahead for a
minute let a 365-day rule delete 100 of 100 new tiles. A step back is as bad: the tiles of that minute are 400 days old after the correction.

## Options

Only the last one was built, so the others have no measurements.

| Option | Why not |
|---|---|
| Detect steps above a threshold | Many small steps pass, and so does a step during a shutdown. |
| The control leader counts, and heartbeats distribute it | One fast monotonic clock dates all tiles in the future. It also stops without the control group, while shards still take puts. |
| The maximum over all nodes | It ratchets: every slew of any node is kept for good. |
| The median over all nodes | Three restarted nodes pull the others back to the stored value. |
| Let it catch up with the wall clocks by 0.1% | A wrong time server would gain 9 hours a year, and locked retention needs an exact statement. |
| The maximum up to the cluster time, and three nodes to pass it | Chosen. It uses the existing rounds, and the map only for cold starts. |

## What went wrong

- The first rule took the latest sample unless three were earlier. A round ends at three agreeing samples, so two fast monotonic clocks pulled a
  third along: 5.5 s in 2 minutes at 1.2x. Advancing now needs three samples, and staying needs only the absence of three against it.
- Dating by the verified time is not enough. After a long power failure that also resets the hardware clocks, tiles get the time of the shutdown, and
  the later confirmation would add the shutdown to their age.
- The first answer (7b7721a9) protected only the tiles that were dated while the clocks were visibly behind, so that a shutdown could still count as age. A tester, a model, showed the
  common case that it missed: systemd-timesyncd resumes at the time of the shutdown, and a right confirmation then deleted 5 of 5 tiles that were 20 s old. Such tiles cannot be told
  from those written just before an ordinary shutdown. Now a confirmation ages nothing unless the operator adds `--count-as-age`. That is also less code.

## Costs and limits

- Each shutdown of all nodes delays expiry by its length and up to 15 minutes, until a confirmation.
- An idle member of the control group writes 65 KiB to its SSD for each save (simulation), or 6 MiB a day. Capacity disks get nothing.
- At level 2 nothing is stored, so a step during a shutdown of all nodes is trusted. Version 2.1 would ignore the JSON field, so storing it earlier
  is one condition in `planTimeSave`. It was left out to keep the rule that level 2 gets no new stored form.
- For locked retention: without `--count-as-age`, not even an administrator who controls the time server can age a tile. A lock must refuse that flag.
- A slew of three clocks changes `CLOCK_MONOTONIC` too. `CLOCK_MONOTONIC_RAW` was rejected on paper: 50 ppm of drift would date tiles up to 26 minutes ahead after a year.
  The tester then showed tiles expiring 8.3% early under chrony's slew. The raw clock is now only a limit: the verified time follows `CLOCK_MONOTONIC` up to 500 ppm above it, so ordinary drift is still corrected.
  A node must apply the limit to its answers too, since peers take the latest one. `TestCommonSlewExpiresNoTileEarly` is scripted and catches the planted bug; the random simulation slews only single clocks.
