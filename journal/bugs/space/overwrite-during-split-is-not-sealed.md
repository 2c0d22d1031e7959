# A tile that was overwritten during a split had neither content after a restore

- **Found by:** the first tester of the overwrite fixes, a model, by reading. The second showed it on five processes.
- **Showed as:** 4,000 sealed tiles were overwritten while their shard split, and every SSD was lost 40 s later, without checkpoint lag. 21 and 49 tiles were unreadable in two runs, and none without the split.
- **Cause:** the child did not learn which staged tiles were urgent, so it sealed them only with a full stripe.
- **Fix:** the parent marks them in the import, by an offset that children have always ignored. A child that restarts before its first checkpoint takes every staged tile for urgent.
- **Test:** `TestOverwriteDuringASplitOutlivesEverySSD`, `TestOverwriteDuringASplitOutlivesARestartAndEverySSD`.
- **Cost:** one more early seal for each child.
- **Not covered:** a parent or a child whose leader runs version 2.
