# A refused reload took a disk out of service (B20)

- **Found by** the maintenance tester, a model (`maintenance/refused_reload_fails_a_disk`).
- **Showed** as "nothing was changed" together with `health` `degraded`.
- **Cause:** a disk with another one at its path was failed before the new one was inspected.
- **Fix:** `failDisplacedDisks` first inspects every disk that the reload would open, and checks their IDs for duplicates.
- **Test:** `TestRefusedReloadKeepsADisplacedDiskInService`.
- **Cost:** such a reload inspects its disks twice.
