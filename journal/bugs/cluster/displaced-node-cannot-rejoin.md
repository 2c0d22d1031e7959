# A displaced node could not rejoin as the fifth node

- **Found by** the simulation fixer, a model, in `TestRandomFaults` with a raised weight of the fault "reused address". It was not tried on processes.
- **How it showed:** Of five nodes, one was destroyed, and an empty machine took the address and the ID of another. That one started at a new address and never joined. Health stayed `degraded`. No data was lost.
- **Cause:** It joined under a new ID only at full redundancy, because that orphans its chunks, and four nodes never have full redundancy.
- **Fix:** With fewer than five nodes up, it also joins once every shard has verified one spare chunk of each segment (`status.LacksOnlyANode`). Its successor then has its chunk of each 3+2 stripe.
  A leader also frees an orphan of a live segment only if the chunk at its position is present, and the set-aside state stays until full redundancy.
- **Test:** `TestDisplacedNodeRejoinsAsTheFifth`, which also requires that it waits while only three others run.
- **Cost:** A second status collection for each attempt to join.
- **Not covered:** A cluster whose wider stripes have no spare chunk on the four nodes.
