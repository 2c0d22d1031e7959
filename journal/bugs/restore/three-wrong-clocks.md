# Three wrong clocks misdate changes (open; no fix is possible)

- **Found by** the fixer of [two wrong clocks](two-wrong-clocks.md), a model.
- **Shows as:** all clocks step 60 s ahead at the true time T. A tile is put at T + 15 s. A restore as of T + 20 s deletes it.

**Proof.** Compare that run, A, with run B: no clock is ever wrong, but all machines are suspended from T to T + 60 s, and the tile is put at T + 75 s.
A suspension stops the monotonic clocks, and the wall clocks resume with the true time. So every node reads the same clocks and gets the same messages in both runs, and the restore has the same arguments.
The right result is to keep the tile in A, and to delete it in B. The nodes do the same in both, so one result is wrong.

`unknown` would be safe in both. But A's offset can last, so it would have to cover every later change, for every `--as-of` within the length of the gap before it.
After a shutdown of one night, each restore of the last night's mistakes would be refused for good. That stops ordinary use in B, where no clock is wrong.

**If the clocks step back later,** A equals B with a later wrong step, so the right result is still not known. The nodes then do know that some clocks were wrong, and could report the changes between the two steps as `unknown`.
That was not built. No `--as-of` could then select a state between two changes that are closer than the step, not even the times of `--list`, which work today.

- **What limits the damage:** a restore retains what it deletes or replaces, and a second one undoes it.
- **Test:** `TestKnownBugThreeWrongClocksMisdateChanges`, expected to fail.
