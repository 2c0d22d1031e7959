# A split or a put during `recover` left tiles out of all listings

- **Found by:** a tester, a model, on unchanged binaries. The catalog's shard lost its SSDs, and another shard kept serving.
- **Showed as:** after a split of the survivor, 44,000 to 88,000 readable tiles were never listed. Without a split, up to 7 of 64 puts were not, if their directory had been emptied during the command.
- **Cause of the first:** each step visited the shards that the map had at its start, and a parent scans only its present range.
- **Cause of the second:** a put takes a tile in its directory for proof of a catalog record, and remembers that. The proof does not hold while the catalog is rebuilt, and the scan skips an empty directory.
- **Fix:** a step repeats until a fresh map has no shard that it has not visited, and a shard that has begun a handoff confirms no batch. During its scan, a leader sends the record for each directory's first put. A new leader starts that with the first batch that it sees.
- **Also fixed** (read by the same tester): one error after the first 30 s of a scan ended the command. The scan now continues where it was, and each progress renews that timeout.
- **Cost:** two reads of the map for each step, and one catalog request for each written directory during the scan.
- **Tests:** `TestSplitOfASurvivingShardDuringARecoveryHidesNoTile`, `TestPutDuringARecoveryIsListed` and `TestErrorLateInTheCatalogsRebuildDoesNotEndTheRecovery`. Each failed before.
