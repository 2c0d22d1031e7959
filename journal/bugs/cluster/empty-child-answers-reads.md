# A split's child answered reads before its import

- **Found by** a tester, a model, from reading. Reproduced in the simulation, at the child's admission of a read.
- **Cause.** A child is founded with the state of an empty first shard. After a forced recovery from such a copy, its parent would forward reads to it, and they would get "not found".
- **Fix.** A shard that is pending in the map and has never begun an import refuses all requests of clients.
- **Test.** `TestChildRefusesReadsBeforeItsImport`.
- **Not covered.** The recovery's choice of that copy, if the parent's best copy is on a node of version 2.
