# The entry cache evicted before it was two thirds full

- **Found by:** a developer, a model.
- **Showed as:** a table with room for 65,536 entries kept 40,177 of 43,690.
- **Cause:** a set had four ways, and many sets get more keys than that by chance.
- **Fix:** sets have 16 ways.
- **Test:** `TestEntryCacheHoldsTwoThirdsOfItsCapacityAndRemovesDeletedKeys`.
- **Cost:** a set spans several cache lines. On a busy machine, a hit took 250 to 420 ns (290 to 360 before), and a miss with an insert 680 to 1,040 ns (660 to 750).
