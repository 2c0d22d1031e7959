# A refused `init` still founded a cluster on one node (D24)

- **Found by** the maintenance tester, a model.
- **Symptom.** After the loss of every SSD, `init` refused and advised `recover`, which then always failed.
- **Cause.** The node with the lowest address had new disks, and accepted the initial map before any other had checked its own.
- **Fix.** `Bootstrap` has every node run `CheckFounder` before it sends any map.
- **Test.** `TestRefusedInitChangesNoNode`.
- **Cost.** Each label is read twice.
