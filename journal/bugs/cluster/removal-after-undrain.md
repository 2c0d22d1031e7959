# `node remove` could remove a node that had changed since its check

- **Found by** the analyst of the root causes, a model, by reading. It was not shown on real processes.
- **Symptom.** If a drained node is undrained, or a lost one returns, between the command's check and its request, the node is removed with new data on it.
- **Cause.** Only the command ran `CheckRemoval`.
- **Fix.** The request has the map version of the check, and the control leader refuses it if the node's record is newer.
- **Test.** `TestRemovalFailsIfTheNodeHasChangedSinceItsCheck`.
- **Cost.** The command must be repeated if the node restarts at that moment.
