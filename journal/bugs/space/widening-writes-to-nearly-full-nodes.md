# Widening wrote to nodes that were over 90% full

- **Found by** a tester, a model, as a lead; reproduced in unit tests only.
- **Symptom.** A rebalance put chunks on nodes that were 93% full.
- **Cause.** Only moves checked the fill level of their destinations.
- **Fix.** Stripes are widened only while enough nodes are below 90%, and fuller nodes are the last choice of a widened stripe.
- **Test.** `TestStripeIsNotWidenedOntoNearlyFullNodes`, `TestWidenedStripesAvoidANearlyFullNode`.
- **Cost.** With full old nodes, the first rebalance only moves chunks, and a second one widens. A fuller node still takes a chunk in place of a node that fails.
