# A node at another's address acknowledged that node's chunks (B1)

- **Found by** the maintenance tester, a model.
- **Symptom.** After a change to addresses that overlap the old ones, 64 to 87 of about 2,000 acknowledged tiles were lost.
- **Cause.** Chunk requests named no node. B stored the chunks of A, which was still up at that address in the map. The layout named A, so B freed them as orphans.
- **Fix.** Responses to writes, frees, erasures and presence queries end with the node's ID, which `Client.BindNode` checks. Frees, and the requests
  that erase a former replica or flush the audit log, name their recipient.
  A node of an earlier release must answer with the storage epoch that the map has for the expected node.
- **Tests.** `TestSealDoesNotCountChunksOnAnotherNodeAtTheAddress`, `TestBoundClientRefusesAnotherNode`, `TestBoundClientIdentifiesAnEarlierReleaseByItsEpoch`,
  `TestEraseIsNotConfirmedByAnotherNodeAtTheAddress`, `TestAuditFlushIsNotConfirmedByAnotherNodeAtTheAddress`.
- **Cost.** One or two bytes in each response. During an upgrade, a node of an earlier release takes no chunk between a change of its epoch and the next map.
