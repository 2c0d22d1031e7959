# A displaced node cannot rejoin as the fifth node (open)

- **Found by** the simulation fixer, a model, in `TestRandomFaults` with a raised weight of the fault "reused address". It was not tried on processes.
- **How it showed:** Of five nodes, one is destroyed, and an empty machine takes the address and the ID of another. That one starts at a new address and never joins. Health stays `degraded`. No data is lost.
- **Cause:** It joins under a new ID only at full redundancy, because that orphans its chunks, and four nodes never have full redundancy.
- **Not fixed:** A fix needs weaker evidence for freeing the only other copy of those chunks while redundancy is reduced. None was tried. Adding a node, or erasing the displaced machine, ends the wait.
- **Test:** `TestKnownBugDisplacedNodeCannotRejoinAsTheFifth`. The random simulation erases such a machine after 30 s.
