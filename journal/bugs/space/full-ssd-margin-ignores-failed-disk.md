# A full SSD and a failed capacity disk counted as one failure

- **Found by** the storage tester, a model.
- **Showed:** of five nodes, one had a full SSD and another an offline disk. `status` showed 1 survivable failure, but one more made 5 of 8 tiles unreadable (P205).
- **Cause:** `checkFullSSDs` added the full SSDs only to the nodes that were down.
- **Fix:** it also subtracts them from the least chunk margin.
- **Test:** `TestFullSSDAddsToAFailedCapacityDisk`. The case on real processes now shows 0.
- **Cost:** a node with both faults counts twice until its chunks are rebuilt.
