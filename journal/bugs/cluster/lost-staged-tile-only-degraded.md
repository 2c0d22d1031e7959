# A lost staged tile left the health at `degraded`

- **Found by** the tester of the redundancy fixes, a model, in the simulation.
- **Symptom.** With every copy of a staged tile damaged, its reads failed, but `status` showed `degraded`.
- **Cause.** `MinPayloadCopies` is 0 both before an audit and for a lost payload, so the report never went below 0 survivable failures.
- **Fix.** An audit in which all five voters together cannot decode a payload makes the shard report unreadable data. With a voter down, it stays `degraded`.
- **Test.** `TestLostStagedTileMakesHealthUnavailable`.
- **Cost.** None measured.
