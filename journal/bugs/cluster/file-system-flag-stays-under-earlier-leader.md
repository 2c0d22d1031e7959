# A control leader of version 2 never cleared `IsFileSystemFull`

- **Found by** the storage tester, a model. It is a regression of 3f6304d.
- **Showed:** a file system was full for 8 s, and the control leader was rolled back. A minute later, a cluster that was 3% full compacted under `pressure`, to 2.2x (P9, P55).
- **Cause:** version 2 drops the field, so it sees no change and sends no delta. Upgraded nodes kept `true`.
- **Fix:** a node whose map keeps the flag through 5 s of answered heartbeats without it changes its storage epoch. A leader of any release then sends the whole record again.
- **Test:** `TestFullFileSystemIsClearedUnderAnEarlierRelease`. The case on real processes gives 1.67x.
- **Cost:** the leaders verify that node's chunks once. No format changes.
- **Remains (by reading):** if the leader changes within the one heartbeat in which other nodes have received the flag but its own node has not, they keep it until the record next changes, at the latest at that node's restart.
