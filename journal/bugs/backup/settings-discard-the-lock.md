# `--apply-settings` discards a lock that it cannot set

- **Found by** a model that read the code.
- **How it showed:** A failover before the source's retention had arrived dropped the copied lock without a word.
- **Cause:** A lock needs a period, and the copied settings were cleared anyway.
- **Fix:** The lock stays among the settings that are not in force, so the command prints it, and a repetition sets it.
- **Test:** `TestFailoverKeepsALockWithoutAPeriod`.
