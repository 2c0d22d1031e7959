# `node drain` counted lost nodes among the five that must remain (B16)

- **Found by** the maintenance tester, a model.
- **Symptom.** With one of six nodes lost, a drain was accepted. No shard could seal.
- **Cause.** `planNodeChange` left out only removed and draining nodes.
- **Fix.** It uses `CountStorageNodes`, which also leaves out lost nodes and those without a disk in service.
- **Test.** `TestDrainDoesNotCountOnLostNodes`.
- **Cost.** With fewer than five usable nodes, a lost node can be removed only after another has been added.
