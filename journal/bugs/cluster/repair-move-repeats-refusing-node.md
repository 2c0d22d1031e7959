# A move that makes room for a repair always chose the same node

- **Found by** a tester, a model, from reading. No stalled repair was reproduced.
- **Cause.** `findSpareNode` returned the first eligible node, also if that node refused every chunk.
- **Fix.** Each attempt takes a random eligible node.
- **Test.** `TestMovesForARepairTryEverySpareNode`.
