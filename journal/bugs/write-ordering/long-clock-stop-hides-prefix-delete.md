# A leader whose clock stopped for over a minute undid a prefix delete

- **Found by** the writes fixer, a model, by reading. Another fixer showed it in the simulation. It was not tried on processes, where it needs a paused virtual machine.
- **Showed as** an abandoned put that restored a tile of a deleted directory, in 6 of 8 placements. The leader and two followers were paused for 70 s, so that no other leader was elected.
- **Cause.** The leader converted the delete's age after the pause. [It asked its peers for lost time](paused-leader-applies-abandoned-put.md) only if the result was under a minute before the deadline.
- **Fix.** It also asks if the catalog has logged a delete of any age, and refuses the put if two peers show a single loss of over 10 s since the deadline. A slewed clock loses far less.
- **Test.** `TestLongStopOfALeaderClockDoesNotHidePrefixDelete`.
- **Cost.** One round trip, of at most 20 ms, for a late put below any of the 4,096 prefix deletes that a catalog shard remembers.
- **Not covered,** and without a test: the same pause after the catalog's leader has lost the delete from its log, as in a restart. That would cost every late put the round trip.
