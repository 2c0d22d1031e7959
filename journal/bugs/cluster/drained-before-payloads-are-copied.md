# `status` showed "drained" while the nodes held needed fragments (B2)

- **Found by** the maintenance tester, a model.
- **Symptom.** Four of five nodes were drained and powered off once `status` said so. 24 of 25 sampled staged tiles were lost.
- **Cause.** Voters were replaced faster than the audit copied payloads. An audit then stored a result that counted voters which had left during it.
- **Fix.** The result falls by one for each voter that has been replaced, has fallen silent or has restarted since its audit began. A leader replaces a live voter only
  while that bound is three copies.
- **Test.** `TestDrainedNodesHoldNoNeededPayload`.
- **Cost.** One audit between two replacements. A drain waits for as long as a staged payload has too few copies.
- **Failed attempt.** Waiting for `isClean` never ended in the test, where the scrub requests audits faster than they finish.
- **An undecodable payload** stalls the drain, on purpose: the node may hold one of its last fragments. `health` is `unavailable`, and the tile's delete ends the wait (`TestDrainThatWaitsForALostStagedTileEndsWithItsDelete`).
