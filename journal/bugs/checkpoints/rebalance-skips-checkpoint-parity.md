# A rebalance left checkpoints with two parity chunks (B18)

- **Found by** the maintenance tester, a model.
- **Symptom.** After growth to 21 nodes and a rebalance, `status` did not show "or any one rack".
- **Cause.** `planSegment` never rewrote a checkpoint's part.
- **Fix.** A part with less parity than a new stripe makes the rebalance write a new base.
- **Test.** `TestRebalanceGivesCheckpointsTheParityOfNewStripes`.
- **Cost.** One base for each shard, with the cause `rebalance`.
