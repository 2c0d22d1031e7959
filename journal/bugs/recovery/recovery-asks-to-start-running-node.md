# `recover` told the operator to start a node that was running

- **Found by:** a tester, a model, as a lead.
- **Showed as:** a node ran with a capacity disk offline. The refusal said "start the nodes ... with their capacity disks".
- **Cause:** a stopped node and one with a disk out of service are both unsearched, and had one message.
- **Fix:** `describeSearchRemedy` names the running nodes separately, and asks for their disks.
- **Test:** `TestRecoveryTellsRunningNodesWithOfflineDisksFromStoppedNodes`.
- **Cost:** none.
