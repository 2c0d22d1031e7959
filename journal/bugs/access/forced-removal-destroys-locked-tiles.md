# An admin credential could destroy locked tiles by removing nodes

- **Found by** a tester, a model, on ten processes.
- **Showed as:** three `node remove --force` in a row, with only an access key, made 147 of 800 tiles of a locked bucket unreadable for good. A lock promises that a stolen credential cannot do that.
- **Cause:** only the command checked whether a node holds data, and `--force` skips that check.
- **Fix:** while a bucket or the audit log is locked, the node that receives a removal with an access key repeats the check, and binds the request to the map version that it saw. The node secret still forces a removal.
- **Rejected (not built):** permitting removals down to the last spare chunk, which would let a credential leave no redundancy. The same rule without a lock: such an administrator can delete the tiles anyway, and scripts that force a removal would break.
- **Cost:** a forced removal under a lock needs `--config` or `--authority`.
- **Not covered:** a request to a node of version 3 during an upgrade.
- **Test:** `TestLockLetsNoCredentialRemoveANodeWithData`.
